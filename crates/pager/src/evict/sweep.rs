//! Walks a job's regions in address order to collect batches of victims.

use sk_protocol::page::SpaceId;

use super::Batch;
use super::detach::Method;
use super::victims::Search;
use crate::policy::Geometry;
use crate::policy::replacement::{self, Survey, YOUNGEST_VICTIM};
use crate::state::{JobState, SpaceState};
use crate::table::{Entry, Page, Region};

#[derive(Default)]
pub struct Sweep {
    /// Where the next batch is looked for.
    hand: (SpaceId, Page),
    pub survey: Survey,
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
        match self.survey.threshold {
            0 | 1 => geometry.soon(),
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
    let batch = stalest(state);
    let is_still = |space: &SpaceState| {
        space.operations.is_empty() && space.change.is_none() && space.takes_background_work()
    };
    if batch.is_none() && state.spaces.values().all(is_still) {
        if count_young(state) > 2 * (YOUNGEST_VICTIM + state.geometry.batch) {
            // Scouts stamp pages without moving the clock. Those must not pass for pinned, or the cache would grow.
            state.ledger.now.0 += 2 * YOUNGEST_VICTIM;
            return next_batch(state, aim);
        }
        state.immovable = state.ledger.cached().saturating_sub(YOUNGEST_VICTIM);
    }
    batch
}

/// The pages that may not leave only because they have just been stamped.
fn count_young(state: &JobState) -> u64 {
    let is_young =
        |entry: &&Entry| entry.is_settled() && replacement::staleness(**entry, state.ledger.now, 0).is_none();
    let regions = state.spaces.values().flat_map(|space| space.table.regions.values());
    regions.filter(|region| region.cached() > 0).flat_map(|region| region.entries()).filter(is_young).count()
        as u64
}

/// Tries the last survey's threshold, then a new one's, and then none at all.
fn stalest(state: &mut JobState) -> Option<Batch> {
    let (now, grace) = (state.ledger.now, state.geometry.grace());
    for attempt in 0..3 {
        if attempt == 2 {
            // The stalest pages are all pinned or busy.
            (state.sweep.survey.threshold, state.sweep.threshold_lasts) = (0, 0);
        } else if attempt == 1 || state.sweep.threshold_lasts == 0 {
            let tables = state.spaces.values().map(|space| &space.table);
            state.sweep.survey =
                replacement::survey(tables, state.ledger.cached(), now, grace, state.roster.is_turn);
            state.sweep.threshold_lasts = state.geometry.limit / 32;
        }
        let threshold = Some(state.sweep.survey.threshold);
        if let Some(batch) =
            revolve(state, &|_, _, _| true, &|entry| replacement::staleness(entry, now, grace) >= threshold)
        {
            state.sweep.threshold_lasts =
                state.sweep.threshold_lasts.saturating_sub(batch.pages.len() as u64);
            return Some(batch);
        }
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
            let in_scope = &|index, region: &Region| scope(state, (id, index), region);
            let search = Search { space, most: state.geometry.batch, pins: &space.pins, in_scope, is_victim };
            Some((id, search.collect(from)?))
        },
    )?;
    state.sweep.hand = (id, pages[pages.len() - 1] + 1);
    let method = if state.may_have_pinned_pages { Method::Move } else { Method::Protect { lift: true } };
    Some(claim(state, id, pages, method))
}

pub(super) fn next_to_flush(state: &mut JobState, id: SpaceId, from: Page) -> Option<Batch> {
    let (space, most) = (&state.spaces[&id], state.geometry.batch);
    let pages = Search { space, most, pins: &[], in_scope: &|_, _| true, is_victim: &Entry::is_settled }
        .collect(from)?;
    Some(claim(state, id, pages, Method::Copy))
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
