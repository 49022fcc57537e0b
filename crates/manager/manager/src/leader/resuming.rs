//! Finds room for suspended jobs: on the nodes that they have, or on any if they have left theirs.

use sk_protocol::ids::JobId;
use sk_protocol::job::{Resources, Timestamp};

use super::capacity::suits;
use super::moving::{best_target, has_backed_off};
use super::rooms::Room;
use crate::state::Command;
use crate::state::queue::{Job, Queue};
use crate::state::stored::{Share, Start};

/// So many nodes are tried for a stored job one after another. After that it backs off as a drain's moves do.
const TRIES_AT_ONCE: u16 = 3;

/// Takes what the job needs out of `rooms`, even if it cannot resume yet.
pub(super) fn decide(rooms: &mut [Room], queue: &Queue, id: JobId, now: Timestamp) -> Option<Command> {
    let (job, start) = (&queue.jobs[&id], queue.jobs[&id].start.as_deref()?);
    if !start.is_stored {
        return claim_room(rooms, queue, id).then_some(Command::Wake(id));
    }
    let spec = queue.sized_spec_of(job);
    let suits = |room: &Room| is_due(start, now) && may_resume_on(queue, job, room);
    let to =
        best_target(rooms.iter().filter(|room| suits(room)), start, &spec.resources, queue.expectation(job));
    let claimable = rooms.iter_mut().filter(|room| suits(room) && to.is_none_or(|to| to.node == room.node));
    let room = claimable.max_by_key(|room| (room.free.cpus, room.node == start.node))?;
    room.free = room.free.minus(Share::needed(&spec.resources, room.member));
    Some(Command::Restore { job: id, to: to? })
}

/// A job may go back to the node that it has left, to which `move --to` may have sent it in spite of its `-w`.
pub(super) fn may_resume_on(queue: &Queue, job: &Job, room: &Room) -> bool {
    let (spec, name) = (&queue.sized_spec_of(job), room.node.name);
    let has_left_it = job.start.as_ref().is_some_and(|start| start.node.name == name);
    queue.suits(room, spec)
        || (has_left_it
            && room.is_up()
            && suits(&Resources { node: Some(name), ..spec.resources.clone() }, name, room.member))
}

/// Whether a stored job that no node could rebuild should be tried again.
pub(crate) fn has_retry_due(queue: &Queue, now: Timestamp) -> bool {
    let mut starts = queue.resuming.iter().filter_map(|id| queue.jobs[id].start.as_deref());
    // Only in the first moments, since it may lack room as well, and whatever frees room makes an entry anyway.
    starts.any(|start| {
        start.is_stored && is_due(start, now) && !is_due(start, Timestamp(now.0.saturating_sub(4000)))
    })
}

fn is_due(start: &Start, now: Timestamp) -> bool {
    has_backed_off(start, (start.last_move() - start.last_stay).saturating_sub(TRIES_AT_ONCE - 1), now)
}

/// Takes what the job and its family need out of `rooms`, and says whether all of it was free. Even if it was not, later
/// jobs cannot have it, so they cannot keep this one waiting for ever.
///
/// A node that is down holds nothing up. The job learns of that loss once it runs.
fn claim_room(rooms: &mut [Room], queue: &Queue, head: JobId) -> bool {
    let mut has_room = true;
    for member in queue.family_of(head) {
        let start = queue.jobs[&member].start.as_ref().expect("a family's members have nodes");
        for (name, share) in start.shares() {
            let Some(room) = rooms.iter_mut().find(|room| room.node.name == name) else { continue };
            // As at its start, a child may overfill a node's CPUs.
            has_room &= room.free.covers(if member == head { share } else { Share { cpus: 0, ..share } });
            room.free = room.free.minus(share);
        }
    }
    has_room
}
