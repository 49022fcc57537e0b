//! Checks and makes one change, whether a client asks for it or has made it already as a step.

use sk_protocol::storage::{Change, ChangeId, FileError, FileTime, Identity, InodeId, SessionId, Step};

use super::credit::InlineRoom;
use super::{Names, Outcome};

impl Names {
    pub(super) fn change_once(
        &mut self,
        id: ChangeId,
        change: Change,
        user: Option<Identity>,
        now: FileTime,
    ) -> Outcome {
        self.once(id, |names| names.check_and_change(id.session, change, user, now))
    }

    pub(super) fn check_and_change(
        &mut self,
        session: SessionId,
        change: Change,
        user: Option<Identity>,
        now: FileTime,
    ) -> Outcome {
        self.check_change(session, &change)?;
        user.as_ref().map_or(Ok(()), |user| self.tree.check_permission(&change, user))?;
        if self.check_room(session, &change).is_err() {
            self.forget_checkpoints(self.standby_checkpoints());
            self.check_room(session, &change)?;
        }
        self.change_beside_checkpoints(session, change, |names, change| {
            let foreign_link = user.and_then(|user| names.as_foreign_link(&change, user.uid));
            names.check_quota(&change, foreign_link.as_ref())?;
            names.check_unreserved_room(&change)?;
            if let Change::SetAttributes { inode, changes } = &change
                && let Some(size) = changes.size
                && size < names.tree.inode(*inode)?.attributes.size
                && !names.locks.may_truncate(*inode, session)
            {
                return Err(FileError::Locked);
            }
            names
                .change(session, Step { change, number: None, at: now })
                .inspect(|_| foreign_link.into_iter().for_each(|link| names.add_foreign_link(link)))
        })
    }

    /// Programs have seen these steps succeed, so none is refused for lack of room.
    pub(super) fn replay(&mut self, session: SessionId, steps: Vec<Step>) -> Outcome {
        for step in steps {
            let outcome = match step.change {
                Change::SetLock { inode, lock } if self.tree.inode(inode).is_ok() => {
                    self.locks.set_granted(inode, session, lock)
                }
                _ => self.change(session, step).map(drop),
            };
            match outcome {
                // We may destroy an orphan that nobody has open before the client forgets it.
                Ok(()) | Err(FileError::InodeGone) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(self.tree.inode(InodeId::SCRATCH)?.attributes)
    }

    /// A change that fails leaves everything as it was.
    pub(super) fn change(&mut self, session: SessionId, step: Step) -> Outcome {
        self.change_within(session, step, InlineRoom::IfFree)
    }

    pub(super) fn change_within(&mut self, session: SessionId, step: Step, room: InlineRoom) -> Outcome {
        let contradicted = self.contradicted_by(session, &step.change);
        let vacated = self.vacated_by(&step.change);
        let counted = self.counted_by(&step);
        let places = self.foreign_links.places_in(&step.change);
        let outcome = self.counting(counted.as_slice(), |names| {
            names
                .make_change(session, step, room)
                .inspect(|_| names.foreign_links.follow(&places, &names.tree))
        });
        self.pin_newly_kept();
        outcome.inspect(|_| self.note_vacated(vacated)).inspect(|_| self.forget_checkpoints(contradicted))
    }

    fn make_change(
        &mut self,
        session: SessionId,
        Step { change, number, at: now }: Step,
        room: InlineRoom,
    ) -> Outcome {
        let is_write = change.writes_data();
        let inode = match change {
            Change::Create { .. }
            | Change::Link { .. }
            | Change::CreateUnnamed { .. }
            | Change::LinkUnnamed { .. }
            | Change::SetXattr { .. }
            | Change::Unlink { .. }
            | Change::RemoveDirectory { .. } => self.tree.change(change, number, now)?,
            Change::Rename { parent, ref name, .. } => {
                let old_place = (parent, name.clone());
                self.tree
                    .change(change, number, now)
                    .inspect(|&moved| self.record_rename(session, moved, old_place))?
            }
            Change::SetAttributes { inode, changes } => {
                if let Some(job) = changes.if_printed_by {
                    self.printers.check_is_only_by(&self.tree.inode(inode)?.attributes, job)?;
                }
                changes.size.map_or(Ok(()), |size| self.resize(inode, size, now))?;
                self.tree.change(change, None, now)?
            }
            Change::Commit(commit) => self.commit(session, commit, room, now)?,
            Change::Rewrite { inode, old, chunk, in_snapshots: true } => {
                self.relocate(session, inode, &old, chunk)?
            }
            Change::Rewrite { inode, old, chunk, .. } => self.rewrite(session, inode, &old, chunk)?,
            Change::Punch { inode, offset, length } => {
                self.punch(inode, offset..offset.saturating_add(length), now)?
            }
            Change::Extend { inode, size } => self.extend(inode, size, now)?,
            Change::Reserve { inode, offset, length, is_scratch } => {
                self.reserve(inode, offset..offset.saturating_add(length), is_scratch, now)?
            }
            Change::Zero { inode, offset, length } => {
                self.zero(inode, offset..offset.saturating_add(length), now)?
            }
            Change::MarkLost { inode, ranges } => self.mark_lost(inode, &ranges, now)?,
            Change::UnmarkLost { inode, ranges } => self.unmark_lost(inode, ranges, now)?,
            Change::SetLock { inode, lock } => {
                self.tree.any_inode(inode)?;
                self.locks.set(inode, session, lock)?;
                inode
            }
            Change::MakeScratch { attempt, .. } => {
                let folder = self.tree.change(change, number, now)?;
                self.sessions.get_mut(session)?.scratch.insert(attempt);
                folder
            }
            Change::RemoveScratch(attempt) => {
                if !self.sessions.get_mut(session)?.scratch.remove(&attempt) {
                    return Err(FileError::NotFound);
                }
                self.remove_scratch_unless_shared(attempt, now)?
            }
            Change::ShareScratch(attempt) => {
                let folder = self.scratch_folder(attempt)?;
                self.sessions.get_mut(session)?.scratch.insert(attempt);
                folder
            }
        };
        let attributes = self.tree.attributes(inode)?;
        if is_write {
            self.feed.record(session, (inode, attributes.version));
        }
        Ok(attributes)
    }
}
