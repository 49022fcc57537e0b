//! Those who wait at a file's [gate](crate::kernel_cache::gate) to drop its pages, or for the kernel's lock on its inode.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{mpsc, oneshot};

use super::{Inode, State};

#[derive(Default)]
pub struct Waiters {
    /// Each with its pages, and since when it has waited.
    for_passes: Vec<(Range<u64>, Instant, oneshot::Sender<Pass>)>,
    /// A forced `setattr` has been ordered, which will show that the `write` in their way is over.
    awaits_touch: bool,
    /// Those who want the next forced `setattr` to keep the inode's lock for them.
    for_lock: Vec<oneshot::Sender<HeldLock>>,
}

impl Waiters {
    pub fn await_pass(&mut self, pages: Range<u64>, waiter: oneshot::Sender<Pass>) {
        self.for_passes.push((pages, Instant::now(), waiter));
    }

    pub fn awaited_passes(&self) -> usize {
        self.for_passes.len()
    }

    pub fn longest_wait_for_pass(&self) -> Duration {
        self.for_passes.first().map_or(Duration::ZERO, |(_, since, _)| since.elapsed())
    }

    /// Says whether the caller must bring a forced `setattr` about.
    pub fn order_touch(&mut self) -> bool {
        !self.for_passes.is_empty() && !std::mem::replace(&mut self.awaits_touch, true)
    }

    /// Says whether the ordered `setattr` is still needed.
    pub fn begin_touch(&mut self) -> bool {
        self.awaits_touch = false;
        !self.for_passes.is_empty()
    }

    /// Says whether it is the first, which must bring a forced `setattr` about.
    pub fn await_lock(&mut self, waiter: oneshot::Sender<HeldLock>) -> bool {
        let is_first = self.for_lock.is_empty();
        self.for_lock.retain(|waiter| !waiter.is_closed());
        self.for_lock.push(waiter);
        is_first
    }

    pub fn is_lock_awaited(&self) -> bool {
        !self.for_lock.is_empty()
    }

    pub fn take_lock_waiters(&mut self) -> Vec<oneshot::Sender<HeldLock>> {
        std::mem::take(&mut self.for_lock)
    }
}

impl State {
    /// Gives a pass to each waiter whose pages no `write` is copying into.
    pub fn let_through(&mut self, inode: &Arc<Inode>) {
        for (pages, _, waiter) in
            self.waiters.for_passes.extract_if(.., |(bytes, ..)| self.cached_writes.lets_go_of(bytes))
        {
            _ = waiter.send(Pass::new(inode, pages));
        }
    }
}

/// What a `write` through the cache must wait for.
#[derive(Default)]
pub struct Drops {
    /// The pages of each.
    pub passes: Vec<Range<u64>>,
    pub under_way: u32,
}

/// No `write` copies into the file's pages while this lives.
pub struct Pass(Arc<Inode>, Range<u64>);

impl Pass {
    pub fn new(inode: &Arc<Inode>, pages: Range<u64>) -> Self {
        inode.drops.send_modify(|drops| drops.passes.push(pages.clone()));
        Self(inode.clone(), pages)
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        self.0.drops.send_modify(|Drops { passes, .. }| {
            passes.swap_remove(passes.iter().position(|pages| *pages == self.1).expect("it was given"));
        });
    }
}

/// The kernel holds the inode's lock until all of these are dropped.
pub type HeldLock = mpsc::Sender<()>;
