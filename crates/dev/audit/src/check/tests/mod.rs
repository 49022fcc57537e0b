//! Plants one violation at a time in an innocent record.

mod resumes;

use super::Promise::{self, *};
use super::memory::Model;
use super::{Findings, coverage, violations};
use crate::record::*;
use crate::worker::deposits::Deposit;
use crate::worker::files::{Answer, Operation, Register};
use crate::worker::memory::Round;

const SHARED: Register = Register { client: 0, number: 0 };
const KILLED: &str = "splitkernel: job 1 was killed: memory-0 and memory-1 failed\n";

/// A rack that is whole for 200 seconds, but for what the faults do to it.
fn quiet() -> Record {
    let sample =
        |second| Sample { began: second, ended: second, fully_replicated: true, ..Sample::default() };
    Record {
        samples: (0..200).map(f64::from).map(sample).collect(),
        ending: Some(Ending::default()),
        ..Record::default()
    }
}

fn fault(kind: Kind, nodes: &str, began: Time, ended: Time) -> Fault {
    let nodes = nodes.split('+').map(String::from).collect();
    // The samples of a quiet record know of no fault, so none is at its height for long.
    Fault {
        kind,
        nodes,
        is_domain: false,
        peers: Vec::new(),
        outage: 2.5,
        began,
        struck: began,
        ended,
        easing: Some(began),
    }
}

fn job_on_compute_0(ended: Time, exit: Exit, stderr: &str) -> Job {
    let (name, nodes) = ("job".into(), vec!["compute-0".into()]);
    Job {
        name,
        nodes,
        submitted: 0.0,
        started: Some(1.0),
        ended,
        exit,
        stderr: format!("splitkernel: it waits\nready\n{stderr}"),
    }
}

fn broken(record: &Record) -> Vec<Promise> {
    violations(record, false).into_iter().map(|violation| violation.promise).collect()
}

fn broken_by_job(faults: &[Fault], ended: Time, exit: Exit, stderr: &str) -> Vec<Promise> {
    broken(&Record { faults: faults.into(), jobs: vec![job_on_compute_0(ended, exit, stderr)], ..quiet() })
}

/// One after the other.
fn broken_by_files(steps: &[(Operation, Option<Answer>)], log: &[Option<(u32, u32)>]) -> Vec<Promise> {
    let request = |((operation, answer), step): (&(Operation, Option<Answer>), u32)| {
        let began = f64::from(2 * step);
        FileRequest {
            nodes: Vec::new(),
            operation: *operation,
            began,
            ended: began + 1.0,
            answer: answer.clone(),
        }
    };
    let ending = Some(Ending { log: log.into(), ..Ending::default() });
    broken(&Record { files: steps.iter().zip(0..).map(request).collect(), ending, ..quiet() })
}

/// The answers are those of a memory that did `actual` when it was told to do `asked`.
fn broken_by_memory(asked: &[Round], actual: &[Round]) -> Vec<Promise> {
    let mut memory = Model::default();
    let request = |(&round, &actual)| {
        let answer = memory.play(actual).into_iter().map(|(_, seen)| seen + " ").collect();
        let is_last = matches!(round, Round::LoadAll);
        MemoryRequest { job: "job".into(), round, began: 0.0, ended: 1.0, answer: is_last.then_some(answer) }
    };
    broken(&Record { memory: asked.iter().zip(actual).map(request).collect(), ..quiet() })
}

/// Submitted at 10 seconds, as job 7.
fn with_batch_job(state: &str, starts: usize, answered: Time) -> Record {
    let (node, reason) = (Some("compute-0".into()), Some("why".into()));
    let listing = Listing { id: 7, name: "job".into(), state: state.into(), attempt: 0, node, reason };
    let outcome = Ok(listing.clone());
    let submission = Submission {
        name: "job".into(),
        began: 10.0,
        answered,
        id: Ok(7),
        ended: answered,
        outcome,
        may_be_requeued: false,
        lacks_result: false,
    };
    let ending = Ending { starts: vec!["job".into(); starts], listings: vec![listing], ..Ending::default() };
    Record { submissions: vec![submission], ending: Some(ending), ..quiet() }
}

