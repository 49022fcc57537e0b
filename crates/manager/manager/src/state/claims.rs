//! Which running jobs a draining compute node must wait for, besides its own.
//!
//! A job holds only its first node. `srun` chooses the others for each step, and claims them before it relies on them.
//! No claim is added to a node once its drain has begun, so one that is drained stays so.

use std::collections::BTreeSet;

use sk_protocol::ids::{JobId, NodeName, Role};

use super::Members;
use super::queue::Queue;

impl Queue {
    pub(super) fn claim(
        &mut self,
        id: JobId,
        nodes: BTreeSet<NodeName>,
        members: &Members,
    ) -> Result<(), String> {
        let start =
            self.jobs.get_mut(&id).and_then(|job| job.start.as_mut()).ok_or("the job is not running")?;
        if let Some(name) = nodes.difference(&start.claimed).find(|&&name| members.is_draining(name)) {
            return Err(format!("{name} is being drained"));
        }
        start.claimed.extend(nodes);
        Ok(())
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

    pub fn job_that_needs(&self, draining: NodeName) -> Option<JobId> {
        let has_claim =
            |id: &JobId| self.jobs[id].start.iter().any(|start| start.claimed.contains(&draining));
        self.running().map(|(_, id)| id).find(has_claim)
    }

    fn running(&self) -> impl Iterator<Item = (NodeName, JobId)> {
        self.loads.iter().flat_map(|(&node, load)| load.jobs.iter().map(move |&id| (node, id)))
    }
}
