//! Decides what a fault needs, under the job's lock.

use std::ops::Range;
use std::sync::Arc;

use sk_protocol::page::SpaceId;

use super::claim::{Fill, claim, needs_buffer};
use super::staging::Parked;
use super::{SMALL_FILL, unprotect};
use crate::policy::readahead::{Guess, Miss, Readahead};
use crate::policy::replacement::Reason;
use crate::process::Process;
use crate::state::{ForkState, JobState, Operation, Waiter};
use crate::table::{Entry, Inheritance, Origin, Page, REGION};
use crate::turns::{self, Admission};

/// Stale reports of one fault come a few at a time. This many in a row mean that the page is really gone.
const MOST_STALE_FAULTS: u32 = 10_000;
const MOST_HINTS: usize = 32;
/// A fill this small is no evidence of a pattern, so the page that faulted earns heat as if missed alone.
const FEW_PAGES: u64 = 16;

pub enum Plan {
    Fill(Fill),
    Land(Parked),
    Unprotect(Operation),
    /// An operation, a change or a fork is in the way.
    Wait,
    WaitForRoom,
    WaitForTurn,
    /// The fault has been served already.
    Wake,
    /// The process is gone.
    Ignore,
    Vanished,
}

/// A region that a stream is heading for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hint {
    space: SpaceId,
    pages: Range<Page>,
}

pub fn for_fault(state: &mut JobState, fault: &Waiter, protected: bool, alone: bool) -> Plan {
    let (id, page) = (fault.process.id, fault.page);
    let is_full = state.room() < 1;
    let Some(space) = state.spaces.get_mut(&id).filter(|space| !space.closing) else { return Plan::Ignore };
    let entry = space.table.entry(page);
    let is_mapped = space.table.layout.at(page).is_some();
    let forking = space.fork == ForkState::UnderWay;
    if entry.has(Entry::BUSY) {
        let parked = space.staging.unpark(|parked| parked.operation.pages.contains(&page));
        if space.operations_on(&(page..page + 1)).any(|operation| operation.is_whole_fill()) {
            let ahead =
                with_readahead(state, fault, |readahead, miss| readahead.reached(miss, parked.is_none()));
            hint(state, id, ahead);
        }
        return parked.map_or(Plan::Wait, Plan::Land);
    }
    if space.is_changing(&(page..page + 1)) || (!is_mapped && space.change.is_some()) || (forking && !alone) {
        return Plan::Wait;
    }
    // The thread that forks takes no fault until its child is born, and eviction goes on from then.
    if forking && is_full && !space.is_in_hand(&(page..page + 1)) {
        return Plan::WaitForRoom;
    }
    // Neither can evict yet, and what they wait for is needed before they can.
    let urgent = forking || !space.process.is_attached() || space.is_in_hand(&(page..page + 1));
    let admission = if protected == entry.has(Entry::CACHED) && is_mapped && !urgent {
        state.roster.admit(fault, &mut space.table.region_mut(page, &mut state.ledger).owner)
    } else {
        Admission::AsUsual
    };
    match (protected, entry.has(Entry::CACHED)) {
        _ if admission == Admission::Later => Plan::WaitForTurn,
        (true, true) => unprotect::plan(state, id, page, urgent, admission == Admission::InBulk),
        (true, false) => Plan::Wake,
        (false, true) => {
            space.doubted = (page, if space.doubted.0 == page { space.doubted.1 + 1 } else { 0 });
            if space.doubted.1 < MOST_STALE_FAULTS { Plan::Wake } else { Plan::Vanished }
        }
        (false, false) => {
            space.doubted = (0, 0);
            if !is_mapped {
                // Stacks grow with no system call.
                space.table.layout.add(page..page + 1, Origin::Zero, Inheritance::Copy);
            }
            missing(state, fault, urgent, admission)
        }
    }
}

