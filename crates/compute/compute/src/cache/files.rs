//! Lends a job's files the part of its cache that its memory is far from needing.
//!
//! File pages are cheaper to lose than memory, which must be written out first. So they never make a job page.

use sk_file_client::CachedFiles;
use sk_protocol::size::MIB;

use crate::shim::Status;

/// A job with fewer cached is not reviewed more often for their sake. Even the least `file_cache` holds more.
const MODEST_BYTES: u64 = 8 * MIB;
/// What a job can read, or add to its memory, before the next review has taken effect.
const STEP_BYTES: u64 = 64 * MIB;
/// The share of a job's cache that is kept free besides.
const HEADROOM_DIVISOR: u64 = 8;

#[derive(Clone, Copy)]
pub struct FileDemand {
    cached: CachedFiles,
    memory_bytes: u64,
    /// What `--mem` leaves.
    bytes_max: u64,
}

impl FileDemand {
    pub fn new(cached: CachedFiles, reservation_bytes: u64, status: &Status) -> Self {
        let memory_bytes = status.bytes_to_fit.max(status.cached_bytes);
        Self { cached, memory_bytes, bytes_max: reservation_bytes.saturating_sub(memory_bytes) }
    }

    pub fn is_modest(self) -> bool {
        self.cached.bytes < MODEST_BYTES
    }
}

/// What files have, or may take before the next review.
#[derive(Default)]
pub struct FileQuota {
    /// Of the job's own share.
    pub own_bytes: u64,
    /// Of the cache that no job has a claim to.
    pub unclaimed_bytes: u64,
}

impl FileQuota {
    pub fn is_open(&self) -> bool {
        self.own_bytes + self.unclaimed_bytes > 0
    }

    /// Returns the files' allowance. Pages that have yet to leave still count against the quota.
    pub fn review(&mut self, demand: FileDemand, share_bytes: u64, unclaimed_bytes: u64) -> u64 {
        let spare =
            share_bytes.saturating_sub(demand.memory_bytes + STEP_BYTES + share_bytes / HEADROOM_DIVISOR);
        let wanted = if demand.is_modest() { 0 } else { demand.cached.charged_bytes + 2 * STEP_BYTES };
        let allowance = wanted.min(demand.bytes_max).min(spare + unclaimed_bytes);
        let held = allowance.max(demand.cached.charged_bytes.min(self.own_bytes + self.unclaimed_bytes));
        let own_before = self.own_bytes;
        self.own_bytes = held.saturating_sub(unclaimed_bytes).min(spare.max(own_before));
        self.unclaimed_bytes = held - self.own_bytes;
        allowance
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARE: u64 = 1024 * MIB;

    fn demand(file_bytes: u64, memory_bytes: u64) -> FileDemand {
        let cached = CachedFiles { bytes: file_bytes + MODEST_BYTES, charged_bytes: file_bytes };
        FileDemand { cached, memory_bytes, bytes_max: u64::MAX }
    }

    #[test]
    fn files_give_way_before_memory_needs_their_room_and_are_charged_until_they_are_gone() {
        let (mut quota, mut files) = (FileQuota::default(), 0);
        (0..20).for_each(|_| files = quota.review(demand(files, 0), SHARE, 0));
        assert!(files > SHARE / 4 * 3);
        for memory in (0..=SHARE).step_by(STEP_BYTES as usize) {
            let allowance = quota.review(demand(files, memory), SHARE, 0);
            assert!(files <= quota.own_bytes && memory + quota.own_bytes <= SHARE, "{memory}");
            files = allowance;
        }
        assert!(!quota.is_open());
    }
}
