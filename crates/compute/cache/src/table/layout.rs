//! Which addresses are paged, and the lasting numbers of their pages.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use sk_protocol::page::{Bank, Mapping, PageNumber, PageVersion, SpaceId};

use super::{ALL_PAGES, PAGE, Page, Stored, overlap, region_pages};

/// A page's number is its first address, in the first generation where that is free. Addresses have 47 bits.
const GENERATION: u64 = 1 << 36;
/// Each space begins at a generation of its own. Numbers decide placement, so processes that use the same addresses
/// would otherwise put all their pages on the same two memory nodes. The rest are left for `mremap` to use up.
const FIRST_GENERATIONS: u64 = GENERATIONS / 2;
const GENERATIONS: u64 = Bank::PAGES / GENERATION;

/// What a mapping's pages hold until the program writes them.
#[derive(Clone, Debug)]
pub enum Origin {
    Zero,
    /// `offset` is that of the mapping's first byte.
    File {
        file: Arc<File>,
        offset: u64,
    },
}

/// What a forked child gets of a mapping (`madvise(2)`).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Inheritance {
    Copy,
    Wipe,
    Omit,
}

#[derive(Clone, Debug)]
pub struct Extent {
    pub pages: Range<Page>,
    first: u64,
    pub origin: Origin,
    pub inheritance: Inheritance,
}

impl Extent {
    /// For pages that have their numbers already, from a checkpoint.
    pub fn numbered(pages: Range<Page>, first: u64, origin: Origin, inheritance: Inheritance) -> Self {
        Self { pages, first, origin, inheritance }
    }

    pub fn number(&self, page: Page) -> PageNumber {
        PageNumber(self.first + (page - self.pages.start))
    }

    /// What the memory nodes know it by.
    pub fn version(&self, page: Page, stored: Stored) -> PageVersion {
        PageVersion { number: self.number(page).in_bank(stored.bank), digest: stored.digest }
    }

    pub fn numbers(&self) -> Range<PageNumber> {
        PageNumber(self.first)..self.number(self.pages.end)
    }

    pub fn numbers_in(&self, bank: Bank) -> Range<PageNumber> {
        self.numbers().start.in_bank(bank)..self.numbers().end.in_bank(bank)
    }

    /// Whether `mremap` has taken it from where it was numbered.
    pub fn has_moved(&self) -> bool {
        self.first % GENERATION != self.pages.start
    }

    pub fn part(&self, pages: Range<Page>) -> Extent {
        let mut origin = self.origin.clone();
        if let Origin::File { offset, .. } = &mut origin {
            *offset += (pages.start - self.pages.start) * PAGE;
        }
        Extent { first: self.number(pages.start).0, pages, origin, inheritance: self.inheritance }
    }

