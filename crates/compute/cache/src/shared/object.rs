//! Where each shared object's pages lie in the one space that they all share.
//!
//! Records come by the region, and most objects are tiny. So their first few pages, their *heads*, lie side by side, and
//! only the rest of an object has a range of its own. All are beyond the addresses that a process can have.

use std::ops::Range;

use crate::table::{PAGE, Page, overlap};

const INDEX_BITS: u32 = 36;
const HEAD_PAGES: u64 = 16;
const HEADS: Page = 1 << INDEX_BITS;
const TAILS: Page = 2 << INDEX_BITS;

pub(super) const ALL_OBJECTS: Range<Page> = HEADS..1 << 63;

/// A file's bytes. Its number is used again once it has been removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Object(pub u32);

impl Object {
    pub const MOST_PAGES: u64 = 1 << INDEX_BITS;
    pub const MOST_BYTES: u64 = Self::MOST_PAGES * PAGE;

    /// `index` counts pages from the object's start.
    pub(super) fn page(self, index: u64) -> Page {
        let number = u64::from(self.0);
        index + if index < HEAD_PAGES { HEADS + number * HEAD_PAGES } else { TAILS + (number << INDEX_BITS) }
    }

    /// None is empty.
    pub(super) fn runs(self, indexes: &Range<u64>) -> impl Iterator<Item = Range<Page>> + use<> {
        let parts = [0..HEAD_PAGES, HEAD_PAGES..Self::MOST_PAGES].map(|part| overlap(&part, indexes));
        let parts = parts.into_iter().filter(|part| !part.is_empty());
        parts.map(move |part| self.page(part.start)..self.page(part.end - 1) + 1)
    }

    /// The objects that have `pages`, each with the indexes of its part.
    pub(super) fn within(mut pages: Range<Page>) -> impl Iterator<Item = (Self, Range<u64>)> {
        std::iter::from_fn(move || {
            let (base, length) =
                if pages.start < TAILS { (HEADS, HEAD_PAGES) } else { (TAILS, Self::MOST_PAGES) };
            let (number, first) = ((pages.start - base) / length, (pages.start - base) % length);
            let count = (length - first).min(pages.end - pages.start);
            pages.start += count;
            (count > 0).then_some((Self(number as u32), first..first + count))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_page_leads_back_to_its_object_and_index() {
        let (object, indexes) = (Object(7), 3..Object::MOST_PAGES);
        let found: Vec<_> = object.runs(&indexes).flat_map(Object::within).collect();
        assert_eq!(found, [(object, 3..HEAD_PAGES), (object, HEAD_PAGES..indexes.end)]);
        let neighbours: Vec<_> = Object::within(object.page(15)..Object(8).page(2)).collect();
        assert_eq!(neighbours, [(object, 15..16), (Object(8), 0..2)]);
    }
}
