//! Counts what each user owns, and refuses changes beyond a quota.
//!
//! Steps cannot be refused, since programs have seen them succeed. So clients are told which users are near a limit, and
//! take no more steps for those.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use imbl::OrdSet;
use sk_file_tree::{Charge, Extents, Inode, xattr_bytes};
use sk_protocol::storage::{
    Change, CheckpointId, CommitMode, DiskUsage, FileError, InodeId, Inventory, PAGE_ITEMS_MAX, Quota, Step,
};

use super::foreign_links::ForeignLink;
use super::reservations::{bytes_in, only_overwrites, written_ranges};
use super::{Names, Outcome};

/// About what a node accepts between two messages from the names group.
const NEAR_BYTES: u64 = 128 << 20;
/// The same for files, unless that is over an eighth of the limit. Being near makes small files slow.
const NEAR_FILES: std::ops::RangeInclusive<u64> = 1000..=20_000;
/// Overwriting must work at a limit too, though it splits extents. Once those have taken a user this far beyond the limit,
/// it waits until the leader has joined them again.
const OVERDRAFT_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug, PartialEq)]
pub struct Usage {
    by_user: BTreeMap<u32, Charge>,
    total: Charge,
    /// The files that have a name, and a [mark](Change::MarkLost) of lost stores.
    marked: OrdSet<InodeId>,
}

impl Default for Usage {
    fn default() -> Self {
        Self::of(&Default::default())
    }
}

impl Usage {
    pub fn of(tree: &sk_file_tree::Tree) -> Self {
        let mut usage = Self { by_user: BTreeMap::new(), total: Charge::default(), marked: OrdSet::new() };
        tree.inodes().for_each(|inode| usage.add(inode));
        usage
    }

    pub fn add(&mut self, inode: &Inode) {
        let uid = inode.attributes.uid;
        self.set(uid, self.get(uid).plus(Charge::of(inode)));
        self.note_marks(inode.attributes.inode, Some(inode));
    }

    fn note_marks(&mut self, id: InodeId, inode: Option<&Inode>) {
        let flagged = inode.filter(|inode| inode.attributes.links > 0).and_then(Inode::flagged);
        if flagged.is_some_and(|flagged| flagged.lost.count() > 0) {
            self.marked.insert(id);
        } else if self.marked.contains(&id) {
            self.marked.remove(&id);
        }
    }

    pub fn files_with_lost_stores(&self) -> &OrdSet<InodeId> {
        &self.marked
    }

    fn set(&mut self, uid: u32, charge: Charge) {
        let old = self.by_user.remove(&uid).unwrap_or_default();
        self.by_user.extend((charge.files > 0).then_some((uid, charge)));
        self.total = self.total.minus(old).plus(self.get(uid));
    }

    fn get(&self, uid: u32) -> Charge {
        self.by_user.get(&uid).copied().unwrap_or_default()
    }

    pub fn total(&self) -> Charge {
        self.total
    }
}

