//! Describes a cached page by a few small numbers. None is an address, and all times are relative to the cache's size.

use crate::table::{Entry, Page, REGION, Region, Tick};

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
pub fn prior(&[age, state, ..]: &PageFeatures) -> f32 {
    0.35 * (f32::from(state % 8) - 2.0 - (f32::from(age) - ONE_CACHE as f32) / 2.0)
}

pub struct Clock {
    pub now: Tick,
    pub limit: u64,
    offset: i32,
}

/// About twice the binary logarithm: a float's exponent, and the first bit after it.
fn half_octaves(fills: u64) -> i32 {
    ((fills as i64 as f32).to_bits() >> 22) as i32
}

impl Clock {
    pub fn new(now: Tick, limit: u64) -> Self {
        Self { now, limit, offset: ONE_CACHE - half_octaves(limit) }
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

    pub fn of_page(&self, region: &Region, page: Page) -> PageFeatures {
        let entry = region.entry(page);
        let flag = |entry: Entry, flag, value| u8::from(entry.has(flag)) * value;
        // The region's two ends count as neighbours.
        let [below, above] = [REGION - 1, 1].map(|distance| region.entry(page % REGION + distance));
        let neighbour = |entry: Entry| flag(entry, Entry::CACHED, 16) + self.scale(entry.age(self.now)) / 2;
        [
            self.scale(entry.age(self.now)),
            entry.score() as u8 + flag(entry, Entry::GUESSED, 8) + flag(entry, Entry::STORED, 16),
            neighbour(below),
            neighbour(above),
        ]
    }

    fn scale(&self, fills: u64) -> u8 {
        (half_octaves(fills) + self.offset).clamp(0, i32::from(NEVER) - 1) as u8
    }
}
