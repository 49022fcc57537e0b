//! Applies this node's own steps to the inodes that are delegated to it.

use std::collections::BTreeSet;

use sk_file_tree::Body;
use sk_protocol::storage::{
    Attributes, Change, Changed, ChunkLocation, Commit, CommitMode, FileKind, Identity, InodeId, LeaseMode,
    Name, Step,
};

use super::{Cache, Lease, Result, entry_bytes};

/// A file forgets the chunks that have been overwritten each time that it has this many more.
const CHUNKS_BETWEEN_PRUNINGS: usize = 32;

/// What a file stores after an overwrite, if that follows from its attributes alone: each extent must lie beyond the file's
/// end, or the file must have no holes.
fn stored_bytes_after(commit: &Commit, file: &Attributes) -> Option<u64> {
    let (mut size, mut stored) = (file.size, file.stored_bytes);
    for extent in &commit.extents {
        if extent.offset < size && stored < size {
            return None;
        }
        let end = extent.offset.saturating_add(extent.length.into());
        stored += end.saturating_sub(size.max(extent.offset));
        size = size.max(end);
    }
    Some(stored)
}

impl Cache {
    /// Whether the attributes after a change to delegated inodes can be told here. A file may be delegated without its extents.
    pub fn knows_enough_for(&self, change: &Change) -> bool {
        let is_append = matches!(change, Change::Commit(Commit { mode: CommitMode::Append, .. }));
        !change.writes_data()
            || is_append
            || self.has_contents(change.subject())
            || self.stored_bytes_without_extents(change).is_some()
    }

    fn stored_bytes_without_extents(&self, change: &Change) -> Option<u64> {
        let Change::Commit(commit @ Commit { mode: CommitMode::Overwrite, .. }) = change else { return None };
        stored_bytes_after(
            commit,
            &self.attributes(commit.inode).filter(|_| !self.has_contents(commit.inode))?,
        )
    }

    /// All that it touches must be delegated.
    pub fn check_permission(&self, change: &Change, user: Option<&Identity>) -> Result<()> {
        user.map_or(Ok(()), |user| self.tree.check_permission(change, user))
    }

    /// All that it touches must be delegated. Also gives the inode that it leaves without a name, if any.
    pub fn apply(&mut self, step: &Step) -> Result<(Changed, Option<InodeId>)> {
        let touched = step.change.touched(|parent, name| self.find(parent, name).flatten());
        let orphans = self.tree.orphans_ever();
        let bytes_before = self.bytes_of_names_in(&step.change);
        let stored_bytes = self.stored_bytes_without_extents(&step.change);
        let id = self.tree.change_with_contents(step.change.clone(), step.number, step.at)?;
        if let Some(bytes) = stored_bytes {
            self.tree.inode_mut(id)?.attributes.stored_bytes = bytes;
        }
        self.entry_bytes = self.entry_bytes + self.bytes_of_names_in(&step.change) - bytes_before;
        let changed = self.tree.changed(self.tree.inode(id)?.attributes, step.change.directory());
        self.uses += 1;
        let directories = match step.change {
            Change::Unlink { parent, .. } | Change::RemoveDirectory { parent, .. } => vec![parent],
            Change::Rename { parent, new_parent, .. } => vec![parent, new_parent],
            _ => Vec::new(),
        };
        for &directory in &directories {
            let departed = touched.iter().copied().filter(|inode| !directories.contains(inode)).collect();
            self.leases.entry(directory).and_modify(|lease| lease.departed = departed);
        }
        for inode in touched {
            self.leases.entry(inode).and_modify(|lease| lease.last_use = self.uses);
        }
        match &step.change {
            Change::Create { parent, name, .. } => {
                let lease = Lease::new(LeaseMode::Exclusive, self.uses);
                self.leases.insert(
                    id,
                    Lease {
                        has_contents: true,
                        is_visited: changed.attributes.kind != FileKind::Directory,
                        ..lease
                    },
                );
                self.follow_name(*parent, name);
            }
            Change::Unlink { parent, name } | Change::RemoveDirectory { parent, name, .. } => {
                self.follow_name(*parent, name)
            }
            Change::Rename { parent, name, new_parent, new_name, .. } => {
                self.follow_name(*parent, name);
                self.follow_name(*new_parent, new_name);
            }
            Change::Commit(commit) => {
                let chunks = &mut self.leases.get_mut(&id).expect("it is delegated").chunks;
                for new in &commit.chunks {
                    let holders = new.receipts.iter().map(|receipt| receipt.disk).collect();
                    chunks.push(ChunkLocation { id: new.id, length: new.length, holders });
                }
                chunks.sort_by_key(|chunk| chunk.id);
                if commit.mode == CommitMode::Overwrite
                    && chunks.len().is_multiple_of(CHUNKS_BETWEEN_PRUNINGS)
                {
                    let used: BTreeSet<_> = self
                        .tree
                        .inode(id)?
                        .file()?
                        .extents
                        .ending_after(0)
                        .map(|extent| extent.chunk)
                        .collect();
                    chunks.retain(|chunk| used.contains(&chunk.id));
                }
            }
            _ => {}
        }
        let orphan = self.tree.orphan(orphans);
        if let Some(kept) = orphan.and_then(|orphan| self.tree.inode(orphan).ok()).cloned() {
            // Whether it lives on is for the names group to decide.
            self.tree.remove_orphan(orphans);
            self.tree.insert(kept);
        }
        Ok((changed, orphan))
    }

    /// Takes back a delegated file's last step, which has appended its newest chunk.
    pub fn undo_append(&mut self, before: Attributes) {
        let inode = self.tree.inode_mut(before.inode).expect("it is delegated");
        inode.attributes = before;
        let Body::File(file) = &mut inode.body else { unreachable!("only files are appended to") };
        for removed in file.extents.cut(before.size..u64::MAX) {
            self.leases
                .entry(before.inode)
                .and_modify(|lease| lease.chunks.retain(|chunk| chunk.id != removed.chunk));
        }
    }

    /// For a step that has been saved. Its chunk may have been stored only after it was taken.
    pub fn note_holders(&mut self, change: &Change) {
        for new in change.new_chunks() {
            if let Some(lease) = self.leases.get_mut(&change.subject())
                && let Ok(index) = lease.chunks.binary_search_by_key(&new.id, |chunk| chunk.id)
            {
                lease.chunks[index].holders = new.receipts.iter().map(|receipt| receipt.disk).collect();
            }
        }
    }

    fn bytes_of_names_in(&self, change: &Change) -> usize {
        let bytes = |parent: &InodeId, name: &Name| {
            self.tree.find(*parent, name).ok().flatten().map_or(0, |_| entry_bytes(name))
        };
        match change {
            Change::Create { parent, name, .. }
            | Change::Link { parent, name, .. }
            | Change::Unlink { parent, name }
            | Change::RemoveDirectory { parent, name, .. } => bytes(parent, name),
            Change::Rename { parent, name, new_parent, new_name, .. } => {
                bytes(parent, name) + bytes(new_parent, new_name)
            }
            _ => 0,
        }
    }

    /// After a change to this name of a delegated directory.
    fn follow_name(&mut self, parent: InodeId, name: &Name) {
        if let Some(&before) = self.names.get(&parent).and_then(|names| names.get(name)) {
            self.set_place(before, None);
        }
        if let Ok(Some(child)) = self.tree.find(parent, name) {
            self.set_place(child, Some((parent, name.clone())));
        }
    }
}
