//! What one poller and its watcher know of it, and its moves between the idle class and the normal one.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, AtomicU64};
use std::thread::Thread;

use sk_sys::scheduling;

use super::mailbox::Mailbox;
use crate::job::confine_to;

/// A poller that has had no fault for this many checks, while others have, rests until one comes from its CPU.
const IDLE_CHECKS: u32 = 4;

/// Each step of a poller's work goes through these in turn.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    Polling,
    Serving,
    Waking,
}

const PHASES: [Phase; 3] = [Phase::Polling, Phase::Serving, Phase::Waking];

#[derive(Default)]
#[repr(align(128))]
pub struct Poller {
    pub index: usize,
    pub cpu: usize,
    pub mailbox: Mailbox,
    /// It would not get to a letter for a long time.
    pub is_away: AtomicBool,
    /// It was promoted only to send a thread elsewhere, and its others should stay.
    pub is_repelling: AtomicBool,
    thread: OnceLock<Thread>,
    /// The kernel's for its thread, or 0 while there is none.
    id: AtomicI32,
    /// How many times its [`Phase`] has changed.
    phases: AtomicU64,
    phases_at_last_check: AtomicU64,
    served: AtomicU32,
    idle_checks: AtomicU32,
    promoted: AtomicBool,
}

impl Poller {
    pub fn new(index: usize, cpu: usize) -> Self {
        Self { index, cpu, ..Self::default() }
    }

    /// Makes the calling thread this poller for as long as `work` lasts.
    pub fn embody(&self, work: impl FnOnce()) {
        confine_to(&[self.cpu]);
        self.thread.get_or_init(std::thread::current);
        self.id.store(rustix::thread::gettid().as_raw_nonzero().get(), SeqCst);
        work();
        self.id.store(0, SeqCst);
    }

    pub fn rouse(&self) {
        self.idle_checks.store(0, Relaxed);
        self.thread.get().into_iter().for_each(Thread::unpark);
    }

    pub fn may_rest(&self) -> bool {
        self.idle_checks.load(Relaxed) >= IDLE_CHECKS
    }

    pub fn takes_mail(&self) -> bool {
        !self.may_rest() && !self.is_away.load(Relaxed)
    }

    /// Moves it to the normal class. Any thread may.
    pub fn promote(&self) {
        match self.id.load(SeqCst) {
            0 => {}
            // In this order, it cannot end up believing that it is idle when it is not.
            id => self.promoted.store(scheduling::set_idle(id, false).is_ok(), SeqCst),
        }
    }

    /// Its own thread calls this, to go to the idle class.
    pub fn demote(&self) {
        self.promoted.store(false, SeqCst);
        let _ = scheduling::set_idle(0, true);
    }

    pub fn is_promoted(&self) -> bool {
        self.promoted.load(Relaxed)
    }

    pub fn enter_next_phase(&self) {
        self.phases.fetch_add(1, SeqCst);
    }

    pub fn steps_begun(&self) -> u64 {
        self.phases.load(Relaxed).div_ceil(PHASES.len() as u64)
    }

    pub fn count_served(&self, faults: u32) {
        self.served.fetch_add(faults, Relaxed);
        self.idle_checks.store(0, Relaxed);
    }

    /// For the watcher. Promotes it if it has been held up since the last check, and says whether it did so.
    pub fn rescue_if_stuck(&self) -> (Phase, bool) {
        let phases = self.phases.load(SeqCst);
        let phase = PHASES[phases as usize % PHASES.len()];
        let is_stuck = self.phases_at_last_check.swap(phases, Relaxed) == phases && phase != Phase::Polling;
        let needs_rescue = is_stuck && !self.promoted.load(SeqCst);
        if needs_rescue {
            self.promote();
        }
        (phase, needs_rescue)
    }

    /// For the watcher. How many faults it has served since the last check.
    pub fn take_served(&self) -> u32 {
        let served = self.served.swap(0, Relaxed);
        let idle_checks = if served > 0 { 0 } else { self.idle_checks.load(Relaxed).saturating_add(1) };
        self.idle_checks.store(idle_checks, Relaxed);
        served
    }
}
