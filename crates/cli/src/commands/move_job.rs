//! `splitkernel move`

use anyhow::{Context, Result, bail};
use sk_protocol::ids::NodeName;
use sk_protocol::job::BEING_MOVED;

use crate::job::syntax::JobName;
use crate::job::{Queue, summary};
use crate::output;
use crate::rack::Rack;

#[derive(clap::Args)]
pub struct Arguments {
    /// Write 40_3 for a task of an array
    #[arg(value_name = "ID")]
    job: JobName,
    /// The compute node to move it to. Without this, one that has room is chosen
    #[arg(long, value_name = "NODE")]
    to: Option<NodeName>,
}

pub async fn execute(rack: &Rack, Arguments { job: name, to }: Arguments) -> Result<()> {
    let queue = Queue::connect_if_up(rack).await?;
    let tasks = <[_; 1]>::try_from(queue.find(name).await?).ok();
    let [before] =
        tasks.with_context(|| format!("job {name} is an array; name one of its tasks, as {name}_INDEX"))?;
    let mut job = queue.manager.move_running(&before, to).await?;
    while job.stay <= before.last_move && job.reason.as_deref() == Some(BEING_MOVED) {
        job = queue.manager.watch(&job).await?;
    }
    match (&job.compute, summary::explanation(&job)) {
        (Some((node, _)), _) if job.attempt == before.attempt && job.stay > before.last_move => {
            output::print(format_args!("job {name} has moved to {}.", node.name))
        }
        (_, Some(reason)) => bail!("job {name} is {}: {reason}", job.state),
        (_, None) => bail!("job {name} was not moved: it is {} now", job.state),
    }
}
