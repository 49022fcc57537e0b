//! Describes a cached page by a few small numbers. None is an address, and all times are relative to the cache's size.

use crate::table::{Entry, Page, Region, Tick};

/// Every feature is below this.
pub const VALUES: usize = 32;
/// The scale of times has two steps for each doubling, and this one for a cache's worth of fills.
const ONE_CACHE: i32 = 18;
const NEVER: u8 = VALUES as u8 - 1;

/// Its pages' usual absence, the times since its last fill and its last miss, and how much of it is cached,
/// unless it is whole or forecasts cover it.
pub type RegionFeatures = [u8; 4];
/// Its age, its reuse score and how it came, and the states of its two neighbours.
pub type PageFeatures = [u8; 4];

#[derive(Clone, Copy)]
pub struct Features {
    pub region: RegionFeatures,
    pub page: PageFeatures,
}

/// The log density that is assumed before anything has been learnt. It ranks pages as their reuse scores do.
#[inline]
pub fn prior(&[age, state, ..]: &PageFeatures) -> f32 {
    0.35 * (f32::from(state % 8) - 2.0 - (f32::from(age) - ONE_CACHE as f32) / 2.0)
}

#[derive(Clone, Copy)]
pub struct Clock {
    pub now: Tick,
    pub limit: u64,
    /// The times, in fills, at which the scale begins and ends.
    shortest: f32,
    longest: f32,
}

/// A float's bits from this one on are its exponent and the first bit after it: about twice its binary logarithm.
const HALF_OCTAVE: u32 = 22;

impl Clock {
    pub fn new(now: Tick, limit: u64) -> Self {
        let first = ((limit.max(1) as f32).to_bits() >> HALF_OCTAVE) - ONE_CACHE as u32;
        let [shortest, longest] =
            [0, NEVER - 1].map(|step| f32::from_bits((first + u32::from(step)) << HALF_OCTAVE));
        Self { now, limit, shortest, longest }
    }

    pub fn of_region(&self, region: &Region) -> RegionFeatures {
        let (history, since) = (&region.history, |then: Tick| self.scale(self.now.0.saturating_sub(then.0)));
        [
            history.usual_absence().map_or(NEVER, |absence| self.scale(absence)),
            since(history.last_fill),
            since(history.last_miss),
            match (region.whole, region.is_forecast) {
                (false, false) => region.cached().isqrt() as u8,
                (is_whole, is_forecast) => NEVER - u8::from(is_forecast) - 2 * u8::from(!is_whole),
            },
        ]
    }

    #[inline(always)]
    pub fn of_page(&self, region: &Region, page: Page) -> PageFeatures {
        let entry = region.entry(page);
        let flag = |entry: Entry, flag, value| u8::from(entry.has(flag)) * value;
        // The region's two ends count as neighbours.
        let (below, above) = (region.entry(page.wrapping_sub(1)), region.entry(page.wrapping_add(1)));
        let neighbour = |entry: Entry| flag(entry, Entry::CACHED, 16) + self.scale(entry.age(self.now)) / 2;
        [
            self.scale(entry.age(self.now)),
            entry.score() as u8 + flag(entry, Entry::GUESSED, 8) + flag(entry, Entry::STORED, 16),
            neighbour(below),
            neighbour(above),
        ]
    }

    #[inline(always)]
    fn scale(&self, fills: u64) -> u8 {
        // Unlike an integer, a float is clamped with no branch.
        let fills = (fills as i64 as f32).clamp(self.shortest, self.longest);
        (fills.to_bits().wrapping_sub(self.shortest.to_bits()) >> HALF_OCTAVE) as u8
    }
}