    fn is_continued_by(&self, next: &Extent) -> bool {
        self.pages.end == next.pages.start
            && self.numbers().end.0 == next.first
            && self.inheritance == next.inheritance
            && matches!((&self.origin, &next.origin), (Origin::Zero, Origin::Zero))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Layout {
    by_start: BTreeMap<Page, Extent>,
    /// By each extent's first number, its pages.
    numbers: BTreeMap<u64, Range<Page>>,
    first_generation: u64,
}

impl Layout {
    pub fn of(space: SpaceId) -> Self {
        Self { first_generation: space.0 % FIRST_GENERATIONS, ..Self::default() }
    }

    /// A forked child's. It keeps the numbers only of the regions that are `touched`, which come in ascending order.
    pub fn fork(&self, child: SpaceId, touched: impl Iterator<Item = u64>) -> Self {
        let mut layout = Self { first_generation: child.0 % FIRST_GENERATIONS, ..self.clone() };
        let mut start = ALL_PAGES.start;
        for kept in touched.map(region_pages).chain(std::iter::once(ALL_PAGES.end..ALL_PAGES.end)) {
            for extent in layout.remove(&(start..kept.start)) {
                layout.add(extent.pages, extent.origin, extent.inheritance);
            }
            start = kept.end;
        }
        layout
    }

    pub fn at(&self, page: Page) -> Option<&Extent> {
        self.by_start
            .range(..=page)
            .next_back()
            .map(|(_, extent)| extent)
            .filter(|extent| page < extent.pages.end)
    }

    pub fn extents(&self) -> impl Iterator<Item = &Extent> {
        self.by_start.values()
    }

    /// The parts of the layout that lie within `pages`.
    pub fn within(&self, pages: &Range<Page>) -> Vec<Extent> {
        if pages.is_empty() {
            return Vec::new();
        }
        let from = self.at(pages.start).map_or(pages.start, |extent| extent.pages.start);
        self.by_start
            .range(from..pages.end)
            .map(|(_, extent)| extent.part(overlap(&extent.pages, pages)))
            .collect()
    }

    /// Where the pages are that have these numbers, the highest numbers first.
    pub fn pages_numbered(&self, numbers: &Range<u64>) -> impl Iterator<Item = Range<Page>> + use<'_> {
        let Range { start, end } = *numbers;
        self.numbers.range(..end).rev().map_while(move |(&first, pages)| {
            let found = overlap(&(first..first + (pages.end - pages.start)), &(start..end));
            (!found.is_empty())
                .then(|| pages.start + (found.start - first)..pages.start + (found.end - first))
        })
    }

    /// Adds a mapping where there is none.
    pub fn add(&mut self, pages: Range<Page>, origin: Origin, inheritance: Inheritance) {
        let length = pages.end - pages.start;
        let is_free = |first: &u64| self.pages_numbered(&(*first..first + length)).next().is_none();
        let first = (self.first_generation..GENERATIONS)
            .map(|generation| generation * GENERATION + pages.start)
            .find(is_free);
        self.insert(Extent { pages, first: first.expect("generations do not run out"), origin, inheritance });
    }

    /// Puts back an extent that `remove` returned, perhaps at another address.
    pub fn insert(&mut self, mut extent: Extent) {
        assert!(self.within(&extent.pages).is_empty(), "mappings overlap");
        let before = extent.pages.start.checked_sub(1).and_then(|page| self.at(page));
        if let Some(start) =
            before.filter(|before| before.is_continued_by(&extent)).map(|before| before.pages.start)
        {
            let before = self.take(start);
            extent = Extent { pages: start..extent.pages.end, ..before };
        }
        if self.by_start.get(&extent.pages.end).is_some_and(|next| extent.is_continued_by(next)) {
            extent.pages.end = self.take(extent.pages.end).pages.end;
        }
        self.put(extent);
    }

    pub fn remove(&mut self, pages: &Range<Page>) -> Vec<Extent> {
        let removed = self.within(pages);
        for part in &removed {
            let start = self.at(part.pages.start).expect("it was just found").pages.start;
            let whole = self.take(start);
            for rest in [whole.pages.start..part.pages.start, part.pages.end..whole.pages.end] {
                if !rest.is_empty() {
                    self.put(whole.part(rest));
                }
            }
        }
        removed
    }

    /// Follows an `mremap` to unmapped addresses. The pages keep their numbers, so no data moves.
    pub fn relocate(&mut self, from: &Range<Page>, to: Page) {
        let target = |page: Page| to + (page - from.start);
        for mut extent in self.remove(from) {
            extent.pages = target(extent.pages.start)..target(extent.pages.end);
            self.insert(extent);
        }
    }

    pub fn set_inheritance(&mut self, pages: &Range<Page>, inheritance: Inheritance) {
        for mut extent in self.remove(pages) {
            extent.inheritance = inheritance;
            self.insert(extent);
        }
    }

    /// The layout as the memory nodes keep it. `banked` has the pages that are not in the first bank, by their starts.
    pub fn mappings(&self, banked: &[(Range<Page>, Bank)]) -> Vec<Mapping> {
        let (mut mappings, mut start) = (Vec::new(), ALL_PAGES.start);
        let mut add = |pages: &Range<Page>, bank| {
            mappings.extend(self.within(pages).into_iter().map(|extent| Mapping {
                address: extent.pages.start * PAGE,
                pages: extent.pages.end - extent.pages.start,
                first: extent.numbers_in(bank).start,
            }))
        };
        for (pages, bank) in banked {
            add(&(start..pages.start), Bank::default());
            add(pages, *bank);
            start = pages.end;
        }
        add(&(start..ALL_PAGES.end), Bank::default());
        mappings
    }

    fn put(&mut self, extent: Extent) {
        self.numbers.insert(extent.first, extent.pages.clone());
        self.by_start.insert(extent.pages.start, extent);
    }

    fn take(&mut self, start: Page) -> Extent {
        let extent = self.by_start.remove(&start).expect("an extent starts here");
        self.numbers.remove(&extent.first);
        extent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_moved_page_keeps_its_number_and_no_new_page_takes_it() {
        let mut layout = Layout::default();
        layout.add(100..200, Origin::Zero, Inheritance::Copy);
        let number = layout.at(150).unwrap().number(150);
        let mut moved = layout.remove(&(140..160)).remove(0);
        moved.pages = 1000..1020;
        layout.insert(moved);
        layout.add(140..160, Origin::Zero, Inheritance::Copy);
        assert_eq!(layout.at(1010).unwrap().number(1010), number);
        assert_ne!(layout.at(150).unwrap().number(150), number);
        assert_eq!(Vec::from_iter(layout.pages_numbered(&(130..170))), [160..170, 1000..1020, 130..140]);
    }

    #[test]
    fn forked_workers_share_the_numbers_only_of_what_their_parent_has_touched() {
        let mut parent = Layout::of(SpaceId(0));
        parent.add(0..2048, Origin::Zero, Inheritance::Copy);
        let [one, other] = [1, 2].map(|child| {
            let mut layout = parent.fork(SpaceId(child), [1].into_iter());
            layout.add(5000..5001, Origin::Zero, Inheritance::Copy);
            [0, 512, 1023, 1024, 5000].map(|page| layout.at(page).unwrap().number(page))
        });
        assert_eq!(one[1..3], [PageNumber(512), PageNumber(1023)]);
        assert_eq!(std::array::from_fn(|at| one[at] == other[at]), [false, true, true, false, false]);
    }

    #[test]
    fn a_growing_heap_stays_one_extent() {
        let mut layout = Layout::default();
        for start in [10, 30, 20, 0] {
            layout.add(start..start + 10, Origin::Zero, Inheritance::Copy);
        }
        assert_eq!(layout.mappings(&[]), [Mapping { address: 0, pages: 40, first: PageNumber(0) }]);
    }
}
