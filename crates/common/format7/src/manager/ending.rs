//! How attempts end, and jobs with them unless they are requeued.
//!
//! An attempt is over once its own program and all its attached children have ended. Only then are its resources
//! free, its dependents told, and its next attempt queued.

use std::sync::Arc;

use crate::protocol::ids::Timestamp;
use crate::protocol::ids::{AttemptId, JobId, NodeId, NodeName};
use crate::protocol::job::{JobState, Outcome, shortened};
use crate::protocol::view::MemberState;

use super::Members;
use super::admission::{charged_bytes, summary};
use super::queue::{Ending, Job, Priority, Queue};

pub const REQUEUES_MAX: u32 = 3;

impl Queue {
    pub(super) fn fail_jobs_on(&mut self, now: Timestamp, fenced: NodeId) {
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
            let outcome = match &job.stop {
                Some(stop) => Outcome::killed(stop.state, &stop.reason),
                None if has_begun => node_failure(node.name),
                None => {
                    self.vacate(id);
                    self.return_to_queue(id);
                    continue;
                }
            };
            self.program_ended(now, node, attempt, outcome);
        }
    }

    pub(super) fn fail_stranded_steps(&mut self, now: Timestamp, members: &Members) {
        for id in self.queued_children() {
            self.fail_if_stranded(now, id, members);
        }
    }

    pub(super) fn queued_children(&self) -> Vec<JobId> {
        self.runnable
            .iter()
            .take_while(|(priority, _)| *priority == Priority::Child)
            .map(|&(_, id)| id)
            .collect()
    }

    /// A step does not wait for a node that has failed, since the rest of its job is running.
    pub(super) fn fail_if_stranded(&mut self, now: Timestamp, id: JobId, members: &Members) {
        let spec = self.spec_of(&self.jobs[&id]);
        if let Some(node) = spec.resources.node.filter(|_| spec.is_step)
            && members.view.members.get(&node).is_some_and(|member| member.state == MemberState::Fenced)
        {
            self.finish(now, id, node_failure(node));
        }
    }

    /// Whether the job would be requeued if a node of its present attempt failed.
    pub(super) fn survives_a_failure(&self, job: &Job) -> bool {
        self.spec_of(job).batch.as_ref().is_some_and(|batch| batch.requeue)
            && job.node_failures < REQUEUES_MAX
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
        let survives_a_failure = self.survives_a_failure(&self.jobs[&id]);
        // One that ran out of time may have thrashed, and should have room next time.
        if let (JobState::Completed | JobState::Timeout, Some(kind), Some(report)) =
            (outcome.state, self.submissions[&self.jobs[&id].submission].kind, &outcome.report)
        {
            self.experience.learn(kind, report);
        }
        if !outcome.state.has_ended() {
            outcome.state = JobState::Failed;
        }
        outcome.reason = outcome.reason.map(shortened);

        let is_batch = self.spec_of(&self.jobs[&id]).batch.is_some();
        let job = self.job_mut(id);
        let requeue = match job.stop.take() {
            Some(stop) => {
                // It has lost a part, whatever its program made of that. Or `scancel` has answered, though its node
                // had yet to hear of it. But a `run` command has gone by the node's word.
                let was_cancelled = stop.state == JobState::Cancelled && is_batch && outcome.reason.is_none();
                if stop.state == JobState::NodeFail || was_cancelled {
                    outcome = Outcome { report: outcome.report, ..Outcome::killed(stop.state, stop.reason) };
                }
                stop.requeue
            }
            None => outcome.state == JobState::NodeFail && survives_a_failure,
        };
        job.node_failures += u32::from(outcome.state == JobState::NodeFail);
        job.state = JobState::Completing;
        job.start.as_mut().expect("it has a node").ending = Some(Ending { outcome, requeue });

        let (reason, mut ending) = (format!("job {id}, which started it, has ended"), Vec::new());
        for child in job.children.clone() {
            match self.jobs[&child].state {
                JobState::Pending => ending.push((child, Outcome::killed(JobState::Cancelled, &reason))),
                _ => self.stop_for_good(child, &reason, true),
            }
        }
        ending.extend(self.conclude_if_over(now, id));
        self.finish_all(now, ending);
    }

    /// Gives the job's end, for the caller to record, if its attempt is over and no other follows.
    fn conclude_if_over(&mut self, now: Timestamp, id: JobId) -> Option<(JobId, Outcome)> {
        let job = self.jobs.get_mut(&id).filter(|job| job.children.is_empty())?;
        let Ending { outcome, requeue } = job.start.as_mut()?.ending.take()?;
        self.vacate(id);
        if !requeue {
            return Some((id, outcome));
        }
        let job = self.job_mut(id);
        (job.attempt, job.end) = (job.attempt + 1, Some((now, outcome)));
        self.return_to_queue(id);
        None
    }

    /// Gives back what a job took when it was started.
    fn vacate(&mut self, id: JobId) {
        let job = &self.jobs[&id];
        let (start, spec) = (job.start.as_ref().expect("it was started"), self.spec_of(job).clone());
        let load = self.loads.get_mut(&start.node.name).expect("it runs there");
        load.jobs.remove(&id);
        load.taken = load.taken.minus(start.share);
        load.expected = load.expected.minus(start.expected);
        match spec.parent.filter(|_| start.is_borrowed) {
            Some(parent) => *self.spare_bytes_of(parent) += spec.reservation().0,
            None => self.reserved_bytes -= spec.reservation().0,
        }
    }

    pub(super) fn spare_bytes_of(&mut self, parent: JobId) -> &mut u64 {
        &mut self.job_mut(parent).start.as_mut().expect("an attempt outlasts its children").spare_bytes
    }

    fn return_to_queue(&mut self, id: JobId) {
        let job = self.job_mut(id);
        (job.state, job.start) = (JobState::Pending, None);
        let array = job.submission;
        let submission = self.submissions.get_mut(&array).expect("it has not ended");
        submission.told[0] = false;
        self.runnable.insert((submission.priority(), id));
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
        let lost_on = std::mem::take(&mut self.job_mut(id).lost_on);
        let job = self.job_mut(parent);
        job.children.remove(&id);
        job.lost_on.merge(&lost_on);
        self.conclude_if_over(now, parent)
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
        submission.lost_on.merge(&job.lost_on);
        if let Some(followed) = submission.following.remove(&id) {
            self.followers.remove(&(followed.job, id));
        }
        self.runnable.remove(&(submission.priority(), id));
        (job.state, job.stop, job.end) = (outcome.state, None, Some((now, outcome)));

        if submission.unfinished == 0 {
            let uid = submission.spec.user.uid;
            let usage = self.usage.get_mut(&uid).expect("the job was charged");
            usage.jobs -= submission.tasks;
            usage.bytes -= charged_bytes(&submission.spec);
            if usage.jobs == 0 {
                self.usage.remove(&uid);
            }
            submission.spec = Arc::new(summary(&submission.spec));
            if submission.lost_on.is_empty() {
                self.names.remove(&(uid, submission.spec.name.clone(), first));
            }
            self.history.add(first, submission.tasks, charged_bytes(&submission.spec));
            self.stop_waiting(first);
        }
        self.release(first);
        Some(())
    }

    pub(super) fn forget_old_jobs(&mut self) {
        while let Some(id) = self.history.pop_excess() {
            let tasks = self.tasks_of(id);
            let submission = self.submissions.remove(&id).expect("forgotten only here");
            let uid = submission.spec.user.uid;
            for task in tasks {
                if let Some((_, outcome)) = self.jobs.remove(&task).and_then(|job| job.end) {
                    self.history.keep_end(task, uid, (outcome.state, outcome.exit));
                }
            }
            self.names.remove(&(uid, submission.spec.name.clone(), id));
            self.tokens.remove(&submission.token);
            self.history.newest_forgotten = self.history.newest_forgotten.max(submission.submitted);
        }
    }
}

fn node_failure(node: NodeName) -> Outcome {
    let reason = format!(
        "its compute node, {node}, crashed, froze or was cut off; run it again, or submit it with --requeue"
    );
    Outcome::killed(JobState::NodeFail, reason)
}
