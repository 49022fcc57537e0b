//! How a cache of a given size is divided up.

use std::ops::Range;

use crate::table::{Page, REGION, Tick};

/// All in pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Geometry {
    /// The most that this node holds for the job.
    pub limit: u64,
    /// The most that one fill or one eviction moves, and so the size of a buffer.
    pub batch: u64,
    /// How many buffers fills may use at once, and how many evictions may.
    pub buffers: u64,
}

impl Geometry {
    pub fn new(limit: u64) -> Self {
        let batch = 1 << (limit / 48).clamp(16, REGION).ilog2();
        Self { limit, batch, buffers: (limit / 24 / batch).clamp(4, 16) }
    }

    pub fn batch_around(&self, page: Page) -> Range<Page> {
        page / self.batch * self.batch..(page / self.batch + 1) * self.batch
    }

    /// The pageable room that a job keeps however much of its memory cannot be paged.
    pub fn floor(&self) -> u64 {
        (self.limit / 8).clamp(256, 4096) + self.most_headroom()
    }

    /// A page that is wanted within this many fills of a guess makes the guess right.
    pub fn soon(&self) -> u64 {
        self.limit / 4
    }

    /// For this many fills a page does not age, so that the coldest lasts until the use that it was fetched for.
    pub fn grace(&self) -> u64 {
        self.limit / 32
    }

    fn most_headroom(&self) -> u64 {
        (self.limit / 16).clamp(4 * self.batch, 32 * self.batch)
    }
}

/// How much eviction keeps free, so that faults seldom wait for it.
///
/// A scan needs plenty. A job that misses at random needs little, and pays in misses for every page of it.
#[derive(Default)]
pub struct Headroom {
    batches: u64,
    changed: Tick,
}

impl Headroom {
    pub fn pages(&self, geometry: &Geometry) -> u64 {
        ((2 + self.batches) * geometry.batch).max(geometry.limit / 64).min(geometry.most_headroom())
    }

    /// A fault or a prefetch found no room.
    pub fn ran_out(&mut self, now: Tick, geometry: &Geometry) {
        if now.0 - self.changed.0 >= geometry.batch {
            *self = Self { batches: self.pages(geometry) / geometry.batch - 1, changed: now };
        }
    }

    pub fn decay(&mut self, now: Tick, geometry: &Geometry) {
        if now.0 - self.changed.0 >= 16 * geometry.batch {
            *self = Self { batches: self.batches.saturating_sub(1), changed: now };
        }
    }
}
