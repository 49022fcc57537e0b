//! How a cache of a given size is divided up.

use crate::table::REGION;

/// All in pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Geometry {
    /// The most that this node holds for the job.
    pub limit: u64,
    /// The most that one fill or one eviction moves, and so the size of a buffer.
    pub batch: u64,
    /// How many buffers fills may use at once, and how many evictions may.
    pub buffers: u64,
    /// Eviction keeps this much free, so that faults seldom wait for it.
    pub headroom: u64,
}

impl Geometry {
    pub fn new(limit: u64) -> Self {
        let batch = 1 << (limit / 48).clamp(16, REGION).ilog2();
        Self {
            limit,
            batch,
            buffers: (limit / 32 / batch).clamp(4, 16),
            headroom: (limit / 32).clamp(4 * batch, 32 * batch),
        }
    }

    /// Buffers hold job memory, so they come out of the cache.
    pub fn buffer_pages(&self) -> u64 {
        2 * self.buffers * self.batch
    }

    /// The pageable room that a job keeps however much of its memory cannot be paged.
    pub fn floor(&self) -> u64 {
        (self.limit / 8).clamp(256, 4096) + self.headroom
    }
}
