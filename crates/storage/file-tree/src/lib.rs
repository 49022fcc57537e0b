//! Inodes and their names, as a plain value.
//!
//! The names group replicates one [`Tree`] for the whole rack. A compute node keeps another for each job's `/tmp`,
//! and a part of one for its leases. The same changes, at the same times, give all the same contents.

mod acl;
mod contents;
mod directories;
mod extents;
mod flagged;
mod history;
mod inode;
mod permissions;
mod ranges;
mod saved;
mod sizes;
mod stored;
mod xattrs;

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::Arc;

use imbl::OrdMap;
use sk_protocol::storage::{
    AttributeChanges, Attributes, Change, Changed, FileError, FileKind, FileTime, InodeId, Listing,
    NamesReply, PAGE_ITEMS_MAX, Query, SetTime,
};

pub use crate::acl::check_access;
pub use crate::extents::{Extents, lines_up};
use crate::history::History;
use crate::inode::MODE_BITS;
pub use crate::inode::{Body, Directory, File, FlaggedRanges, Inode};
pub use crate::ranges::Ranges;
pub use crate::saved::SavedInodes;
use crate::sizes::INODE_BYTES;
pub use crate::sizes::{Charge, EXTENT_BYTES};
pub use crate::stored::StoredTree;
pub use crate::xattrs::xattr_bytes;

type Outcome<T> = Result<T, FileError>;

/// Clones share the inodes.
#[derive(Clone)]
pub struct Tree {
    inodes: OrdMap<InodeId, Arc<Inode>>,
    last_inode: InodeId,
    /// Inodes without a name, which somebody may still have open, by the order in which they lost it.
    orphans: BTreeMap<u64, InodeId>,
    orphans_ever: u64,
    /// What names and the targets of links take in memory. A part of a tree does not know.
    text_bytes: u64,
    history: History,
}

impl Default for Tree {
    fn default() -> Self {
        let inodes = directories::first_inodes().map(|inode| (inode.attributes.inode, Arc::new(inode)));
        Self {
            inodes: inodes.collect(),
            last_inode: InodeId::LOGS,
            orphans: BTreeMap::new(),
            orphans_ever: 0,
            text_bytes: 0,
            history: History::default(),
        }
    }
}

impl Tree {
    /// Makes a change to names or attributes, and gives the inode in question. Sizes are left to whoever keeps the
    /// files' contents. A new inode gets `number`, which must have been reserved, or else the next one.
    pub fn change(&mut self, change: Change, number: Option<InodeId>, now: FileTime) -> Outcome<InodeId> {
        if number.is_some_and(|number| self.inodes.contains_key(&number)) {
            return Err(FileError::Invalid);
        }
        let number = number.unwrap_or(self.next_number());
        match change {
            Change::RemoveDirectory { parent, name, victim: Some(victim) }
            | Change::Rename { new_parent: parent, new_name: name, victim: Some(victim), .. }
                if self.find(parent, &name)? != Some(victim)
                    && !self.inode(victim).is_ok_and(|folder| folder.attributes.links == 0) =>
            {
                Err(FileError::InodeGone)
            }
            Change::Create { parent, name, inode } => self.create(parent, name, inode, number, now),
            Change::Link { inode, parent, name } => self.link(inode, parent, name, now),
            Change::Unlink { parent, name } => self.remove_name(parent, &name, false, now),
            Change::RemoveDirectory { parent, name, .. } => self.remove_name(parent, &name, true, now),
            Change::Rename { parent, name, new_parent, new_name, mode, .. } => {
                self.rename((parent, name), (new_parent, new_name), mode, now)
            }
            Change::SetAttributes { inode, changes } => self.set_attributes(inode, changes, now),
            Change::MakeScratch { attempt, uid, gid } => self.make_scratch(attempt, (uid, gid), number, now),
            Change::SetXattr { inode, change } => self.set_xattr(inode, change, now),
            Change::CreateUnnamed { parent, inode } => self.create_unnamed(parent, inode, number, now),
            Change::LinkUnnamed { inode, parent, name } => self.link_unnamed(inode, parent, name, now),
            Change::RemoveScratch(attempt) => self.remove_scratch(attempt, now),
            _ => Err(FileError::Invalid),
        }
    }

    /// Answers a question about names or attributes.
    pub fn query(&self, query: &Query) -> Outcome<NamesReply> {
        Ok(match query {
            Query::Lookup { parent, name } => {
                let id = self.find_any(*parent, name)?.ok_or(FileError::NotFound)?;
                NamesReply::Attributes(self.attributes(id)?)
            }
            Query::Attributes(id) => NamesReply::Attributes(self.attributes(*id)?),
            Query::List { directory, after, limit } => {
                NamesReply::Listing(self.list(*directory, after, *limit)?)
            }
            Query::Xattrs(id) => NamesReply::Xattrs(self.xattrs(*id)?),
            Query::ReadLink(id) => match &self.any_inode(*id)?.body {
                Body::Symlink(target) => NamesReply::Target(target.clone()),
                _ => return Err(FileError::Invalid),
            },
            _ => return Err(FileError::Invalid),
        })
    }

