//! Keeps the cache in step with what happens to an address space: its birth, layout changes, forks, pins and end.
//!
//! These take the barrier. None waits: each stops new operations from starting, and its caller then asks
//! [`is_quiet`] until the old ones have ended.

pub mod change;
pub mod fork;
pub mod saved;

use std::ops::Range;
use std::sync::Arc;

use sk_protocol::page::SpaceId;

use crate::cache::Cache;
use crate::install;
use crate::shard::Part;
use crate::space::{AddressSpace, Space};
use crate::table::{ALL_PAGES, Layout, Page};
use crate::trace::Event;

/// Starts paging an address space. It has no mappings until a change adds them.
pub fn adopt(cache: &Cache, space: Arc<Space>) {
    cache.host.record(space.id, &|| Event::Adopted);
    cache.shards.with_all(|all| {
        all.shards.iter_mut().for_each(|shard| _ = shard.parts.insert(space.id, Part::default()));
        let layout = Layout::of(space.id);
        all.spaces.insert(space.id, AddressSpace::new(space, layout, true));
    });
    cache.settle();
}

/// A forked child has got its agent.
pub fn attach(cache: &Cache, id: SpaceId) {
    cache.shards.with_all(|all| all.spaces.get_mut(&id).map(|space| space.is_attached = true));
    cache.settle();
}

/// Whether no operation overlaps `ranges`. It lands what is parked there.
pub fn is_quiet(cache: &Cache, id: SpaceId, ranges: &[Range<Page>]) -> bool {
    loop {
        let (mut is_quiet, mut parked) = (true, Vec::new());
        cache.shards.for_each(|locked| {
            let Some(part) = locked.shard.parts.get_mut(&id) else { return };
            for pages in ranges {
                parked.extend(
                    std::iter::from_fn(|| part.unpark(pages))
                        .map(|it| (locked.spaces[&id].handle.clone(), it)),
                );
                is_quiet &= part.is_quiet(pages);
            }
        });
        if parked.is_empty() {
            return is_quiet;
        }
        parked.iter().for_each(|(space, parked)| cache.resume(install::land(cache, space, *parked)));
    }
}

/// Whether somebody may still peek at it. New readers are refused from when a change or its closing begins.
pub fn is_being_read(space: &Space) -> bool {
    space.is_being_read()
}

/// Whether any of its pages has a version on the memory nodes, or on its way there.
pub fn has_stored_pages(cache: &Cache, id: SpaceId) -> bool {
    let mut has_any = false;
    cache.shards.for_each(|locked| {
        has_any |= locked
            .shard
            .parts
            .get(&id)
            .is_some_and(|part| part.table.regions.values().any(|it| it.stored() > 0));
    });
    has_any
}

/// The parts of `pages` that it pages. They include what stacks have grown into, which takes no call.
pub fn paged_within(cache: &Cache, id: SpaceId, pages: &Range<Page>) -> Vec<Range<Page>> {
    let extents = cache.shards.with_space(id, |space| space.layout.within(pages));
    extents.into_iter().flatten().map(|extent| extent.pages).collect()
}

/// Stops evictions from `pages`, which holds once it is not [`is_being_protected`]. It fetches nothing.
pub fn pin(cache: &Cache, id: SpaceId, pages: &Range<Page>) {
    cache.shards.with_all(|all| {
        let Some(space) = all.spaces.get_mut(&id) else { return };
        cache.budget.pinned.replace(0, if space.pins.contains(pages) { 0 } else { pages.end - pages.start });
        space.pins.push(pages.clone());
    });
    cache.budget.record_peaks();
    if cache.is_short_of_room() {
        // A pinned word does not wait for room, and its first fault may have come before the pin.
        cache.resume(cache.stop_waiting_for_room(id, pages));
    }
}

pub fn is_being_protected(cache: &Cache, id: SpaceId, pages: &Range<Page>) -> bool {
    let mut is_any = false;
    cache.shards.for_each(|locked| {
        is_any |= locked.shard.parts.get(&id).is_some_and(|part| part.is_being_protected(pages))
    });
    is_any
}

pub fn unpin(cache: &Cache, id: SpaceId, pages: &Range<Page>) {
    let length = pages.end - pages.start;
    cache.shards.with_all(|all| {
        let Some(space) = all.spaces.get_mut(&id) else { return };
        space.pins.swap_remove(space.pins.iter().position(|pin| pin == pages).expect("it was pinned"));
        cache.budget.pinned.replace(if space.pins.contains(pages) { 0 } else { length }, 0);
    });
    cache.budget.immovable.update(|immovable| immovable.saturating_sub(length));
    cache.settle();
}

/// Call it once the job has been killed. No more room will be made, and no signal ends the supervisor's wait for a page
/// that it has pinned. So that has to fault again, and be refused.
pub fn wake_pinned(cache: &Cache) {
    let of = |space: &AddressSpace| {
        space.pins.iter().map(|pin| (space.handle.clone(), pin.clone())).collect::<Vec<_>>()
    };
    let pins: Vec<_> = cache.shards.with(0, |locked| locked.spaces.values().flat_map(of).collect());
    pins.iter().for_each(|(space, pages)| space.process.wake(pages));
}

/// Says whether the space exists. No thread may run in it any more.
pub fn begin_closing(cache: &Cache, id: SpaceId) -> bool {
    cache.shards.with_all(|all| all.spaces.get_mut(&id).map(|space| space.is_closing = true)).is_some()
}

/// Forgets a space that is quiet, here and on the memory nodes.
pub fn close(cache: &Cache, id: SpaceId) {
    let mut freed = 0;
    // Its layout may have the last descriptor of a shared file. Closing that waits for write-backs, which need the shards.
    let Some(AddressSpace { mut pins, .. }) = cache.shards.with_all(|all| {
        crate::fork_server::note_end(all, id);
        let space = all.spaces.remove(&id)?;
        for shard in &mut all.shards {
            let before = shard.ledger.counts().cached;
            shard.parts.remove(&id).expect("every shard has every space").table.release(&mut shard.ledger);
            freed += before - shard.ledger.counts().cached;
        }
        Some(space)
    }) else {
        return;
    };
    pins.sort_by_key(|pin| (pin.start, pin.end));
    pins.dedup();
    let pinned = pins.iter().map(|pin| pin.end - pin.start).sum();
    cache.budget.pinned.replace(pinned, 0);
    // To start again from nothing would have every other process lose all its pages before any could go on.
    cache.budget.immovable.update(|immovable| immovable.saturating_sub(freed.max(pinned)));
    cache.stop_waiting_for_room(id, &ALL_PAGES);
    // Nobody recounts for a lone process, whose pages may still pass for copies of this one's at other addresses.
    if cache.budget.spaces.get() == 1 && cache.budget.counts().duplicates > 0 {
        crate::sharing::recount(cache);
    }
    cache.store.drop_space(id);
    cache.host.record(id, &|| Event::Closed);
    cache.host.progressed();
    cache.settle();
}
