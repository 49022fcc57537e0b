//! Fails the queued children that their parents would otherwise wait for for ever.

use sk_protocol::ids::{JobId, NodeId, Role};
use sk_protocol::job::{Exit, JobState, Outcome};
use sk_protocol::view::{Member, MemberState};

use super::capacity::{reservable_bytes, suits};
use super::draft::Draft;
use crate::state::RackState;
use crate::state::ending::node_failure;
use crate::state::queue::{Priority, Queue};

pub(super) fn fail_stranded_steps(draft: &mut Draft) {
    for id in queued_children(&draft.state().queue).collect::<Vec<_>>() {
        fail_if_stranded(draft, id);
    }
}

/// A step does not wait for a node that has failed, since the rest of its job is running.
pub(super) fn fail_if_stranded(draft: &mut Draft, id: JobId) {
    let RackState { members, queue, .. } = draft.state();
    let spec = queue.spec_of(&queue.jobs[&id]);
    if let Some(node) = spec.resources.node.filter(|_| spec.is_step)
        && members.view.members.get(&node).is_some_and(|member| member.state == MemberState::Fenced)
    {
        draft.fail(id, node_failure(node));
    }
}

/// If every running job is waiting for a child and no missing node could make room, fails the oldest queued children
/// until one fits or a parent is free to go on. Returns whether it failed any.
pub(super) fn break_deadlock(draft: &mut Draft) -> bool {
    let RackState { members, queue, .. } = draft.state();
    let is_returning = |(node, member): (NodeId, &Member)| {
        member.state == MemberState::Suspected
            || (member.state == MemberState::Up && !members.is_ready(node.name))
    };
    if queued_children(queue).next().is_none()
        || !queue.running().all(|(_, id)| queue.is_sandbox(id) || waits_for_a_child(queue, id))
        || members.of_role(Role::Compute).chain(members.of_role(Role::Memory)).any(is_returning)
        || members.admission_hold().is_some()
    {
        return false;
    }
    let mut has_failed_any = false;
    loop {
        let state = draft.state();
        let Some(id) = queued_children(&state.queue)
            .find(|&id| !state.queue.is_settled_sandbox(id))
            .filter(|&id| cannot_fit(state, id))
        else {
            break;
        };
        let parent = state.queue.spec_of(&state.queue.jobs[&id]).parent;
        let reason = "it cannot fit beside the jobs that are waiting for it; lower --mem or --cache, here or for its parent";
        draft.fail(id, Outcome { exit: Exit::Code(125), ..Outcome::killed(JobState::Failed, reason) });
        has_failed_any = true;
        if parent.is_some_and(|parent| !waits_for_a_child(&draft.state().queue, parent)) {
            break;
        }
    }
    has_failed_any
}

/// Whether a node suits the child, but it lacks memory or cache even with the nodes that are down.
fn cannot_fit(RackState { members, queue, .. }: &RackState, id: JobId) -> bool {
    let (job, rooms) = (&queue.jobs[&id], queue.rooms(members));
    let spec = &*queue.sized_spec_of(job);
    let free_memory =
        reservable_bytes(members, members.expected(Role::Memory)).saturating_sub(queue.reserved_bytes);
    let has_memory = spec.reservation().0 <= free_memory.max(queue.borrowable_bytes(job));
    let mut suitable = rooms.iter().filter(|room| queue.suits(room, spec));
    let mut down = members.expected(Role::Compute).filter(|(_, member)| member.state == MemberState::Fenced);
    let has_cache = suitable.clone().any(|room| room.fits(&spec.resources, Priority::Child))
        || down.any(|(node, member)| suits(&spec.resources, node.name, member));
    suitable.next().is_some() && !(has_memory && has_cache)
}

fn queued_children(queue: &Queue) -> impl Iterator<Item = JobId> {
    queue.runnable.iter().take_while(|(priority, _)| *priority == Priority::Child).map(|&(_, id)| id)
}

fn waits_for_a_child(queue: &Queue, id: JobId) -> bool {
    let job = &queue.jobs[&id];
    // A job has its sandboxes whether or not it waits for anything in them.
    let is_awaited =
        |&child: &JobId| !queue.is_settled_sandbox(child) || !queue.jobs[&child].children.is_empty();
    job.state == JobState::Running && job.children.iter().any(is_awaited)
}
