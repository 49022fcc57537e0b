//! Keeps a job within its cache and its reservation.
//!
//! Mostly nothing tracks stores. An evicted page is hashed, which its write-back would need anyway, and it is clean if
//! the digest is that of the version that the memory nodes have.

mod detach;
mod evict;
mod flush;
mod overdraft;
mod ranking;
mod sharers;
mod sweep;
mod victims;

use std::collections::VecDeque;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};

use sk_protocol::page::SpaceId;

use self::evict::Eviction;
pub use self::flush::{Flushed, regions_to_flush};
use self::overdraft::{Holdings, Overdraft, Verdict};
use self::sweep::{Aim, Sweep};
use crate::cache::{Cache, Queue};
use crate::host::SpinLock;
use crate::install;
use crate::sharing::{self, Census};
use crate::table::{SHARED_SPACE, Tick};

/// In batches of fills. A job that nearly fits misses 3% more for each 1% of its cache that buffers take.
const IDLE_BUFFERS_LAST: u64 = 2;

/// Any number of threads may call [`step`](Self::step) at once.
#[derive(Default)]
pub struct Reclaimer {
    sweep: SpinLock<Sweep>,
    census: Census,
    /// Evictions that short steps have begun, and that no thread is working on.
    unfinished: Queue<Box<Eviction>>,
    /// Threads that are choosing victims or taking them out. Another would only queue behind them.
    detaching: AtomicU64,
    /// The total at the last recount.
    recounted: AtomicU64,
    overdraft: SpinLock<Overdraft>,
    has_probe: AtomicBool,
    regions_in_flush: AtomicU64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pace {
    Whole,
    Piecemeal,
}

impl Reclaimer {
    /// Whether a step may have anything to do.
    pub fn is_due(&self, cache: &Cache) -> bool {
        let budget = &cache.budget;
        (budget.shortfall() > 0 || cache.must_be_judged() || self.has_probe.load(Relaxed))
            && !cache.host.is_killed()
            || self.has_unfinished()
    }

    /// Whether some pages are busy until more steps are taken.
    pub fn has_unfinished(&self) -> bool {
        self.unfinished.len() > 0
    }

    /// Whether faults will soon have to wait.
    pub fn is_urgent(&self, cache: &Cache) -> bool {
        let quarters = || if self.detaching.load(Relaxed) > 0 { 3 } else { 1 };
        self.is_due(cache)
            && (cache.budget.shortfall() > cache.budget.headroom() * quarters() / 4
                || cache.is_short_of_room())
    }

    /// Takes one step towards fitting, and says whether any could be taken now. It waits for the kernel.
    pub fn step(&self, cache: &Cache) -> bool {
        self.advance(cache, Pace::Whole)
    }

    /// For a thread that has short waits to fill. It ends an eviction, or begins one and leaves it to [`Self::examine`].
    pub fn short_step(&self, cache: &Cache) -> bool {
        self.advance(cache, Pace::Piecemeal)
    }

    /// Reads and hashes up to `most` pages of an unfinished eviction, and says whether there were any. It never waits.
    pub fn examine(&self, cache: &Cache, most: usize) -> bool {
        let Some(mut eviction) = self.take_unfinished(cache) else { return false };
        let has_worked = eviction.examine(cache, most);
        self.leave_unfinished(cache, eviction);
        has_worked
    }

    fn advance(&self, cache: &Cache, pace: Pace) -> bool {
        let has_worked = self.finish_one(cache) || self.try_step(cache, pace);
        let is_being_weighed = cache.budget.may_be_far_outgrown()
            && (has_worked || cache.budget.leaving.get() > 0 || cache.store.is_writing());
        if cache.is_being_weighed.load(SeqCst) != is_being_weighed {
            cache.is_being_weighed.store(is_being_weighed, SeqCst);
        }
        // Calling for more work after a step that failed would have it tried again without end.
        if has_worked {
            cache.settle()
        } else {
            cache.release_if_there_is_room()
        }
        has_worked
    }

