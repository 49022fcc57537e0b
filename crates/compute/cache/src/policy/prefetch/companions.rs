//! Learns which instructions' misses are followed at once by a miss next door.
//!
//! A record that straddles two pages costs two misses, where one request would do. Whether it straddles depends on
//! the instruction and on where in the page it missed, so each such pair has its own evidence.

use std::collections::VecDeque;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;

use super::{Advice, Miss, Prefetcher};
use crate::policy::Reason;
use crate::table::{PAGE, Page};

const DISTANCES: [i64; 4] = [-2, -1, 1, 2];
/// A second page costs a sixth of a miss, and pushes out a page that might have been of use.
const WORTHWHILE: f32 = 0.3;
const PARTS_OF_A_PAGE: u64 = 4;
/// One miss in this many goes without its companions, to see if they are still wanted.
const MISSES_PER_PROBE: u32 = 16;
/// A probe lasts for this many misses, which may be other threads'.
const PROBE_LIFE: u32 = 8;
const MOST_SITES: usize = 1024;
const MEMORY: f32 = 0.95;

type Site = (u64, u64);

fn site_of((instruction, address): (u64, u64)) -> Site {
    (instruction, address % PAGE * PARTS_OF_A_PAGE / PAGE)
}

pub struct Companions {
    /// The share of recent probes at each distance that were wanted.
    wanted: FxHashMap<Site, [f32; DISTANCES.len()]>,
    probes: VecDeque<Probe>,
    misses: u32,
    random: SmallRng,
}

struct Probe {
    page: Page,
    site: Site,
    distance: usize,
    placed: u32,
}

impl Prefetcher for Companions {
    fn advise(&mut self, miss: &Miss, advice: &mut Option<Advice>) {
        self.settle(miss);
        advice.get_or_insert_with(|| Advice::new(self.pages(miss), Reason::Miss));
    }

    fn add_companions(&self, site: (u64, u64), page: Page, pages: &mut Vec<Page>) {
        let wanted = self.wanted.get(&site_of(site)).into_iter().flatten().zip(DISTANCES);
        pages.extend(
            wanted.filter(|&(&share, _)| share > WORTHWHILE).map(|(_, it)| page.wrapping_add_signed(it)),
        );
    }

    fn is_last_resort(&self) -> bool {
        true
    }
}

impl Companions {
    pub fn new(seed: u64) -> Self {
        Self {
            wanted: FxHashMap::default(),
            probes: VecDeque::new(),
            misses: 0,
            random: SmallRng::seed_from_u64(seed),
        }
    }

    fn settle(&mut self, miss: &Miss) {
        self.misses = self.misses.wrapping_add(1);
        while self.probes.pop_front_if(|probe| self.misses.wrapping_sub(probe.placed) > PROBE_LIFE).is_some()
        {
        }
        self.probes.retain(|probe| {
            if probe.page == miss.page
                && let Some(wanted) = self.wanted.get_mut(&probe.site)
            {
                wanted[probe.distance] += 1.0 - MEMORY;
            }
            probe.page != miss.page
        });
    }

    /// The page that was missed, and its companions.
    fn pages(&mut self, miss: &Miss) -> Vec<Page> {
        let mut pages = vec![miss.page];
        let Some(site) = miss.site.map(site_of) else { return pages };
        if self.wanted.len() >= MOST_SITES {
            self.wanted.clear();
        }
        let (wanted, is_probing) =
            (self.wanted.entry(site).or_default(), self.random.random_ratio(1, MISSES_PER_PROBE));
        let neighbours = DISTANCES.map(|distance| miss.page.wrapping_add_signed(distance));
        for page in miss.absent(neighbours.into_iter().filter(|page| miss.bounds().contains(page))) {
            let distance = neighbours.iter().position(|&other| other == page).expect("it is one of them");
            if wanted[distance] > WORTHWHILE && !is_probing {
                pages.push(page);
            } else {
                wanted[distance] *= MEMORY;
                self.probes.push_back(Probe { page, site, distance, placed: self.misses });
            }
        }
        pages.sort_unstable();
        pages
    }
}
