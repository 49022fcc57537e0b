//! The driver, as the cache sees it.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use sk_cache::shared::Purpose;
use sk_cache::{Fatal, Waiter};

use crate::tasks::{self, may_be_preempted};

#[derive(Default)]
pub struct Host {
    /// Background work waits for this, so a cache that forgets to ask for it hangs.
    pub is_rung: AtomicBool,
    pub has_requests: AtomicBool,
    pub has_invalidations: [AtomicBool; 2],
    /// The job has at some time had mappings that could exceed its reservation.
    pub may_be_outgrown: AtomicBool,
    is_killed: AtomicBool,
}

impl Host {
    pub fn kill_for_lost_memory(&self) {
        self.kill_for("jobs killed for lost memory");
    }

    fn kill_for(&self, reason: &'static str) {
        if !self.is_killed.swap(true, Relaxed) {
            tasks::note(reason, format_args!(""));
        }
    }
}

impl sk_cache::Host for Host {
    fn resume(&self, waiter: Waiter) {
        waiter.space.process.wake(&(waiter.page..waiter.page + 1));
    }

    fn has_work(&self) {
        self.is_rung.store(true, Relaxed);
    }

    fn has_requests(&self) {
        self.has_requests.store(true, Relaxed);
    }

    fn has_invalidations(&self, purpose: Purpose) {
        self.has_invalidations[purpose as usize].store(true, Relaxed);
    }

    fn progressed(&self) {}

    fn contended(&self) {
        tasks::sleep(8);
    }

    fn spins(&self) -> u32 {
        1
    }

    fn lock_timeout(&self) -> Duration {
        Duration::ZERO
    }

    fn before_locking(&self) {
        may_be_preempted();
    }

    fn kill(&self, reason: Fatal) {
        let is_just = matches!(reason, Fatal::OutOfMemory) && self.may_be_outgrown.load(Relaxed);
        assert!(is_just, "the job is killed for no fault of its own: {reason:?}");
        self.kill_for("jobs killed for their size");
    }

    fn is_killed(&self) -> bool {
        self.is_killed.load(Relaxed)
    }
}
