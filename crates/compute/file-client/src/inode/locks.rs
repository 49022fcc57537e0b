//! Who holds locks on a file, and which record locks were granted here, under a lease.
//!
//! SQLite makes four `fcntl` calls around every
//! read, and each would be a write to two disks.
//!
//! Nobody can take an exclusive lock, or ask whether one would be granted, without recalling the lease. The
//! noted locks become real before it is given back, so programs get the same answers as without it.
//! An exclusive lock is granted here only under a delegation, and only to a file's sole owner of locks.

use std::sync::Arc;

use sk_protocol::storage::{Lock, LockFamily, LockMode};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const NOTED_MAX: usize = 16;

/// A lock on a file that was not mapped yet, which suggests that it is a [database's](crate::files::databases) index.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum IndexSign {
    /// LMDB's first user has byte 0 to itself until it has mapped the file, and then shares it.
    Founder,
    /// Its later users share byte 0 first, and may never lock the file again. Only a login machine must note this sign
    /// and the next, since it hears of no mapping.
    Joiner,
    /// SQLite's users share another byte, and lock the file again once they have mapped it.
    User,
}

/// Somebody on this machine who may hold a lock on the file. The storage monitors know the ranges.
#[derive(Clone, Copy)]
pub struct LockOwner {
    pub family: LockFamily,
    pub owner: u64,
    pub handle: u64,
    pub was_exclusive: bool,
    pub has_shared_one_byte: bool,
    pub index_sign: Option<IndexSign>,
    /// False while all its locks were granted under a lease.
    pub is_stored: bool,
    /// A descriptor of that handle has been closed. The kernel does not say whether it was the last.
    pub may_be_closed: bool,
}

#[derive(Default)]
pub struct LockOwners(Vec<LockOwner>);

impl LockOwners {
    pub fn iter(&self) -> impl Iterator<Item = &LockOwner> {
        self.0.iter()
    }

    /// We hear of no `close` of a directory, so its handle may be closed at any time.
    pub fn note_lock(&mut self, lock: &Lock, handle: u64, is_stored: bool, is_directory: bool) {
        let mut new = LockOwner {
            family: lock.family,
            owner: lock.owner,
            handle,
            was_exclusive: lock.mode == LockMode::Exclusive,
            has_shared_one_byte: lock.mode == LockMode::Shared && lock.first == lock.last,
            index_sign: None,
            is_stored,
            may_be_closed: is_directory,
        };
        for old in self.0.extract_if(.., |held| held.owns(lock)) {
            new.was_exclusive |= old.was_exclusive;
            new.has_shared_one_byte |= old.has_shared_one_byte;
            new.index_sign = old.index_sign;
            new.is_stored |= old.is_stored;
        }
        self.0.push(new);
    }

    /// Says whether the names group must hear of it.
    pub fn note_unlock(&mut self, unlock: &Lock) -> bool {
        let is_stored = self.iter().any(|held| held.owns(unlock) && held.is_stored);
        self.0.retain(|held| !(held.owns(unlock) && is_full_unlock(unlock)));
        is_stored
    }

    pub fn note_close(&mut self, handle: u64) {
        self.0.iter_mut().for_each(|held| held.may_be_closed |= held.handle == handle);
    }

    pub fn note_stored(&mut self, locks: &[Lock]) {
        self.0.iter_mut().for_each(|held| held.is_stored |= locks.iter().any(|lock| held.owns(lock)));
    }

    /// Changes what the locks of this lock's owner suggest.
    pub fn change_index_sign(
        &mut self,
        lock: &Lock,
        change: impl Fn(Option<IndexSign>) -> Option<IndexSign>,
    ) {
        self.0
            .iter_mut()
            .filter(|held| held.owns(lock))
            .for_each(|held| held.index_sign = change(held.index_sign));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl LockOwner {
    pub fn is_record_lock_of(&self, owner: u64) -> bool {
        self.family == LockFamily::Record && self.owner == owner
    }

    pub fn owns(&self, lock: &Lock) -> bool {
        self.family == lock.family && self.owner == lock.owner
    }
}

fn is_full_unlock(unlock: &Lock) -> bool {
    unlock.first == 0 && unlock.last >= i64::MAX as u64
}

/// The locks and unlocks that the storage monitors have not been told, in order.
#[derive(Default)]
pub struct NotedLocks {
    locks: Vec<Lock>,
    /// One of the node's few, held while there are any.
    place: Option<OwnedSemaphorePermit>,
    /// Some were stored beyond the file's bound. None is noted until those are gone, or the bound would be none.
    pub is_overdrawn: bool,
    /// Each request for a record lock that is under way at the names group holds a clone.
    pub requests: Arc<()>,
}

impl NotedLocks {
    /// Says whether there was a place for it.
    pub fn note_lock(&mut self, lock: Lock, places: &Arc<Semaphore>) -> bool {
        self.place = self.place.take().or_else(|| places.clone().try_acquire_owned().ok());
        self.locks.extend(self.place.is_some().then_some(lock));
        self.place.is_some()
    }

    pub fn note_unlock(&mut self, unlock: Lock) {
        if unlock.family != LockFamily::Record {
            return;
        }
        if is_full_unlock(&unlock) {
            self.locks.retain(|lock| lock.owner != unlock.owner);
            self.place.take_if(|_| self.locks.is_empty());
        } else if self.locks.iter().any(|lock| lock.owner == unlock.owner) {
            self.locks.push(unlock);
        }
    }

    pub fn take(&mut self) -> Vec<Lock> {
        self.place = None;
        std::mem::take(&mut self.locks)
    }

    pub fn is_empty(&self) -> bool {
        self.locks.is_empty()
    }

    pub fn has_exclusive(&self) -> bool {
        self.locks.iter().any(Lock::is_exclusive_record)
    }

    pub fn is_crowded(&self) -> bool {
        self.locks.len() >= NOTED_MAX
    }
}
