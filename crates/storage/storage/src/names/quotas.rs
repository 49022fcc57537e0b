//! Counts what each user owns, and refuses changes beyond a quota.
//!
//! Steps cannot be refused, since programs have seen them succeed. So clients are told which users are near a limit, and
//! take no more steps for those.

use std::collections::{BTreeMap, BTreeSet};

use sk_protocol::storage::{
    Attributes, Change, Commit, CommitMode, DiskUsage, FileError, FileKind, InodeId, Inventory, Quota, Step,
};

use super::{Names, Outcome};

/// About what a node accepts between two messages from the names group.
const NEAR_BYTES: u64 = 128 << 20;
/// The same for files, unless that is over an eighth of the limit. Being near makes small files slow.
const NEAR_FILES: std::ops::RangeInclusive<u64> = 1000..=20_000;

#[derive(Clone, Debug, PartialEq)]
pub struct Usage(BTreeMap<u32, Owned>);

#[derive(Clone, Copy, Default, Debug, PartialEq)]
struct Owned {
    bytes: u64,
    files: u64,
}

impl Default for Usage {
    fn default() -> Self {
        Self::of(&Default::default())
    }
}

/// Each hard link counts as a file, since its name takes the storage nodes' memory too.
fn files_in(inode: &Attributes) -> u64 {
    if inode.kind == FileKind::Directory { 1 } else { inode.links.max(1).into() }
}

impl Usage {
    pub fn of(tree: &sk_file_tree::Tree) -> Self {
        let mut usage = Self(BTreeMap::new());
        tree.inodes().for_each(|inode| usage.add(&inode.attributes));
        usage
    }

    pub fn add(&mut self, inode: &Attributes) {
        let owned = self.0.entry(inode.uid).or_default();
        *owned = Owned {
            bytes: owned.bytes.saturating_add(inode.stored_bytes),
            files: owned.files + files_in(inode),
        };
    }

    fn remove(&mut self, inode: &Attributes) {
        let owned = self.0.remove(&inode.uid).expect("every inode is counted");
        let files = owned.files - files_in(inode);
        if files > 0 {
            self.0.insert(inode.uid, Owned { bytes: owned.bytes - inode.stored_bytes, files });
        }
    }

    fn get(&self, uid: u32) -> Owned {
        self.0.get(&uid).copied().unwrap_or_default()
    }
}

impl Names {
    /// `change` may make or destroy these inodes, or change their owners, contents or links. None may be given twice.
    pub(super) fn counting<T>(&mut self, ids: &[InodeId], change: impl FnOnce(&mut Self) -> T) -> T {
        let counted = |names: &Self| -> Vec<_> {
            ids.iter().filter_map(|&id| Some(names.tree.inode(id).ok()?.attributes)).collect()
        };
        let before = counted(self);
        let outcome = change(self);
        counted(self).iter().for_each(|after| self.usage.add(after));
        before.iter().for_each(|before| self.usage.remove(before));
        outcome
    }

    /// The inode whose count the step can change. Removing a scratch folder counts its files itself.
    pub(super) fn counted_by(&self, step: &Step) -> Option<InodeId> {
        match &step.change {
            Change::Create { .. } | Change::CreateUnnamed { .. } | Change::MakeScratch { .. } => {
                Some(step.number.unwrap_or(self.tree.next_number()))
            }
            Change::Link { inode, .. } | Change::LinkUnnamed { inode, .. } => Some(*inode),
            Change::Unlink { parent, name } | Change::Rename { new_parent: parent, new_name: name, .. } => {
                self.tree.find(*parent, name).ok()?
            }
            change => Some(change.subject()),
        }
    }

    /// The files below this folder that have several names.
    pub(super) fn linked_files_below(&self, top: InodeId) -> Vec<InodeId> {
        let (mut waiting, mut found) = (vec![top], BTreeSet::new());
        while let Some(id) = waiting.pop() {
            let inode = self.tree.inode(id).expect("every name leads to an inode");
            waiting.extend(inode.directory().into_iter().flat_map(|directory| directory.entries.values()));
            found.extend((files_in(&inode.attributes) > 1).then_some(id));
        }
        Vec::from_iter(found)
    }

    pub(super) fn check_quota(&self, change: &Change) -> Outcome<()> {
        let quota = |uid| self.quotas.get(&uid).copied().unwrap_or_default();
        let may_add_file = |uid| quota(uid).files.is_none_or(|most| self.usage.get(uid).files < most);
        let fits = match change {
            // A job needs its log, even one that is to delete files.
            Change::Create { parent, inode, .. } | Change::CreateUnnamed { parent, inode } => {
                may_add_file(inode.uid) || self.is_among_logs(*parent)
            }
            // A file's first name has been counted with it.
            Change::Link { inode, .. } | Change::LinkUnnamed { inode, .. } => {
                let file = self.tree.inode(*inode).ok().map(|inode| inode.attributes);
                file.is_none_or(|file| file.links == 0 || may_add_file(file.uid))
            }
            Change::Commit(commit) => {
                let uid = self.tree.inode(commit.inode)?.attributes.uid;
                quota(uid)
                    .bytes
                    .is_none_or(|most| self.growth(commit) <= most.saturating_sub(self.usage.get(uid).bytes))
            }
            _ => true,
        };
        if fits { Ok(()) } else { Err(FileError::OverQuota) }
    }

    /// At least as many bytes as the commit adds to what its file stores.
    fn growth(&self, commit: &Commit) -> u64 {
        let overwrites = !matches!(commit.mode, CommitMode::Append | CommitMode::AppendPart);
        let file = self.tree.inode(commit.inode).and_then(|inode| inode.file()).ok().filter(|_| overwrites);
        let added = |(offset, length): (u64, u64)| {
            let replaced =
                file.into_iter().flat_map(|file| file.extents.within(offset..offset.saturating_add(length)));
            length - replaced.map(|part| u64::from(part.length)).sum::<u64>()
        };
        commit.extents.iter().map(|extent| added((extent.offset, extent.length.into()))).sum()
    }

    pub fn users_near_quota(&self) -> Vec<u32> {
        let is_near = |&(&uid, &Quota { bytes, files }): &(&u32, &Quota)| {
            let owned = self.usage.get(uid);
            bytes.is_some_and(|most| owned.bytes + NEAR_BYTES >= most)
                || files.is_some_and(|most| {
                    owned.files + (most / 8).clamp(*NEAR_FILES.start(), *NEAR_FILES.end()) >= most
                })
        };
        self.quotas.iter().filter(is_near).map(|(&uid, _)| uid).collect()
    }

    pub fn inventory(&self) -> Inventory {
        let kept = self.catalog.kept_bytes();
        let uids: BTreeSet<_> =
            self.usage.0.keys().chain(self.quotas.keys()).chain(kept.keys()).copied().collect();
        let describe = |uid| {
            let Owned { bytes, files } = self.usage.get(uid);
            let (kept_bytes, quota) = (kept.get(&uid).copied(), self.quotas.get(&uid).copied());
            DiskUsage {
                uid,
                bytes,
                files,
                kept_bytes: kept_bytes.unwrap_or(0),
                quota: quota.unwrap_or_default(),
            }
        };
        Inventory { snapshots: self.snapshots().into(), users: uids.into_iter().map(describe).collect() }
    }
}
