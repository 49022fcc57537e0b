//! No ended attempt is forgotten before the archive has it, or else its loss is noted.

use sk_protocol::job::JobState::{Cancelled, Completed, NodeFail};

use super::*;
use crate::leader::forgetting::{UNARCHIVED_JOBS_MAX, UNARCHIVED_JOBS_TO_REFUSE};

/// Ends so many jobs, which never start.
fn cancel_arrays(rack: &mut Rack, gate: JobId, jobs: usize) -> Result<(), String> {
    for _ in 0..jobs.div_ceil(10_000) {
        let job =
            rack.try_submit(JobSpec { dependency: after(Milestone::End, [gate]), ..array(10_000, None) })?;
        rack.apply(Command::Cancel { job, uid: UID });
    }
    Ok(())
}

fn without_archive() -> (Rack, JobId) {
    let mut rack = Rack { archive_is_down: true, ..Rack::new(2, &[8, 8, 8]) };
    let gate = rack.submit(batch(|_| ()));
    (rack, gate)
}

#[test]
fn every_attempt_of_a_job_is_archived_as_it_ended() {
    let mut rack = Rack { archive_is_down: true, doubts_its_leader: true, ..Rack::new(2, &[4, 4, 4]) };
    let job = rack.submit(batch(|batch| batch.requeue = true));
    let first_node = rack.job(job).compute;
    rack.now = Timestamp(5000);
    rack.end(job, NodeFail);
    let (requeued, _) = rack.state.requeued_attempts(None, UID);
    assert!(rack.state.requeued_attempts(None, UID + 1).0.is_empty());
    rack.now = Timestamp(9000);
    rack.end(job, Completed);
    // This is late, and must not stand for the second attempt.
    let first = AttemptId { job, attempt: 0 };
    let records = rack.state.records_to_archive();
    rack.apply(Command::Archived { attempts: vec![first] });
    assert_eq!(rack.state.records_to_archive(), records[1..]);

    let attempts: Vec<JobInfo> = records.iter().map(|record| codec::decode(&record.job).unwrap()).collect();
    assert_eq!(attempts, [requeued[0].clone(), rack.job(job)]);
    let JobInfo { attempt, state, compute, started, ended, .. } = attempts[0].clone();
    assert_eq!((attempt, state, compute), (first, NodeFail, first_node));
    assert_eq!((started, ended), (Some(Timestamp(0)), Some(Timestamp(5000))));
}

#[test]
fn without_the_archive_jobs_are_remembered_and_then_new_ones_are_refused() {
    let (mut rack, gate) = without_archive();
    let early = rack.submit(batch(|_| ()));
    rack.end(early, Completed);
    let refusal = cancel_arrays(&mut rack, gate, UNARCHIVED_JOBS_TO_REFUSE + 20_000).unwrap_err();
    assert!(refusal.contains("archive"), "{refusal}");
    assert_eq!(rack.state_of(early), Completed);
    // A running job's children are still admitted.
    rack.submit(JobSpec { parent: Some(gate), ..attached(1, 1) });

    rack.archive_is_down = false;
    rack.end(gate, Cancelled);
    assert!(rack.state.job(early, UID).is_err() && rack.state.queue.jobs.len() <= 20_002);
    assert_eq!(rack.state.queue.unarchived().lost_until, Timestamp(0));
    rack.submit(batch(|_| ()));
}

#[test]
fn at_the_last_bound_the_oldest_records_are_given_up_and_that_is_noted() {
    let (mut rack, gate) = without_archive();
    rack.now = Timestamp(7000);
    // Only running jobs' children could end in such numbers. These stand for them, and take less time.
    for _ in 0..UNARCHIVED_JOBS_MAX / 10_000 + 1 {
        let spec = JobSpec { dependency: after(Milestone::End, [gate]), ..array(10_000, None) }.into();
        let admitted =
            crate::state::Admitted { token: Token(rand::random()), spec, kind: None, requeues_max: 0 };
        let Reply::Submitted(job) = rack.apply(Command::Admit(admitted)) else { panic!("it was refused") };
        assert_eq!(rack.state.queue.unarchived().lost_until, Timestamp(0));
        rack.apply(Command::Cancel { job, uid: UID });
    }
    let unarchived = rack.state.queue.unarchived();
    assert_eq!((unarchived.attempts(), unarchived.lost_until), (UNARCHIVED_JOBS_MAX, Timestamp(7000)));
}

#[test]
fn a_state_from_before_the_archive_has_all_its_ended_jobs_archived() {
    let mut rack = Rack::new(2, &[8, 8, 8]);
    let gate = rack.submit(batch(|_| ()));
    let lost_until = |rack: &Rack| {
        let mut stored = rack.state.to_stored();
        stored.unarchived = None;
        let state = RackState::from_stored(stored).unwrap();
        assert_eq!(state.queue.unarchived().attempts(), state.queue.jobs.len() - 1);
        state.queue.unarchived().lost_until
    };
    rack.now = Timestamp(7000);
    cancel_arrays(&mut rack, gate, 10_000).unwrap();
    assert_eq!(lost_until(&rack), Timestamp(0));
    cancel_arrays(&mut rack, gate, 20_000).unwrap();
    assert_eq!(lost_until(&rack), Timestamp(7000));
}
