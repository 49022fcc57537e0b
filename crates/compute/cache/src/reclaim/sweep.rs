//! Goes round a job's stripes in address order, like a clock's hand, and takes the stalest pages that it passes.

use std::sync::atomic::Ordering::Relaxed;

use sk_protocol::page::SpaceId;

use super::ranking::{AboveThreshold, Rank, Ranking, YOUNGEST_VICTIM, may_go};
use super::sharers::Sharers;
use super::victims::{Batch, Judge, Search};
use crate::buffers::Buffer;
use crate::cache::Cache;
use crate::fork_server::Excess;
use crate::policy::Heuristic;
use crate::policy::hit_density::Learner;
use crate::space::AddressSpace;
use crate::table::{ALL_PAGES, Entry, Page, Places, REGION, Region, SHARED_SPACE, STRIPE};

const SAMPLES: u64 = 256;
/// Forecasts leave only a few pages to choose from, and the others cost little to rank.
const SAMPLES_UNDER_FORECASTS: u64 = 1024;
/// One page in this many may be evicted at any time. Fewer make better victims, but sparser batches that take longer to find.
const ELIGIBLE_SHARE: usize = 16;

#[derive(Default)]
pub struct Sweep {
    /// Where the next batch is looked for.
    hand: (SpaceId, Page),
    survey: Survey,
    pub has_surveyed: bool,
    /// How many more pages may go before the next survey.
    survey_lasts: u64,
    pub probe: Option<(SpaceId, u64)>,
    /// What a fork server has yet to give up, of the excess that the last survey found.
    excess: Option<Excess>,
    sharers: Sharers,
    /// Made at the first survey.
    learner: Option<Box<Learner>>,
}

/// What a sample of the cache shows.
#[derive(Default)]
struct Survey {
    /// The rank that marks out the stalest part.
    threshold: Rank,
    /// The first page of each stripe that has cached pages, in order.
    stripes: Vec<(SpaceId, Page)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Aim {
    /// Make room.
    Stale,
    /// Find out whether pages that were never stored have been written to, before the job is killed for them.
    Fresh,
    Probe,
    /// Make room without any call on a process.
    Shared,
}

/// With the buffer for its contents, unless it has only clean pages.
type Found = Option<(Batch, Option<Buffer>)>;

/// There are victims, but no buffer to copy them to.
struct NoBuffer;

impl Sweep {
    pub fn next_batch(&mut self, cache: &Cache, aim: Aim) -> Found {
        let now = cache.budget.now();
        let may_go = |entry| may_go(entry, now);
        let found = match aim {
            Aim::Fresh => {
                self.take_survey(cache);
                self.revolve(cache, &|_, _| true, |entry: Entry| {
                    entry.is_settled() && !entry.has(Entry::STORED)
                })
            }
            Aim::Probe => {
                let probe = self.probe.take()?;
                self.take_survey(cache);
                self.revolve(cache, &|place, _| place == probe, may_go)
            }
            Aim::Shared => {
                self.take_survey(cache);
                self.revolve(cache, &|(space, _), _| space == SHARED_SPACE, may_go)
            }
            Aim::Stale => match self.leavers(cache, &may_go) {
                Ok(None) => self.stalest_frames(cache),
                found => found,
            },
        };
        if aim == Aim::Stale && matches!(found, Ok(None)) && recount_immovable(cache) {
            return self.next_batch(cache, aim);
        }
        found.ok()?
    }

    /// A page that leaves one process for its staleness leaves all that share its frame.
    fn stalest_frames(&mut self, cache: &Cache) -> Result<Found, NoBuffer> {
        if let found @ Some(_) = self.sharers.next_batch(cache).map_err(|()| NoBuffer)? {
            return Ok(found);
        }
        let found = self.trim_fork_server(cache).unwrap_or_else(|| self.stalest(cache))?;
        found.iter().for_each(|(batch, _)| self.sharers.follow(cache, batch));
        Ok(found)
    }

    /// A fork server gives up its stalest pages while it has more than its part of the cache.
    fn trim_fork_server(&mut self, cache: &Cache) -> Option<Result<Found, NoBuffer>> {
        let excess = self.excess.take().filter(|it| it.pages >= cache.budget.geometry().scattered_batch())?;
        let found = self.revolve(cache, &|(space, _), _| space == excess.server, excess.judge(cache));
        let taken = found.as_ref().map_or(Some(0), |found| Some(found.as_ref()?.0.len()))?;
        self.excess = Some(Excess { pages: excess.pages.saturating_sub(taken), ..excess });
        Some(found)
    }

