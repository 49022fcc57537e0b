//! The absent pages that a thread in a long loop will want, in order, and when to fetch and to find more of them.
//!
//! Finding runs far ahead of fetching. Cached pages that it passes are kept until their use, so what leaves instead is
//! what will not be wanted for long. That can halve the misses of a loop that no history could help.

use std::collections::VecDeque;

use rustc_hash::FxHashSet;

use super::sites;
use super::tally::Tally;
use sk_cache::Geometry;
use sk_cache::table::Page;

/// A merge's two sides drift apart, so the thread's miss need not be the very first.
const NEAR: usize = 256;
/// It is given up if one miss in this many is off it, or [`MOST_STRAYS`] in a row are.
const PAGES_PER_STRAY: u64 = 16;
const MOST_STRAYS: u64 = 64;
/// This many pages take 3 MiB to list.
const LONGEST: u64 = 1 << 17;
/// The more of the cache is kept for later, the fewer the misses, but the more scattered the victims.
const MOST_AWAITED: f32 = 0.8;
/// Finding may go on at a loss for about this many misses.
const MOST_CREDIT: f32 = 64.0;

pub struct Prediction {
    ahead: VecDeque<Page>,
    listed: FxHashSet<Page>,
    /// How many of the first pages should be fetched now.
    due: usize,
    /// How many pages have been handed out.
    passed: u64,
    /// Goes up by [`PAGES_PER_STRAY`] for a miss elsewhere, and down by one for a page that is handed out.
    trouble: u64,
    /// What finding has lately saved, in misses.
    credit: f32,
    is_complete: bool,
}

impl Prediction {
    pub fn starting_at(page: Page) -> Self {
        Self {
            ahead: [page].into(),
            listed: FxHashSet::from_iter([page]),
            due: 0,
            passed: 0,
            trouble: 0,
            credit: MOST_CREDIT,
            is_complete: false,
        }
    }

    pub fn len(&self) -> u64 {
        self.ahead.len() as u64
    }

    /// How many pages it has ever had.
    pub fn reach(&self) -> u64 {
        self.passed + self.len()
    }

    pub fn has(&self, page: &Page) -> bool {
        self.listed.contains(page)
    }

    pub fn add(&mut self, page: Page) {
        if self.listed.insert(page) {
            self.ahead.push_back(page);
        }
    }

    /// Takes what a chunk cost and found, and whether the loop goes on after it.
    pub fn chunk_ended(&mut self, tally: &Tally, goes_on: bool) {
        self.credit = MOST_CREDIT.min(self.credit + tally.misses_saved());
        self.is_complete |= !goes_on || self.credit < 0.0;
    }

    /// The thread has missed `page`. If that was foreseen, the next stretch is due.
    pub fn missed(&mut self, page: Page, geometry: &Geometry) -> bool {
        let place = self.ahead.iter().take(NEAR).position(|&other| other == page);
        match place {
            Some(place) => self.due = self.due.max(place + sites::deepest(geometry) as usize),
            None => self.strayed(),
        }
        place.is_some()
    }

    /// A page had to be fetched by itself.
    pub fn strayed(&mut self) {
        self.trouble += PAGES_PER_STRAY;
    }

    /// Whether more pages are due, found or not.
    pub fn owes_pages(&self) -> bool {
        self.due > 0 && !self.is_used_up()
    }

    /// Hands out due pages in whole batches, and the rest only when no more are due or will be found.
    pub fn take_due(&mut self, batch: usize) -> Vec<Page> {
        let known = self.due.min(self.ahead.len());
        let count = if known == self.due || self.is_complete { known } else { known / batch * batch };
        let pages: Vec<Page> = self.ahead.drain(..count).collect();
        pages.iter().for_each(|page| _ = self.listed.remove(page));
        self.due -= pages.len();
        self.passed += pages.len() as u64;
        self.trouble = self.trouble.saturating_sub(pages.len() as u64);
        pages
    }

    /// Its lead grows only as it proves right, and only while enough of the cache is not `awaited` already.
    pub fn wants_more(&self, geometry: &Geometry, awaited: f32) -> bool {
        let lead =
            if awaited < MOST_AWAITED { (self.passed / 2).min(geometry.limit).min(LONGEST) } else { 0 };
        !self.is_complete
            && !self.is_wrong()
            && self.len() < self.due as u64 + lead.max(sites::deepest(geometry))
    }

    pub fn is_used_up(&self) -> bool {
        self.is_complete && self.ahead.is_empty()
    }

    pub fn is_wrong(&self) -> bool {
        // One that has long been right has a lead that would take long to rebuild.
        self.trouble > (MOST_STRAYS * PAGES_PER_STRAY).max(self.len().min(self.passed / 16))
    }

    /// Whether it has done more than a few episodes would have.
    pub fn has_paid(&self, geometry: &Geometry) -> bool {
        self.passed > 8 * sites::deepest(geometry)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: u64 = 1 << 15;

    /// The thread goes through this many stretches just as foreseen.
    fn followed(stretches: u32, awaited: f32) -> Prediction {
        let (mut prediction, geometry) = (Prediction::starting_at(0), Geometry::new(LIMIT));
        for _ in 0..stretches {
            assert!(prediction.missed(prediction.passed, &geometry));
            while prediction.wants_more(&geometry, awaited) {
                prediction.add(prediction.reach());
            }
            prediction.take_due(1);
        }
        prediction
    }

    #[test]
    fn its_lead_grows_only_as_it_proves_right_and_while_the_cache_has_victims_left() {
        assert!(followed(1, 0.0).len() <= LIMIT / 64);
        assert!(followed(40, 0.0).len() > LIMIT / 4);
        assert!(followed(40, 0.9).len() <= LIMIT / 64);
        assert!(followed(400, 0.0).len() <= LIMIT);
    }

    #[test]
    fn it_is_given_up_soon_after_its_thread_has_left_the_loop() {
        let mut prediction = followed(10, 0.0);
        for _ in 0..=MOST_STRAYS {
            assert!(!prediction.is_wrong() && !prediction.missed(Page::MAX, &Geometry::new(LIMIT)));
        }
        assert!(prediction.is_wrong() && prediction.take_due(1).is_empty());
    }
}
