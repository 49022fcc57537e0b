//! The true size and peak of one paged address space.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use parking_lot::Mutex;
use sk_pager::{Footprint, Gauge};

use crate::addresses::{ALL_ADDRESSES, PAGE};
use crate::procfs;

/// Counting a space of 200 GB takes a millisecond. A program that asks in a loop makes us count for this share of the time.
const TIME_SHARE: u32 = 8;

pub struct Meter {
    gauge: Gauge,
    /// The last count, and until when it serves.
    recent: Mutex<Option<(Footprint, Instant)>>,
    /// The highest that has been found, so that a peak never falls.
    peak_bytes: AtomicU64,
}

impl Meter {
    pub fn new(gauge: Gauge) -> Self {
        Self { gauge, recent: Mutex::new(None), peak_bytes: AtomicU64::new(0) }
    }

    /// Gives nothing if the kernel's figures are right.
    pub fn whole(&self) -> Option<Footprint> {
        let began = Instant::now();
        if let Some((footprint, _)) = self.recent.lock().filter(|&(_, until)| began < until) {
            return Some(footprint);
        }
        let footprint = self.gauge.within(&ALL_ADDRESSES)?;
        *self.recent.lock() = Some((footprint, began + began.elapsed() * TIME_SHARE));
        Some(footprint)
    }

    pub fn within(&self, addresses: &Range<u64>) -> Footprint {
        self.gauge.within(addresses).unwrap_or_default()
    }

    /// The space's peak, given what the kernel counts now. What is not paged is taken to have been the same then.
    pub fn note_resident(&self, resident_bytes: u64, whole: Footprint) -> u64 {
        let missing_pages = whole.evicted + self.gauge.peak_pages().saturating_sub(whole.total());
        let peak_bytes = if missing_pages == 0 { 0 } else { resident_bytes + missing_pages * PAGE };
        self.peak_bytes.fetch_max(peak_bytes, Relaxed).max(peak_bytes)
    }

    /// Brings the peak up to date. `user` is any task in the space.
    pub fn measure(&self, user: i32) {
        if let Some(whole) = self.whole() {
            self.note_resident(procfs::sizes(user).unwrap_or_default().resident_bytes, whole);
        }
    }

    /// The same, for the last time. The space is about to be closed.
    pub fn finish(&self, user: i32) {
        *self.recent.lock() = None;
        self.measure(user);
        *self.recent.lock() = None;
    }

    /// Zero if the kernel's own peak is right.
    pub fn peak_bytes(&self) -> u64 {
        self.peak_bytes.load(Relaxed)
    }
}
