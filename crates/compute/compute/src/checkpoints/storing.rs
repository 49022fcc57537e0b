//! Suspends a job by saving it as a checkpoint, so that nothing of it need stay on this node.

use anyhow::{bail, ensure};
use sk_protocol::job::{JobState, Outcome, VirtualNode};
use sk_protocol::manager::OrderNumber;
use tokio::task::JoinHandle;

use super::{Purpose, list, save, thaw, unless_ended};
use crate::jobs::{Arrival, Job, Running};
use crate::monitor::Monitor;
use crate::moving::save_ahead;

/// Rebuilds a job in another shim of this node, runs none of it, and removes it again.
pub type Rehearse<'a> = &'a (dyn Fn(Job) -> JoinHandle<Outcome> + Sync);

/// After a success, what is left of the job here is frozen and must be killed. After a failure it runs on.
pub async fn store(
    monitor: &Monitor,
    job: &Job,
    running: &Running,
    order: OrderNumber,
    rehearse: Rehearse<'_>,
) -> anyhow::Result<()> {
    ensure!(job.spec.batch.is_some() && job.spec.nodes() == 1, "it is not a batch job on one node");
    running.check_holds_no_locks()?;
    let (Monitor { files, mounts, .. }, attempt) = (monitor, job.node.attempt);
    let (mut presence, mut is_saved) = (job.presence.lock().await, false);
    unless_ended(job, save_ahead(monitor, job, running, true)).await?;
    let stay = unless_ended(job, list(monitor, job, &mut presence)).await?;
    let outcome = async {
        let (folder, progress) = save(monitor, job, running, &mut presence, Purpose::Suspension).await?;
        is_saved = true;
        job.clock.set_running(false);
        // The original is given up only once it is known that it can be rebuilt.
        files.offer_scratch(mounts, attempt).await?;
        let node = VirtualNode { stay, resources: job.resources(), ..job.node.clone() };
        let trial = Job::new(node, job.spec.clone(), Arrival::Trial { folder: folder.name() });
        trial.go_on_from(progress);
        let trial = rehearse(trial).await?;
        if trial.state != JobState::Completed {
            bail!("it could not be rebuilt: {}", trial.reason.unwrap_or_default());
        }
        monitor.note_progress(job, running.report()).await;
        // Should the shim die before the answer, the manager is asked whose the job is.
        presence.is_here = false;
        presence.is_here = !monitor.membership.manager().stored(&job.node, order).await;
        ensure!(!presence.is_here, "its suspension was called off");
        Ok(())
    }
    .await;
    if outcome.is_err() {
        // It is no standby: the job's peers may not be watched.
        if let Some((checkpoint, _)) = presence.checkpoint.take_if(|_| is_saved) {
            checkpoint.void("its suspension has failed").await;
            presence.tries.setbacks = 1;
        }
        files.unseal_scratch(attempt);
        thaw(running, &presence).await;
        job.clock.set_running(true);
    }
    outcome
}
