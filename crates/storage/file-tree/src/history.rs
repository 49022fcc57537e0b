//! Snapshots of the users' files, by copy on write.
//!
//! Taking one copies nothing. The first change to an inode or to a name afterwards keeps its old value, marked with the newest
//! snapshot's number. A snapshot shows the first old value whose mark is not below its own number, or else the present one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use sk_protocol::storage::{Attributes, FileError, InodeId, Listing, Name, PAGE_ITEMS_MAX, SnapshotNumber};

use crate::sizes::{INODE_BYTES, entry_bytes, saved_bytes};
use crate::{Body, Directory, Inode, Outcome, Tree, xattr_bytes};

const MARK_BYTES: u64 = 32;
/// How many old values one step of pruning looks at.
const PRUNED_AT_ONCE: usize = 2048;

#[derive(Clone, Default)]
pub struct History {
    pub snapshots: BTreeSet<SnapshotNumber>,
    pub last: SnapshotNumber,
    /// The newest snapshot when each inode was made or last changed. No snapshot up to that one shows its present value.
    pub changed_after: OrdMap<InodeId, SnapshotNumber>,
    /// Each with what `changed_after` was for it. Directories are kept without their entries.
    pub inodes: OrdMap<(InodeId, SnapshotNumber), (SnapshotNumber, Arc<Inode>)>,
    pub names: OrdMap<(InodeId, Name, SnapshotNumber), Option<InodeId>>,
    pub pruning: Option<Pruning>,
    /// What the old values take in memory.
    pub bytes: u64,
    /// Scratch files and logs, which no snapshot has.
    pub private: OrdSet<InodeId>,
    /// See [`Tree::take_newly_kept`].
    pub newly_kept: Vec<Arc<Inode>>,
}

/// Where the search goes on for old values that no snapshot shows.
#[derive(Clone, Serialize, Deserialize)]
pub enum Pruning {
    Inodes(InodeId, SnapshotNumber),
    Names(InodeId, Name, SnapshotNumber),
    Marks(InodeId),
}

impl History {
    fn has_snapshot_between(&self, after: SnapshotNumber, until: SnapshotNumber) -> bool {
        self.snapshots.range(..=until).next_back().is_some_and(|&found| found > after)
    }

    /// The newest snapshot, if it shows the inode's present value.
    fn showing(&self, inode: &Inode) -> Option<SnapshotNumber> {
        let (id, newest) = (inode.attributes.inode, *self.snapshots.last()?);
        let is_older = self.changed_after.get(&id).is_none_or(|&mark| mark < newest);
        (is_older && inode.attributes.links > 0 && !self.is_private(id)).then_some(newest)
    }

    fn is_private(&self, id: InodeId) -> bool {
        matches!(id, InodeId::ROOT | InodeId::SCRATCH | InodeId::LOGS) || self.private.contains(&id)
    }

    /// Call it before the inode changes.
    pub fn keep_inode(&mut self, inode: &Arc<Inode>) {
        let Some(newest) = self.showing(inode) else { return };
        let old = match inode.body {
            Body::Directory(_) => {
                let body = Body::Directory(Directory { entries: BTreeMap::new() });
                Arc::new(Inode { attributes: inode.attributes, body, xattrs: inode.xattrs.clone() })
            }
            _ => inode.clone(),
        };
        let after = self.changed_after.insert(inode.attributes.inode, newest).unwrap_or_default();
        self.add_inode(after, newest, old);
    }

    pub fn add_inode(&mut self, after: SnapshotNumber, until: SnapshotNumber, old: Arc<Inode>) {
        self.bytes += saved_bytes(&old);
        self.newly_kept.push(old.clone());
        self.inodes.insert((old.attributes.inode, until), (after, old));
    }

    /// Call it when a name has changed, and after its directory has been kept.
    pub fn keep_name(&mut self, parent: InodeId, name: &[u8], old: Option<InodeId>, new: Option<InodeId>) {
        let Some(&newest) = self.snapshots.last().filter(|&&newest| self.old_inode(parent, newest).is_some())
        else {
            return;
        };
        let key = |until| (parent, Name::from(name), until);
        match self.names.range(key(newest)..=key(SnapshotNumber::MAX)).next_back() {
            None => {
                self.bytes += entry_bytes(name);
                self.names.insert(key(newest), old);
            }
            // Or else every temporary file would leave a trace.
            Some((&(.., until), &kept)) if kept == new => {
                self.bytes -= entry_bytes(name);
                self.names.remove(&key(until));
            }
            Some(_) => {}
        }
    }

