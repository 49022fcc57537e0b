//! Fetches the rest of a region whose misses come thick and in no order.
//!
//! Nothing tells us whether such a *gamble* paid, so each leaves out two pages at random as probes. Gambles
//! spend credit and a probe that faults soon earns it back, so a job whose gambles lose soon stops making them.

use std::collections::VecDeque;
use std::ops::Range;

use super::{Geometry, Miss};
use crate::table::{Page, REGION, Tick};

/// A gamble is considered at these counts of a region's recent misses, each with its own credit.
/// The first is only for regions that were whole when they left.
const LEVELS: [u32; 3] = [1, 4, 16];
const PROBES: usize = 2;
/// With this reward, gambles break even when five in eight of their pages are used.
const PROBE_REWARD: f32 = 0.8;
/// Success at one level suggests that it would have paid to gamble sooner.
const SOONER_REWARD: f32 = 0.1;
/// Habits change, so every miss earns a little.
const MISS_REWARD: [f32; 3] = [1.0 / 4096.0, 1.0 / 16384.0, 1.0 / 2048.0];
const MOST_CREDIT: f32 = 24.0;
/// With this much credit a gamble goes without probes, at a discount, so that it can be a huge page.
const TRUSTED: f32 = 16.0;
const MOST_PROBES: usize = 128;

/// Counts a region's misses for as long as they are far more than its share of the job's.
#[derive(Clone, Copy, Debug, Default)]
pub struct MissHistory {
    count: u32,
    since: u64,
}

impl MissHistory {
    /// Records the job's fault number `serial`. Only a third of a cacheful of regions can keep up the pace.
    pub fn record(&mut self, serial: u64, is_absent: bool, geometry: &Geometry) -> u32 {
        let longest_gap = (geometry.limit / REGION / 3).max(1);
        if is_absent
            || serial - self.since > u64::from(self.count + 1) * longest_gap
            || self.count == LEVELS[2]
        {
            *self = Self { count: 0, since: serial };
        }
        self.count += 1;
        self.count
    }
}

pub struct Gambles {
    credit: [f32; 3],
    probes: VecDeque<Probe>,
}

struct Probe {
    page: Page,
    level: usize,
    placed: Tick,
}

impl Default for Gambles {
    fn default() -> Self {
        Self { credit: [4.0, 2.0, 8.0], probes: VecDeque::new() }
    }
}

impl Gambles {
    /// Sees whether a miss is on a probe.
    pub fn settle(&mut self, miss: &Miss) {
        while self.probes.pop_front_if(|probe| !miss.is_soon_after(probe.placed)).is_some() {}
        (0..LEVELS.len()).for_each(|level| self.reward(level, MISS_REWARD[level]));
        let hit = self.probes.iter().position(|probe| probe.page == miss.page);
        if let Some(Probe { level, .. }) = hit.and_then(|index| self.probes.remove(index)) {
            self.reward(level, PROBE_REWARD);
            level.checked_sub(1).into_iter().for_each(|sooner| self.reward(sooner, SOONER_REWARD));
        }
    }

    fn reward(&mut self, level: usize, amount: f32) {
        self.credit[level] = (self.credit[level] + amount).min(MOST_CREDIT);
    }

    /// The pages of `window` to fetch, if the miss is worth a gamble.
    pub fn place(&mut self, miss: &Miss, window: Range<Page>) -> Option<Vec<Page>> {
        let level = LEVELS.iter().position(|&count| count == miss.recent_in_region)?;
        let was_whole = miss.table.regions.get(&(miss.page / REGION)).is_some_and(|region| region.whole);
        if self.credit[level] < 1.0 || (level == 0 && !was_whole) {
            return None;
        }
        let mut pages = miss.absent(window);
        if pages.len() < 4 * PROBES {
            return None;
        }
        if self.credit[level] > TRUSTED && pages.len() as u64 == REGION {
            self.credit[level] -= 0.25;
            return Some(pages);
        }
        self.credit[level] -= 1.0;
        for _ in 0..PROBES {
            let index = rand::random_range(0..pages.len());
            if pages[index] != miss.page {
                self.probes.push_back(Probe { page: pages.remove(index), level, placed: miss.now });
            }
        }
        self.probes.drain(..self.probes.len().saturating_sub(MOST_PROBES));
        Some(pages)
    }
}
