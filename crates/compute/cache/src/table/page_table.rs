//! The page records that one shard has of one address space.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use sk_protocol::page::Bank;

use super::{Entry, Ledger, Page, REGION, Region, overlap, region_pages, regions_of};

#[derive(Default)]
pub struct PageTable {
    /// Only regions that have been touched, by their index.
    pub regions: BTreeMap<u64, Region>,
}

impl PageTable {
    pub fn region(&self, page: Page) -> Option<&Region> {
        self.regions.get(&(page / REGION))
    }

    pub fn entry(&self, page: Page) -> Entry {
        self.region(page).map_or(Entry::default(), |region| region.entry(page))
    }

    /// The region that holds `page`, made if need be.
    pub fn region_mut(&mut self, page: Page, ledger: &mut Ledger) -> &mut Region {
        self.regions.entry(page / REGION).or_insert_with(|| {
            ledger.regions += 1;
            Region::default()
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

    pub fn has_busy_pages(&self, pages: &Range<Page>) -> bool {
        self.regions.range(regions_of(pages)).any(|(&index, region)| {
            region.has_busy_pages()
                && overlap(&region_pages(index), pages).any(|page| region.entry(page).has(Entry::BUSY))
        })
    }

    /// The runs of `pages` that are stored in other banks than the first.
    pub fn banked(&self, pages: &Range<Page>) -> Vec<(Range<Page>, Bank)> {
        let mut runs: Vec<(Range<Page>, Bank)> = Vec::new();
        for (&index, region) in self.regions.range(regions_of(pages)).filter(|(_, it)| it.has_banks()) {
            for page in overlap(&region_pages(index), pages) {
                let bank = region.version(page).map(|it| it.bank).filter(|&bank| bank != Bank::default());
                match (bank, runs.last_mut()) {
                    (Some(bank), Some((run, last))) if (run.end, *last) == (page, bank) => run.end += 1,
                    _ => runs.extend(bank.map(|bank| (page..page + 1, bank))),
                }
            }
        }
        runs
    }

    /// Sends `pages` back to their origin. Returns the banks in which some may have been stored.
    pub fn forget(&mut self, pages: &Range<Page>, ledger: &mut Ledger) -> BTreeSet<Bank> {
        let stored_before = ledger.stored();
        let mut banks = BTreeSet::from_iter(self.banked(pages).into_iter().map(|(_, bank)| bank));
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
        banks.extend((ledger.stored() < stored_before).then(Bank::default));
        banks
    }

    /// The child's table.
    pub fn fork(&mut self, ledger: &mut Ledger) -> PageTable {
        ledger.regions += self.regions.len() as u64;
        let regions = self.regions.iter_mut().map(|(&index, region)| (index, region.fork(ledger)));
        PageTable { regions: regions.collect() }
    }

    pub fn release(self, ledger: &mut Ledger) {
        ledger.regions -= self.regions.len() as u64;
        self.regions.into_values().for_each(|region| region.release(ledger));
    }
}

#[cfg(test)]
mod tests {
    use sk_protocol::page::Digest;

    use super::*;

    #[test]
    fn a_guess_that_relatives_share_stays_a_guess_until_one_of_them_stores_it() {
        let (mut parent, mut ledger) = (PageTable::default(), Ledger::default());
        parent.update(&[0, 1], &mut ledger, |entry| entry.with(Entry::CACHED | Entry::GUESSED));
        (0..2).for_each(|page| parent.region_mut(page, &mut ledger).share(page, page as u32, &mut ledger));
        let child = parent.fork(&mut ledger);
        assert_eq!(ledger.counts().fresh, 2);
        parent.region_mut(0, &mut ledger).set_digest(0, Some(Digest::default()), &mut ledger);
        assert_eq!(ledger.counts().fresh, 1);
        [parent, child].into_iter().for_each(|table| table.release(&mut ledger));
        assert_eq!(ledger.counts().fresh, 0);
    }

    #[test]
    fn a_forked_child_needs_cache_for_stored_pages_but_no_reservation() {
        const PAGES: u64 = 6 * REGION;
        let (mut table, mut ledger) = (PageTable::default(), Ledger::default());
        for page in 0..PAGES {
            table.region_mut(page, &mut ledger).set_digest(page, Some(Digest::default()), &mut ledger);
        }
        let _child = table.fork(&mut ledger);
        let counts = ledger.counts();
        assert!(counts.total < PAGES + 100 && counts.total + counts.duplicates >= 2 * PAGES);
    }

    #[test]
    fn forked_children_pay_for_a_region_what_a_page_table_costs_and_share_its_digests() {
        let (mut parent, mut ledger) = (PageTable::default(), Ledger::default());
        parent.region_mut(0, &mut ledger).set_digest(0, Some(Digest::default()), &mut ledger);
        let mut children: Vec<_> = (0..9).map(|_| parent.fork(&mut ledger)).collect();
        assert_eq!((ledger.counts().total, ledger.digest_arrays), (1 + 10, 1));
        children[0].region_mut(1, &mut ledger).set_digest(1, Some(Digest::default()), &mut ledger);
        assert_eq!(ledger.digest_arrays, 2);
        children.into_iter().chain([parent]).for_each(|table| table.release(&mut ledger));
        assert_eq!(ledger.counts(), Default::default());
    }
}
