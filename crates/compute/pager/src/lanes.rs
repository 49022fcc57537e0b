//! A job's lanes. Each is mostly its own event loop's, but another takes over its fetches while that one cannot run.

use std::os::fd::AsFd;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use sk_cache::{Fill, Host, Waiter};
use sk_time_budget::time;

use crate::job::Job;
use crate::store::Fetcher;

/// A lane that has fetches in flight and has not been polled for this long is open to all.
const UNATTENDED: Duration = Duration::from_micros(40);
/// One prefetch is received while the next is on its way. A long link needs more.
const LEAST_PREFETCHES: usize = 2;
const MOST_PREFETCHES: usize = 16;
const MOST_FILE_READERS: usize = 8;
const FILE_READERS_LINGER: Duration = Duration::from_secs(1);

pub type Lane = sk_cache::Lane<Fetcher>;

pub struct Lanes {
    job: Arc<Job>,
    slots: Box<[Slot]>,
    epoch: Instant,
    files: Arc<FileReaders>,
}

#[derive(Default)]
#[repr(align(128))]
struct Slot {
    lane: OnceLock<Mutex<Lane>>,
    /// When it was last used, in nanoseconds, or 0 if it has nothing in flight.
    used: AtomicU64,
}

/// What a lane has in flight.
#[derive(Clone, Copy, Default)]
pub struct Load {
    pub demands: usize,
    pub prefetches: usize,
}

impl Lanes {
    pub fn new(job: Arc<Job>, count: usize) -> Self {
        Self {
            job,
            slots: (0..count).map(|_| Slot::default()).collect(),
            epoch: Instant::now(),
            files: Arc::default(),
        }
    }

    /// Nanoseconds, and never 0.
    pub fn stamp(&self, time: Instant) -> u64 {
        (time - self.epoch).as_nanos() as u64 + 1
    }

    /// Works on a lane, and adds to `ready` the threads that can then go on.
    pub fn with<T>(
        &self,
        index: usize,
        ready: &mut Vec<Waiter>,
        work: impl FnOnce(&mut Lane) -> T,
    ) -> (T, Load) {
        let mut began = None;
        let mut lane = loop {
            match self.lane(index).try_lock() {
                Some(lane) => break lane,
                None if began.get_or_insert_with(Instant::now).elapsed() > 10 * UNATTENDED => {
                    self.job.signals.contended()
                }
                None => std::hint::spin_loop(),
            }
        };
        let result = work(&mut lane);
        (result, self.collect(index, &mut lane, ready))
    }

    /// Polls the lanes that nobody else is polling. Says whether there were any.
    pub fn take_over(&self, now: Instant, ready: &mut Vec<Waiter>) -> bool {
        let mut has_helped = false;
        for index in (0..self.slots.len()).filter(|&index| self.is_unattended(index, now)) {
            let Some(mut lane) = self.lane(index).try_lock() else { continue };
            lane.poll(now);
            // It stays open to all until its own loop is back.
            let used = self.slots[index].used.load(Relaxed);
            self.collect(index, &mut lane, ready);
            self.slots[index].used.fetch_min(used, Relaxed);
            has_helped = true;
        }
        has_helped
    }

    pub fn is_unattended(&self, index: usize, now: Instant) -> bool {
        let used = self.slots[index].used.load(Relaxed);
        used != 0 && used + (UNATTENDED.as_nanos() as u64) < self.stamp(now)
    }

    pub fn is_idle(&self, index: usize) -> bool {
        self.slots[index].used.load(Relaxed) == 0
    }

    /// Sleeps until a lane has something to poll for, or the job's epoll instance has an event.
    pub fn sleep(&self, index: usize, at_most: Duration) {
        let lane = self.lane(index).lock();
        let reads = &lane.fetcher.reads;
        let timeout =
            reads.deadline().map_or(at_most, |it| it.saturating_duration_since(Instant::now()).min(at_most));
        let mut files = [reads.as_fd(), self.job.signals.epoll.as_fd()]
            .map(|file| PollFd::from_borrowed_fd(file, PollFlags::IN));
        let _ = poll(&mut files, Timespec::try_from(timeout).ok().as_ref());
    }

    fn lane(&self, index: usize) -> &Mutex<Lane> {
        self.slots[index].lane.get_or_init(|| Mutex::new(open(&self.job)))
    }

    fn collect(&self, index: usize, lane: &mut Lane, ready: &mut Vec<Waiter>) -> Load {
        ready.append(&mut lane.ready);
        lane.file_fills.drain(..).for_each(|fill| self.files.submit(&self.job, fill));
        self.slots[index].used.store(if lane.is_idle() { 0 } else { self.stamp(Instant::now()) }, Relaxed);
        Load { demands: lane.demands, prefetches: lane.prefetches }
    }
}

pub fn open(job: &Job) -> Lane {
    let Job { client, pages, signals, cache, .. } = job;
    Lane::new(
        cache.clone(),
        Fetcher { reads: client.fetcher(), pages: pages.clone(), signals: signals.clone() },
    )
}

pub fn prefetch(lane: &mut Lane) -> bool {
    let _timer = time!("prefetch: plan");
    may_prefetch(lane) && lane.prefetch()
}

/// Not if enough are in flight to keep the link full.
pub fn may_prefetch(lane: &Lane) -> bool {
    let link = lane.fetcher.reads.link();
    let in_transit = link.round_trip.as_secs_f64() * link.bytes_per_second as f64;
    let wanted = LEAST_PREFETCHES + in_transit as usize / (sk_cache::Prefetch::MOST_SCATTERED << 12);
    lane.prefetches < wanted.min(MOST_PREFETCHES)
}

/// Threads that read mapped files. A read may wait for a storage node, or for the cache itself.
#[derive(Default)]
struct FileReaders {
    queue: Mutex<std::collections::VecDeque<Fill>>,
    arrival: Condvar,
    threads: AtomicUsize,
}

impl FileReaders {
    fn submit(self: &Arc<Self>, job: &Arc<Job>, fill: Fill) {
        let mut queue = self.queue.lock();
        queue.push_back(fill);
        if !self.arrival.notify_one() && self.threads.load(Relaxed) < MOST_FILE_READERS {
            let (readers, cache) = (self.clone(), job.cache.clone());
            match job.spawn("file pages", move || readers.run(&cache)) {
                Ok(_) => _ = self.threads.fetch_add(1, Relaxed),
                Err(error) if self.threads.load(Relaxed) == 0 => {
                    Host::kill(&*job.signals, sk_cache::Fatal::FileNotRead(error))
                }
                Err(_) => {}
            }
        }
    }

    fn run(&self, cache: &sk_cache::Cache) {
        let mut queue = self.queue.lock();
        loop {
            if let Some(fill) = queue.pop_front() {
                parking_lot::MutexGuard::unlocked(&mut queue, || fill.read_file_and_finish(cache));
            } else if self.arrival.wait_for(&mut queue, FILE_READERS_LINGER).timed_out() && queue.is_empty() {
                self.threads.fetch_sub(1, Relaxed);
                return;
            }
        }
    }
}
