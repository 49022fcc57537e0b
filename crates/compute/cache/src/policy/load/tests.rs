use std::time::Duration;

use super::effort::{Effort, Faults};
use super::history::History;
use super::quantum::{Occupancy, Round};

const LIMIT: u64 = 1 << 16;
const ROUND: Duration = Duration::from_millis(100);

/// A round in which `threads` got so much done, with this share of shared_moves.
fn effort(threads: usize, progress: f64, sharing: f64) -> Effort {
    let faults = Faults { all: 1000, moves: 1000, shared_moves: (1000.0 * sharing) as u64, predicted: 0 };
    Effort {
        time: ROUND,
        threads,
        cpu: ROUND.mul_f64(progress) + Duration::from_millis(5),
        fault_cost: Duration::from_micros(5),
        faults,
        references: 0.0,
    }
}

fn thrashing() -> Effort {
    effort(4, 0.2, 0.0)
}

/// How many times threads are seen making this effort before a quantum is tried.
fn wait(history: &mut History, together: Effort) -> Option<usize> {
    (0..10_000).position(|_| history.favour_quantum(&together, LIMIT))
}

/// Takes a quantum of four threads with `pages` each, whose runners make `effort`. Returns each round's runners.
fn quantum(history: &mut History, pages: u64, effort: impl Fn(usize) -> Effort) -> Vec<usize> {
    let (mut quantum, mut rounds) = (history.begin_quantum(&thrashing(), 4), Vec::new());
    loop {
        let runners = quantum.runners();
        rounds.push(runners);
        let occupancy = Occupancy { runners: LIMIT.min(runners as u64 * pages), limit: LIMIT };
        let round =
            Round { effort: effort(runners), moved: 0, occupancy, contenders: 4, refault_chance: 0.0 };
        if !quantum.goes_on(&round) {
            history.end_quantum(&quantum);
            return rounds;
        }
    }
}

#[test]
fn threads_that_share_their_memory_or_get_on_well_are_left_alone() {
    assert_eq!(wait(&mut History::default(), effort(4, 0.2, 0.7)), None);
    assert_eq!(wait(&mut History::default(), effort(4, 3.0, 0.0)), None);
    assert_eq!(wait(&mut History::default(), effort(0, 0.0, 0.0)), None);
}

#[test]
fn as_many_run_as_fit_and_the_next_quantum_follows_at_once() {
    let mut history = History::default();
    let runners = quantum(&mut history, LIMIT * 3 / 10, |runners| effort(runners, runners as f64, 0.0));
    assert_eq!(runners.last(), Some(&3));
    assert_eq!(wait(&mut history, thrashing()), Some(0));
}

#[test]
fn a_number_of_runners_that_thrashed_is_not_tried_again() {
    let mut history = History::default();
    let alone_only = |runners| effort(runners, if runners == 1 { 1.0 } else { 0.3 }, 0.0);
    assert!(quantum(&mut history, LIMIT / 2, alone_only).contains(&2));
    assert!(!quantum(&mut history, LIMIT / 2, alone_only).contains(&2));
}

#[test]
fn quanta_that_do_not_pay_are_cut_short_and_tried_ever_less_often() {
    let mut history = History::default();
    let mut waits = Vec::new();
    for _ in 0..4 {
        waits.push(wait(&mut history, thrashing()).unwrap());
        assert_eq!(quantum(&mut history, LIMIT, |runners| effort(runners, 0.1, 0.0)).len(), 2);
    }
    assert!(waits.windows(2).all(|pair| pair[1] >= 3 * pair[0]), "{waits:?}");
}

#[test]
fn a_quantum_ends_as_soon_as_threads_begin_to_share() {
    assert_eq!(quantum(&mut History::default(), LIMIT, |runners| effort(runners, 0.5, 0.7)).len(), 1);
}

#[test]
fn a_runner_that_nearly_fits_keeps_its_quantum_although_its_cpu_time_is_all_faults() {
    let goes_on = |references, refault_chance| {
        let together = Effort { references: 1200.0, ..thrashing() };
        let (effort, occupancy) =
            (Effort { references, ..effort(1, 0.1, 0.0) }, Occupancy { runners: LIMIT, limit: LIMIT });
        let round = Round { effort, moved: 0, occupancy, contenders: 4, refault_chance };
        let mut quantum = History::default().begin_quantum(&together, 4);
        (0..100).all(|_| quantum.goes_on(&round)) && quantum.has_paid()
    };
    assert!(goes_on(1500.0, 0.5));
    assert!(!goes_on(500.0, 0.5), "it lacks too much");
    assert!(!goes_on(1500.0, 0.0), "it goes round its pages in a cycle, and so misses them all");
}

#[test]
fn a_runner_that_lacks_only_a_cpu_gets_no_longer_a_quantum_than_one_at_ease() {
    let starved = |runners| Effort { faults: Faults::default(), ..effort(runners, 0.3, 0.0) };
    assert_eq!(quantum(&mut History::default(), LIMIT, starved).len(), 20);
}
