//! A job's [sandboxes](sk_protocol::steps) on its other nodes. They are child jobs, and use only what their job holds.

use sk_protocol::ids::{AttemptId, JobId, NodeName};
use sk_protocol::job::{JobReport, JobSpec, JobState, Resources};
use sk_protocol::steps::SINCE;

use super::queue::Queue;

impl Queue {
    /// Refuses a node that the attempt does not hold, or on which it has a sandbox already.
    pub(crate) fn sandbox_for(&self, attempt: AttemptId, node: Option<NodeName>) -> Result<JobSpec, String> {
        let job = self.jobs.get(&attempt.job);
        let job = job.filter(|job| job.attempt == attempt.attempt && job.state == JobState::Running);
        let job = job.ok_or("the job is not running")?;
        let mut others = job.start.iter().flat_map(|start| &start.other_nodes);
        let held = others.find(|other| Some(other.name) == node).ok_or("the job does not hold that node")?;
        let mut children = job.children.iter().map(|child| self.spec_of(&self.jobs[child]));
        if children.any(|child| child.sandbox_of.is_some() && child.resources.node == node) {
            return Err("the job has a sandbox there already".into());
        }
        let spec = self.sized_spec_of(job);
        let Resources { memory, cache, .. } = spec.resources;
        let resources = Resources { cpus: held.share.cpus, memory, cache, node, ..Resources::default() };
        Ok(JobSpec {
            labels: spec.labels.clone(),
            parent: Some(attempt.job),
            is_step: true,
            sandbox_of: Some(attempt),
            ..JobSpec::new(format!("{}.{}", attempt.job, held.name), spec.user.clone(), resources)
        })
    }

    pub(crate) fn is_sandbox(&self, id: JobId) -> bool {
        self.spec_of(&self.jobs[&id]).sandbox_of.is_some()
    }

    /// Keeps the peaks of a sandbox or step that has ended, for its job's report. A step with a `--mem` of its own says
    /// nothing about the job's.
    pub(super) fn note_peaks(&mut self, child: JobId, parent: JobId) {
        let (own, parents) = (self.spec_of(&self.jobs[&child]), self.sized_spec_of(&self.jobs[&parent]));
        let counts =
            self.rack_version >= SINCE && own.is_step && own.resources.memory == parents.resources.memory;
        let report = self.jobs[&child].end.as_ref().filter(|_| counts).and_then(|end| end.1.report.clone());
        if let Some((report, start)) = report.zip(self.job_mut(parent).start.as_mut()) {
            match &mut start.peaks_elsewhere {
                Some(peaks) => JobReport::cover(peaks, &report),
                none => *none = Some(report.into()),
            }
        }
    }
}