    /// For a job that has run out of memory, and may since have freed some or been given more. Its faults wait for the verdict.
    pub fn judge_afresh(&self, cache: &Cache) {
        let mut overdraft = self.overdraft.lock(&*cache.host);
        if cache.exhaustion.is_on() {
            cache.is_in_doubt.store(true, SeqCst);
            cache.exhaustion.end();
            *overdraft = Overdraft::default();
        }
        drop(overdraft);
        cache.settle();
    }

    /// Makes room for a forked child, if that can be done without evicting.
    pub fn count_shared_pages(&self, cache: &Cache) {
        if cache.budget.shortfall() > 0 {
            self.census.take(cache);
        }
    }

    /// For a driver that meters faults. Says whether the thread that made them may go on.
    pub fn make_room_for_copies(&self, cache: &Cache) -> bool {
        let budget = &cache.budget;
        if budget.discount() > 0 && budget.spare_room() < 0 {
            self.census.take(cache);
            cache.settle();
        }
        budget.discount() == 0 || budget.room() > 0
    }

    /// Has a region evicted early, to see whether its thread comes for it.
    pub(crate) fn probe(&self, cache: &Cache, space: SpaceId, region: u64) {
        self.sweep.lock(&*cache.host).probe = Some((space, region));
        self.has_probe.store(true, Relaxed);
        cache.host.has_work();
    }

    /// Evicts a batch of shared pages, if there are any that may go. It never waits for the kernel.
    pub(crate) fn evict_shared(&self, cache: &Cache) -> bool {
        let found = self.sweep.lock(&*cache.host).next_batch(cache, Aim::Shared);
        found.map(|(batch, buffer)| evict::run(cache, batch, buffer)).is_some()
    }

    fn take_unfinished(&self, cache: &Cache) -> Option<Box<Eviction>> {
        self.has_unfinished().then(|| self.unfinished.edit(&*cache.host, VecDeque::pop_front))?
    }

    fn leave_unfinished(&self, cache: &Cache, eviction: Box<Eviction>) {
        self.unfinished.edit(&*cache.host, |queue| queue.push_front(eviction));
        cache.host.has_work();
    }

    fn finish_one(&self, cache: &Cache) -> bool {
        let Some(eviction) = self.take_unfinished(cache) else { return false };
        eviction.finish(cache);
        cache.host.progressed();
        true
    }

    fn try_step(&self, cache: &Cache, pace: Pace) -> bool {
        let (budget, limit) = (&cache.budget, cache.budget.geometry().limit);
        if self.has_probe.load(Relaxed) && self.has_probe.swap(false, Relaxed) {
            self.evict(cache, Aim::Probe, Pace::Whole);
            return true;
        }
        if !self.is_due(cache) {
            return false;
        }
        // Pages that turn out to be shared make room at no cost to the job, so they come before any eviction.
        let (counts, is_outgrown) = (budget.counts(), cache.must_be_judged());
        // But while runners move in, a census would only protect again what they are about to copy.
        let has_leavers = || cache.is_in_force.load(Relaxed) && cache.active.lock(&*cache.host).has_leavers;
        if (counts.inherited > limit / 64 && !has_leavers()) || (is_outgrown && counts.inherited > 0) {
            match self.census.take(cache) {
                Some(true) => return true,
                Some(false) => {}
                None => return false,
            }
        }
        if is_outgrown && !cache.exhaustion.is_on() && self.judge_growth(cache) {
            return true;
        }
        let aim = match (budget.shortfall(), counts.fresh) {
            (0, 0) => return false,
            (0, _) if !is_outgrown => return false,
            (0, _) => Aim::Fresh,
            _ => Aim::Stale,
        };
        self.evict(cache, aim, pace) || (budget.leaving.get() == 0 && land_forgotten(cache, Tick(u64::MAX)))
    }

