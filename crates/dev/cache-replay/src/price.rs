//! Turns what the cache has done into time.

use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use sk_protocol::page::PAGE_BYTES;

/// Microseconds of a compute node's CPU, as measured on an EPYC virtual machine.
pub mod cost {
    /// Into the kernel, over to the poller, and back.
    pub const FAULT: f64 = 14.0;
    pub const REQUEST: f64 = 8.0;
    pub const PAGE_RECEIVED: f64 = 1.3;
    pub const PAGE_SENT: f64 = 1.5;
    /// Each run of neighbouring pages costs this besides, whether it is received, installed, read, dropped or sent.
    pub const RUN: f64 = 1.3;
    pub const PAGE_INSTALLED: f64 = 1.6;
    pub const PAGE_STAGED: f64 = 0.5;
    /// It is copied out and hashed.
    pub const PAGE_READ: f64 = 1.1;
    pub const PAGE_DROPPED: f64 = 0.3;
    /// A change of protection, or a call to the agent.
    pub const SHOOTDOWN: f64 = 30.0;
    pub const PAGE_PEEKED: f64 = 2.0;
    pub const PAGE_PREDICTED: f64 = 2.0;
}

/// Threads are taken to run side by side if they fault within this many faults of each other.
const WINDOW: u32 = 512;

#[derive(Clone, Copy)]
pub struct Machine {
    pub cpus: usize,
    pub round_trip_us: f64,
    pub bytes_per_us: f64,
}

#[derive(Clone)]
pub struct Meter(Arc<Mutex<Window>>);

#[derive(Default)]
struct Window {
    /// The thread that waits for what is being done.
    waiter: Option<u32>,
    stalls: FxHashMap<u32, f64>,
    cpu_us: f64,
    pages_moved: u64,
    faults: u32,
    /// Of all earlier windows.
    total_us: f64,
}

impl Meter {
    pub fn new() -> Self {
        Self(Arc::default())
    }

    pub fn spend(&self, us: f64) {
        let mut window = self.0.lock();
        window.cpu_us += us;
        if let Some(thread) = window.waiter {
            *window.stalls.entry(thread).or_default() += us;
        }
    }

    pub fn transfer(&self, pages: usize) {
        self.0.lock().pages_moved += pages as u64;
    }

    /// What is spent in `work` holds a thread up. All else is done by any CPU that has time.
    pub fn stalling<T>(&self, thread: u32, work: impl FnOnce() -> T) -> T {
        self.0.lock().waiter = Some(thread);
        let result = work();
        self.0.lock().waiter = None;
        result
    }

    pub fn count_fault(&self, machine: &Machine) {
        let mut window = self.0.lock();
        window.faults += 1;
        if window.faults == WINDOW {
            window.close(machine);
        }
    }

    pub fn finish(&self, machine: &Machine) -> f64 {
        let mut window = self.0.lock();
        window.close(machine);
        window.total_us / 1e6
    }
}

impl Window {
    /// It lasts as long as its slowest thread, its CPUs or its link need.
    fn close(&mut self, machine: &Machine) {
        let slowest = self.stalls.drain().map(|(_, us)| us).fold(0.0, f64::max);
        let on_link = (self.pages_moved * PAGE_BYTES as u64) as f64 / machine.bytes_per_us;
        self.total_us += slowest.max(self.cpu_us / machine.cpus as f64).max(on_link);
        (self.cpu_us, self.pages_moved, self.faults) = (0.0, 0, 0);
    }
}
