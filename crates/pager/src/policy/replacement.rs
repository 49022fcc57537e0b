//! Chooses what to evict, with no access bits to go by.
//!
//! The only sign of a page's worth is how soon it was wanted again after its last eviction. That sets its
//! *heat*, and each degree doubles how long it may stay. Scans leave pages cold, so they pass through a small
//! part of the cache and the hot pages keep the rest.

use super::Geometry;
use crate::table::{Entry, Page, PageTable, REGION, Tick};

/// Pages younger than this stay, so that an instruction that needs several can always get them all.
pub const YOUNGEST_VICTIM: u64 = 128;
/// The staleness of a page whose next use has been foreseen. It goes only if nothing else can.
const AWAITED: u64 = 0;
const SAMPLES: u64 = 256;
/// The share of the cache that may be evicted at any time. A larger one makes denser, cheaper batches.
const ELIGIBLE_SHARE: usize = 4;
/// Runners only just fit, so every early victim is missed.
const ELIGIBLE_SHARE_IN_A_TURN: usize = 8;

/// The heat of the part of a loop that is kept.
const KEPT: u32 = 4;

/// The hottest page may stay 64 times as long as a cold one, and so may one that is no longer used.
const MOST_HEAT: u32 = 6;
/// One early return may be luck.
const FASTEST_WARMING: u32 = 3;

/// Why a page is filled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// It was missed, or came along with a neighbour that was.
    Miss,
    /// A scan is about to pass over it.
    Pattern,
    /// A walk down a column is. The next few columns share the page, so keeping others instead would not pay.
    Stride,
}

/// The entry of a page that comes back into the cache.
pub fn refilled(entry: Entry, page: Page, now: Tick, geometry: &Geometry, reason: Reason) -> Entry {
    if entry.is_awaited(now) {
        return entry;
    }
    let (heat, absence) = (entry.heat(), entry.age(now));
    let earned = (4 * geometry.limit / absence.max(1)).max(1).ilog2().min(MOST_HEAT);
    let averaged = if earned > heat { (heat + earned).div_ceil(2) } else { (heat + earned) / 2 };
    let heat = match reason {
        _ if !entry.has(Entry::STORED) => 0,
        Reason::Miss => averaged.min(heat + FASTEST_WARMING),
        Reason::Pattern if heat > 0 && is_kept(page, absence, geometry) => KEPT,
        Reason::Pattern | Reason::Stride => 1,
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
pub fn staleness(entry: Entry, now: Tick, grace: u64) -> Option<u64> {
    let age = entry.age(now);
    match entry.is_settled() {
        true if entry.is_awaited(now) => Some(AWAITED),
        true if age >= YOUNGEST_VICTIM => Some(AWAITED + 1 + (age.saturating_sub(grace) >> entry.heat())),
        _ => None,
    }
}

/// What a sample of the cache shows.
#[derive(Clone, Copy, Default)]
pub struct Survey {
    /// The staleness that marks out the stalest part.
    pub threshold: u64,
    /// The share that is kept for uses that are known to be coming.
    pub awaited: f32,
}

pub fn survey<'a>(
    tables: impl Iterator<Item = &'a PageTable>,
    cached: u64,
    now: Tick,
    grace: u64,
    is_turn: bool,
) -> Survey {
    // An odd step does not fall in with the regions' size.
    let step = (cached / SAMPLES) | 1;
    let mut skip = now.0 % step;
    let mut samples = Vec::new();
    for region in tables.flat_map(|table| table.regions.values()) {
        if skip < region.cached() {
            let sampled = region.cached_places().skip(skip as usize).step_by(step as usize);
            samples.extend(sampled.filter_map(|place| staleness(region.entry(place), now, grace)));
            skip += (region.cached() - skip).div_ceil(step) * step;
        }
        skip -= region.cached();
    }
    samples.sort_unstable_by(|a, b| b.cmp(a));
    let share = if is_turn { ELIGIBLE_SHARE_IN_A_TURN } else { ELIGIBLE_SHARE };
    let others = samples.partition_point(|&staleness| staleness > AWAITED);
    Survey {
        threshold: samples.get((samples.len() / share).min(others / 2)).copied().unwrap_or(0),
        awaited: (samples.len() - others) as f32 / samples.len().max(1) as f32,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: u64 = 1 << 16;

    /// A stored page that comes back after each of `absences`.
    fn after(absences: &[u64], page: Page, reason: Reason) -> Entry {
        let (mut entry, mut now) = (Entry::default().with(Entry::STORED), Tick(0));
        for absence in absences {
            now.0 += absence;
            entry = refilled(entry, page, now, &Geometry::new(LIMIT), reason);
        }
        entry.with(Entry::CACHED).stamped(Tick(0))
    }

    #[test]
    fn a_page_that_keeps_coming_back_at_once_outlasts_a_scan() {
        let (hot, scanned) = (after(&[100, 100], 0, Reason::Miss), after(&[8 * LIMIT], 0, Reason::Pattern));
        assert!(staleness(hot, Tick(4 * LIMIT), 0) < staleness(scanned, Tick(LIMIT / 2), 0));
    }

    #[test]
    fn a_page_whose_use_is_foreseen_goes_last_but_can_go() {
        let (now, hot) = (Tick(LIMIT), after(&[100, 100], 0, Reason::Miss));
        let awaited = Entry::default().with(Entry::CACHED).stamped(Tick(2 * LIMIT));
        assert!(staleness(awaited, now, 0) < staleness(hot.stamped(Tick(LIMIT - 256)), now, 0));
        assert!(staleness(awaited, now, 0).is_some());
        assert!(staleness(awaited, Tick(3 * LIMIT), 0) > staleness(hot, Tick(3 * LIMIT), 0));
    }

    #[test]
    fn a_loop_of_twice_the_cache_keeps_a_part_that_fits() {
        let is_kept = |region: &u64| after(&[LIMIT, LIMIT], region * REGION, Reason::Pattern).heat() == KEPT;
        let kept = (0..2 * LIMIT / REGION).filter(is_kept).count() as u64 * REGION;
        assert!((LIMIT / 2..LIMIT).contains(&kept), "{kept}");
    }
}
