//! Moves bytes to a new chunk for a file and its snapshots at once, so that the old chunk can be freed.

use std::sync::Arc;

use sk_file_tree::{Body, Inode};
use sk_protocol::storage::{Extent, InodeId, NewChunk, SessionId};

use super::contents::check_copy;
use super::credit::InlineRoom;
use super::{Names, Outcome};

impl Names {
    /// Counts the snapshots that were taken or deleted. It is absent while relocation must wait.
    pub fn settled_snapshot_changes(&self) -> Option<u64> {
        (self.has_version_14() && !self.tree.needs_pruning()).then_some(self.snapshots.changes)
    }

    /// In its present version, or an older one.
    pub fn is_shown_by_a_snapshot(&self, id: InodeId) -> bool {
        self.tree.inode(id).is_ok_and(|inode| self.tree.is_in_a_snapshot(inode))
            || self.tree.versions(id).nth(1).is_some()
    }

    /// A file's present value and then its old ones, unless it cannot be rewritten just now.
    pub fn versions_to_relocate(&self, id: InodeId) -> Option<Vec<Arc<Inode>>> {
        self.tree.inode(id).ok().filter(|_| !self.rewrite_would_void_a_checkpoint(id))?;
        Some(self.tree.versions(id).cloned().collect())
    }

    pub(super) fn relocate(
        &mut self,
        session: SessionId,
        id: InodeId,
        old: &[Extent],
        chunk: NewChunk,
    ) -> Outcome<InodeId> {
        self.tree.inode(id)?.file()?;
        check_copy(old, &chunk)?;
        self.check_new_chunks(session, std::slice::from_ref(&chunk), InlineRoom::IfFree)?;
        self.sessions.get_mut(session)?.settle_chunk(chunk.id.sequence);
        self.pin_newly_kept();
        let catalog = &mut self.catalog;
        catalog.insert(&chunk, 0);
        self.tree.edit_versions(id, |Inode { attributes, body, .. }, is_old| {
            let Body::File(file) = body else { return };
            let (mut chunk_offset, mut is_used) = (0, false);
            for from in old {
                for length in file.extents.relocate(from, &Extent { chunk: chunk.id, chunk_offset, ..*from })
                {
                    if is_old {
                        catalog.add_pin(chunk.id, attributes.uid);
                        catalog.remove_pin(from.chunk);
                    } else {
                        catalog.use_again(chunk.id, length);
                        file.chunk_bytes -= catalog.stop_using(from.chunk, length);
                        is_used = true;
                    }
                }
                chunk_offset += from.length;
            }
            file.chunk_bytes += if is_used { chunk.length.into() } else { 0 };
        });
        // This drops the new chunk if it took over nothing.
        catalog.stop_using(chunk.id, 0);
        self.note_whether_untidy(id);
        Ok(id)
    }
}
