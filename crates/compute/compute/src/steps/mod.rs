//! The steps of jobs on several nodes. [`sk_protocol::steps`] says how the parts fit together.
//!
//! On a job's first node, `sandboxes` has the managers open a sandbox on each other node, and [`crate::step_registry`] records what has
//! become of each. On any of the job's nodes, `entering` runs a step's part as a visitor, in a root that `roots` has copied from the first.

mod entering;
mod roots;
mod sandboxes;

use std::sync::Arc;

use sk_protocol::ids::AttemptId;
use sk_protocol::job::{JobState, Program};
use sk_protocol::steps::{ATTEMPT_VARIABLE, LINEUP_VARIABLE, Request, Response, StepsRpc};
use sk_transport::Peer;

pub use self::roots::RootSource;
pub use self::sandboxes::{await_open, begin, keep_open};
use crate::jobs::{Job, Jobs};
use crate::monitor::Monitor;

const REASON_CHARACTERS_MAX: usize = 1000;

pub fn offer(monitor: &Arc<Monitor>) {
    let jobs = monitor.jobs.clone();
    monitor.context.listener.serve_with_job::<StepsRpc, _>(move |peer, caller, (attempt, request)| {
        std::future::ready(answer(&jobs, &peer, caller, attempt, request))
    });
    entering::offer(monitor.clone());
    roots::offer(monitor);
}

/// Gives a job's first program the root that it shares, and tells its steps how to reach other nodes.
pub fn describe(job: &Job, program: &mut Program) {
    if let Some(root) = job.shared_root.get() {
        (program.image, program.files_alias) = (root.image.clone(), root.files_alias.clone());
    }
    let registry = job.registry.get();
    program.set_variable(ATTEMPT_VARIABLE, registry.map(|_| job.node.attempt.attempt.to_string()));
    program.set_variable(LINEUP_VARIABLE, registry.filter(|it| it.has_lineup).map(|_| "1"));
}

fn answer(
    jobs: &Jobs,
    peer: &Peer,
    caller: Option<AttemptId>,
    attempt: AttemptId,
    request: Request,
) -> Result<Response, String> {
    let job = jobs.get(attempt).filter(|job| may_run_steps(peer, caller, job));
    let found = job.as_ref().and_then(|job| Some((job, job.registry.get()?)));
    let (job, registry) =
        found.ok_or_else(|| format!("no job {} of yours runs on this node", attempt.job))?;
    Ok(match request {
        Request::NextNumber => Response::Number(registry.next_number()),
        Request::Sandboxes { entering } => {
            entering.inspect(|&sandbox| registry.note_entry(sandbox));
            Response::Sandboxes(registry.sandboxes())
        }
        Request::Lineup { change } => {
            change.into_iter().for_each(|(seen, wanted)| registry.change_lineup(&seen, wanted));
            Response::Lineup(registry.lineup())
        }
        Request::TasksLost { state, reason } => {
            stop_for_lost_tasks(job, state, &reason);
            Response::Killed
        }
    })
}

/// Steps are started from inside jobs, by the job's user. A job of root's may have changed to any other.
fn may_run_steps(peer: &Peer, caller: Option<AttemptId>, job: &Job) -> bool {
    let (Peer::User(user), Some(caller)) = (peer, caller) else { return false };
    user.uid == job.node.user.uid || is_known_part(caller, job)
}

/// Whether this node knows without the managers that the two belong to one job. No sandbox knows of the others.
fn is_known_part(caller: AttemptId, job: &Job) -> bool {
    [job.head(), job.node.attempt].contains(&caller)
        || job.registry.get().is_some_and(|registry| registry.has_entered(caller))
}

fn stop_for_lost_tasks(job: &Job, state: JobState, reason: &str) {
    let is_a_failure = matches!(state, JobState::NodeFail | JobState::OutOfMemory | JobState::Cancelled);
    let reason: String = reason.chars().take(REASON_CHARACTERS_MAX).collect();
    job.stop(
        if is_a_failure { state } else { JobState::Failed },
        format!("it lost its tasks on another node: {reason}"),
    );
}
