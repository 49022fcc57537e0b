//! One address space's layout and page records.

use std::collections::BTreeMap;
use std::ops::Range;

use sk_protocol::page::PageNumber;

use super::{
    Entry, Inheritance, Layout, Ledger, Origin, Page, REGION, Region, overlap, region_pages, regions_of,
};

#[derive(Default)]
pub struct PageTable {
    pub layout: Layout,
    /// Only regions that have been touched, by their index.
    pub regions: BTreeMap<u64, Region>,
}

/// Page numbers that the memory nodes should forget.
pub type Discards = Vec<Range<PageNumber>>;

impl PageTable {
    pub fn entry(&self, page: Page) -> Entry {
        self.regions.get(&(page / REGION)).map_or(Entry::default(), |region| region.entry(page))
    }

    /// The region that holds `page`, made if need be.
    pub fn region_mut(&mut self, page: Page, ledger: &mut Ledger) -> &mut Region {
        self.regions.entry(page / REGION).or_insert_with(|| {
            ledger.regions += 1;
            Region::new()
        })
    }

    /// Changes the entries of ascending `pages`.
    pub fn update(&mut self, pages: &[Page], ledger: &mut Ledger, mut change: impl FnMut(Entry) -> Entry) {
        for group in pages.chunk_by(|a, b| a / REGION == b / REGION) {
            let region = self.region_mut(group[0], ledger);
            group.iter().for_each(|&page| region.set(page, change(region.entry(page)), ledger));
        }
    }

    /// The pages within `pages` whose entries are `wanted`, which an empty entry must not be.
    pub fn select(&self, pages: &Range<Page>, wanted: impl Fn(Entry) -> bool) -> Vec<Page> {
        let mut found = Vec::new();
        for (&index, region) in self.regions.range(regions_of(pages)) {
            found.extend(overlap(&region_pages(index), pages).filter(|&page| wanted(region.entry(page))));
        }
        found
    }

    /// Sends `pages` back to their origin.
    #[must_use]
    pub fn forget(&mut self, pages: &Range<Page>, ledger: &mut Ledger) -> Discards {
        let stored_before = ledger.stored();
        let touched: Vec<u64> = self.regions.range(regions_of(pages)).map(|(&index, _)| index).collect();
        for index in touched {
            let part = overlap(&region_pages(index), pages);
            let region = self.regions.get_mut(&index).expect("it was just listed");
            if part != region_pages(index) {
                part.for_each(|page| region.clear(page, ledger));
                if !region.is_empty() {
                    continue;
                }
            }
            self.regions.remove(&index).expect("it was just listed").release(ledger);
            ledger.regions -= 1;
        }
        if ledger.stored() == stored_before {
            return Vec::new();
        }
        self.layout.within(pages).iter().map(|extent| extent.numbers()).collect()
    }

    #[must_use]
    pub fn unmap(&mut self, pages: &Range<Page>, ledger: &mut Ledger) -> Discards {
        let discards = self.forget(pages, ledger);
        self.layout.remove(pages);
        discards
    }

    /// Follows an `mremap` to unmapped addresses. The pages keep their numbers, so no data moves.
    pub fn relocate(&mut self, from: &Range<Page>, to: Page, ledger: &mut Ledger) {
        let target = |page: Page| to + (page - from.start);
        for page in self.select(from, |entry| entry.has(Entry::CACHED | Entry::STORED)) {
            let source = self.region_mut(page, ledger);
            let (entry, digest, frame, whole) =
                (source.entry(page), source.digest(page), source.frame(page), source.whole);
            let region = self.region_mut(target(page), ledger);
            region.set_digest(target(page), digest, ledger);
            region.set(target(page), entry.without(Entry::SHARED), ledger);
            if let Some(frame) = frame {
                region.share(target(page), frame, ledger);
            }
            region.whole |= whole;
        }
        let _still_in_use = self.forget(from, ledger);
        for mut extent in self.layout.remove(from) {
            extent.pages = target(extent.pages.start)..target(extent.pages.end);
            self.layout.insert(extent);
        }
    }

    pub fn set_inheritance(&mut self, pages: &Range<Page>, inheritance: Inheritance) {
        for mut extent in self.layout.remove(pages) {
            extent.inheritance = inheritance;
            self.layout.insert(extent);
        }
    }

    /// The child's table, and what the memory nodes' copy of the parent has that the child does not.
    pub fn fork(&mut self, ledger: &mut Ledger) -> (PageTable, Discards) {
        let regions = self.regions.iter_mut().map(|(&index, region)| (index, region.fork(ledger))).collect();
        ledger.regions += self.regions.len() as u64;
        let mut child = PageTable { layout: self.layout.clone(), regions };
        let mut discards = Vec::new();
        for extent in self.layout.extents().filter(|extent| extent.inheritance != Inheritance::Copy) {
            discards.extend(child.unmap(&extent.pages, ledger));
            if extent.inheritance == Inheritance::Wipe {
                child.layout.add(extent.pages.clone(), Origin::Zero, Inheritance::Wipe);
            }
        }
        (child, discards)
    }

    pub fn release(&mut self, ledger: &mut Ledger) {
        ledger.regions -= self.regions.len() as u64;
        std::mem::take(self).regions.into_values().for_each(|region| region.release(ledger));
    }
}
