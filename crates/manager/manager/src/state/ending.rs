//! How jobs are stopped, requeued, ended and at last forgotten.

use std::sync::Arc;

use sk_protocol::ids::{AttemptId, JobId, NodeId};
use sk_protocol::job::{JobState, OVER_ITS_TIME, Outcome, Timestamp};

use super::admission::{encoded_bytes, summary};
use super::queue::{Job, Queue, Stop};

const HISTORY_JOBS_MAX: usize = 20_000;
const REQUEUES_MAX: u32 = 3;
const REASON_BYTES_MAX: usize = 1024;

impl Queue {
    pub(super) fn cancel(&mut self, now: Timestamp, id: JobId, uid: u32) -> Result<(), String> {
        self.find(id, uid)?;
        self.tasks_of(id).for_each(|task| _ = self.cancel_task(now, task, uid));
        Ok(())
    }

    pub(super) fn cancel_task(&mut self, now: Timestamp, id: JobId, uid: u32) -> Result<(), String> {
        self.find(id, uid)?;
        let reason = format!("it was cancelled by user {uid}");
        match self.jobs[&id] {
            Job { state: JobState::Pending, .. } => {
                self.finish(now, id, Outcome::killed(JobState::Cancelled, &reason))
            }
            Job { stop: Some(Stop { requeue: true, .. }), .. } => {
                let stop =
                    self.jobs.get_mut(&id).and_then(|job| job.stop.as_mut()).expect("it was just seen");
                (stop.requeue, stop.reason) = (false, reason);
            }
            Job { attempt, .. } => {
                self.stop_attempt(AttemptId { job: id, attempt }, JobState::Cancelled, &reason)
            }
        }
        Ok(())
    }

    pub(super) fn requeue(&mut self, attempt: AttemptId, uid: u32) -> Result<(), String> {
        let job = self.find(attempt.job, uid)?;
        let is_done = job.attempt > attempt.attempt || job.stop.as_ref().is_some_and(|stop| stop.requeue);
        if is_done || job.state == JobState::Pending {
            return Ok(());
        }
        let is_running = job.state == JobState::Running && job.attempt == attempt.attempt;
        if !is_running || self.spec_of(job).batch.is_none() {
            return Err(format!("job {} is not a running batch job; submit it again", attempt.job));
        }
        self.stop_attempt(attempt, JobState::Cancelled, &format!("it was requeued by user {uid}"));
        self.jobs.get_mut(&attempt.job).and_then(|job| job.stop.as_mut()).expect("it ran").requeue = true;
        Ok(())
    }

    pub(super) fn abandon(&mut self, now: Timestamp, id: JobId) {
        if self.jobs.get(&id).is_some_and(|job| job.state == JobState::Pending) {
            self.finish(
                now,
                id,
                Outcome::killed(JobState::Cancelled, "its `run` command stopped waiting for it"),
            );
        }
    }

    pub(super) fn note_overdue(&mut self, node: NodeId, attempt: AttemptId) {
        let start = self.jobs.get(&attempt.job).and_then(|job| job.start.as_ref());
        if start.is_some_and(|start| start.node == node) {
            self.stop_attempt(attempt, JobState::Timeout, OVER_ITS_TIME);
        }
    }

    fn stop_attempt(&mut self, attempt: AttemptId, state: JobState, reason: &str) {
        let job = self.jobs.get_mut(&attempt.job);
        let Some(job) = job.filter(|job| job.attempt == attempt.attempt && job.state == JobState::Running)
        else {
            return;
        };
        self.last_order.0 += 1;
        job.state = JobState::Completing;
        job.stop = Some(Stop { order: self.last_order, state, reason: reason.into(), requeue: false });
        self.touched.jobs.push(attempt.job);
        self.touched.nodes.extend(job.start.as_ref().map(|start| start.node.name));
    }

    pub(super) fn fail_jobs_on(&mut self, now: Timestamp, fenced: NodeId) {
        for id in self.loads.get(&fenced.name).map(|load| load.jobs.clone()).unwrap_or_default() {
            let job = &self.jobs[&id];
            let node = job.start.as_ref().expect("it runs").node;
            let outcome = match &job.stop {
                Some(stop) => Outcome::killed(stop.state, &stop.reason),
                None => Outcome::killed(
                    JobState::NodeFail,
                    format!(
                        "its compute node, {}, crashed, froze or was cut off; run it again, or submit it with --requeue",
                        node.name
                    ),
                ),
            };
            if node.incarnation <= fenced.incarnation {
                self.attempt_ended(now, node, AttemptId { job: id, attempt: job.attempt }, outcome);
            }
        }
    }

