//! Lets eviction use what runahead knows of the future.
//!
//! A *forecast* lists the pages that a loop will use, in order, whether they are cached or not. A listed page leaves last until
//! its thread has passed that use. Forecasts look so far ahead that only a few of the cached pages are not listed. Those are the ones whose
//! next use is furthest away, so evicting them comes close to Belady's optimal policy.

mod directory;
mod prediction;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::VecDeque;
use std::sync::Arc;

use sk_protocol::page::SpaceId;

pub use self::directory::Directory;
use self::directory::Key;
pub use self::prediction::{Need, Prediction};
use crate::cache::Cache;
use crate::policy::windows::{self, Windows};
use crate::table::Page;

/// In uses: after the cursor, and before it.
const LONGEST_SEARCH: usize = 4096;
const LONGEST_SEARCH_BEHIND: usize = 16384;

/// Uses are numbered by their *positions*. In rising order come the thread's position, the *cursor* up to which absent pages have been
/// asked for, and the end.
pub struct Forecast {
    windows: Arc<Windows>,
    slot: usize,
    directory: Directory,
    /// Those from the thread's position to the end.
    uses: VecDeque<Key>,
    start: u64,
    thread: u64,
    cursor: u64,
    /// How many uses all threads had passed when it began.
    others_start: u64,
}

impl Forecast {
    /// There is none if the job has too many already.
    pub fn new(cache: &Cache, space: SpaceId) -> Option<Self> {
        let (windows, (slot, start)) = (cache.windows.clone(), cache.windows.open()?);
        let (directory, uses, others_start) =
            (Directory::new(space), VecDeque::new(), windows.count_passed(0));
        Some(Self { windows, slot, directory, uses, start, thread: start, cursor: start, others_start })
    }

    /// Lists the next uses, and returns how many of them are of pages that are absent now.
    pub fn extend(&mut self, cache: &Cache, pages: &[Page]) -> u32 {
        let mut absent = 0;
        for &page in pages {
            let Some(key) = self.directory.find(cache, page) else { continue };
            let (_, outlook) = self.directory.get(key);
            outlook.set_mark(page, windows::mark_of(self.slot, self.end()));
            absent += u32::from(outlook.is_absent(page));
            self.uses.push_back(key);
        }
        self.windows.set(self.slot, self.thread..self.end());
        absent
    }

    /// Moves the cursor past the next use of an absent page, and shows that page and its position to `will_fetch`.
    ///
    /// If that says yes, no forecast takes the page for absent again until it has come and gone.
    pub fn next_absent(&mut self, will_fetch: impl FnOnce(Page, u64) -> bool) {
        while let Some(&key) = self.uses.get(self.handed_out()) {
            let (page, outlook) = self.directory.get(key);
            self.cursor += 1;
            outlook.note_use(page);
            if outlook.is_absent(page) {
                if will_fetch(page, self.cursor - 1) {
                    outlook.note_request(page);
                }
                return;
            }
        }
    }

    /// Whether any use is listed after the cursor.
    pub fn has_more(&self) -> bool {
        self.cursor < self.end()
    }

    /// The position of a page's next use after the cursor, if fewer than `absent` uses of absent pages come before that.
    pub fn find(&self, page: Page, mut absent: usize) -> Option<u64> {
        let near =
            self.uses.range(self.handed_out()..).take(LONGEST_SEARCH).map(|&key| self.directory.get(key));
        let mut near = near.take_while(|(other, outlook)| {
            absent = absent.saturating_sub(outlook.is_absent(*other).into());
            absent > 0
        });
        Some(self.cursor + near.position(|(other, _)| other == page)? as u64)
    }

    /// Whether the page has a use between the thread's position and the cursor, and so should have been there.
    pub fn has_provided(&self, page: Page) -> bool {
        let mut behind = self.uses.range(..self.handed_out()).take(LONGEST_SEARCH_BEHIND);
        behind.any(|&key| self.directory.get(key).0 == page)
    }

    /// How many uses lie between the thread's position and the cursor.
    fn handed_out(&self) -> usize {
        (self.cursor - self.thread) as usize
    }

    /// The thread has come to `position`. Pages that are not listed from there on may leave.
    pub fn pass(&mut self, position: u64) {
        let position = position.clamp(self.thread, self.end());
        self.uses.drain(..(position - self.thread) as usize);
        self.windows.count_passed(position - self.thread);
        (self.thread, self.cursor) = (position, self.cursor.max(position));
        self.windows.set(self.slot, self.thread..self.end());
        if self.uses.capacity() > 4 * self.uses.len() {
            self.uses.shrink_to(2 * self.uses.len());
        }
    }

    pub fn end(&self) -> u64 {
        self.thread + self.uses.len() as u64
    }

    /// How many uses the thread has passed.
    pub fn passed(&self) -> u64 {
        self.thread - self.start
    }

    /// How many uses it is ahead of its thread.
    pub fn lead(&self) -> u64 {
        self.end() - self.thread
    }

    /// Whether it should list no more until its thread has moved on.
    pub fn is_full(&self) -> bool {
        self.lead() >= windows::LONGEST_LEAD
    }

    /// The lead that eviction could make use of.
    pub fn useful_lead(&self) -> u64 {
        self.windows.lead_for(self.passed(), self.others_start)
    }
}

impl Drop for Forecast {
    fn drop(&mut self) {
        self.windows.close(self.slot);
    }
}
