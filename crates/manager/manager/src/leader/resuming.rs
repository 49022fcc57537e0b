//! Finds room for suspended jobs on the nodes that they have.

use sk_protocol::ids::JobId;

use super::rooms::Room;
use crate::state::queue::Queue;
use crate::state::stored::Share;

/// Takes what the job and its family need out of `rooms`, and says whether all of it was free. Even if it was not, later
/// jobs cannot have it, so they cannot keep this one waiting for ever.
///
/// A node that is down holds nothing up. The job learns of that loss once it runs.
pub(super) fn claim_room(rooms: &mut [Room], queue: &Queue, head: JobId) -> bool {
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
