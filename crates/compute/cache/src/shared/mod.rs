//! A job's shared objects, as one more space of its cache. Their pages are in the kernel's page cache, not in a process.
//!
//! Records, fills, prefetch, replacement, the budget and write-back are the same as for private memory. What differs is
//! the kernel's side. It asks for runs of pages, and we can only answer. It drops clean pages without telling, and it
//! hands us dirty ones whenever it likes. So the table's rule gains a clause: **a page that the kernel does not have is
//! its dirty copy here, or else what its record says.** Whether the table calls it cached decides only what is charged.
//!
//! Stores and `write`s both change the kernel's page and nothing else, so write-backs are the only way in for bytes.
//!
//! | Module | Owns |
//! |---|---|
//! | `object` | Where an object's pages lie in the space |
//! | `copies`, `invalidations`, `holdings` | Contents in our memory; what the kernel has yet to drop; both, and holes that are being punched |
//! | `request`, `state` | Reads and writes; all of those under one lock, as the space's `Process` |
//! | `save`, `review`, `count` | From dirty copies to records; waits that last too long; what the records add up to |

mod copies;
mod count;
mod holdings;
mod invalidations;
mod object;
mod request;
mod review;
mod save;
mod state;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Instant;

use self::copies::ZEROS;
use self::holdings::Hole;
pub use self::invalidations::Run;
pub use self::object::Object;
pub use self::request::{Asker, Reply};
use self::request::{Obstacle, Read, Request, Work, Write, patches};
use self::state::{Guarded, State};
use crate::cache::Cache;
use crate::control::{self, change};
pub use crate::host::Purpose;
use crate::lane::{Fetcher, Lane};
use crate::miss::{Fault, FaultKind};
use crate::reclaim::Reclaimer;
use crate::space::{Space, Waiter};
use crate::table::{Entry, Origin, PAGE, Page, SHARED_SPACE, overlap, pages_of};

/// Askers' ids are not those that faults have, and must not be taken for them.
const ASKERS: u32 = 1 << 31;
/// A job that has asked for no more than this needs nothing done in the background.
const FEW_PAGES: u64 = 64;
const REQUESTS_AT_ONCE: usize = 8;
const MOST_PREFETCHES: usize = 64;

/// The kernel's cache of the objects.
pub trait PageCache: Send + Sync {
    /// Has it send us the dirty pages, in as few requests as it can. This is only for speed.
    fn start_write_back(&self, runs: &[Run]);

    /// Has it unmap the pages, send us the dirty ones, and drop them all. This waits for our own answers.
    fn invalidate(&self, run: &Run);
}

/// Requests are answered at once if they can be, and never wait in their caller's thread.
///
/// A driver calls [`step`](Self::step) with lanes that serve no process. Those that do may wait for an address space's lock,
/// which a thread can hold while it waits for a request. Two threads that may wait call [`invalidate`](Self::invalidate).
pub struct SharedObjects {
    cache: Arc<Cache>,
    space: Arc<Space>,
    state: Arc<Guarded>,
    asked_pages: AtomicU64,
}

impl SharedObjects {
    pub fn new(cache: Arc<Cache>) -> Self {
        let state = Arc::new(Guarded::new(cache.host.clone(), cache.budget.clone(), cache.must_save.clone()));
        let space = Space::new(SHARED_SPACE, state.clone());
        control::adopt(&cache, space.clone());
        change::mapped(&cache, SHARED_SPACE, object::ALL_OBJECTS, Origin::Zero, &[]);
        Self { cache, space, state, asked_pages: AtomicU64::new(0) }
    }

    /// It is all zeros. Objects have no size: the caller keeps requests within [`Object::MOST_BYTES`].
    pub fn create(&self) -> Object {
        self.state.with(|state| {
            state.removed.pop().unwrap_or_else(|| {
                state.objects += 1;
                Object(state.objects - 1)
            })
        })
    }

    /// Every object so far has a number below this.
    pub fn made(&self) -> u32 {
        self.state.with(|state| state.objects)
    }