    /// During a quantum, the pages of threads that are held go first.
    fn leavers(&mut self, cache: &Cache, may_go: &impl Fn(Entry) -> bool) -> Result<Found, NoBuffer> {
        let active = cache.is_in_force.load(Relaxed).then(|| cache.active.lock(&*cache.host));
        let Some(leavers) = active.filter(|active| active.has_leavers).map(|active| active.leavers()) else {
            return Ok(None);
        };
        if self.survey_lasts == 0 {
            self.take_survey(cache);
        }
        let is_leaving = |(space, _), region: &Region| leavers(space, region.owner);
        let found = self.revolve(cache, &is_leaving, may_go)?;
        if found.is_none() {
            cache.active.lock(&*cache.host).has_leavers = false;
        }
        Ok(found)
    }

    /// Tries the last survey's threshold, then a new one's, and then none at all.
    fn stalest(&mut self, cache: &Cache) -> Result<Found, NoBuffer> {
        for attempt in 0..3 {
            if attempt == 2 {
                // The stalest pages are all pinned or busy.
                (self.survey.threshold, self.survey_lasts) = (Rank::Due, 0);
            } else if attempt == 1 || self.survey_lasts == 0 {
                self.take_survey(cache);
            }
            let mut learner = self.learner.take();
            let (ranking, threshold) = (Ranking::new(cache, learner.as_deref_mut()), self.survey.threshold);
            let found = self.revolve(
                cache,
                &|_, _| true,
                AboveThreshold { ranking, threshold, share: ELIGIBLE_SHARE as u64 },
            );
            self.learner = learner;
            if let found @ Some(_) = found? {
                return Ok(found);
            }
        }
        Ok(None)
    }

    fn take_survey(&mut self, cache: &Cache) {
        let (now, geometry) = (cache.budget.now(), cache.budget.geometry());
        if cache.policies().has(Heuristic::HitDensity) {
            let learner = self.learner.get_or_insert_with(|| Box::new(Learner::new(cache.settings.seed)));
            learner.train(&cache.outcomes, now, geometry.limit);
        }
        let wanted = if cache.windows.are_open() { SAMPLES_UNDER_FORECASTS } else { SAMPLES };
        let (mut spare, awaited) = (0, cache.windows.awaited());
        cache.windows.note_collection(now);
        // An odd step does not fall in with the regions' size.
        let step = (cache.budget.counts().cached / wanted) | 1;
        let (mut skip, mut samples, mut stripes) = (now.0 % step, Vec::new(), Vec::new());
        cache.shards.for_each(|locked| {
            let ranking = Ranking::new(cache, self.learner.as_deref_mut());
            for (&id, part) in &mut locked.shard.parts {
                part.table.regions.values_mut().for_each(|region| {
                    region.collect_uses(now);
                    region.is_forecast = awaited.cover(region);
                });
                for (&index, region) in part.table.regions.iter().filter(|(_, region)| region.cached() > 0) {
                    let stripe = (id, index * REGION / STRIPE * STRIPE);
                    stripes.extend(Some(stripe).filter(|_| stripes.last() != Some(&stripe)));
                    if skip < region.cached() {
                        let mut sampled = Places::default();
                        for place in
                            region.cached_places().into_iter().skip(skip as usize).step_by(step as usize)
                        {
                            // Pinned pages only grow staler, and would set a threshold that no others reach.
                            sampled.set(place, !locked.spaces[&id].is_pinned(index * REGION + place));
                        }
                        let ranking = ranking.within(id, region, sampled);
                        samples.extend(sampled.into_iter().filter_map(|place| {
                            let rank = ranking.of(place)?;
                            spare += u32::from(rank > Rank::Awaited && region.is_forecast);
                            Some((rank, region.entry(place)))
                        }));
                        skip += (region.cached() - skip).div_ceil(step) * step;
                    }
                    skip -= region.cached();
                }
            }
        });
        stripes.sort_unstable();
        let others = samples.iter().filter(|&&(rank, _)| rank > Rank::Awaited).count();
        let threshold = match (samples.len() / ELIGIBLE_SHARE).min(others / 2) {
            _ if samples.is_empty() => Rank::Due,
            place => samples.select_nth_unstable_by_key(place, |&(rank, _)| std::cmp::Reverse(rank)).1.0,
        };
        cache.windows.adjust_lead(spare as f32 / samples.len().max(1) as f32, others < samples.len() / 2);
        cache.stream_life.store(stream_life(cache, samples.iter().map(|&(_, entry)| entry)), Relaxed);
        (self.survey, self.survey_lasts) = (Survey { threshold, stripes }, geometry.limit / 32);
        self.has_surveyed = true;
        self.excess = cache.fork_server.excess(cache);
    }

