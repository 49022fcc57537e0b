//! Gives a flushed space's table to a checkpoint, and makes a new space from one.
//!
//! Only what the memory nodes have is saved. A restored space begins with nothing cached.

use sk_protocol::page::SpaceId;

use crate::cache::Cache;
use crate::table::{Entry, Extent, Page, REGION, Stored, region_pages};

pub struct Outline {
    pub extents: Vec<Extent>,
    /// Pages that were taken for a stack's growth.
    pub grown: Vec<Page>,
}

/// The stored pages of one region, in ascending order.
pub struct StoredRegion {
    pub pages: Vec<(Page, Stored)>,
    pub is_whole: bool,
}

/// Gives nothing once the space is closing, when its table may be incomplete.
pub fn outline(cache: &Cache, id: SpaceId) -> Option<Outline> {
    cache.shards.with_space(id, |space| {
        let outline =
            Outline { extents: space.layout.extents().cloned().collect(), grown: space.grown.clone() };
        (!space.is_closing).then_some(outline)
    })?
}

/// The indexes of the regions that have stored pages.
pub fn stored_regions(cache: &Cache, id: SpaceId) -> Vec<u64> {
    let mut indexes = Vec::new();
    cache.shards.for_each(|locked| {
        let regions = locked.shard.parts.get(&id).into_iter().flat_map(|part| &part.table.regions);
        indexes.extend(regions.filter(|(_, region)| region.stored() > 0).map(|(&index, _)| index));
    });
    indexes
}

pub fn region(cache: &Cache, id: SpaceId, index: u64) -> StoredRegion {
    cache.shards.with(index * REGION, |locked| {
        let region = locked.shard.parts.get(&id).and_then(|part| part.table.region(index * REGION));
        let pages = region_pages(index).filter_map(|page| Some((page, region?.version(page)?))).collect();
        StoredRegion { pages, is_whole: region.is_some_and(|region| region.whole) }
    })
}

/// The cached pages of a region that the job would miss one by one. A region that was filled in bulk will be so again, and
/// a page that forked relatives share would be fetched for each of them.
pub fn warm_pages(cache: &Cache, id: SpaceId, index: u64) -> Vec<Page> {
    cache.shards.with(index * REGION, |locked| {
        let region = locked.shard.parts.get(&id).and_then(|part| part.table.region(index * REGION));
        let Some(region) = region.filter(|region| !region.whole) else { return Vec::new() };
        let is_warm =
            |entry: Entry| entry.is_settled() && entry.has(Entry::STORED) && !entry.has(Entry::SHARED);
        region_pages(index).filter(|&page| is_warm(region.entry(page))).collect()
    })
}

/// For a space that has no mappings yet. The extents must not overlap.
pub fn restore_outline(cache: &Cache, id: SpaceId, Outline { extents, grown }: Outline) {
    cache.shards.with_all(|all| {
        let space = all.spaces.get_mut(&id).expect("its restorer keeps it open");
        extents.into_iter().for_each(|extent| space.layout.insert(extent));
        space.grown = grown;
    });
}

/// The pages count against the job's reservation only from the next [`recount`](crate::sharing::recount). Until then
/// nobody knows which of them forked relatives share, and counting each for all could kill the job.
pub fn restore_region(cache: &Cache, id: SpaceId, index: u64, saved: &StoredRegion) {
    cache.shards.with(index * REGION, |locked| {
        let (part, ledger) = locked.shard.part(id);
        let region = part.table.region_mut(index * REGION, ledger);
        saved.pages.iter().for_each(|&(page, stored)| region.set_version(page, Some(stored), ledger));
        region.whole = saved.is_whole;
        ledger.duplicates_gained(saved.pages.len() as u64);
    });
}
