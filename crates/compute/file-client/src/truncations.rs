//! Keeps other nodes' truncations from falling within an append, where the file is being read too.
//!
//! The kernel puts an append at its own end of the file, and afterwards takes that for the size, whatever we have told
//! it meanwhile. Before that it waits for any read of its last page. If the file has been truncated, we have neither
//! that page's bytes nor a way to keep its zeros from showing.
//!
//! So a node where a file is open both for appending and for reading *guards* its size, by a shared lock of
//! [`LockFamily::Size`]. A truncation is then refused, and takes a second lock. The guard sees that, keeps its writers
//! out by the inode's lock, and makes way until the truncation is over and its kernel has the new size.

use std::sync::Arc;
use std::time::{Duration, Instant};

use sk_protocol::storage::{Change, FileError, GUARDING, Lock, LockFamily, LockMode, TRUNCATING};
use sk_storage_client::Session;
use tokio::time::timeout;

use crate::Result;
use crate::commit::Committer;
use crate::inode::Inode;
use crate::kernel_cache::KernelCache;
use crate::pace::Paces;

/// A `write` that is stuck holds another node's truncation up no longer than this.
const WRITE_TIMEOUT: Duration = Duration::from_secs(3);
/// Nor does a truncation that is stuck hold writers up for longer.
const TRUNCATION_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Truncations {
    session: Session,
    kernel_cache: Arc<KernelCache>,
    committer: Arc<Committer>,
    paces: Paces,
}

fn lock_on(purpose: u64, mode: LockMode) -> Lock {
    Lock { family: LockFamily::Size, owner: 0, pid: 0, mode, first: purpose, last: purpose }
}

fn needs_guard(inode: &Inode) -> bool {
    let state = inode.state.lock();
    inode.is_shared() && state.appending_handles > 0 && state.reading_handles > 0
}

impl Truncations {
    pub fn new(session: Session, kernel_cache: Arc<KernelCache>, committer: Arc<Committer>) -> Self {
        Self { session, kernel_cache, committer, paces: Paces::default() }
    }

    /// Call it when the file has a new handle or a new appender, and then revalidate it.
    pub async fn guard(self: &Arc<Self>, inode: &Arc<Inode>) -> Result<()> {
        if needs_guard(inode) {
            let mut is_guarded = inode.is_guarded.lock().await;
            if !*is_guarded {
                self.set(inode, GUARDING, LockMode::Shared).await?;
                *is_guarded = true;
                tokio::spawn(self.clone().watch(inode.clone()));
            }
        }
        Ok(())
    }

    async fn set(&self, inode: &Inode, purpose: u64, mode: LockMode) -> Result<()> {
        let (change, asked_at) =
            (Change::SetLock { inode: inode.id, lock: lock_on(purpose, mode) }, Instant::now());
        inode.learn(self.session.change(change).await?.attributes, asked_at);
        Ok(())
    }

    async fn is_held_elsewhere(&self, inode: &Inode, purpose: u64) -> Result<bool> {
        Ok(self.session.test_lock(inode.id, lock_on(purpose, LockMode::Exclusive)).await?.is_some())
    }

    async fn await_free(&self, inode: &Inode, purpose: u64) -> Result<()> {
        while self.is_held_elsewhere(inode, purpose).await? {
            self.session.await_lock(inode.id, lock_on(purpose, LockMode::Exclusive), Duration::ZERO).await?;
        }
        Ok(())
    }

    /// Until the guard is no longer needed.
    async fn watch(self: Arc<Self>, inode: Arc<Inode>) {
        let pace = self.paces.of(&inode);
        loop {
            pace.await_turn().await;
            if let Ok(mut is_guarded) = inode.is_guarded.try_lock()
                && !needs_guard(&inode)
            {
                *is_guarded = false;
                // It fails only if the file or the session is gone, and the lock with it.
                _ = self.set(&inode, GUARDING, LockMode::Unlocked).await;
                return;
            }
            match self.make_way(&inode).await {
                Ok(()) => {}
                Err(FileError::SessionEnded) => return,
                Err(error) => tracing::debug!(%error, "cannot guard a file's size, and will try again"),
            }
        }
    }

    async fn make_way(&self, inode: &Arc<Inode>) -> Result<()> {
        if self.session.is_delegated(inode.id) || !self.is_held_elsewhere(inode, TRUNCATING).await? {
            return Ok(());
        }
        // The touch that holds the lock gives the kernel the new size when it ends.
        let _no_writes = timeout(WRITE_TIMEOUT, self.kernel_cache.hold_lock(inode)).await;
        _ = timeout(WRITE_TIMEOUT, self.committer.commit_all(inode)).await;
        let _turn = inode.is_guarded.lock().await;
        self.set(inode, GUARDING, LockMode::Unlocked).await?;
        _ = timeout(TRUNCATION_TIMEOUT, self.await_free(inode, TRUNCATING)).await;
        self.set(inode, GUARDING, LockMode::Shared).await
    }

    /// For a truncation that was refused with `Locked`. No `write` to the file may be under way on this node.
    pub async fn when_way_is_made<T, Attempt: Future<Output = Result<T>>>(
        &self,
        inode: &Arc<Inode>,
        truncate: impl Fn() -> Attempt,
    ) -> Result<T> {
        // A guard may have to commit an append first.
        self.committer.note_end_of_write(inode);
        let is_guarded = inode.is_guarded.lock().await;
        if *is_guarded {
            self.set(inode, GUARDING, LockMode::Unlocked).await?;
        }
        let outcome = self.take_turn(inode, truncate).await;
        // These fail only if the file or the session is gone.
        if *is_guarded {
            _ = self.set(inode, GUARDING, LockMode::Shared).await;
        }
        _ = self.set(inode, TRUNCATING, LockMode::Unlocked).await;
        outcome
    }

    async fn take_turn<T, Attempt: Future<Output = Result<T>>>(
        &self,
        inode: &Inode,
        truncate: impl Fn() -> Attempt,
    ) -> Result<T> {
        while let Err(error) = self.set(inode, TRUNCATING, LockMode::Exclusive).await {
            match error {
                FileError::Locked => self.await_free(inode, TRUNCATING).await?,
                error => return Err(error),
            }
        }
        loop {
            self.await_free(inode, GUARDING).await?;
            match truncate().await {
                Err(FileError::Locked) => {}
                outcome => return outcome,
            }
        }
    }
}
