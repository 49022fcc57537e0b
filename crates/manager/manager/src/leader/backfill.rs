//! Lets short jobs use the CPUs that are kept for a waiting one, if their time limits end before that could start.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use sk_protocol::ids::{JobId, NodeName};
use sk_protocol::job::{Timestamp, time_limit};

use super::rooms::Room;
use crate::state::Queue;

/// When a job that starts at that moment must have ended.
pub(super) fn deadline(start: Timestamp, limit_seconds: Option<u64>) -> Option<Timestamp> {
    time_limit(limit_seconds).map(|limit| Timestamp(start.0.saturating_add(limit.as_millis() as u64)))
}

/// A deadline, its job, and the CPUs that the job holds on one node.
type End = (Timestamp, JobId, u32);

/// The running jobs that have a time limit.
#[derive(Default)]
pub(super) struct Deadlines {
    of_nodes: BTreeMap<NodeName, BTreeSet<End>>,
    of_jobs: HashMap<JobId, Vec<(NodeName, End)>>,
}

impl Deadlines {
    /// Call it whenever the job may have changed.
    pub fn follow(&mut self, queue: &Queue, id: JobId) {
        for (node, end) in self.of_jobs.remove(&id).into_iter().flatten() {
            self.of_nodes.entry(node).or_default().remove(&end);
        }
        if let Some(job) = queue.jobs.get(&id).filter(|job| !job.state.has_ended())
            && let Some(start) = job.start.as_ref().filter(|start| !start.is_suspended())
            && let began = Timestamp(
                start.at.0.saturating_add(start.suspended.earlier_ms).saturating_sub(start.resumed_at_ms),
            )
            && let Some(at) = deadline(began, queue.terms_of(job).time_limit_seconds)
        {
            for (node, share) in start.shares() {
                self.of_nodes.entry(node).or_default().insert((at, id, share.cpus));
                self.of_jobs.entry(id).or_default().push((node, (at, id, share.cpus)));
            }
        }
    }

    /// By when the node must have so many CPUs for one more job. `None` if that depends on a job with no time limit.
    pub fn when_free(&self, room: &Room, cpus: u32) -> Option<Timestamp> {
        let mut lacking = room.kept.owed.cpus.saturating_add(cpus).saturating_sub(room.free.cpus);
        if lacking == 0 {
            return Some(Timestamp(0));
        }
        let is_enough = |&&(.., freed): &&End| {
            lacking = lacking.saturating_sub(freed);
            lacking == 0
        };
        self.of_nodes.get(&room.node.name)?.iter().find(is_enough).map(|&(at, ..)| at)
    }
}
