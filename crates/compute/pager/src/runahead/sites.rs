//! Decides which misses are worth an episode of runahead, and how far it goes.
//!
//! Each instruction that misses has its own record. To learn whether an episode was right, the last page that it found
//! is left out as a *probe*. The thread must miss somewhere to start the next episode, so that usually costs nothing.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use sk_runahead::Mode;

use super::tally::{MISS, Tally};
use sk_cache::Geometry;
use sk_cache::table::{Page, Tick};

const SHALLOWEST: f32 = 8.0;
const DEEPEST: u64 = 1024;
/// An episode must have been cut off at this many pages, to be carried on continuously.
const LONG_EPISODE: u32 = 64;
/// And this share of its site's probes must have been missed in time.
const ACCURATE: f32 = 0.75;
/// A slice is given the chance to prove that, while its share is above this.
const PLAUSIBLE: f32 = 0.4;
const LONGEST_PAUSE: u32 = 2048;
const LONGEST_COMPILED_WAIT: u32 = 32;
const MOST_SITES: usize = 1024;
const MOST_PROBES: usize = 64;
/// An episode that ends by itself does not get its probe for nothing, so only one in this many leaves one.
const SHORT_EPISODES_PER_PROBE: u32 = 4;
/// How much of the evidence is left after each new probe or episode.
const MEMORY: f32 = 0.875;

#[derive(Default)]
pub struct Sites {
    sites: FxHashMap<Route, Site>,
    /// Each with the instruction whose episode left it.
    probes: VecDeque<(Page, Route, Tick)>,
}

/// The instruction that an episode begins at, and how it goes.
pub type Route = (u64, Mode);

#[derive(Clone, Copy)]
struct Site {
    /// The most pages that its next episode may find.
    depth: f32,
    /// The share of its recent probes that were missed in time.
    accuracy: f32,
    /// What its recent episodes have saved, on average.
    gain: f32,
    /// The share of its recent episodes that found as many pages as they were allowed to.
    reach: f32,
    episodes: u32,
    /// How many misses to let pass before the next episode, and how many it was last time.
    resting: u32,
    pause: u32,
    /// The same two for long episodes before the next continuous one.
    waiting: u32,
    wait: u32,
    /// Whether the slice of its last long episode could be compiled.
    has_compiled: bool,
}

impl Site {
    fn new() -> Self {
        Self {
            depth: SHALLOWEST,
            accuracy: 0.5,
            gain: 0.0,
            reach: 1.0,
            episodes: 0,
            resting: 4,
            pause: 4,
            waiting: 0,
            wait: 0,
            has_compiled: false,
        }
    }

    fn is_in_long_loop(&self) -> bool {
        self.reach > 0.5 && self.depth >= LONG_EPISODE as f32
    }

    /// Whether a few more episodes of this slice are likely to lead to continuous runahead.
    fn may_come_to_continue(&self) -> bool {
        self.reach > 0.5 && self.accuracy > PLAUSIBLE && self.waiting <= 1
    }
}

/// The most pages that are fetched for a thread at one time.
pub fn deepest(geometry: &Geometry) -> u64 {
    (geometry.limit / 64).min(DEEPEST)
}