#[test]
fn stale_and_zero_pages_are_caught() {
    let asked = [Round::StoreAll, Round::Churn(1), Round::LoadAll];
    assert_eq!(broken_by_memory(&asked, &asked), []);
    assert_eq!(broken_by_memory(&asked, &[Round::StoreAll, Round::Browse(1), Round::LoadAll]), [LatestStore]);
    assert_eq!(broken_by_memory(&asked, &[Round::Browse(1), Round::Churn(1), Round::LoadAll]), [LatestStore]);
}

#[test]
fn a_read_may_see_an_unanswered_write_but_not_miss_a_synced_one() {
    for (oldest, newest, expected) in
        [(1, 1, &[][..]), (1, 2, &[]), (0, 1, &[SyncedData]), (2, 3, &[SyncedData])]
    {
        let steps = [
            (Operation::Write(SHARED, 1), Some(Answer::Saved)),
            (Operation::Write(SHARED, 2), None),
            (Operation::Read(SHARED), Some(Answer::Versions(oldest, newest))),
        ];
        assert_eq!(broken_by_files(&steps, &[]), expected);
    }
    assert_eq!(
        broken_by_files(&[(Operation::Read(SHARED), Some(Answer::Failed("EIO".into())))], &[]),
        [SyncedData]
    );
}

#[test]
fn lost_repeated_and_late_appends_are_caught() {
    let steps = [(Operation::Append(0, 0), None), (Operation::Append(0, 1), Some(Answer::Saved))];
    let (dead, synced) = (Some((0, 0)), Some((0, 1)));
    for log in [&[dead, synced][..], &[synced]] {
        assert_eq!(broken_by_files(&steps, log), []);
    }
    for log in [&[dead][..], &[synced, synced], &[synced, dead], &[synced, None]] {
        assert_eq!(broken_by_files(&steps, log), [SyncedData]);
    }
}

#[test]
fn a_folder_may_lose_only_the_last_unsynced_replacements_of_a_dead_writer() {
    let replace = |version, answer| (Operation::Replace { client: 0, version, sync: false }, Some(answer));
    // The writer's node died after the first version, unless its sync says otherwise.
    for (since, second, first, expected) in
        [(2, 0, 0, 0), (2, 0, 1, 0), (2, 1, 0, 1), (2, 1, 2, 1), (1, 0, 1, 1)]
    {
        let survey = (Operation::Survey(0), Some(Answer::Versions(second, first)));
        let steps = [replace(1, Answer::Closed), survey, replace(2, Answer::SavedSince(since))];
        assert_eq!(broken_by_files(&steps, &[]), vec![SyncedData; expected]);
    }
}

#[test]
fn a_lost_count_is_caught() {
    for (counts, expected) in [([1, 2], 0), ([1, 1], 1), ([2, 1], 1), ([1, 3], 1)] {
        let steps = counts.map(|count| (Operation::Count, Some(Answer::Counted(count))));
        assert_eq!(broken_by_files(&steps, &[]), vec![SyncedData; expected]);
    }
}

#[test]
fn a_death_must_be_reported_in_time_as_a_kill_with_a_reason() {
    for kind in [Kind::Crash, Kind::Freeze, Kind::CutOff] {
        let faults = [fault(kind, "compute-0+manager-1", 10.0, 20.0)];
        assert_eq!(broken_by_job(&faults, 14.9, Exit::Signal(9), KILLED), []);
        assert_eq!(broken_by_job(&faults, 15.1, Exit::Signal(9), KILLED), [FiveSeconds]);
        assert_eq!(broken_by_job(&faults, 99.0, Exit::Done, ""), [FiveSeconds]);
        assert_eq!(broken_by_job(&faults, 12.0, Exit::Signal(9), ""), [ClearError]);
        assert_eq!(broken_by_job(&faults, 12.0, Exit::Signal(9), &KILLED.repeat(2)), [ClearError]);
        assert_eq!(broken_by_job(&faults, 12.0, Exit::Code(0), KILLED), [ClearError]);
    }
    assert_eq!(broken_by_job(&[fault(Kind::Freeze, "compute-0", 10.0, 12.0)], 99.0, Exit::Done, ""), []);
}