    pub(super) fn attempt_ended(
        &mut self,
        now: Timestamp,
        node: NodeId,
        attempt: AttemptId,
        mut outcome: Outcome,
    ) {
        let id = attempt.job;
        let Some(job) =
            self.jobs.get_mut(&id).filter(|job| job.attempt == attempt.attempt && !job.state.has_ended())
        else {
            return;
        };
        let Some(start) = job.start.as_ref().filter(|start| start.node == node) else { return };
        let submission = &self.submissions[&job.submission];
        let load = self.loads.get_mut(&node.name).expect("it runs there");
        load.jobs.remove(&id);
        load.taken = load.taken.minus(start.share);
        load.expected = load.expected.minus(start.expected);
        // One that ran out of time may have thrashed, and should have room next time.
        if let (JobState::Completed | JobState::Timeout, Some(kind), Some(report)) =
            (outcome.state, submission.kind, &outcome.report)
        {
            self.experience.learn(kind, report);
        }
        self.reserved_bytes -= submission.spec.resources.memory.0;

        if !outcome.state.has_ended() {
            outcome.state = JobState::Failed;
        }
        if let Some(reason) = &mut outcome.reason {
            reason.truncate(reason.floor_char_boundary(REASON_BYTES_MAX));
        }
        let may_requeue = submission.spec.batch.as_ref().is_some_and(|batch| batch.requeue);
        job.node_failures += u32::from(outcome.state == JobState::NodeFail);
        let goes_again = match job.stop.take() {
            Some(stop) => stop.requeue,
            None => outcome.state == JobState::NodeFail && may_requeue && job.node_failures <= REQUEUES_MAX,
        };
        if goes_again {
            (job.state, job.start, job.end) = (JobState::Pending, None, Some((now, outcome)));
            job.attempt += 1;
            self.runnable.insert((submission.priority(), id));
            self.touched.jobs.push(id);
        } else {
            self.finish(now, id, outcome);
        }
    }

    /// Ends a job that holds no resources, and with it all that can now never start.
    pub(super) fn finish(&mut self, now: Timestamp, id: JobId, outcome: Outcome) {
        self.finish_all(now, vec![(id, outcome)]);
    }

    /// Works through a list, since a chain of dependencies may be longer than the stack is deep.
    pub(super) fn finish_all(&mut self, now: Timestamp, mut ending: Vec<(JobId, Outcome)>) {
        while let Some((id, outcome)) = ending.pop() {
            if self.record_end(now, id, outcome).is_some() {
                ending.extend(self.tell_dependents(id));
            }
        }
    }

    /// `None` if the job had ended already.
    fn record_end(&mut self, now: Timestamp, id: JobId, outcome: Outcome) -> Option<()> {
        let job = self.jobs.get_mut(&id).filter(|job| !job.state.has_ended())?;
        let first = job.submission;
        let submission = self.submissions.get_mut(&first).expect("only ended submissions are forgotten");
        self.unfinished_jobs -= 1;
        submission.unfinished -= 1;
        submission.any_failed |= outcome.state != JobState::Completed;
        submission.held.remove(&id);
        if let Some(followed) = submission.following.remove(&id) {
            self.followers.remove(&(followed, id));
        }
        self.runnable.remove(&(submission.priority(), id));
        (job.state, job.stop, job.end) = (outcome.state, None, Some((now, outcome)));
        self.touched.jobs.push(id);

        if submission.unfinished == 0 {
            let uid = submission.spec.user.uid;
            let usage = self.usage.get_mut(&uid).expect("the job was charged");
            usage.jobs -= submission.tasks;
            usage.bytes -= encoded_bytes(&submission.spec);
            if usage.jobs == 0 {
                self.usage.remove(&uid);
            }
            submission.spec = Arc::new(summary(&submission.spec));
            self.history.push_back(first);
            self.history_jobs += submission.tasks;
            self.stop_waiting(first);
        }
        self.release(first);
        Some(())
    }

    pub(super) fn forget_old_jobs(&mut self) {
        while self.history_jobs > HISTORY_JOBS_MAX {
            let id = self.history.pop_front().expect("it has jobs");
            self.tasks_of(id).for_each(|task| drop(self.jobs.remove(&task)));
            let submission = self.submissions.remove(&id).expect("forgotten only here");
            self.tokens.remove(&submission.token);
            self.history_jobs -= submission.tasks;
            self.newest_forgotten = self.newest_forgotten.max(submission.submitted);
        }
    }
}
