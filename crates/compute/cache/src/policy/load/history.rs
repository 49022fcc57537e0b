//! Decides when a quantum is worth trying.

use super::effort::{BULK_DISCOUNT, Effort};
use super::quantum::{Concurrency, Quantum};

/// Threads thrash when they work for less than this share of their time.
const THRASHING: f64 = 0.4;
/// The most of their moves that may be into others' regions, for a quantum to be tried.
const PRIVATE: f64 = 0.25;
/// Each failure makes the next try wait four times as long, up to this many times over.
const MOST_FAILURES: u32 = 4;

/// What earlier quanta have taught.
#[derive(Default)]
pub struct History {
    /// The cost in misses that quanta might have saved, since the last one.
    regret: u64,
    /// Turns in a row that did not pay.
    failures: u32,
    last_quantum_paid: bool,
    concurrency: Concurrency,
}

impl History {
    /// Whether to try a quantum: once thrashing has cost about as much as a wasted quantum would.
    pub fn favour_quantum(&mut self, together: &Effort, limit: u64) -> bool {
        let last_quantum_paid = std::mem::take(&mut self.last_quantum_paid);
        if together.progress() >= THRASHING * together.threads as f64 || together.sharing() > PRIVATE {
            self.regret -= self.regret / 8;
            return false;
        }
        self.regret += together.faults.cost();
        let is_due = last_quantum_paid || self.regret >= (limit / BULK_DISCOUNT) << (2 * self.failures);
        if is_due {
            self.regret = 0;
        }
        is_due
    }

    pub fn begin_quantum(&self, together: &Effort, threads: usize) -> Quantum {
        Quantum::new(together, threads, self.concurrency)
    }

    pub fn end_quantum(&mut self, quantum: &Quantum) {
        (self.last_quantum_paid, self.concurrency) = (quantum.has_paid(), quantum.concurrency);
        self.failures = if self.last_quantum_paid { 0 } else { MOST_FAILURES.min(self.failures + 1) };
    }
}
