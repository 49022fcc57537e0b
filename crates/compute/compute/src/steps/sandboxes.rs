//! Keeps a sandbox open on each of a job's other nodes, and on their stand-ins. The managers close them when the job has ended.

use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sk_membership::{ManagerError, Membership};
use sk_protocol::ids::NodeName;
use sk_protocol::job::{JobInfo, JobSpec, JobState, Resources};
use sk_protocol::steps::{LINEUPS_SINCE, SINCE, SandboxState};
use sk_protocol::version::Version;
use sk_protocol::view::{MemberState, RackView};

use super::stop_for_lost_tasks;
use crate::jobs::Job;
use crate::step_registry::Registry;

/// A job starts after this long even if a sandbox has yet to open. A step that needs that one waits for it.
const OPENING_TIMEOUT: Duration = Duration::from_secs(5);
pub(super) const FIRST_PAUSE: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// Gives a job on several nodes its registry. Call it once the managers have let the job begin.
pub async fn begin(membership: &Membership, job: &Job) {
    if job.node.other_nodes.is_empty() {
        return;
    }
    let version = rack_version(membership, LINEUPS_SINCE).await;
    if version >= SINCE {
        let (first, others) = (job.node.compute.name, &job.node.other_nodes);
        _ = job.registry.set(Registry::new(first, others, version >= LINEUPS_SINCE));
    }
}

/// The rack's version may have risen since our last view, so the managers are asked if that is below the one that is `wanted`.
pub(super) async fn rack_version(membership: &Membership, wanted: Version) -> Version {
    match membership.view().version {
        known if known >= wanted => known,
        known => membership.manager().view().await.map_or(known, |view| view.version),
    }
}

/// A job waits for this before it starts, so that its steps need no manager.
pub async fn await_open(job: &Job) {
    if let Some(registry) = job.registry.get() {
        tokio::select! {
            _ = tokio::time::timeout(OPENING_TIMEOUT, registry.none_is_opening()) => {}
            _ = job.stopped() => {}
        }
    }
}

pub async fn keep_open(membership: &Membership, job: &Job) -> Infallible {
    let Some(registry) = job.registry.get() else { return std::future::pending().await };
    let keep = |node| keep_one_open(membership, job, registry, node);
    let mut keepers = FuturesUnordered::from_iter(job.node.other_nodes.iter().copied().map(keep));
    let mut stand_ins = Vec::new();
    loop {
        let stand_in = tokio::select! {
            Some(()) = keepers.next() => continue,
            stand_in = registry.next_stand_in(&stand_ins) => stand_in,
        };
        stand_ins.push(stand_in);
        keepers.push(keep(stand_in));
    }
}

/// Returns once the node's sandbox is lost for good. If its node has failed, the job goes on until a step needs it.
async fn keep_one_open(membership: &Membership, job: &Job, registry: &Registry, node: NodeName) {
    let is_up = |view: &RackView| view.members.get(&node).is_some_and(|it| it.state != MemberState::Fenced);
    let (mut views, mut pause) = (membership.watch(), FIRST_PAUSE);
    loop {
        if !is_up(&views.borrow()) {
            registry.set(node, SandboxState::NodeDown);
            _ = views.wait_for(|view| is_up(view)).await;
            registry.set(node, SandboxState::Opening);
        }
        let followed = follow_one(membership, job, registry, node).await;
        // While the managers refuse to open one, no step may wait for it as if they were about to.
        let meanwhile = if followed.is_ok() { SandboxState::Opening } else { SandboxState::NodeDown };
        let (state, reason) = match followed {
            Ok(ended) => {
                (ended.state, ended.reason.unwrap_or_else(|| format!("its sandbox on {node} was killed")))
            }
            Err(error) => {
                tracing::warn!(job = %job.node.attempt.job, %node, %error, "a job has no sandbox");
                (JobState::NodeFail, format!("its sandbox on {node} is gone: {error}"))
            }
        };
        if state != JobState::NodeFail {
            return stop_for_lost_tasks(job, state, &reason);
        }
        if !registry.note_failure(node, reason, meanwhile) {
            return;
        }
        back_off(&mut pause).await;
    }
}

/// Opens a sandbox, and gives its record once it has ended.
async fn follow_one(
    membership: &Membership,
    job: &Job,
    registry: &Registry,
    node: NodeName,
) -> Result<JobInfo, ManagerError> {
    // The managers fill in the rest from what the job holds.
    let resources = Resources { node: Some(node), ..Resources::default() };
    let spec = JobSpec {
        sandbox_of: Some(job.node.attempt),
        ..JobSpec::new(String::new(), job.node.user.clone(), resources)
    };
    let (manager, mut pause) = (membership.manager(), FIRST_PAUSE);
    let mut sandbox = manager.submit(spec).await?;
    registry.set(node, SandboxState::Opening);
    while !sandbox.has_begun && !sandbox.state.has_ended() {
        sandbox = if sandbox.state == JobState::Pending {
            manager.watch(&sandbox).await?
        } else {
            // A watch does not return for a job's beginning.
            back_off(&mut pause).await;
            manager.job(sandbox.attempt.job).await?
        };
    }
    if !sandbox.state.has_ended() {
        registry.set(node, SandboxState::Empty(sandbox.attempt));
    }
    while !sandbox.state.has_ended() {
        sandbox = manager.watch(&sandbox).await?;
    }
    Ok(sandbox)
}

pub(super) async fn back_off(pause: &mut Duration) {
    tokio::time::sleep(*pause).await;
    *pause = LONGEST_PAUSE.min(*pause * 2);
}
