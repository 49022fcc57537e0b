//! Drives a job's shared objects, for the file system that has them.
//!
//! The event loops choose victims for them, and nothing else: they can wait for an address space's lock, which `munmap` holds
//! while it waits for us. The thread that brings a request sees it through if that is quick, and leaves the rest to one of ours.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use sk_cache::Host;
use sk_cache::shared::{Asker, Object, PageCache, Purpose, Reply, SharedObjects};
use sk_sys::scheduling::is_own_thread;

use crate::KillReason;
use crate::event_loop::EventLoops;
use crate::job::Job;
use crate::lanes::{self, Lane};

/// How long a thread that has brought a request stays with it. Handing over costs two wake-ups.
const FETCH_TIMEOUT: Duration = Duration::from_micros(200);
/// Besides that of our own thread.
const MOST_LANES: usize = 4;
/// While requests wait, or work could not be done, it is looked at this often. And so for a while afterwards.
const RETRY: Duration = Duration::from_millis(1);
const RETRIES_LINGER: Duration = Duration::from_millis(20);

pub struct Shared {
    loops: Arc<EventLoops>,
    page_cache: Arc<dyn PageCache>,
    server: Arc<Server>,
    started: Once,
}

/// While this lives, no shared page leaves the kernel's cache.
pub struct SharedPin {
    job: Arc<Job>,
}

/// While this lives, some pages of one object are not evicted.
pub struct SharedLock {
    job: Arc<Job>,
    object: Object,
    indexes: Range<u64>,
}

struct Server {
    job: Arc<Job>,
    lanes: Mutex<Lanes>,
    /// Our own thread will look within [`RETRY`].
    is_watching: AtomicBool,
}

#[derive(Default)]
struct Lanes {
    opened: usize,
    idle: Vec<Lane>,
    /// Left with fetches in flight.
    unfinished: Vec<Lane>,
}

impl Shared {
    pub(crate) fn new(loops: Arc<EventLoops>, page_cache: Arc<dyn PageCache>) -> Self {
        let server = Server { job: loops.job.clone(), lanes: Mutex::default(), is_watching: false.into() };
        Self { loops, page_cache, server: Arc::new(server), started: Once::new() }
    }

    /// For what is not a request.
    pub fn objects(&self) -> &SharedObjects {
        &self.loops.job.shared
    }

    /// Has `ask` make a request for a thread. It takes a moment at most, whether or not that is answered by then.
    pub fn ask(&self, thread: u32, reply: Reply, ask: impl FnOnce(&SharedObjects, Asker)) {
        let (objects, bell, since) = (self.objects(), &self.loops.job.signals.requests, Instant::now());
        bell.while_at_work(|| {
            // We read these objects ourselves to fill their private mappings, and a fork or an eviction may wait for that.
            ask(objects, Asker { thread, since, is_urgent: is_own_thread(thread), reply });
            if objects.needs_driver() {
                self.start_once();
            }
            self.server.help(since);
        });
        let is_unwatched = objects.must_review() || objects.has_prefetches();
        if objects.has_work() || (is_unwatched && !self.server.is_watching.load(SeqCst)) {
            bell.ring();
        }
        if objects.take_surplus() {
            sk_sys::heap::give_back_free_memory();
        }
    }

    /// For a call that writes to pages behind the page tables. Waits for eviction to catch up first.
    pub fn pin(&self) -> SharedPin {
        let job = &self.loops.job;
        job.shared.pin();
        // Even the first few pages may have been evicted, with nobody yet to have them dropped.
        if !job.shared.is_pinned() {
            self.start_once();
        }
        job.signals.wait_until(Duration::MAX, || job.shared.is_pinned() || job.signals.is_closed());
        SharedPin { job: job.clone() }
    }

    pub fn lock(&self, object: Object, indexes: Range<u64>) -> SharedLock {
        self.objects().lock(object, &indexes);
        SharedLock { job: self.loops.job.clone(), object, indexes }
    }

    /// Passes every changed page of a frozen job's objects on to the write-back. The kernel has none of the `clean` ones.
    pub fn flush(&self, clean: &BTreeSet<Object>) {
        let job = &self.loops.job;
        if let Some(last_run) = job.shared.begin_flush(clean) {
            self.start_once();
            let is_over = || job.signals.is_closed() || job.signals.is_killed();
            job.signals.wait_until(Duration::MAX, || is_over() || job.shared.flush(last_run));
        }
    }