    pub fn read(&self, object: Object, bytes: Range<u64>, asker: Asker) {
        let bytes = if bytes.is_empty() { 0..0 } else { bytes };
        self.submit(
            (bytes.end - bytes.start).div_ceil(PAGE),
            object,
            asker,
            Work::Read(Read { bytes, ..Read::default() }),
        );
    }

    /// Makes room for the pages with these indexes, which a `write` is about to fill without reading them.
    pub fn expect(&self, object: Object, runs: Vec<Range<u64>>, asker: Asker) {
        self.submit(runs.iter().map(|run| run.end - run.start).sum(), object, asker, Work::Expect(runs));
    }

    /// Dirty pages from the kernel's cache. They are whole, but for one in which the file ends.
    ///
    /// This is how room is made, so it waits for none, unless the pages were neither read nor [expected](Self::expect).
    pub fn write_back(&self, object: Object, offset: u64, data: &[u8], asker: Asker) {
        assert!(offset.is_multiple_of(PAGE));
        let patches = patches(offset, data).map(|(index, patch)| (index, patch.padded())).collect();
        let write = Write { patches, is_write_back: true, ..Write::default() };
        self.submit(write.patches.len() as u64, object, asker, Work::Write(write));
    }

    /// The kernel holds write-backs back meanwhile, and drops the pages by itself afterwards.
    pub fn truncate(&self, object: Object, size: u64, asker: Asker) {
        self.zero(object, size..Object::MOST_BYTES, 0..0, asker);
    }

    /// Here it does not hold them back, so a thread that stores to an old page could have all of it written again. Until
    /// we have had the kernel drop those pages, their write-backs are taken to have zeros in the hole.
    ///
    /// The kernel must not go on to truncate its cache, which would take away stores that came after the hole.
    pub fn punch(&self, object: Object, bytes: Range<u64>, asker: Asker) {
        if !bytes.is_empty() {
            self.state.with(|state| state.held.punching.insert(object, Hole::new(bytes.clone())));
        }
        self.zero(object, bytes.clone(), if bytes.is_empty() { 0..0 } else { pages_of(&bytes) }, asker);
    }

    fn zero(&self, object: Object, bytes: Range<u64>, punched: Range<u64>, asker: Asker) {
        let hole = bytes.start.div_ceil(PAGE)..(bytes.end / PAGE).max(bytes.start.div_ceil(PAGE));
        let edges =
            [bytes.start..hole.start * PAGE, hole.end * PAGE..bytes.end].map(|it| overlap(&it, &bytes));
        let patches = edges.iter().flat_map(|it| patches(it.start, &ZEROS[..(it.end - it.start) as usize]));
        self.submit(
            0,
            object,
            asker,
            Work::Write(Write { patches: patches.collect(), hole, punched, ..Write::default() }),
        );
    }

    /// The kernel has none of its pages any more, and no request for it.
    pub fn remove(&self, object: Object, asker: Asker) {
        let write = Write { hole: 0..Object::MOST_PAGES, removes_object: true, ..Write::default() };
        self.submit(0, object, asker, Work::Write(write));
    }

    /// Whether the driver must be at work by now.
    pub fn needs_driver(&self) -> bool {
        self.asked_pages.load(Relaxed) > FEW_PAGES
    }

    /// Whether some request can go on.
    pub fn can_advance(&self) -> bool {
        self.state.has_ready.load(SeqCst)
    }

    /// Or pages are to be saved, which may have to wait for a buffer.
    pub fn has_work(&self) -> bool {
        self.can_advance() || self.must_save()
    }

    pub fn has_prefetches(&self) -> bool {
        self.state.has_prefetches.load(SeqCst)
    }

