//! What is known of each thread that faults. Threads share a lock only if their ids collide.

use rustc_hash::FxHashMap;

use crate::host::{Host, SpinLock};
use crate::policy::load::Faults;
use crate::policy::prefetch::Prefetcher;
use crate::table::{Page, REGION};

const LOCKS: usize = 64;
const MOST_THREADS_A_LOCK: usize = 16;
/// A thread is forgotten when it has not faulted for this many measurements.
const MOST_IDLE: u32 = 20;

pub struct Threads(Box<[Stripe]>);

#[derive(Default)]
#[repr(align(128))]
struct Stripe(SpinLock<FxHashMap<u32, Thread>>);

#[derive(Default)]
pub struct Thread {
    /// Made at its first miss.
    pub prefetchers: Vec<Box<dyn Prefetcher>>,
    /// Since the last measurement.
    pub faults: Faults,
    last_region: u64,
    idle: u32,
}

impl Thread {
    /// Counts a fault. `is_anothers` says that another thread was the last to fault in that region.
    pub fn count(&mut self, page: Page, is_anothers: bool) {
        self.faults.all += 1;
        if std::mem::replace(&mut self.last_region, page / REGION) != page / REGION {
            self.faults.moves += 1;
            self.faults.shared_moves += u64::from(is_anothers);
        }
    }
}

impl Threads {
    pub fn new() -> Self {
        Self((0..LOCKS).map(|_| Stripe::default()).collect())
    }

    pub fn with<T>(&self, host: &dyn Host, id: u32, work: impl FnOnce(&mut Thread) -> T) -> T {
        let mut threads = self.0[id as usize % LOCKS].0.lock(host);
        if threads.len() > MOST_THREADS_A_LOCK {
            threads.clear();
        }
        work(threads.entry(id).or_default())
    }

    /// The faults since the last call, of each thread that is still remembered.
    pub fn take_faults(&self, host: &dyn Host) -> Vec<(u32, Faults)> {
        let mut all = Vec::new();
        for stripe in &self.0 {
            stripe.0.lock(host).retain(|&id, thread| {
                thread.idle = if thread.faults.all == 0 { thread.idle + 1 } else { 0 };
                all.push((id, std::mem::take(&mut thread.faults)));
                thread.idle < MOST_IDLE
            });
        }
        all
    }
}
