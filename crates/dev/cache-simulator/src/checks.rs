//! The promises that are about a whole job. The models check each load, install, eviction and fetch as it happens.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use sk_cache::table::{Counts, Entry, PAGE, Page, REGION};
use sk_protocol::page::{PageNumber, SpaceId};

use crate::page_cache::PageCache;
use crate::tasks;
use crate::world::World;

pub fn is_within_limit(world: &World) {
    let shared = match world.page_cache.get() {
        // Pinned shared pages may go over, and so may what is evicted while they are.
        Some(_) if world.scenario.has_transfers => return,
        page_cache => page_cache.map_or(0, PageCache::used),
    };
    let (used, limit) = (world.kernel.get().used() + shared, world.scenario.limit);
    let buffers = world.cache.budget().local_pages() + world.cache.budget().discount()
        - world.cache.budget().counts().cached;
    assert!(
        used + buffers <= limit,
        "the job has {used} pages and {buffers} of buffers in a cache of {limit}"
    );
}

/// Compares records with the kernel's pages, which shows a mistake without waiting for the store that it would lose.
pub fn audit(world: &World) {
    while !world.is_over() {
        tasks::sleep(200);
        if sk_cache::control::fork::has_server(&world.cache) {
            tasks::count("audits beside a fork server");
        }
        let ids: Vec<SpaceId> = world.spaces.get().keys().copied().collect();
        for id in ids {
            let Some(_no_change) = world.cache.begin_reading(id) else { continue };
            let pages = std::mem::take(&mut world.kernel.get().space(id).unprotected);
            let is_protected =
                |page: &Page| world.kernel.get().space(id).pages.get(page).map(|it| it.is_protected);
            let suspects: Vec<Page> =
                pages.into_iter().filter(|page| is_protected(page) == Some(false)).collect();
            // The last to come in is the likeliest to have raced with the lifting.
            let newest =
                suspects.iter().copied().max_by_key(|page| world.kernel.get().space(id).pages[page].filled);
            let others = suspects.iter().copied().filter(|_| tasks::one_in(64));
            newest.into_iter().chain(others).for_each(|page| agrees_with_record(world, id, page));
        }
    }
}

fn agrees_with_record(world: &World, id: SpaceId, page: Page) {
    let entry = world.cache.entry(id, page);
    let mapped = world.kernel.get().space(id).pages[&page].clone();
    if !entry.has(Entry::BUSY) {
        assert_eq!(entry.has(Entry::CACHED), mapped.is_present(), "the record of page {page} is wrong");
        assert!(
            mapped.is_protected || !entry.has(Entry::PROTECTED),
            "a store to page {page} would go unseen"
        );
    }
}

/// A job may be killed for its size only if all that it maps, with two pages for each region's records, is too much.
pub fn note_size(world: &World) {
    let mut size = 0;
    for space in world.kernel.get().spaces.values() {
        let regions: BTreeSet<u64> = space.pages.keys().map(|page| page / REGION).collect();
        size += (space.pages.len() + 2 * regions.len()) as u64;
    }
    world.host.may_be_outgrown.fetch_or(size > world.scenario.reservation, Relaxed);
}

/// After a flush the memory nodes alone have a space's contents, and nothing else of it.
pub fn is_stored(world: &World, id: SpaceId) {
    let (nodes, mut kernel) = (world.nodes.get(), world.kernel.get());
    if nodes.is_lost || world.is_killed() {
        return;
    }
    tasks::count("flushes");
    let (mut stored, mut unseen) = (nodes.pages_of(id), kernel.space(id).pages.clone());
    let mut numbers = BTreeSet::new();
    for mapping in nodes.layout(id) {
        for (page, number) in (mapping.address / PAGE..).zip(mapping.first.0..).take(mapping.pages as usize) {
            assert!(numbers.insert(number), "two pages have number {number}");
            // A late report of a fault on a page that has been unmapped is taken for a stack's growth.
            let Some(mapped) = unseen.remove(&page) else { continue };
            let value = stored.remove(&PageNumber(number)).unwrap_or(mapped.origin);
            assert_eq!(value, mapped.latest, "page {page} of {id:?} is wrong on the memory nodes");
        }
    }
    assert_eq!(unseen.keys().next(), None, "a page is missing from the layout");
    assert_eq!(stored.keys().next(), None, "the memory nodes keep a page that has been unmapped");
}

/// When every process has exited, nothing is left and nothing is charged. `room` is what there was at first.
pub fn books_balance(world: &World, room: i64) {
    let budget = world.cache.budget();
    world.nodes.get().unsent.clear();
    budget.set_limit(world.scenario.limit);
    world.cache.free_idle_buffers();
    assert_eq!(budget.counts(), Counts::default());
    assert_eq!((budget.local_pages(), budget.room(), world.kernel.get().used()), (0, room, 0));
    assert!(world.nodes.get().is_empty(), "the memory nodes keep pages of a space that is gone");
}