    /// Call it before an inode gets its first name.
    pub fn note_birth(&mut self, id: InodeId, parent: InodeId) {
        if self.is_private(parent) {
            self.private.insert(id);
        } else if let Some(&newest) = self.snapshots.last() {
            self.changed_after.insert(id, newest);
        }
    }

    pub fn note_death(&mut self, id: InodeId) {
        self.private.remove(&id);
        self.changed_after.remove(&id);
    }

    pub fn bytes(&self) -> u64 {
        self.bytes + self.changed_after.len() as u64 * MARK_BYTES
    }

    fn old_inode(&self, id: InodeId, number: SnapshotNumber) -> Option<&Inode> {
        self.inodes.range((id, number)..=(id, SnapshotNumber::MAX)).next().map(|(_, (_, old))| &**old)
    }
}

impl Tree {
    pub fn take_snapshot(&mut self) -> SnapshotNumber {
        self.history.last.0 += 1;
        self.history.snapshots.insert(self.history.last);
        self.history.last
    }

    /// Whether the numbers of inodes have room for so many more snapshots.
    pub fn has_numbers_for(&self, snapshots: usize) -> bool {
        self.history.last.0 as usize + snapshots <= SnapshotNumber::MAX.0 as usize
    }

    /// Its old values stay until they are [pruned](Self::prune).
    pub fn delete_snapshot(&mut self, number: SnapshotNumber) {
        self.history.snapshots.remove(&number);
        self.history.pruning = Some(Pruning::Inodes(InodeId(0), SnapshotNumber(0)));
    }

    /// The old values since the last call. Their chunks must stay until [`Self::prune`] gives them back.
    pub fn take_newly_kept(&mut self) -> Vec<Arc<Inode>> {
        std::mem::take(&mut self.history.newly_kept)
    }

    /// Whether a change to the inode would have its present value kept.
    pub fn is_in_a_snapshot(&self, inode: &Inode) -> bool {
        self.history.showing(inode).is_some()
    }

    /// What the next change to the inode would add to [`Self::bytes`] by keeping its present value.
    pub fn bytes_to_keep(&self, id: InodeId) -> u64 {
        match self.inode(id) {
            Ok(inode) if self.is_in_a_snapshot(inode) && inode.is_directory() => {
                INODE_BYTES + xattr_bytes(&inode.xattrs)
            }
            Ok(inode) if self.is_in_a_snapshot(inode) => saved_bytes(inode),
            _ => 0,
        }
    }

    /// An inode's present value, and all its old ones.
    pub fn versions(&self, id: InodeId) -> impl Iterator<Item = &Arc<Inode>> {
        let old = self.history.inodes.range((id, SnapshotNumber(0))..=(id, SnapshotNumber::MAX));
        self.inodes.get(&id).into_iter().chain(old.map(|(_, (_, old))| old))
    }

    /// Edits all [versions](Self::versions) in place, and tells `edit` which are old. It must change no contents, and no count of extents.
    pub fn edit_versions(&mut self, id: InodeId, mut edit: impl FnMut(&mut Inode, bool)) {
        self.inodes.get_mut(&id).into_iter().for_each(|present| edit(Arc::make_mut(present), false));
        let old = &mut self.history.inodes;
        let keys: Vec<_> =
            old.range((id, SnapshotNumber(0))..=(id, SnapshotNumber::MAX)).map(|(key, _)| *key).collect();
        keys.iter().for_each(|key| edit(Arc::make_mut(&mut old[key].1), true));
    }

    pub fn needs_pruning(&self) -> bool {
        self.history.pruning.is_some()
    }