    /// For a job that seems to have outgrown its reservation. Says whether it recounted, let the job go on, or killed it.
    fn judge_growth(&self, cache: &Cache) -> bool {
        let budget = &cache.budget;
        let slack = if budget.spaces.get() > 1 { budget.reservation() / 128 } else { 0 };
        if slack > 0 && budget.total_pages().abs_diff(self.recounted.load(Relaxed)) > slack {
            sharing::recount(cache);
            self.recounted.store(budget.total_pages(), Relaxed);
            return true;
        }
        let mut overdraft = self.overdraft.lock(&*cache.host);
        // What is doubted is given the benefit: what an eviction or a recount might yet find. Behind the barrier
        // no shard's change is half published.
        let (holdings, total_pages, is_discarding) = cache.shards.with_all(|all| {
            let counts = budget.counts();
            let doubted = counts.fresh + counts.inherited + self.pages_in_flush();
            let mut sure = budget.total_pages().saturating_sub(doubted);
            // Other threads have gone on writing back since the last recount, and each relative's write counts anew.
            if sure > budget.reservation() + slack && slack > 0 {
                sure = sure.saturating_sub(sharing::recount_all(all));
            }
            let parts = all.shards.iter().filter_map(|shard| shard.parts.get(&SHARED_SPACE));
            let regions = parts.flat_map(|part| part.table.regions.values());
            let shared = regions.map(|region| region.stored() + 1).sum::<u64>().min(sure);
            let is_discarding = all.spaces.get(&SHARED_SPACE).is_some_and(|space| space.change.is_some());
            (Holdings { private: sure - shared, shared }, budget.total_pages(), is_discarding)
        });
        let verdict = overdraft.judge(holdings, budget.reservation() + slack);
        let is_outgrown = match verdict {
            Verdict::Fits => false,
            Verdict::InDoubt { is_new } => !cache.host.awaits_frees(is_new, is_discarding),
            Verdict::Outgrown => true,
        };
        if is_outgrown {
            let excess =
                (holdings.private + holdings.shared).saturating_sub(budget.reservation() + slack + 1);
            cache.exhaustion.begin(total_pages.saturating_sub(excess));
        }
        let was_in_doubt = cache.is_in_doubt.swap(!is_outgrown && verdict != Verdict::Fits, SeqCst);
        drop(overdraft);
        if is_outgrown {
            cache.host.ran_out_of_memory();
        }
        is_outgrown || was_in_doubt && verdict == Verdict::Fits
    }

    fn evict(&self, cache: &Cache, aim: Aim, pace: Pace) -> bool {
        self.detaching.fetch_add(1, Relaxed);
        let mut sweep = self.sweep.lock(&*cache.host);
        let found = sweep.next_batch(cache, aim);
        let has_surveyed = std::mem::take(&mut sweep.has_surveyed);
        drop(sweep);
        let has_batch = found.is_some();
        let eviction = found.map(|(batch, buffer)| Eviction::begin(cache, batch, buffer));
        self.detaching.fetch_sub(1, Relaxed);
        match eviction {
            Some(eviction) if pace == Pace::Piecemeal && eviction.has_held_frames() => {
                self.leave_unfinished(cache, Box::new(eviction))
            }
            Some(eviction) => _ = eviction.finish(cache),
            None => {}
        }
        cache.host.progressed();
        let (now, geometry) = (cache.budget.now().0, cache.budget.geometry());
        if has_surveyed {
            land_forgotten(cache, Tick(now.saturating_sub(geometry.soon())));
            cache.trim_buffers(Tick(now.saturating_sub(IDLE_BUFFERS_LAST * geometry.batch)));
        }
        if !has_batch && cache.is_short_of_room() {
            cache.trim_buffers(Tick(u64::MAX));
        }
        has_batch
    }
}

/// Lands the regions that have been parked `since` then, so that they can be evicted. Says whether there were any.
fn land_forgotten(cache: &Cache, since: Tick) -> bool {
    let mut forgotten = Vec::new();
    cache.shards.for_each(|locked| {
        for (id, part) in &mut locked.shard.parts {
            let parked = part.parked.extract_if(.., |parked| parked.since.0 <= since.0);
            forgotten.extend(parked.map(|parked| (locked.spaces[id].handle.clone(), parked)));
        }
    });
    // Landing in a process can wait for a thread that waits for shared pages.
    forgotten.sort_by_key(|(space, _)| space.id != SHARED_SPACE);
    forgotten.iter().for_each(|(space, parked)| cache.resume(install::land(cache, space, *parked)));
    !forgotten.is_empty()
}
