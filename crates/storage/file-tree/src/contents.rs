//! Changes to a file's bytes and size, for a tree that need not count who uses each chunk.

use std::ops::Range;

use sk_protocol::storage::{
    Change, Commit, CommitMode, Extent, FILE_BYTES_MAX, FileError, FileTime, InodeId,
};

use crate::{Body, Extents, Inode, Outcome, Tree};

impl Tree {
    /// Like [`Tree::change`], sizes and contents included. It gives the attributes that the names group would.
    pub fn change_with_contents(
        &mut self,
        change: Change,
        number: Option<InodeId>,
        now: FileTime,
    ) -> Outcome<InodeId> {
        let id = change.subject();
        let inode = self.inode_mut(id)?;
        match change {
            Change::Commit(commit) => inode.commit(commit, now)?,
            Change::Punch { offset, length, .. } => {
                inode.punch(offset..offset.saturating_add(length), now)?
            }
            Change::Extend { size, .. } if size > inode.attributes.size => inode.resize(size, now)?,
            Change::Extend { .. } => {}
            Change::SetAttributes { changes, .. } => {
                changes.size.map_or(Ok(()), |size| inode.resize(size, now))?;
                return self.change(change, None, now);
            }
            _ => return self.change(change, number, now),
        }
        Ok(id)
    }
}

impl Inode {
    fn commit(
        &mut self,
        Commit { mode, extents, written_at, clears_set_id, .. }: Commit,
        now: FileTime,
    ) -> Outcome<()> {
        self.file()?;
        let base = if mode == CommitMode::Append { self.attributes.size } else { 0 };
        let end = |extent: &Extent| base.saturating_add(extent.offset).saturating_add(extent.length.into());
        let size = extents.iter().map(end).fold(self.attributes.size, u64::max);
        if size > FILE_BYTES_MAX {
            return Err(FileError::TooLarge);
        }
        for extent in extents {
            self.attributes.stored_bytes += u64::from(extent.length);
            self.edit_extents(|map| map.overlay(Extent { offset: base + extent.offset, ..extent }));
        }
        self.attributes.size = size;
        self.mark_written(written_at, clears_set_id, now);
        Ok(())
    }

    fn punch(&mut self, range: Range<u64>, now: FileTime) -> Outcome<()> {
        self.file()?;
        self.edit_extents(|map| map.cut(range));
        self.mark_modified(now);
        Ok(())
    }

    fn resize(&mut self, size: u64, now: FileTime) -> Outcome<()> {
        self.file()?;
        if size > FILE_BYTES_MAX {
            return Err(FileError::TooLarge);
        }
        self.attributes.size = size;
        self.punch(size..u64::MAX, now)
    }

    /// `edit` returns the extents that it removed.
    fn edit_extents(&mut self, edit: impl FnOnce(&mut Extents) -> Vec<Extent>) {
        if let Body::File(file) = &mut self.body {
            let removed = edit(&mut file.extents);
            self.attributes.stored_bytes -= removed.iter().map(|part| u64::from(part.length)).sum::<u64>();
        }
    }
}
