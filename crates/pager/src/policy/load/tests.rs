use std::time::Duration;

use super::*;

const LIMIT: u64 = 1 << 16;
const ROUND: Duration = Duration::from_millis(100);

/// A round in which `threads` got so much done, with this share of trespasses.
fn effort(threads: usize, progress: f64, trespassing: f64) -> Effort {
    let faults = Faults { all: 1000, moves: 1000, trespasses: (1000.0 * trespassing) as u64, scouted: 0 };
    Effort { time: ROUND, threads, cpu: ROUND.mul_f64(progress) + Duration::from_millis(5), faults }
}

fn thrashing() -> Effort {
    effort(4, 0.2, 0.0)
}

/// How many times threads are seen making this effort before a turn is tried.
fn wait(prospects: &mut Prospects, together: Effort) -> Option<usize> {
    (0..10_000).position(|_| prospects.favour_turn(&together, LIMIT))
}

/// Takes a turn of four threads with `pages` each, whose runners make `effort`. Returns each round's seats.
fn turn(prospects: &mut Prospects, pages: u64, effort: impl Fn(usize) -> Effort) -> Vec<usize> {
    let (mut course, mut history) = (prospects.begin_turn(&thrashing(), 4), Vec::new());
    loop {
        let seats = course.seats();
        history.push(seats);
        let occupancy = Occupancy { runners: LIMIT.min(seats as u64 * pages), limit: LIMIT };
        if !course.goes_on(&Round { effort: effort(seats), moved: 0, occupancy, contenders: 4 }) {
            prospects.end_turn(&course);
            return history;
        }
    }
}

#[test]
fn threads_that_share_their_memory_or_get_on_well_are_left_alone() {
    assert_eq!(wait(&mut Prospects::default(), effort(4, 0.2, 0.7)), None);
    assert_eq!(wait(&mut Prospects::default(), effort(4, 3.0, 0.0)), None);
    assert_eq!(wait(&mut Prospects::default(), effort(0, 0.0, 0.0)), None);
}

#[test]
fn as_many_run_as_fit_and_the_next_turn_follows_at_once() {
    let mut prospects = Prospects::default();
    let seats = turn(&mut prospects, LIMIT * 3 / 10, |seats| effort(seats, seats as f64, 0.0));
    assert_eq!(seats.last(), Some(&3));
    assert_eq!(wait(&mut prospects, thrashing()), Some(0));
}

#[test]
fn a_number_of_runners_that_thrashed_is_not_tried_again() {
    let mut prospects = Prospects::default();
    let alone_only = |seats| effort(seats, if seats == 1 { 1.0 } else { 0.3 }, 0.0);
    assert!(turn(&mut prospects, LIMIT / 2, alone_only).contains(&2));
    assert!(!turn(&mut prospects, LIMIT / 2, alone_only).contains(&2));
}

#[test]
fn turns_that_do_not_pay_are_cut_short_and_tried_ever_less_often() {
    let mut prospects = Prospects::default();
    let mut waits = Vec::new();
    for _ in 0..4 {
        waits.push(wait(&mut prospects, thrashing()).unwrap());
        assert_eq!(turn(&mut prospects, LIMIT, |seats| effort(seats, 0.1, 0.0)).len(), 2);
    }
    assert!(waits.windows(2).all(|pair| pair[1] >= 3 * pair[0]), "{waits:?}");
}

#[test]
fn a_turn_ends_as_soon_as_threads_begin_to_share() {
    assert_eq!(turn(&mut Prospects::default(), LIMIT, |seats| effort(seats, 0.5, 0.7)).len(), 1);
}
