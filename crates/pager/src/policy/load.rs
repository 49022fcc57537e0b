//! Decides when a job's threads take turns, how many run at once, and for how long.
//!
//! Turns are kept only while they are measured to beat running together.

use std::time::Duration;

use crate::table::REGION;

/// What a fault costs its own thread in CPU time, cold caches included.
const FAULT_CPU: Duration = Duration::from_micros(5);
/// As hosts differ in that, at least this share of CPU time is taken to be work.
const LEAST_WORK: f64 = 0.2;
/// Threads thrash when they work for less than this share of their time.
const THRASHING: f64 = 0.4;
/// Memory is a thread's own when this share of its faults are where it was the last to fault.
const PRIVATE: f64 = 0.75;
/// Changing the whole cache in bulk costs about as much as missing one in this many of its pages.
const BULK_DISCOUNT: u64 = 16;
/// How much better than running together a turn must be.
const MARGIN: f64 = 1.1;
const MOST_FAILURES: u32 = 4;
/// A turn lasts this many times as long as its runners took to move in, within these bounds.
const STAY: u32 = 12;
const SHORTEST_TURN: Duration = Duration::from_secs(2);
const LONGEST_TURN: Duration = Duration::from_secs(30);

/// What some threads did over some time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Effort {
    pub time: Duration,
    pub cpu: Duration,
    pub faults: u64,
    /// Faults in another region than their thread's last, and those of them where it was the last to fault.
    pub moves: u64,
    pub moves_at_home: u64,
}

impl Effort {
    /// How many CPUs' worth of work was done.
    pub fn progress(&self) -> f64 {
        let work = self.cpu.saturating_sub(FAULT_CPU * self.faults as u32).max(self.cpu.mul_f64(LEAST_WORK));
        work.div_duration_f64(self.time)
    }
    pub fn show(&self) -> String {
        format!(
            "cpu {:.2} P {:.2} f {} home {:.2}",
            self.cpu.div_duration_f64(self.time),
            self.progress(),
            self.faults,
            self.moves_at_home as f64 / self.moves as f64
        )
    }
}

/// How much of the cache the runners have, in pages.
#[derive(Clone, Copy, Debug)]
pub struct Occupancy {
    pub runners: u64,
    pub limit: u64,
}

impl Occupancy {
    /// What more they can have before they start to push out their own pages.
    pub fn vacancy(self) -> u64 {
        if std::env::var("SK_NOBULK").is_ok() {
            return 0;
        }
        (self.limit / 8 * 7).saturating_sub(self.runners)
    }
}

/// What earlier turns have taught.
#[derive(Default)]
pub struct Prospects {
    /// Faults that turns might have saved, since the last one.
    regret: u64,
    /// Turns in a row that did not pay.
    failures: u32,
    last_turn_paid: bool,
    seating: Seating,
}

#[derive(Clone, Copy, Default)]
struct Seating {
    /// Runners besides the first.
    extra: usize,
    /// A number of runners that proved too many, and the pages that each had before it was tried.
    crowd: Option<(usize, u64)>,
}

impl Prospects {
    /// Whether to begin a turn, after this many `threads` ran `together`.
    pub fn favour_turn(&mut self, together: &Effort, threads: usize, limit: u64) -> bool {
        let is_private = together.moves_at_home as f64 > PRIVATE * together.moves as f64;
        let last_turn_paid = std::mem::take(&mut self.last_turn_paid);
        if !is_private || together.progress() > THRASHING * threads as f64 {
            self.regret -= self.regret / 8;
            return false;
        }
        self.regret += together.faults;
        last_turn_paid || self.regret >= (limit / BULK_DISCOUNT) << (2 * self.failures)
    }

    pub fn begin_turn(&mut self, together: f64, threads: usize) -> Course {
        self.seating.extra = self.seating.extra.min(threads.saturating_sub(2));
        if let Ok(n) = std::env::var("SK_N") {
            self.seating.extra = n.parse::<usize>().unwrap() - 1;
        }
        Course { together, seating: self.seating, ..Course::default() }
    }

    pub fn end_turn(&mut self, course: &Course) {
        self.last_turn_paid = course.work > MARGIN * course.together * course.time.as_secs_f64();
        self.failures = if self.last_turn_paid { 0 } else { MOST_FAILURES.min(self.failures + 1) };
        (self.regret, self.seating) = (0, course.seating);
    }
}

/// How one turn is going.
#[derive(Default)]
pub struct Course {
    /// The progress to beat.
    together: f64,
    seating: Seating,
    time: Duration,
    moving_in: Duration,
    /// In seconds of one CPU.
    work: f64,
    /// Pages brought in bulk since the runners were last at ease.
    moved: u64,
    /// The pages of each runner when all last had room.
    footprint: u64,
    /// Rounds in a row that were no better than running together, or than one runner fewer could be.
    poor_rounds: u32,
}

impl Course {
    pub fn seats(&self) -> usize {
        1 + self.seating.extra
    }

    /// Takes in one round, and says whether the turn should go on.
    pub fn goes_on(&mut self, round: &Effort, moved: u64, occupancy: Occupancy, contenders: usize) -> bool {
        let (progress, seats) = (round.progress(), self.seats().min(contenders.max(1)));
        self.time += round.time;
        self.work += progress * round.time.as_secs_f64();
        if std::env::var("SK_N").is_ok() {
            return self.time
                < Duration::from_millis(std::env::var("SK_Q").map_or(3000, |q| q.parse().unwrap()));
        }
        self.moved += moved;
        let is_moving_in =
            moved > 8 * REGION && self.moved < 2 * occupancy.limit && progress < 0.75 * seats as f64;
        if progress > 0.75 * seats as f64 {
            self.moved = 0;
        }
        if is_moving_in {
            self.moving_in += round.time;
        }
        let is_crowded =
            seats > 1 && occupancy.vacancy() < occupancy.limit / 8 && progress < 0.9 * (seats - 1) as f64;
        let is_poor = !is_moving_in && (is_crowded || progress < MARGIN * self.together);
        self.poor_rounds = if is_poor { self.poor_rounds + 1 } else { 0 };
        if self.poor_rounds >= 2 {
            if !is_crowded {
                return false;
            }
            let footprint =
                if self.footprint > 0 { self.footprint } else { occupancy.runners / seats as u64 };
            self.seating.crowd = Some((seats, footprint));
            self.reseat(seats - 1);
        } else if !is_moving_in && progress > 0.75 * seats as f64 {
            if contenders <= seats {
                return false;
            }
            self.footprint = (occupancy.runners / seats as u64).max(1);
            let fitting = (occupancy.limit / self.footprint) as usize;
            let most = match self.seating.crowd {
                Some((crowd, then)) if self.footprint > then / 4 * 3 => crowd - 1,
                _ => 2 * seats,
            };
            let more = fitting.min(most).min(contenders);
            if more > seats {
                self.reseat(more);
            }
        }
        self.time < (STAY * self.moving_in).clamp(SHORTEST_TURN, LONGEST_TURN)
    }

    fn reseat(&mut self, seats: usize) {
        (self.seating.extra, self.moved, self.poor_rounds) = (seats - 1, 0, 0);
    }
}
