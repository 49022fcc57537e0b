//! Says how ready each page is to leave.

use sk_protocol::page::SpaceId;

use super::victims::Judge;
use crate::budget::Geometry;
use crate::cache::Cache;
use crate::policy::hit_density::{Clock, Estimator, Learner};
use crate::policy::windows::Awaited;
use crate::table::{Entry, Page, Places, Region, Tick};

/// Pages younger than this stay, so that an instruction that needs several can always get them all.
pub const YOUNGEST_VICTIM: u64 = 128;

/// The highest go first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// It is awaited, and its forecast has already fetched it or found it cached. Its thread would miss it.
    #[default]
    Due,
    /// Its next use has been foreseen, so it goes only when no other can. Its forecast will fetch it again in time.
    Awaited,
    /// It is so young that it may not have had the use that it was fetched for. This is its age.
    InGrace(u32),
    Stale(i32),
}

#[inline]
pub fn may_go(entry: Entry, now: Tick) -> bool {
    entry.is_settled() && entry.age(now) >= YOUNGEST_VICTIM
}

/// Ranks pages at one moment: by their learnt hit density, or without a learner by their staleness.
///
/// Each eviction ranks some thousands of pages, and faults wait for their shard meanwhile. So it goes a region at a time.
pub struct Ranking<'a> {
    cache: &'a Cache,
    learner: Option<&'a mut Learner>,
    clock: Clock,
    awaited: Awaited,
    geometry: Geometry,
}

/// Ranks some pages of one region.
pub struct RegionRanking<'a> {
    ranking: &'a Ranking<'a>,
    space: SpaceId,
    region: &'a Region,
    awaited: Places,
    /// Those that runahead has come to since their entries were last stamped for that.
    just_used: Places,
    grace: u64,
    estimator: Option<Estimator<'a>>,
}

impl<'a> Ranking<'a> {
    pub fn new(cache: &'a Cache, learner: Option<&'a mut Learner>) -> Self {
        let geometry = cache.budget.geometry();
        let clock = Clock::new(cache.budget.now(), geometry.limit);
        Self { cache, learner, clock, awaited: cache.windows.awaited(), geometry }
    }

    /// The result may be asked only about `places`.
    pub fn within<'b>(&'b self, space: SpaceId, region: &'b Region, places: Places) -> RegionRanking<'b> {
        RegionRanking {
            ranking: self,
            space,
            region,
            awaited: self.awaited.among(region, places),
            just_used: region.outlook().map(|outlook| outlook.uses()).unwrap_or_default(),
            // Where forecasts know the uses to come, a page that they do not await has had its use.
            grace: self.geometry.grace() / if region.is_forecast { 4 } else { 1 },
            estimator: self.learner.as_deref().map(|learner| learner.estimator(self.clock, region)),
        }
    }
}

impl RegionRanking<'_> {
    /// Gives `None` if the page may not leave.
    #[inline(always)]
    pub fn of(&self, place: u64) -> Option<Rank> {
        let Ranking { cache, clock, geometry, .. } = self.ranking;
        let (entry, now) = (self.region.entry(place), clock.now);
        if !may_go(entry, now) {
            return None;
        }
        let is_due = || self.just_used.has(place) || entry.age(now) < geometry.grace();
        Some(match &self.estimator {
            _ if self.awaited.has(place) && is_due() => Rank::Due,
            _ if self.awaited.has(place) || cache.fork_server.keeps(self.space, entry) => Rank::Awaited,
            _ if entry.age(now) < self.grace => Rank::InGrace(entry.age(now) as u32),
            Some(estimator) => Rank::Stale((-1024.0 * estimator.log_density(place)) as i32),
            None => Rank::Stale(cache.policies().replacement.staleness(entry, now, geometry) as i32),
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
    fn spared(&self, region: &Region, places: Places) -> Places {
        if self.threshold > Rank::Awaited {
            self.ranking.awaited.among(region, places)
        } else {
            Places::default()
        }
    }

    fn victims(&mut self, space: SpaceId, index: u64, region: &Region, places: Places) -> Places {
        let places = places & !self.spared(region, places);
        let (ranking, mut stale) = (self.ranking.within(space, region, places), Places::default());
        let victims = places.filter(|place| {
            let rank = ranking.of(place);
            stale.set(place, matches!(rank, Some(Rank::Stale(_))));
            rank >= Some(self.threshold)
        });
        let Ranking { learner, geometry, .. } = &mut self.ranking;
        let explore =
            |learner: &mut Learner| learner.explore(index, stale & !victims, geometry.limit, self.share);
        victims | learner.as_deref_mut().map(explore).unwrap_or_default()
    }

    fn chosen(&mut self, space: SpaceId, region: &Region, victims: &[Page]) {
        let Ranking { cache, learner, clock, .. } = &mut self.ranking;
        learner.iter_mut().for_each(|learner| learner.watch(&cache.outcomes, *clock, space, region, victims));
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
                let region = locked.shard.parts[&SPACE].table.region(page)?;
                Ranking::new(&cache, None).within(SPACE, region, region.cached_places()).of(page)
            })
        };
        let mut forecast = Forecast::new(&cache, SPACE).unwrap();
        forecast.extend(&cache, &[2]);
        forecast.extend(&cache, &[4; 2000]);
        assert_eq!(rank(2), Some(Rank::Awaited));
        assert!(Rank::Awaited < Rank::InGrace(0) && Rank::InGrace(u32::MAX) < Rank::Stale(i32::MIN));
        forecast.pass(forecast.end() - 1);
        assert_eq!([rank(2), rank(4)], [rank(6), Some(Rank::Awaited)], "once passed, it is like any other");
        forecast.next_absent(|_, _| true);
        assert!(rank(4) == Some(Rank::Due) && Rank::Due < Rank::Awaited, "nothing would fetch it again");
    }
}
