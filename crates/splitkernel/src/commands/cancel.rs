//! `splitkernel cancel`

use anyhow::Result;

use crate::job::syntax::JobName;
use crate::job::{Queue, turn_to_be_cancelled};
use crate::rack::Rack;

#[derive(clap::Args)]
pub struct Arguments {
    /// An array's id stands for all its tasks, and 40_3 for one of them
    #[arg(required = true, value_name = "ID")]
    jobs: Vec<JobName>,
}

/// One bad id does not save the other jobs.
pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<()> {
    let queue = Queue::connect(rack)?.with_timeout();
    let (mut names, mut result) = (arguments.jobs, Ok(()));
    if names.len() > 1 {
        let mut turns = Vec::new();
        for name in names {
            turns.push((queue.find(name).await.ok().map(|tasks| turn_to_be_cancelled(&tasks)), name));
        }
        turns.sort_by(|(a, _), (b, _)| a.cmp(b));
        names = turns.into_iter().map(|(_, name)| name).collect();
    }
    for name in names {
        result = result.and(queue.cancel(name).await);
    }
    result
}
