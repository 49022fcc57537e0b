//! Chooses what to evict, with no access bits to go by.
//!
//! The only sign of a page's worth is how soon it was wanted again after its last eviction. That sets its
//! *heat*, and each degree doubles how long it may stay. Scans leave pages cold, so they pass through a small
//! part of the cache and the hot pages keep the rest.

use super::Geometry;
use crate::table::{Entry, Page, PageTable, REGION, Tick};

/// Pages younger than this stay, so that an instruction that needs several can always get them all.
pub const YOUNGEST_VICTIM: u64 = 128;
const SAMPLES: u64 = 256;
/// The share of the cache that may be evicted at any time. A larger one makes denser, cheaper batches.
const ELIGIBLE_SHARE: usize = 8;

/// The heat of the part of a loop that is kept.
const KEPT: u32 = 4;

/// Why a page is filled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// It alone was missed.
    Miss,
    /// A scan or a walk is about to pass over it.
    Pattern,
    Gamble,
}

/// The entry of a page that comes back into the cache.
pub fn refilled(entry: Entry, page: Page, now: Tick, geometry: &Geometry, reason: Reason) -> Entry {
    let (heat, absence) = (entry.heat(), entry.age(now));
    let reason = if reason == Reason::Pattern && crate::tune("LOOP", 1) == 0 { Reason::Miss } else { reason };
    let earned = (crate::tune("EARN", 4) * geometry.limit / absence.max(1))
        .max(1)
        .ilog2()
        .min(crate::tune("HOT", 6) as u32);
    let averaged = if earned > heat { (heat + earned).div_ceil(2) } else { (heat + earned) / 2 };
    let heat = match reason {
        _ if crate::tune("HEAT", 1) == 0 => 0,
        _ if !entry.has(Entry::STORED) => crate::tune("NEW", 0) as u32,
        Reason::Gamble => {
            averaged.min(heat + crate::tune("GSTEP", 3) as u32).saturating_sub(crate::tune("GSUB", 0) as u32)
        }
        Reason::Miss => averaged.min(heat + crate::tune("STEP", 3) as u32),
        Reason::Pattern if heat > 0 && is_kept(page, absence, geometry) => {
            crate::tune("KEPT", KEPT.into()) as u32
        }
        Reason::Pattern => crate::tune("PAT", 1) as u32,
    };
    entry.with_heat(heat).stamped(now)
}

/// A loop that is larger than the cache gets no hit at all from keeping the newest pages. So from its second
/// time round a fixed choice of its regions is kept, a little fewer than would fit, and the rest pass through.
/// How long the page was away is by how much the loop exceeds the cache.
fn is_kept(page: Page, absence: u64, geometry: &Geometry) -> bool {
    let lot = (page / REGION).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 54;
    lot * (geometry.limit + 2 * absence) < 1024 * geometry.limit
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
    samples.get(samples.len() / crate::tune("ELIGIBLE", ELIGIBLE_SHARE as u64) as usize).copied().unwrap_or(0)
}
