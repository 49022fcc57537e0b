//! Which of the foreseen uses are still to come, and how far ahead [forecasts](crate::forecast) should look.
//!
//! Each forecast has a *slot*, and counts its uses in *epochs*. A page's mark names the slot and the epoch of its last foreseen use, and
//! the page is *awaited* while that epoch lies in the slot's *window*. So moving a window releases its pages without visiting them.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU16, AtomicU32, AtomicU64};

use crate::budget::Budget;
use crate::table::{Places, REGION, Region, Tick};

const SLOTS: usize = 32;
/// Epochs wrap, so a page that has gone unused for millions of uses may seem awaited for a while.
const EPOCHS: u64 = (1 << u16::BITS) / SLOTS as u64;
const EPOCH_USES: u64 = 1024;
/// A window may grow by about so many epochs while a sweep goes by its copy.
const GROWTH: u64 = 16;
/// Bounds on all windows together. The longest takes 4 MiB to list.
const SHORTEST_LEAD: u64 = 8 * EPOCH_USES;
pub(crate) const LONGEST_LEAD: u64 = EPOCHS / 2 * EPOCH_USES;
/// The share of the cache that is left for eviction to choose from, and how strongly the lead is steered towards that.
const SPARE: f32 = 0.03;
const GAIN: f32 = 0.15;

pub(crate) struct Windows {
    /// A bit for each slot that is in use. The first never is, so that no mark is 0.
    taken: AtomicU32,
    /// The first use of each window, and the one after its last. A slot's next forecast counts on from there.
    bounds: [[AtomicU64; 2]; SLOTS],
    /// How many uses all windows together should have.
    lead: AtomicU64,
    /// How many uses all threads have passed.
    passed: AtomicU64,
    /// When the uses that are noted in outlooks were last collected.
    collected: AtomicU64,
}

/// Each slot's first epoch and number of epochs, at one moment.
pub(crate) struct Awaited([(u16, u16); SLOTS]);

impl Default for Windows {
    fn default() -> Self {
        Self {
            taken: 0.into(),
            bounds: Default::default(),
            lead: (4 * SHORTEST_LEAD).into(),
            passed: 0.into(),
            collected: 0.into(),
        }
    }
}

pub(crate) fn mark_of(slot: usize, position: u64) -> u16 {
    (slot as u64 * EPOCHS + position / EPOCH_USES % EPOCHS) as u16
}

impl Windows {
    /// Takes a free slot, and gives the position at which its window begins.
    pub(crate) fn open(&self) -> Option<(usize, u64)> {
        let free = |taken: u32| (taken | 1).trailing_ones();
        let taken =
            self.taken.fetch_update(Relaxed, Relaxed, |it| Some(it | 1u32.checked_shl(free(it))?)).ok()?;
        let slot = free(taken) as usize;
        let start = (self.get(slot).end + 1).next_multiple_of(EPOCH_USES);
        self.set(slot, start..start);
        Some((slot, start))
    }

    pub(crate) fn close(&self, slot: usize) {
        self.taken.fetch_and(!(1 << slot), Relaxed);
    }

    pub(crate) fn set(&self, slot: usize, window: Range<u64>) {
        self.bounds[slot][1].store(window.end, Relaxed);
        self.bounds[slot][0].store(window.start, Relaxed);
    }

    /// Counts uses that a thread has passed, and returns the count for all threads.
    pub(crate) fn count_passed(&self, uses: u64) -> u64 {
        self.passed.fetch_add(uses, Relaxed) + uses
    }

    /// The lead for a forecast whose thread has passed `own` uses since all threads' count was `then`.
    ///
    /// Each gets a share in proportion to its pace, so that all look equally far ahead in time.
    pub(crate) fn lead_for(&self, own: u64, then: u64) -> u64 {
        let (all, forecasts) = (self.passed.load(Relaxed) - then, self.taken.load(Relaxed).count_ones());
        let share = (own + SHORTEST_LEAD) as f32 / (all + SHORTEST_LEAD * u64::from(forecasts)) as f32;
        (self.lead.load(Relaxed) as f32 * share) as u64
    }

    /// Takes the share of the cache that forecasts cover and do not await. A longer lead would keep some of that.
    /// `is_mostly_awaited` says that they hold more than half of the cache.
    pub(crate) fn adjust_lead(&self, spare: f32, is_mostly_awaited: bool) {
        let listed: u64 =
            self.open_windows().map(|(_, window)| window.end.saturating_sub(window.start)).sum();
        let factor = (1.0 + GAIN * (spare / SPARE).ln()).max(0.8);
        let (old, new) = (self.lead.load(Relaxed), (listed as f32 * factor) as u64);
        // Windows that have only just begun say nothing against the lead. That lets it outlast the end of a loop.
        if (factor < 1.0 && (is_mostly_awaited || listed > old / 2)) || new > old {
            self.lead.store(new.clamp(SHORTEST_LEAD, LONGEST_LEAD), Relaxed);
        }
    }

    pub(crate) fn note_collection(&self, now: Tick) {
        self.collected.store(now.0, Relaxed);
    }

    /// They are not while the cache fills up, as only evictions collect them.
    pub(crate) fn are_notes_recent(&self, budget: &Budget) -> bool {
        budget.now().0 < self.collected.load(Relaxed) + budget.geometry().limit / 16
    }

    pub(crate) fn are_open(&self) -> bool {
        self.taken.load(Relaxed) != 0
    }

    pub(crate) fn awaited(&self) -> Awaited {
        let mut epochs = [(0, 0); SLOTS];
        for (slot, window) in self.open_windows() {
            let (first, last) = (window.start / EPOCH_USES, window.end / EPOCH_USES);
            epochs[slot] = ((first % EPOCHS) as u16, (last.saturating_sub(first) + GROWTH) as u16);
        }
        Awaited(epochs)
    }

    fn open_windows(&self) -> impl Iterator<Item = (usize, Range<u64>)> {
        let taken = self.taken.load(Relaxed);
        (0..SLOTS).filter(move |slot| taken >> slot & 1 != 0).map(|slot| (slot, self.get(slot)))
    }

    fn get(&self, slot: usize) -> Range<u64> {
        self.bounds[slot][0].load(Relaxed)..self.bounds[slot][1].load(Relaxed)
    }
}

impl Awaited {
    /// Those of a region's `places` that are awaited.
    pub(crate) fn among(&self, region: &Region, places: Places) -> Places {
        let marks = region.outlook().and_then(|it| it.marks());
        let awaited =
            |marks: &[AtomicU16; _]| places.filter(|place| self.includes(&marks[(place % REGION) as usize]));
        marks.map_or_else(Places::default, awaited)
    }

    /// Whether a sample shows several of the region's pages to be awaited.
    pub(crate) fn cover(&self, region: &Region) -> bool {
        let marks = region.outlook().and_then(|it| it.marks());
        marks
            .is_some_and(|marks| marks.iter().step_by(17).filter(|mark| self.includes(mark)).nth(1).is_some())
    }

    #[inline(always)]
    fn includes(&self, mark: &AtomicU16) -> bool {
        let mark = mark.load(Relaxed);
        let (first, count) = self.0[usize::from(mark) / EPOCHS as usize];
        mark.wrapping_sub(first) % (EPOCHS as u16) < count
    }
}
