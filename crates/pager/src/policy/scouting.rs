//! Decides which misses are worth a scout's trip, and how far it goes.
//!
//! Each instruction that misses has its own record. To learn whether a trip was right, the last page that it found
//! is left out as a *probe*. The thread must miss somewhere to start the next trip, so that usually costs nothing.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::Geometry;
use crate::table::{Page, Tick};

/// Rough costs in nanoseconds. Only their ratios matter.
const MISS: f32 = 30_000.0;
const PAGE_IN_A_BATCH: f32 = 7_000.0;
const STEP: f32 = 6.0;
const READ: f32 = 1_000.0;

const SHALLOWEST: f32 = 8.0;
const DEEPEST: u64 = 1024;
/// A party may go this many times as far.
const PARTY_DEPTH: u64 = 2;
/// A trip that finds this many pages shows where its time goes.
const LONG_TRIP: u32 = 64;
const LONGEST_PAUSE: u32 = 2048;
const RETRACED_PAGES: u32 = 16;
const MOST_SITES: usize = 4096;
const MOST_PROBES: usize = 64;
/// A trip that ends by itself does not get its probe for nothing, so only one in this many leaves one.
const SHORT_TRIPS_PER_PROBE: u32 = 4;
/// How much of the evidence is left after each new probe or trip.
const MEMORY: f32 = 0.875;

#[derive(Default)]
pub struct Scouting {
    sites: FxHashMap<Route, Site>,
    /// Each with the instruction whose trip left it.
    probes: VecDeque<(Page, Route, Tick)>,
}

/// The instruction that a trip begins at, and how it goes.
pub type Route = (u64, Way);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Way {
    Walk,
    Shortcut,
    /// A shortcut that idle CPUs share.
    Party,
}

#[derive(Clone, Copy)]
struct Site {
    /// The most pages that its next trip may find.
    depth: f32,
    /// The share of its recent probes that were missed in time.
    accuracy: f32,
    /// What its recent trips have saved, on average.
    gain: f32,
    trips: u32,
    /// How many misses to let pass before the next trip, and how many it was last time.
    resting: u32,
    pause: u32,
    /// Its last long trip went mostly on reads, which is what a party can share.
    suits_a_party: bool,
}

/// What a trip has done so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub found: u32,
    /// By the others in its party, at no cost to it.
    pub found_by_guests: u32,
    pub steps: u32,
    pub reads: u32,
    /// Cached pages that it has come to, and that a trip has only just come to or fetched.
    pub retraced: u32,
    /// The other cached pages.
    pub fresh: u32,
    cost_at_last_find: f32,
}

impl Site {
    fn new() -> Self {
        Self {
            depth: SHALLOWEST,
            accuracy: 0.5,
            gain: 0.0,
            trips: 0,
            resting: 4,
            pause: 4,
            suits_a_party: false,
        }
    }
}

impl Tally {
    fn cost(&self) -> f32 {
        self.steps as f32 * STEP + self.reads as f32 * READ + self.found as f32 * PAGE_IN_A_BATCH
    }

    pub fn add_find(&mut self) {
        self.found += 1;
        self.cost_at_last_find = self.cost();
    }

    /// The thread has missed a page that the last trip overlooked, and what follows is there already.
    fn is_retracing(&self) -> bool {
        self.retraced >= RETRACED_PAGES && self.retraced > 8 * (self.found + self.fresh) && self.found < 4
    }

    /// A trip may risk a little, and then lives on what it finds.
    pub fn may_go_on(&self, depth: u32) -> bool {
        let risk = (1.0 + depth as f32 / 64.0) * MISS;
        !self.is_retracing()
            && self.found < depth
            && self.cost() < risk + self.cost_at_last_find.min(self.found as f32 * MISS)
    }
}

