//! Chooses what to fill at a fault.
//!
//! A page in a large fill costs a tenth of one that is missed alone, but a wrong guess also pushes out a page
//! that was of use. So every kind of guess starts small, and grows only on evidence that its last one was used.

mod clusters;
mod companions;
mod first_touch;
mod streams;
mod strides;
#[cfg(test)]
mod tests;

use std::ops::Range;

pub use self::clusters::Clusters;
pub use self::companions::Companions;
pub use self::first_touch::FirstTouch;
pub use self::streams::Streams;
pub use self::strides::Strides;
use super::Reason;
use crate::budget::Geometry;
use crate::table::{Entry, Page, PageTable, REGION, Tick, aligned_around, overlap};

/// Filling this many untouched pages costs about as much as the fault that asks for one.
const FIRST_TOUCH_PAGES: u64 = 16;
/// While there is room, first touches in a mapping of this many pages get huge pages at once.
const LARGE_MAPPING: u64 = 16 * REGION;
/// First touches in no particular order fill the rest of a new region once it has this many pages.
const FILLING_UP: u64 = 5 * FIRST_TOUCH_PAGES;

pub trait Prefetcher: Send {
    /// Sees every miss, with what those before it have advised. It may give advice if there is none, or add to it.
    fn advise(&mut self, miss: &Miss, advice: &mut Option<Advice>);

    /// It knows of no pattern, and so comes after all that do.
    fn is_last_resort(&self) -> bool {
        false
    }

    /// Adds the pages that it would want with a miss that follows no pattern, if they are absent. It learns nothing from this.
    fn add_companions(&self, _site: (u64, u64), _page: Page, _pages: &mut Vec<Page>) {}

    /// A fault has reached a region that was prefetched. It `waits` if that has not arrived yet.
    fn reached(&mut self, _miss: &Miss, _waits: bool) -> Option<Advice> {
        None
    }

    fn adopt(&mut self, _table: &PageTable, _stream: Stream, _from: Page) -> Option<Page> {
        None
    }

    /// Whether a long stream, which has moved `since`, will miss near `page` next.
    fn expects_batch_at(&self, _page: Page, _since: Tick) -> bool {
        false
    }
}

pub struct Miss<'a> {
    /// It has only the stripes of one shard.
    pub table: &'a PageTable,
    pub page: Page,
    /// The instruction that missed and the exact address, if we know them.
    pub site: Option<(u64, u64)>,
    /// The pages of the extent that faulted.
    pub mapping: Range<Page>,
    pub now: Tick,
    pub geometry: Geometry,
    /// How long a stream's page has lately stayed in the cache.
    pub stream_life: u64,
    /// How likely the page that makes way for a guess is to be missed soon.
    pub refault_chance: f32,
    /// The job is large, and has plenty of cache and reservation to spare.
    pub is_roomy: bool,
    /// The cache has grown to hold the whole job, so nothing fetched can be wasted.
    pub fits: bool,
    /// Hundreds of other threads have their turns between two misses of this one.
    pub is_in_crowd: bool,
}

pub struct Advice {
    /// Ascending absent pages of one region and one extent, the one that faulted among them.
    pub pages: Vec<Page>,
    pub reason: Reason,
    /// Parts of further regions to fetch in the background, nearest first.
    pub ahead: Vec<Range<Page>>,
    /// Pages of further regions that a walk down a column will come to. Some may be cached.
    pub column: Vec<Page>,
    /// The stream that the miss belongs to, and the first page beyond its window.
    pub stream: Option<(Stream, Page)>,
}

/// A sequential scan, as it is passed from the shard of one miss to that of the next.
#[derive(Clone, Copy)]
pub struct Stream {
    pub upwards: bool,
    /// How many pages it has lately consumed.
    run: u64,
    /// How many regions to fetch ahead. It grows while the stream has to wait for them.
    depth: f32,
    seen: Tick,
}

/// Asks every prefetcher in turn.
pub fn advise(
    miss: &Miss,
    by_address: &mut [Box<dyn Prefetcher>],
    by_thread: &mut [Box<dyn Prefetcher>],
) -> Advice {
    let (first, last) = by_address.split_at_mut(by_address.partition_point(|it| !it.is_last_resort()));
    let mut advice = None;
    first.iter_mut().chain(by_thread).chain(last).for_each(|prefetcher| prefetcher.advise(miss, &mut advice));
    advice.unwrap_or_else(|| Advice::new(vec![miss.page], Reason::Miss))
}

impl Advice {
    pub fn new(pages: Vec<Page>, reason: Reason) -> Self {
        Self { pages, reason, ahead: Vec::new(), column: Vec::new(), stream: None }
    }
}

impl Miss<'_> {
    fn is_first_touch(&self) -> bool {
        !self.table.entry(self.page).has(Entry::STORED)
    }

    /// What is worth filling even if the miss follows no pattern.
    fn least_window(&self) -> Range<Page> {
        let is_lasting = self.stream_life == self.geometry.soon();
        let entry = self.table.entry(self.page);
        let is_large = self.is_roomy && self.mapping.end - self.mapping.start >= LARGE_MAPPING;
        let is_filling_up = || {
            self.table
                .region(self.page)
                .is_some_and(|region| region.stored() == 0 && region.cached() >= FILLING_UP)
        };
        self.aligned(match entry.has(Entry::STORED) {
            true if self.fits => self.geometry.batch,
            true => 1,
            // It was filled ahead once before, and evicted untouched.
            false if entry.has_been_cached() && !self.fits => 1,
            false if is_large || (is_lasting && is_filling_up()) => self.geometry.batch,
            false => FIRST_TOUCH_PAGES,
        })
    }

    /// Advice to fill a window that the program is expected to go right through.
    fn scan(&self, window: Range<Page>) -> Advice {
        let mut pages = self.absent(window);
        // A first touch says little about stored pages beside it, which may belong to another mapping.
        if self.is_first_touch() && (pages.len() as u64) < REGION / 2 && !self.fits {
            pages.retain(|&page| !self.table.entry(page).has(Entry::STORED));
        }
        Advice::new(pages, Reason::Scan)
    }

    /// The pages that one fill may cover.
    fn bounds(&self) -> Range<Page> {
        self.aligned(REGION)
    }

    fn aligned(&self, pages: u64) -> Range<Page> {
        overlap(&aligned_around(self.page, pages), &self.mapping)
    }

    /// Those of `pages`, all within [`Miss::bounds`], that are not cached.
    fn absent(&self, pages: impl IntoIterator<Item = Page>) -> Vec<Page> {
        let region = self.table.region(self.page);
        pages
            .into_iter()
            .filter(|&page| region.is_none_or(|region| !region.entry(page).has(Entry::CACHED)))
            .collect()
    }

    /// Whether so little has been filled since `then` that what was filled then should still be cached.
    fn is_soon_after(&self, then: Tick) -> bool {
        self.now.0.saturating_sub(then.0) <= self.geometry.soon()
    }
}
