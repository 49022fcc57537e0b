//! What other threads know of one CPU's event loop while it polls, and its moves between scheduling classes.
//!
//! A poller takes the place of the kernel's idle loop: it is pinned to its CPU, in the idle class. When a thread faults
//! and sleeps, its own CPU goes straight to the poller. The scheduler counts that CPU as idle, so it puts the woken
//! thread back there. No other CPU is interrupted and none is halted.
//!
//! The price is that any other thread preempts a poller, for up to a second. So waking the thread is a poller's last
//! act, and whoever finds one held up in the middle of a step *promotes* it to the normal class.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64};
use std::thread::Thread;
use std::time::Duration;

use sk_cache::table::Page;
use sk_protocol::page::SpaceId;
use sk_sys::scheduling;

const FIRST_ESTIMATE_NANOS: u64 = 10_000;

#[derive(Default)]
#[repr(align(128))]
pub struct Poller {
    thread: OnceLock<Thread>,
    /// The kernel's id for its thread, or 0 while that does not poll.
    id: AtomicI32,
    /// Goes up at both ends of a step, and so is odd within one.
    beats: AtomicU64,
    is_promoted: AtomicBool,
    is_resting: AtomicBool,
    /// No thread has faulted on its CPU lately.
    is_spare: AtomicBool,
    /// Faults that it has served, and those of them that waited because no poller ran on their CPU.
    pub served: AtomicU64,
    pub late: AtomicU64,
    /// In nanoseconds, a low quantile of the times from waking a thread to its next fault. Or 0.
    short_absence: AtomicU64,
    /// The page that it is going to wake, so that other reports of that fault can be dropped. Or 0.
    pub will_wake: AtomicU64,
}

/// Tells one space's page from another's, well enough for the few that are compared at a time. It is never 0.
pub fn key(space: SpaceId, page: Page) -> u64 {
    (space.0 + 1) << 36 | page
}

impl Poller {
    /// Makes the calling thread this poller.
    pub fn enter(&self) {
        self.thread.get_or_init(std::thread::current);
        self.id.store(rustix::thread::gettid().as_raw_nonzero().get(), SeqCst);
        self.demote();
    }

    pub fn leave(&self) {
        self.id.store(0, SeqCst);
        self.is_promoted.store(true, SeqCst);
        let _ = scheduling::set_idle(0, false);
    }

    /// Only its own thread calls this.
    pub fn beat(&self) {
        self.beats.store(self.beats() + 1, Relaxed);
    }

    pub fn beats(&self) -> u64 {
        self.beats.load(Relaxed)
    }

    pub fn is_in_step(&self) -> bool {
        self.beats() % 2 == 1
    }

    /// Any thread may call this.
    pub fn promote(&self) {
        match self.id.load(SeqCst) {
            0 => {}
            // In this order, it cannot end up believing that it is idle when it is not.
            id => self.is_promoted.store(scheduling::set_idle(id, false).is_ok(), SeqCst),
        }
    }

    /// Only its own thread calls this.
    pub fn demote(&self) {
        self.is_promoted.store(false, SeqCst);
        let _ = scheduling::set_idle(0, true);
    }

    pub fn is_promoted(&self) -> bool {
        self.is_promoted.load(Relaxed)
    }

    pub fn is_resting(&self) -> bool {
        self.is_resting.load(Relaxed)
    }

    /// A thread had its CPU for this long, and then faulted. Only its own thread calls this.
    pub fn record_absence(&self, absence: Duration) {
        let (absence, estimate) = (absence.as_nanos() as u64, self.short_absence.load(Relaxed));
        // These steps balance where one absence in five is shorter.
        let estimate = match estimate {
            0 => absence.min(FIRST_ESTIMATE_NANOS),
            _ if absence < estimate => estimate - estimate / 64,
            _ => estimate + estimate / 256,
        };
        self.short_absence.store(estimate, Relaxed);
    }

    /// About what a fault costs a thread that does next to nothing else.
    pub fn shortest_absence(&self) -> Option<Duration> {
        Some(self.short_absence.load(Relaxed)).filter(|&nanos| nanos > 0).map(Duration::from_nanos)
    }

    pub fn set_spare(&self, is_spare: bool) {
        self.is_spare.store(is_spare, Relaxed);
    }

    pub fn is_spare_and_awake(&self) -> bool {
        self.is_spare.load(Relaxed) && !self.is_resting()
    }

    /// Sleeps until it is roused.
    pub fn rest(&self) {
        self.is_resting.store(true, SeqCst);
        std::thread::park();
        self.is_resting.store(false, SeqCst);
    }

    /// If it is not resting, its next rest ends at once.
    pub fn rouse(&self) {
        self.thread.get().into_iter().for_each(Thread::unpark);
    }
}
