//! Follows a thread along the [`Forecast`] for each strand of its loop, and says when to fetch pages and when to foresee more.
//!
//! Foreseeing runs far ahead of fetching, for eviction's sake. Fetching runs a few *stretches* ahead of the thread, which keeps running.
//! The page after each stretch is left out as a *marker*, whose miss tells how far the thread has come.

use std::collections::VecDeque;

use super::Forecast;
use crate::cache::{Cache, Prefetch};
use crate::table::Page;

/// A thread whose markers others have fetched is looked for among so many absent pages after them.
const NEAR_PAGES: usize = 16;
/// It is given up if one miss in this many is off it, or if too many in a row are. One that has long been right may have the most.
const PAGES_PER_STRAY: u64 = 16;
const STRAYS_IN_A_ROW: [u64; 2] = [24, 128];
/// Foreseeing may go on at a loss for about this many misses.
const MOST_CREDIT: f32 = 256.0;
/// The lead, in uses, that a strand may have before it has proved right.
const FIRST_LEAD: u64 = 2048;
const STRETCHES_AHEAD: usize = 3;
const FEWEST_STRETCHES_A_LEAD: u64 = 8;
/// Stretches grow by a page for each so many that have been fetched.
const RAMP: u64 = 16;
const BATCH: u64 = Prefetch::MOST_SCATTERED as u64;

pub struct Prediction {
    strands: Vec<Strand>,
    /// The most pages between two markers.
    longest_stretch: u64,
    /// How much lead a strand earns with each use that the thread passes.
    boldness: f32,
    /// How many pages have been handed out.
    fetched: u64,
    /// Goes up by [`PAGES_PER_STRAY`] for a miss elsewhere, and down by one for a page that is handed out.
    trouble: u64,
    /// What foreseeing has lately saved, in misses.
    credit: f32,
}

struct Strand {
    forecast: Forecast,
    /// Those that the thread has yet to miss, each with its position.
    markers: VecDeque<(Page, u64)>,
    /// Where the last stretch began, and how many pages it has so far.
    open_stretch: (u64, u64),
    /// How far it should be foreseen before the thread goes on from its last marker, if it lags.
    goal: u64,
    /// The loop may end about here. Keeping pages for later uses would push out those that the next loop wants.
    horizon: Option<u64>,
    is_complete: bool,
}

/// Why a strand should be foreseen further.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Need {
    /// This share of its lead is missing, which idle CPUs can make up.
    Lead(f32),
    /// They have not kept up.
    CatchingUp,
    /// Pages are due that are not known yet.
    Pages,
}

impl Prediction {
    /// `first` is the page at which its thread will next miss. All strands together fetch at most `stretch` pages for each marker.
    pub fn new(forecasts: Vec<Forecast>, first: Page, stretch: u64, boldness: f32) -> Self {
        let strand = |forecast: Forecast| Strand {
            markers: [(first, forecast.end())].into(),
            open_stretch: (forecast.end(), 0),
            forecast,
            goal: 0,
            horizon: None,
            is_complete: false,
        };
        Self {
            longest_stretch: (stretch / forecasts.len() as u64).max(1),
            strands: forecasts.into_iter().map(strand).collect(),
            boldness,
            fetched: 0,
            trouble: 0,
            credit: MOST_CREDIT / 4.0,
        }
    }

    pub fn fetched(&self) -> u64 {
        self.fetched
    }

    /// Lists a strand's next uses, and returns how many of them are of pages that are absent now.
    pub fn extend(&mut self, cache: &Cache, strand: usize, pages: &[Page]) -> u32 {
        self.strands[strand].forecast.extend(cache, pages)
    }

    /// Takes how many misses foreseeing those has saved, beyond what it cost. It stops once it has been losing for a while.
    pub fn credit(&mut self, misses: f32) {
        self.credit = MOST_CREDIT.min(self.credit + misses);
        self.strands.iter_mut().for_each(|strand| strand.is_complete |= self.credit < 0.0);
    }

    /// The loop may end with the last of a strand's listed uses.
    pub fn may_end(&mut self, strand: usize) {
        let strand = &mut self.strands[strand];
        strand.horizon.get_or_insert(strand.forecast.end());
    }

    /// A strand has no more uses. All are foreseen at the same pace, so the loop most likely ends about here for the others too.
    pub fn end(&mut self, strand: usize) {
        self.strands[strand].is_complete = true;
        (0..self.strands.len()).for_each(|other| self.may_end(other));
    }

    /// The thread has missed `page`. Says whether that was foreseen, in which case more pages are due.
    pub fn missed(&mut self, page: Page) -> bool {
        self.strands.iter_mut().filter_map(|strand| strand.missed(page, self.boldness)).count() > 0
    }

