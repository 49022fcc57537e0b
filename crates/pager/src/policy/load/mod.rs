//! Decides when a job's threads take turns, how many run at once, and for how long.
//!
//! Turns are tried when threads thrash on memory of their own, and kept while they beat running together.

mod course;
mod effort;
#[cfg(test)]
mod tests;

use self::course::Seating;
pub use self::course::{Course, Occupancy, Round};
pub use self::effort::{Effort, Faults};

/// Threads thrash when they work for less than this share of their time.
const THRASHING: f64 = 0.4;
/// The most of their moves that may be trespasses, for a turn to be tried.
const PRIVATE: f64 = 0.25;
/// Changing the whole cache in bulk costs about as much as missing one in this many of its pages.
const BULK_DISCOUNT: u64 = 16;
/// Each failure makes the next try wait four times as long, up to this many times over.
const MOST_FAILURES: u32 = 4;

/// What earlier turns have taught.
#[derive(Default)]
pub struct Prospects {
    /// The cost in misses that turns might have saved, since the last one.
    regret: u64,
    /// Turns in a row that did not pay.
    failures: u32,
    last_turn_paid: bool,
    seating: Seating,
}

impl Prospects {
    /// Whether to try a turn: once thrashing has cost about as much as a wasted turn would.
    pub fn favour_turn(&mut self, together: &Effort, limit: u64) -> bool {
        let last_turn_paid = std::mem::take(&mut self.last_turn_paid);
        if together.progress() >= THRASHING * together.threads as f64 || together.trespassing() > PRIVATE {
            self.regret -= self.regret / 8;
            return false;
        }
        self.regret += together.faults.cost();
        let is_due = last_turn_paid || self.regret >= (limit / BULK_DISCOUNT) << (2 * self.failures);
        if is_due {
            self.regret = 0;
        }
        is_due
    }

    pub fn begin_turn(&self, together: &Effort, threads: usize) -> Course {
        Course::new(together.progress(), threads, self.seating)
    }

    pub fn end_turn(&mut self, course: &Course) {
        (self.last_turn_paid, self.seating) = (course.has_paid(), course.seating);
        self.failures = if self.last_turn_paid { 0 } else { MOST_FAILURES.min(self.failures + 1) };
    }
}

/// About how many pages a thread has, cached or not, and how many its whole process has.
#[derive(Clone, Copy, Default)]
pub struct Footprint {
    pub own: u64,
    pub process: u64,
}

impl Footprint {
    /// Whether this one of so many thrashing `threads` could gain from having the cache.
    ///
    /// A lone thread has it already, but a turn brings its process back in bulk, in place of what others left there.
    pub fn may_fit(self, threads: usize, limit: u64) -> bool {
        match threads {
            1 => Occupancy { runners: self.process, limit }.vacancy() > 0,
            _ => self.own < 3 * limit,
        }
    }
}
