//! One job's cache: its parts, and the queues between them.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use sk_protocol::page::{DigestKey, SpaceId};

use crate::budget::Budget;
use crate::buffers::{Bytes, Guarantee, Pool};
use crate::exhaustion::Exhaustion;
use crate::host::{Host, PageStore, SpinLock};
use crate::policy::Policies;
use crate::policy::displacement::Displacement;
use crate::policy::fork_server::ForkServer;
use crate::policy::hit_density::Outcomes;
use crate::policy::load::ActiveSet;
use crate::policy::prefetch::Prefetcher;
use crate::policy::windows::Windows;
use crate::refaults::Refaults;
use crate::shard::Traffic;
use crate::shards::Shards;
use crate::space::{AddressSpace, Reading, Waiter};
use crate::table::{Entry, Page, REGION, Region, STRIPE, Tick};
use crate::threads::Threads;

const MOST_PREFETCHES: usize = 256;

pub struct Settings {
    /// In pages: the most that this node holds for the job, and the most that it may have anywhere.
    pub limit: u64,
    pub reservation: u64,
    pub shards: usize,
    pub digest_key: DigestKey,
    pub seed: u64,
    /// So many versions of one page may share a bank, and so a pair of memory nodes.
    pub versions_a_bank: usize,
    pub policies: Policies,
    /// Makes a buffer of so many bytes.
    pub allocate: fn(usize) -> Bytes,
}

pub struct Cache {
    pub(crate) settings: Settings,
    pub(crate) host: Arc<dyn Host>,
    pub(crate) store: Box<dyn PageStore>,
    pub(crate) budget: Arc<Budget>,
    pub refaults: Refaults,
    pub(crate) shards: Shards,
    pub(crate) threads: Threads,
    pub(crate) displacement: Displacement,
    pub(crate) outcomes: Outcomes,
    pub(crate) fork_server: ForkServer,
    pub(crate) windows: Arc<Windows>,
    /// For pages of files.
    pub(crate) fill_buffers: Arc<Pool>,
    pub(crate) eviction_buffers: Arc<Pool>,
    /// For dirty shared pages, which an eviction that has the others may be waiting for.
    pub(crate) save_buffers: Arc<Pool>,
    /// Never written, so it takes no memory.
    pub(crate) zeros: Bytes,
    pub(crate) active: SpinLock<ActiveSet>,
    /// Copies of what others own, so that a miss need not take their locks.
    pub(crate) is_in_force: AtomicBool,
    pub(crate) stream_life: AtomicU64,
    /// The job is too large unless it has just freed shared objects, and its faults wait until we know.
    pub(crate) is_in_doubt: AtomicBool,
    /// It seems far too large, and its faults wait for the evictions that will tell. It could otherwise outrun them.
    pub(crate) is_being_weighed: AtomicBool,
    pub(crate) exhaustion: Exhaustion,
    /// Dirty shared pages are waiting to be saved, perhaps for a buffer.
    pub(crate) must_save: Arc<AtomicBool>,
    prefetches: Queue<Prefetch>,
    waiting_for_room: Queue<Waiter>,
}

/// Pages that no fault is waiting for yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Prefetch {
    /// Part of one region that a stream is heading for.
    Window(SpaceId, Range<Page>),
    /// Up to [`Prefetch::MOST_SCATTERED`] pages that a thread is expected to use.
    Scattered(SpaceId, Vec<Page>),
    /// The same, on a thread's way down a column.
    Column(SpaceId, Vec<Page>),
}

impl Prefetch {
    pub const MOST_SCATTERED: usize = 64;
}

/// What the cache has of a page that a thread is expected to use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    /// It is cached. `is_recent` says that it has only just been filled or foreseen.
    Cached { is_recent: bool },
    /// It is on its way in or out.
    Busy,
    /// It has been evicted, and is worth fetching.
    Absent,
    /// It is not paged, is part of a huge page, or is where a stream has to miss.
    Other,
}

/// Idle CPUs watch its length without taking its lock.
pub(crate) struct Queue<T> {
    items: SpinLock<VecDeque<T>>,
    length: AtomicUsize,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self { items: SpinLock::new(VecDeque::new()), length: AtomicUsize::new(0) }
    }
}

impl<T> Queue<T> {
    pub fn len(&self) -> usize {
        self.length.load(SeqCst)
    }

    pub fn edit<R>(&self, host: &dyn Host, edit: impl FnOnce(&mut VecDeque<T>) -> R) -> R {
        let mut items = self.items.lock(host);
        let result = edit(&mut items);
        self.length.store(items.len(), SeqCst);
        result
    }
}

