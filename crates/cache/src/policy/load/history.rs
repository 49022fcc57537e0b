//! Decides when a turn is worth trying.

use super::effort::{BULK_DISCOUNT, Effort};
use super::turn::{Concurrency, Turn};

/// Threads thrash when they work for less than this share of their time.
const THRASHING: f64 = 0.4;
/// The most of their moves that may be into others' regions, for a turn to be tried.
const PRIVATE: f64 = 0.25;
/// Each failure makes the next try wait four times as long, up to this many times over.
const MOST_FAILURES: u32 = 4;

/// What earlier turns have taught.
#[derive(Default)]
pub struct History {
    /// The cost in misses that turns might have saved, since the last one.
    regret: u64,
    /// Turns in a row that did not pay.
    failures: u32,
    last_turn_paid: bool,
    concurrency: Concurrency,
}

impl History {
    /// Whether to try a turn: once thrashing has cost about as much as a wasted turn would.
    pub fn favour_turn(&mut self, together: &Effort, limit: u64) -> bool {
        let last_turn_paid = std::mem::take(&mut self.last_turn_paid);
        if together.progress() >= THRASHING * together.threads as f64 || together.sharing() > PRIVATE {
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

    pub fn begin_turn(&self, together: &Effort, threads: usize) -> Turn {
        Turn::new(together.progress(), threads, self.concurrency)
    }

    pub fn end_turn(&mut self, turn: &Turn) {
        (self.last_turn_paid, self.concurrency) = (turn.has_paid(), turn.concurrency);
        self.failures = if self.last_turn_paid { 0 } else { MOST_FAILURES.min(self.failures + 1) };
    }
}
