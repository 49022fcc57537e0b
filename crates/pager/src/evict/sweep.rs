//! Walks a job's regions in address order to collect batches of victims.

use std::ops::Range;

use sk_protocol::page::SpaceId;

use super::Batch;
use super::detach::Method;
use crate::policy::Geometry;
use crate::policy::replacement::{self, YOUNGEST_VICTIM};
use crate::state::{JobState, SpaceState};
use crate::table::{Entry, Page, REGION, Region, overlap, region_pages};

/// Stores wait while a batch's whole span is write-protected, so it may cover only this many cached pages.
const MOST_BYSTANDERS: u64 = 16 * REGION;
const WIDEST_SPAN: u64 = 256 * REGION;

#[derive(Default)]
pub struct Sweep {
    /// Where the next batch is looked for.
    hand: (SpaceId, Page),
    threshold: u64,
    /// How many more pages may go before the threshold is estimated again.
    threshold_lasts: u64,
    /// Evictions in progress that would lose a store to a pinned page.
    pub careless: u32,
    pub census_under_way: bool,
    /// Where the last census stopped.
    pub census_hand: Page,
}

impl Sweep {
    /// How long a stream's page has lately stayed in the cache. Hot pages can leave it very little.
    pub fn stream_life(&self, geometry: &Geometry) -> u64 {
        match self.threshold {
            0 => geometry.soon(),
            threshold => geometry.soon().min(2 * threshold + geometry.grace()),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Aim {
    /// Make room.
    Stale,
    /// Find out whether pages that were filled ahead are in use, before the job is killed for them.
    Guessed,
    /// Find out whether one region, by its index, is in use.
    Region(SpaceId, u64),
}

pub(super) fn next_batch(state: &mut JobState, aim: Aim) -> Option<Batch> {
    let now = state.ledger.now;
    if aim == Aim::Guessed {
        let is_doubted =
            |entry: Entry| entry.has(Entry::GUESSED) && !entry.has(Entry::STORED | Entry::SHARED);
        return revolve(state, &|_, _, _| true, &|entry| entry.is_settled() && is_doubted(entry));
    }
    let may_go = |entry| replacement::staleness(entry, now, 0).is_some();
    if let Aim::Region(space, index) = aim {
        return revolve(state, &|_, place, _| place == (space, index), &may_go);
    }
    if state.roster.has_leavers {
        match revolve(state, &|state, _, region| state.roster.is_leaving(region.owner), &may_go) {
            None => state.roster.has_leavers = false,
            batch => return batch,
        }
    }
    let grace = state.geometry.grace();
    for attempt in 0..3 {
        if attempt == 2 {
            // The stalest pages are all pinned or busy.
            (state.sweep.threshold, state.sweep.threshold_lasts) = (0, 0);
        } else if attempt == 1 || state.sweep.threshold_lasts == 0 {
            let tables = state.spaces.values().map(|space| &space.table);
            state.sweep.threshold =
                replacement::threshold(tables, state.ledger.cached(), now, grace, state.roster.is_turn);
            state.sweep.threshold_lasts = state.geometry.limit / 32;
        }
        let threshold = Some(state.sweep.threshold);
        if let Some(batch) =
            revolve(state, &|_, _, _| true, &|entry| replacement::staleness(entry, now, grace) >= threshold)
        {
            state.sweep.threshold_lasts =
                state.sweep.threshold_lasts.saturating_sub(batch.pages.len() as u64);
            return Some(batch);
        }
    }
    let is_still = |space: &SpaceState| {
        space.operations.is_empty() && space.change.is_none() && space.takes_background_work()
    };
    if state.spaces.values().all(is_still) {
        state.immovable = state.ledger.cached().saturating_sub(YOUNGEST_VICTIM);
    }
    None
}

/// Says whether victims may come from a region, given its space and index.
type Scope<'a> = &'a dyn Fn(&JobState, (SpaceId, u64), &Region) -> bool;

/// Looks once round all spaces, from the hand on.
fn revolve(state: &mut JobState, scope: Scope, is_victim: &impl Fn(Entry) -> bool) -> Option<Batch> {
    let (hand_space, hand_page) = state.sweep.hand;
    let later = state
        .spaces
        .range(hand_space..)
        .map(|(&id, space)| (id, space, if id == hand_space { hand_page } else { 0 }));
    let earlier = state.spaces.range(..=hand_space).map(|(&id, space)| (id, space, 0));
    let (id, pages) = later.chain(earlier).filter(|(_, space, _)| space.takes_background_work()).find_map(
        |(id, space, from)| {
            let in_scope = |index, region: &Region| scope(state, (id, index), region);
            Some((id, collect(space, from, state.geometry.batch, &space.pins, &in_scope, is_victim)?))
        },
    )?;
    state.sweep.hand = (id, pages[pages.len() - 1] + 1);
    let method = if state.may_have_pinned_pages { Method::Move } else { Method::Protect { lift: true } };
    Some(claim(state, id, pages, method))
}

pub(super) fn next_to_flush(state: &mut JobState, id: SpaceId, from: Page) -> Option<Batch> {
    let pages =
        collect(&state.spaces[&id], from, state.geometry.batch, &[], &|_, _| true, &Entry::is_settled)?;
    Some(claim(state, id, pages, Method::Copy))
}

/// Up to `most` ascending victims in one extent, starting with the first at or after `from`.
fn collect(
    space: &SpaceState,
    from: Page,
    most: u64,
    pins: &[Range<Page>],
    in_scope: &dyn Fn(u64, &Region) -> bool,
    is_victim: &impl Fn(Entry) -> bool,
) -> Option<Vec<Page>> {
    let mut victims: Vec<Page> = Vec::new();
    let (mut end, mut bystanders) = (Page::MAX, 0);
    for (&index, region) in
        space.table.regions.range(from / REGION..).filter(|(_, region)| region.cached() > 0)
    {
        let pages = overlap(&region_pages(index), &(from..end));
        bystanders += if victims.is_empty() { 0 } else { region.cached() };
        if pages.is_empty() || bystanders > MOST_BYSTANDERS {
            break;
        }
        if !in_scope(index, region)
            || !space.may_protect(&(victims.first().copied().unwrap_or(pages.start)..pages.end))
        {
            if victims.is_empty() { continue } else { break }
        }
        let pins: Vec<_> = pins.iter().filter(|pin| !overlap(pin, &pages).is_empty()).collect();
        if region.whole
            && pins.is_empty()
            && most == REGION
            && pages == region_pages(index)
            && is_one_extent(space, &pages)
        {
            // It goes alone, when its typical page is due.
            let is_due =
                region.typical().is_some_and(is_victim) && space.operations_on(&pages).next().is_none();
            match (is_due, victims.is_empty()) {
                (true, true) => return Some(pages.filter(|&page| region.entry(page).is_settled()).collect()),
                (true, false) => break,
                (false, _) => continue,
            }
        }
        let is_free = |page: &Page| pages.contains(page) && !pins.iter().any(|pin| pin.contains(page));
        let cached = region.cached_places().map(|place| index * REGION + place);
        for page in cached.filter(|page| is_victim(region.entry(*page)) && is_free(page)) {
            if victims.is_empty() {
                end = space
                    .table
                    .layout
                    .at(page)
                    .expect("a cached page is mapped")
                    .pages
                    .end
                    .min(page + WIDEST_SPAN);
                // The whole span is write-protected, which would fail an exiting thread's store to a pinned word.
                end =
                    space.pins.iter().map(|pin| pin.start).filter(|&start| start > page).fold(end, Page::min);
            }
            if page >= end || victims.len() as u64 == most {
                return Some(victims);
            }
            victims.push(page);
        }
    }
    (!victims.is_empty()).then_some(victims)
}

fn is_one_extent(space: &SpaceState, pages: &Range<Page>) -> bool {
    space.table.layout.at(pages.start).is_some_and(|extent| pages.end <= extent.pages.end)
}

fn claim(state: &mut JobState, id: SpaceId, pages: Vec<Page>, mut method: Method) -> Batch {
    state.leaving += pages.len() as u64;
    state.sweep.careless += u32::from(method.is_careless());
    let (space, ledger) = state.space(id);
    let span = pages[0]..pages[pages.len() - 1] + 1;
    space.table.update(&pages, ledger, |entry| entry.with(Entry::BUSY));
    if let Method::Protect { lift } = &mut method {
        let has_bystanders = span.end - span.start > pages.len() as u64;
        let mut regions = space.table.regions.range(crate::table::regions_of(&span));
        *lift = has_bystanders && !regions.any(|(_, region)| region.has_shared_pages());
    }
    let extent = space.table.layout.at(span.start).expect("a cached page is mapped").part(span.clone());
    Batch { process: space.process.clone(), operation: space.begin(span, true), extent, pages, method }
}
