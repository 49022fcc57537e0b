//! Steers one turn, round by round.

use std::time::Duration;

use super::{BULK_DISCOUNT, Effort};

/// How much better than running together a turn must be.
const MARGIN: f64 = 1.1;
/// Runners are at ease when they work for this share of their time.
const AT_EASE: f64 = 0.75;
/// Runners that trespass this much have begun to share their memory with others.
const SHARING: f64 = 0.5;
/// So many poor rounds in a row are not by chance.
const POOR_ROUNDS: u32 = 2;
/// A turn lasts this many times as long as its runners took to move in, within these bounds.
const STAY: u32 = 12;
const SHORTEST_TURN: Duration = Duration::from_secs(2);
const LONGEST_TURN: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug)]
pub struct Round {
    pub effort: Effort,
    /// The pages that runners brought in bulk.
    pub moved: u64,
    pub occupancy: Occupancy,
    /// How many threads run or would like to.
    pub contenders: usize,
}

impl Round {
    /// Whether bulk was much of the cache or, where the network or eviction is slow, most of what faults brought.
    fn is_moving_in(&self) -> bool {
        self.moved > (self.occupancy.limit / 32).min(BULK_DISCOUNT * self.effort.faults.cost())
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
        (self.limit / 8 * 7).saturating_sub(self.runners)
    }
}

/// What one turn hands on to the next.
#[derive(Clone, Copy, Default)]
pub struct Seating {
    /// Runners besides the first.
    extra: usize,
    /// A number of runners that proved too many, and the pages that each had before it was tried.
    crowd: Option<(usize, u64)>,
}

#[derive(Default)]
pub struct Course {
    /// The progress to beat, and of how many threads.
    together: f64,
    threads: usize,
    pub(super) seating: Seating,
    time: Duration,
    moving_in: Duration,
    /// In seconds of one CPU.
    work: f64,
    /// Pages brought in bulk since the runners were last at ease.
    moved: u64,
    /// The pages of each runner when they were last at ease.
    footprint: Option<u64>,
    poor_rounds: u32,
}

impl Course {
    pub(super) fn new(together: f64, threads: usize, seating: Seating) -> Self {
        let seating = Seating { extra: seating.extra.min(threads.saturating_sub(2)), ..seating };
        Self { together, threads, seating, ..Self::default() }
    }

    pub fn seats(&self) -> usize {
        1 + self.seating.extra
    }

    pub(super) fn has_paid(&self) -> bool {
        self.work > MARGIN * self.together * self.time.as_secs_f64()
    }

    /// Takes in one round, and says whether the turn should go on.
    pub fn goes_on(&mut self, round: &Round) -> bool {
        let (progress, seats) = (round.effort.progress(), self.seats().min(round.contenders.max(1)));
        self.time += round.effort.time;
        self.work += progress * round.effort.time.as_secs_f64();
        // After a change of phase, running together may be far better than it was.
        if round.effort.trespassing() > SHARING || round.contenders > 2 * self.threads {
            return false;
        }
        let limit = round.occupancy.limit;
        self.moved += round.moved;
        if progress > AT_EASE * seats as f64 {
            if round.contenders <= seats {
                return false;
            }
            self.add_seats(round, seats);
        } else if round.is_moving_in() && self.moved < 2 * limit {
            self.moving_in += round.effort.time;
            self.poor_rounds = 0;
        } else if !self.bears(round, seats) {
            return false;
        }
        self.time < (STAY * self.moving_in).clamp(SHORTEST_TURN, LONGEST_TURN)
    }

    /// Seats as many as seem to fit, unless that many failed and the runners have not shrunk since.
    fn add_seats(&mut self, round: &Round, seats: usize) {
        let footprint = *self.footprint.insert((round.occupancy.runners / seats as u64).max(1));
        let most = match self.seating.crowd {
            Some((crowd, then)) if footprint > then / 4 * 3 => crowd - 1,
            _ => 2 * seats,
        };
        let fitting = (round.occupancy.limit / footprint) as usize;
        self.reseat(fitting.min(most).min(round.contenders).max(self.seats()));
    }

    /// Judges a round in which the runners had moved in and still were not at ease.
    fn bears(&mut self, round: &Round, seats: usize) -> bool {
        let (progress, occupancy) = (round.effort.progress(), round.occupancy);
        let is_crowded = occupancy.vacancy() < occupancy.limit / 8 && progress * MARGIN < (seats - 1) as f64;
        let is_poor = is_crowded || progress < MARGIN * self.together;
        self.poor_rounds = if is_poor { self.poor_rounds + 1 } else { 0 };
        if self.poor_rounds >= POOR_ROUNDS && is_crowded {
            self.seating.crowd = Some((seats, self.footprint.unwrap_or(occupancy.runners / seats as u64)));
            self.reseat(seats - 1);
        }
        self.poor_rounds < POOR_ROUNDS
    }

    fn reseat(&mut self, seats: usize) {
        (self.seating.extra, self.moved, self.poor_rounds) = (seats - 1, 0, 0);
    }
}
