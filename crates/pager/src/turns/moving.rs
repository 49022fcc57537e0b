//! Brings a runner's memory back in bulk, which costs a tenth of missing it page by page.

use std::ops::Range;

use crate::state::{JobState, Waiter};
use crate::table::{Entry, Page, REGION, overlap, region_pages};

/// How many more of its regions are fetched in the background at each miss, on the CPUs that held threads left.
const AHEAD: usize = 3;
/// How far to look for them.
const NEARBY: usize = 32;

/// What to fill at a runner's miss, and what to prefetch.
pub fn move_in(state: &mut JobState, fault: &Waiter) -> (Vec<Page>, Vec<Range<Page>>) {
    let (table, batch, page) = (&state.spaces[&fault.process.id].table, state.geometry.batch, fault.page);
    let mapping = &table.layout.at(page).expect("the page is mapped").pages;
    let window = overlap(&(page / batch * batch..(page / batch + 1) * batch), mapping);
    let pages = table.select(&window, |entry| entry.has(Entry::STORED) && !entry.has(Entry::CACHED));
    let ahead: Vec<_> = (table.regions.range(page / REGION + 1..).take(NEARBY))
        .filter(|(_, region)| {
            batch == REGION
                && [0, fault.thread].contains(&region.owner)
                && region.cached() < REGION / 2
                && region.stored() > REGION / 4 * 3
        })
        .map(|(&index, _)| region_pages(index))
        .take(if std::env::var("SK_AH").is_err() { 0 } else { AHEAD })
        .collect();
    state.roster.moved_in(pages.len() as u64 + ahead.len() as u64 * REGION);
    if std::env::var("SK_NOCOL").is_err() && (pages.len() as u64) < REGION {
        state.roster.to_join.push((fault.process.id, page / REGION));
    }
    (pages, ahead)
}
