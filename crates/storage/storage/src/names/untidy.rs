//! What compaction and defragmentation ask. Long searches go by pages, since no command is applied during a question.

use sk_file_tree::{Extents, lines_up};
use sk_protocol::storage::{Attributes, CHUNK_BYTES_MAX, CheckpointSpec, Extent, InodeId, PAGE_ITEMS_MAX};

use super::Names;
use super::contents::is_wasteful;

/// An extent this long, in a chunk that is used this fully, is not worth rewriting.
const TIDY_EXTENT_BYTES: u32 = 1 << 20;
const TIDY_SHARE: f64 = 0.75;
/// Defragmentation leaves one part in this many of the disks free.
const SPARE_PARTS: u64 = 8;
/// Even on a full rack a file may keep this many, as it may waste up to a block on a local disk.
const DEAD_BYTES_IGNORED: u64 = 4 << 10;

/// What defragmentation does with the bytes that a snapshot or a checkpoint keeps.
#[derive(Clone, Copy, PartialEq)]
pub enum Kept {
    Left,
    Copied,
}

impl Names {
    /// Each with whether it wastes space, rather than only being fragmented.
    pub fn untidy_files(&self) -> impl Iterator<Item = (Attributes, bool)> {
        self.untidy.iter().filter_map(|id| {
            let inode = self.tree.inode(*id).ok()?;
            Some((
                inode.attributes,
                is_wasteful(inode.file().ok()?.chunk_bytes, inode.attributes.stored_bytes),
            ))
        })
    }

    pub fn has_spare_room(&self) -> bool {
        self.storable_bytes() > self.space().total_bytes / SPARE_PARTS
    }

    /// Adds the dead bytes and number of each file in one page that uses less than this share of its chunks. Returns
    /// where the next page begins.
    pub fn find_dead_bytes(
        &self,
        first: InodeId,
        used_share_max: f64,
        found: &mut Vec<(u64, InodeId)>,
    ) -> Option<InodeId> {
        let mut rest = self.tree.inodes_from(first);
        for inode in rest.by_ref().take(PAGE_ITEMS_MAX as usize) {
            let (live, all) =
                (inode.attributes.stored_bytes, inode.file().map_or(0, |file| file.chunk_bytes));
            if all > live + DEAD_BYTES_IGNORED && (live as f64) < all as f64 * used_share_max {
                found.push((all - live, inode.attributes.inode));
            }
        }
        rest.next().map(|inode| inode.attributes.inode)
    }

    /// Visits one page of a file's extents, each with the share of its chunk that is in use. Returns where the next begins.
    pub fn visit_extents(&self, id: InodeId, offset: u64, mut visit: impl FnMut(Extent, f64)) -> Option<u64> {
        let mut rest = self.extents_of(id, Kept::Left)?.within(offset..u64::MAX);
        for extent in
            rest.by_ref().take(PAGE_ITEMS_MAX as usize).filter(|it| !self.catalog.is_pinned(it.chunk))
        {
            visit(extent, self.catalog.used_share(extent.chunk));
        }
        rest.next().map(|extent| extent.offset)
    }

    /// The parts of these extents that the file still has.
    pub fn still_in_use(&self, id: InodeId, old: &[Extent], kept: Kept) -> Vec<Extent> {
        let Some(extents) = self.extents_of(id, kept) else { return Vec::new() };
        old.iter()
            .flat_map(|old| extents.within(old.offset..old.end()).filter(|part| lines_up(part, old)))
            .collect()
    }

    /// The next extents after `offset` that would be better off together in one new chunk.
    pub fn next_to_defragment(&self, id: InodeId, offset: u64, kept: Kept) -> Option<Vec<Extent>> {
        let extents = self.extents_of(id, kept)?;
        let is_well_used = |extent: &Extent| self.catalog.used_share(extent.chunk) >= TIDY_SHARE;
        let mut rest = (extents.ending_after(offset))
            .filter(|extent| extent.length < TIDY_EXTENT_BYTES || !is_well_used(extent))
            .filter(|extent| kept == Kept::Copied || !self.catalog.is_pinned(extent.chunk))
            .peekable();
        while let Some(&first) = rest.peek() {
            let (mut group, mut bytes) = (Vec::new(), 0);
            while group.len() < PAGE_ITEMS_MAX as usize
                && let Some(extent) = rest.next_if(|extent| bytes + extent.length as usize <= CHUNK_BYTES_MAX)
            {
                bytes += extent.length as usize;
                group.push(extent);
            }
            if !is_well_used(&first) || group.iter().any(|extent| extent.chunk != first.chunk) {
                return Some(group);
            }
        }
        None
    }

    /// The recall of the file's lease would.
    pub(super) fn rewrite_would_void_a_checkpoint(&self, id: InodeId) -> bool {
        self.voided_by_rewrite(id).next().is_some()
    }

    fn voided_by_rewrite(&self, id: InodeId) -> impl Iterator<Item = &CheckpointSpec> {
        let concerned = self.checkpoints.guarding(id).into_iter().chain(self.checkpoints.locking(id));
        concerned.filter(move |_| self.leases.is_leased(id)).map(|found| &found.saved.spec)
    }

    /// Absent if the file must not be rewritten. Copying what a snapshot keeps takes more room, and no job's only copy is given up.
    fn extents_of(&self, id: InodeId, kept: Kept) -> Option<&Extents> {
        let inode = self.tree.inode(id).ok()?;
        let must_stay = match kept {
            Kept::Left => self.rewrite_would_void_a_checkpoint(id) || self.tree.is_in_a_snapshot(inode),
            Kept::Copied => self.voided_by_rewrite(id).any(|spec| spec.is_only_copy),
        };
        Some(&inode.file().ok().filter(|_| !must_stay)?.extents)
    }

    pub fn extent_count(&self, id: InodeId) -> usize {
        self.tree.inode(id).and_then(|inode| inode.file()).map_or(0, |file| file.extents.count())
    }
}