#[test]
fn a_brief_outage_or_a_single_cut_link_excuses_no_death() {
    let cut_from = |peers: &[&str]| Fault {
        peers: peers.iter().map(|peer| peer.to_string()).collect(),
        ..fault(Kind::CutFrom, "compute-0", 10.0, 14.0)
    };
    let verdict = |fault| broken_by_job(&[fault], 12.4, Exit::Signal(9), KILLED);
    assert_eq!(verdict(fault(Kind::Freeze, "compute-0", 10.0, 12.4)), [OnlyItsJobsDie]);
    assert_eq!(verdict(fault(Kind::CutOff, "compute-0", 10.0, 10.1)), [OnlyItsJobsDie]);
    assert_eq!(verdict(fault(Kind::CutLink, "compute-0+memory-0", 10.0, 20.0)), [OnlyItsJobsDie]);
    assert_eq!(verdict(cut_from(&["memory-0", "storage-0"])), [OnlyItsJobsDie]);
    assert_eq!(verdict(cut_from(&["memory-0", "memory-1"])), []);
}

#[test]
fn a_copy_that_status_claims_and_no_disk_has_is_caught() {
    let (scratch, shared) = (Deposit(2), Deposit(3));
    for (deposit, at, copies, expected) in [
        (shared, 20.0, 3, 0),
        (shared, 20.0, 2, 1),
        (shared, 12.0, 2, 0),
        (shared, 12.0, 1, 1),
        (scratch, 20.0, 2, 0),
        (scratch, 20.0, 1, 1),
        (shared, 40.0, 0, 0),
    ] {
        let request = |began, new, old| FileRequest {
            nodes: vec!["compute-0".into()],
            operation: Operation::Deposit(new),
            began,
            ended: began + 1.0,
            answer: Some(Answer::Deposited(old)),
        };
        let files = vec![request(10.0, deposit, None), request(30.0, Deposit(9), Some(deposit))];
        let inspections = vec![Inspection { began: at, ended: at + 1.0, copies: vec![(deposit, copies)] }];
        assert_eq!(broken(&Record { files, inspections, ..quiet() }), vec![TrueStatus; expected]);
    }
}

#[test]
fn a_status_that_overlooks_a_pages_missing_copy_is_caught() {
    for (doubled, single, is_caught) in [(16_000, 0, false), (16_000, 1, true), (8000, 0, true)] {
        let browse = |began| MemoryRequest {
            job: "job".into(),
            round: Round::Browse(1),
            began,
            ended: began + 1.0,
            answer: Some(String::new()),
        };
        let jobs = vec![PageCopies { stamp: crate::worker::memory::stamp_of("job"), doubled, single }];
        let page_inspections = vec![PageInspection { began: 20.0, ended: 21.0, jobs }];
        let record = Record { memory: vec![browse(10.0), browse(30.0)], page_inspections, ..quiet() };
        assert_eq!(broken(&record).contains(&TrueStatus), is_caught);
    }
}

#[test]
fn a_status_that_overlooks_a_failed_node_is_caught() {
    let faults = vec![Fault { easing: None, ..fault(Kind::FailedDisk, "storage-0", 10.0, 20.0) }];
    let mut record = Record { faults, ..quiet() };
    assert_eq!(broken(&record), [TrueStatus]);
    record.samples[15..20]
        .iter_mut()
        .for_each(|sample| sample.problems.push("storage-0's disk fails".into()));
    assert_eq!(broken(&record), []);
}

#[test]
fn a_breach_by_the_second_user_is_caught() {
    let visits = vec![Visit { began: 1.0, is_whole: true, breaches: vec!["read".into()] }];
    assert_eq!(broken(&Record { visits, ..quiet() }), [OthersKeptOut]);
}

#[test]
fn a_record_of_nothing_does_not_pass() {
    let mut found = Findings::default();
    coverage::check(&quiet(), &mut found);
    assert_eq!(Vec::from_iter(found.0.iter().map(|violation| violation.promise)), [SomethingChecked; 7]);
}

#[test]
fn a_bystanders_death_is_caught() {
    for nodes in ["compute-1", "memory-0", "manager-0+manager-1", "manager-0+storage-0"] {
        assert_eq!(
            broken_by_job(&[fault(Kind::Crash, nodes, 10.0, 20.0)], 12.0, Exit::Signal(9), KILLED),
            [OnlyItsJobsDie]
        );
    }
    assert_eq!(broken_by_job(&[], 50.0, Exit::Done, "splitkernel: no leader\n"), [OnlyItsJobsDie]);
    let long_over = [fault(Kind::Freeze, "compute-0", 10.0, 11.0)];
    assert_eq!(broken_by_job(&long_over, 50.0, Exit::Signal(9), KILLED), [OnlyItsJobsDie]);
}

