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

use crate::ledger::{Ledger, Owner};

const EVICTION_BATCH_BYTES: u64 = 4 << 20;
/// Dropping a page waits for its lock, which the very request that wants room may hold. So nobody waits
/// longer than this for an eviction that makes no progress.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(200);

/// For the pages that no owner's allowance covers.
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
    pub fn record(&self, owner: Owner, inode: u64, range: Range<u64>) {
        self.edit(|ledger| ledger.record(owner, inode, range));
    }

    /// Lets an owner have this much cached besides its share of the limits.
    pub fn set_allowance(&self, owner: Owner, bytes: u64) {
        self.edit(|ledger| ledger.set_allowance(owner, bytes));
        // A waiter takes being woken for progress, and would never time out.
        if !self.is_full() {
            self.0.evicted.notify_all();
        }
    }

    pub fn close_account(&self, owner: Owner) {
        self.edit(|ledger| ledger.close_account(owner));
    }

    /// An owner's pages: all of them, and at most how many the limits leave no room for.
    pub fn usage(&self, owner: Owner) -> (u64, u64) {
        let state = self.0.state.lock();
        let beyond_limit =
            (state.ledger.bytes() + state.leaving_bytes).saturating_sub(self.0.limits.limit_bytes);
        let bytes = state.ledger.bytes_of(owner);
        (bytes, beyond_limit.min(bytes + state.leaving_bytes))
    }

    fn edit(&self, edit: impl FnOnce(&mut Ledger)) {
        let mut state = self.0.state.lock();
        edit(&mut state.ledger);
        if state.ledger.uncovered_bytes() > self.0.limits.target_bytes {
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
            && !self.0.evicted.wait_for(&mut state, PROGRESS_TIMEOUT).timed_out()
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
        self.ledger.uncovered_bytes() + self.leaving_bytes
    }
}

impl Shared {
    fn evict_forever(&self, evict: impl Fn(u64, Range<u64>)) {
        let batch_bytes = EVICTION_BATCH_BYTES.min(self.limits.target_bytes / 8).max(1);
        let mut state = self.state.lock();
        while !state.stopped {
            let before = state.ledger.bytes();
            if state.ledger.uncovered_bytes() <= self.limits.target_bytes {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_eviction_that_waits_for_a_request_does_not_hold_it_up_while_allowances_are_set() {
        let (_never, stuck) = std::sync::mpsc::channel::<()>();
        let limits = PageCacheLimits { target_bytes: 4096, limit_bytes: 4096 };
        let cache = Arc::new(PageCache::start(limits, move |_, _| _ = stuck.recv()).unwrap());
        cache.record(Owner::default(), 1, 0..1 << 20);
        let for_request = cache.clone();
        let request = std::thread::spawn(move || for_request.wait_for_room());
        let has_returned = (0..1000).any(|_| {
            cache.set_allowance(Owner(1), 0);
            std::thread::sleep(PROGRESS_TIMEOUT / 20);
            request.is_finished()
        });
        assert!(has_returned);
    }
}