impl Names {
    /// `change` may make or destroy these inodes, or change their owners, contents or links. None may be given twice.
    pub(super) fn counting<T>(&mut self, ids: &[InodeId], change: impl FnOnce(&mut Self) -> T) -> T {
        let counted = |names: &Self| -> Vec<_> {
            let charge = |&id| {
                let inode = names.tree.inode(id).ok()?;
                let whole = Charge::of(inode);
                Some((
                    inode.attributes.uid,
                    Charge { files: whole.files.saturating_sub(names.foreign_links.to(id)).max(1), ..whole },
                ))
            };
            ids.iter().filter_map(charge).collect()
        };
        let before = counted(self);
        let outcome = change(self);
        counted(self).into_iter().for_each(|(uid, new)| self.usage.set(uid, self.usage.get(uid).plus(new)));
        before.into_iter().for_each(|(uid, old)| self.usage.set(uid, self.usage.get(uid).minus(old)));
        ids.iter().for_each(|&id| self.usage.note_marks(id, self.tree.inode(id).ok()));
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
            found.extend((Charge::of(inode).files > 1).then_some(id));
        }
        Vec::from_iter(found)
    }

    pub(super) fn as_foreign_link(&self, change: &Change, maker: u32) -> Option<ForeignLink> {
        let Change::Link { inode, parent, name } = change else { return None };
        (self.has_version_14() && self.tree.inode(*inode).ok()?.attributes.uid != maker)
            .then(|| ((*parent, name.clone()), *inode, maker))
    }

    pub(super) fn add_foreign_link(&mut self, link: ForeignLink) {
        self.counting(&[link.1], |names| names.foreign_links.insert(link));
    }

    fn charge_to(&self, uid: u32) -> Charge {
        let own = self.usage.get(uid);
        if !self.has_version_14() {
            return Charge { record_bytes: 0, ..own };
        }
        Charge { files: own.files + self.foreign_links.made_by(uid), ..own }.plus(self.in_suspended_jobs(uid))
    }

    /// Their `/tmp` has left the tree, but for the files that they have open.
    fn in_suspended_jobs(&self, uid: u32) -> Charge {
        let is_gone = |top: &InodeId| !self.tree.inode(*top).is_ok_and(|folder| folder.attributes.links > 0);
        let all = self.checkpoints.iter().map(|found| &found.saved);
        all.filter(|saved| saved.spec.is_only_copy && saved.tops.iter().all(is_gone)).fold(
            Charge::default(),
            |sum, saved| {
                let open = saved
                    .spec
                    .in_tmp
                    .iter()
                    .flat_map(|&id| self.tree.inode(id))
                    .filter(|it| it.attributes.uid == uid);
                sum.plus(open.map(Charge::of).fold(saved.inodes.charge_to(uid), Charge::minus))
            },
        )
    }

    pub(super) fn check_quota(&self, change: &Change, foreign_link: Option<&ForeignLink>) -> Outcome<()> {
        let quota = |uid| self.quotas.get(&uid).copied().unwrap_or_default();
        let may_add_file = |uid| quota(uid).files.is_none_or(|most| self.charge_to(uid).files < most);
        let may_grow = |uid| {
            quota(uid).bytes.is_none_or(|most| {
                self.growth(change).unwrap_or(0) <= most.saturating_sub(self.charge_to(uid).bytes())
            })
        };
        let fits = match change {
            // A job needs its log, even one that is to delete files.
            Change::Create { parent, inode, .. } | Change::CreateUnnamed { parent, inode } => {
                (may_add_file(inode.uid) && may_grow(inode.uid)) || self.is_among_logs(*parent)
            }
            // A file's first name has been counted with it.
            Change::Link { inode, .. } | Change::LinkUnnamed { inode, .. } => {
                let file = self.tree.inode(*inode).ok().map(|inode| inode.attributes);
                file.is_none_or(|file| {
                    file.links == 0 || may_add_file(foreign_link.map_or(file.uid, |&(.., maker)| maker))
                })
            }
            Change::Commit(_)
            | Change::Punch { .. }
            | Change::Reserve { .. }
            | Change::Zero { .. }
            | Change::SetXattr { .. } => {
                let inode = self.tree.inode(change.subject())?;
                let uid = inode.attributes.uid;
                may_grow(uid)
                    || (self.has_revised_rules() && only_overwrites(change, inode) && !self.is_overdrawn(uid))
            }
            _ => true,
        };
        if fits { Ok(()) } else { Err(FileError::OverQuota) }
    }

    /// At least as many bytes as the change adds to an inode's [`Charge`].
    fn growth(&self, change: &Change) -> Option<u64> {
        let inode = self.tree.inode(change.subject()).ok()?;
        let (none, mut data, mut text) =
            (Extents::default(), inode.attributes.allocated_bytes(), xattr_bytes(&inode.xattrs));
        let extents = inode.file().map_or(&none, |file| &file.extents);
        let mut count = extents.count() as u64 + inode.flagged_count();
        let splits = |range: &Range<u64>| {
            let sets = inode.flagged().into_iter().flat_map(|flagged| [&flagged.reserved, &flagged.lost]);
            sets.map(|set| set.growth_by_cut(range.clone()).max(0) as u64).sum::<u64>()
        };
        match change {
            Change::Commit(commit) => {
                let met = if matches!(commit.mode, CommitMode::Append | CommitMode::AppendPart) {
                    &none
                } else {
                    extents
                };
                for new in &commit.extents {
                    let range = new.offset..new.offset.saturating_add(new.length.into());
                    data += u64::from(new.length) - bytes_in(met, range.clone());
                    count += 1u64.saturating_add_signed(met.growth_by_cut(range));
                }
                for range in written_ranges(commit, inode.attributes.size) {
                    data = data.saturating_sub(inode.reserved_bytes_in(range.clone()));
                    count += splits(&range);
                }
                if !self.has_version_14() {
                    return Some(data - inode.attributes.stored_bytes);
                }
            }
            _ if !self.has_version_14() => return None,
            Change::Punch { offset, length, .. } => {
                let range = *offset..offset.saturating_add(*length);
                data -= bytes_in(extents, range.clone()) + inode.reserved_bytes_in(range.clone());
                count = (count + splits(&range)).saturating_add_signed(extents.growth_by_cut(range));
            }
            Change::Reserve { offset, length, .. } => {
                let holes = inode.unallocated(*offset..offset.saturating_add(*length));
                data = data.saturating_add(holes.bytes_in(0..u64::MAX));
                count += holes.count() as u64;
            }
            Change::Zero { offset, length, .. } => {
                let range = *offset..offset.saturating_add(*length);
                data = data.saturating_add(inode.unallocated(range.clone()).bytes_in(0..u64::MAX));
                count = (count + splits(&range) + 1).saturating_add_signed(extents.growth_by_cut(range));
            }
            Change::SetXattr { change, .. } => {
                let mut xattrs = inode.xattrs.clone();
                xattrs.insert(change.name.clone(), change.value.clone()?);
                text = xattr_bytes(&xattrs);
            }
            Change::Create { parent, inode: new, .. } | Change::CreateUnnamed { parent, inode: new } => {
                let inherited = self.tree.inherit(*parent, &mut new.clone()).ok()?;
                return Some(
                    Charge::of_parts(0, 0, xattr_bytes(&inherited) + new.target.len() as u64).bytes(),
                );
            }
            _ => return None,
        }
        Charge::of_parts(data, count, text).bytes().checked_sub(Charge::of(inode).bytes())
    }

    /// See [`OVERDRAFT_BYTES`].
    pub fn is_overdrawn(&self, uid: u32) -> bool {
        let (charge, most) = (self.charge_to(uid), self.quotas.get(&uid).and_then(|quota| quota.bytes));
        let joinable_bytes = charge.extent_bytes.saturating_sub(self.excused_extent_bytes(uid));
        most.is_some_and(|most| charge.bytes().saturating_sub(most).min(joinable_bytes) >= OVERDRAFT_BYTES)
    }

    /// Whether the user's extents and flagged ranges alone take all of the quota, and more than an overdraft.
    pub(super) fn has_filled_quota_with_ranges(&self, uid: u32) -> bool {
        let most = self.quotas.get(&uid).and_then(|quota| quota.bytes);
        most.is_some_and(|most| self.charge_to(uid).extent_bytes >= most.max(OVERDRAFT_BYTES))
    }

    pub fn excused_extent_bytes(&self, uid: u32) -> u64 {
        self.excused_extent_bytes.get(&uid).copied().unwrap_or(0)
    }

    pub(super) fn excuse_extents(&mut self, uid: u32, bytes: u64) {
        self.excused_extent_bytes.remove(&uid);
        self.excused_extent_bytes.extend((bytes > 0).then_some((uid, bytes)));
    }

    /// What the file's extents would be charged if all that touch were joined. No overwrite changes it.
    pub fn extent_bytes_if_joined(&self, id: InodeId) -> Option<u64> {
        let inode = self.tree.inode(id).ok()?;
        let mut end = None;
        let runs =
            inode.file().ok()?.extents.ending_after(0).filter(|it| end.replace(it.end()) != Some(it.offset));
        let count = runs.count() as u64 + inode.flagged_count();
        Some(
            Charge::of_parts(inode.attributes.allocated_bytes(), count, xattr_bytes(&inode.xattrs))
                .extent_bytes,
        )
    }

    /// Adds the user's files in one page whose extents count towards the quota. Returns where the next page begins.
    pub fn find_charged_for_extents(
        &self,
        first: InodeId,
        uid: u32,
        found: &mut Vec<InodeId>,
    ) -> Option<InodeId> {
        let mut rest = self.tree.inodes_from(first);
        let own = rest.by_ref().take(PAGE_ITEMS_MAX as usize).filter(|inode| inode.attributes.uid == uid);
        found.extend(
            own.filter(|inode| Charge::of(inode).extent_bytes > 0).map(|inode| inode.attributes.inode),
        );
        rest.next().map(|inode| inode.attributes.inode)
    }

    /// The running jobs' checkpoints that keep this orphan. They give way to their users' quotas.
    pub fn standbys_holding(&self, orphan: InodeId) -> impl Iterator<Item = CheckpointId> {
        let running =
            self.checkpoints.iter().filter(|found| found.holder.is_some_and(|it| self.has_session(it)));
        let specs = running.map(|found| &found.saved.spec).filter(|spec| !spec.is_only_copy);
        specs
            .filter(move |spec| spec.in_rack.contains(&orphan) || spec.in_tmp.contains(&orphan))
            .map(|spec| spec.id)
    }

    pub fn users_near_quota(&self) -> Vec<u32> {
        let is_near = |&(&uid, &Quota { bytes, files }): &(&u32, &Quota)| {
            let owned = self.charge_to(uid);
            bytes.is_some_and(|most| owned.bytes() + NEAR_BYTES >= most)
                || files.is_some_and(|most| {
                    owned.files + (most / 8).clamp(*NEAR_FILES.start(), *NEAR_FILES.end()) >= most
                })
        };
        self.quotas.iter().filter(is_near).map(|(&uid, _)| uid).collect()
    }

    pub fn inventory(&self) -> Inventory {
        let kept = self.catalog.kept_bytes();
        let uids: BTreeSet<_> = self
            .usage
            .by_user
            .keys()
            .chain(self.quotas.keys())
            .chain(kept.keys())
            .chain(self.foreign_links.makers())
            .copied()
            .collect();
        let describe = |uid| {
            let charge = self.charge_to(uid);
            let (kept_bytes, quota) = (kept.get(&uid).copied(), self.quotas.get(&uid).copied());
            let suspended = charge.minus(self.usage.get(uid));
            DiskUsage {
                uid,
                bytes: charge.bytes(),
                files: charge.files,
                kept_bytes: kept_bytes
                    .unwrap_or(0)
                    .saturating_sub(suspended.data_bytes.saturating_sub(suspended.reserved_bytes)),
                quota: quota.unwrap_or_default(),
            }
        };
        Inventory { snapshots: self.snapshots().into(), users: uids.into_iter().map(describe).collect() }
    }
}