    /// The thread has missed `page` by itself, and not as a marker.
    ///
    /// If that page was foreseen, and came late or left early, then the thread is still in the loop.
    pub fn missed_alone(&mut self, page: Page) {
        if self.strands.iter().any(|strand| strand.forecast.has_provided(page)) {
            self.credit(-1.0);
        } else {
            self.strayed();
        }
    }

    /// A page that was not foreseen had to be fetched by itself.
    pub fn strayed(&mut self) {
        self.trouble += PAGES_PER_STRAY;
    }

    /// Hands out the pages that should be fetched now, a stretch at a time. Within a stretch their order does not matter.
    pub fn take_due(&mut self) -> Vec<Vec<Page>> {
        let (stretch, mut stretches) = (self.stretch(), Vec::new());
        self.strands.iter_mut().for_each(|strand| strand.take_due(stretch, &mut stretches));
        let pages = stretches.iter().map(Vec::len).sum::<usize>() as u64;
        self.fetched += pages;
        self.trouble = self.trouble.saturating_sub(pages);
        stretches.retain(|pages| !pages.is_empty());
        stretches
    }

    /// How many of the last prefetches the thread will not need before it comes to its next marker.
    pub fn batches_beyond_marker(&self) -> usize {
        let markers = self.strands.iter().map(|strand| strand.markers.len()).min().unwrap_or(0);
        markers.saturating_sub(1) * (self.stretch() / BATCH) as usize
    }

    /// The last stretches are wasted if the loop's end was not foreseen, so they grow only as the loop lasts.
    fn stretch(&self) -> u64 {
        let pages = (BATCH + self.fetched / RAMP).min(self.longest_stretch);
        if pages > BATCH { pages / BATCH * BATCH } else { pages }
    }

    /// The strands that should be foreseen further.
    pub fn needs(&self) -> impl Iterator<Item = (Need, usize)> {
        self.strands.iter().zip(0..).filter_map(|(strand, index)| Some((strand.need(self.boldness)?, index)))
    }

    /// Whether the thread has left it, or the loop's last page has been handed out.
    pub fn is_over(&self) -> bool {
        let [least, most] = STRAYS_IN_A_ROW.map(|strays| strays * PAGES_PER_STRAY);
        self.trouble > (self.fetched / 32).clamp(least, most)
            || self
                .strands
                .iter()
                .all(|strand| strand.is_complete && strand.markers.is_empty() && !strand.forecast.has_more())
    }
}

impl Strand {
    fn missed(&mut self, page: Page, boldness: f32) -> Option<()> {
        let marker = self.markers.iter().find(|&&(marker, _)| marker == page).map(|&(_, position)| position);
        let (position, passed) =
            (marker.or_else(|| self.forecast.find(page, NEAR_PAGES))?, self.forecast.passed());
        self.markers.retain(|&(_, other)| other > position);
        self.forecast.pass(position);
        self.horizon.take_if(|horizon| *horizon + FIRST_LEAD < position);
        self.goal =
            self.forecast.end() + ((self.forecast.passed() - passed) as f32 * (1.0 + boldness)) as u64;
        Some(())
    }

    fn take_due(&mut self, stretch: u64, stretches: &mut Vec<Vec<Page>>) {
        // Where few pages are absent, the thread's position is still needed often, as only that releases pages.
        let longest = (self.forecast.useful_lead() / FEWEST_STRETCHES_A_LEAD).max(FIRST_LEAD);
        let mut pages = Vec::new();
        while self.markers.len() < STRETCHES_AHEAD && self.forecast.has_more() {
            self.forecast.next_absent(|page, position| {
                let (start, count) = self.open_stretch;
                if self.markers.iter().any(|&(marker, _)| marker == page) {
                    return false;
                }
                let is_marker = count >= stretch || position - start > longest;
                self.open_stretch = if is_marker { (position, 0) } else { (start, count + 1) };
                if is_marker {
                    self.markers.push_back((page, position));
                    stretches.push(std::mem::take(&mut pages));
                } else {
                    pages.push(page)
                }
                !is_marker
            });
        }
        stretches.push(pages);
    }

    /// Its lead grows only as it proves right.
    fn need(&self, boldness: f32) -> Option<Need> {
        let earned = FIRST_LEAD as f32 + self.forecast.passed() as f32 * boldness;
        let wanted = earned.min(self.forecast.useful_lead() as f32);
        let missing = if self.horizon.is_some() { 0.0 } else { 1.0 - self.forecast.lead() as f32 / wanted };
        if self.is_complete || self.forecast.is_full() {
            None
        } else if self.markers.len() < STRETCHES_AHEAD && (missing > 0.0 || self.markers.len() < 2) {
            Some(Need::Pages)
        } else if missing > 0.1 && self.forecast.end() < self.goal {
            Some(Need::CatchingUp)
        } else {
            (missing > 0.0).then_some(Need::Lead(missing))
        }
    }
}
