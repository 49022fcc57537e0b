//! `splitkernel cancel`

use anyhow::Result;

use crate::job::Queue;
use crate::job::syntax::JobName;
use crate::rack::Rack;

#[derive(clap::Args)]
pub struct Arguments {
    /// An array's id stands for all its tasks, and 40_3 for one of them
    #[arg(required = true, value_name = "ID")]
    jobs: Vec<JobName>,
}

/// One bad id does not save the other jobs.
pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<()> {
    let queue = Queue::connect(rack)?.impatient();
    let mut result = Ok(());
    for name in arguments.jobs {
        result = result.and(cancel(&queue, name).await);
    }
    result
}

async fn cancel(queue: &Queue, name: JobName) -> Result<()> {
    let id = match name.array_index {
        None => name.id,
        Some(_) => queue.find(name).await?[0].attempt.job,
    };
    anyhow::ensure!(
        name.array_index.is_none() || id != name.id,
        "the first task of an array has the array's id, and cannot be cancelled alone; cancel {id} for all"
    );
    Ok(queue.manager.cancel(id).await?)
}
