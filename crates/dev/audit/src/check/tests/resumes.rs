//! Plants one violation at a time in the record of a job that resumed rightly.

use std::ops::Range;

use super::{broken, fault, quiet};
use crate::check::Promise::{self, *};
use crate::record::movable::*;
use crate::record::{FileSnapshot, Kind, Listing, Record};
use crate::worker::movable::{Contents, Line, Mark, Program, RunId, STEPS};

/// The marks that one attempt draws for these steps.
fn drawn(attempt: u32, steps: Range<usize>) -> Vec<Mark> {
    steps.map(|step| Mark::new(step, attempt)).collect()
}

fn attempt(node: &str, run: u32, marks: &[Mark]) -> Attempt {
    let lines = [Line::Began(RunId(run))].into_iter().chain(marks.iter().copied().map(Line::Step));
    Attempt { node: node.into(), lines: lines.collect() }
}

fn contents(run: u32, marks: &[Mark]) -> Contents {
    Contents { run: RunId(run), marks: marks.into(), has_ended: false }
}

fn reading(node: Option<&str>, contents: Contents) -> Reading {
    Reading { node: node.map(String::from), began: 8.0, ended: 9.0, contents: Ok(vec![contents]) }
}

/// It had a checkpoint after 10 steps, lost compute-0 after 15, and went on from the checkpoint.
fn resumed() -> MovableJob {
    let history = [drawn(0, 0..10), drawn(1, 10..STEPS)].concat();
    let state = "COMPLETED".into();
    MovableJob {
        ended: 30.0,
        outcome: Some(Listing { id: 7, name: "job".into(), state, attempt: 1, node: None, reason: None }),
        orders: vec![Order {
            verb: Verb::Checkpoint,
            began: 4.0,
            ended: 5.0,
            attempt: 0,
            is_within_run: true,
            refusal: None,
        }],
        attempts: Ok(vec![attempt("compute-0", 1, &drawn(0, 0..15)), attempt("compute-1", 1, &history)]),
        contents: Ok(vec![contents(1, &history)]),
        ..MovableJob::new(7, Program::Stream, 0.0)
    }
}

/// The same job, but it began again. Twelve steps of its first run had been saved.
fn begin_again(job: &mut MovableJob) {
    attempts(job)[1] = attempt("compute-1", 2, &drawn(1, 0..STEPS));
    job.contents = Ok(vec![contents(1, &drawn(0, 0..12)), contents(2, &drawn(1, 0..STEPS))]);
}

fn attempts(job: &mut MovableJob) -> &mut Vec<Attempt> {
    job.attempts.as_mut().unwrap()
}

fn broken_beside(failed: &str, change: impl FnOnce(&mut MovableJob)) -> Vec<Promise> {
    let mut job = resumed();
    change(&mut job);
    let faults = vec![fault(Kind::Crash, failed, 10.0, 12.0)];
    let mut promises = broken(&Record { faults, movable_jobs: vec![job], ..quiet() });
    promises.dedup();
    promises
}

fn broken_after(change: impl FnOnce(&mut MovableJob)) -> Vec<Promise> {
    broken_beside("compute-0", change)
}

#[test]
fn steps_that_nobody_saw_may_be_run_again() {
    assert_eq!(broken_after(|_| {}), []);
    assert_eq!(broken_after(|job| job.readings.push(reading(None, contents(1, &drawn(0, 0..10))))), []);
}

#[test]
fn resumes_are_told_from_new_beginnings() {
    let mut job = resumed();
    assert_eq!(job.restarts(), [(0, true)]);
    begin_again(&mut job);
    assert_eq!(job.restarts(), [(0, false)]);
}

#[test]
fn an_effect_that_is_there_twice_or_not_at_all_is_caught() {
    for kept in [0..15, 0..9] {
        let marks = [drawn(0, kept), drawn(1, 10..STEPS)].concat();
        assert_eq!(broken_after(|job| job.contents = Ok(vec![contents(1, &marks)])), [OneHistory]);
    }
    let from_the_dead = [drawn(0, 0..15), drawn(1, 15..STEPS)].concat();
    assert_eq!(broken_after(|job| job.contents = Ok(vec![contents(1, &from_the_dead)])), [OneHistory]);
    assert_eq!(broken_after(|job| job.contents = Ok(Vec::new())), [OneHistory]);
}

