//! What the cache asks of its driver, and of the memory nodes.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use sk_protocol::page::{Mapping, PageNumber, SpaceId};

use crate::outgoing::Outgoing;
use crate::space::{Space, Waiter};
use crate::table::Page;
use crate::trace::Event;

/// The driver.
pub trait Host: Send + Sync {
    /// Wakes a thread whose fault was put off.
    fn resume(&self, waiter: Waiter);

    /// Whether a thread spins for this page on another CPU. It is then installed before the rest of its fill.
    fn is_spun_for(&self, _: SpaceId, _: Page) -> bool {
        false
    }

    /// That thread may try its access now. It must still be resumed.
    fn end_spin(&self, _: SpaceId, _: Page) {}

    /// Whether hundreds of threads are waiting for pages.
    fn has_crowd(&self) -> bool {
        false
    }

    /// There is something to prefetch or to reclaim.
    fn has_work(&self);

    /// A request for shared pages can go on, or has to be watched, or dirty ones are to be saved.
    fn has_requests(&self) {}

    /// There are shared pages that the kernel must be made to drop.
    fn has_invalidations(&self, _: Purpose) {}

    /// An operation has ended, which somebody in [`crate::control`] may be waiting for.
    fn progressed(&self);

    /// A lock has been held for far longer than any step takes, so its holder must have lost its CPU.
    fn contended(&self);

    /// How many times a lock is tried before it counts as [`contended`](Self::contended).
    fn spins(&self) -> u32 {
        SPINS
    }

    /// And how long one is slept for.
    fn lock_timeout(&self) -> Duration {
        Duration::from_micros(500)
    }

    /// A lock is about to be taken. A simulator lets other threads run here.
    fn before_locking(&self) {}

    /// `event` need be made only if the job is being recorded.
    fn record(&self, _space: SpaceId, _event: &dyn Fn() -> Event) {}

    /// Whether the job may have freed a shared object that is still charged. It is asked again and again until it says no.
    ///
    /// `is_new` begins a series of such questions. `is_discarding` says that some object's pages are being taken off the books.
    fn awaits_frees(&self, _is_new: bool, _is_discarding: bool) -> bool {
        false
    }

    /// A host that makes room, and does not kill the job, calls [`Reclaimer::judge_afresh`](crate::reclaim::Reclaimer::judge_afresh) afterwards.
    fn ran_out_of_memory(&self) {
        self.kill(Fatal::OutOfMemory)
    }

    fn kill(&self, reason: Fatal);

    fn is_killed(&self) -> bool;
}

/// Why the kernel is to drop shared pages. Each has a queue and a thread of its own, so that no call waits behind evictions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Eviction,
    /// A hole has been punched in them, and the call waits until they are gone.
    Hole,
}

/// Why a job's memory can no longer be guaranteed.
#[derive(Debug)]
pub enum Fatal {
    OutOfMemory,
    /// The kernel lost a page that the table calls cached.
    DroppedUnseen {
        address: u64,
    },
    NotEvicted(io::Error),
    FileNotRead(io::Error),
}

/// The memory nodes' copy of a job's address spaces. Calls only queue, and take effect in their order.
pub trait PageStore: Send + Sync {
    /// Keeps `pages` until two nodes hold them, and for ever if that fails. Then it calls [`Cache::settle`](crate::Cache::settle).
    fn write(&self, space: SpaceId, pages: Arc<Outgoing>);

    /// Whether some write has yet to end.
    fn is_writing(&self) -> bool {
        false
    }

    fn discard(&self, space: SpaceId, pages: Range<PageNumber>);

    fn fork(&self, parent: SpaceId, child: SpaceId);

    fn set_layout(&self, space: SpaceId, layout: Vec<Mapping>);

    fn drop_space(&self, space: SpaceId);
}

/// The holder of [`Space::events`] may be a poller that has lost its CPU, which only the host can rescue.
pub(crate) fn lock_events<'a>(space: &'a Space, host: &dyn Host) -> MutexGuard<'a, ()> {
    loop {
        match space.events.try_lock() {
            Some(events) => return events,
            None => host.contended(),
        }
    }
}

/// A lock that is held so briefly that sleeping for it would cost more than spinning.
///
/// Nobody queues for it either: it would be handed to a thread of the idle class, which might not run for long.
#[derive(Default)]
pub(crate) struct SpinLock<T>(Mutex<T>);

/// About 50 µs.
const SPINS: u32 = 2000;

impl<T> SpinLock<T> {
    pub fn new(value: T) -> Self {
        Self(Mutex::new(value))
    }

    /// For one whose holders are often preempted. Sleeping gives them the CPU back.
    pub fn lock_or_sleep(&self, host: &dyn Host) -> MutexGuard<'_, T> {
        host.before_locking();
        loop {
            match self.0.try_lock_for(host.lock_timeout()) {
                Some(guard) => return guard,
                None => host.contended(),
            }
        }
    }

    pub fn lock(&self, host: &dyn Host) -> MutexGuard<'_, T> {
        host.before_locking();
        loop {
            for _ in 0..host.spins() {
                if let Some(guard) = self.0.try_lock() {
                    return guard;
                }
                std::hint::spin_loop();
            }
            host.contended();
        }
    }
}
