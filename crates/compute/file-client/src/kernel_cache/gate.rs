//! Makes drops of a shared file's pages take turns with the writes that go through them.
//!
//! A drop needs a [`Pass`], which it gets once the writes let go of its pages: when one
//! waits for our answer, or a touch shows that it is over. A write goes on only when no pass is out.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;

use crate::inode::{Inode, Pass};
use crate::kernel_cache::prober::Prober;

const PAGE_BYTES: u64 = sk_protocol::page::PAGE_BYTES as u64;
/// A pass that has been waited for longer is held up by a write that stalls.
pub const STALL_TIME: Duration = Duration::from_millis(100);
/// A pass that was given when we could not know of a write waits for that write's locked page.
const LOCKED_PAGE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Gate {
    prober: Arc<Prober>,
}

/// Keep it while a request is served for which the kernel holds the inode's lock, but not until the answer.
#[must_use]
pub struct Locked(Arc<Inode>);

impl Drop for Locked {
    fn drop(&mut self) {
        self.0.state.lock().cached_writes.end_lock();
    }
}

/// The same for a request of a `write` through the cache, once reads see its bytes.
#[must_use]
pub struct Paused(Arc<Inode>);

impl Paused {
    /// Call it before the answer.
    pub async fn resume(self) {
        let inode = self.0.clone();
        let locked_page = inode.state.lock().cached_writes.locked_page();
        drop(self);
        let awaits_us = |pages: &Range<u64>| locked_page.is_some_and(|page| pages.contains(&page));
        let mut drops = inode.drops.subscribe();
        _ = drops.wait_for(|drops| drops.passes.iter().all(awaits_us)).await;
        // After a timeout the drop is still under way, which keeps the next reads suspect.
        _ = tokio::time::timeout(LOCKED_PAGE_TIMEOUT, drops.wait_for(|drops| drops.passes.is_empty())).await;
        inode.state.lock().exposure.settle();
    }
}

impl Drop for Paused {
    fn drop(&mut self) {
        self.0.state.lock().cached_writes.resume();
    }
}

impl Gate {
    pub fn new(prober: Arc<Prober>) -> Self {
        Self { prober }
    }

    /// Returns when a `write` may begin.
    pub async fn announce(inode: &Inode) {
        inode.state.lock().cached_writes.announce();
        _ = inode.drops.subscribe().wait_for(|drops| drops.passes.is_empty() && drops.under_way == 0).await;
        // What has been dropped and read again so far cannot lack its bytes, nor a store to them.
        inode.state.lock().exposure.settle();
    }

    pub fn note_locked(inode: &Arc<Inode>) -> Locked {
        let mut state = inode.state.lock();
        state.cached_writes.begin_lock();
        state.let_through(inode);
        Locked(inode.clone())
    }

    /// The kernel keeps a page locked if it has only the write's part of it.
    pub fn pause(inode: &Arc<Inode>, bytes: Range<u64>) -> Paused {
        let is_partial = !bytes.end.is_multiple_of(PAGE_BYTES) || bytes.end - bytes.start < PAGE_BYTES;
        let last_page = bytes.end.saturating_sub(1) / PAGE_BYTES * PAGE_BYTES;
        let mut state = inode.state.lock();
        state.cached_writes.pause(is_partial.then_some(last_page));
        state.let_through(inode);
        Paused(inode.clone())
    }

    pub fn is_stalled(inode: &Inode) -> bool {
        inode.state.lock().waiters.longest_wait_for_pass() > STALL_TIME
    }

    /// Gives nothing if it would have to wait.
    pub fn try_pass(inode: &Arc<Inode>, pages: &Range<u64>) -> Option<Pass> {
        let writes = &inode.state.lock().cached_writes;
        writes.lets_go_of(pages).then(|| Pass::new(inode, pages.clone()))
    }

    /// A request for which the kernel holds the inode's lock must have [said so](Gate::note_locked).
    pub async fn pass(self: &Arc<Self>, inode: &Arc<Inode>, pages: Range<u64>) -> Pass {
        let (tell, pass) = oneshot::channel();
        let needs_touch = {
            let mut state = inode.state.lock();
            state.waiters.await_pass(pages, tell);
            state.let_through(inode);
            state.waiters.order_touch()
        };
        if needs_touch {
            tokio::spawn(self.clone().await_end_of_write(inode.clone()));
        }
        pass.await.expect("the inode keeps its waiters until they pass")
    }

    async fn await_end_of_write(self: Arc<Self>, inode: Arc<Inode>) {
        let _turn = inode.touching.lock().await;
        let is_wanted = inode.state.lock().waiters.begin_touch();
        if is_wanted && !self.touch(&inode).await {
            // The kernel has forgotten the inode, or there is no way to know.
            drop(Self::note_locked(&inode));
        }
    }

    /// See [`Prober::touch`]. Call it with the inode's turn to be touched.
    pub async fn touch(&self, inode: &Inode) -> bool {
        let is_taken = self.prober.touch(inode.id).await;
        let copy = &mut inode.state.lock().kernel_copy;
        if is_taken {
            copy.confirm()
        } else {
            copy.forget()
        }
        is_taken
    }
}
