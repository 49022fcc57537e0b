//! Keeps the pages of a *fork server*: a parent that forks one short-lived worker after another.
//!
//! Such a parent hardly runs, so its pages look stale. But each one that it lacks is missed by every later worker that uses
//! it, and it would never fetch that page again by itself. So it has a part of the cache to itself, which is filled with what
//! its workers have missed. The pages come by ordinary prefetches and leave by ordinary evictions, so this decides only speed.

use std::sync::atomic::Ordering::Relaxed;

use sk_protocol::page::SpaceId;

use crate::cache::{Cache, Prefetch};
use crate::lineage::Birth;
use crate::policy::Heuristic;
use crate::policy::fork_server::ForkServer;
use crate::policy::partition::{Cause, MISS_COST};
use crate::shards::{Barrier, Locked};
use crate::space::AddressSpace;
use crate::table::{Entry, Page, Region};

/// A parent is no server once it has not forked for this many caches' worth of fills.
const LONGEST_PAUSE: u64 = 4;
const SAMPLES: u64 = 128;
/// One of a server's pages in this many may be evicted at any time.
const ELIGIBLE_SHARE: usize = 8;

/// The pages that a server has beyond its part.
#[derive(Clone, Copy)]
pub struct Excess {
    pub server: SpaceId,
    pub pages: u64,
    /// That of the pages which are to go.
    pub least_staleness: u64,
}

impl ForkServer {
    /// Whether a fault is a worker's first on a page of the server's. It would take that even if it ran alone.
    pub fn is_first_use(&self, space: &AddressSpace, region: &Region, page: Page) -> bool {
        space.lineage.birth.is_some_and(|birth| Some(birth.parent) == self.id() && !region.has_lost_own(page))
    }

    /// Takes pages of one region that are about to be filled.
    pub fn note_fill(&self, cache: &Cache, locked: &Locked, id: SpaceId, pages: &[Page], is_miss: bool) {
        if cache.budget.spaces.get() == 1 && self.id().is_none() {
            return;
        }
        let region = locked.shard.parts[&id].table.region(pages[0]);
        let Some(region) = region.filter(|region| region.entry(pages[0]).is_evicted()) else { return };
        let (now, geometry) = (cache.budget.now(), cache.budget.geometry());
        let is_serving = |parent: &SpaceId| {
            let forked = locked.spaces.get(parent).and_then(|parent| parent.lineage.replaced_child);
            forked.is_some_and(|then| now.0 < then.0 + LONGEST_PAUSE * geometry.limit)
                && cache.policies().has(Heuristic::ForkServers)
        };
        let (entry, birth) = (region.entry(pages[0]), locked.spaces[&id].lineage.birth);
        let cause = match birth.filter(|birth| is_serving(&birth.parent) && !region.has_lost_own(pages[0])) {
            Some(Birth { parent, lacking }) => Cause::FirstUse { parent, lacking },
            None => Cause::Refault { space: id, absence: entry.age(now) },
        };
        let mut state = self.state.lock(&*cache.host);
        state.partition.add(cause, pages.len() as u64 + u64::from(is_miss) * (MISS_COST - 1), &geometry);
        let server = state.partition.parent().filter(is_serving);
        if server != self.id() {
            self.id.store(server.map_or(0, |server| server.0 + 1), Relaxed);
        }
        if let Cause::FirstUse { parent, .. } = cause
            && server == Some(parent)
            && let Some(admitted) = state.admit(pages, cache.budget.spare_room() > geometry.batch as i64)
        {
            drop(state);
            let batches = admitted.chunks(Prefetch::MOST_SCATTERED);
            cache.prefetch(batches.map(|pages| Prefetch::Scattered(parent, pages.to_vec())));
        }
    }

    /// Compares what the server has with its part of the cache.
    pub fn excess(&self, cache: &Cache) -> Option<Excess> {
        let (server, budget, staleness) = (self.id()?, &cache.budget, staleness(cache));
        let (step, mut cached, mut sample) = ((budget.geometry().limit / SAMPLES) | 1, 0, Vec::new());
        cache.shards.for_each(|locked| {
            for region in locked.shard.parts.get(&server).into_iter().flat_map(|it| it.table.regions.values())
            {
                let skip = (step - cached % step) % step;
                if skip < region.cached() {
                    let places =
                        region.cached_places().into_iter().skip(skip as usize).step_by(step as usize);
                    sample.extend(places.map(|place| staleness(region.entry(place))));
                }
                cached += region.cached();
            }
        });
        let mut state = self.state.lock(&*cache.host);
        let others = state.partition.others(&budget.geometry());
        let part = budget.capacity().saturating_sub(others);
        state.vacancy = part.saturating_sub(cached);
        drop(state);
        sample.sort_unstable();
        let least_staleness = *sample.iter().nth_back(sample.len() / ELIGIBLE_SHARE)?;
        Some(Excess { server, pages: cached.checked_sub(part)?, least_staleness })
    }
}

impl Excess {
    /// Says which of the server's pages may go.
    pub fn judge(self, cache: &Cache) -> impl Fn(Entry) -> bool {
        let staleness = staleness(cache);
        move |entry| entry.is_settled() && staleness(entry) >= self.least_staleness.max(1)
    }
}

fn staleness(cache: &Cache) -> impl Fn(Entry) -> u64 {
    let (now, geometry) = (cache.budget.now(), cache.budget.geometry());
    move |entry| cache.policies().replacement.staleness(entry, now, &geometry)
}

/// Tells a closing space's parent how large it has grown.
pub fn note_end(all: &mut Barrier, id: SpaceId) {
    let Some(birth) = all.spaces.get(&id).and_then(|space| space.lineage.birth) else { return };
    let regions = || all.shards.iter().flat_map(|shard| shard.parts[&id].table.regions.values());
    let evicted = regions().map(Region::evicted).sum::<u64>().saturating_sub(birth.lacking);
    let size = evicted + regions().map(|region| region.unshared() - region.inherited()).sum::<u64>();
    if let Some(AddressSpace { lineage, .. }) = all.spaces.get_mut(&birth.parent) {
        lineage.children -= 1;
        lineage.child_size = Some(lineage.child_size.unwrap_or(size).midpoint(size));
    }
}
