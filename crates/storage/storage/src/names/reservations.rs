//! Room that `fallocate` has set aside for files' holes.
//!
//! The disks [hold](super::free_room) it. A commit is also refused if it would use that room for other bytes, as when a disk has
//! yet to hear of a new reservation.

use std::collections::BTreeMap;
use std::ops::Range;

use sk_file_tree::{Extents, Inode, Ranges};
use sk_protocol::storage::{
    COPIES, Change, CheckpointId, ChunkId, Commit, CommitMode, Disk, DiskState, FILE_BYTES_MAX, FileError,
    FileTime, InodeId, Space,
};
use sk_protocol::version::Version;

use super::free_room::{Demand, FreeRoom, Verdict, with_slack};
use super::{Names, Outcome};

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

    pub(super) fn zero(&mut self, id: InodeId, range: Range<u64>, now: FileTime) -> Outcome<InodeId> {
        if range.end > FILE_BYTES_MAX {
            return Err(FileError::TooLarge);
        }
        self.punch(id, range.clone(), now)?;
        self.reserve(id, range, false, now)
    }

    /// Fails if the change needs room that is reserved for other bytes, or reserves more than is free.
    pub(super) fn check_unreserved_room(&self, change: &Change) -> Outcome<()> {
        if !self.disks_hold_room() {
            return self.check_unreserved_room_before_16(change);
        }
        match self.room_for(change)? {
            Verdict::Fits => Ok(()),
            Verdict::Wait { .. } => Err(FileError::RoomTaken),
            Verdict::Never => Err(FileError::NoSpace),
        }
    }

    pub fn room_for(&self, change: &Change) -> Outcome<Verdict> {
        let demand = match *change {
            Change::Reserve { inode, offset, length, .. } => {
                let holes = self.tree.inode(inode)?.unallocated(offset..offset.saturating_add(length));
                Demand::Reservation { bytes: holes.bytes_in(0..u64::MAX), freed_bytes: 0 }
            }
            Change::Zero { inode: id, offset, length } => {
                let (inode, range) = (self.tree.inode(id)?, offset..offset.saturating_add(length));
                let is_in_a_snapshot = self.tree.bytes_to_keep(id) > 0;
                let stored = inode.file()?.extents.within(range.clone());
                let freed = stored.filter(|part| !is_in_a_snapshot && !self.catalog.is_pinned(part.chunk));
                let freed_bytes = freed.map(|part| u64::from(part.length)).sum();
                Demand::Reservation { bytes: length - inode.reserved_bytes_in(range), freed_bytes }
            }
            Change::Commit(ref commit) if self.has_reservations() => {
                let inode = self.tree.inode(commit.inode)?;
                let bytes = unreserved_bytes_of(commit, inode);
                match commit.chunks.iter().any(|chunk| chunk.id.is_reserved()) {
                    true => Demand::WriteInHeldRoom {
                        bytes,
                        may_use_slack: is_small_overwrite(change, inode, bytes),
                    },
                    false => Demand::Write { bytes },
                }
            }
            _ => return Ok(Verdict::Fits),
        };
        Ok(self.free_room().judge(demand))
    }

    /// What `df` shows.
    pub(super) fn unreserved_space(&self) -> Space {
        let space = self.disks_space();
        match () {
            () if !self.has_reservations() => space,
            () if !self.disks_hold_room() => self.unreserved_space_before_16(),
            () => {
                Space { free_bytes: space.free_bytes.saturating_sub(self.free_room().kept_bytes()), ..space }
            }
        }
    }

    /// What commits may take, if any room is reserved.
    pub(super) fn unreserved_bytes(&self) -> Option<u64> {
        self.has_reservations().then(|| match self.disks_hold_room() {
            true => self.free_room().unreserved_bytes(),
            false => self.unreserved_space_before_16().free_bytes,
        })
    }

    /// For each disk that can be told. One that is draining holds nothing.
    pub fn holds(&self) -> BTreeMap<Disk, u64> {
        if !self.disks_hold_room() {
            return BTreeMap::new();
        }
        let draining = self.catalog.map().disks.iter().filter(|(_, info)| info.state == DiskState::Draining);
        draining.map(|(&disk, _)| (disk, 0)).chain(self.free_room().holds()).collect()
    }

    pub fn disks_hold_room(&self) -> bool {
        self.rack_version() >= Version(16)
    }

    pub(super) fn has_reservations(&self) -> bool {
        self.usage.total().reserved_bytes > 0
    }

    fn free_room(&self) -> FreeRoom {
        let (map, copies) = (self.catalog.map(), self.copies_on_disks_that_are_up() as u64);
        let disks =
            || map.disks.iter().filter_map(|(&disk, info)| Some((disk, info, self.catalog.record(disk)?)));
        let up = || {
            let up = disks().filter(|(_, info, _)| info.state == DiskState::Up);
            up.map(|(disk, _, record)| (disk, record.free_bytes()))
        };
        let mut domains = map.domains.group(up().map(|(disk, free)| (disk.name(), (disk, free))));
        if domains.len() < COPIES {
            domains = up().map(|disk| vec![disk]).collect();
        }
        let (chunks, reserved_bytes) = (self.catalog.chunk_bytes(), self.usage.total().reserved_bytes);
        let wanted = chunks.shared * copies + chunks.scratch * copies.min(map.durable_copies() as u64);
        let held: u64 = disks().map(|(.., record)| record.held_bytes).sum();
        let has_lost_a_disk =
            disks().any(|(_, info, record)| info.state == DiskState::Down && record.capacity_bytes > 0);
        let capacity = self.space_with(copies as usize).total_bytes;
        FreeRoom {
            domains,
            copies,
            reserved_bytes,
            owed_bytes: wanted.saturating_sub(held),
            total_bytes: self.disks_space().total_bytes,
            is_degraded: has_lost_a_disk
                && with_slack(reserved_bytes).saturating_add(wanted / copies) > capacity,
        }
    }

    /// The running jobs' checkpoints that keep old data, if dropping them would free this much.
    pub fn standbys_that_would_free(&self, bytes: u64) -> Vec<CheckpointId> {
        let standbys = || self.checkpoints.iter().filter(|found| !found.saved.spec.is_only_copy);
        let mut keepers = Vec::new();
        let mut in_orphans = 0;
        for spec in standbys().map(|found| &found.saved.spec) {
            let open = spec.in_rack.iter().chain(&spec.in_tmp).flat_map(|&id| self.tree.attributes(id));
            let kept: u64 = open.filter(|file| file.links == 0).map(|file| file.allocated_bytes()).sum();
            keepers.extend((kept > 0).then_some(spec.id));
            in_orphans += kept;
        }
        // This spares most refusals a look at every saved extent.
        if in_orphans + self.catalog.kept_bytes().values().sum::<u64>() < bytes {
            return Vec::new();
        }
        let mut pins = BTreeMap::<ChunkId, u64>::new();
        for found in standbys() {
            let files = found.saved.inodes.iter().chain(found.guards.iter()).flat_map(Inode::file);
            let chunks = files.flat_map(|file| file.extents.iter()).map(|extent| extent.chunk);
            let mut keeps_any = false;
            for chunk in chunks.filter(|&chunk| self.catalog.unused_bytes(chunk) > 0) {
                *pins.entry(chunk).or_default() += 1;
                keeps_any = true;
            }
            keepers.extend(keeps_any.then_some(found.saved.spec.id));
        }
        let only_theirs = pins.into_iter().filter(|&(chunk, count)| count >= self.catalog.pin_count(chunk));
        let map = self.catalog.map();
        let on_disks =
            only_theirs.map(|(chunk, _)| self.catalog.unused_bytes(chunk) * map.copies_of(chunk) as u64);
        let in_chunks = on_disks.sum::<u64>() / map.copies() as u64;
        if in_orphans + in_chunks >= bytes { keepers } else { Vec::new() }
    }
}

pub fn is_small_overwrite(change: &Change, inode: &Inode, unreserved_bytes: u64) -> bool {
    unreserved_bytes <= SMALL_OVERWRITE_BYTES && only_overwrites(change, inode)
}

/// The bytes of the commit's chunks that neither the reservations which it spends cover, nor their slack.
pub fn unreserved_bytes_of(commit: &Commit, inode: &Inode) -> u64 {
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