    /// Takes in what has arrived, goes on with the requests that can, and saves a batch if one is due and no thread waits for
    /// this lane. Says whether it did anything.
    pub fn step(&self, lane: &mut Lane<impl Fetcher>, now: Instant) -> bool {
        let mut has_worked = !lane.is_idle() && lane.poll(now);
        let next =
            |state: &mut State| state.faults.pop_front().map(Ok).or_else(|| state.ready.pop_front().map(Err));
        for _ in 0..REQUESTS_AT_ONCE {
            self.collect(lane);
            match self.can_advance().then(|| self.state.with(next)).flatten() {
                Some(Ok(fault)) => _ = lane.fault(fault),
                Some(Err(request)) => self.attempt(request).into_iter().for_each(Request::answer),
                None => break,
            }
            has_worked = true;
        }
        self.collect(lane);
        if lane.demands == 0 && self.must_save() && save::save(&self.cache, &self.state) {
            self.cache.settle();
            has_worked = true;
        }
        has_worked
    }

    /// Starts the oldest prefetch, and says whether there was one with room.
    pub fn prefetch(&self, lane: &mut Lane<impl Fetcher>) -> bool {
        let next = self.has_prefetches().then(|| self.state.with(|state| state.prefetches.pop_front()));
        let Some(prefetch) = next.flatten() else { return false };
        let has_room = lane.try_prefetch(&prefetch).is_some();
        if !has_room {
            self.state.with(|state| state.prefetches.push_front(prefetch));
            self.cache.settle();
        }
        self.collect(lane);
        has_room
    }

    pub fn must_review(&self) -> bool {
        self.state.has_waiting.load(SeqCst) && !self.cache.host.is_killed()
    }

    /// Sees to the requests whose wait nobody else will end.
    pub fn review(&self, reclaimer: &Reclaimer, now: Instant) {
        review::review(&self.cache, reclaimer, &self.state, now);
    }

    /// Has the kernel drop some of what is queued, and says whether there was any.
    pub fn invalidate(&self, purpose: Purpose, kernel: &dyn PageCache) -> bool {
        let runs = self.state.with(|state| state.held.invalidations.next_batch(purpose));
        kernel.start_write_back(&runs);
        for run in (0..runs.len()).map_while(|_| self.state.with(|state| state.begin_invalidation(purpose))) {
            self.call_for_requests();
            kernel.invalidate(&run);
            self.state.with(|state| {
                state.held.invalidations.end_current(purpose);
                state.release(|obstacle| purpose == Purpose::Hole && *obstacle == Obstacle::Drops);
            });
            self.cache.release_if_there_is_room();
            self.call_for_requests();
        }
        if !runs.is_empty() {
            self.cache.host.progressed();
            self.cache.settle();
        }
        !runs.is_empty()
    }

    /// Has the kernel hand over its dirty pages of every object that is not `clean` there, and drop the rest. Give the result
    /// to [`flush`](Self::flush). Gives nothing if no page was ever asked for.
    pub fn begin_flush(&self, clean: &BTreeSet<Object>) -> Option<u64> {
        if self.asked_pages.load(Relaxed) == 0 {
            return None;
        }
        let last_run = self.state.with(|State { objects, removed, held, .. }| {
            let removed: BTreeSet<_> = removed.iter().collect();
            let objects = (0..*objects).map(Object).filter(|it| !removed.contains(it) && !clean.contains(it));
            let runs = objects.map(|object| Run { object, indexes: 0..Object::MOST_PAGES });
            // As for a hole, the pages' records stay as they are, and no room is freed.
            runs.fold(0, |_, run| held.invalidations.push(Purpose::Hole, run))
        });
        self.cache.host.has_invalidations(Purpose::Hole);
        Some(last_run)
    }

    /// Says whether every page has been passed on to the write-back. If not, call it again once the cache has progressed.
    pub fn flush(&self, last_run: u64) -> bool {
        if self.state.with(|state| state.held.invalidations.ended(Purpose::Hole)) < last_run {
            return false;
        }
        while save::save(&self.cache, &self.state) {}
        self.cache.settle();
        !self.state.with(|state| state.held.copies.has_dirty_pages())
    }

