//! Wakes a thread that sleeps in `poll`, unless some thread is at work already and will look again before it stops.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};

pub struct Bell {
    eventfd: OwnedFd,
    is_rung: AtomicBool,
    workers: AtomicU32,
}

impl Bell {
    pub fn new(eventfd: OwnedFd) -> Self {
        Self { eventfd, is_rung: false.into(), workers: 0.into() }
    }

    pub fn ring(&self) {
        if self.workers.load(SeqCst) == 0 {
            self.force();
        }
    }

    /// For work that only the sleeper does.
    pub fn force(&self) {
        if !self.is_rung.swap(true, SeqCst) {
            rustix::io::write(&self.eventfd, &1u64.to_ne_bytes()).expect("an eventfd can be written");
        }
    }

    /// The sleeper calls this when the bell has woken it, before it looks for work.
    pub fn answer(&self) {
        _ = rustix::io::read(&self.eventfd, &mut [0; 8]);
        self.is_rung.store(false, SeqCst);
    }

    /// It does not ring meanwhile, so the caller must look for work afterwards.
    pub fn while_at_work<T>(&self, work: impl FnOnce() -> T) -> T {
        self.workers.fetch_add(1, SeqCst);
        let result = work();
        self.workers.fetch_sub(1, SeqCst);
        result
    }
}

impl AsFd for Bell {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.eventfd.as_fd()
    }
}