fn missing(state: &mut JobState, fault: &Waiter, urgent: bool, admission: Admission) -> Plan {
    let (id, page) = (fault.process.id, fault.page);
    let is_tight = state.room() < state.geometry.batch as i64;
    let in_bulk = admission == Admission::InBulk && state.spaces[&id].table.entry(page).has(Entry::STORED);
    // A stream does better to wait for a whole batch of room than to creep on page by page.
    if is_tight
        && !urgent
        && (state.room() < 1
            || in_bulk
            || state.spaces[&id].readahead.expects_batch_at(page, state.stream_horizon()))
    {
        return Plan::WaitForRoom;
    }
    state.statistics.faults += 1;
    let geometry = state.geometry;
    let (space, ledger) = state.space(id);
    space.scouting.missed(page, ledger.now, &geometry);
    if is_tight {
        state.ran_out_of_room();
    }
    if is_tight || admission == Admission::OnePage {
        return Plan::Fill(claim(state, id, vec![page], false, |_| Reason::Miss));
    }
    let Guess { mut pages, reason, ahead } = with_readahead(state, fault, Readahead::guess);
    if in_bulk {
        pages = turns::move_in(state, id, page);
    }
    if urgent || state.spaces[&id].is_changing(&(pages[0]..pages[pages.len() - 1] + 1)) {
        pages = vec![page];
    }
    if !state.has_fill_buffer() && needs_buffer(state, id, &pages) {
        state.ran_out_of_room();
        let first = pages.partition_point(|&other| other < page).min(pages.len() - SMALL_FILL as usize);
        pages = pages[first..][..SMALL_FILL as usize].to_vec();
    }
    hint(state, id, ahead);
    let is_small = pages.len() as u64 <= FEW_PAGES;
    Plan::Fill(claim(
        state,
        id,
        pages,
        false,
        |other| if other == page && is_small { Reason::Miss } else { reason },
    ))
}

fn with_readahead<T>(
    state: &mut JobState,
    fault: &Waiter,
    ask: impl FnOnce(&mut Readahead, &Miss) -> T,
) -> T {
    let (geometry, total) = (state.geometry, state.total_pages());
    let stream_life = state.sweep.stream_life(&geometry);
    let fits = state.pages_to_fit() < geometry.limit;
    let is_roomy =
        state.room() > geometry.limit as i64 / 2 && total > 8 * REGION && total < state.reserved / 4 * 3;
    let (space, ledger) = state.space(fault.process.id);
    let miss = Miss {
        table: &space.table,
        page: fault.page,
        thread: fault.thread,
        site: fault.site,
        mapping: space.table.layout.at(fault.page).expect("the page is mapped").pages.clone(),
        now: ledger.now,
        geometry,
        stream_life,
        is_roomy,
        fits,
    };
    ask(&mut space.readahead, &miss)
}

fn hint(state: &mut JobState, space: SpaceId, ahead: Vec<Range<Page>>) {
    if !ahead.is_empty() && !state.may_prefetch() {
        state.ran_out_of_room();
    }
    for hint in ahead.into_iter().map(|pages| Hint { space, pages }) {
        if !state.hints.contains(&hint) {
            if state.hints.len() == MOST_HINTS {
                state.hints.pop_front();
            }
            state.hints.push_back(hint);
        }
    }
}

/// Claims the oldest hint that is still of use.
pub fn for_hint(state: &mut JobState) -> Option<(Arc<Process>, Fill)> {
    while state.may_prefetch() {
        let Hint { space: id, pages: window } = state.hints.pop_front()?;
        let Some(space) = state.spaces.get(&id) else { continue };
        let is_mapped =
            space.table.layout.at(window.start).is_some_and(|extent| window.end <= extent.pages.end);
        // The cache may have shrunk since the hint was given.
        let fits_a_buffer = window.end - window.start <= state.geometry.batch;
        if !is_mapped || !fits_a_buffer || !space.takes_background_work() || space.is_changing(&window) {
            continue;
        }
        let (process, pages) = (space.process.clone(), absent(state, id, &window));
        let is_affordable = state.may_grow_on_a_guess() || needs_buffer(state, id, &pages);
        if !pages.is_empty() && is_affordable {
            return Some((process, claim(state, id, pages, true, |_| Reason::Pattern)));
        }
    }
    None
}

fn absent(state: &JobState, id: SpaceId, window: &Range<Page>) -> Vec<Page> {
    let region = state.spaces[&id].table.regions.get(&(window.start / REGION));
    window
        .clone()
        .filter(|&page| region.is_none_or(|region| !region.entry(page).has(Entry::CACHED)))
        .collect()
}