    /// The answer to a change of this inode's, in this [directory](Change::directory).
    pub fn changed(&self, attributes: Attributes, directory: Option<InodeId>) -> Changed {
        Changed { attributes, directory: directory.and_then(|id| Some(self.inode(id).ok()?.attributes)) }
    }

    pub fn next_number(&self) -> InodeId {
        InodeId(self.last_inode.0 + 1)
    }

    /// Numbers that the tree will never give out by itself.
    pub fn reserve_numbers(&mut self, count: u64) -> Range<u64> {
        let first = self.last_inode.0 + 1;
        self.last_inode.0 += count;
        first..first + count
    }

    pub fn inode(&self, id: InodeId) -> Outcome<&Inode> {
        self.inodes.get(&id).map(Arc::as_ref).ok_or(FileError::InodeGone)
    }

    pub fn inode_mut(&mut self, id: InodeId) -> Outcome<&mut Inode> {
        let inode = self.inodes.get_mut(&id).ok_or(FileError::InodeGone)?;
        self.history.keep_inode(inode);
        Ok(Arc::make_mut(inode))
    }

    /// For a copy of part of a tree. The caller may leave out regular files, but must not change their names.
    pub fn insert(&mut self, inode: Inode) {
        self.inodes.insert(inode.attributes.inode, Arc::new(inode));
    }

    /// Like [`Tree::insert`].
    pub fn remove(&mut self, id: InodeId) {
        self.inodes.remove(&id);
    }

    pub fn inodes(&self) -> impl ExactSizeIterator<Item = &Inode> {
        self.inodes.iter().map(|(_, inode)| inode.as_ref())
    }

    pub fn inodes_from(&self, first: InodeId) -> impl Iterator<Item = &Inode> {
        self.inodes.range(first..).map(|(_, inode)| inode.as_ref())
    }

    /// Roughly what a whole tree takes in memory, besides its files' extents. Its encoding takes less.
    pub fn bytes(&self) -> u64 {
        self.inodes.len() as u64 * INODE_BYTES + self.text_bytes + self.history.bytes()
    }

    pub fn orphans_ever(&self) -> u64 {
        self.orphans_ever
    }

    pub fn orphans(&self) -> impl Iterator<Item = (u64, InodeId)> {
        self.orphans.iter().map(|(number, id)| (*number, *id))
    }

    pub fn orphan(&self, number: u64) -> Option<InodeId> {
        self.orphans.get(&number).copied()
    }

    pub fn remove_orphan(&mut self, number: u64) {
        let removed = self.orphans.remove(&number).and_then(|id| self.inodes.remove(&id));
        removed.iter().for_each(|inode| self.history.note_death(inode.attributes.inode));
        self.text_bytes =
            self.text_bytes.saturating_sub(removed.as_ref().map_or(0, |inode| xattr_bytes(&inode.xattrs)));
        if let Some(Body::Symlink(target)) = removed.as_ref().map(|inode| &inode.body) {
            self.text_bytes = self.text_bytes.saturating_sub(target.len() as u64);
        }
    }

    fn set_attributes(&mut self, id: InodeId, changes: AttributeChanges, now: FileTime) -> Outcome<InodeId> {
        let inode = self.inode_mut(id)?;
        inode.mark_changed(now);
        change_attributes(&mut inode.attributes, changes, now);
        Ok(id)
    }

    fn list(&self, id: InodeId, after: &[u8], limit: u32) -> Outcome<Listing> {
        if let Some((_, own)) = id.split_snapshot() {
            return self.list_snapshot(id, own, after, limit);
        }
        let inode = self.inode(id)?;
        let directory = inode.directory()?;
        let mut rest = directory.entries.range::<[u8], _>((Bound::Excluded(after), Bound::Unbounded));
        let entries = (rest.by_ref().take(limit.min(PAGE_ITEMS_MAX) as usize))
            .map(|(name, child)| {
                (
                    name.clone(),
                    *child,
                    self.inodes.get(child).map_or(FileKind::Regular, |it| it.attributes.kind),
                )
            })
            .collect();
        Ok(Listing { directory: inode.attributes, entries, more: rest.next().is_some() })
    }
}

/// Leaves the size and the time of the last change to the caller.
pub fn change_attributes(attributes: &mut Attributes, changes: AttributeChanges, now: FileTime) {
    let time = |time| match time {
        SetTime::Now => now,
        SetTime::To(time) => time,
    };
    attributes.mode = changes.mode.map_or(attributes.mode, |mode| mode & MODE_BITS);
    if changes.clears_set_id {
        attributes.mode = attributes.mode_without_set_id();
    }
    attributes.uid = changes.uid.unwrap_or(attributes.uid);
    attributes.gid = changes.gid.unwrap_or(attributes.gid);
    attributes.accessed = changes.accessed.map_or(attributes.accessed, time);
    attributes.modified = changes.modified.map_or(attributes.modified, time);
    attributes.shown_changed = changes.shown_changed.or(attributes.shown_changed);
}
