//! Who holds locks on a file, and which shared record locks were granted here, under a lease.
//!
//! SQLite makes four `fcntl` calls around every
//! read, and each would be a write to two disks.
//!
//! Nobody can take an exclusive lock, or ask whether one would be granted, without recalling the lease. The
//! noted locks become real before it is given back, so programs get the same answers as without it.

use sk_protocol::storage::{Lock, LockFamily};

const NOTED_MAX: usize = 64;

/// Somebody on this machine who may hold a lock on the file. The storage monitors know the ranges.
#[derive(Clone, Copy)]
pub struct LockOwner {
    pub family: LockFamily,
    pub owner: u64,
    pub handle: u64,
    pub was_exclusive: bool,
    pub has_shared_one_byte: bool,
    /// False while all its locks were granted under a lease.
    pub is_stored: bool,
    /// A descriptor of that handle has been closed. The kernel does not say whether it was the last.
    pub may_be_closed: bool,
}

impl LockOwner {
    pub fn is_record_lock_of(&self, owner: u64) -> bool {
        self.family == LockFamily::Record && self.owner == owner
    }

    pub fn owns(&self, lock: &Lock) -> bool {
        self.family == lock.family && self.owner == lock.owner
    }
}

pub fn is_full_unlock(unlock: &Lock) -> bool {
    unlock.first == 0 && unlock.last >= i64::MAX as u64
}

/// The locks and unlocks that the storage monitors have not been told, in order.
#[derive(Default)]
pub struct NotedLocks(Vec<Lock>);

impl NotedLocks {
    pub fn note_lock(&mut self, lock: Lock) {
        self.0.push(lock);
    }

    pub fn note_unlock(&mut self, unlock: Lock) {
        if unlock.family != LockFamily::Record {
            return;
        }
        if is_full_unlock(&unlock) {
            self.0.retain(|lock| lock.owner != unlock.owner);
        } else if self.0.iter().any(|lock| lock.owner == unlock.owner) {
            self.0.push(unlock);
        }
    }

    pub fn take(&mut self) -> Vec<Lock> {
        std::mem::take(&mut self.0)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_crowded(&self) -> bool {
        self.0.len() >= NOTED_MAX
    }
}
