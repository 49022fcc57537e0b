//! Changes jobs after their submission, as `scontrol hold`, `release`, `top` and `update` ask.

use std::sync::Arc;

use sk_protocol::ids::JobId;
use sk_protocol::job::{JobSpec, JobState};
use sk_protocol::sharing::JobChange;
use sk_protocol::size::ByteSize;

use super::environments;
use super::queue::{Job, Queue, Submission};
use super::sizes::charged_bytes;
use super::stored::Terms;

impl Terms {
    /// Whether the job may not start, however much room there is.
    pub(crate) fn is_held(self) -> bool {
        self.queueing.held_by.is_some() || self.is_command_stopped
    }
}

impl Queue {
    pub(crate) fn terms_of(&self, job: &Job) -> Terms {
        job.terms.as_deref().copied().unwrap_or_else(|| {
            let JobSpec { queueing, time_limit_seconds, .. } = **self.spec_of(job);
            Terms { queueing, time_limit_seconds, ..Terms::default() }
        })
    }

    /// What a compute node is given: the spec with its variables, and with the job's present terms.
    pub(crate) fn whole_spec_of(&self, job: &Job) -> Arc<JobSpec> {
        let Submission { spec, environment, .. } = &self.submissions[&job.submission];
        let mut spec = environments::put_back(spec, environment.as_deref());
        if let Some(layout) = &job.layout {
            spec = spec.with_layout(layout).into();
        }
        if let Some(terms) = &job.terms {
            let spec = Arc::make_mut(&mut spec);
            (spec.queueing, spec.time_limit_seconds) = (terms.queueing, terms.time_limit_seconds);
            terms.memory.into_iter().for_each(|(memory, _)| spec.set_memory(memory));
        }
        spec
    }

    /// The jobs that an update is about. There is at least one.
    pub(crate) fn to_update(&self, id: JobId, task_only: bool, uid: u32) -> Result<Vec<JobId>, String> {
        self.find(id, uid)?;
        let mut tasks = if task_only { vec![id] } else { self.tasks_of(id).collect() };
        tasks.retain(|task| !self.jobs[task].state.has_ended());
        if tasks.is_empty() { Err(format!("job {id} has ended")) } else { Ok(tasks) }
    }

    pub(super) fn update(
        &mut self,
        id: JobId,
        task_only: bool,
        changes: &[JobChange],
        uid: u32,
    ) -> Result<(), String> {
        let tasks = self.to_update(id, task_only, uid)?;
        self.change_tasks(&tasks, changes);
        Ok(())
    }

    /// Those of the jobs that are the user's and have not ended, with neighbours of one submission together.
    pub(crate) fn by_submission(&self, jobs: &[JobId], uid: u32) -> Vec<Vec<JobId>> {
        let mut jobs = jobs.to_vec();
        jobs.retain(|&id| self.find(id, uid).is_ok_and(|job| !job.state.has_ended()));
        jobs.chunk_by(|a, b| self.jobs[a].submission == self.jobs[b].submission).map(Vec::from).collect()
    }

    pub(super) fn update_tasks(&mut self, jobs: &[JobId], changes: &[JobChange], uid: u32) {
        self.by_submission(jobs, uid).iter().for_each(|tasks| self.change_tasks(tasks, changes));
    }

    /// There is at least one task, and all are of one submission.
    fn change_tasks(&mut self, tasks: &[JobId], changes: &[JobChange]) {
        let (array, order) = (self.jobs[&tasks[0]].submission, self.next_order());
        for &task in tasks {
            for change in changes {
                if let JobChange::Memory(memory) = *change {
                    let sandboxes: Vec<_> = self.sandboxes_of(task).collect();
                    [task].into_iter().chain(sandboxes).for_each(|part| self.set_memory(part, memory));
                }
            }
            let before = self.terms_of(&self.jobs[&task]);
            let mut terms = before;
            for change in changes {
                match *change {
                    JobChange::Hold(held_by) => terms.queueing.held_by = held_by,
                    JobChange::CommandStopped(is_stopped) => terms.is_command_stopped = is_stopped,
                    JobChange::Begin(begin) => terms.queueing.begin = begin,
                    JobChange::Qos(qos) => terms.queueing.qos = qos,
                    JobChange::Nice(nice) => terms.queueing.nice = nice,
                    JobChange::Top => terms.topped = order.0,
                    JobChange::TimeLimitSeconds(seconds) => {
                        // A node fetches orders a page at a time, so no two may share a number.
                        (terms.time_limit_seconds, terms.time_limit_order) = (seconds, self.next_order());
                    }
                    JobChange::Memory(_)
                    | JobChange::ArrayLimit(_)
                    | JobChange::Name(_)
                    | JobChange::Comment(_) => {}
                }
            }
            if terms != before {
                self.set_terms(task, terms);
            }
        }
        if changes.iter().any(JobChange::is_for_whole_array) {
            self.update_spec(array, changes);
        }
        let is_throttled = self.submissions[&array].running_max().is_some();
        let changes_who_may_start = |change: &JobChange| match change {
            JobChange::Hold(_) | JobChange::Begin(_) => is_throttled && self.is_strict(),
            _ => matches!(change, JobChange::ArrayLimit(_)),
        };
        if changes.iter().any(changes_who_may_start) {
            self.release_afresh(array);
        }
    }

    fn set_terms(&mut self, id: JobId, terms: Terms) {
        self.job_mut(id).terms = Some(terms.into());
        self.submissions.get_mut(&self.jobs[&id].submission).expect("it has not ended").has_own_terms = true;
        self.touched.jobs.push(id);
        self.touched.runnable.push(id);
        self.touched.nodes.extend(self.jobs[&id].start.as_ref().map(|start| start.node.name));
    }

    /// A job that has started never gets less. Call it for a job before its sandboxes, which borrow from it.
    fn set_memory(&mut self, id: JobId, memory: ByteSize) {
        let job = &self.jobs[&id];
        let terms = self.terms_of(job);
        if job.state != JobState::Pending {
            let Some(more) = memory.0.checked_sub(self.sized_spec_of(job).resources.memory.0) else { return };
            self.reserve_more(id, more);
        }
        let order = self.next_order();
        self.set_terms(id, Terms { memory: Some((memory, order)), ..terms });
    }

    fn update_spec(&mut self, id: JobId, changes: &[JobChange]) {
        let submission = self.submissions.get_mut(&id).expect("it has not ended");
        let (priority, uid) = (submission.priority(), submission.spec.user.uid);
        let spec = Arc::make_mut(&mut submission.spec);
        self.names.remove(&(uid, spec.name.clone(), id));
        for change in changes {
            match (change, spec.batch.as_mut().and_then(|batch| batch.array.as_mut())) {
                (JobChange::ArrayLimit(most), Some(array)) => array.running_max = *most,
                (JobChange::Name(name), _) => spec.name.clone_from(name),
                (JobChange::Comment(comment), _) => spec.labels.comment.clone_from(comment),
                _ => {}
            }
        }
        self.names.insert((uid, spec.name.clone(), id));
        let (usage, bytes) =
            (self.usage.get_mut(&(priority, uid)).expect("it was charged"), charged_bytes(spec));
        usage.bytes = usage.bytes + bytes - std::mem::replace(&mut submission.charged_bytes, bytes);
    }
}
