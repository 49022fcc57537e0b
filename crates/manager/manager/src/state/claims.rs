//! Which running jobs a draining compute node must wait for, besides its own.
//!
//! A job holds only its first node. `srun` chooses the others for each step, and claims them before it relies on them.

use std::collections::BTreeSet;

use sk_protocol::ids::{JobId, NodeName, Role};

use super::Members;
use super::queue::{Job, Queue};

impl Queue {
    pub(super) fn claim(
        &mut self,
        id: JobId,
        nodes: BTreeSet<NodeName>,
        members: &Members,
    ) -> Result<(), String> {
        let job = self.jobs.get(&id).filter(|job| job.start.is_some()).ok_or("the job is not running")?;
        let is_refused = |&&name: &&NodeName| members.is_draining(name) && !self.needs(job, name, members);
        if let Some(name) = nodes.iter().find(is_refused) {
            return Err(format!("{name} is being drained"));
        }
        self.job_mut(id).start.as_mut().expect("it is running").claimed.extend(nodes);
        Ok(())
    }

    pub fn job_that_needs(&self, draining: NodeName, members: &Members) -> Option<JobId> {
        let mut running = self.loads.values().flat_map(|load| &load.jobs).copied();
        running.find(|id| self.needs(&self.jobs[id], draining, members))
    }

    /// Whether the job has claimed the node, or would have too few without it.
    fn needs(&self, job: &Job, draining: NodeName, members: &Members) -> bool {
        let (Some(start), spec) = (&job.start, self.spec_of(job)) else { return false };
        let may_use = |name| name != start.node.name && !spec.resources.excluded.contains(&name);
        let others = || members.usable(Role::Compute).filter(|(other, _)| may_use(other.name)).count();
        start.claimed.contains(&draining)
            || (spec.nodes() > 1 && may_use(draining) && 1 + others() < spec.nodes() as usize)
    }
}
