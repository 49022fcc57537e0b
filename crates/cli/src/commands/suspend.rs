//! `splitkernel suspend` and `splitkernel resume`

use anyhow::{Result, bail};
use sk_protocol::job::{BEING_RESUMED, BEING_SUSPENDED, JobInfo, JobState};

use crate::job::syntax::JobName;
use crate::job::{Lookup, Queue, is_callers, summary};
use crate::output;
use crate::rack::Rack;

#[derive(clap::Args)]
pub struct Arguments {
    /// An array's id stands for all its tasks that have started, and 40_3 for one of them
    #[arg(required = true, value_name = "ID", value_delimiter = ',')]
    pub jobs: Vec<JobName>,
}

/// Returns once every job is suspended, or is known to run on. All are suspended at the same time.
pub async fn suspend(rack: &Rack, arguments: Arguments) -> Result<()> {
    let queue = Queue::connect_if_up(rack).await?;
    let (jobs, mut result) = find_started(&queue, arguments.jobs).await;
    let mut under_way = Vec::new();
    for job in jobs {
        let asked = queue.manager.suspend(job.attempt.job).await;
        result = result.and(asked.map(|job| under_way.push(job)).map_err(Into::into));
    }
    for job in under_way {
        result = result.and(until_suspended(&queue, job).await);
    }
    result
}

/// Does not wait for room.
pub async fn resume(rack: &Rack, arguments: Arguments) -> Result<()> {
    let queue = Queue::connect_if_up(rack).await?;
    let (jobs, mut result) = find_started(&queue, arguments.jobs).await;
    let mut under_way = Vec::new();
    for job in jobs {
        let asked = queue.manager.resume(job.attempt.job).await;
        result = result.and(asked.map(|job| under_way.push(job)).map_err(Into::into));
    }
    for job in under_way {
        result = result.and(until_resumed(&queue, job).await);
    }
    result
}

/// One bad id does not spare the other jobs, so its error is given beside them.
pub async fn find_started(queue: &Queue, names: Vec<JobName>) -> (Vec<JobInfo>, Result<()>) {
    let (mut lookup, mut jobs, mut result) = (Lookup::new(queue), Vec::new(), Ok(()));
    let has_started = |job: &JobInfo| matches!(job.state, JobState::Running | JobState::Suspended);
    for name in names {
        match lookup.find(name).await {
            Ok(tasks) if tasks.iter().any(has_started) => jobs.extend(tasks.into_iter().filter(has_started)),
            // The manager says what is wrong with it.
            Ok(tasks) => jobs.extend(tasks.into_iter().take(1)),
            Err(error) => result = result.and(Err(error)),
        }
    }
    jobs.sort_by_cached_key(is_callers);
    (jobs, result)
}

async fn until_suspended(queue: &Queue, mut job: JobInfo) -> Result<()> {
    let before = job.suspended;
    while job.state == JobState::Running && job.reason.as_deref() == Some(BEING_SUSPENDED) {
        job = queue.manager.watch(&job).await?;
    }
    match job.state {
        JobState::Suspended => Ok(()),
        // It has been resumed already. A job that suspends itself always sees this.
        JobState::Running if job.reason.is_none() && job.suspended != before => Ok(()),
        JobState::Running => bail!(news_of(&job)),
        state => bail!("job {} was not suspended: it is {state} now", JobName::of(&job)),
    }
}

async fn until_resumed(queue: &Queue, mut job: JobInfo) -> Result<()> {
    while job.reason.as_deref() == Some(BEING_RESUMED) {
        job = queue.manager.watch(&job).await?;
    }
    match job.state {
        JobState::Suspended => output::notice(news_of(&job)),
        JobState::NodeFail => bail!(news_of(&job)),
        _ => {}
    }
    Ok(())
}

fn news_of(job: &JobInfo) -> String {
    let reason = summary::explanation(job).unwrap_or("it was resumed before it was suspended".into());
    format!("job {}: {reason}", JobName::of(job))
}
