//! Changes to a file's bytes, size and attributes, and the reclaiming of the chunks that they displace.

use std::collections::BTreeMap;
use std::ops::Range;

use sk_file_tree::{Body, Extents, Inode, Ranges, lines_up};
use sk_protocol::storage::{
    Attributes, CHUNK_BYTES_MAX, COMMIT_EXTENTS_MAX, Commit, CommitMode, Extent, FILE_BYTES_MAX, FileError,
    FileTime, InodeId, NewChunk, SessionId,
};

use super::credit::InlineRoom;
use super::{Names, Outcome};

/// Less waste than this is not worth a rewrite.
const WASTED_BYTES_ALLOWED: u64 = 64 << 10;
const EXTENTS_ALLOWED: u64 = 64;
const BYTES_PER_FURTHER_EXTENT: u64 = 32 << 10;
/// For one file.
const LOST_RANGES_MAX: usize = 1 << 16;

impl Names {
    pub(super) fn commit(
        &mut self,
        session: SessionId,
        commit: Commit,
        room: InlineRoom,
        now: FileTime,
    ) -> Outcome<InodeId> {
        let Commit { inode: id, mode, mut extents, chunks, written_at, clears_set_id, printed_by } = commit;
        let inode = self.tree.inode(id)?;
        let file = inode.file()?;
        let is_overtaken = match &mode {
            CommitMode::IfUnchanged(version) => *version != inode.attributes.version,
            CommitMode::Replace { old } => !file.extents.would_replace(&extents, old, inode.attributes.size),
            CommitMode::Overwrite | CommitMode::Append | CommitMode::AppendPart => false,
        };
        if is_overtaken {
            return Err(FileError::ChunkGone);
        }
        let mut size = inode.attributes.size;
        let appends = matches!(mode, CommitMode::Append | CommitMode::AppendPart);
        if appends && !self.locks.may_append(id, session) {
            return Err(FileError::Locked);
        }
        let base = if appends { size } else { 0 };
        extents.retain(|extent| extent.length > 0);
        for extent in &mut extents {
            extent.offset = extent.offset.saturating_add(base);
            size = size.max(extent.offset.saturating_add(extent.length.into()));
        }
        if size > FILE_BYTES_MAX {
            return Err(FileError::TooLarge);
        }
        self.put_extents(session, id, &extents, &chunks, room)?;
        if appends {
            self.locks.note_append(id, session, mode == CommitMode::AppendPart);
        }
        let inode = self.tree.inode_mut(id)?;
        self.printers.note_commit(&inode.attributes, printed_by);
        for extent in &extents {
            inode.unreserve(extent.offset..extent.end());
            // The others come from a mapping, and may repeat the file's own bytes between its stores.
            if mode == CommitMode::Overwrite {
                inode.unmark_lost(extent.offset..extent.end());
            }
        }
        inode.attributes.size = size;
        inode.mark_written(written_at, clears_set_id, now);
        Ok(id)
    }

    /// Bytes that were overwritten while the chunk was being made stay as they are now.
    pub(super) fn rewrite(
        &mut self,
        session: SessionId,
        id: InodeId,
        old: &[Extent],
        chunk: NewChunk,
    ) -> Outcome<InodeId> {
        let file = self.tree.inode(id)?.file()?;
        check_copy(old, &chunk)?;
        let mut extents = Vec::new();
        let mut position = 0;
        for old in old {
            for part in file.extents.within(old.offset..old.end()).filter(|part| lines_up(part, old)) {
                let chunk_offset = position + (part.offset - old.offset) as u32;
                extents.push(Extent { chunk: chunk.id, chunk_offset, ..part });
            }
            position += old.length;
        }
        self.put_extents(session, id, &extents, &[chunk], InlineRoom::IfFree)?;
        Ok(id)
    }

    pub(super) fn punch(&mut self, id: InodeId, range: Range<u64>, now: FileTime) -> Outcome<InodeId> {
        self.tree.inode(id)?.file()?;
        self.erase(id, range.clone(), now)?.unreserve(range);
        Ok(id)
    }

    /// Makes a hole in a regular file, and leaves its reservations.
    fn erase(&mut self, id: InodeId, range: Range<u64>, now: FileTime) -> Outcome<&mut Inode> {
        self.edit_extents(id, |extents| extents.cut(range.clone()));
        let inode = self.tree.inode_mut(id)?;
        inode.unmark_lost(range);
        inode.mark_modified(now);
        Ok(inode)
    }

