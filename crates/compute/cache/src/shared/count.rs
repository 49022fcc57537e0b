//! What the shards' records of shared objects add up to.

use std::ops::Range;

use super::copies::Copies;
use crate::cache::Cache;
use crate::table::{Entry, Page, Region, SHARED_SPACE, overlap, region_pages, regions_of};

/// The pages of `run` that are dirty, or have one of `flags`.
pub(super) fn within(cache: &Cache, copies: &Copies, run: &Range<Page>, flags: u32) -> u64 {
    let dirty = copies.dirty_from(run.start).map(|(page, _)| page).take_while(|page| run.contains(page));
    let mut count = dirty.filter(|&page| !cache.entry(SHARED_SPACE, page).has(flags)).count() as u64;
    cache.shards.for_each(|locked| {
        for (&index, region) in locked.shard.part(SHARED_SPACE).0.table.regions.range(regions_of(run)) {
            count += match overlap(&region_pages(index), run) {
                pages if pages == region_pages(index) && flags == Entry::STORED => region.stored(),
                pages if pages == region_pages(index) && flags == Entry::STORED | Entry::CACHED => {
                    region.cached() + region.evicted()
                }
                pages => pages.filter(|&page| region.entry(page).has(flags)).count() as u64,
            };
        }
    });
    count
}

pub(super) fn cached(cache: &Cache) -> u64 {
    let mut pages = 0;
    cache.shards.for_each(|locked| {
        pages += locked.shard.part(SHARED_SPACE).0.table.regions.values().map(Region::cached).sum::<u64>();
    });
    pages
}
