//! Measures how much work threads get done.

use std::time::Duration;

use super::ThreadUse;

/// What a fault costs is only an estimate, so at least this share of CPU time is taken to be work.
const LEAST_WORK: f64 = 0.1;
/// Runahead fetches this many pages in the time of one miss.
const PREDICTED_PER_MISS: u64 = 4;
/// Changing the whole cache in bulk costs about as much as missing one in this many of its pages.
pub const BULK_DISCOUNT: u64 = 16;
/// Fewer moves than this say nothing.
const FEW_MOVES: u64 = 16;
/// With less CPU time than this for each fault, the error in a fault's cost can be larger than the work.
const LEAST_MEASURABLE_WORK: Duration = Duration::from_micros(40);
/// With this much, a miss costs next to nothing beside the work.
const LONG_WORK: Duration = Duration::from_millis(1);
/// A thread is taken to lack at least this share of its pages.
const LEAST_ABSENT: f64 = 1.0 / 16.0;

#[derive(Clone, Copy, Debug, Default)]
pub struct Faults {
    pub all: u64,
    /// Those in another region than their thread's last.
    pub moves: u64,
    /// Moves to a region where another thread was the last to fault.
    pub shared_moves: u64,
    /// The pages that runahead fetched besides.
    pub predicted: u64,
}

impl Faults {
    /// In misses.
    pub fn cost(&self) -> u64 {
        self.all + self.predicted / PREDICTED_PER_MISS
    }
}

/// What some threads did over some time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Effort {
    pub time: Duration,
    /// How many of them could run at once.
    pub threads: usize,
    pub cpu: Duration,
    /// What a fault costs its own thread in CPU time.
    pub fault_cost: Duration,
    pub faults: Faults,
    /// How many pages they used, if each thread uses its pages at random: its faults, over the share of them that it lacks.
    pub references: f64,
}

impl Effort {
    pub fn add(&mut self, cpu: Duration, &ThreadUse { faults, cached, own, .. }: &ThreadUse) {
        self.references += faults.all as f64 / (1.0 - cached as f64 / own.max(1) as f64).max(LEAST_ABSENT);
        self.threads += 1;
        self.cpu += cpu;
        self.faults.all += faults.all;
        self.faults.predicted += faults.predicted;
        self.faults.moves += faults.moves;
        self.faults.shared_moves += faults.shared_moves;
    }

    /// How many CPUs' worth of work was done.
    pub fn progress(&self) -> f64 {
        let work = self.cpu.saturating_sub(self.fault_cost * self.faults.all as u32);
        work.max(self.cpu.mul_f64(LEAST_WORK)).div_duration_f64(self.time)
    }

    /// Another measure of progress, in references a second.
    pub fn reference_rate(&self) -> f64 {
        self.references / self.time.as_secs_f64()
    }

    /// The threads do so little between their faults that CPU time says nothing of their progress.
    pub fn is_all_faults(&self) -> bool {
        self.cpu < LEAST_MEASURABLE_WORK * self.faults.all as u32
    }

    /// Whatever holds the threads up, such as a lack of CPUs, it is not the cache.
    pub fn hardly_faults(&self) -> bool {
        self.cpu > LONG_WORK * self.faults.cost() as u32
    }

    /// Near 0 when each thread has memory of its own, and near 1 when many share theirs.
    pub fn sharing(&self) -> f64 {
        self.faults.shared_moves as f64 / self.faults.moves.max(FEW_MOVES) as f64
    }
}
