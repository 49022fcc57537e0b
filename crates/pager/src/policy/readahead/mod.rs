//! Chooses what to fill at a fault.
//!
//! A page in a large fill costs a tenth of one that is missed alone, but a wrong guess also pushes out a page
//! that was of use. So every kind of guess starts small, and grows only on evidence that its last one was used.

mod clusters;
mod companions;
mod runs;
mod strides;

use std::ops::Range;

use self::clusters::{CLUSTER, Clusters};
use self::companions::Companions;
use self::runs::Runs;
use self::strides::Strides;
use super::Geometry;
use super::replacement::Reason;
use crate::table::{Entry, Page, PageTable, REGION, Tick, overlap, region_pages};

/// Filling this many untouched pages costs about as much as the fault that asks for one.
const FIRST_TOUCH_PAGES: u64 = 16;
/// While there is room, first touches in a mapping of this many pages get huge pages at once.
const LARGE_MAPPING: u64 = 16 * REGION;
/// First touches in no particular order fill the rest of a new region once it has this many pages.
const FILLING_UP: u64 = 5 * FIRST_TOUCH_PAGES;

/// What has been learnt of one address space's habits.
#[derive(Default)]
pub struct Readahead {
    runs: Runs,
    strides: Strides,
    clusters: Clusters,
    companions: Companions,
}

pub struct Miss<'a> {
    pub table: &'a PageTable,
    pub page: Page,
    pub thread: u32,
    /// The instruction that missed and the exact address, if we know them.
    pub site: Option<(u64, u64)>,
    /// The pages of the extent that faulted.
    pub mapping: Range<Page>,
    pub now: Tick,
    pub geometry: Geometry,
    /// How long a stream's page has lately stayed in the cache.
    pub stream_life: u64,
    /// The job is large, and has plenty of cache and reservation to spare.
    pub is_roomy: bool,
    /// The cache has grown to hold the whole job, so nothing fetched can be wasted.
    pub fits: bool,
}

pub struct Guess {
    /// Ascending absent pages of one region and one extent, the one that faulted among them.
    pub pages: Vec<Page>,
    pub reason: Reason,
    /// Parts of further regions to fetch in the background, nearest first.
    pub ahead: Vec<Range<Page>>,
}

impl Readahead {
    pub fn guess(&mut self, miss: &Miss) -> Guess {
        let is_first_touch = !miss.table.entry(miss.page).has(Entry::STORED);
        let least = miss.least_window(self.clusters.pay());
        let confident = |mut pages: Vec<Page>, ahead| {
            // A first touch says little about stored pages beside it, which may belong to another mapping.
            if is_first_touch && (pages.len() as u64) < REGION / 2 && !miss.fits {
                pages.retain(|&page| !miss.table.entry(page).has(Entry::STORED));
            }
            Guess { pages, reason: Reason::Pattern, ahead }
        };
        self.companions.settle(miss);
        self.clusters.settle(miss, &(miss.page..miss.page + 1));
        if let Some((window, ahead)) = self.runs.follow(miss, &least, true) {
            if !self.clusters.pay() {
                self.clusters.settle(miss, &window);
            }
            return confident(miss.absent(window), ahead);
        }
        if is_first_touch || miss.fits {
            return confident(miss.absent(least), Vec::new());
        }
        if let Some(pages) = self.strides.follow(miss) {
            return Guess { pages, reason: Reason::Stride, ahead: Vec::new() };
        }
        let cluster = self.clusters.pages(miss);
        let pages = if cluster.len() > 1 { cluster } else { self.companions.pages(miss) };
        Guess { pages, reason: Reason::Miss, ahead: Vec::new() }
    }

    pub fn expects_batch_at(&self, page: Page, since: Tick) -> bool {
        self.runs.is_long_at(page, since)
    }

    /// A fault reached a region that was being prefetched. Returns what to prefetch next.
    pub fn reached(&mut self, miss: &Miss, waits: bool) -> Vec<Range<Page>> {
        self.runs
            .follow(miss, &miss.aligned(miss.geometry.batch), waits)
            .map(|(_, ahead)| ahead)
            .unwrap_or_default()
    }
}

impl Miss<'_> {
    /// What is worth filling even if the miss follows no pattern.
    fn least_window(&self, clusters_pay: bool) -> Range<Page> {
        let is_lasting = self.stream_life == self.geometry.soon();
        let entry = self.table.entry(self.page);
        let is_large = self.is_roomy && self.mapping.end - self.mapping.start >= LARGE_MAPPING;
        let is_filling_up = self
            .table
            .regions
            .get(&(self.page / REGION))
            .is_some_and(|region| region.stored() == 0 && region.cached() >= FILLING_UP);
        self.aligned(match entry.has(Entry::STORED) {
            true if self.fits => self.geometry.batch,
            true if clusters_pay => CLUSTER,
            true => 1,
            // It was filled ahead once before, and evicted untouched.
            false if entry.has_been_cached() && !self.fits => 1,
            false if is_large || (is_filling_up && is_lasting) => self.geometry.batch,
            false => FIRST_TOUCH_PAGES,
        })
    }

    /// The pages that one fill may cover.
    fn bounds(&self) -> Range<Page> {
        overlap(&region_pages(self.page / REGION), &self.mapping)
    }

    fn aligned(&self, pages: u64) -> Range<Page> {
        overlap(&(self.page / pages * pages..(self.page / pages + 1) * pages), &self.mapping)
    }

    /// Those of `pages`, all within [`Miss::bounds`], that are not cached.
    fn absent(&self, pages: impl IntoIterator<Item = Page>) -> Vec<Page> {
        let region = self.table.regions.get(&(self.page / REGION));
        pages
            .into_iter()
            .filter(|&page| region.is_none_or(|region| !region.entry(page).has(Entry::CACHED)))
            .collect()
    }

    /// Whether so little has been filled since `then` that what was filled then should still be cached.
    fn is_soon_after(&self, then: Tick) -> bool {
        self.now.0 - then.0 <= self.geometry.soon()
    }
}

#[cfg(test)]
mod tests;
