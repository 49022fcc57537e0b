//! What the compute nodes' jobs use now, which corrects what they were expected to use.
//!
//! Only heartbeats tell this, so it is not in the state. A job of which nothing is told counts as it was expected.

use std::collections::BTreeMap;

use sk_protocol::ids::NodeName;
use sk_protocol::manager::{CacheUse, JobUse};

use super::rooms::Room;
use crate::state::Members;
use crate::state::queue::{Job, Queue};
use crate::state::stored::Start;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Gauges(pub BTreeMap<NodeName, CacheUse>);

/// A job that holds some of a node, with what that node says of it.
pub(super) struct Gauged<'a> {
    pub job: &'a Job,
    pub start: &'a Start,
    pub used: &'a JobUse,
}

impl Gauges {
    /// Those of the node's jobs that it tells of, unless they have since left it or been suspended.
    pub(super) fn jobs_on<'a>(
        &'a self,
        queue: &'a Queue,
        name: NodeName,
    ) -> impl Iterator<Item = Gauged<'a>> {
        let load = queue.loads.get(&name);
        self.0.get(&name).into_iter().flat_map(|node| &node.jobs).filter_map(move |used| {
            let job = load?.jobs.get(&used.attempt.job).map(|id| &queue.jobs[id])?;
            let start = job.start.as_deref().filter(|start| !start.is_suspended())?;
            (job.attempt == used.attempt.attempt).then_some(Gauged { job, start, used })
        })
    }

    /// [`Queue::rooms`], with what jobs use now in place of what they were expected to.
    pub(super) fn rooms<'a>(&self, queue: &Queue, members: &'a Members) -> Vec<Room<'a>> {
        let mut rooms = queue.rooms(members);
        rooms.iter_mut().for_each(|room| self.correct(queue, room));
        rooms
    }

    fn correct(&self, queue: &Queue, room: &mut Room) {
        let Some(node) = self.0.get(&room.node.name) else { return };
        room.shortage = node.shortage;
        for Gauged { job, start, used } in self.jobs_on(queue, room.node.name) {
            let (resources, before) = (&queue.spec_of(job).resources, start.expected);
            let after = if resources.cache.is_some() {
                before.measured_in_a_pinned_cache(used)
            } else {
                room.locked_bytes += used.locked_bytes.saturating_sub(start.share.cache_bytes);
                room.share_of(before.measured(used, room.shortage))
            };
            room.expected = room.expected.minus(before).plus(after);
            if before.is_guess() && queue.may_wait_for_cache(job) && !room.is_small(resources, before) {
                room.held_by_patient_bytes += after.known_cache_bytes;
            }
        }
    }
}
