//! Chooses what to evict, with no access bits to go by.
//!
//! The only sign of a page's worth is how soon it was wanted again after its last eviction. That sets its
//! *heat*, and each degree doubles how long it may stay. Scans leave pages cold, so they pass through a small
//! part of the cache and the hot pages keep the rest.

use super::Geometry;
use crate::table::{Entry, PageTable, Tick};

/// Pages younger than this stay, so that an instruction that needs several can always get them all.
pub const YOUNGEST_VICTIM: u64 = 128;
const SAMPLES: u64 = 256;
/// The share of the cache that may be evicted at any time. A larger one makes denser, cheaper batches.
const ELIGIBLE_SHARE: usize = 8;

/// The entry of a page that comes back into the cache.
pub fn refilled(entry: Entry, now: Tick, geometry: &Geometry, wanted: bool) -> Entry {
    let heat = if !entry.has(Entry::STORED) {
        0
    } else if wanted {
        let earned = (2 * geometry.limit / entry.age(now).max(1)).max(1).ilog2().min(Entry::HOTTEST);
        (entry.heat() + earned).div_ceil(2).min(entry.heat() + 2)
            - u32::from(earned == 0 && entry.heat() == 1)
    } else {
        entry.heat().saturating_sub(1)
    };
    entry.with_heat(heat).stamped(now)
}

/// How ready a page is to leave, or `None` if it may not.
pub fn staleness(entry: Entry, now: Tick) -> Option<u64> {
    let age = entry.age(now);
    (entry.is_settled() && age >= YOUNGEST_VICTIM).then(|| age >> entry.heat())
}

/// Estimates the staleness that marks out the stalest part of the cache.
pub fn threshold<'a>(tables: impl Iterator<Item = &'a PageTable>, cached: u64, now: Tick) -> u64 {
    // An odd step does not fall in with the regions' size.
    let step = (cached / SAMPLES) | 1;
    let mut skip = now.0 % step;
    let mut samples = Vec::new();
    for region in tables.flat_map(|table| table.regions.values()) {
        if skip < region.cached() {
            let cached = region.entries().iter().filter(|entry| entry.has(Entry::CACHED));
            samples.extend(
                cached.skip(skip as usize).step_by(step as usize).filter_map(|&entry| staleness(entry, now)),
            );
            skip += (region.cached() - skip).div_ceil(step) * step;
        }
        skip -= region.cached();
    }
    samples.sort_unstable_by(|a, b| b.cmp(a));
    samples.get(samples.len() / ELIGIBLE_SHARE).copied().unwrap_or(0)
}
