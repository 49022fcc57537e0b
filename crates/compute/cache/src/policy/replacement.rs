//! Chooses what to evict, with no access bits to go by.
//!
//! The only sign of a page's worth is how soon it was wanted again after its last eviction: its refault distance. That
//! sets its *reuse score*, and each point doubles how long it may stay. Scans score low, so they pass through a small
//! part of the cache and the hot pages keep the rest.

use super::Reason;
use crate::budget::Geometry;
use crate::table::{Entry, Tick};

pub trait Replacement: Send + Sync {
    /// The score of a page that comes back into the cache. Its entry was stamped when it left.
    fn score(&self, entry: Entry, now: Tick, geometry: &Geometry, reason: Reason) -> u32;

    /// How ready a cached page is to leave. The stalest go first.
    fn staleness(&self, entry: Entry, now: Tick, geometry: &Geometry) -> u64;
}

/// First in, first out.
pub struct Fifo;

impl Replacement for Fifo {
    fn score(&self, _: Entry, _: Tick, _: &Geometry, _: Reason) -> u32 {
        0
    }

    fn staleness(&self, entry: Entry, now: Tick, _: &Geometry) -> u64 {
        entry.age(now)
    }
}

pub struct ReuseScores;

/// The hottest page may stay 64 times as long as a cold one, and so may one that is no longer used.
const HIGHEST_SCORE: u32 = 6;
/// One early return may be luck.
const FASTEST_RISE: u32 = 3;

impl Replacement for ReuseScores {
    fn score(&self, entry: Entry, now: Tick, geometry: &Geometry, reason: Reason) -> u32 {
        let (score, absence) = (entry.score(), entry.age(now));
        let earned = (4 * geometry.limit / absence.max(1)).max(1).ilog2().min(HIGHEST_SCORE);
        let averaged = if earned > score { (score + earned).div_ceil(2) } else { (score + earned) / 2 };
        match reason {
            _ if !entry.has(Entry::STORED) => 0,
            Reason::Miss => averaged.min(score + FASTEST_RISE),
            Reason::Scan | Reason::Stride => 1,
        }
    }

    fn staleness(&self, entry: Entry, now: Tick, geometry: &Geometry) -> u64 {
        entry.age(now).saturating_sub(geometry.grace()) >> entry.score()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: u64 = 1 << 16;

    /// A stored page that comes back after each of `absences`.
    fn after(absences: &[u64], reason: Reason) -> Entry {
        let (mut entry, mut now) = (Entry::default().with(Entry::STORED), Tick(0));
        for absence in absences {
            now.0 += absence;
            entry =
                entry.with_score(ReuseScores.score(entry, now, &Geometry::new(LIMIT), reason)).stamped(now);
        }
        entry.with(Entry::CACHED).stamped(Tick(0))
    }

    #[test]
    fn a_page_that_keeps_coming_back_at_once_outlasts_a_scan() {
        let (hot, scanned) = (after(&[100, 100], Reason::Miss), after(&[8 * LIMIT], Reason::Scan));
        let staleness = |entry, now| ReuseScores.staleness(entry, Tick(now), &Geometry::new(LIMIT));
        assert!(staleness(hot, 4 * LIMIT) < staleness(scanned, LIMIT / 2));
    }
}