#[test]
fn an_effect_that_was_seen_and_then_undone_is_caught_wherever_it_was_seen() {
    for node in [None, Some("compute-0"), Some("compute-2")] {
        let seen = reading(node, contents(1, &drawn(0, 0..11)));
        assert_eq!(broken_after(|job| job.readings.push(seen)), [OneHistory]);
    }
}

#[test]
fn only_the_dead_nodes_own_jobs_may_have_seen_what_an_abandoned_run_lost() {
    for (node, expected) in
        [(Some("compute-0"), &[][..]), (Some("compute-2"), &[OneHistory]), (None, &[OneHistory])]
    {
        let found = broken_after(|job| {
            begin_again(job);
            job.readings.push(reading(node, contents(1, &drawn(0, 0..14))));
        });
        assert_eq!(found, expected);
    }
}

#[test]
fn a_synced_step_that_was_undone_is_caught() {
    assert_eq!(broken_after(|job| job.program = Program::Journal), [SyncedData]);
    assert_eq!(broken_after(|job| job.program = Program::Database), [SyncedData]);
}

#[test]
fn a_run_that_goes_on_after_another_got_its_lock_is_caught() {
    let found = broken_after(|job| {
        job.program = Program::LockHolder;
        job.readings.push(reading(None, Contents { has_ended: true, ..contents(1, &[]) }));
    });
    assert_eq!(found, [OneHistory]);
}

#[test]
fn output_that_is_not_replayed_is_repeated_or_complains_is_caught() {
    assert_eq!(broken_after(|job| drop(attempts(job)[1].lines.drain(..11))), [OneHistory]);
    assert_eq!(broken_after(|job| attempts(job)[0].lines.extend_from_within(14..)), [OneHistory]);
    let complaint = Line::Complaint("page 3 is wrong".into());
    assert_eq!(broken_after(|job| attempts(job)[0].lines.push(complaint)), [OneHistory]);
}

#[test]
fn a_death_on_a_node_that_did_not_fail_is_caught() {
    assert_eq!(broken_beside("compute-2", |_| {}), [OnlyItsJobsDie]);
    assert_eq!(broken_beside("memory-0", |_| {}), [OnlyItsJobsDie]);
    assert_eq!(broken_after(|job| attempts(job).insert(0, attempt("compute-0", 1, &[]))), [OnlyItsJobsDie]);
    assert_eq!(broken_beside("memory-0+memory-1", begin_again), []);
}

#[test]
fn beginning_again_in_spite_of_a_checkpoint_is_caught() {
    assert_eq!(broken_after(begin_again), [KeptCheckpoint]);
    let voids: [fn(&mut MovableJob); 4] = [
        |job| job.orders.push(Order { verb: Verb::Move, ..job.orders[0].clone() }),
        |job| job.program = Program::Counter,
        |job| job.readings.push(reading(None, contents(1, &[]))),
        |job| job.orders[0].refusal = Some("splitkernel: there is no room".into()),
    ];
    for void in voids {
        assert_eq!(broken_after(|job| [begin_again, void].iter().for_each(|change| change(job))), []);
    }
}

#[test]
fn only_a_snapshot_between_a_checkpoint_and_the_next_attempt_excuses_beginning_again() {
    for (began, expected) in
        [(1.0, &[KeptCheckpoint][..]), (7.0, &[]), (15.0, &[]), (21.0, &[KeptCheckpoint])]
    {
        let mut job = resumed();
        begin_again(&mut job);
        job.orders.push(Order { began: 20.0, ended: 20.5, attempt: 1, ..job.orders[0].clone() });
        let faults = vec![fault(Kind::Crash, "compute-0", 10.0, 12.0)];
        let file_snapshots = vec![FileSnapshot { began, ended: began + 1.0, reads: Vec::new() }];
        assert_eq!(broken(&Record { faults, file_snapshots, movable_jobs: vec![job], ..quiet() }), expected);
    }
}

#[test]
fn a_silent_job_a_mute_refusal_and_a_failed_read_are_caught() {
    assert_eq!(broken_after(|job| job.ended = 60.0), [NoHang]);
    assert_eq!(broken_after(|job| (job.ended, job.signs_of_life) = (60.0, vec![30.0])), []);
    assert_eq!(broken_after(|job| job.outcome = None), [NoHang]);
    assert_eq!(broken_after(|job| job.orders[0].refusal = Some(String::new())), [ClearError]);
    for node in [None, Some("compute-2")] {
        let failed = Reading { contents: Err("EIO".into()), ended: 11.0, ..reading(node, contents(1, &[])) };
        assert_eq!(broken_after(|job| job.readings.push(failed)), [SyncedData]);
    }
}
