use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sk_protocol::page::Digest;

use super::*;

const PAGES: u64 = 6 * REGION;

/// A table beside the plain map that it should agree with: each mapped page's version, if it has one.
#[derive(Default)]
struct Twin {
    table: PageTable,
    model: BTreeMap<Page, Option<Digest>>,
}

impl Twin {
    fn unmap(&mut self, pages: &Range<Page>, ledger: &mut Ledger) {
        let _ = self.table.unmap(pages, ledger);
        self.model.retain(|page, _| !pages.contains(page));
    }

    fn step(&mut self, random: &mut StdRng, ledger: &mut Ledger) {
        let start = random.random_range(0..PAGES);
        let pages = start..start + random.random_range(1..2 * REGION);
        let mapped: Vec<Page> = self.model.range(pages.clone()).map(|(&page, _)| page).collect();
        match random.random_range(0..7) {
            0 | 1 => {
                self.unmap(&pages, ledger);
                self.table.layout.add(pages.clone(), Origin::Zero, Inheritance::Copy);
                self.model.extend(pages.map(|page| (page, None)));
            }
            2 => self.unmap(&pages, ledger),
            3 => self.table.update(&mapped, ledger, |entry| entry.with(Entry::CACHED)),
            4 => mapped.into_iter().for_each(|page| {
                let (region, digest) = (self.table.region_mut(page, ledger), Some(Digest(random.random())));
                region.set_digest(page, digest, ledger);
                region.set(page, region.entry(page).without(Entry::RESIDENCY), ledger);
                self.model.insert(page, digest);
            }),
            5 => {
                self.table.select(&pages, |entry| entry.has(Entry::INHERITED)).into_iter().for_each(|page| {
                    self.table.region_mut(page, ledger).share(page, page as u32, ledger);
                })
            }
            _ => {
                let to = pages.end + random.random_range(0..REGION);
                self.unmap(&(to..to + (pages.end - start)), ledger);
                self.table.relocate(&pages, to, ledger);
                for page in mapped {
                    let version = self.model.remove(&page).unwrap();
                    self.model.insert(to + (page - start), version);
                }
            }
        }
    }

    fn check(&self) {
        let mut numbers = Vec::new();
        for page in 0..2 * PAGES {
            let (extent, region) = (self.table.layout.at(page), self.table.regions.get(&(page / REGION)));
            assert_eq!(
                extent.map(|_| region.and_then(|region| region.digest(page))),
                self.model.get(&page).copied()
            );
            numbers.extend(extent.map(|extent| extent.number(page)));
        }
        numbers.sort_unstable();
        assert!(numbers.windows(2).all(|pair| pair[0] != pair[1]), "two pages have one number");
    }
}

#[test]
fn every_page_keeps_its_version_through_maps_moves_and_forks_and_the_books_balance() {
    for seed in 0..20 {
        let (mut random, mut ledger) = (StdRng::seed_from_u64(seed), Ledger::default());
        let mut family = vec![Twin::default()];
        for step in 1..=200 {
            let member = random.random_range(0..family.len());
            family[member].step(&mut random, &mut ledger);
            family[member].check();
            if step % 50 == 0 {
                let (table, _) = family[member].table.fork(&mut ledger);
                family.push(Twin { table, model: family[member].model.clone() });
            }
        }
        for mut twin in family {
            twin.check();
            twin.table.release(&mut ledger);
        }
        assert_eq!((ledger.cached(), ledger.total(), ledger.inherited), (0, 0, 0), "seed {seed}");
    }
}

#[test]
fn a_forked_child_needs_cache_for_stored_pages_but_no_reservation() {
    let (mut table, mut ledger) = (PageTable::default(), Ledger::default());
    table.layout.add(0..PAGES, Origin::Zero, Inheritance::Copy);
    for page in 0..PAGES {
        table.region_mut(page, &mut ledger).set_digest(page, Some(Digest::default()), &mut ledger);
    }
    let _child = table.fork(&mut ledger);
    assert!(ledger.total() < PAGES + 100 && ledger.unshared_total() >= 2 * PAGES);
}
