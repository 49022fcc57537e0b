//! How much memory one address space has besides what the kernel counts as resident.

use std::ops::Range;

use sk_protocol::page::SpaceId;

use crate::cache::Cache;
use crate::shards::Barrier;
use crate::space::Peak;
use crate::table::{ALL_PAGES, Entry, Page, PageTable, overlap, region_pages, regions_of};

/// In pages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Footprint {
    pub cached: u64,
    /// Only the memory nodes have these.
    pub evicted: u64,
    /// Those of `evicted` that forked relatives have too. It misses a region in which one of them has stored anything since.
    pub shared: u64,
    /// `evicted`, with each shared page divided among its sharers.
    pub proportional: u64,
}

impl Footprint {
    pub fn total(&self) -> u64 {
        self.cached + self.evicted
    }

    fn add(&mut self, table: &PageTable, pages: &Range<Page>) {
        for (&index, region) in table.regions.range(regions_of(pages)) {
            let part = overlap(&region_pages(index), pages);
            let (cached, evicted) = if part == region_pages(index) {
                (region.cached(), region.evicted())
            } else {
                part.map(|page| region.entry(page)).fold((0, 0), |(cached, evicted), entry| {
                    (cached + u64::from(entry.has(Entry::CACHED)), evicted + u64::from(entry.is_evicted()))
                })
            };
            let sharers = if evicted == 0 { 1 } else { region.sharers_of_digests() };
            self.cached += cached;
            self.evicted += evicted;
            self.shared += if sharers > 1 { evicted } else { 0 };
            self.proportional += evicted / sharers;
        }
    }
}

/// It takes time in proportion to the regions in `pages`. A space that has been closed has nothing.
pub fn within(cache: &Cache, id: SpaceId, pages: &Range<Page>) -> Footprint {
    let mut footprint = Footprint::default();
    cache.shards.for_each(|locked| {
        locked.shard.parts.get(&id).into_iter().for_each(|part| footprint.add(&part.table, pages))
    });
    footprint
}

/// The most pages that the space had at a time when the job had stored any. At other times, the kernel's count is right.
pub fn peak(cache: &Cache, id: SpaceId) -> u64 {
    cache.shards.with_space(id, |space| space.peak.pages).unwrap_or(0)
}

/// Call it before `pages` are forgotten. It counts the whole space only after a 256th of that may have gone, so the cost is constant for each page.
pub(crate) fn note_shrinking(cache: &Cache, all: &mut Barrier, id: SpaceId, pages: &Range<Page>) {
    if cache.budget.counts().stored == 0 {
        return;
    }
    let tables = || all.shards.iter().map(|shard| &shard.parts[&id].table);
    let leaving = tables().flat_map(|table| table.regions.range(regions_of(pages)));
    let leaving: u64 = leaving.map(|(_, region)| region.cached() + region.evicted()).sum();
    let peak = &mut all.spaces.get_mut(&id).expect("the caller has seen it").peak;
    peak.unmeasured += leaving.min(pages.end - pages.start);
    if peak.unmeasured > 2 * tables().map(|table| table.regions.len() as u64).sum::<u64>() {
        let mut whole = Footprint::default();
        tables().for_each(|table| whole.add(table, &ALL_PAGES));
        *peak = Peak { pages: peak.pages.max(whole.total()), unmeasured: 0 };
    }
}