    fn start_once(&self) {
        self.started.call_once(|| {
            if let Err(error) = self.start() {
                self.loops
                    .job
                    .signals
                    .kill(KillReason::Supervision(format!("its shared memory got no thread: {error}")));
            }
        });
    }

    fn start(&self) -> io::Result<()> {
        let server = self.server.clone();
        self.loops.job.spawn("shm-fetch", move || server.run())?;
        for (name, purpose) in [("shm-evict", Purpose::Eviction), ("shm-punch", Purpose::Hole)] {
            let (job, page_cache) = (self.loops.job.clone(), self.page_cache.clone());
            self.loops.job.spawn(name, move || invalidate(&job, purpose, &*page_cache))?;
        }
        self.loops.start_first()
    }
}

impl Server {
    fn help(&self, since: Instant) {
        let Job { shared, signals, .. } = &*self.job;
        let Some(mut lane) = shared.has_work().then(|| self.take_lane()).flatten() else { return };
        let mut now = since;
        while now - since < FETCH_TIMEOUT && (shared.step(&mut lane, now) || !lane.is_idle()) {
            if shared.has_prefetches() {
                signals.requests.force();
            }
            now = Instant::now();
        }
        if lane.is_idle() {
            self.lanes.lock().idle.push(lane);
        } else {
            self.lanes.lock().unfinished.push(lane);
            signals.requests.force();
        }
    }

    fn take_lane(&self) -> Option<Lane> {
        let mut lanes = self.lanes.lock();
        if lanes.idle.is_empty() && lanes.opened < MOST_LANES {
            lanes.opened += 1;
            return Some(lanes::open(&self.job));
        }
        lanes.idle.pop()
    }

    fn run(&self) {
        let Job { shared, signals, .. } = &*self.job;
        // The first is its own.
        let (mut lanes, mut reviewed) = (vec![lanes::open(&self.job)], Instant::now());
        while !signals.is_closed() {
            let now = Instant::now();
            if shared.must_review() && now - reviewed >= RETRY {
                shared.review(&self.job.reclaimer, now);
                reviewed = now;
            }
            let has_worked = signals.requests.while_at_work(|| self.step(&mut lanes, now));
            let is_watching = now - reviewed < RETRIES_LINGER;
            self.is_watching.store(is_watching, SeqCst);
            let is_behind = shared.has_work() || shared.must_review() || shared.has_prefetches();
            if !has_worked && !shared.can_advance() {
                self.sleep(&lanes, (is_watching || is_behind).then_some(RETRY));
            }
        }
    }

    fn step(&self, lanes: &mut Vec<Lane>, now: Instant) -> bool {
        let shared = &self.job.shared;
        let mut others = self.lanes.lock();
        others.idle.extend(lanes.extract_if(1.., |lane| lane.is_idle()));
        lanes.append(&mut others.unfinished);
        drop(others);
        let has_prefetched = lanes::may_prefetch(&lanes[0]) && shared.prefetch(&mut lanes[0]);
        lanes.iter_mut().fold(has_prefetched, |has_worked, lane| shared.step(lane, now) | has_worked)
    }

    fn sleep(&self, lanes: &[Lane], at_most: Option<Duration>) {
        let (bell, reads) = (&self.job.signals.requests, lanes.iter().filter(|lane| !lane.is_idle()));
        let reads = reads.map(|lane| &lane.fetcher.reads);
        let deadlines = reads.clone().filter_map(|reads| reads.deadline());
        let timeout = deadlines.map(|it| it.saturating_duration_since(Instant::now())).chain(at_most).min();
        let files = [bell.as_fd()].into_iter().chain(reads.map(AsFd::as_fd));
        let mut files: Vec<_> = files.map(|file| PollFd::from_borrowed_fd(file, PollFlags::IN)).collect();
        _ = poll(&mut files, timeout.and_then(|it| Timespec::try_from(it).ok()).as_ref());
        if !files[0].revents().is_empty() {
            bell.answer();
        }
    }
}

fn invalidate(job: &Job, purpose: Purpose, page_cache: &dyn PageCache) {
    job.signals.invalidators[purpose as usize].get_or_init(std::thread::current);
    while !job.signals.is_closed() {
        let began = Instant::now();
        if job.shared.invalidate(purpose, page_cache) {
            job.signals.statistics.record_background_work(began.elapsed());
        } else {
            std::thread::park();
        }
    }
}

impl Drop for SharedPin {
    fn drop(&mut self) {
        self.job.shared.unpin();
    }
}

impl Drop for SharedLock {
    fn drop(&mut self) {
        self.job.shared.unlock(self.object, &self.indexes);
    }
}