impl Scouting {
    /// A thread has missed `page`.
    pub fn missed(&mut self, page: Page, now: Tick, geometry: &Geometry) {
        while self.probes.pop_front_if(|(_, _, placed)| now.0 - placed.0 > geometry.limit / 8).is_some() {}
        if let Some(place) = self.probes.iter().rposition(|probe| probe.0 == page) {
            let (_, instruction, _) = self.probes.remove(place).expect("it was just found");
            if let Some(site) = self.sites.get_mut(&instruction) {
                site.accuracy += 1.0 - MEMORY;
            }
        }
    }

    pub fn is_probe(&self, page: Page) -> bool {
        self.probes.iter().any(|probe| probe.0 == page)
    }

    /// How a trip from this instruction should go and how many pages it may find, if there is to be one.
    pub fn plan(&mut self, instruction: u64, geometry: &Geometry) -> Option<(Way, u32)> {
        if self.sites.len() >= MOST_SITES {
            self.sites.clear();
        }
        let way = self.choose_way(instruction)?;
        let site = self.sites.get_mut(&(instruction, way))?;
        let scouts = if way == Way::Party { PARTY_DEPTH } else { 1 };
        let deepest = (scouts * (geometry.limit / 64).min(DEEPEST)) as f32;
        site.depth = (site.depth * (0.4 + site.accuracy)).min(deepest).max(SHALLOWEST);
        Some((way, site.depth as u32))
    }

    fn choose_way(&mut self, instruction: u64) -> Option<Way> {
        let mut ways = &[Way::Walk, Way::Shortcut][..];
        if let Some(&alone) = self.sites.get(&(instruction, Way::Shortcut)).filter(|site| site.suits_a_party)
        {
            self.sites.entry((instruction, Way::Party)).or_insert(Site { gain: 2.0 * alone.gain, ..alone });
            ways = &[Way::Walk, Way::Shortcut, Way::Party];
        }
        let is_curious = rand::random_ratio(1, 16);
        let appeal = |&way| {
            let site = self.sites.entry((instruction, way)).or_insert_with(Site::new);
            site.resting = site.resting.saturating_sub(1);
            // One that has been losing is tried when its rest is over, or it could never win again.
            let promise = if site.gain > 0.0 { site.gain } else { f32::INFINITY };
            (site.resting == 0).then(|| (if is_curious { rand::random() } else { promise }, way))
        };
        ways.iter().filter_map(appeal).max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, way)| way)
    }

    /// Takes a trip's result, and says whether to leave out the last page that it found.
    pub fn returned(&mut self, instruction: Route, tally: Tally, last: Option<Page>, now: Tick) -> bool {
        let Some(site) = self.sites.get_mut(&instruction) else { return false };
        // It says nothing of the site, unless the site has yet to show a gain.
        if tally.is_retracing() && site.gain > 0.0 {
            site.gain -= (1.0 - MEMORY) * tally.cost();
            return false;
        }
        let found = tally.found + tally.found_by_guests;
        if found >= LONG_TRIP {
            site.suits_a_party = tally.reads as f32 * READ > 2.0 * tally.steps as f32 * STEP;
        }
        let gain = found as f32 * site.accuracy.min(1.0) * MISS - tally.cost();
        site.gain = MEMORY * site.gain + (1.0 - MEMORY) * gain;
        site.trips = site.trips.wrapping_add(1);
        (site.resting, site.pause) = match site.gain > 0.0 {
            true => (0, (site.pause / 2).max(1)),
            false => (site.pause, LONGEST_PAUSE.min(site.pause + site.pause.div_ceil(2))),
        };
        let was_cut_short = found < site.depth as u32;
        if was_cut_short {
            site.depth = site.depth.min(2.0 * found as f32).max(0.9 * site.depth);
        }
        let is_probing =
            !was_cut_short || site.gain <= 0.0 || site.trips.is_multiple_of(SHORT_TRIPS_PER_PROBE);
        let Some(probe) = last.filter(|_| is_probing) else { return false };
        site.accuracy *= MEMORY;
        self.probes.drain(..(self.probes.len() + 1).saturating_sub(MOST_PROBES));
        self.probes.push_back((probe, instruction, now));
        true
    }
}
