//! How attempts end, and jobs with them unless they are requeued.
//!
//! An attempt is over once its own program and all its attached children have ended. Only then are its resources
//! free, its dependents told, and its next attempt queued.

use std::sync::Arc;

use sk_protocol::ids::{AttemptId, JobId, NodeId, NodeName};
use sk_protocol::job::{JobState, Outcome, Timestamp};
use sk_protocol::sharing::{HeldBy, JobChange};

use super::queue::{Job, Queue, ROOT};
use super::sizes::{charged_bytes, summary};
use super::stored::Ending;

impl Queue {
    pub(super) fn fail_jobs_on(&mut self, now: Timestamp, fenced: NodeId) {
        self.call_off_moves_to(now, fenced);
        let jobs = self.loads.get(&fenced.name).map(|load| load.jobs.clone()).unwrap_or_default();
        // Children come first, so that they end for their node's failure and not for their parent's.
        for id in jobs.into_iter().rev() {
            let attempt = AttemptId { job: id, attempt: self.jobs[&id].attempt };
            let Some(node) = self.node_of(attempt).filter(|&node| node <= fenced) else { continue };
            let job = self.job_mut(id);
            let has_begun = job.start.as_ref().is_some_and(|start| start.has_begun);
            if has_begun {
                job.lost_on.add(node);
            }
            match job.stop.as_ref().map(|stop| Outcome::killed(stop.state, &stop.reason)) {
                Some(outcome) => self.program_ended(now, node, attempt, outcome),
                None if has_begun => self.end_keeping_checkpoint(now, node, attempt, node_failure(node.name)),
                None => {
                    self.vacate(id);
                    self.return_to_queue(id);
                }
            }
        }
    }

    /// For a node that cannot start jobs, and has dropped this one before it began.
    pub(super) fn take_back(&mut self, now: Timestamp, node: NodeId, attempt: AttemptId) {
        if self.node_to_begin_on(attempt, ROOT) != Some(node) {
            return;
        }
        let id = attempt.job;
        match self.jobs[&id].stop.as_ref().map(|stop| Outcome::killed(stop.state, &stop.reason)) {
            Some(outcome) => self.program_ended(now, node, attempt, outcome),
            None => {
                self.vacate(id);
                self.return_to_queue(id);
            }
        }
    }

    /// Ends those of the jobs that are still queued.
    pub(super) fn fail_queued(&mut self, now: Timestamp, jobs: Vec<JobId>, outcome: &Outcome) {
        for id in jobs {
            if outcome.state.has_ended()
                && self.jobs.get(&id).is_some_and(|job| job.state == JobState::Pending)
            {
                self.finish(now, id, outcome.clone());
            }
        }
    }

    /// Whether the job would be requeued if a node of its present attempt failed.
    pub(super) fn survives_a_failure(&self, job: &Job) -> bool {
        self.spec_of(job).batch.as_ref().is_some_and(|batch| batch.requeue)
            && job.node_failures < self.submissions[&job.submission].requeues_max
    }

    pub(super) fn awaits_children(&self, attempt: AttemptId) -> bool {
        let job = self.jobs.get(&attempt.job).filter(|job| job.attempt == attempt.attempt);
        job.and_then(|job| job.start.as_ref()).is_some_and(|start| start.ending.is_some())
    }

    pub(super) fn date_end(&mut self, node: NodeId, attempt: AttemptId, at: Timestamp) {
        if self.node_of(attempt) == Some(node) {
            self.change_start(attempt.job, |start| start.ended_at = Some(at.max(start.at)));
        }
    }

