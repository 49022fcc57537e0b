//! Steers one quantum, round by round.

use std::time::Duration;

use super::effort::{BULK_DISCOUNT, Effort};

/// How much better than running together a quantum must be.
const MARGIN: f64 = 1.1;
/// Runners are at ease when they work for this share of their time.
const AT_EASE: f64 = 0.75;
/// Runners that move this much into others' regions have begun to share their memory with others.
const SHARING: f64 = 0.5;
/// So many poor rounds in a row are not by chance.
const POOR_ROUNDS: u32 = 2;
/// Pages are being used at random, and not in a cycle, if evicted ones are this likely to be missed soon.
const AT_RANDOM: f32 = 0.25;
/// A larger cache lacks colder pages, so the same reference rate stands for about this much more work.
const SKEW: f64 = 1.75;
/// And it goes on falling, by up to this factor, as replacement learns which pages are cold.
const LENIENCY: f64 = 1.3;
/// A quantum lasts this many times as long as its runners took to move in, within these bounds.
const STAY: u32 = 12;
const SHORTEST_QUANTUM: Duration = Duration::from_secs(2);
const LONGEST_QUANTUM: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug)]
pub struct Round {
    pub effort: Effort,
    /// The pages that runners brought in bulk.
    pub moved: u64,
    pub occupancy: Occupancy,
    /// How many threads run or would like to.
    pub contenders: usize,
    pub refault_chance: f32,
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

/// What one quantum hands on to the next.
#[derive(Clone, Copy, Default)]
pub struct Concurrency {
    /// Runners besides the first.
    extra: usize,
    /// A number of runners that proved too many, and the pages that each had before it was tried.
    crowd: Option<(usize, u64)>,
}

#[derive(Default)]
pub struct Quantum {
    /// The progress to beat, and of how many threads.
    together: f64,
    threads: usize,
    together_reference_rate: Option<f64>,
    pub(super) concurrency: Concurrency,
    time: Duration,
    moving_in: Duration,
    /// In seconds of one CPU.
    work: f64,
    /// Pages brought in bulk since the runners were last at ease.
    moved: u64,
    /// Faults since the runners last moved in.
    faults: u64,
    /// The pages of each runner when they were last at ease.
    footprint: Option<u64>,
    poor_rounds: u32,
    /// A moving average of the progress in rounds that were neither at ease nor moving in.
    steady: Option<f64>,
}

impl Quantum {
    pub(super) fn new(together: &Effort, threads: usize, concurrency: Concurrency) -> Self {
        let concurrency =
            Concurrency { extra: concurrency.extra.min(threads.saturating_sub(2)), ..concurrency };
        let together_reference_rate =
            (threads > 1 && together.is_all_faults()).then(|| together.reference_rate());
        Self {
            together: together.progress(),
            threads,
            together_reference_rate,
            concurrency,
            ..Self::default()
        }
    }

    pub fn runners(&self) -> usize {
        1 + self.concurrency.extra
    }

    pub(super) fn has_paid(&self) -> bool {
        self.work > MARGIN * self.together * self.time.as_secs_f64()
    }

    /// Takes in one round, and says whether the quantum should go on.
    pub fn goes_on(&mut self, round: &Round) -> bool {
        let (progress, runners) = (round.effort.progress(), self.runners().min(round.contenders.max(1)));
        self.time += round.effort.time;
        self.faults = if round.is_moving_in() { 0 } else { self.faults + round.effort.faults.all };
        self.work += self.credit(round) * round.effort.time.as_secs_f64();
        // After a change of phase, running together may be far better than it was.
        if round.effort.sharing() > SHARING || round.contenders > 2 * self.threads {
            return false;
        }
        let limit = round.occupancy.limit;
        self.moved += round.moved;
        if progress > AT_EASE * runners as f64 || (round.effort.hardly_faults() && !round.is_moving_in()) {
            if round.contenders <= runners {
                return false;
            }
            self.add_runners(round, runners);
        } else if round.is_moving_in() && self.moved < 2 * limit {
            self.moving_in += round.effort.time;
            self.poor_rounds = 0;
        } else {
            // Runners that do not fit go on learning which pages are hot, and the next ones would start afresh.
            return self.bears(round, runners) && self.time < LONGEST_QUANTUM;
        }
        self.time < (STAY * self.moving_in).clamp(SHORTEST_QUANTUM, LONGEST_QUANTUM)
    }

    /// A round's progress, by whichever measure compares it better with running together.
    fn credit(&self, round: &Round) -> f64 {
        // Runners that have only just moved in have yet to lose any page.
        let may_be_random = round.refault_chance > AT_RANDOM || self.faults < round.occupancy.limit / 4;
        let together = self.together_reference_rate.filter(|_| may_be_random);
        let gain = together.map_or(0.0, |together| SKEW * round.effort.reference_rate() / together);
        round.effort.progress().max(gain * self.together)
    }

    /// Runs as many as seem to fit, unless that many failed and the runners have not shrunk since.
    fn add_runners(&mut self, round: &Round, runners: usize) {
        let footprint = *self.footprint.insert((round.occupancy.runners / runners as u64).max(1));
        let most = match self.concurrency.crowd {
            Some((crowd, then)) if footprint > then / 4 * 3 => crowd - 1,
            _ => 2 * runners,
        };
        let fitting = (round.occupancy.limit / footprint) as usize;
        self.set_runners(fitting.min(most).min(round.contenders).max(self.runners()));
    }

    /// Judges a round in which the runners had moved in and still were not at ease.
    fn bears(&mut self, round: &Round, runners: usize) -> bool {
        let (progress, occupancy) = (round.effort.progress(), round.occupancy);
        let is_crowded =
            occupancy.vacancy() < occupancy.limit / 8 && progress * MARGIN < (runners - 1) as f64;
        // A quantum that ends has wasted its moving in, so a few unlucky rounds must not end one that has done well.
        let credit = self.credit(round);
        let steady =
            *self.steady.insert(self.steady.map_or(credit, |steady| steady + (credit - steady) / 8.0));
        let has_done_well =
            self.time > SHORTEST_QUANTUM && self.has_paid() && round.refault_chance > AT_RANDOM;
        let is_poor =
            is_crowded || credit.max(steady) * if has_done_well { LENIENCY } else { 1.0 } < self.together;
        self.poor_rounds = if is_poor { self.poor_rounds + 1 } else { 0 };
        if self.poor_rounds >= POOR_ROUNDS && is_crowded {
            self.concurrency.crowd =
                Some((runners, self.footprint.unwrap_or(occupancy.runners / runners as u64)));
            self.set_runners(runners - 1);
        }
        self.poor_rounds < POOR_ROUNDS
    }

    fn set_runners(&mut self, runners: usize) {
        (self.concurrency.extra, self.moved, self.poor_rounds) = (runners - 1, 0, 0);
    }
}