impl Cache {
    pub fn new(settings: Settings, host: Arc<dyn Host>, store: Box<dyn PageStore>) -> Self {
        let budget = Arc::new(Budget::new(settings.limit, settings.reservation));
        Self {
            refaults: Refaults::default(),
            shards: Shards::new(settings.shards, budget.clone(), host.clone()),
            threads: Threads::new(),
            displacement: Displacement::default(),
            outcomes: Outcomes::default(),
            fork_server: ForkServer::default(),
            windows: Arc::default(),
            fill_buffers: Pool::new(budget.clone(), settings.allocate, Guarantee::None),
            eviction_buffers: Pool::new(budget.clone(), settings.allocate, Guarantee::Prepaid),
            save_buffers: Pool::new(budget.clone(), settings.allocate, Guarantee::Overdraft),
            zeros: (settings.allocate)(sk_protocol::page::REGION_BYTES),
            active: SpinLock::default(),
            is_in_force: false.into(),
            stream_life: u64::MAX.into(),
            is_in_doubt: false.into(),
            is_being_weighed: false.into(),
            exhaustion: Exhaustion::default(),
            must_save: Arc::default(),
            prefetches: Queue::default(),
            waiting_for_room: Queue::default(),
            settings,
            host,
            store,
            budget,
        }
    }

    /// Whoever changes it must then [`settle`](Self::settle).
    pub fn budget(&self) -> &Budget {
        &self.budget
    }

    pub fn policies(&self) -> &Policies {
        &self.settings.policies
    }

    pub fn traffic(&self) -> Traffic {
        let mut sum = Traffic::default();
        self.shards.for_each(|locked| {
            let Traffic { faults, misses, fetched_pages, written_pages } = locked.shard.traffic;
            sum.faults += faults;
            sum.misses += misses;
            sum.fetched_pages += fetched_pages;
            sum.written_pages += written_pages;
        });
        sum
    }

    /// Tells whoever can go on, or has work to do, after a change of the budget.
    pub fn settle(&self) {
        let budget = &self.budget;
        self.release_if_there_is_room();
        if budget.is_outgrown_by_others() {
            self.host.ran_out_of_memory();
        }
        if budget.shortfall() > 0 || self.must_be_judged() || self.has_prefetches() {
            self.host.has_work();
        }
        if self.must_save.load(SeqCst) {
            self.host.has_requests();
        }
    }

    pub fn prefetch(&self, prefetches: impl IntoIterator<Item = Prefetch>) {
        self.prefetches.edit(&*self.host, |queue| {
            for prefetch in prefetches {
                if !matches!(prefetch, Prefetch::Window(..)) || !queue.contains(&prefetch) {
                    queue.drain(..(queue.len() + 1).saturating_sub(MOST_PREFETCHES));
                    queue.push_back(prefetch);
                }
            }
        });
        self.host.has_work();
    }

    pub fn has_prefetches(&self) -> bool {
        self.prefetches.len() > 0
    }

    pub fn queued_prefetches(&self) -> usize {
        self.prefetches.len()
    }

    pub fn is_short_of_room(&self) -> bool {
        self.waiting_for_room.len() > 0
    }

    /// Leave to read a space, unless it is changing.
    pub fn begin_reading(&self, space: SpaceId) -> Option<Reading> {
        self.shards.with_space(space, AddressSpace::begin_reading).flatten()
    }

    pub fn may_be_read(&self, space: SpaceId) -> bool {
        self.shards.with_space(space, AddressSpace::may_be_read).unwrap_or(false)
    }

    /// The paged extent that holds `page`.
    pub fn extent_at(&self, space: SpaceId, page: Page) -> Option<Range<Page>> {
        self.shards.with(page, |locked| Some(locked.spaces.get(&space)?.layout.at(page)?.pages.clone()))
    }

    pub fn entry(&self, space: SpaceId, page: Page) -> Entry {
        self.shards
            .with(page, |locked| locked.shard.parts.get(&space).map(|part| part.table.entry(page)))
            .unwrap_or_default()
    }

    /// Visits each known region that has some of `pages`, with those and their places.
    fn visit(
        &self,
        space: SpaceId,
        pages: &[Page],
        mut visit: impl FnMut(&[Box<dyn Prefetcher>], &mut Region, &[(Page, usize)]),
    ) {
        let mut order: Vec<(Page, usize)> = pages.iter().copied().zip(0..).collect();
        order.sort_unstable_by_key(|(page, _)| page / REGION);
        for stripe in order.chunk_by(|a, b| a.0 / STRIPE == b.0 / STRIPE) {
            self.shards.with(stripe[0].0, |locked| {
                let Some(part) = locked.shard.parts.get_mut(&space) else { return };
                for group in stripe.chunk_by(|a, b| a.0 / REGION == b.0 / REGION) {
                    if let Some(region) = part.table.regions.get_mut(&(group[0].0 / REGION)) {
                        visit(&part.prefetchers, region, group);
                    }
                }
            });
        }
    }

