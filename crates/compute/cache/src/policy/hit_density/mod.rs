//! Learns, while a job runs, what each cached page is worth.
//!
//! A page's *hit density* is the cost that keeping it saves, for each unit of time that it holds a frame. With no access bits, the only
//! evidence is what happens after an eviction. So some victims are kept as *samples*, each with the [`Features`] that it had when it
//! left. [`Outcomes`] notes when and how each returns, and a small [`Model`] is fitted to them. Every job starts with an untrained model.

mod features;
mod model;
mod outcomes;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use sk_protocol::page::SpaceId;

pub use self::features::Clock;
use self::features::Features;
use self::model::{Model, Sum};
use self::outcomes::SLOTS;
pub use self::outcomes::{Outcomes, Return};
use crate::table::{Page, Places, REGION, Region, Tick};

/// A return counts for `e` times less after each so many fills, as a share of the cache.
const HORIZON: f32 = 0.35;
/// A sample lasts for about so many caches' worth of evictions.
const SAMPLE_LIFE: u64 = 2;
/// A small cache has no more than one victim in this many sampled, which bounds the cost for each.
const SHORTEST_INTERVAL: u64 = 8;
const UPDATES_PER_SAMPLE: u32 = 8;
/// One page is evicted regardless of its worth for about so many samples, or the model would never learn that it overrates some.
const SAMPLES_PER_EXPLORATION: u64 = 6;

pub struct Learner {
    model: Model,
    /// Each is in the slot that [`Outcomes`] has for its page.
    samples: Box<[Option<Sample>]>,
    used_slots: Vec<u16>,
    updates_due: u32,
    victims_until_sample: u64,
    looks_until_exploration: u64,
    /// The pages of the part being chosen that were picked regardless of their worth.
    explored: Vec<Page>,
    random: SmallRng,
}

#[derive(Clone, Copy)]
struct Sample {
    features: Features,
    left: Tick,
}

/// Estimates the pages of one region at one moment. What they have in common is worked out once.
pub struct Estimator<'a> {
    model: &'a Model,
    clock: Clock,
    region: &'a Region,
    sum: Sum,
}

impl Estimator<'_> {
    /// The natural logarithm of a cached page's hit density, in misses for each cache's worth of fills.
    #[inline(always)]
    pub fn log_density(&self, page: Page) -> f32 {
        self.model.predict(&self.sum, &self.clock.of_page(self.region, page))
    }
}

impl Learner {
    pub fn new(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        Self {
            model: Model::new(&mut random),
            samples: vec![None; SLOTS].into(),
            used_slots: Vec::new(),
            updates_due: 0,
            victims_until_sample: 0,
            looks_until_exploration: 1024,
            explored: Vec::new(),
            random,
        }
    }

    pub fn estimator<'a>(&'a self, clock: Clock, region: &'a Region) -> Estimator<'a> {
        Estimator { model: &self.model, clock, region, sum: self.model.sum_of(&clock.of_region(region)) }
    }

    /// Picks a few pages of the region with this index, which are to leave although they seem worth keeping. `kept` has those
    /// that do seem so. One page in `looks_per_victim` leaves in the usual way.
    pub fn explore(&mut self, index: u64, kept: Places, limit: u64, looks_per_victim: u64) -> Places {
        let (mut picked, mut left, mut kept) = (Places::default(), kept.count(), kept.into_iter());
        while let Some(place) = kept.nth(self.looks_until_exploration as usize) {
            left -= self.looks_until_exploration + 1;
            let mean = looks_per_victim * sampling_interval(limit) * SAMPLES_PER_EXPLORATION;
            self.looks_until_exploration = self.random.random_range(0..2 * mean);
            self.explored.push(index * REGION + place);
            picked.set(place, true);
        }
        self.looks_until_exploration -= left;
        picked
    }

    /// Samples some of the victims that are about to leave one region.
    pub fn watch(
        &mut self,
        outcomes: &Outcomes,
        clock: Clock,
        space: SpaceId,
        region: &Region,
        victims: &[Page],
    ) {
        for &page in victims {
            match self.victims_until_sample.checked_sub(1) {
                _ if self.explored.contains(&page) => {}
                Some(fewer) => {
                    self.victims_until_sample = fewer;
                    continue;
                }
                None => {
                    self.victims_until_sample =
                        self.random.random_range(0..2 * sampling_interval(clock.limit))
                }
            }
            let features = Features { region: clock.of_region(region), page: clock.of_page(region, page) };
            let slot = outcomes.expect(space, page);
            if self.samples[slot].replace(Sample { features, left: clock.now }).is_none() {
                self.used_slots.push(slot as u16);
            }
            self.updates_due += UPDATES_PER_SAMPLE;
        }
    }

    /// Fits the model a little better. A page that has yet to return counts as having stayed away until now.
    pub fn train(&mut self, outcomes: &Outcomes, now: Tick, limit: u64) {
        self.explored.clear();
        for _ in 0..std::mem::take(&mut self.updates_due) {
            let slot = usize::from(self.used_slots[self.random.random_range(0..self.used_slots.len())]);
            let Sample { features, left } = self.samples[slot].expect("the slot is used");
            let (absence, cost) = outcomes.of(slot, left).unwrap_or((now.0.saturating_sub(left.0), 0.0));
            let discount = (-(absence as f32) / limit as f32 / HORIZON).exp();
            self.model.update(&features, cost * discount, HORIZON * (1.0 - discount));
        }
    }
}

/// One victim in this many is sampled.
fn sampling_interval(limit: u64) -> u64 {
    (SAMPLE_LIFE * limit / SLOTS as u64).max(SHORTEST_INTERVAL)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::table::{Entry, Ledger, region_pages};

    #[test]
    fn it_learns_that_old_pages_are_worth_more_than_young_ones_when_only_those_return() {
        const LIMIT: u64 = 1 << 14;
        let (mut learner, outcomes, space) = (Learner::new(1), Outcomes::default(), SpaceId(0));
        let mut advantages = Vec::new();
        for round in 0..100 {
            let now = Tick(2 * LIMIT + round * 2 * REGION);
            let clock = Clock::new(now, LIMIT);
            let [old, young] = [(2 * round, LIMIT), (2 * round + 1, LIMIT / 16)].map(|(index, age)| {
                let (mut region, pages) = (Region::default(), Vec::from_iter(region_pages(index)));
                let entry = Entry::default().with(Entry::CACHED).stamped(Tick(now.0 - age));
                pages.iter().for_each(|&page| region.set(page, entry, &mut Ledger::default()));
                learner.watch(&outcomes, clock, space, &region, &pages);
                learner.estimator(clock, &region).log_density(pages[7])
            });
            region_pages(2 * round)
                .for_each(|page| outcomes.returned(space, page, Tick(now.0 + LIMIT / 8), Return::Missed));
            learner.train(&outcomes, now, LIMIT);
            advantages.push(old - young);
        }
        assert!(advantages[0] < 0.0 && advantages[99] > 2.0, "{advantages:?}");
    }
}
