//! What a job has printed since its checkpoint can be cut off its output file, but only if nobody else has written there.
//!
//! Unlike a guard, a tail may be read by anybody, and losing it leaves the checkpoint valid.

use sk_protocol::storage::{
    AttributeChanges, Change, CheckpointId, FileError, FileTime, InodeId, SessionId, Step,
};

use crate::names::stored::Tail;
use crate::names::{Names, Outcome};

/// For standard output and standard error.
const TAILS_MAX: usize = 2;

impl Names {
    pub(super) fn begin_tail(&mut self, id: CheckpointId, tail: Tail) -> Outcome<()> {
        let Tail { inode, start, writer } = tail;
        if self.held_by(writer, id)?.tails.len() >= TAILS_MAX {
            return Err(FileError::TooLarge);
        }
        if self.is_hidden_from(writer, inode) || self.tree.inode(inode)?.attributes.size != start {
            return Err(FileError::Invalid);
        }
        self.checkpoints.set_tail(id.job, inode, Some(tail));
        Ok(())
    }

    pub(super) fn keep_tail(&mut self, id: CheckpointId, inode: InodeId) {
        if self.checkpoints.get(id).is_ok() {
            self.checkpoints.set_tail(id.job, inode, None);
        }
    }

    pub(super) fn cut_tail(
        &mut self,
        session: SessionId,
        id: CheckpointId,
        inode: InodeId,
        now: FileTime,
    ) -> Outcome<()> {
        let (tails, size) = (self.held_by(session, id)?.tails, self.tree.inode(inode)?.attributes.size);
        let tail = tails.iter().find(|it| it.inode == inode && it.start < size).ok_or(FileError::NotFound)?;
        // No file client makes way for this cut, not even the one that asks for it.
        if !self.locks.may_truncate(inode, SessionId::default()) {
            return Err(FileError::Locked);
        }
        let changes = AttributeChanges { size: Some(tail.start), ..Default::default() };
        let change = Change::SetAttributes { inode, changes };
        self.check_change(session, &change)?;
        self.change(SessionId::default(), Step { change, number: None, at: now }).map(drop)
    }

    /// Call it before the session changes the file's contents.
    pub(super) fn keep_others_tails(&mut self, session: SessionId, inode: InodeId) {
        let others: Vec<_> =
            self.checkpoints.tails_of(inode).filter(|(_, it)| it.writer != session).collect();
        others.into_iter().for_each(|(job, _)| self.checkpoints.set_tail(job, inode, None));
    }
}
