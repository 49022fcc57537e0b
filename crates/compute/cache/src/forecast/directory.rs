//! Finds the outlooks of one address space's regions. Only the first visit to a region takes a lock.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use sk_protocol::page::SpaceId;

use crate::cache::{Cache, Presence};
use crate::table::{Outlook, Page, REGION};

pub struct Directory {
    space: SpaceId,
    /// Each with its region's index.
    outlooks: Vec<(u64, Arc<Outlook>)>,
    /// The place in `outlooks` for each of those indices.
    places: FxHashMap<u64, u32>,
}

/// Names a page by its region's place in a directory, and by its own place in that region.
#[derive(Clone, Copy)]
pub(super) struct Key(u32);

impl Directory {
    pub fn new(space: SpaceId) -> Self {
        Self { space, outlooks: Vec::new(), places: FxHashMap::default() }
    }

    /// Whether the kernel has the page, with no operation under way on it.
    #[inline]
    pub fn is_settled(&mut self, cache: &Cache, page: Page) -> bool {
        self.if_settled(cache, page).is_some()
    }

    /// Does what [`Cache::foresee`] does, but takes locks only for the few pages that are not settled.
    pub fn foresee(&mut self, cache: &Cache, pages: &[Page], mut report: impl FnMut(usize, Presence)) {
        let (are_notes_recent, mut others) = (cache.windows.are_notes_recent(&cache.budget), Vec::new());
        for (index, &page) in pages.iter().enumerate() {
            match self.if_settled(cache, page) {
                Some(outlook) => {
                    report(index, Presence::Cached { is_recent: outlook.note_use(page) && are_notes_recent })
                }
                None => others.push(index),
            }
        }
        let pages: Vec<Page> = others.iter().map(|&index| pages[index]).collect();
        cache.foresee(self.space, &pages, |index, presence| report(others[index], presence));
    }

    #[inline]
    fn if_settled(&mut self, cache: &Cache, page: Page) -> Option<&Outlook> {
        let key = self.find(cache, page)?;
        if self.get(key).1.is_settled(page) {
            return Some(self.get(key).1);
        }
        if self.get(key).1.is_orphaned() {
            self.outlooks[key.0 as usize / REGION as usize].1 = self.ask_for(cache, page)?;
        }
        Some(self.get(key).1).filter(|outlook| outlook.is_settled(page))
    }

    /// Gives `None` if the cache knows nothing of the page's region.
    #[inline]
    pub(super) fn find(&mut self, cache: &Cache, page: Page) -> Option<Key> {
        let place = self.places.get(&(page / REGION)).copied().or_else(|| self.add(cache, page))?;
        Some(Key(place.checked_mul(REGION as u32)? + (page % REGION) as u32))
    }

    #[inline]
    pub(super) fn get(&self, Key(key): Key) -> (Page, &Outlook) {
        let (index, outlook) = &self.outlooks[key as usize / REGION as usize];
        (index * REGION + u64::from(key) % REGION, outlook)
    }

    #[cold]
    fn add(&mut self, cache: &Cache, page: Page) -> Option<u32> {
        let (index, place) = (page / REGION, self.outlooks.len() as u32);
        self.outlooks.push((index, self.ask_for(cache, page)?));
        self.places.insert(index, place);
        Some(place)
    }

    #[cold]
    fn ask_for(&self, cache: &Cache, page: Page) -> Option<Arc<Outlook>> {
        cache.shards.with(page, |locked| {
            Some(
                locked
                    .shard
                    .parts
                    .get_mut(&self.space)?
                    .table
                    .regions
                    .get_mut(&(page / REGION))?
                    .share_outlook(),
            )
        })
    }
}
