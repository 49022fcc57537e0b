//! Bounds what the kernel caches of FUSE mounts, without cgroups.
//!
//! Every cached page passed through the file system's `read` or `write`, so the file system keeps a ledger of
//! them and a thread of its own tells the kernel to drop the oldest. That unmaps mapped pages and writes
//! dirty ones first. The kernel may drop pages sooner, so the ledger errs only upwards.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::ledger::Ledger;

const EVICTION_BATCH_BYTES: u64 = 4 << 20;
/// Dropping a page waits for its lock, which the very request that wants room may hold. So nobody waits
/// longer than this for an eviction that makes no progress.
const PATIENCE: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug)]
pub struct PageCacheLimits {
    /// Eviction starts above this.
    pub target_bytes: u64,
    /// `wait_for_room` holds requests back above this.
    pub limit_bytes: u64,
}

/// Stops its thread when dropped.
pub struct PageCache(Arc<Shared>);

struct Shared {
    limits: PageCacheLimits,
    state: Mutex<State>,
    over_target: Condvar,
    evicted: Condvar,
}

#[derive(Default)]
struct State {
    ledger: Ledger,
    /// Out of the ledger, but not yet out of the kernel.
    leaving_bytes: u64,
    stopped: bool,
}

impl PageCache {
    /// `evict` drops a range of an inode from the kernel's cache, by `Notifier::inval_inode`. It is called
    /// on a thread of its own with no lock held, and may wait for the file system's reads and writes.
    pub fn start(
        limits: PageCacheLimits,
        evict: impl Fn(u64, Range<u64>) + Send + 'static,
    ) -> io::Result<Self> {
        let shared = Arc::new(Shared {
            limits,
            state: Mutex::default(),
            over_target: Condvar::new(),
            evicted: Condvar::new(),
        });
        let for_thread = shared.clone();
        std::thread::Builder::new()
            .name("fuse-evict".into())
            .spawn(move || for_thread.evict_forever(evict))?;
        Ok(Self(shared))
    }

    /// Call before answering a `read`, or a `write` that went through the kernel's cache. Never blocks.
    pub fn record(&self, inode: u64, range: Range<u64>) {
        let mut state = self.0.state.lock();
        state.ledger.record(inode, range);
        if state.ledger.bytes() > self.0.limits.target_bytes {
            self.0.over_target.notify_one();
        }
    }

    /// Call when the kernel has dropped the whole inode.
    pub fn forget(&self, inode: u64) {
        self.0.state.lock().ledger.forget(inode);
    }

    pub fn bytes(&self) -> u64 {
        self.0.state.lock().bytes()
    }

    pub fn is_full(&self) -> bool {
        self.bytes() > self.0.limits.limit_bytes
    }

    /// Waits for eviction to catch up. Never call it for the write-back of a dirty page, which eviction awaits.
    pub fn wait_for_room(&self) {
        let mut state = self.0.state.lock();
        while state.bytes() > self.0.limits.limit_bytes
            && !self.0.evicted.wait_for(&mut state, PATIENCE).timed_out()
        {}
    }
}

impl Drop for PageCache {
    fn drop(&mut self) {
        self.0.state.lock().stopped = true;
        self.0.over_target.notify_one();
    }
}

impl State {
    fn bytes(&self) -> u64 {
        self.ledger.bytes() + self.leaving_bytes
    }
}

impl Shared {
    fn evict_forever(&self, evict: impl Fn(u64, Range<u64>)) {
        let batch_bytes = EVICTION_BATCH_BYTES.min(self.limits.target_bytes / 8).max(1);
        let mut state = self.state.lock();
        while !state.stopped {
            let before = state.ledger.bytes();
            if before <= self.limits.target_bytes {
                self.over_target.wait(&mut state);
                continue;
            }
            let victims = state.ledger.take_oldest(batch_bytes);
            state.leaving_bytes = before - state.ledger.bytes();
            MutexGuard::unlocked(&mut state, || {
                victims.into_iter().for_each(|victim| evict(victim.inode, victim.range));
            });
            state.leaving_bytes = 0;
            self.evicted.notify_all();
        }
    }
}
