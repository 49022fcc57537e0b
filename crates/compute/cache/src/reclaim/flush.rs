//! Writes changed pages back, and leaves them cached.
//!
//! Forked processes may share a page that has changed since it was stored. Once one of them has written it back, the job has
//! two stored versions of it, until the last has done so too. Both count against its reservation, here and on the memory
//! nodes. So a flush goes through page numbers, which relatives have in common, and takes each region of those in all
//! processes before it begins the next.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;

use sk_protocol::page::SpaceId;

use super::{Reclaimer, evict, land_forgotten, victims};
use crate::cache::Cache;
use crate::table::{Page, REGION, SHARED_SPACE, Tick, region_pages, regions_of};

/// A job that forks without end must not keep a flush in one region.
const ROUNDS_MAX: usize = 3;

/// How far a flush has come.
pub enum Flushed {
    /// Call again from this page.
    Until(Page),
    /// The same, but some pages before this one could not be read, so the memory nodes may have older versions of them.
    Skipped(Page),
    /// Call again with the same, once the cache has progressed.
    Blocked,
    All,
}

/// The regions of page numbers in which any process has cached pages, in ascending order.
pub fn regions_to_flush(cache: &Cache) -> Vec<u64> {
    let mut numbered = BTreeSet::new();
    cache.shards.for_each(|locked| {
        for (id, part) in locked.shard.parts.iter().filter(|(id, _)| **id != SHARED_SPACE) {
            for (&index, _) in part.table.regions.iter().filter(|(_, region)| region.cached() > 0) {
                for extent in locked.spaces[id].layout.within(&region_pages(index)) {
                    numbered.extend(regions_of(&(extent.numbers().start.0..extent.numbers().end.0)));
                }
            }
        }
    });
    numbered.into_iter().collect()
}

impl Reclaimer {
    /// Calls `flush` for each range of pages that a process has under the numbers of this region.
    pub fn flush_region(&self, cache: &Cache, numbered: u64, mut flush: impl FnMut(SpaceId, Range<Page>)) {
        self.regions_in_flush.fetch_add(1, SeqCst);
        // A child that is forked meanwhile may inherit the old versions, so the later rounds are for such children.
        let mut done = BTreeSet::from([SHARED_SPACE]);
        for _ in 0..ROUNDS_MAX {
            let mut parts = Vec::new();
            cache.shards.with(0, |locked| {
                for (&id, space) in locked.spaces.iter().filter(|(id, _)| !done.contains(id)) {
                    parts.extend(space.layout.pages_numbered(&region_pages(numbered)).map(|it| (id, it)));
                }
            });
            if parts.is_empty() {
                break;
            }
            for (id, pages) in parts {
                done.insert(id);
                flush(id, pages);
            }
        }
        self.regions_in_flush.fetch_sub(1, SeqCst);
    }

    /// How many old versions may be counted only because a flush has yet to reach the other processes that have them.
    pub(super) fn pages_in_flush(&self) -> u64 {
        self.regions_in_flush.load(SeqCst) * REGION
    }

    /// Writes back the first of these pages that have changed. If they reach to `Page::MAX`, it ends with the space's layout.
    pub fn flush(&self, cache: &Cache, id: SpaceId, pages: Range<Page>) -> Flushed {
        if cache.host.is_killed() || land_forgotten(cache, Tick(u64::MAX)) {
            return if cache.host.is_killed() { Flushed::All } else { Flushed::Until(pages.start) };
        }
        let Some(buffer) = cache.eviction_buffers.take(cache.budget.geometry().batch, 0) else {
            return Flushed::Blocked;
        };
        match victims::next_to_flush(cache, id, pages) {
            Ok(batch) => {
                let end = batch.parts[0].protection.pages.end;
                if evict::run(cache, batch, Some(buffer)) {
                    Flushed::Until(end)
                } else {
                    Flushed::Skipped(end)
                }
            }
            Err(flushed) => flushed.map_or(Flushed::Blocked, |()| Flushed::All),
        }
    }
}
