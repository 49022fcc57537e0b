//! Locks across nodes. Taking one revalidates the file, and giving one up publishes its writes first.

use std::sync::Arc;
use std::time::Instant;

use sk_protocol::storage::{Change, FileError, Lock, LockFamily, LockMode};
use tokio::sync::Notify;

use crate::client::{Client, Result};
use crate::handles::OpenFile;
use crate::node::Node;

/// Somebody on this machine who may hold a lock on the file. The storage monitors know the ranges.
#[derive(Clone, Copy)]
pub struct LockOwner {
    family: LockFamily,
    owner: u64,
    pub handle: u64,
    was_exclusive: bool,
}

impl LockOwner {
    pub fn is_record_lock_of(&self, owner: u64) -> bool {
        self.family == LockFamily::Record && self.owner == owner
    }

    fn owns(&self, lock: &Lock) -> bool {
        self.family == lock.family && self.owner == lock.owner
    }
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
        let node = &file.node;
        node.await_releases().await;
        if lock.mode == LockMode::Unlocked {
            self.unlock(node, lock).await?;
            return Ok(LockOutcome::Done);
        }
        // A conversion lets others in, as an unlock does.
        if lock.mode == LockMode::Shared || lock.family == LockFamily::Flock {
            self.publish_for(node, &lock).await;
        }
        loop {
            let asked_at = Instant::now();
            match (self.session.change(Change::SetLock { inode: node.id, lock }).await, interrupt) {
                (Ok(attributes), _) => {
                    node.learn(attributes, asked_at);
                    break;
                }
                (Err(FileError::Locked), Some(interrupt)) => tokio::select! {
                    biased;
                    () = interrupt.notified() => return Ok(LockOutcome::Interrupted),
                    outcome = self.session.await_lock(node.id, lock) => outcome?,
                },
                (Err(error), _) => return Err(error),
            }
        }
        Self::note_owner(file, &lock);
        self.revalidate(node).await;
        Ok(LockOutcome::Done)
    }

    fn note_owner(file: &OpenFile, lock: &Lock) {
        let owners = &mut file.node.state.lock().lock_owners;
        let was_exclusive = lock.mode == LockMode::Exclusive
            || owners.iter().any(|held| held.owns(lock) && held.was_exclusive);
        owners.retain(|held| !held.owns(lock));
        owners.push(LockOwner { family: lock.family, owner: lock.owner, handle: file.id, was_exclusive });
    }

    pub async fn unlock_where(
        self: &Arc<Self>,
        node: &Arc<Node>,
        chosen: impl Fn(&LockOwner) -> bool,
    ) -> Result<()> {
        let owners: Vec<_> = node.state.lock().lock_owners.iter().copied().filter(chosen).collect();
        for LockOwner { family, owner, .. } in owners {
            let everything =
                Lock { family, owner, pid: 0, mode: LockMode::Unlocked, first: 0, last: u64::MAX };
            self.unlock(node, everything).await?;
        }
        Ok(())
    }

    async fn unlock(self: &Arc<Self>, node: &Arc<Node>, lock: Lock) -> Result<()> {
        if !node.state.lock().lock_owners.iter().any(|held| held.owns(&lock)) {
            return Ok(());
        }
        self.publish_for(node, &lock).await;
        if lock.first == 0 && lock.last >= i64::MAX as u64 {
            node.state.lock().lock_owners.retain(|held| !held.owns(&lock));
        }
        self.session.change(Change::SetLock { inode: node.id, lock }).await.map(drop)
    }

    async fn publish_for(self: &Arc<Self>, node: &Arc<Node>, lock: &Lock) {
        let may_have_dirty_mappings = {
            let state = node.state.lock();
            state.mappable_handles > 0
                && state.lock_owners.iter().any(|held| held.owns(lock) && held.was_exclusive)
        };
        if may_have_dirty_mappings {
            // FUSE has no other way to ask the kernel for its dirty pages.
            self.drop_all_pages(node).await;
        }
        self.commit_all(node).await;
    }
}
