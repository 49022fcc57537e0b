//! Ranges of addresses, as the kernel rounds them to pages.

use std::ops::Range;

pub const PAGE: u64 = 4096;
/// No user address is higher, even with five levels of page tables.
pub const ADDRESS_LIMIT: u64 = 1 << 56;
pub const ALL_ADDRESSES: Range<u64> = 0..ADDRESS_LIMIT;

/// The pages that a call means by `address` and `length`, unless the kernel would do nothing with them.
pub fn pages(address: u64, length: u64) -> Option<Range<u64>> {
    let end = address.checked_add(length.checked_next_multiple_of(PAGE)?)?;
    (address.is_multiple_of(PAGE) && address < end.min(ADDRESS_LIMIT))
        .then_some(address..end.min(ADDRESS_LIMIT))
}

/// Every page that holds one of these bytes. `address` need not be a page's first.
pub fn pages_touched(address: u64, bytes: u64) -> Option<Range<u64>> {
    pages(page_start(address), bytes.checked_add(address % PAGE)?)
}

pub fn page_start(address: u64) -> u64 {
    address - address % PAGE
}

pub fn overlap(a: &Range<u64>, b: &Range<u64>) -> Option<Range<u64>> {
    Some(a.start.max(b.start)..a.end.min(b.end)).filter(|both| !both.is_empty())
}
