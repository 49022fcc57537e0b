//! `splitkernel cancel`

use anyhow::Result;

use crate::job::syntax::JobName;
use crate::job::{Lookup, Queue};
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
    if let [JobName { id, array_index: None }] = arguments.jobs[..] {
        return Ok(queue.while_rack_is_up(queue.manager.cancel(id)).await??);
    }
    let (mut lookup, mut jobs, mut result) = (Lookup::new(&queue), Vec::new(), Ok(()));
    for name in arguments.jobs {
        result = result.and(lookup.find(name).await.map(|tasks| jobs.extend(tasks)));
    }
    queue.cancel(jobs, &[]).await.and(result)
}