    /// Keeps every page in the kernel's cache, from when it [`is_pinned`](Self::is_pinned).
    pub fn pin(&self) {
        self.state.with(|state| state.held.invalidations.pin());
        self.cache.settle();
    }

    pub fn is_pinned(&self) -> bool {
        self.state.with(|state| state.held.invalidations.is_paused())
    }

    pub fn unpin(&self) {
        self.state.with(|state| state.held.invalidations.unpin());
        [Purpose::Eviction, Purpose::Hole].into_iter().for_each(|it| self.cache.host.has_invalidations(it));
    }

    /// Whether the heap has lately been given back many pages.
    pub fn take_surplus(&self) -> bool {
        self.state.has_surplus.load(Relaxed) && self.state.has_surplus.swap(false, Relaxed)
    }

    /// How many of an object's first `pages` are known to have data.
    pub fn written_pages(&self, object: Object, pages: u64) -> u64 {
        let runs: Vec<_> = object.runs(&(0..pages)).collect();
        self.count(&runs, Entry::STORED)
    }

    /// And of all objects, with those that the kernel may have written to.
    pub fn used_pages(&self) -> u64 {
        self.count(&[object::ALL_OBJECTS], Entry::STORED | Entry::CACHED)
    }

    pub fn used_pages_of(&self, object: Object, indexes: &Range<u64>) -> u64 {
        self.count(&Vec::from_iter(object.runs(indexes)), Entry::STORED | Entry::CACHED)
    }

    /// Keeps these pages of an object from being evicted, until they are unlocked as often.
    pub fn lock(&self, object: Object, indexes: &Range<u64>) {
        object.runs(indexes).for_each(|run| crate::control::pin(&self.cache, SHARED_SPACE, &run));
    }

    pub fn unlock(&self, object: Object, indexes: &Range<u64>) {
        object.runs(indexes).for_each(|run| crate::control::unpin(&self.cache, SHARED_SPACE, &run));
    }

    pub fn locked_objects(&self) -> BTreeSet<Object> {
        let pins = self.cache.shards.with_all(|all| all.spaces.get(&SHARED_SPACE).map(|it| it.pins.clone()));
        pins.into_iter().flatten().flat_map(Object::within).map(|(object, _)| object).collect()
    }

    /// How many of the pages with these indexes only the memory nodes have.
    pub fn evicted_pages(&self, object: Object, indexes: &Range<u64>) -> u64 {
        object
            .runs(indexes)
            .map(|run| crate::footprint::within(&self.cache, SHARED_SPACE, &run).evicted)
            .sum()
    }

    pub fn cached_pages(&self) -> u64 {
        count::cached(&self.cache)
    }

    /// The pages that are dirty, or have one of `flags`.
    fn count(&self, runs: &[Range<Page>], flags: u32) -> u64 {
        self.state.with(|state| {
            runs.iter().map(|run| count::within(&self.cache, &state.held.copies, run, flags)).sum()
        })
    }

    fn must_save(&self) -> bool {
        self.state.must_save.load(SeqCst) && !self.cache.host.is_killed()
    }

    fn collect(&self, lane: &mut Lane<impl Fetcher>) {
        self.cache.resume(lane.ready.drain(..));
        for prefetch in lane.shared_prefetches.drain(..) {
            self.state.with(|State { prefetches, .. }| {
                if !prefetches.contains(&prefetch) {
                    prefetches.drain(..(prefetches.len() + 1).saturating_sub(MOST_PREFETCHES));
                    prefetches.push_back(prefetch);
                }
            });
        }
    }

    fn submit(&self, pages: u64, object: Object, asker: Asker, work: Work) {
        if !self.needs_driver() {
            self.asked_pages.fetch_add(pages, Relaxed);
        }
        match self.attempt(Request { object, asker, work }) {
            Some(done) => done.answer(),
            None => {
                self.asked_pages.fetch_max(FEW_PAGES + 1, Relaxed);
                // Somebody has to review it, at least.
                self.cache.host.has_requests();
            }
        }
        self.call_for_requests();
    }

