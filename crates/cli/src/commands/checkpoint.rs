//! `splitkernel checkpoint`

use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use sk_protocol::compute::{ComputeRpc, Request};
use sk_protocol::job::{JobInfo, JobState};

use super::suspend::{Arguments, find_started};
use crate::job::Queue;
use crate::job::syntax::JobName;
use crate::rack::Rack;

/// The node gives up sooner, after a time that depends on the job's size.
const TIMEOUT: Duration = Duration::from_secs(6 * 3600);

pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<()> {
    let queue = Queue::connect_if_up(rack).await?;
    let (jobs, mut result) = find_started(&queue, arguments.jobs).await;
    for job in jobs {
        result = result.and(take(&queue, job).await);
    }
    result
}

/// Follows a job that moves meanwhile.
async fn take(queue: &Queue, mut job: JobInfo) -> Result<()> {
    let (name, attempt) = (JobName::of(&job), job.attempt);
    loop {
        ensure!(job.attempt == attempt, "job {name} has lost its node, and was requeued");
        let (node, address) = match (job.state, job.compute.clone()) {
            (JobState::Suspended, None) => return Ok(()),
            (JobState::Running | JobState::Suspended, Some(compute)) => compute,
            (state, _) => bail!("job {name} is not running: it is {state}"),
        };
        let client = queue.endpoint.client::<ComputeRpc>(node.name, address);
        job = tokio::select! {
            answer = client.call(Request::Checkpoint { attempt }, TIMEOUT) => {
                let answer = answer.unwrap_or_else(|error| Err(format!("{} does not answer: {error}", node.name)));
                let Err(refusal) = answer else { return Ok(()) };
                Some(queue.manager.job(attempt.job).await?).filter(|news| has_left(&job, news)).ok_or(anyhow!(refusal))?
            }
            Ok(news) = until_it_leaves(queue, &job) => news,
        };
    }
}

async fn until_it_leaves(queue: &Queue, job: &JobInfo) -> Result<JobInfo> {
    let mut news = job.clone();
    while !has_left(job, &news) {
        news = queue.manager.watch(&news).await?;
    }
    Ok(news)
}

fn has_left(job: &JobInfo, news: &JobInfo) -> bool {
    news.state.has_ended()
        || (news.attempt, news.stay, &news.compute) != (job.attempt, job.stay, &job.compute)
}
