//! What the cache knows of a job's pages.
//!
//! One rule holds throughout: **a page that the kernel does not have is exactly what its record says**, which
//! is the stored version with its digest, or else the mapping's origin.

mod entry;
mod history;
mod layout;
mod ledger;
mod outlook;
mod page_table;
mod places;
mod region;

use std::ops::Range;

pub use entry::{Entry, Tick};
pub use history::History;
pub use layout::{Extent, Inheritance, Layout, Origin};
pub use ledger::{Counts, Ledger};
pub(crate) use outlook::Outlook;
pub use page_table::PageTable;
pub use places::Places;
pub use region::{Record, Region, Stored};
use sk_protocol::page::{PAGE_BYTES, REGION_PAGES, SpaceId};

/// The one space that has all of a job's shared objects. Processes' ids count up from 0.
pub const SHARED_SPACE: SpaceId = SpaceId(1 << 62);

/// An address divided by the page size.
pub type Page = u64;

pub const PAGE: u64 = PAGE_BYTES as u64;
pub const REGION: u64 = REGION_PAGES as u64;
/// The pages that lie together in one shard (32 MiB).
pub const STRIPE: u64 = 16 * REGION;

pub const ALL_PAGES: Range<Page> = 0..Page::MAX;

pub fn pages_of(addresses: &Range<u64>) -> Range<Page> {
    addresses.start / PAGE..addresses.end.div_ceil(PAGE)
}

pub fn addresses_of(pages: &Range<Page>) -> Range<u64> {
    pages.start * PAGE..pages.end * PAGE
}

/// The pages of the region with this index.
pub fn region_pages(region: u64) -> Range<Page> {
    region * REGION..(region + 1) * REGION
}

/// The aligned group of `length` pages that holds `page`.
pub fn aligned_around(page: Page, length: u64) -> Range<Page> {
    page / length * length..(page / length + 1) * length
}

pub fn regions_of(pages: &Range<Page>) -> Range<u64> {
    pages.start / REGION..pages.end.div_ceil(REGION).max(pages.start / REGION)
}

pub fn overlap(a: &Range<u64>, b: &Range<u64>) -> Range<u64> {
    let start = a.start.max(b.start);
    start..a.end.min(b.end).max(start)
}

pub fn overlaps(a: &Range<u64>, b: &Range<u64>) -> bool {
    !overlap(a, b).is_empty()
}

/// Joins ascending numbers into ranges.
pub fn runs(numbers: impl IntoIterator<Item = u64>) -> Vec<Range<u64>> {
    let mut runs: Vec<Range<u64>> = Vec::new();
    for number in numbers {
        match runs.last_mut() {
            Some(last) if last.end == number => last.end += 1,
            _ => runs.push(number..number + 1),
        }
    }
    runs
}