#[test]
fn a_job_and_its_child_that_die_together_may_each_be_reported_once() {
    let verdict = |ids: &[&str]| {
        let said: String = ids.iter().map(|id| KILLED.replace("job 1", &format!("job {id}"))).collect();
        let mut job = job_on_compute_0(12.0, Exit::Signal(9), &said);
        job.nodes.push("compute-1".into());
        let faults = vec![fault(Kind::Crash, "compute-0+compute-1", 10.0, 20.0)];
        broken(&Record { faults, jobs: vec![job], ..quiet() })
    };
    assert_eq!(verdict(&["1"]), []);
    assert_eq!(verdict(&["2", "1"]), []);
    assert_eq!(verdict(&["1", "1"]), [ClearError]);
    assert_eq!(verdict(&["3", "2", "1"]), [ClearError]);
}

#[test]
fn only_the_loss_of_both_copies_excuses_a_death_and_it_must_name_them() {
    let verdict = |second, stderr| {
        broken_by_job(&[fault(Kind::Crash, "memory-0", 10.0, 20.0), second], 40.0, Exit::Signal(9), stderr)
    };
    assert_eq!(verdict(fault(Kind::Crash, "memory-1", 15.0, 20.0), KILLED), []);
    assert_eq!(verdict(fault(Kind::Crash, "memory-1", 15.0, 20.0), "splitkernel: no\n"), [ClearError]);
    assert_eq!(verdict(fault(Kind::Freeze, "memory-1", 15.0, 20.0), KILLED), [OnlyItsJobsDie]);
    assert_eq!(verdict(fault(Kind::Crash, "memory-1", 30.0, 35.0), KILLED), [OnlyItsJobsDie]);
}

#[test]
fn a_rack_that_claims_all_its_copies_too_soon_is_caught() {
    let faults = vec![fault(Kind::Crash, "memory-0", 10.0, 20.0), fault(Kind::Crash, "memory-1", 15.0, 20.0)];
    let mut record =
        Record { faults, jobs: vec![job_on_compute_0(16.0, Exit::Signal(9), KILLED)], ..quiet() };
    record.samples[14].absent = vec![("memory-0".into(), "down".into())];
    assert_eq!(broken(&record), [OnlyItsJobsDie]);
}

#[test]
fn leaked_memory_and_scratch_files_are_caught() {
    for (memory_bytes, inodes) in [(4096, 0), (0, 1)] {
        assert_eq!(
            broken(&Record { ending: Some(Ending { memory_bytes, inodes, ..Ending::default() }), ..quiet() }),
            [Reclaimed]
        );
    }
}

#[test]
fn a_job_that_is_lost_or_started_twice_is_caught() {
    assert_eq!(broken(&with_batch_job("COMPLETED", 1, 11.0)), []);
    for (state, starts) in [("COMPLETED", 2), ("COMPLETED", 0), ("PENDING", 0)] {
        assert_eq!(broken(&with_batch_job(state, starts, 11.0)), [RunsOnce]);
    }
    assert_eq!(broken(&with_batch_job("NODE_FAIL", 1, 11.0)), [OnlyItsJobsDie]);
    assert_eq!(
        broken(&Record { ending: Some(Ending::default()), ..with_batch_job("COMPLETED", 1, 11.0) }),
        [RunsOnce]
    );
}

#[test]
fn a_job_runs_again_only_if_it_asked_and_a_compute_node_failed() {
    for (state, starts, asked, nodes, expected) in [
        ("COMPLETED", 2, true, "compute-0", 0),
        ("COMPLETED", 3, true, "compute-0", 1),
        ("COMPLETED", 2, false, "compute-0", 1),
        ("COMPLETED", 2, true, "memory-0", 1),
        ("NODE_FAIL", 1, true, "compute-0", 1),
    ] {
        let faults = vec![fault(Kind::Crash, nodes, 10.5, 12.0)];
        let mut record = Record { faults, ..with_batch_job(state, starts, 11.0) };
        record.submissions[0].may_be_requeued = asked;
        assert_eq!(broken(&record), vec![RunsOnce; expected]);
    }
}

#[test]
fn a_fault_that_need_end_no_job_excuses_no_death_and_no_second_start() {
    for kind in [Kind::Delay, Kind::Throttle, Kind::Loss, Kind::Flap] {
        let faults = [fault(kind, "compute-0", 10.5, 12.0)];
        assert_eq!(broken_by_job(&faults, 12.0, Exit::Signal(9), KILLED), [OnlyItsJobsDie]);
        let mut record = Record { faults: faults.into(), ..with_batch_job("COMPLETED", 2, 11.0) };
        record.submissions[0].may_be_requeued = true;
        assert_eq!(broken(&record), [RunsOnce]);
    }
}

