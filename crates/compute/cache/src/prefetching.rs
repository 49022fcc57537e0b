//! Claims pages and room for a prefetch, for which no thread waits.

use std::ops::Range;

use sk_protocol::page::SpaceId;

use crate::cache::{Cache, Prefetch};
use crate::chunk::CHUNK_PAGES;
use crate::fill::Fill;
use crate::policy::Reason;
use crate::table::{Entry, Origin, Page, REGION, Region, STRIPE};

/// There is no room for a prefetch, or no buffer.
pub struct NoRoom;

/// Claims what is still absent of a window, if that leaves room for faults.
pub fn claim_window(cache: &Cache, id: SpaceId, window: &Range<Page>) -> Result<Option<Fill>, NoRoom> {
    let batch = cache.budget.geometry().batch;
    cache.shards.with(window.start, |locked| {
        let Some(space) = locked.spaces.get(&id).filter(|space| space.takes_background_work()) else {
            return Ok(None);
        };
        let extent = space.layout.at(window.start).filter(|extent| window.end <= extent.pages.end);
        // The cache may have shrunk since the advice was given.
        let Some(extent) =
            extent.filter(|_| window.end - window.start <= batch && !space.is_changing(window))
        else {
            return Ok(None);
        };
        let part = locked.shard.part(id).0;
        let region = part.table.region(window.start);
        let mut pages: Vec<Page> = window
            .clone()
            .filter(|&page| region.is_none_or(|it| !it.entry(page).has(Entry::CACHED)))
            .collect();
        let Some(&first) = pages.first() else { return Ok(None) };
        Fill::keep_compatible(&mut pages, first, extent, part);
        let (count, loads) = (pages.len() as u64, Fill::would_load(&pages, extent, part));
        if !loads && !cache.budget.may_grow_on_a_guess() {
            return Ok(None);
        }
        let mut fill = Fill::new(space, true);
        if pages.len() > CHUNK_PAGES && Fill::would_read_file(first, extent, part) {
            fill.file_buffer = Some(Box::new(cache.fill_buffers.take(count, count + batch).ok_or(NoRoom)?));
        }
        if !locked.take_room(count, batch) {
            return Err(NoRoom);
        }
        fill.claim(cache, locked, &pages, |_| Reason::Scan);
        locked.shard.traffic.fetched_pages += fill.wanted.len() as u64;
        Ok(Some(fill))
    })
}

/// Those of the ascending `pages` that are not cached.
pub fn absent(cache: &Cache, id: SpaceId, pages: &[Page]) -> Vec<Page> {
    let mut absent = Vec::with_capacity(pages.len());
    for stripe in pages.chunk_by(|a, b| a / STRIPE == b / STRIPE) {
        cache.shards.peek(stripe[0], |_, shard| {
            let Some(part) = shard.parts.get(&id) else { return };
            for pages in stripe.chunk_by(|a, b| a / REGION == b / REGION) {
                let cached = part.table.region(pages[0]).map(Region::cached_places).unwrap_or_default();
                absent.extend(pages.iter().filter(|&&page| !cached.has(page)));
            }
        });
    }
    absent
}

/// Claims those of a few pages that are still absent.
pub fn claim_scattered(
    cache: &Cache,
    id: SpaceId,
    pages: &[Page],
    reason: Reason,
) -> Result<Option<Fill>, NoRoom> {
    if cache.budget.room() < 2 * pages.len() as i64 {
        return Err(NoRoom);
    }
    let mut pages = pages[..pages.len().min(Prefetch::MOST_SCATTERED)].to_vec();
    pages.sort_unstable();
    pages.dedup();
    let (mut fill, may_grow) = (None::<Fill>, cache.budget.may_grow_on_a_guess());
    let mut left = Vec::new();
    for stripe in pages.chunk_by(|a, b| a / STRIPE == b / STRIPE) {
        cache.shards.with(stripe[0], |locked| {
            let Some(space) = locked.spaces.get(&id).filter(|space| space.takes_background_work()) else {
                return;
            };
            let table = &locked.shard.part(id).0.table;
            let is_wanted = |&page: &Page| {
                let is_zeros =
                    || matches!(space.layout.at(page).map(|extent| &extent.origin), Some(Origin::Zero));
                let entry = table.entry(page);
                (entry.has(Entry::STORED) || (may_grow && is_zeros()))
                    && !entry.has(Entry::CACHED)
                    && !space.is_changing(&(page..page + 1))
            };
            let wanted: Vec<Page> = stripe.iter().copied().filter(is_wanted).collect();
            if !wanted.is_empty() && !locked.take_room(wanted.len() as u64, 0) {
                left.extend(wanted);
            } else if !wanted.is_empty() {
                let fill = fill.get_or_insert_with(|| Fill::new(space, true));
                let before = fill.wanted.len();
                fill.claim_each(cache, locked, &wanted, reason);
                locked.shard.traffic.fetched_pages += (fill.wanted.len() - before) as u64;
            }
        });
    }
    // Other lanes have taken the room since it was looked at. The thread would miss these pages one by one.
    if !left.is_empty() {
        fill.as_ref().ok_or(NoRoom)?;
        cache.defer_prefetch(Prefetch::Scattered(id, left));
    }
    Ok(fill)
}
