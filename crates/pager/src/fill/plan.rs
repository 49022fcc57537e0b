//! Decides what a fault needs, under the job's lock.

use std::ops::Range;
use std::sync::Arc;

use sk_protocol::page::{PageVersion, SpaceId};
use sk_sys::buffer::PageBuffer;

use super::SMALL_FILL;
use super::staging::{Parked, Slot};
use crate::evict::Outgoing;
use crate::policy::readahead::{Guess, Miss, Readahead};
use crate::policy::replacement::{self, Reason};
use crate::process::Process;
use crate::state::{ForkState, JobState, Operation, Waiter};
use crate::table::{Entry, Extent, Inheritance, Origin, Page, REGION, overlap, region_pages};

/// Stale reports of one fault come a few at a time. This many in a row mean that the page is really gone.
const MOST_STALE_FAULTS: u32 = 10_000;
const MOST_HINTS: usize = 32;

pub enum Plan {
    Fill(Fill),
    Land(Parked),
    Unprotect(Operation),
    /// An operation, a change or a fork is in the way.
    Wait,
    WaitForRoom,
    /// The fault has been served already.
    Wake,
    /// The process is gone.
    Ignore,
    Vanished,
}

/// Busy pages of one region and one extent, and where their contents are.
pub struct Fill {
    pub operation: Operation,
    pub extent: Extent,
    pub pages: Vec<Page>,
    /// For each page, its stored version. The others hold their origin.
    pub versions: Vec<Option<PageVersion>>,
    /// Write-backs that may have one of those versions before the memory nodes do.
    pub outgoing: Vec<Arc<Outgoing>>,
    pub buffer: Option<PageBuffer>,
    /// Where to stage it, if it is a whole region.
    pub slot: Option<Slot>,
    /// Whether to install it write-protected.
    pub protected: bool,
}

/// A region that a stream is heading for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hint {
    space: SpaceId,
    pages: Range<Page>,
}

pub fn for_fault(state: &mut JobState, fault: &Waiter, protected: bool, alone: bool) -> Plan {
    let (id, page) = (fault.process.id, fault.page);
    let Some(space) = state.spaces.get_mut(&id).filter(|space| !space.closing) else { return Plan::Ignore };
    let entry = space.table.entry(page);
    let is_mapped = space.table.layout.at(page).is_some();
    let forking = space.fork == ForkState::UnderWay;
    if entry.has(Entry::BUSY) && !protected {
        let parked = space.staging.unpark(|parked| parked.operation.pages.contains(&page));
        if space.operations_on(&(page..page + 1)).any(|operation| operation.is_whole_fill()) {
            let ahead =
                with_readahead(state, fault, |readahead, miss| readahead.reached(miss, parked.is_none()));
            hint(state, id, ahead);
        }
        return parked.map_or(Plan::Wait, Plan::Land);
    }
    if entry.has(Entry::BUSY)
        || space.is_changing(&(page..page + 1))
        || (!is_mapped && space.change.is_some())
        || (forking && !alone)
    {
        return Plan::Wait;
    }
    // Neither can evict yet, and what they wait for is needed before they can.
    let urgent = forking || !space.process.is_attached() || space.is_in_hand(&(page..page + 1));
    match (protected, entry.has(Entry::CACHED)) {
        (true, true) => unprotect(state, id, page, urgent),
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
            missing(state, fault, urgent)
        }
    }
}