    /// No limit refuses it. Where the names or the owner's quota have no room for more ranges, the file's are made wider instead.
    /// That costs no data, since a mark only names its file in the rack's status.
    pub(super) fn mark_lost(
        &mut self,
        id: InodeId,
        ranges: &[Range<u64>],
        now: FileTime,
    ) -> Outcome<InodeId> {
        let inode = self.tree.inode(id)?;
        inode.file()?;
        let may_add_ranges =
            self.takes_new_names() && !self.has_filled_quota_with_ranges(inode.attributes.uid);
        let inode = self.tree.inode_mut(id)?;
        inode.mark_lost(ranges, if may_add_ranges { LOST_RANGES_MAX } else { 1 });
        inode.mark_modified(now);
        Ok(id)
    }

    /// It splits no range, and so needs no room.
    pub(super) fn unmark_lost(
        &mut self,
        id: InodeId,
        ranges: Vec<Range<u64>>,
        now: FileTime,
    ) -> Outcome<InodeId> {
        let (inode, heard) = (self.tree.inode(id)?, Ranges::from_iter(ranges));
        inode.file()?;
        let marked = inode.flagged().into_iter().flat_map(|flagged| flagged.lost.iter());
        let covered: Vec<_> =
            marked.filter(|lost| heard.bytes_in(lost.clone()) == lost.end - lost.start).collect();
        if !covered.is_empty() {
            let inode = self.tree.inode_mut(id)?;
            covered.into_iter().for_each(|range| inode.unmark_lost(range));
            inode.mark_modified(now);
        }
        Ok(id)
    }

    pub(super) fn extend(&mut self, id: InodeId, size: u64, now: FileTime) -> Outcome<InodeId> {
        if size > self.tree.inode(id)?.attributes.size {
            self.resize(id, size, now)?;
        }
        Ok(id)
    }

    pub(super) fn destroy_orphan(&mut self, number: u64) {
        let Some(id) = self.tree.orphan(number) else { return };
        self.locks.forget_inode(id);
        self.printers.forget(id);
        self.counting(&[id], |names| {
            names.edit_extents(id, |extents| extents.cut(0..u64::MAX));
            names.tree.remove_orphan(number);
        });
    }

    /// Counts the extents of a file that has been given them from a saved copy.
    pub(super) fn count_extents(&mut self, id: InodeId) {
        let Ok(file) = self.tree.inode(id).and_then(Inode::file) else { return };
        file.extents.iter().for_each(|extent| self.catalog.use_again(extent.chunk, extent.length));
        self.extents += file.extents.count() as u64;
        // This notes whether it is untidy.
        self.edit_extents(id, |_| Vec::new());
    }

    /// Gives a file the contents and times of its saved copy, under a new version.
    pub(super) fn undo_writes(&mut self, before: &Inode, now: FileTime) {
        let Attributes { inode: id, size, stored_bytes, reserved_bytes, accessed, modified, .. } =
            before.attributes;
        if self.punch(id, 0..u64::MAX, now).is_err() {
            // Somebody has removed it.
            return;
        }
        self.printers.forget(id);
        let changed = self.has_revised_rules().then_some(before.attributes.changed);
        let inode = self.tree.inode_mut(id).expect("it was just changed");
        let changed = changed.unwrap_or(inode.attributes.changed);
        inode.attributes = Attributes {
            size,
            stored_bytes,
            reserved_bytes,
            accessed,
            modified,
            changed,
            ..inode.attributes
        };
        inode.body = before.body.clone();
        self.feed.record(SessionId::default(), (id, inode.attributes.version));
        self.count_extents(id);
    }

    pub(super) fn resize(&mut self, id: InodeId, size: u64, now: FileTime) -> Outcome<()> {
        self.tree.inode(id)?.file()?;
        if size > FILE_BYTES_MAX {
            return Err(FileError::TooLarge);
        }
        let inode = self.erase(id, size..u64::MAX, now)?;
        // As on ext4, a file that grows keeps what is reserved beyond its end.
        if size <= inode.attributes.size {
            inode.unreserve(size..u64::MAX);
        }
        inode.attributes.size = size;
        Ok(())
    }