    /// Takes word that a thread is about to use `pages`, and reports what the cache has of each.
    ///
    /// We seldom get to know that a cached page is in use, so these count as used.
    pub fn foresee(&self, space: SpaceId, pages: &[Page], mut report: impl FnMut(usize, Presence)) {
        let (now, geometry, horizon) = (self.budget.now(), self.budget.geometry(), self.stream_horizon());
        self.visit(space, pages, |prefetchers, region, group| {
            for &(page, index) in group {
                let entry = region.entry(page);
                let presence = match entry.has(Entry::CACHED) {
                    true if entry.has(Entry::BUSY) => Presence::Busy,
                    true if region.whole => Presence::Other,
                    true => Presence::Cached { is_recent: entry.age(now) < geometry.grace() },
                    false if !entry.has_been_cached() => Presence::Other,
                    false if prefetchers.iter().any(|it| it.expects_batch_at(page, horizon)) => {
                        Presence::Other
                    }
                    false => Presence::Absent,
                };
                if matches!(presence, Presence::Cached { .. }) {
                    region.stamp(page, now);
                }
                report(index, presence);
            }
        });
    }

    /// Counts pages that were fetched on a thread's behalf, for load control.
    pub fn count_predicted(&self, thread: u32, pages: u64) {
        self.threads.with(&*self.host, thread, |thread| thread.faults.predicted += pages);
    }

    /// A stream that has not moved since then is as good as over.
    pub fn stream_horizon(&self) -> Tick {
        Tick(self.budget.now().0.saturating_sub(self.budget.geometry().soon()))
    }

    pub fn free_idle_buffers(&self) {
        self.pools().iter().for_each(|pool| pool.free_idle());
    }

    /// Whether the job has been found to be too large, and has not freed enough since.
    pub fn is_out_of_memory(&self) -> bool {
        self.exhaustion.persists_at(self.budget.total_pages()) || self.budget.is_outgrown_by_others()
    }

    /// Lets the faults of a job that is too large go on, since a process that is to die may wait for one of them.
    pub fn set_lenient(&self, is_lenient: bool) {
        self.exhaustion.set_lenient(is_lenient);
        self.release_if_there_is_room();
    }

    pub(crate) fn must_be_judged(&self) -> bool {
        self.budget.may_be_outgrown() && !self.exhaustion.is_on() || self.awaits_verdict()
    }

    fn awaits_verdict(&self) -> bool {
        (self.is_in_doubt.load(SeqCst) || self.is_being_weighed.load(SeqCst)) && !self.host.is_killed()
    }

    pub(crate) fn withholds_room(&self) -> bool {
        self.awaits_verdict() || self.exhaustion.holds_faults() && !self.host.is_killed()
    }

    pub(crate) fn has_room_for_batch(&self) -> bool {
        self.budget.room() >= self.budget.geometry().batch as i64 && !self.withholds_room()
    }

    pub(crate) fn release_if_there_is_room(&self) {
        if self.is_short_of_room() && self.has_room_for_batch() {
            let waiters = self.waiting_for_room.edit(&*self.host, std::mem::take);
            self.resume(waiters);
        }
    }

    pub(crate) fn trim_buffers(&self, idle_since: Tick) {
        self.pools().iter().for_each(|pool| pool.trim(idle_since));
    }

    fn pools(&self) -> [&Pool; 3] {
        [&self.fill_buffers, &self.eviction_buffers, &self.save_buffers]
    }

    pub(crate) fn stream_life(&self) -> u64 {
        self.stream_life.load(Relaxed).min(self.budget.geometry().soon())
    }

    pub(crate) fn resume(&self, waiters: impl IntoIterator<Item = Waiter>) {
        waiters.into_iter().for_each(|waiter| self.host.resume(waiter));
    }

    pub(crate) fn wait_for_room(&self, waiter: Waiter) {
        self.waiting_for_room.edit(&*self.host, |waiting| {
            if !waiting.iter().any(|other| {
                (other.space.id, other.page, other.thread) == (waiter.space.id, waiter.page, waiter.thread)
            }) {
                waiting.push_back(Waiter { is_delayed: true, ..waiter });
            }
        });
        self.settle();
    }

    /// Takes out those who wait for room in a space.
    pub(crate) fn stop_waiting_for_room(&self, space: SpaceId, pages: &Range<Page>) -> Vec<Waiter> {
        let is_theirs = |waiter: &Waiter| waiter.space.id == space && pages.contains(&waiter.page);
        self.waiting_for_room.edit(&*self.host, |waiting| {
            let (theirs, others) = std::mem::take(waiting).into_iter().partition(is_theirs);
            *waiting = others;
            Vec::from(theirs)
        })
    }

    pub(crate) fn next_prefetch(&self) -> Option<Prefetch> {
        self.has_prefetches().then(|| self.prefetches.edit(&*self.host, VecDeque::pop_front))?
    }

    /// Puts back one that found no room.
    pub(crate) fn defer_prefetch(&self, prefetch: Prefetch) {
        self.prefetches.edit(&*self.host, |queue| queue.push_front(prefetch));
    }
}
