//! Fetches the scattered pages that a stalled thread will want next, as found by running its code ahead of it.
//!
//! An `episode` starts from the registers of one miss, while the thread sleeps. One that is cut off in the middle of a
//! long loop goes on as `continuous` runahead, on any CPU that has time. `sites` decides which of these pay.

mod continuous;
mod engine;
mod episode;
mod sites;
mod tally;
mod view;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use sk_cache::policy::Heuristic;
use sk_cache::trace::Event;
use sk_cache::{Host, Prefetch, Waiter, load};
use sk_protocol::page::SpaceId;
use sk_sys::fault_log::Registers;

use self::continuous::Continuous;
pub use self::engine::Engine;
use self::episode::Episode;
use self::sites::Sites;
use crate::job::{Job, Paged};
use crate::lanes::{self, Lanes};

/// A miss that brings more pages than this belongs to a pattern that is known already.
const FEW_PAGES: usize = 16;
const MOST_THREADS: usize = 256;
/// The longest that a thread is kept asleep for the pages that it will want next.
const TIMEOUT: Duration = Duration::from_millis(10);

/// A job's runahead.
#[derive(Default)]
pub struct Runahead {
    threads: Mutex<FxHashMap<(SpaceId, u32), Arc<ThreadRunahead>>>,
    continuous: Mutex<Vec<Arc<Continuous>>>,
    /// Idle pollers spin on this, so it is written only to change it.
    has_work: AtomicBool,
    has_continued: AtomicBool,
}

/// What has been learnt of one thread.
pub struct ThreadRunahead {
    space: SpaceId,
    id: u32,
    state: Mutex<ThreadState>,
}

#[derive(Default)]
struct ThreadState {
    sites: Sites,
    continuous: Option<Arc<Continuous>>,
}

/// What follows a miss, once its page is in and while its thread still sleeps.
pub struct Plan {
    thread: Arc<ThreadRunahead>,
    page: u64,
    next: Next,
}

enum Next {
    Episode(Episode),
    Stretch(Arc<Continuous>),
}

/// What runahead needs of the event loop that it runs in.
pub struct Context<'a> {
    pub job: &'a Job,
    pub lanes: &'a Lanes,
    pub lane: usize,
    pub engine: &'a mut Engine,
    pub all: &'a Runahead,
}

impl Runahead {
    pub fn of(&self, paged: &Paged, id: u32) -> Arc<ThreadRunahead> {
        let (mut threads, space) = (self.threads.lock(), paged.space.id);
        if threads.len() >= MOST_THREADS {
            threads.retain(|_, thread| Arc::strong_count(thread) > 1);
        }
        threads
            .entry((space, id))
            .or_insert_with(|| Arc::new(ThreadRunahead { space, id, state: Mutex::default() }))
            .clone()
    }

    /// Whether an idle CPU might help.
    pub fn has_work(&self) -> bool {
        self.has_work.load(Relaxed)
    }

    /// For when the job's faults have stopped.
    pub fn end_all(&self) {
        self.continuous.lock().drain(..).for_each(|continuous| continuous.end());
        self.set_has_work(false);
    }

    fn set_has_work(&self, has_work: bool) {
        if self.has_work() != has_work {
            self.has_work.store(has_work, Relaxed);
        }
    }
}

impl ThreadRunahead {
    /// The thread's miss is bringing so many `pages`, of which so many are `fetched`.
    pub fn plan(
        self: &Arc<Self>,
        job: &Job,
        waiter: &Waiter,
        registers: Registers,
        pages: usize,
        fetched: usize,
    ) -> Option<Plan> {
        let (budget, mut state) = (job.cache.budget(), self.state.try_lock()?);
        let geometry = budget.geometry();
        state.sites.missed(waiter.page, budget.now(), &geometry);
        let is_lone = pages <= if fetched == 0 { 1 } else { FEW_PAGES };
        if load::is_held(&job.cache, self.id) || !job.cache.policies().has(Heuristic::Runahead) {
            return None;
        }
        if let Some(ended) = state.continuous.take_if(|continuous| continuous.is_over(job)) {
            state.sites.continuous_ended(ended.route, ended.has_paid());
        }
        let next = match &state.continuous {
            Some(continuous) if continuous.missed(job, waiter.page, is_lone) => {
                Next::Stretch(continuous.clone())
            }
            // An episode from one of the few misses that were overlooked would only go over the same ground.
            Some(_) => return None,
            None if !is_lone || budget.room() < geometry.scattered_batch() as i64 / 4 => return None,
            None => {
                let (mode, depth) = state.sites.plan(registers.instruction, &geometry)?;
                Next::Episode(Episode { registers, mode, depth })
            }
        };
        Some(Plan { thread: self.clone(), page: waiter.page, next })
    }
}

