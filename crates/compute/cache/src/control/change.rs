//! Follows the system calls that change an address space.
//!
//! From [`begin`] to [`end`], nothing is filled or evicted in the change's ranges, and faults at unknown addresses
//! wait. Pages may be edited once they have been [`include`]d and are quiet.

use std::collections::BTreeSet;
use std::ops::Range;

use sk_protocol::page::SpaceId;

use crate::cache::Cache;
use crate::footprint;
use crate::shards::Barrier;
use crate::table::{Entry, Inheritance, Origin, Page, REGION, STRIPE, overlap, region_pages, regions_of};
use crate::trace::Event;

/// Returns the ranges that must be quiet before the kernel runs the call. A space has one change at a time.
///
/// They include pages that only a fault says are mapped. It may have been reported after they were unmapped, and then
/// the kernel is free to move other pages there, which a fill would cover with zeros.
pub fn begin(cache: &Cache, id: SpaceId, mut ranges: Vec<Range<Page>>) -> Vec<Range<Page>> {
    edit(cache, id, |all| {
        let mut grown = std::mem::take(&mut space(all, id).grown);
        grown.retain(|&page| {
            let entry = all.part_at(id, page).0.table.entry(page);
            entry.has(Entry::BUSY) || !entry.has_been_cached()
        });
        ranges.extend(grown.iter().map(|&page| page..page + 1));
        space(all, id).grown = grown;
        assert!(space(all, id).change.replace(ranges.clone()).is_none(), "two changes at once");
        ranges
    })
}

/// For pages that are new to the change, as the kernel chooses addresses.
pub fn include(cache: &Cache, id: SpaceId, pages: &Range<Page>) {
    edit(cache, id, |all| space(all, id).change.get_or_insert_default().push(pages.clone()));
}

pub fn end(cache: &Cache, id: SpaceId) {
    let waiters = edit(cache, id, |all| {
        space(all, id).change = None;
        all.parts(id).flat_map(|(part, _)| part.release(|_| true)).collect::<Vec<_>>()
    });
    cache.resume(waiters);
    cache.host.progressed();
    cache.settle();
}

/// Unmapped `pages` are now private anonymous memory, of which the kernel has the `resident` ones.
pub fn mapped(cache: &Cache, id: SpaceId, pages: Range<Page>, origin: Origin, resident: &[Page]) {
    cache.host.record(id, &|| Event::Mapped(pages.clone()));
    edit(cache, id, |all| {
        space(all, id).layout.add(pages, origin, Inheritance::Copy);
        let now = cache.budget.now();
        cache.budget.advance(resident.len() as u64);
        for pages in resident.chunk_by(|a, b| a / STRIPE == b / STRIPE) {
            let (part, ledger) = all.part_at(id, pages[0]);
            part.table.update(pages, ledger, |entry| entry.with(Entry::CACHED).stamped(now));
        }
    });
    cache.settle();
}

pub fn unmapped(cache: &Cache, id: SpaceId, pages: &Range<Page>) {
    cache.host.record(id, &|| Event::Unmapped(pages.clone()));
    forget(cache, id, pages, true);
}

/// The kernel dropped `pages`, so they read as their origin again.
pub fn discarded(cache: &Cache, id: SpaceId, pages: &Range<Page>) {
    cache.host.record(id, &|| Event::Discarded(pages.clone()));
    forget(cache, id, pages, false);
}

/// `from` now starts at `to`, where nothing was mapped. The pages keep their numbers, so no data moves.
pub fn moved(cache: &Cache, id: SpaceId, from: &Range<Page>, to: Page) {
    cache.host.record(id, &|| Event::Moved(from.clone(), to));
    edit(cache, id, |all| {
        let touched = all
            .parts(id)
            .flat_map(|(part, _)| part.table.regions.range(regions_of(from)).map(|(&index, _)| index));
        for index in touched.collect::<Vec<_>>() {
            let (pages, table) =
                (overlap(&region_pages(index), from), &all.part_at(id, index * REGION).0.table);
            let (region, known) = (
                &table.regions[&index],
                table.select(&pages, |entry| entry.has(Entry::CACHED | Entry::STORED)),
            );
            let (records, whole): (Vec<_>, _) =
                (known.iter().map(|&page| region.record(page)).collect(), region.whole);
            for (page, record) in known.iter().map(|page| to + (page - from.start)).zip(records) {
                let (part, ledger) = all.part_at(id, page);
                let region = part.table.region_mut(page, ledger);
                region.restore(page, record, ledger);
                region.whole |= whole;
            }
        }
        all.parts(id).for_each(|(part, ledger)| _ = part.table.forget(from, ledger));
        space(all, id).layout.relocate(from, to);
        let grown = space(all, id).grown.iter_mut().filter(|page| from.contains(page));
        grown.for_each(|page| *page = to + (*page - from.start));
        // Pages that are still on their way out may now be missed in any shard.
        let mut outgoing: Vec<_> = all.shards.iter_mut().flat_map(|shard| shard.outgoing.drain(..)).collect();
        outgoing.retain(|unsent| !unsent.has_ended());
        outgoing.sort_by_key(|unsent| unsent.batch.as_ptr());
        outgoing.dedup_by_key(|unsent| unsent.batch.as_ptr());
        all.shards.iter_mut().for_each(|shard| shard.outgoing = outgoing.to_vec());
    });
}

pub fn set_inheritance(cache: &Cache, id: SpaceId, pages: &Range<Page>, inheritance: Inheritance) {
    edit(cache, id, |all| space(all, id).layout.set_inheritance(pages, inheritance));
}

fn forget(cache: &Cache, id: SpaceId, pages: &Range<Page>, unmaps: bool) {
    let before = cache.budget.counts().cached;
    let (extents, banks) = edit(cache, id, |all| {
        footprint::note_shrinking(cache, all, id, pages);
        let banks =
            BTreeSet::from_iter(all.parts(id).flat_map(|(part, ledger)| part.table.forget(pages, ledger)));
        space(all, id).grown.retain(|page| !unmaps || !pages.contains(page));
        let layout = &mut space(all, id).layout;
        (if unmaps { layout.remove(pages) } else { layout.within(pages) }, banks)
    });
    let freed = before.saturating_sub(cache.budget.counts().cached);
    cache.budget.immovable.update(|immovable| immovable.saturating_sub(freed));
    for bank in banks {
        extents.iter().for_each(|extent| cache.store.discard(id, extent.numbers_in(bank)));
    }
}

/// Does nothing if the space has been closed.
fn edit<T: Default>(cache: &Cache, id: SpaceId, edit: impl FnOnce(&mut Barrier) -> T) -> T {
    cache.shards.with_all(|all| if all.spaces.contains_key(&id) { edit(all) } else { T::default() })
}

fn space<'a>(all: &'a mut Barrier, id: SpaceId) -> &'a mut crate::space::AddressSpace {
    all.spaces.get_mut(&id).expect("the caller has seen it")
}
