//! What the commands about jobs have in common.

mod archived;
pub mod attached;
mod conversation;
mod dependency;
pub mod environment;
pub mod live;
mod lookup;
pub mod moments;
pub mod option_variables;
mod options;
pub mod paths;
pub mod script;
pub mod signals;
pub mod stdio;
pub mod summary;
pub mod syntax;
pub mod terminal;
pub mod unsupported;

use std::time::Duration;

use anyhow::{Context, Result};
pub use archived::NoRecord;
pub use lookup::Lookup;
pub use options::{JobOptions, TaskOptions};
use sk_membership::ManagerClient;
use sk_protocol::config::RackConfig;
use sk_protocol::job::{JobInfo, JobSpec, JobState};
use sk_protocol::manager::PROBES;
use sk_transport::{CallError, Endpoint};

use self::syntax::JobName;
use crate::output;
use crate::rack::Rack;
use crate::users::caller;

/// How long a command that only asks waits for the manager to have a leader.
const QUESTION_TIMEOUT: Duration = Duration::from_secs(30);
/// Long enough for every replica to be restarted.
const SILENT_RACK_TIMEOUT: Duration = Duration::from_secs(5);
const RACK_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// The caller's connection to the rack.
pub struct Queue {
    pub config: RackConfig,
    pub endpoint: Endpoint,
    /// Waits for a leader for as long as it takes, and says why.
    pub manager: ManagerClient,
}

impl Queue {
    pub fn connect(rack: &Rack) -> Result<Self> {
        let (config, endpoint) = rack.connect()?;
        let manager = ManagerClient::new(&endpoint, &config)
            .acting_as(caller()?.uid)
            .on_wait(|reason| output::notice(format_args!("waiting: {reason}")));
        Ok(Self { config, endpoint, manager })
    }

    /// Fails at once if the rack is down, and in the end if its managers do not answer.
    pub async fn connect_if_up(rack: &Rack) -> Result<Self> {
        let queue = Self::connect(rack)?.with_timeout();
        queue.while_rack_is_up(queue.manager.view()).await??;
        Ok(queue)
    }

    /// Gives up in the end, and says why only then.
    pub fn with_timeout(self) -> Self {
        Self { manager: self.manager.with_timeout(QUESTION_TIMEOUT).on_wait(|_| ()), ..self }
    }

    /// Gives up on `work` only if the whole rack has been switched off. The loss of every manager is waited out.
    pub async fn while_rack_is_up<T>(&self, work: impl Future<Output = T>) -> Result<T> {
        let any_replica = self.manager.clone().with_timeout(SILENT_RACK_TIMEOUT).on_wait(|_| ());
        let rack_is_down = async {
            loop {
                tokio::time::sleep(RACK_CHECK_INTERVAL).await;
                if let Err(error) = any_replica.view().await
                    && self.every_node_refuses().await
                {
                    return Err(error.into());
                }
            }
        };
        tokio::select! {
            done = work => Ok(done),
            down = rack_is_down => down,
        }
    }

    async fn every_node_refuses(&self) -> bool {
        for (&name, node) in &self.config.nodes {
            let link = self.endpoint.connect(name, &node.address, PROBES).await;
            if !matches!(link, Err(CallError::Refused)) {
                return false;
            }
        }
        true
    }

    pub async fn submit(&self, spec: JobSpec) -> Result<JobInfo> {
        Ok(self.while_rack_is_up(self.manager.submit(spec)).await??)
    }

    /// Unlike Slurm's `--test-only`, it gives no time for the start, which fair share leaves open.
    pub async fn test(&self, spec: JobSpec) -> Result<()> {
        self.while_rack_is_up(self.manager.test_submission(spec)).await??;
        output::notice("the job would be accepted; nothing was submitted");
        Ok(())
    }

    /// At least one job. An array's id stands for all its tasks. For several names, use a [`Lookup`].
    pub async fn find(&self, name: JobName) -> Result<Vec<JobInfo>> {
        Lookup::new(self).find(name).await
    }

    /// Like [`Queue::find`], but it also gives jobs that ended long ago.
    pub async fn find_or_recall(&self, name: JobName) -> Result<Vec<JobInfo>> {
        Lookup::new(self).find_or_recall(name).await
    }

    /// Cancels at one moment those of the jobs that are still in one of the `states`, or all if that list is empty.
    pub async fn cancel(&self, mut jobs: Vec<JobInfo>, states: &[JobState]) -> Result<()> {
        jobs.sort_by_cached_key(turn_to_be_cancelled);
        let ids: Vec<_> = jobs.iter().map(|job| job.attempt.job).collect();
        Ok(self.while_rack_is_up(self.manager.cancel_tasks(&ids, states)).await??)
    }

    pub async fn until_ended(&self, mut job: JobInfo, mut on_news: impl FnMut(&JobInfo)) -> Result<JobInfo> {
        while !job.state.has_ended() {
            on_news(&job);
            job = self.manager.watch(&job).await.with_context(|| format!("job {}", job.attempt.job))?;
        }
        Ok(job)
    }
}

/// Whether the command runs inside this job. That must be the last to be stopped, or the others would be spared.
pub fn is_callers(job: &JobInfo) -> bool {
    // In a step's tasks on another node, only Slurm's variable names the job itself.
    ["SPLITKERNEL_JOB_ID", "SLURM_JOB_ID"]
        .iter()
        .any(|name| std::env::var(name).is_ok_and(|id| id.parse() == Ok(job.attempt.job.0)))
}

/// The place of a job among several, in case they have to be cancelled one after another.
///
/// Queued ones go first, from the latest, so that none starts because an earlier one has ended. The rest go from the
/// earliest, so that no script outlives its steps or children and goes on as if those had merely failed.
fn turn_to_be_cancelled(job: &JobInfo) -> impl Ord + use<> {
    let is_queued = job.state == JobState::Pending && (job.output.is_some() || job.hold.is_some());
    let id = i128::from(job.attempt.job.0);
    (is_callers(job), !is_queued, if is_queued { -id } else { id })
}
