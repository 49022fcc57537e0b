//! What becomes of the jobs that were sent to a node which cannot start any. Its heartbeats keep further ones away.

use std::time::Duration;

use sk_protocol::job::{JobState, Outcome};
use sk_protocol::version::Version;
use tokio::time::{Instant, sleep};

use super::Attempt;

/// Since then the managers take an outcome of `Pending` to give the job back.
const GIVING_BACK_SINCE: Version = Version(16);
const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// By then the managers have heard of the fault, and will not send the job straight back.
const GIVE_BACK_AFTER: Duration = Duration::from_secs(3);

impl Attempt {
    /// For a batch job that has not begun. Returns false if it is to be given back.
    pub(super) async fn await_readiness(&self) -> bool {
        let since = Instant::now();
        while !self.monitor.spares.is_ready().await {
            if self.job.stop_reason().is_some() {
                break;
            }
            // An older manager would fail the job, so it stays here until the node is well or the rack is upgraded.
            let can_give_back = self.monitor.membership.view().version >= GIVING_BACK_SINCE;
            if can_give_back && since.elapsed() >= GIVE_BACK_AFTER {
                return false;
            }
            sleep(LOOK_INTERVAL).await;
        }
        true
    }

    /// The same attempt may then begin on any node, so nothing of it may be touched afterwards.
    pub(super) async fn give_back(&self) {
        let (monitor, node) = (&self.monitor, &self.job.node);
        tracing::warn!(job = %node.attempt.job, "a job goes back to the queue, since this node cannot start it");
        monitor.jobs.remove(node.attempt);
        let outcome = Outcome::killed(JobState::Pending, "its node cannot start jobs");
        monitor.membership.manager().ended(node, outcome).await;
    }

    /// For a job that has begun, and got no shim. That is no fault of its own, so `--requeue` applies.
    pub(super) fn outcome_of_the_nodes_fault(&self, error: anyhow::Error) -> Outcome {
        let outcome = self.outcome(Err(error), false);
        Outcome { state: self.job.stop_reason().map_or(JobState::NodeFail, |stop| stop.state), ..outcome }
    }
}
