//! How a job's threads in the pager wake each other, and how its own are woken or killed.

use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock, Weak};
use std::thread::Thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::event::{EventfdFlags, epoll, eventfd};
use sk_cache::shared::Purpose;
use sk_cache::table::{PAGE, Page};
use sk_cache::trace::Event;
use sk_cache::{Cache, Fatal, Host, Outgoing, Waiter, control};
use sk_protocol::page::SpaceId;
use sk_protocol::size::ByteSize;

use crate::KillReason;
use crate::bell::Bell;
use crate::late_frees::{self, LateFrees};
use crate::poller::Poller;
use crate::spins::Spins;
use crate::statistics::Statistics;
use crate::study::Recorder;

/// The epoll instance's keys, besides those of address spaces.
pub const DOORBELL: u64 = u64::MAX;
pub const ALARM: u64 = u64::MAX - 1;
const LOCK_NAP: Duration = Duration::from_micros(20);
/// Some changes are announced by nobody, such as the end of a peek.
const RECHECK: Duration = Duration::from_micros(250);

pub struct Signals {
    /// Has every space's userfaultfd.
    pub epoll: OwnedFd,
    /// Wakes one sleeping event loop, for work in the background.
    doorbell: OwnedFd,
    is_rung: AtomicBool,
    /// Keeps all of them out of the epoll instance, while they poll and when the job has closed.
    alarm: OwnedFd,
    is_polling: AtomicBool,
    pub pollers: Box<[Poller]>,
    pub spins: Spins,
    /// Processes whose threads are woken in bulk. Pollers would get no CPU among those.
    pub crowds: AtomicU32,
    /// For the threads that serve shared pages.
    pub requests: Bell,
    /// The threads that have the kernel drop shared pages, one for each [`Purpose`].
    pub invalidators: [OnceLock<Thread>; 2],
    pub statistics: Statistics,
    pub write_backs_begun: AtomicU64,
    pub write_backs_ended: AtomicU64,
    recorder: Option<Recorder>,
    watchers: AtomicU32,
    progress: (Mutex<()>, Condvar),
    pub cache: OnceLock<Weak<Cache>>,
    is_killed: AtomicBool,
    is_closed: AtomicBool,
    on_kill: Box<dyn Fn(KillReason) + Send + Sync>,
    /// Without this, a job that runs out of memory is killed.
    pub on_out_of_memory: OnceLock<Box<dyn Fn() + Send + Sync>>,
    unsent: Mutex<Vec<Arc<Outgoing>>>,
    late_frees: Mutex<LateFrees>,
}

impl Signals {
    pub fn new(cpus: usize, on_kill: Box<dyn Fn(KillReason) + Send + Sync>) -> std::io::Result<Self> {
        let bell = || eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK);
        let (epoll, doorbell, alarm) = (epoll::create(epoll::CreateFlags::CLOEXEC)?, bell()?, bell()?);
        epoll::add(
            &epoll,
            &doorbell,
            epoll::EventData::new_u64(DOORBELL),
            epoll::EventFlags::IN | epoll::EventFlags::ET,
        )?;
        epoll::add(&epoll, &alarm, epoll::EventData::new_u64(ALARM), epoll::EventFlags::IN)?;
        let (is_rung, is_polling, is_killed, is_closed, watchers, progress, unsent) = Default::default();
        let (pollers, statistics) = ((0..cpus).map(|_| Poller::default()).collect(), Statistics::new(cpus));
        Ok(Self {
            epoll,
            doorbell,
            is_rung,
            alarm,
            is_polling,
            pollers,
            spins: Spins::default(),
            crowds: 0.into(),
            requests: Bell::new(bell()?),
            invalidators: Default::default(),
            statistics,
            write_backs_begun: 0.into(),
            write_backs_ended: 0.into(),
            recorder: Recorder::if_asked_for(),
            watchers,
            progress,
            cache: OnceLock::new(),
            is_killed,
            is_closed,
            on_kill,
            on_out_of_memory: OnceLock::new(),
            unsent,
            late_frees: Mutex::new(LateFrees::new(Instant::now())),
        })
    }

    pub fn kill(&self, reason: KillReason) {
        if !self.is_closed() && !self.is_killed.swap(true, SeqCst) {
            (self.on_kill)(reason);
            self.cache.get().and_then(Weak::upgrade).inspect(|cache| control::wake_pinned(cache));
        }
    }

    pub fn keep_unsent(&self, pages: Arc<Outgoing>) {
        self.unsent.lock().push(pages);
    }

    pub fn write_backs(&self) -> Range<u64> {
        self.write_backs_ended.load(SeqCst)..self.write_backs_begun.load(SeqCst)
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(SeqCst)
    }

    pub fn close(&self) {
        self.is_closed.store(true, SeqCst);
        self.recorder.iter().for_each(Recorder::flush);
        ring(&self.alarm);
        self.requests.force();
        self.invalidators.iter().filter_map(OnceLock::get).for_each(Thread::unpark);
        self.pollers.iter().for_each(Poller::promote);
        self.pollers.iter().for_each(Poller::rouse);
    }

    pub fn is_polling(&self) -> bool {
        self.is_polling.load(SeqCst) && !self.is_closed()
    }

    /// Only the watchdog calls these two.
    pub fn start_polling(&self) {
        self.is_polling.store(true, SeqCst);
        ring(&self.alarm);
    }

    pub fn stop_polling(&self) {
        let _ = rustix::io::read(&self.alarm, &mut [0; 8]);
        self.is_polling.store(false, SeqCst);
        if self.is_closed() {
            ring(&self.alarm);
        }
        // Nobody will watch them now, so they finish what they are doing in the normal class.
        self.pollers.iter().for_each(Poller::promote);
        self.pollers.iter().for_each(Poller::rouse);
    }

    /// An event loop is about to look for work, so the next piece needs another ring.
    pub fn answer_doorbell(&self) {
        self.is_rung.store(false, SeqCst);
    }

    pub fn note_progress(&self) {
        if self.watchers.load(SeqCst) > 0 {
            self.progress.1.notify_all();
        }
    }

    /// Says whether `is_done` came to hold within `timeout`.
    pub fn wait_until(&self, timeout: Duration, mut is_done: impl FnMut() -> bool) -> bool {
        if is_done() {
            return true;
        }
        let began = Instant::now();
        self.watchers.fetch_add(1, SeqCst);
        let mut has_held = is_done();
        while !has_held && began.elapsed() < timeout {
            let pause = RECHECK.max(began.elapsed() / 16).min(Duration::from_millis(10));
            self.progress.1.wait_for(&mut self.progress.0.lock(), pause);
            has_held = is_done();
        }
        self.watchers.fetch_sub(1, SeqCst);
        has_held
    }
}

