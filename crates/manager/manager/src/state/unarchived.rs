//! The attempts that have ended, and that the archive on the storage nodes may not have yet.

use sk_protocol::codec::encoded_bytes;
use sk_protocol::ids::{AttemptId, JobId};
use sk_protocol::job::{Outcome, Timestamp};

use super::queue::Queue;
use super::stored::{EarlierAttempt, Unarchived};

impl Unarchived {
    pub fn attempts(&self) -> usize {
        self.jobs.len() + self.earlier.len()
    }

    fn earlier_of(
        &self,
        jobs: std::ops::Range<JobId>,
    ) -> impl Iterator<Item = (&AttemptId, &EarlierAttempt)> {
        let first_of = |job| AttemptId { job, attempt: 0 };
        self.earlier.range(first_of(jobs.start)..first_of(jobs.end))
    }
}

impl Queue {
    pub fn unarchived(&self) -> &Unarchived {
        &self.unarchived
    }

    /// The jobs and bytes of a submission that has ended.
    pub(super) fn size_in_history(&self, id: JobId) -> Option<(usize, usize)> {
        let submission = self.submissions.get(&id)?;
        let ends = self.jobs.range(submission.job_ids()).filter_map(|(_, job)| job.end.as_deref());
        let steps = ends.filter_map(|(_, outcome)| outcome.report.as_ref()?.steps.as_ref());
        Some((submission.tasks, submission.charged_bytes + steps.map(encoded_bytes).sum::<usize>()))
    }

    /// Whether the archive has every attempt of a submission that has ended.
    pub(crate) fn is_archived(&self, submission: JobId) -> bool {
        let jobs = self.submissions[&submission].job_ids();
        self.unarchived.jobs.range(jobs.clone()).next().is_none()
            && self.unarchived.earlier_of(jobs).next().is_none()
    }

    /// For a state from before there was an archive.
    pub(super) fn nothing_archived(&self) -> Unarchived {
        let ended = self.jobs.iter().filter(|(_, job)| job.state.has_ended());
        // Whatever was forgotten had ended before the oldest submission that is remembered.
        let oldest = self.history.submissions.front().map(|&(id, ..)| self.submissions[&id].job_ids());
        let ends = oldest
            .into_iter()
            .flat_map(|jobs| self.jobs.range(jobs))
            .filter_map(|(_, job)| job.end.as_deref());
        let lost_until = match self.history.newest_forgotten {
            Timestamp(0) => Timestamp(0),
            forgotten => ends.map(|(at, _)| *at).fold(forgotten, Timestamp::max),
        };
        Unarchived { jobs: ended.map(|(&id, _)| id).collect(), lost_until, ..Unarchived::default() }
    }

    /// Call it before the job goes back to the queue.
    pub(super) fn keep_earlier_attempt(&mut self, now: Timestamp, id: JobId, outcome: &Outcome) {
        let job = &self.jobs[&id];
        let Some(start) = &job.start else { return };
        let earlier = EarlierAttempt {
            started: start.at,
            suspended: start.suspended,
            node: start.node,
            other_nodes: start.other_nodes.iter().map(|other| other.name).collect(),
            ended: start.ended_at.unwrap_or(now),
            outcome: outcome.clone(),
            layout: job.layout.clone(),
        };
        self.unarchived.earlier.insert(AttemptId { job: id, attempt: job.attempt }, earlier);
    }

    pub(super) fn note_archived(&mut self, attempts: Vec<AttemptId>) {
        for attempt in attempts {
            self.unarchived.earlier.remove(&attempt);
            if self.jobs.get(&attempt.job).is_some_and(|job| job.attempt == attempt.attempt) {
                self.unarchived.jobs.remove(&attempt.job);
            }
        }
    }

    /// Call it before a job is forgotten. If the archive lacks any of its attempts, their loss is noted.
    pub(super) fn give_up_archiving(&mut self, id: JobId) {
        let unarchived = &mut self.unarchived;
        let mut ends: Vec<_> =
            unarchived.earlier_of(id..JobId(id.0 + 1)).map(|(&attempt, it)| (attempt, it.ended)).collect();
        if let Some(job) = self.jobs.get(&id).filter(|_| unarchived.jobs.remove(&id)) {
            ends.extend(job.end.as_deref().map(|(at, _)| (AttemptId { job: id, attempt: job.attempt }, *at)));
        }
        for (attempt, ended) in ends {
            unarchived.earlier.remove(&attempt);
            unarchived.lost_until = unarchived.lost_until.max(ended);
        }
    }
}
