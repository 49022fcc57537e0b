//! Shared record locks that are granted here, under a lease. SQLite makes four `fcntl` calls around every
//! read, and each would be a write to two disks.
//!
//! Nobody can take an exclusive lock, or ask whether one would be granted, without recalling the lease. The
//! noted locks become real before it is given back, so programs get the same answers as without it.

use sk_protocol::storage::{Change, Lock, LockFamily};

use super::is_full_unlock;
use crate::client::{Client, Result};
use crate::inode::Inode;

const NOTED_MAX: usize = 64;

/// The locks and unlocks that the storage monitors have not been told, in order.
#[derive(Default)]
pub struct NotedLocks(Vec<Lock>);

impl NotedLocks {
    pub(super) fn note_lock(&mut self, lock: Lock) {
        self.0.push(lock);
    }

    pub(super) fn note_unlock(&mut self, unlock: Lock) {
        if unlock.family != LockFamily::Record {
            return;
        }
        if is_full_unlock(&unlock) {
            self.0.retain(|lock| lock.owner != unlock.owner);
        } else if self.0.iter().any(|lock| lock.owner == unlock.owner) {
            self.0.push(unlock);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn is_crowded(&self) -> bool {
        self.0.len() >= NOTED_MAX
    }
}

impl Client {
    pub async fn store_noted_locks(&self, inode: &Inode, noted: &mut NotedLocks) -> Result<()> {
        let noted = std::mem::take(&mut noted.0);
        for held in &mut inode.state.lock().lock_owners {
            held.is_stored |= noted.iter().any(|lock| held.owns(lock));
        }
        for lock in noted {
            self.session.change(Change::SetLock { inode: inode.id, lock }).await?;
        }
        Ok(())
    }
}
