//! What only a running job's compute node knows.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use sk_protocol::compute::{BEING_SAVED, ComputeRpc, LiveJob, LiveStep, Request, Response};
use sk_protocol::ids::AttemptId;
use sk_protocol::job::{JobInfo, JobState};

use super::Queue;
use super::syntax::JobName;
use crate::output;

pub const NODE_TIMEOUT: Duration = Duration::from_secs(10);

/// A listing goes without a node's figures sooner than it waits for them.
const FIGURES_TIMEOUT: Duration = Duration::from_secs(2);

pub fn is_on_a_node(job: &JobInfo) -> bool {
    job.compute.is_some() && job.state != JobState::Pending && !job.state.has_ended()
}

impl Queue {
    /// The inner error is the node's refusal, after which nothing has been done.
    pub async fn ask_node(
        &self,
        job: &JobInfo,
        request: Request,
        timeout: Duration,
    ) -> Result<Result<Response, String>> {
        let running = job.compute.clone().filter(|_| job.state != JobState::Pending);
        let (node, address) = running.with_context(|| format!("job {} has not started", JobName::of(job)))?;
        let client = self.endpoint.client::<ComputeRpc>(node.name, address);
        loop {
            match client.call(request.clone(), timeout).await {
                Ok(Err(refusal)) if refusal == BEING_SAVED => {}
                answer => return answer.with_context(|| format!("{} does not answer", node.name)),
            }
        }
    }

    /// The figures so far of those jobs that run. It warns of each node that does not answer.
    pub async fn live_figures(&self, jobs: &[JobInfo]) -> BTreeMap<AttemptId, LiveJob> {
        let one_a_node: BTreeMap<_, _> =
            jobs.iter().filter(|job| is_on_a_node(job)).map(|job| (&job.compute, job)).collect();
        let answers = one_a_node.values().map(|job| self.ask_node(job, Request::LiveJobs, FIGURES_TIMEOUT));
        let mut figures = BTreeMap::new();
        for answer in futures::future::join_all(answers).await {
            match answer {
                Ok(Ok(Response::LiveJobs(jobs))) => {
                    figures.extend(jobs.into_iter().map(|job| (job.attempt, job)))
                }
                Ok(_) => {}
                Err(error) => output::notice(format_args!("figures of running jobs are missing: {error:#}")),
            }
        }
        figures
    }

    pub async fn steps_of(&self, job: &JobInfo) -> Result<Vec<LiveStep>> {
        if !is_on_a_node(job) {
            return Ok(Vec::new());
        }
        match self.ask_node(job, Request::Steps { attempt: job.attempt }, NODE_TIMEOUT).await? {
            Ok(Response::Steps(steps)) => Ok(steps),
            // It has yet to begin there, or has ended.
            Err(_) => Ok(Vec::new()),
            Ok(other) => bail!("job {}'s node answered {other:?}", JobName::of(job)),
        }
    }
}