    fn put_extents(
        &mut self,
        session: SessionId,
        id: InodeId,
        extents: &[Extent],
        chunks: &[NewChunk],
        room: InlineRoom,
    ) -> Outcome<()> {
        // For each chunk: its length, and how many bytes of the file it gives.
        let mut uses: BTreeMap<_, _> = chunks.iter().map(|chunk| (chunk.id, (chunk.length, 0u64))).collect();
        if uses.len() < chunks.len() || extents.len() > COMMIT_EXTENTS_MAX {
            return Err(FileError::Invalid);
        }
        for extent in extents {
            let (length, used) = uses.get_mut(&extent.chunk).ok_or(FileError::Invalid)?;
            if extent.chunk_offset.saturating_add(extent.length) > *length {
                return Err(FileError::Invalid);
            }
            *used += u64::from(extent.length);
        }
        self.check_new_chunks(session, chunks, room)?;

        let mut chunk_bytes = 0;
        for chunk in chunks {
            self.sessions.get_mut(session)?.settle_chunk(chunk.id.sequence);
            if let (length, used @ 1..) = uses[&chunk.id] {
                self.catalog.insert(chunk, used);
                chunk_bytes += u64::from(length);
            }
        }
        let inode = self.tree.inode_mut(id)?;
        inode.attributes.stored_bytes += uses.values().map(|(_, used)| used).sum::<u64>();
        if let Body::File(file) = &mut inode.body {
            file.chunk_bytes += chunk_bytes;
        }
        self.edit_extents(id, |map| extents.iter().flat_map(|&extent| map.overlay(extent)).collect());
        Ok(())
    }

    /// Every chunk passes this on its way into a file, so this is where durability is enforced.
    pub(super) fn check_new_chunks(
        &self,
        session: SessionId,
        chunks: &[NewChunk],
        room: InlineRoom,
    ) -> Outcome<()> {
        for chunk in chunks {
            let is_whole =
                chunk.inline.as_ref().is_none_or(|blocks| blocks.data.len() == chunk.length as usize);
            if chunk.id.session != session || chunk.length as usize > CHUNK_BYTES_MAX || !is_whole {
                return Err(FileError::Invalid);
            }
            if !self.sessions.may_commit(chunk.id) {
                return Err(FileError::ChunkGone);
            }
        }
        self.check_durable(chunks.iter(), room)
    }

    /// Whether these chunks would all be on two disks once this entry is. On a rack that is nearly full, only
    /// chunk stores can say whether there is room.
    pub(super) fn check_durable<'a>(
        &self,
        chunks: impl Iterator<Item = &'a NewChunk> + Clone,
        room: InlineRoom,
    ) -> Outcome<()> {
        let inline = chunks.clone().filter_map(|chunk| chunk.inline.as_ref());
        let is_durable = |chunk: &NewChunk| match chunk.inline {
            Some(_) => room == InlineRoom::Credit || self.has_room(),
            None => self.catalog.map().is_durable(chunk),
        };
        let fits = room == InlineRoom::Credit || self.catalog.inline().can_take(inline);
        let holds = fits && chunks.into_iter().all(is_durable);
        if holds { Ok(()) } else { Err(FileError::NotDurable) }
    }

    /// `edit` returns the extents that it removed.
    fn edit_extents(&mut self, id: InodeId, edit: impl FnOnce(&mut Extents) -> Vec<Extent>) {
        // A snapshot keeps the file at its first change, and its chunks must stay.
        _ = self.tree.inode_mut(id);
        self.pin_newly_kept();
        let inode = self.tree.inode_mut(id).expect("the caller found the inode");
        let Body::File(file) = &mut inode.body else { return };
        let stored = &mut inode.attributes.stored_bytes;
        self.extents -= file.extents.count() as u64;
        for removed in edit(&mut file.extents) {
            *stored -= u64::from(removed.length);
            file.chunk_bytes -= self.catalog.stop_using(removed.chunk, removed.length);
        }
        self.extents += file.extents.count() as u64;
        self.note_whether_untidy(id);
    }

    pub(super) fn note_whether_untidy(&mut self, id: InodeId) {
        let Ok(Inode { attributes, body: Body::File(file), .. }) = self.tree.inode(id) else { return };
        let stored = attributes.stored_bytes;
        let fragmented = file.extents.count() as u64 > EXTENTS_ALLOWED + stored / BYTES_PER_FURTHER_EXTENT;
        if fragmented || is_wasteful(file.chunk_bytes, stored) {
            self.untidy.insert(id);
        } else {
            self.untidy.remove(&id);
        }
    }
}

/// Fails unless the chunk can be a copy of these extents.
pub(super) fn check_copy(old: &[Extent], chunk: &NewChunk) -> Outcome<()> {
    let is_valid = old.iter().map(|extent| u64::from(extent.length)).sum::<u64>() == u64::from(chunk.length)
        && old.iter().all(|extent| extent.offset <= FILE_BYTES_MAX);
    if is_valid { Ok(()) } else { Err(FileError::Invalid) }
}

/// A rewrite then copies at most twice as many bytes as it frees.
pub fn is_wasteful(chunk_bytes: u64, stored_bytes: u64) -> bool {
    chunk_bytes.saturating_sub(stored_bytes) > WASTED_BYTES_ALLOWED.max(stored_bytes / 2)
}
