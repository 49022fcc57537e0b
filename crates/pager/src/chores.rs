//! Hands evictions to the pollers, while every one of the job's CPUs has one awake.
//!
//! A worker would take some poller's CPU for milliseconds, most likely in the middle of a fault, and at worst while it
//! holds the job's lock. A poller evicts between faults. While most pollers rest, workers keep to their CPUs instead.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32};

use parking_lot::Mutex;

/// An eviction waits this many faults for a poller that has nothing else to do.
const PATIENCE: u32 = 4;

#[derive(Default)]
pub struct Chores {
    are_taken: AtomicBool,
    is_due: AtomicBool,
    passed_over: AtomicU32,
    quiet_cpus: Mutex<Vec<usize>>,
}

impl Chores {
    /// Says whether a poller will see to it. The caller holds the job's lock.
    pub fn offer(&self) -> bool {
        let are_taken = self.are_taken.load(SeqCst);
        self.is_due.store(are_taken, SeqCst);
        are_taken
    }

    /// Says whether that is a change. The caller of a change to `false` must then settle the job, which calls a worker.
    pub fn set_taken(&self, are_taken: bool) -> bool {
        self.are_taken.swap(are_taken, SeqCst) != are_taken
    }

    /// Where workers are in nobody's way, or none if that is not known.
    pub fn quiet_cpus(&self) -> Vec<usize> {
        self.quiet_cpus.lock().clone()
    }

    pub fn set_quiet_cpus(&self, cpus: Vec<usize>) {
        *self.quiet_cpus.lock() = cpus;
    }

    pub fn is_due(&self) -> bool {
        self.is_due.load(Relaxed)
    }

    /// For a poller that has just served a fault.
    pub fn is_overdue(&self) -> bool {
        self.is_due() && self.passed_over.fetch_add(1, Relaxed) >= PATIENCE
    }

    pub fn take(&self) -> bool {
        let is_ours = self.is_due() && self.is_due.swap(false, SeqCst);
        if is_ours {
            self.passed_over.store(0, Relaxed);
        }
        is_ours
    }
}
