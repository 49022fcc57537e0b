//! Decides how much to unprotect at a store to a write-protected page.

use sk_protocol::page::SpaceId;

use super::plan::Plan;
use crate::state::JobState;
use crate::table::{Entry, Page, REGION, overlap, region_pages};

/// When room is short, a store to a shared page is taken to be the first of this many.
const UNSHARED_TOGETHER: u64 = 4;

/// The page is shared and about to be copied, or an eviction left it so.
pub fn plan(state: &mut JobState, id: SpaceId, page: Page, urgent: bool, in_bulk: bool) -> Plan {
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
    } else if in_bulk {
        overlap(&geometry.batch_around(page), &whole)
    } else if is_shared(page) {
        let pages = UNSHARED_TOGETHER;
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
    let operation = space.begin(pages, true);
    if in_bulk {
        state.roster.moved_in(shared.len() as u64);
    }
    state.statistics.faults += 1;
    Plan::Unprotect(operation)
}
