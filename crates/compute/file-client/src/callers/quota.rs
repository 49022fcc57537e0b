//! A bound on memory that a job makes this process hold, and that grows too fast to be sampled.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

pub struct Quota {
    bytes_max: AtomicU64,
    bytes: AtomicU64,
    was_exceeded: AtomicBool,
}

/// Gives its bytes back when it is dropped.
pub struct Charge(Arc<Quota>, u64);

impl Default for Quota {
    fn default() -> Self {
        Self { bytes_max: u64::MAX.into(), bytes: 0.into(), was_exceeded: false.into() }
    }
}

impl Quota {
    pub fn set(&self, bytes_max: u64) {
        self.bytes_max.store(bytes_max, Ordering::Relaxed);
    }

    pub fn charge(self: &Arc<Self>, bytes: u64) -> Option<Charge> {
        let (total, charge) =
            (self.bytes.fetch_add(bytes, Ordering::Relaxed) + bytes, Charge(self.clone(), bytes));
        let fits = total <= self.bytes_max.load(Ordering::Relaxed);
        if !fits && !self.was_exceeded.swap(true, Ordering::Relaxed) {
            tracing::warn!(bytes = total, "a job has exceeded its quota in this process");
        }
        fits.then_some(charge)
    }

    pub fn is_half_used(&self) -> bool {
        self.bytes.load(Ordering::Relaxed) > self.bytes_max.load(Ordering::Relaxed) / 2
    }

    pub fn was_exceeded(&self) -> bool {
        self.was_exceeded.load(Ordering::Relaxed)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.bytes.fetch_sub(self.1, Ordering::Relaxed);
    }
}
