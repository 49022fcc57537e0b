//! The reasons for which a job is stopped before its end.

use sk_protocol::ids::{AttemptId, JobId, NodeId};
use sk_protocol::job::{JobState, OVER_ITS_TIME, Outcome, Timestamp};

use super::queue::Queue;
use super::stored::{Ending, Stop};

impl Queue {
    pub(super) fn cancel(&mut self, now: Timestamp, id: JobId, uid: u32) -> Result<(), String> {
        self.find(id, uid)?;
        self.cancel_tasks(now, self.tasks_of(id).collect(), &[], uid);
        Ok(())
    }

    pub(super) fn cancel_tasks(
        &mut self,
        now: Timestamp,
        mut jobs: Vec<JobId>,
        states: &[JobState],
        uid: u32,
    ) {
        jobs.retain(|id| {
            states.is_empty() || self.jobs.get(id).is_some_and(|job| states.contains(&job.shown_state()))
        });
        // The tasks that an array's limit holds back go first, so that none is chosen to follow a cancelled one.
        jobs.sort_by_cached_key(|&id| self.is_strict() && self.is_runnable(id));
        jobs.into_iter().for_each(|id| _ = self.cancel_task(now, id, uid));
    }

    pub(super) fn cancel_task(&mut self, now: Timestamp, id: JobId, uid: u32) -> Result<(), String> {
        self.find(id, uid)?;
        let reason = cancelled_by(uid);
        match self.jobs[&id].state {
            JobState::Pending => self.finish(now, id, Outcome::killed(JobState::Cancelled, reason)),
            _ => self.stop_for_good(id, &reason, false),
        }
        Ok(())
    }

    /// Cancels a job that has a node. If it is ending already, this only sees to it that no attempt follows.
    pub(super) fn stop_for_good(&mut self, id: JobId, reason: &str, at_once: bool) {
        let attempt = AttemptId { job: id, attempt: self.jobs[&id].attempt };
        self.stop(attempt, JobState::Cancelled, reason);
        let job = self.job_mut(id);
        if let Some(ending) =
            job.start.as_mut().and_then(|start| start.ending.as_mut()).filter(|it| it.requeue)
        {
            *ending = Ending { outcome: Outcome::killed(JobState::Cancelled, reason), requeue: false };
        }
        let Some(stop) = &mut job.stop else { return };
        if stop.requeue || stop.state == JobState::Timeout {
            (stop.requeue, stop.state, stop.reason) = (false, JobState::Cancelled, reason.into());
        }
        if at_once && !std::mem::replace(&mut stop.at_once, true) {
            self.order_stop(id);
        }
    }

    pub(super) fn requeue(&mut self, attempt: AttemptId, uid: u32) -> Result<(), String> {
        let job = self.find(attempt.job, uid)?;
        let is_ending =
            job.start.as_ref().and_then(|start| start.ending.as_ref()).is_some_and(|it| it.requeue);
        let is_done = job.attempt > attempt.attempt || job.stop.as_ref().is_some_and(|stop| stop.requeue);
        if is_done || is_ending || job.state == JobState::Pending {
            return Ok(());
        }
        let (is_batch, reason) =
            (self.spec_of(job).batch.is_some(), format!("it was requeued by user {uid}"));
        if is_batch && let Some(stop) = self.stop(attempt, JobState::Cancelled, &reason) {
            stop.requeue = true;
            return Ok(());
        }
        // A script's answer to the `SIGTERM` of its time limit may come before or after its node's report of that.
        let job = self.job_mut(attempt.job);
        if let Some(stop) = job.stop.as_mut().filter(|stop| is_batch && stop.state == JobState::Timeout) {
            stop.requeue = true;
            return Ok(());
        }
        Err(format!("job {} is not a running batch job; submit it again", attempt.job))
    }

    /// The node that the user's job has been given, if it has yet to begin there.
    pub fn node_to_begin_on(&self, attempt: AttemptId, uid: u32) -> Option<NodeId> {
        let start = self.find(attempt.job, uid).ok()?.start.as_ref()?;
        self.node_of(attempt).filter(|_| !start.has_begun)
    }

    /// Does nothing if the job has begun.
    pub(super) fn move_elsewhere(&mut self, attempt: AttemptId, uid: u32) -> Result<(), String> {
        self.find(attempt.job, uid)?;
        let Some(NodeId { name: node, .. }) = self.node_to_begin_on(attempt, uid) else { return Ok(()) };
        let reason = format!("its `run` command cannot reach {node}");
        if let Some(stop) = self.stop(attempt, JobState::Cancelled, &reason) {
            stop.requeue = true;
            self.job_mut(attempt.job).out_of_reach.insert(node);
        }
        Ok(())
    }

    pub(super) fn part_lost(&mut self, attempt: AttemptId, reason: &str) {
        let requeue = self.jobs.get(&attempt.job).is_some_and(|job| self.survives_a_failure(job));
        if let Some(stop) = self.stop(attempt, JobState::NodeFail, reason) {
            (stop.requeue, stop.at_once) = (requeue, true);
        }
    }

    pub(super) fn part_out_of_memory(&mut self, attempt: AttemptId, reason: &str) {
        if let Some(stop) = self.stop(attempt, JobState::OutOfMemory, reason) {
            stop.at_once = true;
        }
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
        if self.node_of(attempt) == Some(node) {
            self.stop(attempt, JobState::Timeout, OVER_ITS_TIME);
        }
    }

    /// `None` if the attempt does not run, or is being stopped already.
    fn stop(&mut self, attempt: AttemptId, state: JobState, reason: &str) -> Option<&mut Stop> {
        let job = self.jobs.get_mut(&attempt.job);
        let job = job.filter(|job| job.attempt == attempt.attempt && job.state == JobState::Running)?;
        job.state = JobState::Completing;
        job.stop = Some(Box::new(Stop {
            order: self.last_order,
            state,
            reason: reason.into(),
            requeue: false,
            at_once: false,
        }));
        self.order_stop(attempt.job)
    }

    /// Makes the job's stop the newest order to its node.
    fn order_stop(&mut self, id: JobId) -> Option<&mut Stop> {
        let job = self.jobs.get_mut(&id)?;
        let (start, stop) = job.start.as_ref().zip(job.stop.as_deref_mut())?;
        self.last_order.0 += 1;
        stop.order = self.last_order;
        self.touched.jobs.push(id);
        self.checkpoints_changed |= start.is_stored;
        self.touched.nodes.push(start.node.name);
        Some(stop)
    }
}

pub(super) fn cancelled_by(uid: u32) -> String {
    format!("it was cancelled by user {uid}")
}
