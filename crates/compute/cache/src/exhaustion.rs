//! A job that surely holds more than its reservation gets no more pages, until the host has made room or ended it.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

#[derive(Default)]
pub(crate) struct Exhaustion {
    /// With this many pages the job is still too large, as it was found to be. Zero if it has not been.
    least_pages: AtomicU64,
    is_lenient: AtomicBool,
}

impl Exhaustion {
    pub fn begin(&self, least_pages: u64) {
        self.is_lenient.store(false, SeqCst);
        self.least_pages.store(least_pages.max(1), SeqCst);
    }

    pub fn is_on(&self) -> bool {
        self.least_pages.load(SeqCst) > 0
    }

    pub fn holds_faults(&self) -> bool {
        self.is_on() && !self.is_lenient.load(SeqCst)
    }

    /// Whether it is on, and the job has not freed enough since.
    pub fn persists_at(&self, total_pages: u64) -> bool {
        (1..=total_pages).contains(&self.least_pages.load(SeqCst))
    }

    pub fn set_lenient(&self, is_lenient: bool) {
        self.is_lenient.store(is_lenient, SeqCst);
    }

    pub fn end(&self) {
        self.least_pages.store(0, SeqCst);
    }
}
