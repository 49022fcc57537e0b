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

    pub(super) fn require_cut(
        &mut self,
        session: SessionId,
        id: CheckpointId,
        inode: InodeId,
    ) -> Outcome<()> {
        let mut checkpoint = self.held_by(session, id)?;
        if checkpoint.required_cuts.len() >= TAILS_MAX {
            return Err(FileError::TooLarge);
        }
        checkpoint.required_cuts.push(inode);
        self.checkpoints.update(checkpoint);
        Ok(())
    }

    pub(super) fn others_tails(
        &self,
        session: SessionId,
        file: Option<InodeId>,
    ) -> Vec<(CheckpointId, InodeId)> {
        let checkpoints: Vec<_> = match file {
            Some(file) => {
                self.checkpoints.tails_of(file).filter_map(|(job, _)| self.checkpoints.of_job(job)).collect()
            }
            None => self.checkpoints.iter().collect(),
        };
        let is_wanted = |tail: &&Tail| tail.writer != session && file.is_none_or(|file| file == tail.inode);
        let tails = checkpoints
            .into_iter()
            .flat_map(|it| it.tails.iter().filter(is_wanted).map(|tail| (it.saved.spec.id, tail.inode)));
        tails.collect()
    }

    pub(super) fn cut_tail(
        &mut self,
        session: SessionId,
        id: CheckpointId,
        inode: InodeId,
        now: FileTime,
    ) -> Outcome<()> {
        let is_required = self.held_by(session, id)?.required_cuts.contains(&inode);
        match self.try_to_cut(session, id, inode, now) {
            Ok(()) => {
                let mut checkpoint = self.held_by(session, id)?;
                checkpoint.required_cuts.retain(|&other| other != inode);
                self.checkpoints.update(checkpoint);
                Ok(())
            }
            Err(error) if is_required && !matches!(error, FileError::Leased(_)) => Err(FileError::Exists),
            Err(error) => Err(error),
        }
    }

    fn try_to_cut(
        &mut self,
        session: SessionId,
        id: CheckpointId,
        inode: InodeId,
        now: FileTime,
    ) -> Outcome<()> {
        let (tails, size) = (self.held_by(session, id)?.tails, self.tree.inode(inode)?.attributes.size);
        let tail = tails.iter().find(|it| it.inode == inode).ok_or(FileError::NotFound)?;
        if size <= tail.start {
            return Ok(());
        }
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
