//! Says how ready each page is to leave.

use sk_protocol::page::SpaceId;

use super::victims::Judge;
use crate::budget::Geometry;
use crate::cache::Cache;
use crate::policy::hit_density::{Estimator, Learner};
use crate::policy::windows::Awaited;
use crate::table::{Entry, Page, PageBits, Region, Tick};

/// Pages younger than this stay, so that an instruction that needs several can always get them all.
pub const YOUNGEST_VICTIM: u64 = 128;

/// The highest go first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// Its next use has been foreseen. It goes only if nothing else can.
    #[default]
    Awaited,
    /// It is so young that it may not have had the use that it was fetched for. This is its age.
    InGrace(u32),
    Stale(i32),
}

pub fn may_go(entry: Entry, now: Tick) -> bool {
    entry.is_settled() && entry.age(now) >= YOUNGEST_VICTIM
}

/// Ranks pages at one moment: by their learnt hit density, or without a learner by their staleness.
pub struct Ranking<'a> {
    cache: &'a Cache,
    learner: Option<&'a mut Learner>,
    estimator: Estimator,
    awaited: Awaited,
    now: Tick,
    geometry: Geometry,
}

impl<'a> Ranking<'a> {
    pub fn new(cache: &'a Cache, learner: Option<&'a mut Learner>) -> Self {
        let (now, geometry) = (cache.budget.now(), cache.budget.geometry());
        Self {
            cache,
            learner,
            estimator: Estimator::new(now, geometry.limit),
            awaited: cache.windows.awaited(),
            now,
            geometry,
        }
    }

    /// Gives `None` if the page may not leave.
    pub fn of(&mut self, space: SpaceId, region: &Region, page: Page) -> Option<Rank> {
        let (entry, now) = (region.entry(page), self.now);
        may_go(entry, now).then(|| match &self.learner {
            _ if self.awaited.has(region, page) || self.cache.fork_server.keeps(space, entry) => {
                Rank::Awaited
            }
            // Where forecasts know the uses to come, a page that they do not await has had its use.
            _ if entry.age(now) < self.geometry.grace() / if region.is_forecast { 4 } else { 1 } => {
                Rank::InGrace(entry.age(now) as u32)
            }
            Some(learner) => {
                Rank::Stale((-1024.0 * self.estimator.log_density(learner, space, region, page)) as i32)
            }
            None => Rank::Stale(
                self.cache.settings.policies.replacement.staleness(entry, now, &self.geometry) as i32,
            ),
        })
    }
}

/// Takes the pages whose rank reaches a threshold, which about one in `share` does.
pub struct AboveThreshold<'a> {
    pub ranking: Ranking<'a>,
    pub threshold: Rank,
    pub share: u64,
}

impl Judge for AboveThreshold<'_> {
    fn spared(&self, region: &Region) -> PageBits {
        if self.threshold > Rank::Awaited { self.ranking.awaited.all_in(region) } else { PageBits::default() }
    }

    fn is_victim(&mut self, space: SpaceId, region: &Region, page: Page) -> bool {
        let (rank, limit) = (self.ranking.of(space, region, page), self.ranking.geometry.limit);
        rank >= Some(self.threshold)
            || (matches!(rank, Some(Rank::Stale(_)))
                && self
                    .ranking
                    .learner
                    .as_mut()
                    .is_some_and(|learner| learner.explores(page, limit, self.share)))
    }

    fn chosen(&mut self, space: SpaceId, region: &Region, victims: &[Page]) {
        let Ranking { cache, learner, estimator, .. } = &mut self.ranking;
        learner
            .iter_mut()
            .for_each(|learner| learner.watch(&cache.outcomes, estimator, space, region, victims));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::forecast::Forecast;
    use crate::forecast::tests::{SPACE, half_cached_table};

    #[test]
    fn a_page_whose_use_is_foreseen_goes_last_but_can_go() {
        let cache = half_cached_table();
        cache.budget.advance(1 << 20);
        let rank = |page| {
            cache.shards.with(page, |locked| {
                Ranking::new(&cache, None).of(SPACE, locked.shard.parts[&SPACE].table.region(page)?, page)
            })
        };
        let mut forecast = Forecast::new(&cache, SPACE).unwrap();
        forecast.extend(&cache, &[2]);
        forecast.extend(&cache, &[4; 2000]);
        assert_eq!(rank(2), Some(Rank::Awaited));
        assert!(Rank::Awaited < Rank::InGrace(0) && Rank::InGrace(u32::MAX) < Rank::Stale(i32::MIN));
        forecast.pass(forecast.end() - 1);
        assert_eq!([rank(2), rank(4)], [rank(6), Some(Rank::Awaited)], "once passed, it is like any other");
    }
}
