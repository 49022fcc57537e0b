//! Finds out who keeps a job waiting for a lock, so that its summary can say. Nothing is asked until a wait is long.

use std::convert::Infallible;
use std::time::Duration;

use sk_protocol::compute::{ComputeRpc, Request, Response};
use sk_protocol::ids::{JobId, NodeName};
use sk_protocol::job::LockHolder;
use sk_protocol::storage::{InodeId, Lock, SessionHolder};

use crate::jobs::{Job, Running};
use crate::monitor::Monitor;

const LONG_WAIT: Duration = Duration::from_secs(1);
/// The pause between two questions doubles up to this.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

pub async fn keep_finding(monitor: &Monitor, running: &Running) -> Infallible {
    if !running.has_detailed_report {
        return std::future::pending().await;
    }
    let mut pause = LONG_WAIT;
    loop {
        if let (inode, Some((holder, lock))) = running.files.long_lock_wait(LONG_WAIT).await {
            let node = if let SessionHolder::Node(node) = holder { Some(node.name) } else { None };
            let job = async { ask(monitor, node?, inode, lock).await }.await;
            let (found, mut known) = (LockHolder { inode: inode.0, node, job }, running.lock_holder.lock());
            // The holder may have let go between the two questions.
            if known.is_none_or(|known| found != LockHolder { job: None, ..known }) {
                *known = Some(found);
            }
        }
        tokio::time::sleep(pause).await;
        pause = LONGEST_PAUSE.min(2 * pause);
    }
}

async fn ask(monitor: &Monitor, node: NodeName, inode: InodeId, lock: Lock) -> Option<(JobId, u32)> {
    let address = monitor.membership.view().members.get(&node)?.address.clone();
    let client = monitor.context.endpoint.client::<ComputeRpc>(node, address);
    match client.call(Request::LockHolder { inode, lock }, CALL_TIMEOUT).await {
        Ok(Ok(Response::LockHolder(job))) => job,
        _ => None,
    }
}

/// The job, of which a sandbox counts as a part, and its user.
pub fn find_among(
    mut jobs: impl Iterator<Item = std::sync::Arc<Job>>,
    inode: InodeId,
    lock: &Lock,
) -> Option<(JobId, u32)> {
    let job =
        jobs.find(|job| job.running.get().is_some_and(|running| running.files.has_taken(inode, lock)))?;
    Some((job.head().job, job.node.user.uid))
}
