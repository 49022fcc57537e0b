//! The true size and peak of one paged address space.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use parking_lot::Mutex;
use sk_pager::{Footprint, Gauge};

use super::shared::SharedMappings;
use crate::addresses::{ALL_ADDRESSES, PAGE};
use crate::procfs;

/// Counting a space of 200 GB takes a millisecond. A program that asks in a loop makes us count for this share of the time.
const TIME_SHARE: u32 = 8;

/// The peak is brought up to date before so many shared pages have been unmapped since it last was.
const MOST_UNMEASURED_PAGES: u64 = 1024;

/// What the kernel does not count, of a whole space or of one mapping.
#[derive(Clone, Copy, Default)]
pub struct Uncounted {
    pub private: Footprint,
    /// Of shared memory.
    pub shared: Footprint,
}

impl Uncounted {
    pub fn pages(&self) -> u64 {
        self.private.evicted + self.shared.evicted
    }
}

pub struct Meter {
    gauge: Gauge,
    /// It is there from when the process is watched until its space is closed.
    shared: Mutex<Option<SharedMappings>>,
    unmeasured_pages: AtomicU64,
    /// The last count, and until when it serves.
    recent: Mutex<Option<(Uncounted, Instant)>>,
    /// The highest that has been found, so that a peak never falls.
    peak_bytes: AtomicU64,
}

impl Meter {
    pub fn new(gauge: Gauge) -> Self {
        let (shared, unmeasured_pages, recent, peak_bytes) = Default::default();
        Self { gauge, shared, unmeasured_pages, recent, peak_bytes }
    }

    /// Of processes that share the space, the first stands for it.
    pub(super) fn include(&self, shared: SharedMappings) {
        self.shared.lock().get_or_insert(shared);
    }

    fn shared(&self) -> Option<SharedMappings> {
        self.shared.lock().clone()
    }

    /// The pages of shared memory that the space has used, cached or not.
    pub fn shared_pages(&self) -> u64 {
        self.shared().map_or(0, |shared| shared.used_pages())
    }

    /// By the addresses at which the mappings start.
    pub fn shared_footprints(&self) -> HashMap<u64, Footprint> {
        self.shared().iter().flat_map(SharedMappings::footprints).collect()
    }

    /// Call it before the pages at these addresses are unmapped. The cache sees to private ones by itself.
    pub fn note_unmapping(&self, addresses: &Range<u64>) {
        let Some(shared) = self.shared() else { return };
        let parts = shared.within(addresses);
        if parts.is_empty() {
            return;
        }
        let pages: u64 = parts.iter().map(|(_, part)| part.pages.end - part.pages.start).sum();
        if self.unmeasured_pages.fetch_add(pages, Relaxed) + pages > MOST_UNMEASURED_PAGES {
            self.unmeasured_pages.store(0, Relaxed);
            self.measure(shared.agent);
        }
        // A count that is still recent stays so, or unmapping many mappings would count all the others each time.
        if let Some((whole, _)) = self.recent.lock().as_mut().filter(|(_, until)| Instant::now() < *until) {
            let leaving = parts.iter().map(|(_, part)| shared.files.evicted_pages(part)).sum();
            whole.shared.evicted = whole.shared.evicted.saturating_sub(leaving);
        }
        parts.iter().for_each(|(_, part)| shared.files.touches().forget_part(part));
    }

    /// The same, for the System V segment that is attached at this address.
    pub fn note_detaching(&self, address: u64) {
        let mapping = self.shared().and_then(|shared| procfs::mapping_at(shared.agent, address).ok()?);
        mapping.into_iter().for_each(|mapping| self.note_unmapping(&mapping.range));
    }

    /// Gives nothing if the kernel's figures are right.
    pub fn whole(&self) -> Option<Uncounted> {
        let began = Instant::now();
        if let Some((footprint, _)) = self.recent.lock().filter(|&(_, until)| began < until) {
            return Some(footprint);
        }
        let private = self.gauge.within(&ALL_ADDRESSES)?;
        let evicted = self.shared().map_or(0, |shared| shared.evicted_pages());
        let footprint = Uncounted { private, shared: Footprint { evicted, ..Footprint::default() } };
        *self.recent.lock() = Some((footprint, began + began.elapsed() * TIME_SHARE));
        Some(footprint)
    }

    pub fn within(&self, addresses: &Range<u64>) -> Footprint {
        self.gauge.within(addresses).unwrap_or_default()
    }

    /// The space's peak, given what the kernel counts now. What is not paged is taken to have been the same then.
    pub fn note_resident(&self, resident_bytes: u64, whole: Uncounted) -> u64 {
        let freed_pages = self.gauge.peak_pages().saturating_sub(whole.private.total());
        // We cannot tell whether the shared pages were there at the private peak.
        let missing_pages = whole.private.evicted + freed_pages.max(whole.shared.evicted);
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
        if let Some(shared) = self.shared.lock().take() {
            shared.files.touches().forget_task(shared.process.0 as u32);
        }
        *self.recent.lock() = None;
    }

    /// Zero if the kernel's own peak is right.
    pub fn peak_bytes(&self) -> u64 {
        self.peak_bytes.load(Relaxed)
    }
}
