//! Which memory is whose. A region belongs to the thread that last faulted in it.

use rand::seq::IteratorRandom;
use sk_protocol::page::SpaceId;

use crate::policy::load::{Footprint, Occupancy};
use crate::state::JobState;
use crate::table::{Entry, Page, Region, overlap};

/// What to fill at a miss of a runner that is moving in: all that is stored in the batch around `page`.
pub fn move_in(state: &mut JobState, id: SpaceId, page: Page) -> Vec<Page> {
    let table = &state.spaces[&id].table;
    let mapping = &table.layout.at(page).expect("the page is mapped").pages;
    let window = overlap(&state.geometry.batch_around(page), mapping);
    let pages = table.select(&window, |entry| entry.has(Entry::STORED) && !entry.has(Entry::CACHED));
    state.roster.moved_in(pages.len() as u64);
    pages
}

pub(super) fn occupancy(state: &JobState) -> Occupancy {
    let theirs = regions(state).filter(|(_, region)| state.roster.is_runner(region.owner));
    Occupancy { runners: theirs.map(|(_, region)| region.cached()).sum(), limit: state.geometry.limit }
}

pub(super) fn footprint(state: &JobState, thread: u32) -> Footprint {
    let pages = |region: &Region| region.cached().max(region.stored());
    let mut footprint = Footprint::default();
    for regions in state.spaces.values().map(|space| space.table.regions.values()) {
        let own: u64 = regions.clone().filter(|region| region.owner == thread).map(pages).sum();
        if own > 0 {
            footprint = Footprint { own, process: regions.map(pages).sum() };
        }
    }
    footprint
}

/// The space and index of a region that one of `threads` has in the cache.
pub(super) fn any_region_of(state: &JobState, threads: &[u32]) -> Option<(SpaceId, u64)> {
    let theirs = regions(state).filter(|(_, region)| region.cached() > 0 && threads.contains(&region.owner));
    theirs.map(|(place, _)| place).choose(&mut rand::rng())
}

fn regions(state: &JobState) -> impl Iterator<Item = ((SpaceId, u64), &Region)> {
    state.spaces.iter().flat_map(|(&id, space)| {
        space.table.regions.iter().map(move |(&index, region)| ((id, index), region))
    })
}
