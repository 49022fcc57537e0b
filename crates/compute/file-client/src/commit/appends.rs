//! Keeps each `write` that appends in one piece, although FUSE may send it as several and never says which is the last.
//!
//! A batch that may end within a `write` is committed as a *part*, after which the names group takes no other node's
//! appends until it has had the rest. The `write` is known to be over once its thread makes another call, or the kernel
//! holds the inode's lock for somebody else. A touch brings that about.

use std::sync::Arc;
use std::time::Duration;

use sk_protocol::storage::{
    APPENDING, Change, FileError, FileTime, InodeId, Lock, LockFamily, LockMode, NEXT_TO_APPEND,
};
use sk_storage_client::Session;

use super::Committer;
use crate::Result;
use crate::inode::batch::{Batch, BatchKind};
use crate::inode::{Inode, Sealed, State};

const LOOK_PERIOD: Duration = Duration::from_millis(20);
/// A commit of appends that takes this long may be waiting for a `write` that is stuck.
const STUCK_PERIOD: Duration = Duration::from_secs(1);

impl Committer {
    /// Like [`Committer::seal`], for when nobody waits. It spares other nodes the wait for a part's rest.
    pub fn seal_between_writes(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut State) {
        let is_append = state.pending.open_batch().is_some_and(|batch| batch.kind == BatchKind::Append);
        if is_append && state.pending.appender().is_some() {
            self.seal_at_end_of_write(inode, state);
        } else {
            self.seal(inode, state);
        }
    }

    pub(super) fn seal_at_end_of_write(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut State) {
        if state.pending.await_end_of_write() {
            let (this, inode) = (self.clone(), inode.clone());
            self.runtime.spawn(async move {
                let _turn = inode.touching.lock().await;
                if inode.state.lock().pending.awaits_end_of_write() && !this.kernel_cache.touch(&inode).await
                {
                    // The kernel has forgotten the inode, or there is no way to know.
                    this.note_end_of_write(&inode);
                }
            });
        }
    }

    /// For a request that is no part of a `write`. The kernel gives 0 for a thread that we cannot see.
    pub fn note_other_call(self: &Arc<Self>, inode: &Arc<Inode>, thread: u32) {
        let mut state = inode.state.lock();
        if thread != 0 && state.pending.appender() == Some(thread) {
            self.end_write(inode, &mut state);
        }
    }

    /// Call it while the kernel holds the inode's lock for something else.
    pub fn note_end_of_write(self: &Arc<Self>, inode: &Arc<Inode>) {
        self.end_write(inode, &mut inode.state.lock());
    }

    /// Returns once another node is waiting for its turn to append.
    pub async fn await_next_appender(&self, inode: &Inode) -> Result<()> {
        let next = append_lock(NEXT_TO_APPEND, NEXT_TO_APPEND, LockMode::Exclusive);
        while self.session.test_lock(inode.id, next).await?.is_none() {
            tokio::time::sleep(LOOK_PERIOD).await;
        }
        Ok(())
    }

    /// Like [`Committer::commit_all`], but gives up behind another machine's append, whose writer can be stuck for good.
    pub async fn commit_unless_held_up(self: &Arc<Self>, inode: &Arc<Inode>) {
        let held_up = async {
            let turn = append_lock(APPENDING, APPENDING, LockMode::Exclusive);
            loop {
                tokio::time::sleep(STUCK_PERIOD).await;
                let has_appends = inode.state.lock().pending.has_appends();
                if has_appends && matches!(self.session.test_lock(inode.id, turn).await, Ok(Some(_))) {
                    return;
                }
            }
        };
        tokio::select! {
            () = self.commit_all(inode) => {}
            () = held_up => {}
        }
    }

    fn end_write(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut State) {
        if state.pending.note_end_of_write() {
            self.seal(inode, state);
        }
        if state.pending.has_part() {
            // The last part was the whole after all.
            self.enqueue(
                inode,
                state,
                Sealed {
                    batch: Batch::empty_append(),
                    written_at: FileTime::default(),
                    is_part: false,
                    upload: None,
                    room: None,
                },
            );
        }
    }
}

fn append_lock(first: u64, last: u64, mode: LockMode) -> Lock {
    Lock { family: LockFamily::Append, owner: 0, pid: 0, mode, first, last }
}

/// For an append that was refused with `Locked`. Returns when it is worth trying again.
pub async fn await_turn(session: &Session, inode: InodeId) -> Result<()> {
    // Without a place in the queue, we would wait for as long as one node kept writing.
    let next = append_lock(NEXT_TO_APPEND, NEXT_TO_APPEND, LockMode::Exclusive);
    match session.change(Change::SetLock { inode, lock: next }).await {
        Ok(_) => {
            session
                .await_lock(inode, append_lock(APPENDING, APPENDING, LockMode::Exclusive), Duration::ZERO)
                .await
        }
        Err(FileError::Locked | FileError::NoSpace) => session.await_lock(inode, next, Duration::ZERO).await,
        Err(error) => Err(error),
    }
}

/// Lets other nodes append again.
pub async fn end_turn(session: &Session, inode: InodeId) {
    let lock = append_lock(APPENDING, NEXT_TO_APPEND, LockMode::Unlocked);
    // It fails only if the file or the session is gone, and the lock with it.
    _ = session.change(Change::SetLock { inode, lock }).await;
}