    fn call_for_requests(&self) {
        if self.can_advance() {
            self.cache.host.has_requests();
        }
    }

    /// A request that meets an obstacle is put with the waiting in the same step, so that no wake-up can miss it.
    /// One that is done is returned.
    fn attempt(&self, mut request: Request) -> Option<Request> {
        let outcome = self.state.with(|state| {
            let Err(obstacle) = request.advance(&self.cache, &mut state.held) else { return Ok(request) };
            let Asker { thread, since, is_urgent, .. } = request.asker;
            let (space, thread) = (self.space.clone(), thread | ASKERS);
            let waiter = obstacle.page().map(|page| Waiter { space, page, thread, since, is_delayed: false });
            if let (Obstacle::Missing { first, last, .. }, Some(waiter)) = (obstacle, waiter.clone()) {
                state.faults.push_back(Fault {
                    waiter,
                    kind: FaultKind::Asked { first, last, is_urgent },
                    site: None,
                });
            }
            state.waiting.push((obstacle, request));
            Err((obstacle, waiter))
        });
        let answer = match outcome {
            Ok(request) => self.discard(request).and_then(|request| self.finish_punch(request)),
            Err((Obstacle::Room(_, pages), Some(waiter))) => {
                self.cache.budget.ran_out(pages);
                self.cache.wait_for_room(waiter);
                None
            }
            Err((Obstacle::Drops, _)) => {
                self.cache.host.has_invalidations(Purpose::Hole);
                None
            }
            Err(_) => None,
        };
        self.cache.settle();
        answer
    }

    /// Has the kernel drop the pages of a hole that has been made. The request comes here again when it has.
    fn finish_punch(&self, mut request: Request) -> Option<Request> {
        let object = request.object;
        match &mut request.work {
            Work::Write(write) if !write.punched.is_empty() && write.drops == 0 => {
                let run = Run { object, indexes: write.punched.clone() };
                write.hole = 0..0;
                write.drops = self.state.with(|state| state.held.invalidations.push(Purpose::Hole, run));
                return self.attempt(request);
            }
            Work::Write(write) if !write.punched.is_empty() => {
                self.state.with(|State { held, .. }| {
                    held.punching.remove(&object);
                    held.invalidations.evicted -= write.leaving;
                });
                self.cache.release_if_there_is_room();
            }
            _ => {}
        }
        Some(request)
    }

    /// Makes a request's hole, if it has one, as a change of the space.
    fn discard(&self, mut request: Request) -> Option<Request> {
        let (cache, object) = (&*self.cache, request.object);
        let Work::Write(write) = &mut request.work else { return Some(request) };
        let runs: Vec<_> = object.runs(&write.hole).collect();
        if runs.is_empty() {
            return Some(request);
        }
        if !write.is_discarding && !self.state.with(|state| std::mem::replace(&mut state.is_discarding, true))
        {
            write.is_discarding = true;
            change::begin(cache, SHARED_SPACE, runs.clone());
        }
        if !write.is_discarding || !control::is_quiet(cache, SHARED_SPACE, &runs) {
            self.state.with(|state| state.waiting.push((Obstacle::Operations, request)));
            return None;
        }
        self.state.with(|state| {
            if let Some(hole) = state.held.punching.get_mut(&object) {
                hole.note_zeroed(write.hole.clone());
                write.leaving =
                    runs.iter().map(|run| count::within(cache, &state.held.copies, run, Entry::CACHED)).sum();
                state.held.invalidations.evicted += write.leaving;
                state.held.invalidations.charge(&cache.budget);
            }
            for pages in &runs {
                change::discarded(cache, SHARED_SPACE, pages);
                state.held.copies.discard(pages);
            }
        });
        change::end(cache, SHARED_SPACE);
        self.state.with(|state| {
            state.is_discarding = false;
            state.release(|obstacle| matches!(obstacle, Obstacle::Operations | Obstacle::DirtyPages));
            if write.removes_object {
                state.removed.push(object);
            }
        });
        Some(request)
    }
}
