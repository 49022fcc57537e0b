//! Locks across nodes. Taking one revalidates the file, and giving one up publishes its writes first.

mod noted;

use std::sync::Arc;
use std::time::Instant;

pub use noted::NotedLocks;
use sk_protocol::storage::{Change, FileError, Lock, LockFamily, LockMode};
use tokio::sync::Notify;

use crate::client::{Client, Result};
use crate::handles::OpenFile;
use crate::inode::Inode;

/// Somebody on this machine who may hold a lock on the file. The storage monitors know the ranges.
#[derive(Clone, Copy)]
pub struct LockOwner {
    family: LockFamily,
    owner: u64,
    pub handle: u64,
    was_exclusive: bool,
    /// False while all its locks were granted under a lease.
    is_stored: bool,
}

impl LockOwner {
    pub fn is_record_lock_of(&self, owner: u64) -> bool {
        self.family == LockFamily::Record && self.owner == owner
    }

    fn owns(&self, lock: &Lock) -> bool {
        self.family == lock.family && self.owner == lock.owner
    }
}

fn is_full_unlock(unlock: &Lock) -> bool {
    unlock.first == 0 && unlock.last >= i64::MAX as u64
}

pub enum LockOutcome {
    Done,
    Interrupted,
}

impl Client {
    /// With `interrupt`, waits for the lock until that is notified.
    pub async fn set_lock(
        self: &Arc<Self>,
        file: &OpenFile,
        lock: Lock,
        interrupt: Option<&Notify>,
    ) -> Result<LockOutcome> {
        let inode = &file.inode;
        inode.await_releases().await;
        if lock.mode == LockMode::Unlocked {
            self.unlock(inode, lock).await?;
            return Ok(LockOutcome::Done);
        }
        // A conversion lets others in, as an unlock does.
        if lock.mode == LockMode::Shared || lock.family == LockFamily::Flock {
            self.publish_for(inode, &lock).await;
        }
        if !self.lock_under_lease(file, lock).await?
            && let LockOutcome::Interrupted = self.lock_at_storage(file, lock, interrupt).await?
        {
            return Ok(LockOutcome::Interrupted);
        }
        self.revalidate(inode).await;
        Ok(LockOutcome::Done)
    }

    async fn lock_under_lease(self: &Arc<Self>, file: &OpenFile, lock: Lock) -> Result<bool> {
        if (lock.family, lock.mode) != (LockFamily::Record, LockMode::Shared) {
            return Ok(false);
        }
        self.session.check_not_fenced().await?;
        let (mut noted, asked_at) = (file.inode.noted_locks.lock().await, Instant::now());
        let Some(attributes) = self.session.leased(file.inode.id) else {
            self.session.note_demand(file.inode.id);
            return Ok(false);
        };
        file.inode.learn(attributes, asked_at);
        if noted.is_crowded() {
            self.store_noted_locks(&file.inode, &mut noted).await?;
        }
        noted.note_lock(lock);
        Self::note_owner(file, &lock, false);
        Ok(true)
    }

    async fn lock_at_storage(
        &self,
        file: &OpenFile,
        lock: Lock,
        interrupt: Option<&Notify>,
    ) -> Result<LockOutcome> {
        let inode = &file.inode;
        loop {
            let asked_at = Instant::now();
            match (self.session.change(Change::SetLock { inode: inode.id, lock }).await, interrupt) {
                (Ok(changed), _) => {
                    inode.learn(changed.attributes, asked_at);
                    Self::note_owner(file, &lock, true);
                    return Ok(LockOutcome::Done);
                }
                (Err(FileError::Locked), Some(interrupt)) => tokio::select! {
                    biased;
                    () = interrupt.notified() => return Ok(LockOutcome::Interrupted),
                    outcome = self.session.await_lock(inode.id, lock) => outcome?,
                },
                (Err(error), _) => return Err(error),
            }
        }
    }

    fn note_owner(file: &OpenFile, lock: &Lock, is_stored: bool) {
        let owners = &mut file.inode.state.lock().lock_owners;
        let Lock { family, owner, .. } = *lock;
        let mut new = LockOwner {
            family,
            owner,
            handle: file.id,
            was_exclusive: lock.mode == LockMode::Exclusive,
            is_stored,
        };
        for old in owners.extract_if(.., |held| held.owns(lock)) {
            new.was_exclusive |= old.was_exclusive;
            new.is_stored |= old.is_stored;
        }
        owners.push(new);
    }

    pub async fn unlock_where(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        chosen: impl Fn(&LockOwner) -> bool,
    ) -> Result<()> {
        let owners: Vec<_> = inode.state.lock().lock_owners.iter().copied().filter(chosen).collect();
        for LockOwner { family, owner, .. } in owners {
            let everything =
                Lock { family, owner, pid: 0, mode: LockMode::Unlocked, first: 0, last: u64::MAX };
            self.unlock(inode, everything).await?;
        }
        Ok(())
    }

    async fn unlock(self: &Arc<Self>, inode: &Arc<Inode>, lock: Lock) -> Result<()> {
        if !inode.state.lock().lock_owners.iter().any(|held| held.owns(&lock)) {
            return Ok(());
        }
        self.publish_for(inode, &lock).await;
        let mut noted = inode.noted_locks.lock().await;
        if noted.is_crowded() {
            self.store_noted_locks(inode, &mut noted).await?;
        }
        noted.note_unlock(lock);
        let is_stored = {
            let owners = &mut inode.state.lock().lock_owners;
            let is_stored = owners.iter().any(|held| held.owns(&lock) && held.is_stored);
            owners.retain(|held| !(held.owns(&lock) && is_full_unlock(&lock)));
            is_stored
        };
        if is_stored {
            self.session.change(Change::SetLock { inode: inode.id, lock }).await?;
        }
        Ok(())
    }

    async fn publish_for(self: &Arc<Self>, inode: &Arc<Inode>, lock: &Lock) {
        let may_have_dirty_mappings = {
            let state = inode.state.lock();
            state.mappable_handles > 0
                && state.lock_owners.iter().any(|held| held.owns(lock) && held.was_exclusive)
        };
        if may_have_dirty_mappings {
            // FUSE has no other way to ask the kernel for its dirty pages.
            self.drop_all_pages(inode).await;
        }
        self.commit_all(inode).await;
    }
}
