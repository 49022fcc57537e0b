//! Gives pages their place in the cache, and gathers what it takes to fill them.

use std::sync::Arc;

use sk_protocol::page::{PageVersion, SpaceId};
use sk_sys::buffer::PageBuffer;

use super::SMALL_FILL;
use super::loan::Loan;
use super::staging::Slot;
use crate::evict::Outgoing;
use crate::policy::replacement::{self, Reason};
use crate::state::{JobState, Operation};
use crate::table::{Entry, Extent, Origin, Page, REGION};

/// Busy pages of one region and one extent, and where their contents are.
pub struct Fill {
    pub operation: Operation,
    pub extent: Extent,
    pub pages: Vec<Page>,
    /// For each page, its stored version. The others hold their origin.
    pub versions: Vec<Option<PageVersion>>,
    /// Write-backs that may have one of those versions before the memory nodes do.
    pub outgoing: Vec<Arc<Outgoing>>,
    pub loan: Option<Loan>,
    pub buffer: Option<PageBuffer>,
    /// Where to stage it, if it is a whole region.
    pub slot: Option<Slot>,
}

pub fn needs_buffer(state: &JobState, id: SpaceId, pages: &[Page]) -> bool {
    let table = &state.spaces[&id].table;
    pages.len() as u64 > SMALL_FILL && {
        let region = table.regions.get(&(pages[0] / REGION));
        region.is_some_and(|region| pages.iter().any(|&page| region.entry(page).has(Entry::STORED)))
            || !matches!(table.layout.at(pages[0]).map(|extent| &extent.origin), Some(Origin::Zero))
    }
}

/// Marks `pages` busy. They are absent, ascending, and of one region and one extent.
pub fn claim(
    state: &mut JobState,
    id: SpaceId,
    pages: Vec<Page>,
    prefetching: bool,
    reason: impl Fn(Page) -> Reason,
) -> Fill {
    let geometry = state.geometry;
    let buffer = needs_buffer(state, id, &pages).then(|| state.fill_buffers.lend(&geometry));
    let (space, ledger) = state.space(id);
    let span = pages[0]..pages[pages.len() - 1] + 1;
    let extent = space.table.layout.at(span.start).expect("the pages are mapped").part(span.clone());
    let region = space.table.region_mut(span.start, ledger);
    ledger.now.0 += pages.len() as u64;
    let flags = Entry::CACHED | Entry::BUSY | if pages.len() > 1 || prefetching { Entry::GUESSED } else { 0 };
    let mut versions = Vec::with_capacity(pages.len());
    for &page in &pages {
        versions.push(region.digest(page).map(|digest| PageVersion { number: extent.number(page), digest }));
        let entry = replacement::refilled(region.entry(page), page, ledger.now, &geometry, reason(page));
        region.set(page, entry.with(flags), ledger);
    }
    let is_most = pages.len() as u64 > REGION / 2 && region.cached() > REGION - REGION / 16;
    if pages.len() as u64 == REGION || (is_most && reason(pages[0]) == Reason::Pattern) {
        region.unite(pages[pages.len() / 2], ledger);
    } else if region.cached() == pages.len() as u64 {
        region.whole = false;
    }
    let may_be_huge = pages.len() as u64 == REGION && !region.refuses_huge && space.process.features.can_move;
    let slot = may_be_huge.then(|| space.staging.take_slot(prefetching)).flatten();
    let operation = space.begin(span, false);
    let outgoing = state.outgoing.iter().filter(|batch| batch.may_have(&extent.numbers())).cloned().collect();
    Fill { operation, extent, pages, versions, outgoing, loan: None, buffer, slot }
}