impl Sites {
    /// A thread has missed `page`.
    pub fn missed(&mut self, page: Page, now: Tick, geometry: &Geometry) {
        while self
            .probes
            .pop_front_if(|(_, _, placed)| now.0.saturating_sub(placed.0) > geometry.limit / 8)
            .is_some()
        {}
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

    /// How an episode from this instruction should go and how many pages it may find, if there is to be one.
    pub fn plan(&mut self, instruction: u64, geometry: &Geometry) -> Option<(Mode, u32)> {
        if self.sites.len() >= MOST_SITES {
            self.sites.clear();
        }
        let mode = self.choose_mode(instruction)?;
        let site = self.sites.get_mut(&(instruction, mode))?;
        // A compiled slice goes further and costs less once it runs continuously, so its episode hands over early.
        let hands_over = site.has_compiled && site.waiting <= 1 && site.accuracy > ACCURATE;
        let deepest = deepest(geometry).min(if hands_over { LONG_EPISODE.into() } else { u64::MAX });
        site.depth = (site.depth * (0.4 + site.accuracy)).min(deepest as f32).max(SHALLOWEST);
        Some((mode, site.depth as u32))
    }

    fn choose_mode(&mut self, instruction: u64) -> Option<Mode> {
        let is_curious = rand::random_ratio(1, 16);
        let is_long = self.sites.get(&(instruction, Mode::Full)).is_some_and(Site::is_in_long_loop);
        let appeal = |mode| {
            let site = self.sites.entry((instruction, mode)).or_insert_with(Site::new);
            site.resting = site.resting.saturating_sub(1);
            // One that has been losing is tried when its rest is over, or it could never win again.
            // Only a slice can go on continuously, which gains far more than its short episodes show.
            let is_on_its_way = mode == Mode::Slice && is_long && site.may_come_to_continue();
            let promise = if site.gain > 0.0 && !is_on_its_way { site.gain } else { f32::INFINITY };
            (site.resting == 0).then(|| (if is_curious { rand::random() } else { promise }, mode))
        };
        [Mode::Full, Mode::Slice]
            .into_iter()
            .filter_map(appeal)
            .max_by(|a, b| a.0.total_cmp(&b.0))
            .map(|(_, mode)| mode)
    }

    /// Takes an episode's result, and says whether to leave out the last page that it found.
    pub fn returned(&mut self, instruction: Route, tally: Tally, last: Option<Page>, now: Tick) -> bool {
        let Some(site) = self.sites.get_mut(&instruction) else { return false };
        // It says nothing of the site, unless the site has yet to show a gain.
        if tally.is_retracing() && site.gain > 0.0 {
            site.gain -= (1.0 - MEMORY) * tally.cost();
            return false;
        }
        let found = tally.found;
        let gain = found as f32 * site.accuracy.min(1.0) * MISS - tally.cost();
        site.gain = MEMORY * site.gain + (1.0 - MEMORY) * gain;
        site.episodes = site.episodes.wrapping_add(1);
        (site.resting, site.pause) = match site.gain > 0.0 {
            true => (0, (site.pause / 2).max(1)),
            false => (site.pause, LONGEST_PAUSE.min(site.pause + site.pause.div_ceil(2))),
        };
        let was_cut_short = found < site.depth as u32;
        site.reach = MEMORY * site.reach + if was_cut_short { 0.0 } else { 1.0 - MEMORY };
        if was_cut_short {
            site.depth = site.depth.min(2.0 * found as f32).max(0.9 * site.depth);
        }
        let is_probing =
            !was_cut_short || site.gain <= 0.0 || site.episodes.is_multiple_of(SHORT_EPISODES_PER_PROBE);
        let Some(probe) = last.filter(|_| is_probing) else { return false };
        site.accuracy *= MEMORY;
        self.probes.drain(..(self.probes.len() + 1).saturating_sub(MOST_PROBES));
        self.probes.push_back((probe, instruction, now));
        true
    }

    /// Whether an episode that was cut off in the middle of a loop, with this many pages, should go on continuously.
    pub fn favours_continuing(&mut self, route: Route, found: u32) -> bool {
        let is_promising = |site: &&mut Site| found >= LONG_EPISODE && site.accuracy > ACCURATE;
        let Some(site) = self.sites.get_mut(&route).filter(is_promising) else { return false };
        site.waiting = site.waiting.saturating_sub(1);
        site.waiting == 0
    }

    /// Whether to go on with a slice. Recordings of one loop differ, so if the last one compiled, the next one is likely to.
    pub fn accepts(&mut self, route: Route, is_compiled: bool) -> bool {
        self.sites
            .get_mut(&route)
            .is_some_and(|site| !std::mem::replace(&mut site.has_compiled, is_compiled) || is_compiled)
    }

    pub fn continuous_ended(&mut self, route: Route, has_paid: bool) {
        if let Some(site) = self.sites.get_mut(&route) {
            site.wait = if has_paid {
                0
            } else {
                (2 * site.wait + 1).min(if site.has_compiled { LONGEST_COMPILED_WAIT } else { LONGEST_PAUSE })
            };
            site.waiting = site.wait;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The modes of a loop's episodes, until one goes on continuously. A slice finds at most `slice_finds` pages.
    fn modes(slice_finds: u32) -> Vec<Mode> {
        let (mut sites, geometry, mut modes) = (Sites::default(), Geometry::new(1 << 14), Vec::new());
        // A mode that starts behind is tried at random, and may take some hundreds of episodes to catch up.
        for probe in 0..20_000 {
            let Some((mode, depth)) = sites.plan(1, &geometry) else { continue };
            modes.push(mode);
            let (mut tally, found) =
                (Tally::default(), if mode == Mode::Slice { depth.min(slice_finds) } else { depth });
            (0..found).for_each(|_| tally.add_find());
            if found == depth && sites.favours_continuing((1, mode), found) && mode == Mode::Slice {
                break;
            }
            sites.returned((1, mode), tally, Some(probe), Tick(0));
            sites.missed(probe, Tick(0), &geometry);
        }
        modes
    }

    #[test]
    fn a_long_loop_is_soon_followed_continuously_whichever_mode_gains_first() {
        for _ in 0..200 {
            let episodes = modes(u32::MAX).len();
            assert!(episodes < 60, "{episodes}");
        }
    }

    #[test]
    fn a_loop_whose_slice_finds_little_is_interpreted_in_full() {
        let modes = modes(4);
        assert!(modes.iter().filter(|&&mode| mode == Mode::Slice).count() < modes.len() / 8);
    }
}