fn missing(state: &mut JobState, fault: &Waiter, urgent: bool) -> Plan {
    let (id, page) = (fault.process.id, fault.page);
    let is_tight = state.room() < state.geometry.batch as i64;
    // A stream does better to wait for a whole batch of room than to creep on page by page.
    if is_tight && !urgent && (state.room() < 1 || state.spaces[&id].readahead.expects_batch_at(page)) {
        return Plan::WaitForRoom;
    }
    state.statistics.faults += 1;
    if is_tight {
        state.ran_out_of_room();
        return Plan::Fill(claim(state, id, vec![page], false, |_| Reason::Miss));
    }
    let Guess { mut pages, reason, ahead } = with_readahead(state, fault, Readahead::guess);
    if urgent || state.spaces[&id].is_changing(&(pages[0]..pages[pages.len() - 1] + 1)) {
        pages = vec![page];
    }
    if !state.has_fill_buffer() && needs_buffer(state, id, &pages) {
        state.ran_out_of_room();
        let first = pages.partition_point(|&other| other < page).min(pages.len() - SMALL_FILL as usize);
        pages = pages[first..][..SMALL_FILL as usize].to_vec();
    }
    hint(state, id, ahead);
    let is_small = pages.len() as u64 <= crate::tune("SMALL", 8);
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
    let (geometry, serial, total) = (state.geometry, state.statistics.faults, state.total_pages());
    let is_roomy =
        state.room() > geometry.limit as i64 / 2 && total > 8 * REGION && total < state.reserved / 4 * 3;
    let (space, ledger) = state.space(fault.process.id);
    let region = space.table.region_mut(fault.page, ledger);
    let recent_in_region = region.misses.record(serial, region.cached() == 0, &geometry);
    let miss = Miss {
        table: &space.table,
        page: fault.page,
        thread: fault.thread,
        mapping: space.table.layout.at(fault.page).expect("the page is mapped").pages.clone(),
        now: ledger.now,
        geometry,
        recent_in_region,
        is_roomy,
        fits: total < geometry.limit,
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
        if !is_mapped || !space.takes_background_work() || space.is_changing(&window) {
            continue;
        }
        let (process, pages) = (space.process.clone(), absent(state, id, &window));
        let is_affordable =
            state.total_pages() + 8 * REGION < state.reserved || needs_buffer(state, id, &pages);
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

fn needs_buffer(state: &JobState, id: SpaceId, pages: &[Page]) -> bool {
    let table = &state.spaces[&id].table;
    pages.len() as u64 > SMALL_FILL && {
        let region = table.regions.get(&(pages[0] / REGION));
        region.is_some_and(|region| pages.iter().any(|&page| region.entry(page).has(Entry::STORED)))
            || !matches!(table.layout.at(pages[0]).map(|extent| &extent.origin), Some(Origin::Zero))
    }
}

/// Gives `pages` their place in the cache.
fn claim(
    state: &mut JobState,
    id: SpaceId,
    pages: Vec<Page>,
    prefetching: bool,
    reason: impl Fn(Page) -> Reason,
) -> Fill {
    let geometry = state.geometry;
    let buffer = needs_buffer(state, id, &pages).then(|| state.fill_buffers.lend(&geometry));
    let may_be_pinned = state.may_have_pinned_pages;
    let (space, ledger) = state.space(id);
    let span = pages[0]..pages[pages.len() - 1] + 1;
    let extent = space.table.layout.at(span.start).expect("the pages are mapped").part(span.clone());
    // An operation that is under way could lift the protection, and a huge page cannot be given it in time.
    let may_protect = space.may_protect(&span)
        && !space.is_in_hand(&span)
        && !may_be_pinned
        && space.takes_background_work()
        && (pages.len() as u64) < REGION;
    let region = space.table.region_mut(span.start, ledger);
    let protected = may_protect
        && region.writes.expects_none()
        && crate::tune("CLEAN", 1) == 1
        && pages.iter().all(|&page| region.entry(page).has(Entry::STORED));
    ledger.now.0 += pages.len() as u64;
    let flags = Entry::CACHED
        | Entry::BUSY
        | if pages.len() > 1 { Entry::GUESSED } else { 0 }
        | if protected { Entry::UNWRITTEN } else { 0 };
    let mut versions = Vec::with_capacity(pages.len());
    for &page in &pages {
        versions.push(region.digest(page).map(|digest| PageVersion { number: extent.number(page), digest }));
        let entry = replacement::refilled(region.entry(page), page, ledger.now, &geometry, reason(page));
        region.set(page, entry.with(flags), ledger);
    }
    let mode = crate::tune("WHOLE", 2);
    let is_most = pages.len() as u64 > REGION / 2 && region.cached() > REGION - REGION / 16;
    let is_nearly_all = pages.len() as u64 >= REGION - 4;
    if pages.len() as u64 == REGION
        || (mode == 1 && is_most)
        || (mode == 2 && is_most && reason(pages[0]) == Reason::Pattern)
        || (mode == 3 && is_nearly_all)
    {
        region.unite(pages[pages.len() / 2], ledger);
    } else if region.cached() == pages.len() as u64 {
        region.whole = false;
    }
    let may_be_huge = pages.len() as u64 == REGION
        && !region.refuses_huge
        && space.process.features.can_move
        && crate::tune("HUGE", 1) == 1;
    let slot = may_be_huge.then(|| space.staging.take_slot(prefetching)).flatten();
    let operation = space.begin(span, false);
    let outgoing = state.outgoing.iter().filter(|batch| batch.may_have(&extent.numbers())).cloned().collect();
    Fill { operation, extent, pages, versions, outgoing, buffer, slot, protected }
}

/// A store to a protected page. It is shared and about to be copied, or was expected to stay unwritten, or an
/// eviction left it so.
fn unprotect(state: &mut JobState, id: SpaceId, page: Page, urgent: bool) -> Plan {
    let (geometry, room, spare_room) = (state.geometry, state.room(), state.spare_room());
    let (space, ledger) = state.space(id);
    if !space.may_protect(&(page..page + 1)) {
        return Plan::Wait;
    }
    let extent = space.table.layout.at(page).expect("a cached page is mapped");
    let whole = overlap(&region_pages(page / REGION), &extent.pages);
    let is_shared = |page| space.table.entry(page).has(Entry::SHARED);
    let mut pages = if spare_room > (geometry.limit / 32 + REGION) as i64 {
        whole
    } else if is_shared(page) {
        let pages = crate::tune("UNSHARE", 4);
        overlap(&(page / pages * pages..(page / pages + 1) * pages), &whole)
    } else {
        let start =
            (whole.start..page).rfind(|&page| is_shared(page)).map_or(whole.start, |shared| shared + 1);
        start..(page..whole.end).find(|&page| is_shared(page)).unwrap_or(whole.end)
    };
    if urgent || !space.may_protect(&pages) {
        pages = page..page + 1;
    }
    let shared = space.table.select(&pages, |entry| entry.has(Entry::SHARED));
    if !shared.is_empty() && room < shared.len() as i64 && !urgent {
        return Plan::WaitForRoom;
    }
    // The copies that follow are new pages of the cache, and must not look as old as what they copied.
    ledger.now.0 += shared.len() as u64;
    let now = ledger.now;
    space
        .table
        .update(&shared, ledger, |entry| entry.without(Entry::SHARED).with(Entry::INHERITED).stamped(now));
    let region = space.table.region_mut(page, ledger);
    if region.entry(page).has(Entry::UNWRITTEN) {
        region.writes.faulted();
    }
    let unwritten = space.table.select(&pages, |entry| entry.has(Entry::UNWRITTEN));
    space.table.update(&unwritten, ledger, |entry| entry.without(Entry::UNWRITTEN));
    let operation = space.begin(pages, true);
    state.statistics.faults += 1;
    Plan::Unprotect(operation)
}
