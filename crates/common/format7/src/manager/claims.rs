//! Which running jobs a draining compute node must wait for, besides its own.
//!
//! A job holds only its first node. `srun` chooses the others for each step, and claims them before it relies on them.
//! No claim is added to a node once its drain has begun, so one that is drained stays so.

use std::collections::BTreeSet;

use crate::protocol::ids::{JobId, NodeName, Role};

use super::Members;
use super::queue::Queue;

impl Queue {
    pub(super) fn claim(&mut self, id: JobId, nodes: BTreeSet<NodeName>, members: &Members) -> Option<()> {
        let start = self.jobs.get_mut(&id).and_then(|job| job.start.as_mut())?;
        if nodes.difference(&start.claimed).any(|&name| members.is_draining(name)) {
            return None;
        }
        start.claimed.extend(nodes);
        Some(())
    }

    /// As a node's drain begins, claims it for the jobs that would have too few without it.
    pub(super) fn claim_where_needed(&mut self, draining: NodeName, members: &Members) {
        let needs_it = |&(own, id): &(NodeName, JobId)| {
            let spec = self.spec_of(&self.jobs[&id]);
            let may_use = |name| name != own && !spec.resources.excluded.contains(&name);
            let others = || members.usable(Role::Compute).filter(|(other, _)| may_use(other.name)).count();
            spec.nodes() > 1 && may_use(draining) && 1 + others() < spec.nodes() as usize
        };
        for (_, id) in self.running().filter(needs_it).collect::<Vec<_>>() {
            self.job_mut(id).start.iter_mut().for_each(|start| _ = start.claimed.insert(draining));
        }
    }

    fn running(&self) -> impl Iterator<Item = (NodeName, JobId)> {
        self.loads.iter().flat_map(|(&node, load)| load.jobs.iter().map(move |&id| (node, id)))
    }
}
