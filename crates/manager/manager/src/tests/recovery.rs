//! Jobs whose ends a lost part of the log had, and the archive still has.

use JobState::{Cancelled, Completed, NodeFail, Pending, Running};

use super::attempts::step_of;
use super::*;

impl Rack {
    pub(super) fn adopt_ends(&mut self, records: Vec<JobInfo>, unrecorded_until: Timestamp) {
        let (was_down, epoch) =
            (std::mem::replace(&mut self.archive_is_down, true), self.state.members.view.first_incarnation);
        self.commit(None, Command::AdoptEnds(self.state.queue.news_among(records)).into());
        self.commit(None, Command::EndsAdopted { epoch, unrecorded_until }.into());
        self.archive_is_down = was_down;
    }

    /// Goes back to the state before `lost`, and gives the records that this has left.
    fn lose_log_of(&mut self, lost: impl FnOnce(&mut Self)) -> Vec<JobInfo> {
        let old = self.state.clone();
        lost(self);
        let records =
            self.state.records_to_archive().iter().map(|it| codec::decode(&it.job).unwrap()).collect();
        *self = Self { era: 1, archive_is_down: true, doubts_its_leader: true, ..Self::with_state(old) };
        self.apply(Command::Members(Vec::new()));
        records
    }

    fn confirm_all_fences(&mut self) {
        for (name, incarnation) in self.state.members.unconfirmed_fences.clone() {
            self.apply(Command::FenceHolds(NodeId { name, incarnation }));
        }
    }
}

#[test]
fn jobs_keep_the_ends_that_are_on_record_and_their_dependents_go_by_those() {
    let mut rack = Rack::new(2, &[32, 32, 32]);
    let [done, again, lost] = [(); 3].map(|()| rack.submit(batch(|_| ())));
    let step = rack.submit(step_of(done, "compute-1"));
    let [cleanup, cancelled, next] = [Milestone::Fail, Milestone::End, Milestone::Succeed]
        .map(|must| rack.submit(JobSpec { dependency: after(must, [done]), ..batch(|_| ()) }));
    let mut records = rack.lose_log_of(|rack| {
        rack.apply(Command::Cancel { job: cancelled, uid: UID });
        rack.end(step, Completed);
        rack.end(done, Completed);
        rack.apply(Command::Requeue { attempt: rack.job(again).attempt, uid: UID });
        rack.end(again, Cancelled);
    });
    records.retain(|record| ![cleanup, step].contains(&record.attempt.job));

    rack.confirm_all_fences();
    assert_eq!(rack.state_of(done), Running, "it was ended before the archive had been read");
    rack.adopt_ends(records, Timestamp(0));
    rack.confirm_all_fences();
    assert_eq!(
        [done, step, cleanup, cancelled, next, again, lost].map(|job| rack.state_of(job)),
        [Completed, Cancelled, Cancelled, Cancelled, Pending, Pending, NodeFail]
    );
    assert_eq!((rack.job(again).attempt.attempt, rack.state.queue.reserved_bytes()), (1, 0));
    assert!(!rack.state.queue.unarchived().jobs.contains(&done));
}

#[test]
fn a_job_that_is_older_than_the_kept_records_is_held() {
    let mut rack = Rack::new(1, &[32, 32, 32]);
    rack.submit(attached(4, 1));
    let [old, young] = [10, 30].map(|now| {
        rack.now = Timestamp(now);
        rack.submit(batch(|_| ()))
    });
    rack.lose_log_of(|_| ());
    rack.adopt_ends(Vec::new(), Timestamp(20));
    rack.assert_waits(old, "may have run before");
    assert_eq!(rack.job(young).queueing.held_by, None);
}