    /// Drops some of the old values that no snapshot shows, and gives the inodes among them.
    pub fn prune(&mut self) -> Vec<Arc<Inode>> {
        let (history, mut dropped) = (&mut self.history, Vec::new());
        let before = history.clone();
        history.pruning = match before.pruning.clone() {
            None => None,
            Some(Pruning::Inodes(id, until)) => {
                let mut rest = before.inodes.range((id, until)..);
                for (key, (after, old)) in rest.by_ref().take(PRUNED_AT_ONCE) {
                    if !before.has_snapshot_between(*after, key.1) {
                        history.inodes.remove(key);
                        history.bytes -= saved_bytes(old);
                        dropped.push(old.clone());
                    }
                }
                let names = Pruning::Names(InodeId(0), Name::new(), SnapshotNumber(0));
                Some(rest.next().map_or(names, |(&(id, until), _)| Pruning::Inodes(id, until)))
            }
            Some(Pruning::Names(parent, name, until)) => {
                let mut rest = before.names.range((parent, name, until)..).map(|(key, _)| key);
                for key in rest.by_ref().take(PRUNED_AT_ONCE) {
                    let first = (key.0, key.1.clone(), SnapshotNumber(0));
                    let earlier = before.names.range(first..key.clone()).next_back();
                    if !before
                        .has_snapshot_between(earlier.map_or(SnapshotNumber(0), |(key, _)| key.2), key.2)
                    {
                        history.names.remove(key);
                        history.bytes -= entry_bytes(&key.1);
                    }
                }
                let next = rest.next().cloned();
                Some(next.map_or(Pruning::Marks(InodeId(0)), |(parent, name, until)| {
                    Pruning::Names(parent, name, until)
                }))
            }
            Some(Pruning::Marks(id)) => {
                let mut rest = before.changed_after.range(id..);
                for (id, &mark) in rest.by_ref().take(PRUNED_AT_ONCE) {
                    if !before.has_snapshot_between(SnapshotNumber(0), mark) {
                        history.changed_after.remove(id);
                    }
                }
                rest.next().map(|(&id, _)| Pruning::Marks(id))
            }
        };
        dropped
    }

    /// An inode of the tree or of a snapshot. In a snapshot, use neither its attributes nor its entries as they are.
    pub fn any_inode(&self, id: InodeId) -> Outcome<&Inode> {
        match id.split_snapshot() {
            None => self.inode(id),
            Some((number, _)) if !self.history.snapshots.contains(&number) => Err(FileError::InodeGone),
            Some((number, own)) => self.history.old_inode(own, number).map_or_else(|| self.inode(own), Ok),
        }
    }

    /// Of an inode of the tree or of a snapshot.
    pub fn attributes(&self, id: InodeId) -> Outcome<Attributes> {
        let found = self.any_inode(id)?;
        let parent = match id.split_snapshot() {
            Some((_, InodeId::FILES)) => InodeId::SNAPSHOTS,
            Some((number, _)) if found.is_directory() => found.attributes.parent.in_snapshot(number),
            _ => found.attributes.parent,
        };
        Ok(Attributes { inode: id, parent, ..found.attributes })
    }

    /// Like [`Self::find`], in the tree or in a snapshot.
    pub(crate) fn find_any(&self, parent: InodeId, name: &[u8]) -> Outcome<Option<InodeId>> {
        let Some((number, own)) = parent.split_snapshot() else { return self.find(parent, name) };
        self.any_inode(parent)?.directory()?;
        let old = self
            .history
            .names
            .range((own, name.into(), number)..=(own, name.into(), SnapshotNumber::MAX))
            .next();
        let found = old.map_or_else(|| self.find(own, name).ok().flatten(), |(_, &child)| child);
        Ok(found.map(|child| child.in_snapshot(number)))
    }

    pub(crate) fn list_snapshot(
        &self,
        id: InodeId,
        own: InodeId,
        after: &[u8],
        limit: u32,
    ) -> Outcome<Listing> {
        self.any_inode(id)?.directory()?;
        let directory = self.inode(own).and_then(Inode::directory).ok();
        let present =
            directory.into_iter().flat_map(|it| it.entries.range::<[u8], _>((Excluded(after), Unbounded)));
        let changed =
            self.history.names.range((Excluded((own, after.into(), SnapshotNumber::MAX)), Unbounded));
        let changed = changed.map_while(|((parent, name, _), _)| (*parent == own).then_some(name));
        let names = itertools::merge(present.map(|(name, _)| name), changed);
        let mut rest = itertools::Itertools::dedup(names).filter_map(|name| {
            let child = self.find_any(id, name).ok()??;
            Some((name.clone(), child, self.any_inode(child).ok()?.attributes.kind))
        });
        let entries = rest.by_ref().take(limit.min(PAGE_ITEMS_MAX) as usize).collect();
        Ok(Listing { directory: self.attributes(id)?, entries, more: rest.next().is_some() })
    }

    /// For a tree that has just been loaded.
    pub(crate) fn find_private_inodes(&mut self) {
        let mut waiting = vec![InodeId::SCRATCH, InodeId::LOGS];
        while let Some(id) = waiting.pop() {
            let Some(Body::Directory(directory)) = self.inodes.get(&id).map(|inode| &inode.body) else {
                continue;
            };
            waiting.extend(
                directory.entries.values().filter(|&&child| self.history.private.insert(child).is_none()),
            );
        }
    }
}
