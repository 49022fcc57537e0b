//! Requests that change jobs: each takes effect once, and for all its jobs at one moment.

use JobState::{Cancelled, Completed, Pending, Running};
use sk_protocol::job::{JobReport, Recipients};
use sk_protocol::sharing::{HeldBy, JobChange, TaskUpdate};

use super::*;

const HOLD: JobChange = JobChange::Hold(Some(HeldBy::Owner));

fn update(jobs: &[JobId], changes: &[JobChange]) -> Command {
    Command::UpdateTasks {
        updates: vec![TaskUpdate { jobs: jobs.into(), changes: changes.into() }],
        uid: UID,
    }
}

fn doubting_rack(compute: u16) -> Rack {
    Rack { doubts_its_leader: true, ..Rack::new(compute, &[32, 32, 32]) }
}

#[test]
fn a_late_copy_of_a_release_does_not_undo_a_later_hold() {
    let mut rack = doubting_rack(1);
    rack.submit(attached(4, 1));
    let job = rack.submit(batch(|_| ()));
    let once = |rack: &Rack, change| {
        Ask::Once(rack.state.receipts.new_ticket(), Ask::from(update(&[job], &[change])).into())
    };
    let release = once(&rack, JobChange::Hold(None));
    rack.apply(release.clone());
    rack.apply(once(&rack, HOLD));
    assert_eq!(rack.apply(release.clone()), Reply::Done);
    rack.assert_waits(job, "held");

    rack.doubts_its_leader = false;
    while rack.state.receipts.forgotten == 0 {
        rack.apply(once(&rack, HOLD));
    }
    assert!(matches!(rack.apply(release), Reply::Refused(_)));
    rack.assert_waits(job, "held");
}

#[test]
fn cancelling_what_is_pending_spares_a_job_that_has_started_since_and_other_users_jobs() {
    let mut rack = doubting_rack(1);
    let jobs = [attached(4, 1), batch(|_| ())].map(|spec| rack.submit(spec));
    for (uid, second) in [(UID + 1, Pending), (UID, Cancelled)] {
        rack.apply(Command::CancelTasks { jobs: jobs.into(), states: vec![Pending], uid });
        assert_eq!(jobs.map(|job| rack.state_of(job)), [Running, second]);
    }
}

#[test]
fn an_update_of_several_jobs_passes_over_ended_ones_and_changes_all_or_none() {
    let mut rack = doubting_rack(1);
    let tasks @ [ended, _, waiting] = rack.submit_array(array(3, Some(1)));
    rack.end(ended, Completed);
    assert_eq!(rack.apply(update(&tasks, &[HOLD])), Reply::Done);
    rack.assert_waits(waiting, "held");

    let running = rack.submit(batch(|_| ()));
    let refused = rack.apply(update(&[waiting, running], &[JobChange::Nice(5), JobChange::Begin(None)]));
    assert!(matches!(refused, Reply::Refused(_)) && rack.job(waiting).queueing.nice == 0);
}

#[test]
fn requeued_tasks_keep_to_their_arrays_lowered_limit() {
    let mut rack = doubting_rack(1);
    let tasks: [_; 3] = rack.submit_array(array(3, None));
    rack.apply(update(&tasks, &[JobChange::ArrayLimit(Some(1))]));
    for task in tasks {
        rack.apply(Command::Requeue { attempt: rack.job(task).attempt, uid: UID });
        rack.end(task, Cancelled);
    }
    assert_eq!(tasks.map(|task| rack.state_of(task)), [Running, Pending, Pending]);
}

#[test]
fn a_held_or_postponed_task_leaves_its_place_in_the_array_to_the_next() {
    for delay in [HOLD, JobChange::Begin(Some(Timestamp(1000)))] {
        let mut rack = doubting_rack(1);
        let blocker = rack.submit(attached(4, 1));
        let tasks @ [first, second, _] = rack.submit_array(array(3, Some(1)));
        rack.apply(update(&[first], &[delay]));
        rack.end(blocker, Completed);
        assert_eq!(tasks.map(|task| rack.state_of(task)), [Pending, Running, Pending]);
        rack.apply(update(&[first], &[JobChange::Hold(None), JobChange::Begin(None)]));
        assert_eq!(rack.state_of(first), Pending);
        rack.end(second, Completed);
        assert_eq!(tasks.map(|task| rack.state_of(task)), [Running, Completed, Pending]);
    }
}

#[test]
fn a_job_has_started_for_its_dependents_only_once_it_has_begun() {
    let mut rack = Rack { nodes_are_deaf: true, ..doubting_rack(1) };
    let first = rack.submit(batch(|_| ()));
    let second = rack.submit(JobSpec { dependency: after(Milestone::Start, [first]), ..batch(|_| ()) });
    rack.assert_waits(second, "to start");
    rack.apply(Command::Begin { node: rack.id("compute-0"), attempt: rack.job(first).attempt });
    assert_eq!(rack.state_of(second), Running);
}

#[test]
fn a_stored_job_gets_its_last_stop_or_continue_last_and_every_real_time_signal() {
    let (mut rack, job) = checkpoints::stored();
    for signal in [18, 40, 19, 40, 18] {
        rack.apply(Command::HoldSignal { job, signal, recipients: Recipients::All, uid: UID });
    }
    let held = &rack.state.queue.jobs[&job].start.as_ref().unwrap().held_signals;
    assert_eq!(Vec::from_iter(held.iter().map(|&(_, signal)| signal)), [40, 19, 40, 18]);
}

#[test]
fn a_resumed_attempt_has_used_the_time_up_to_its_checkpoint() {
    let (mut rack, job) = checkpoints::protected();
    rack.kill_node_of(job);
    let target = rack.restorer_of(job).unwrap();
    let report = JobReport { wall_seconds: 25.0, ..JobReport::default() }.into();
    rack.apply(Command::NoteProgress {
        node: target.compute,
        attempt: target.attempt,
        stay: target.stay,
        report,
    });
    assert_eq!(rack.job(job).resumed_at_ms, 25_000);
}
