//! Chooses what to evict, with no access bits to go by.
//!
//! The only sign of a page's worth is how soon it was wanted again after its last eviction: its refault distance. That
//! sets its *reuse score*, and each point doubles how long it may stay. Scans score low, so they pass through a small
//! part of the cache and the hot pages keep the rest.

use super::Reason;
use crate::budget::Geometry;
use crate::table::{Entry, Page, REGION, Tick};

pub trait Replacement: Send + Sync {
    /// The score of a page that comes back into the cache. Its entry was stamped when it left.
    fn score(&self, entry: Entry, page: Page, now: Tick, geometry: &Geometry, reason: Reason) -> u32;

    /// How ready a cached page is to leave. The stalest go first.
    fn staleness(&self, entry: Entry, now: Tick, geometry: &Geometry) -> u64;
}

pub struct ReuseScores;

/// The score of the part of a loop that is kept.
const KEPT: u32 = 4;

/// The hottest page may stay 64 times as long as a cold one, and so may one that is no longer used.
const HIGHEST_SCORE: u32 = 6;
/// One early return may be luck.
const FASTEST_RISE: u32 = 3;

impl Replacement for ReuseScores {
    fn score(&self, entry: Entry, page: Page, now: Tick, geometry: &Geometry, reason: Reason) -> u32 {
        let (score, absence) = (entry.score(), entry.age(now));
        let earned = (4 * geometry.limit / absence.max(1)).max(1).ilog2().min(HIGHEST_SCORE);
        let averaged = if earned > score { (score + earned).div_ceil(2) } else { (score + earned) / 2 };
        match reason {
            _ if !entry.has(Entry::STORED) => 0,
            Reason::Miss => averaged.min(score + FASTEST_RISE),
            Reason::Scan if score > 0 && is_kept(page, absence, geometry) => KEPT,
            Reason::Scan | Reason::Stride => 1,
        }
    }

    fn staleness(&self, entry: Entry, now: Tick, geometry: &Geometry) -> u64 {
        entry.age(now).saturating_sub(geometry.grace()) >> entry.score()
    }
}

/// A loop that is larger than the cache gets no hit at all from keeping the newest pages. So from its second
/// time round a fixed choice of its regions is kept, a little fewer than would fit, and the rest pass through.
/// How long the page was away is by how much the loop exceeds the cache.
fn is_kept(page: Page, absence: u64, geometry: &Geometry) -> bool {
    let lot = (page / REGION).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 54;
    lot * (geometry.limit + 2 * absence) < 1024 * geometry.limit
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
            entry = entry
                .with_score(ReuseScores.score(entry, page, now, &Geometry::new(LIMIT), reason))
                .stamped(now);
        }
        entry.with(Entry::CACHED).stamped(Tick(0))
    }

    #[test]
    fn a_page_that_keeps_coming_back_at_once_outlasts_a_scan() {
        let (hot, scanned) = (after(&[100, 100], 0, Reason::Miss), after(&[8 * LIMIT], 0, Reason::Scan));
        let staleness = |entry, now| ReuseScores.staleness(entry, Tick(now), &Geometry::new(LIMIT));
        assert!(staleness(hot, 4 * LIMIT) < staleness(scanned, LIMIT / 2));
    }

    #[test]
    fn a_loop_of_twice_the_cache_keeps_a_part_that_fits() {
        let is_kept = |region: &u64| after(&[LIMIT, LIMIT], region * REGION, Reason::Scan).score() == KEPT;
        let kept = (0..2 * LIMIT / REGION).filter(is_kept).count() as u64 * REGION;
        assert!((LIMIT / 2..LIMIT).contains(&kept), "{kept}");
    }
}
