//! A job's [sandboxes](sk_protocol::steps) on its other nodes. They are child jobs, and use what their job holds.
//! One on a stand-in needs room there, as any step outside its job's nodes does.

use sk_protocol::ids::{AttemptId, JobId, NodeName};
use sk_protocol::job::{JobReport, JobSpec, JobState, Labels, Resources};
use sk_protocol::size::ByteSize;
use sk_protocol::steps::SINCE;

use super::Members;
use super::queue::Queue;

impl Queue {
    /// Refuses a node that the attempt neither holds nor has claimed, or on which it has a sandbox already.
    pub(crate) fn sandbox_for(
        &self,
        attempt: AttemptId,
        node: Option<NodeName>,
        members: &Members,
    ) -> Result<JobSpec, String> {
        let job = self.jobs.get(&attempt.job);
        let job = job.filter(|job| job.attempt == attempt.attempt && job.state == JobState::Running);
        let job = job.ok_or("the job is not running")?;
        // A step that begins in a sandbox claims for that.
        let parts = || job.children.iter().map(|child| &self.jobs[child]).chain([job]);
        let is_claimed =
            |name| parts().flat_map(|part| &part.start).any(|start| start.claimed.contains(&name));
        let found = job.start.as_ref().zip(node).filter(|&(_, name)| is_claimed(name));
        let (start, name) = found.ok_or("the job does not hold that node")?;
        let mut children = job.children.iter().map(|child| self.spec_of(&self.jobs[child]));
        if children.any(|child| child.sandbox_of.is_some() && child.resources.node == node) {
            return Err("the job has a sandbox there already".into());
        }
        let spec = self.sized_spec_of(job);
        let Resources { mut cpus, memory, memory_max, mut cache, .. } = spec.resources;
        if let Some(held) = start.other_nodes.iter().find(|other| other.name == name) {
            cpus = held.share.cpus;
        } else {
            let member = members.view.members.get(&name).ok_or("the rack has no such node")?;
            cpus = cpus.min(member.cpus);
            cache = cache.map(|cache| cache.min(ByteSize(member.capacity_bytes)));
        }
        let resources = Resources { cpus, memory, memory_max, cache, node, ..Resources::default() };
        Ok(JobSpec {
            labels: Labels { submit_line: None, ..spec.labels.clone() },
            parent: Some(attempt.job),
            is_step: true,
            sandbox_of: Some(attempt),
            ..JobSpec::new(format!("{}.{name}", attempt.job), spec.user.clone(), resources)
        })
    }

    pub(crate) fn is_sandbox(&self, id: JobId) -> bool {
        self.spec_of(&self.jobs[&id]).sandbox_of.is_some()
    }

    /// Whether it is a sandbox that runs, or is sure of its room. One on a stand-in may wait, and a step then waits for it.
    pub(crate) fn is_settled_sandbox(&self, id: JobId) -> bool {
        let job = &self.jobs[&id];
        let mut held = self.parents_start(job).into_iter().flat_map(|start| &start.other_nodes);
        self.is_sandbox(id)
            && (job.start.is_some() || held.any(|other| Some(other.name) == self.spec_of(job).resources.node))
    }

    /// Those that have not ended.
    pub(crate) fn sandboxes_of(&self, id: JobId) -> impl Iterator<Item = JobId> {
        self.jobs[&id].children.iter().copied().filter(|&child| self.is_sandbox(child))
    }

    /// Keeps the peaks of a sandbox or step that has ended, for its job's report. A step with a `--mem` of its own says
    /// nothing about the job's.
    pub(super) fn note_peaks(&mut self, child: JobId, parent: JobId) {
        let (own, parents) =
            (self.sized_spec_of(&self.jobs[&child]), self.sized_spec_of(&self.jobs[&parent]));
        let counts =
            self.rack_version >= SINCE && own.is_step && own.resources.memory == parents.resources.memory;
        let job = &self.jobs[&child];
        // If its node has failed, what that last told may be all that is known of a kill for want of memory.
        let last_told = job.start.as_ref().filter(|_| self.rack_version >= Resources::GROWTH_SINCE);
        let last_told = last_told.and_then(|start| start.report.as_deref());
        let report = job.end.as_ref().and_then(|end| end.1.report.as_ref().or(last_told));
        let report = report.filter(|_| counts).cloned();
        if let Some((report, start)) = report.zip(self.job_mut(parent).start.as_mut()) {
            match &mut start.peaks_elsewhere {
                Some(peaks) => JobReport::cover(peaks, &report),
                none => *none = Some(JobReport { steps: None, ..report }.into()),
            }
        }
    }
}