fn ring(bell: &OwnedFd) {
    rustix::io::write(bell, &1u64.to_ne_bytes()).expect("an eventfd can be written");
}

impl Host for Signals {
    fn resume(&self, waiter: Waiter) {
        let stall = waiter.since.elapsed();
        // It is woken as well, since its spin may have ended.
        self.spins.release(waiter.thread, stall);
        self.statistics.record_stall(waiter.thread, stall, waiter.is_delayed);
        waiter.space.process.wake(&(waiter.page..waiter.page + 1));
    }

    fn is_spun_for(&self, space: SpaceId, page: Page) -> bool {
        self.spins.for_page(space, page).is_some()
    }

    fn end_spin(&self, space: SpaceId, page: Page) {
        self.spins.for_page(space, page).inspect(|spin| spin.release());
    }

    fn has_crowd(&self) -> bool {
        self.crowds.load(Relaxed) > 0
    }

    fn has_work(&self) {
        if !self.is_polling.load(Relaxed) && !self.is_rung.swap(true, SeqCst) {
            ring(&self.doorbell);
        }
    }

    fn has_requests(&self) {
        self.requests.ring();
    }

    fn has_invalidations(&self, purpose: Purpose) {
        self.invalidators[purpose as usize].get().into_iter().for_each(Thread::unpark);
    }

    fn progressed(&self) {
        self.note_progress();
    }

    fn contended(&self) {
        self.pollers
            .iter()
            .filter(|poller| poller.is_in_step() && !poller.is_promoted())
            .for_each(Poller::promote);
        std::thread::sleep(LOCK_NAP);
    }

    fn record(&self, space: SpaceId, event: &dyn Fn() -> Event) {
        self.recorder.iter().for_each(|recorder| recorder.record(space, &event()));
    }

    fn awaits_frees(&self, is_new: bool, is_discarding: bool) -> bool {
        let (mut frees, now) = (self.late_frees.lock(), Instant::now());
        if is_new {
            *frees = LateFrees::new(now);
        }
        frees.may_come(now, || is_discarding || late_frees::is_mount_busy())
    }

    fn ran_out_of_memory(&self) {
        self.on_out_of_memory.get().map_or_else(|| Host::kill(self, Fatal::OutOfMemory), |tell| tell())
    }

    fn kill(&self, reason: Fatal) {
        Signals::kill(
            self,
            match reason {
                Fatal::OutOfMemory => {
                    let cache = self.cache.get().and_then(Weak::upgrade);
                    KillReason::OutOfMemory {
                        limit: ByteSize(cache.map_or(0, |it| it.budget().reservation() * PAGE)),
                    }
                }
                Fatal::DroppedUnseen { address } => KillReason::dropped_unseen(address),
                Fatal::NotEvicted(error) => {
                    KillReason::Supervision(format!("its pages could not be evicted: {error}"))
                }
                Fatal::FileNotRead(error) => {
                    KillReason::Supervision(format!("a file that it maps could not be read: {error}"))
                }
            },
        );
    }

    fn is_killed(&self) -> bool {
        self.is_killed.load(Relaxed)
    }
}