    /// Looks once round all stripes, from the hand on. `in_scope` says whether victims may come from a region.
    fn revolve(
        &mut self,
        cache: &Cache,
        in_scope: &dyn Fn((SpaceId, u64), &Region) -> bool,
        judge: impl Judge,
    ) -> Result<Found, NoBuffer> {
        let stripes = &self.survey.stripes;
        let first = stripes.partition_point(|&(id, start)| (id, start + STRIPE) <= self.hand);
        let mut search = Search::new(cache, in_scope, judge);
        let mut places =
            stripes[first..].iter().chain(&stripes[..first]).chain(stripes.get(first)).enumerate();
        while let Some((index, &(id, start))) = places.next().filter(|(_, (id, _))| search.goes_on_in(*id)) {
            let is_at_hand =
                index == 0 && self.hand.0 == id && (start..start + STRIPE).contains(&self.hand.1);
            self.hand = (id, search.collect(id, if is_at_hand { self.hand.1 } else { start }));
        }
        let found = search.finish().map_err(|()| NoBuffer)?;
        self.survey_lasts =
            self.survey_lasts.saturating_sub(found.as_ref().map_or(0, |(batch, _)| batch.len()));
        Ok(found)
    }
}

/// How long a stream's page may expect to stay, among pages like these. Hot ones can leave it very little time.
fn stream_life(cache: &Cache, sample: impl Iterator<Item = Entry>) -> u64 {
    let (now, geometry) = (cache.budget.now(), cache.budget.geometry());
    let mut staleness: Vec<u64> =
        sample.map(|entry| cache.policies().replacement.staleness(entry, now, &geometry)).collect();
    let place = staleness.len() * 3 / 4;
    let upper_quartile = (!staleness.is_empty()).then(|| *staleness.select_nth_unstable(place).1);
    upper_quartile
        .filter(|&staleness| staleness > 0)
        .map_or(u64::MAX, |staleness| 2 * staleness + geometry.grace())
}

/// Nothing could go. If no operation is the cause, what is cached is pinned, and the job gets room beside it.
///
/// Returns true if it has instead made some pages old enough to go.
fn recount_immovable(cache: &Cache) -> bool {
    cache.shards.with_all(|all| {
        let parts = || all.shards.iter().flat_map(|shard| shard.parts.values());
        let is_still = all.spaces.values().all(|space| space.may_be_read())
            && parts().all(|part| part.is_quiet(&ALL_PAGES));
        if !is_still {
            return false;
        }
        let now = cache.budget.now();
        let entries = parts()
            .flat_map(|part| part.table.regions.values())
            .filter(|it| it.cached() > 0)
            .flat_map(Region::entries);
        let young = entries.filter(|entry| entry.is_settled() && !may_go(**entry, now)).count() as u64;
        // Runahead stamps pages without moving the clock. Those must not pass for pinned, or the cache would grow.
        if young > 2 * (YOUNGEST_VICTIM + cache.budget.geometry().batch) {
            cache.budget.advance(2 * YOUNGEST_VICTIM);
            return true;
        }
        // Whatever kept the sweep from a page may have ended since it looked.
        let is_free = |space: &AddressSpace, page| !space.is_pinned(page);
        let mut movable = 0;
        for (id, part) in all.shards.iter().flat_map(|shard| &shard.parts) {
            let pages = part.table.select(&ALL_PAGES, |entry| may_go(entry, now));
            movable += pages.into_iter().filter(|&page| is_free(&all.spaces[id], page)).count() as u64;
        }
        cache.budget.immovable.set(cache.budget.counts().cached.saturating_sub(YOUNGEST_VICTIM + movable));
        false
    })
}