#[test]
fn a_result_that_comes_after_its_jobs_exit_is_caught() {
    let mut record = with_batch_job("COMPLETED", 1, 11.0);
    record.submissions[0].lacks_result = true;
    assert_eq!(broken(&record), [SyncedData]);
}

#[test]
fn a_change_to_a_held_or_scratch_file_is_caught() {
    for (now, expected) in [(9, 0), (1, 1)] {
        let steps = [(Operation::Scratch(17), Some(Answer::Kept(9, now)))];
        assert_eq!(broken_by_files(&steps, &[]), vec![SyncedData; expected]);
    }
}

#[test]
fn a_slow_election_is_caught() {
    let faults = vec![fault(Kind::Freeze, "manager-0", 9.5, 20.0)];
    assert_eq!(broken(&Record { faults: faults.clone(), ..with_batch_job("COMPLETED", 1, 12.4) }), []);
    assert_eq!(broken(&Record { faults, ..with_batch_job("COMPLETED", 1, 12.6) }), [ThreeSeconds]);
}

#[test]
fn hangs_are_caught() {
    let stalled = |nodes, ended| {
        let request = FileRequest {
            nodes: Vec::new(),
            operation: Operation::Count,
            began: 10.0,
            ended,
            answer: Some(Answer::Counted(1)),
        };
        broken(&Record {
            faults: vec![fault(Kind::Freeze, nodes, 10.0, 60.0)],
            files: vec![request],
            ..quiet()
        })
    };
    assert_eq!(stalled("storage-0", 40.0), []);
    assert_eq!(stalled("storage-0", 60.0), [NoHang]);
    assert_eq!(stalled("storage-0+storage-1", 60.0), []);
    assert_eq!(stalled("manager-0+manager-1", 15.0), [ThreeSeconds]);
    assert_eq!(broken_by_job(&[], 130.0, Exit::Hung, ""), [NoHang]);
}

#[test]
fn a_rack_that_never_recovers_is_caught() {
    let mut record = Record { faults: vec![fault(Kind::Crash, "storage-0", 10.0, 20.0)], ..quiet() };
    record.samples[10..].iter_mut().for_each(|sample| sample.fully_replicated = false);
    assert_eq!(broken(&record), [WholeAgain]);
}

#[test]
fn a_sick_machine_must_be_named_and_may_not_stall_others_nor_lose_jobs_to_brief_outages() {
    let mut record = Record { faults: vec![fault(Kind::Flap, "memory-0", 10.0, 30.0)], ..quiet() };
    assert_eq!(broken(&record), [OneSickMachine]);
    record.samples[15].problems.push("memory-0 is sick".into());
    assert_eq!(broken(&record), []);
    let (operation, answer) = (Operation::Write(SHARED, 1), Some(Answer::Saved));
    record.files.push(FileRequest { nodes: Vec::new(), operation, began: 12.0, ended: 15.5, answer });
    assert_eq!(broken(&record), [OneSickMachine]);

    let flapping = [fault(Kind::Flap, "compute-0", 10.0, 14.0)];
    assert_eq!(broken_by_job(&flapping, 13.5, Exit::Signal(9), KILLED), [OnlyItsJobsDie]);
}

#[test]
fn a_snapshot_that_misses_a_synced_write_shows_a_later_one_or_changes_is_caught() {
    let write = |version, began| {
        let (operation, answer) = (Operation::Write(SHARED, version), Some(Answer::Saved));
        FileRequest { nodes: Vec::new(), operation, began, ended: began + 1.0, answer }
    };
    let broken_by = |versions: [u32; 2]| {
        let reads = vec![(SHARED, versions.map(|version| Answer::Versions(version, version)))];
        let file_snapshots = vec![FileSnapshot { began: 5.0, ended: 7.0, reads }];
        broken(&Record {
            files: vec![write(1, 1.0), write(2, 5.5), write(3, 8.0)],
            file_snapshots,
            ..quiet()
        })
    };
    assert_eq!([[1, 1], [2, 2]].map(broken_by), [[]; 2]);
    assert_eq!([[0, 0], [3, 3], [1, 2]].map(broken_by), [[SyncedData]; 3]);
}
