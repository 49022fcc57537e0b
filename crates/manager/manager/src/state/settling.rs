//! Gives the jobs from before a recovery epoch the ends that the archive has for them.
//!
//! The lost part of the log may have ended or cancelled any job that this state takes to be queued or running. So until
//! the archive has been read, no job starts, and none is ended for the loss of its node or its checkpoint.

use std::collections::BTreeSet;

use sk_protocol::ids::{AttemptId, JobId};
use sk_protocol::job::{JobInfo, JobState, Outcome, Timestamp};
use sk_protocol::sharing::{HeldBy, JobChange};

use super::commands::{Command, RecordedEnd};
use super::queue::Queue;
use super::stopping::cancelled_by;
use super::stored::{Doubt, OtherNode, Share, Start};

impl Queue {
    /// What these records say that the queue does not know. The latest job comes first, so that a job gets its own end
    /// before it can be ended for its parent's or its dependency's.
    pub(crate) fn news_among(&self, mut records: Vec<JobInfo>) -> Vec<RecordedEnd> {
        records.retain(|record| self.awaits_end_of(record.attempt));
        records.sort_by_key(|record| std::cmp::Reverse(record.attempt));
        records.dedup_by_key(|record| record.attempt.job);
        let end_of = |job: JobInfo| {
            Some(RecordedEnd {
                attempt: job.attempt,
                started: job.started.zip(job.compute.map(|(node, _)| node)),
                other_nodes: job.other_nodes,
                suspended: job.suspended,
                ended: job.ended?,
                outcome: Outcome {
                    state: job.state,
                    exit: job.exit?,
                    reason: job.reason,
                    report: job.report,
                },
                was_requeued: job.was_requeued,
            })
        };
        records.into_iter().filter(|record| record.state.has_ended()).filter_map(end_of).collect()
    }

    /// The last attempts of the tasks that have ended here, and that these records show to have been requeued afterwards.
    pub(crate) fn reruns_among(&self, records: &[JobInfo]) -> BTreeSet<AttemptId> {
        let rerun = |record: &JobInfo| {
            let job = self.jobs.get(&record.attempt.job).filter(|job| job.state.has_ended())?;
            let latest = record.attempt.attempt + u32::from(record.was_requeued);
            (job.attempt < latest).then_some(AttemptId { attempt: job.attempt, ..record.attempt })
        };
        records.iter().filter_map(rerun).collect()
    }

    /// The command that cancels again a job which the archive shows to have been stopping.
    pub(crate) fn lost_cancellation(&self, record: &JobInfo) -> Option<Command> {
        let uid = if record.reason == Some(cancelled_by(record.uid)) { record.uid } else { super::ROOT };
        self.awaits_end_of(record.attempt).then_some(Command::CancelTask { job: record.attempt.job, uid })
    }

    fn awaits_end_of(&self, attempt: AttemptId) -> bool {
        self.jobs
            .get(&attempt.job)
            .is_some_and(|job| !job.state.has_ended() && job.attempt <= attempt.attempt)
    }

    pub(super) fn adopt_end(&mut self, now: Timestamp, end: RecordedEnd) {
        let RecordedEnd { attempt, started, other_nodes, suspended, ended, outcome, was_requeued } = end;
        if !self.doubt.awaits_archive || !self.awaits_end_of(attempt) {
            return;
        }
        let (id, has_node) = (attempt.job, self.jobs[&attempt.job].start.is_some());
        if has_node {
            self.vacate_with_family(now, id);
        }
        let job = self.job_mut(id);
        (job.attempt, job.stop) = (attempt.attempt + u32::from(was_requeued), None);
        job.node_failures += u32::from(outcome.state == JobState::NodeFail);
        if was_requeued {
            job.end = Some(Box::new((ended, outcome)));
            self.touched.jobs.push(id);
            if has_node {
                self.return_to_queue(id);
            }
            return;
        }
        let other_nodes =
            other_nodes.into_iter().map(|name| OtherNode { name, share: Share::default() }).collect();
        job.start = started.map(|(at, node)| {
            Start { other_nodes, suspended, has_begun: true, ..Start::new(at, node) }.into()
        });
        self.finish(now, id, outcome);
        self.job_mut(id).end.iter_mut().for_each(|end| end.0 = ended);
        self.unarchived.jobs.remove(&id);
    }

    /// Frees what the job holds, and ends the jobs that it has started.
    fn vacate_with_family(&mut self, now: Timestamp, head: JobId) {
        let family = self.family_of(head);
        for &member in &family {
            self.job_mut(member).start.iter_mut().for_each(|start| start.ending = None);
        }
        for member in family.into_iter().rev() {
            let outcome = Outcome::killed(JobState::Cancelled, super::ending::parent_has_ended(member));
            let children = self.jobs[&member].children.iter().map(|&child| (child, outcome.clone()));
            self.finish_all(now, children.collect());
            self.vacate(member);
        }
    }

    /// Holds the batch jobs that are so old that the lack of a record proves nothing.
    pub(super) fn finish_settling(&mut self, unrecorded_until: Timestamp) {
        if !self.doubt.awaits_archive {
            return;
        }
        (self.doubt, self.checkpoints_changed) = (Doubt { awaits_archive: false, unrecorded_until }, true);
        let doubtful = self.jobs.iter().filter(|(_, job)| {
            !job.state.has_ended()
                && self.may_have_run_unrecorded(job)
                && self.terms_of(job).queueing.held_by.is_none()
        });
        let doubtful: Vec<_> = doubtful.map(|(&id, _)| id).collect();
        self.update_tasks(&doubtful, &[JobChange::Hold(Some(HeldBy::Owner))], super::ROOT);
    }

    pub(crate) fn may_have_run_unrecorded(&self, job: &super::queue::Job) -> bool {
        self.is_from_an_earlier_era(job)
            && self.spec_of(job).batch.is_some()
            && self.doubt.unrecorded_until != Timestamp(0)
            && self.submissions[&job.submission].submitted <= self.doubt.unrecorded_until
    }
}
