//! Testing locks and waiting for them. Taking one is a [`Change`].

use std::time::Duration;

use sk_protocol::storage::{
    Change, FileError, InodeId, Inquiry, Lock, LockFamily, LockMode, NamesReply, NamesRequest, Query,
    SessionHolder, Step,
};

use super::{Session, expect_reply};

/// Each takes a second. A job that holds up its own `close` must not hold up a call that is not meant to wait.
const INQUIRIES_MAX: usize = 10;

impl Session {
    /// Stores locks that programs were given under a lease, even if the file has no room for them.
    pub async fn store_granted_locks(&self, inode: InodeId, locks: Vec<Lock>) -> Result<(), FileError> {
        let step =
            |lock| Step { change: Change::SetLock { inode, lock }, number: None, at: Default::default() };
        self.replay(locks.into_iter().map(step).collect()).await
    }

    /// Finds a lock that is in the way of this one.
    pub async fn test_lock(&self, inode: InodeId, lock: Lock) -> Result<Option<Lock>, FileError> {
        expect_reply!(self.query(Query::TestLock { inode, lock }).await?, NamesReply::Conflict(found) => found)
    }

    /// Finds a stored lock that is in the way of this one, and whose it is. The rack must have version 16.
    pub async fn lock_holder(
        &self,
        inode: InodeId,
        lock: Lock,
    ) -> Result<Option<(SessionHolder, Lock)>, FileError> {
        expect_reply!(self.query_stored(Query::LockHolder { inode, lock }).await?, NamesReply::LockHolder(found) => found)
    }

    /// Returns once the file has had no lease, which takes no log entry if it has none now. Testing an exclusive record lock does that,
    /// since any holder may have granted a lock itself.
    pub async fn recall_leases(&self, inode: InodeId) -> Result<(), FileError> {
        let (family, mode) = (LockFamily::Record, LockMode::Exclusive);
        self.test_lock(inode, Lock { family, owner: 0, pid: 0, mode, first: 0, last: 0 }).await.map(drop)
    }

    /// For a lock that was found taken. Gives what is still in its way once other nodes have caught up with their `close`s.
    pub async fn confirm_conflict(&self, inode: InodeId, lock: Lock) -> Result<Option<Lock>, FileError> {
        for _ in 0..INQUIRIES_MAX {
            match self.ask(NamesRequest::ConfirmConflict(self.0.id, inode, lock)).await {
                Err(FileError::Locked) => {}
                reply => return expect_reply!(reply?, NamesReply::Conflict(found) => found),
            }
        }
        self.test_lock(inode, lock).await
    }

    /// The other side of [`Session::confirm_conflict`]. It gives none after a second. Call it again at once.
    pub async fn await_inquiries(&self) -> Result<Vec<Inquiry>, FileError> {
        expect_reply!(self.ask(NamesRequest::AwaitInquiries(self.0.id)).await?, NamesReply::Inquiries(new) => new)
    }

    pub async fn answer_inquiry(&self, inquiry: Inquiry) -> Result<(), FileError> {
        self.ask(NamesRequest::AnswerInquiry(inquiry)).await.map(drop)
    }

    pub async fn refuse_inquiry(&self, inquiry: Inquiry) -> Result<(), FileError> {
        self.ask(NamesRequest::RefuseInquiry { inquiry }).await.map(drop)
    }

    /// Returns when the lock is worth trying again, or after a second. It never takes the lock.
    pub async fn await_lock(&self, inode: InodeId, lock: Lock, waited: Duration) -> Result<(), FileError> {
        let _turn =
            if lock.family.is_for_programs() { None } else { Some(self.0.turns_to_wait.acquire().await) };
        self.ask(NamesRequest::AwaitLock { session: self.0.id, inode, lock, waited }).await.map(drop)
    }
}