    /// Nothing of the attempt is left on its own node.
    pub(super) fn program_ended(
        &mut self,
        now: Timestamp,
        node: NodeId,
        attempt: AttemptId,
        mut outcome: Outcome,
    ) {
        if self.node_of(attempt) != Some(node) {
            return;
        }
        let id = attempt.job;
        self.set_listing(id, None);
        let survives_a_failure = self.survives_a_failure(&self.jobs[&id]);
        if !outcome.state.has_ended() {
            outcome.state = JobState::Failed;
        }

        let is_batch = self.spec_of(&self.jobs[&id]).batch.is_some();
        let job = self.job_mut(id);
        let requeue = match job.stop.take() {
            Some(stop) => {
                // It has lost a part, whatever its program made of that. Or `scancel` has answered, though its node
                // had yet to hear of it. But a `run` command has gone by the node's word.
                let was_cancelled = stop.state == JobState::Cancelled && is_batch && outcome.reason.is_none();
                if matches!(stop.state, JobState::NodeFail | JobState::OutOfMemory) || was_cancelled {
                    outcome = Outcome { report: outcome.report, ..Outcome::killed(stop.state, stop.reason) };
                }
                stop.requeue
            }
            None => outcome.state == JobState::NodeFail && survives_a_failure,
        };
        job.node_failures += u32::from(outcome.state == JobState::NodeFail);
        job.state = JobState::Completing;
        job.start.as_mut().expect("it has a node").ending = Some(Ending { outcome, requeue });

        let (reason, mut ending) = (parent_has_ended(id), Vec::new());
        for child in job.children.clone() {
            match self.jobs[&child].state {
                JobState::Pending => ending.push((child, Outcome::killed(JobState::Cancelled, &reason))),
                _ => self.stop_for_good(child, &reason, true),
            }
        }
        self.touched.jobs.push(id);
        ending.extend(self.conclude_if_over(now, id));
        self.finish_all(now, ending);
    }

    /// Gives the job's end, for the caller to record, if its attempt is over and no other follows.
    fn conclude_if_over(&mut self, now: Timestamp, id: JobId) -> Option<(JobId, Outcome)> {
        let job = self.jobs.get_mut(&id).filter(|job| job.children.is_empty())?;
        let start = job.start.as_mut()?;
        let Ending { mut outcome, requeue } = start.ending.take()?;
        if let Some((report, peaks)) = outcome.report.as_mut().zip(start.peaks_elsewhere.take()) {
            report.cover(&peaks);
            outcome.account_for_oom_kills(None);
        }
        self.vacate(id);
        if !requeue {
            return Some((id, outcome));
        }
        self.keep_earlier_attempt(now, id, &outcome);
        let job = self.job_mut(id);
        (job.attempt, job.end) = (job.attempt + 1, Some(Box::new((now, outcome))));
        self.return_to_queue(id);
        None
    }

    /// What the task's end has decided for its dependents stays so, as under Slurm.
    pub(super) fn requeue_ended(
        &mut self,
        attempt: AttemptId,
        uid: u32,
        is_held: bool,
    ) -> Result<(), String> {
        let (id, job) = (attempt.job, self.find(attempt.job, uid)?);
        if job.attempt > attempt.attempt {
            return Ok(());
        }
        let end = job.end.as_deref().filter(|_| job.state.has_ended() && job.start.is_some());
        let (ended, outcome) = end.cloned().ok_or("it has not run; submit it again")?;
        let array = job.submission;
        let submission = self.submissions.get_mut(&array).filter(|it| it.unfinished > 0);
        let submission =
            submission.ok_or("its whole array has ended, and its script is gone; submit it again")?;
        submission.unfinished += 1;
        submission.failed -= usize::from(outcome.state != JobState::Completed);
        self.unfinished_jobs += 1;
        // If the archive has this end already, it must learn that it was not the last.
        self.unarchived.jobs.remove(&id);
        self.keep_earlier_attempt(ended, id, &outcome);
        self.job_mut(id).attempt += 1;
        self.return_to_queue(id);
        if is_held && self.terms_of(&self.jobs[&id]).queueing.held_by.is_none() {
            let by = if uid == ROOT { HeldBy::Root } else { HeldBy::Owner };
            self.update_tasks(&[id], &[JobChange::Hold(Some(by))], uid);
        }
        Ok(())
    }

    pub(super) fn return_to_queue(&mut self, id: JobId) {
        // The processes in a checkpoint have sized themselves by the CPUs and memory that they had.
        let has_checkpoint = self.checkpoints.contains_key(&id);
        let job = self.job_mut(id);
        (job.state, job.start) = (JobState::Pending, None);
        job.layout.take_if(|_| !has_checkpoint);
        let array = job.submission;
        let submission = self.submissions.get_mut(&array).expect("it has not ended");
        submission.told[0] = false;
        let is_throttled = submission.running_max().is_some();
        self.make_runnable(id);
        // Its array's limit may have been lowered, and the job may be held.
        if is_throttled && self.is_strict() {
            self.release_afresh(array);
        }
        self.touched.jobs.push(id);
    }

