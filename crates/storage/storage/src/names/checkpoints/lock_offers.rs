//! Locks that go with a moving job.
//!
//! Until the manager has decided where the job goes on, both nodes hold its locks. So they are never free in between, and
//! neither node's failure takes them from the other.

use sk_protocol::ids::AttemptId;
use sk_protocol::storage::{FileError, InodeId, Lock, SessionId};

use crate::names::stored::LockOffer;
use crate::names::{Names, Outcome};

impl Names {
    pub(super) fn offer_locks(
        &mut self,
        session: SessionId,
        stay: AttemptId,
        locks: Vec<(InodeId, Lock)>,
    ) -> Outcome<()> {
        let is_held =
            |(inode, lock): &(InodeId, Lock)| self.locks.of_programs(*inode, session).any(|it| it == *lock);
        if !locks.iter().all(is_held) {
            return Err(FileError::Invalid);
        }
        self.lock_offers.insert(stay, LockOffer { session, locks, twins: Vec::new() });
        Ok(())
    }

    pub(super) fn twin_lock(
        &mut self,
        session: SessionId,
        stay: AttemptId,
        inode: InodeId,
        lock: Lock,
    ) -> Outcome<()> {
        let offer = self.lock_offers.get_mut(&stay).ok_or(FileError::Locked)?;
        let is_original = |held: Lock| held.covers(&lock) && offer.locks.contains(&(inode, held));
        if !self.locks.of_programs(inode, offer.session).any(is_original)
            || offer.twins.len() >= offer.locks.len()
        {
            return Err(FileError::Locked);
        }
        self.leases.check_not_delegated(inode)?;
        offer.twins.push((session, inode, lock));
        self.locks.insert(inode, session, lock);
        Ok(())
    }

    pub(super) fn settle_locks(&mut self, stay: AttemptId, has_moved: bool) {
        let Some(LockOffer { session, locks, twins }) = self.lock_offers.remove(&stay) else { return };
        let lost = if has_moved {
            locks.into_iter().map(|(inode, lock)| (session, inode, lock)).collect()
        } else {
            twins
        };
        lost.into_iter().for_each(|(session, inode, lock)| self.locks.remove(inode, session, lock));
    }
}
