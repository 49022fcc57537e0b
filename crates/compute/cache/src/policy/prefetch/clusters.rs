//! Decides whether a miss that follows no pattern should bring its neighbours along.
//!
//! Many programs work in blocks of tens of kilobytes, which are over before a stream could get going. To learn
//! whether this one does, a neighbour of some misses is left out as a *probe*, to see if it is soon missed too.

use std::collections::VecDeque;
use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{Advice, Miss, Prefetcher};
use crate::policy::Reason;
use crate::table::{Page, Tick};

const CLUSTER: u64 = 16;
/// A neighbour costs a quarter of a miss with its eviction. It must be that much likelier than the page that it pushes out.
const WORTHWHILE: f32 = 0.25;
const MISSES_PER_PROBE: u32 = 8;
const MOST_PROBES: usize = 128;
/// How much of the evidence is left after each new probe.
const MEMORY: f32 = 0.98;

pub struct Clusters {
    probes: VecDeque<(Page, Tick)>,
    misses: u32,
    /// The share of recent probes that were wanted.
    wanted: f32,
    random: SmallRng,
}

impl Prefetcher for Clusters {
    fn advise(&mut self, miss: &Miss, advice: &mut Option<Advice>) {
        self.settle(miss, &(miss.page..miss.page + 1));
        match advice {
            None => {
                *advice = Some(self.pages(miss))
                    .filter(|pages| pages.len() > 1)
                    .map(|pages| Advice::new(pages, Reason::Miss))
            }
            Some(Advice { pages, stream: Some(_), .. }) if !self.pay(miss) => {
                self.settle(miss, &(pages[0]..pages[pages.len() - 1] + 1))
            }
            // A stream that has only just started need not creep up to the size of a cluster.
            Some(Advice { pages, stream: Some(_), .. })
                if (pages.len() as u64) < CLUSTER && !miss.is_first_touch() =>
            {
                pages.extend(miss.absent(miss.aligned(CLUSTER)));
                pages.sort_unstable();
                pages.dedup();
            }
            Some(_) => {}
        }
    }

    fn is_last_resort(&self) -> bool {
        true
    }
}

impl Clusters {
    pub fn new(seed: u64) -> Self {
        Self { probes: VecDeque::new(), misses: 0, wanted: 0.0, random: SmallRng::seed_from_u64(seed) }
    }

    fn pay(&self, miss: &Miss) -> bool {
        self.wanted > WORTHWHILE + miss.refault_chance
    }

    /// The program has missed one of `pages`, or is about to.
    fn settle(&mut self, miss: &Miss, pages: &Range<Page>) {
        while self.probes.pop_front_if(|(_, placed)| !miss.is_soon_after(*placed)).is_some() {}
        // Counting is several times faster than retaining, and nearly always finds none.
        let length = pages.end - pages.start;
        let found = self.probes.iter().filter(|(page, _)| page.wrapping_sub(pages.start) < length).count();
        if found > 0 {
            self.probes.retain(|(page, _)| !pages.contains(page));
            self.wanted += (1.0 - MEMORY) * found as f32;
        }
    }

    fn pages(&mut self, miss: &Miss) -> Vec<Page> {
        self.misses = self.misses.wrapping_add(1);
        let is_probing = self.misses.is_multiple_of(MISSES_PER_PROBE);
        if !is_probing && !self.pay(miss) {
            return vec![miss.page];
        }
        let mut pages = miss.absent(miss.aligned(CLUSTER));
        if is_probing && pages.len() > 1 {
            let place = pages.binary_search(&miss.page).expect("the page is absent");
            let other = (place + self.random.random_range(1..pages.len())) % pages.len();
            self.probes.drain(..(self.probes.len() + 1).saturating_sub(MOST_PROBES));
            self.probes.push_back((pages.remove(other), miss.now));
            self.wanted *= MEMORY;
        }
        if self.pay(miss) { pages } else { vec![miss.page] }
    }
}
