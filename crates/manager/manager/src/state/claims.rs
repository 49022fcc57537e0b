//! Which running jobs a draining compute node must wait for, besides its own.
//!
//! A job's other nodes are claimed when it starts. `srun` claims any further one before it relies on it.
//! No claim is added to a node once its drain has begun, so one that is drained stays so.

use std::collections::BTreeSet;

use sk_protocol::ids::{JobId, NodeName};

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
        self.touched.parents.push(id);
        Ok(())
    }

    pub fn job_that_needs(&self, draining: NodeName) -> Option<JobId> {
        let has_claim =
            |id: &JobId| self.jobs[id].start.iter().any(|start| start.claimed.contains(&draining));
        self.running().map(|(_, id)| id).find(has_claim)
    }

    pub(crate) fn running(&self) -> impl Iterator<Item = (NodeName, JobId)> {
        let stored =
            self.stored.iter().filter_map(|&id| Some((self.jobs[&id].start.as_ref()?.node.name, id)));
        self.loads.iter().flat_map(|(&node, load)| load.jobs.iter().map(move |&id| (node, id))).chain(stored)
    }
}