impl Plan {
    pub fn is_for(&self, waiter: &Waiter) -> bool {
        (waiter.space.id, waiter.thread, waiter.page) == (self.thread.space, self.thread.id, self.page)
    }

    /// Whether it will bring work for other CPUs.
    pub fn is_long(&self) -> bool {
        !matches!(self.next, Next::Episode(Episode { depth: ..64, .. }))
    }

    /// Returns when what the thread will want next is on its way.
    pub fn carry_out(self, context: &mut Context) {
        let began = Instant::now();
        let continuous = match self.next {
            Next::Episode(episode) => {
                episode.run(context, &self.thread);
                self.thread.state.try_lock().and_then(|state| state.continuous.clone())
            }
            Next::Stretch(continuous) => Some(continuous),
        };
        let can_wait = continuous.map_or(0, |continuous| continuous.follow(context, began + TIMEOUT));
        while context.job.cache.queued_prefetches() > can_wait
            && began.elapsed() < TIMEOUT
            && context.advance()
        {}
    }
}

impl Context<'_> {
    /// Does one piece of work for any thread's continuous runahead, if there is some.
    pub fn help(&mut self) -> bool {
        self.all.set_has_work(false);
        let mut all = self.all.continuous.lock();
        all.retain(|continuous| !continuous.is_over(self.job));
        let neediest = all
            .iter()
            .filter_map(|it| Some((it.need(self.job)?, it)))
            .reduce(|a, b| if a.0 < b.0 { b } else { a });
        let Some(continuous) = neediest.map(|(_, continuous)| continuous.clone()) else { return false };
        drop(all);
        self.all.set_has_work(true);
        continuous.run_chunk(self);
        self.all.set_has_work(true);
        true
    }

    /// Moves the lane's fetches on, starts another, or makes room for it. Says whether there is hope of more.
    fn advance(&mut self) -> bool {
        let (job, mut ready) = (self.job, Vec::new());
        let (has_started, load) = self.lanes.with(self.lane, &mut ready, |lane| {
            let has_started = job.cache.has_prefetches() && lanes::prefetch(lane);
            (!lane.is_idle() && lane.poll(Instant::now())) | has_started
        });
        job.signals
            .pollers
            .get(self.lane)
            .inspect(|me| _ = me.served.fetch_add(u64::from(has_started), Relaxed));
        ready.into_iter().for_each(|waiter| job.signals.resume(waiter));
        if job.signals.is_polling() {
            job.pages.poll_writes();
        }
        let has_reclaimed =
            !has_started && job.reclaimer.is_urgent(&job.cache) && job.reclaimer.step(&job.cache);
        !job.signals.is_killed()
            && (has_started || has_reclaimed || load.prefetches > 0 || job.cache.budget().spare_room() < 0)
    }

    /// Works on this loop's lane, and wakes the threads that can then go on.
    fn with_lane<T>(&self, work: impl FnOnce(&mut lanes::Lane) -> T) -> T {
        let mut ready = Vec::new();
        let (result, _) = self.lanes.with(self.lane, &mut ready, work);
        ready.into_iter().for_each(|waiter| self.job.signals.resume(waiter));
        result
    }

    fn prefetch(&self, space: SpaceId, thread: u32, pages: &[u64]) {
        if !pages.is_empty() {
            self.job.signals.record(space, &|| Event::Predicted { thread, pages: pages.into() });
            self.job.cache.prefetch(
                pages.chunks(Prefetch::MOST_SCATTERED).map(|pages| Prefetch::Scattered(space, pages.into())),
            );
        }
    }
}