    /// Ends a job that holds no resources, and with it all that can now never start.
    pub(super) fn finish(&mut self, now: Timestamp, id: JobId, outcome: Outcome) {
        self.finish_all(now, vec![(id, outcome)]);
    }

    /// Works through a list, since a chain of dependencies or of children may be longer than the stack is deep.
    pub(super) fn finish_all(&mut self, now: Timestamp, mut ending: Vec<(JobId, Outcome)>) {
        while let Some((id, outcome)) = ending.pop() {
            if self.record_end(now, id, outcome).is_some() {
                ending.extend(self.tell_dependents(id));
                ending.extend(self.leave_parent(now, id));
            }
        }
    }

    /// Gives the parent's end, if this child was all that it waited for.
    fn leave_parent(&mut self, now: Timestamp, id: JobId) -> Option<(JobId, Outcome)> {
        let parent = self.spec_of(&self.jobs[&id]).parent?;
        self.note_peaks(id, parent);
        let lost_on = std::mem::take(&mut self.job_mut(id).lost_on);
        let job = self.job_mut(parent);
        job.children.remove(&id);
        job.lost_on.merge(&lost_on);
        self.conclude_if_over(now, parent)
    }

    /// `None` if the job had ended already.
    fn record_end(&mut self, now: Timestamp, id: JobId, outcome: Outcome) -> Option<()> {
        self.jobs.get(&id).filter(|job| !job.state.has_ended())?;
        self.leave_runnable(id);
        self.set_listing(id, None);
        let job = self.jobs.get_mut(&id)?;
        let array = job.submission;
        let submission = self.submissions.get_mut(&array).expect("only ended submissions are forgotten");
        self.unfinished_jobs -= 1;
        submission.unfinished -= 1;
        submission.failed += usize::from(outcome.state != JobState::Completed);
        submission.held.remove(&id);
        submission.lost_on.merge(&job.lost_on);
        for followed in submission.following.remove(&id).unwrap_or_default() {
            self.followers.remove(&(followed.job, id));
        }
        let ended = job.start.as_ref().and_then(|start| start.ended_at).unwrap_or(now);
        (job.state, job.stop, job.end) = (outcome.state, None, Some(Box::new((ended, outcome))));
        self.touched.jobs.push(id);
        self.unarchived.jobs.insert(id);

        if submission.unfinished == 0 {
            let uid = submission.spec.user.uid;
            let account = (submission.priority(), uid);
            let usage = self.usage.get_mut(&account).expect("the job was charged");
            usage.jobs -= submission.tasks;
            let shared = submission.environment.take().map_or(0, |it| self.environments.release(uid, &it));
            usage.bytes -= submission.charged_bytes + shared;
            if usage.jobs == 0 {
                self.usage.remove(&account);
            }
            submission.spec = Arc::new(summary(&submission.spec));
            submission.charged_bytes = charged_bytes(&submission.spec);
            if submission.lost_on.is_empty() {
                self.names.remove(&(uid, submission.spec.name.clone(), array));
            }
            let (jobs, bytes) = self.size_in_history(array).expect("it was just found");
            self.history.add(array, jobs, bytes);
            self.stop_waiting(array);
        }
        self.release(array);
        Some(())
    }

    /// Forgets so many of the submissions that ended longest ago.
    pub(super) fn forget_oldest(&mut self, count: usize) {
        for _ in 0..count {
            let Some(id) = self.history.pop_oldest() else { return };
            let tasks = self.tasks_of(id);
            let submission = self.submissions.remove(&id).expect("forgotten only here");
            let uid = submission.spec.user.uid;
            for task in tasks {
                self.give_up_archiving(task);
                if let Some((_, outcome)) = self.jobs.remove(&task).and_then(|job| job.end).as_deref() {
                    self.history.keep_end(task, uid, (outcome.state, outcome.exit));
                }
            }
            self.names.remove(&(uid, submission.spec.name.clone(), id));
            self.tokens.remove(&submission.token);
            self.history.newest_forgotten = self.history.newest_forgotten.max(submission.submitted);
        }
    }
}

pub(super) fn parent_has_ended(parent: JobId) -> String {
    format!("job {parent}, which started it, has ended")
}

pub(crate) fn node_failure(node: NodeName) -> Outcome {
    let reason = format!(
        "its compute node, {node}, crashed, froze or was cut off; run it again, or submit it with --requeue"
    );
    Outcome::killed(JobState::NodeFail, reason)
}
