//! Has the nodes that map a file take turns to truncate it.
//!
//! During a truncation the kernel writes no page back and takes no size (`fuse_do_setattr`), so its node's mapping cannot follow
//! the file. Whoever waits for that mapping waits for the truncation, which must therefore not wait for them. But the kernel asks
//! about capabilities first, when it holds no lock. That is when the truncation waits for other mappers' truncations to end.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use sk_protocol::storage::{FileError, InodeId, Lock, LockMode};
use tokio::sync::OwnedMutexGuard;

use super::Truncations;
use crate::Result;
use crate::callers::system_calls;
use crate::coherence::resizer::outwait;
use crate::commit::announcements::{NEXT_TURN, Resize, TURN, lock_on};
use crate::inode::Inode;

const LOOK_PERIOD: Duration = Duration::from_millis(100);
/// A thread that is not on its way to the truncation at this many looks in a row has been refused by the kernel.
const LOOKS_UNTIL_LAPSE: u32 = 3;

/// The turns whose truncations have yet to reach us, by file and thread.
pub(super) type Turns = HashMap<(InodeId, u32), Turn>;

/// It ends when it is dropped.
pub struct Turn {
    truncations: Arc<Truncations>,
    inode: Arc<Inode>,
    began: Instant,
    /// How this node has locked [`TURN`].
    mode: LockMode,
    on_this_node: Option<OwnedMutexGuard<()>>,
}

impl Drop for Turn {
    fn drop(&mut self) {
        let (truncations, inode) = (self.truncations.clone(), self.inode.clone());
        let (mode, on_this_node) = (self.mode, self.on_this_node.take());
        self.truncations.runtime.spawn(async move {
            // An unlock fails only if the file or the session is gone.
            if mode != LockMode::Unlocked {
                _ = truncations.lock_turn(&inode, LockMode::Unlocked).await;
            }
            drop(on_this_node);
        });
    }
}

impl Truncations {
    /// For the question that comes before a write or a truncation. Says whether it has prepared a truncation.
    pub async fn prepare(self: &Arc<Self>, inode: &Arc<Inode>, thread: u32) -> bool {
        let may_be_awaited = inode.state.lock().mapping.is_claimed() && !self.session.is_delegated(inode.id);
        let may_be_pinned = self.kernel_cache.may_have_pinned_pages(inode);
        if !may_be_awaited && !may_be_pinned {
            return false;
        }
        let Some(size) = system_calls::truncates_to(thread).await else { return false };
        drop(self.turn_of(inode.id, thread));
        let on_this_node = Some(inode.truncating.clone().lock_owned().await);
        let (began, mode) = (Instant::now(), LockMode::Unlocked);
        let mut turn = Turn { truncations: self.clone(), inode: inode.clone(), began, mode, on_this_node };
        if may_be_awaited {
            // The kernel would ignore our error, but the truncation meets it again.
            _ = self.await_other_nodes(&mut turn, size).await;
        }
        self.resizer.finish_shrinking(inode).await;
        if may_be_pinned {
            // During the truncation no dirty page can be dropped.
            self.kernel_cache.write_back(inode).await;
        }
        self.turns.lock().insert((inode.id, thread), turn);
        tokio::spawn(self.clone().end_unused_turn(inode.id, thread, began));
        true
    }

    async fn await_other_nodes(&self, turn: &mut Turn, size: u64) -> Result<()> {
        let inode = &turn.inode;
        let present = || inode.state.lock().size();
        // Many processes often give a file the same size before they map it, and need not do so one at a time.
        let mode = if size == present() { LockMode::Shared } else { LockMode::Exclusive };
        self.lock_turn(inode, mode).await?;
        turn.mode = mode;
        if mode == LockMode::Shared && size != present() {
            self.lock_turn(inode, LockMode::Unlocked).await?;
            self.lock_turn(inode, LockMode::Exclusive).await?;
            turn.mode = LockMode::Exclusive;
        }
        Ok(())
    }

    async fn lock_turn(&self, inode: &Inode, mode: LockMode) -> Result<()> {
        let lock = |number, mode| Lock { owner: 1, ..lock_on(number..=number, mode) };
        let take = |number, mode| self.committer.take_lock(inode, lock(number, mode), Duration::MAX);
        // Those who are waiting come first, or they would wait for as long as other nodes kept truncating.
        let waiters = lock(NEXT_TURN, LockMode::Exclusive);
        if mode != LockMode::Unlocked && self.committer.is_in_conflict(inode, waiters).await? {
            self.session.await_lock(inode.id, waiters, Duration::ZERO).await?;
        }
        match self.committer.set_lock(inode, lock(TURN, mode)).await {
            Err(FileError::Locked) => take(NEXT_TURN, LockMode::Shared).await?,
            outcome => return outcome,
        }
        let outcome = take(TURN, mode).await;
        _ = take(NEXT_TURN, LockMode::Unlocked).await;
        outcome
    }

    /// The kernel can still refuse the truncation, as for `RLIMIT_FSIZE`, and does not tell us.
    async fn end_unused_turn(self: Arc<Self>, inode: InodeId, thread: u32, began: Instant) {
        let is_unused = || self.turns.lock().get(&(inode, thread)).is_some_and(|turn| turn.began == began);
        let mut looks = 0;
        while is_unused() {
            if looks == LOOKS_UNTIL_LAPSE {
                return drop(self.turn_of(inode, thread));
            }
            tokio::time::sleep(LOOK_PERIOD).await;
            if is_unused() {
                outwait([thread]).await;
                looks = if sk_fuse::waits_for_a_lock(thread) { 0 } else { looks + 1 };
            }
        }
    }

    /// Takes what has been prepared for the thread's truncation.
    pub fn turn_of(&self, inode: InodeId, thread: u32) -> Option<Turn> {
        self.turns.lock().remove(&(inode, thread))
    }

    /// Makes the `change`, and returns once it has reached other nodes' mappings.
    pub async fn truncate<T>(
        &self,
        inode: &Arc<Inode>,
        turn: Option<&Turn>,
        change: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let is_alone = turn.is_some_and(|turn| turn.mode == LockMode::Exclusive);
        let kind = if is_alone { Resize::InTurn } else { Resize::OutOfTurn };
        // Each of these futures has room for several of the one inside it, which together would overflow a FUSE thread's stack.
        let change = Box::pin(self.committer.with_stores_saved(inode, Box::pin(change)));
        self.committer.resize(inode, kind, Box::pin(self.make_way_during(inode, change))).await
    }
}
