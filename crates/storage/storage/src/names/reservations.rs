//! Room that `fallocate` has set aside for files' holes.
//!
//! Chunk stores know nothing of it, and take any chunk that fits. It is kept here, by refusing commits that would use it for other bytes.

use std::ops::Range;

use itertools::Itertools;
use sk_file_tree::{Charge, Extents, Inode, Ranges};
use sk_protocol::storage::{
    CHUNK_BYTES_MAX, COPIES, Change, Commit, CommitMode, FILE_BYTES_MAX, FileError, FileTime, InodeId, Space,
};

use super::{Names, Outcome};

/// One part in this many is set aside besides, for small overwrites. A mapping makes those whenever a page is written back
/// before it is full.
const SLACK_PARTS: u64 = 32;
const SMALL_OVERWRITE_BYTES: u64 = 64 << 10;

impl Names {
    pub(super) fn reserve(
        &mut self,
        id: InodeId,
        range: Range<u64>,
        is_scratch: bool,
        now: FileTime,
    ) -> Outcome<InodeId> {
        self.tree.inode(id)?.file()?;
        if range.end > FILE_BYTES_MAX {
            return Err(FileError::TooLarge);
        }
        let inode = self.tree.inode_mut(id)?;
        inode.reserve(range, is_scratch);
        inode.mark_changed(now);
        Ok(id)
    }

    /// Fails if the change needs room that is reserved for other bytes, or reserves more than is free.
    pub(super) fn check_unreserved_room(&self, change: &Change) -> Outcome<()> {
        let (needed, free) = match *change {
            Change::Reserve { inode, offset, length, is_scratch } => {
                let holes = self.tree.inode(inode)?.unallocated(offset..offset.saturating_add(length));
                let needed = self.as_shared_bytes(holes.bytes_in(0..u64::MAX), is_scratch);
                if needed > self.disks_space().total_bytes {
                    return Err(FileError::NoSpace);
                }
                (with_slack(needed), self.space_besides_reservations().free_bytes)
            }
            Change::Commit(ref commit) if self.has_reservations() => {
                let inode = self.tree.inode(commit.inode)?;
                let (needed, is_scratch) =
                    (unreserved_bytes_of(commit, inode), commit.chunks.iter().all(|it| it.id.is_scratch()));
                let free = match needed <= SMALL_OVERWRITE_BYTES && only_overwrites(change, inode) {
                    true => self.disks_space().free_bytes.saturating_sub(self.reserved_bytes()),
                    false => self.space_besides_reservations().free_bytes,
                };
                (self.as_shared_bytes(needed, is_scratch), free)
            }
            _ => return Ok(()),
        };
        if needed <= free.saturating_sub(self.fragment_bytes()) { Ok(()) } else { Err(FileError::RoomTaken) }
    }

    /// The space that is left for anybody, if any is reserved.
    pub(super) fn unreserved_space(&self) -> Option<Space> {
        self.has_reservations().then(|| self.space_besides_reservations())
    }

    /// The part of that which commits may take.
    pub(super) fn unreserved_bytes(&self) -> Option<u64> {
        self.unreserved_space().map(|space| space.free_bytes.saturating_sub(self.fragment_bytes()))
    }

    /// Each disk's last free bytes may be too few for a chunk, so reservations cannot count on them.
    fn fragment_bytes(&self) -> u64 {
        let disks = self.catalog.records_of_those_up().count();
        (disks * CHUNK_BYTES_MAX / self.copies_on_disks_that_are_up()) as u64
    }

    pub(super) fn has_reservations(&self) -> bool {
        self.usage.total().reserved_bytes > 0
    }

    fn reserved_bytes(&self) -> u64 {
        let Charge { reserved_bytes, reserved_scratch_bytes, .. } = self.usage.total();
        reserved_bytes.saturating_sub(reserved_scratch_bytes)
            + self.as_shared_bytes(reserved_scratch_bytes, true)
    }

    /// A new chunk's last copy is counted on its disk only a while after its commit, so this goes by the chunks too.
    fn space_besides_reservations(&self) -> Space {
        let kept_bytes = with_slack(self.reserved_bytes());
        let (space, chunks) = (self.disks_space(), self.catalog.chunk_bytes());
        let capacity = self.space_with(self.copies_on_disks_that_are_up()).total_bytes;
        let wanted = chunks.shared + self.as_shared_bytes(chunks.scratch, true);
        let free = space.free_bytes.min(capacity.saturating_sub(wanted)).min(self.room_for_all_copies());
        Space { free_bytes: free.saturating_sub(kept_bytes), ..space }
    }

    /// The emptiest failure domain takes one copy of each chunk at most, so the others need room for the rest.
    fn room_for_all_copies(&self) -> u64 {
        let mut places = self.free_bytes_by_domain();
        if places.len() < COPIES {
            places = self.catalog.records_of_those_up().map(|record| record.free_bytes()).sorted().collect();
        }
        let others = places.into_iter().rev().skip(1).fold(0, u64::saturating_add);
        others.checked_div(self.copies_on_disks_that_are_up() as u64 - 1).unwrap_or(u64::MAX)
    }

    /// Space is counted in bytes of shared files, which have more copies than scratch files.
    fn as_shared_bytes(&self, bytes: u64, is_scratch: bool) -> u64 {
        let copies = self.copies_on_disks_that_are_up() as u64;
        let own_copies =
            if is_scratch { copies.min(self.catalog.map().durable_copies() as u64) } else { copies };
        (u128::from(bytes) * u128::from(own_copies)).div_ceil(copies.into()) as u64
    }
}

fn with_slack(bytes: u64) -> u64 {
    bytes.saturating_add(bytes / SLACK_PARTS)
}

/// The bytes of the commit's chunks that neither the reservations which it spends cover, nor their slack.
fn unreserved_bytes_of(commit: &Commit, inode: &Inode) -> u64 {
    let written: Ranges = written_ranges(commit, inode.attributes.size).collect();
    let spent: u64 = written.iter().map(|range| inode.reserved_bytes_in(range)).sum();
    let stored: u64 = commit.chunks.iter().map(|chunk| u64::from(chunk.length)).sum();
    stored.saturating_sub(with_slack(spent))
}

/// Where the commit's extents go in a file of this size.
pub fn written_ranges(commit: &Commit, size: u64) -> impl Iterator<Item = Range<u64>> {
    let base = if matches!(commit.mode, CommitMode::Append | CommitMode::AppendPart) { size } else { 0 };
    commit.extents.iter().map(move |extent| {
        let start = base.saturating_add(extent.offset);
        start..start.saturating_add(extent.length.into())
    })
}

pub fn bytes_in(extents: &Extents, range: Range<u64>) -> u64 {
    extents.within(range).map(|part| u64::from(part.length)).sum()
}

/// Reserved bytes count as there already.
pub fn only_overwrites(change: &Change, inode: &Inode) -> bool {
    let (Change::Commit(commit), Ok(file)) = (change, inode.file()) else { return false };
    let appends = matches!(commit.mode, CommitMode::Append | CommitMode::AppendPart);
    (!appends || inode.attributes.reserved_bytes > 0)
        && written_ranges(commit, inode.attributes.size).zip(&commit.extents).all(|(range, new)| {
            bytes_in(&file.extents, range.clone()) + inode.reserved_bytes_in(range) == u64::from(new.length)
        })
}
