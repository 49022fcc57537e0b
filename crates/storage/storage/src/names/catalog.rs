//! Which chunks are in use, and which storage nodes hold each.

use std::collections::{BTreeMap, VecDeque};

use imbl::OrdMap;
use sk_file_tree::Inode;
use sk_protocol::domains::Domains;
use sk_protocol::storage::{
    ChunkId, ChunkLocation, Disk, DiskInfo, DiskMap, DiskState, FileError, Life, NewChunk, Receipt, Room,
};

use super::Outcome;
use super::copysets::{Copysets, Holders, copies_if_short, from, is_up};
use super::inline::InlineChunks;
use super::stored::{self, ChunkRow, DiskRecord};

const TRASH_MAX: usize = 1 << 16;

#[derive(Clone, Default)]
pub struct Catalog {
    map: DiskMap,
    records: BTreeMap<Disk, DiskRecord>,
    chunks: OrdMap<ChunkId, Chunk>,
    chunk_bytes: ChunkBytes,
    /// How many saved extents name each chunk. Such a chunk stays though no file uses it.
    pins: OrdMap<ChunkId, Pins>,
    kept_bytes: BTreeMap<u32, u64>,
    /// These have no holders yet, and lack no copies: the names group's own disks have them.
    inline: InlineChunks,
    /// All chunks but the inline ones.
    copysets: Copysets,
    /// Counts the events that may have left old chunks short.
    losses: u64,
    /// The latest chunks to fall out of use, which the leader has deleted. Sweeps find what it misses.
    trash: VecDeque<(ChunkId, Vec<Disk>)>,
    trashed_ever: u64,
    /// Above every life of earlier eras, and below all of this one.
    life_before_era: Life,
}

/// The length of all chunks, each counted once.
#[derive(Clone, Copy, Default)]
pub struct ChunkBytes {
    pub shared: u64,
    pub scratch: u64,
}

impl ChunkBytes {
    fn of_kind(&mut self, id: ChunkId) -> &mut u64 {
        if id.is_scratch() { &mut self.scratch } else { &mut self.shared }
    }
}

impl DiskRecord {
    pub fn free_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.held_bytes)
    }
}

#[derive(Clone)]
struct Chunk {
    length: u32,
    used_bytes: u64,
    holders: Holders,
}

#[derive(Clone)]
struct Pins {
    count: u64,
    /// The file's owner when it was first saved. It is only for display, and replicas may differ in it.
    uid: u32,
}

fn chunks_of(inode: &Inode) -> impl Iterator<Item = ChunkId> {
    inode.file().into_iter().flat_map(|file| file.extents.iter()).map(|extent| extent.chunk)
}

impl Chunk {
    fn location(&self, id: ChunkId) -> ChunkLocation {
        ChunkLocation { id, length: self.length, holders: self.holders.to_vec() }
    }
}

impl Catalog {
    pub fn map(&self) -> &DiskMap {
        &self.map
    }

    pub fn record(&self, disk: Disk) -> Option<&DiskRecord> {
        self.records.get(&disk)
    }

    pub fn records_of_those_up(&self) -> impl Iterator<Item = &DiskRecord> {
        self.records.iter().filter(|(disk, _)| is_up(&self.map, **disk)).map(|(_, record)| record)
    }

    pub fn inline(&self) -> &InlineChunks {
        &self.inline
    }

    pub fn chunk_count(&self) -> usize {
        self.chunks.len()
    }

    pub fn chunk_bytes(&self) -> ChunkBytes {
        self.chunk_bytes
    }

    pub fn losses(&self) -> u64 {
        self.losses
    }

    pub fn locate(&self, id: ChunkId) -> Option<ChunkLocation> {
        self.chunks.get(&id).map(|chunk| chunk.location(id))
    }

    /// The share of a chunk that its file still uses.
    pub fn used_share(&self, id: ChunkId) -> f64 {
        self.chunks.get(&id).map_or(0.0, |chunk| chunk.used_bytes as f64 / f64::from(chunk.length))
    }

    /// The bytes of a chunk that its file no longer uses.
    pub fn unused_bytes(&self, id: ChunkId) -> u64 {
        self.chunks.get(&id).map_or(0, |chunk| u64::from(chunk.length).saturating_sub(chunk.used_bytes))
    }

    /// Those in chunk stores.
    pub fn chunks_after(&self, after: Option<ChunkId>) -> impl Iterator<Item = ChunkLocation> {
        self.chunks
            .range(from(after))
            .filter(|(id, _)| !self.inline.contains(**id))
            .map(|(&id, chunk)| chunk.location(id))
    }

    /// Each with its length.
    pub fn held_by(&self, disk: Disk, after: Option<ChunkId>) -> impl Iterator<Item = (ChunkId, u32)> {
        self.chunks
            .range(from(after))
            .filter(move |(_, chunk)| chunk.holders.contains(&disk))
            .map(|(&id, chunk)| (id, chunk.length))
    }

    /// The chunks on `disk` for which a copy on `other` would count as one more.
    pub fn held_apart_from(&self, disk: Disk, other: Disk) -> impl Iterator<Item = ChunkLocation> {
        let wanted = move |holders: &[Disk]| holders.contains(&disk) && self.map.is_apart(other, holders);
        self.copysets.of_holders(wanted).map(|id| self.chunks[&id].location(id))
    }

    /// The chunks that lack copies and have this many.
    pub fn short(&self, copies: usize, after: Option<ChunkId>) -> impl Iterator<Item = ChunkLocation> {
        self.copysets.short(copies, after).map(|id| self.chunks[&id].location(id))
    }

    pub fn all_short(&self) -> impl Iterator<Item = ChunkId> {
        self.copysets.short_sets().flatten().copied()
    }

    pub fn is_short(&self, id: ChunkId) -> bool {
        let lacks_copies = |chunk: &Chunk| copies_if_short(&self.map, id, &chunk.holders).is_some();
        self.chunks.get(&id).is_some_and(lacks_copies) && !self.inline.contains(id)
    }

    pub fn short_count(&self) -> usize {
        self.copysets.short_sets().map(|chunks| chunks.len()).sum()
    }

    pub fn trashed_ever(&self) -> u64 {
        self.trashed_ever
    }

    /// What fell out of use after the first `count`, unless some of that has been forgotten.
    pub fn trash_since(&self, count: u64) -> Option<Vec<(ChunkId, Vec<Disk>)>> {
        let first = self.trash.len().checked_sub((self.trashed_ever - count) as usize)?;
        Some(self.trash.range(first..).cloned().collect())
    }

    /// Whether the chunk has all its copies without this node's, on disks that are known to be current.
    pub fn can_spare(&self, id: ChunkId, disk: Disk) -> bool {
        let counts =
            |other: &&Disk| **other != disk && is_up(&self.map, **other) && self.records[other].checked;
        self.chunks.get(&id).is_some_and(|chunk| {
            self.map.independent(chunk.holders.iter().filter(counts).copied()) >= self.map.copies_of(id)
        })
    }

    pub(super) fn insert(&mut self, new: &NewChunk, used_bytes: u64) {
        self.chunks.insert(new.id, Chunk { length: new.length, used_bytes, holders: Holders::default() });
        *self.chunk_bytes.of_kind(new.id) += u64::from(new.length);
        match &new.inline {
            Some(blocks) => self.inline.insert(new.id, blocks.clone()),
            None => self.count_receipts(new),
        }
    }

    /// Does nothing if the chunk has fallen out of use, or its receipts have lapsed.
    pub(super) fn checkpoint(&mut self, stored: &NewChunk) {
        if self.inline.contains(stored.id) && self.map.is_durable(stored) {
            self.inline.remove(stored.id);
            self.count_receipts(stored);
        }
    }

    fn count_receipts(&mut self, chunk: &NewChunk) {
        let disks = self.map.vouching(chunk);
        self.edit_holders(chunk.id, |holders| *holders = disks.into_iter().collect());
    }

    /// Returns the chunk's length if those were the last of its bytes in use, and otherwise zero.
    pub(super) fn stop_using(&mut self, id: ChunkId, bytes: u32) -> u64 {
        self.count_kept(id, -1);
        let chunk = self.chunks.get_mut(&id).expect("every extent's chunk is in the catalog");
        chunk.used_bytes -= u64::from(bytes);
        let freed = if chunk.used_bytes == 0 { chunk.length } else { 0 };
        self.count_kept(id, 1);
        self.remove_if_unused(id);
        freed.into()
    }

    /// The opposite, for a pinned chunk.
    pub(super) fn use_again(&mut self, id: ChunkId, bytes: u32) {
        self.count_kept(id, -1);
        self.chunks.get_mut(&id).expect("a pinned chunk stays in the catalog").used_bytes += u64::from(bytes);
        self.count_kept(id, 1);
    }

    /// Keeps the chunks of a saved copy of a file.
    pub(super) fn pin(&mut self, saved: &Inode) {
        chunks_of(saved).for_each(|id| self.add_pin(id, saved.attributes.uid));
    }

    pub(super) fn unpin(&mut self, saved: &Inode) {
        chunks_of(saved).for_each(|id| self.remove_pin(id));
    }

    pub(super) fn add_pin(&mut self, id: ChunkId, uid: u32) {
        let pins = self.pins.entry(id).or_insert(Pins { count: 0, uid });
        pins.count += 1;
        if pins.count == 1 {
            self.count_kept(id, 1);
        }
    }

    pub(super) fn remove_pin(&mut self, id: ChunkId) {
        let pins = self.pins.get_mut(&id).expect("it was pinned");
        pins.count -= 1;
        if pins.count == 0 {
            self.count_kept(id, -1);
            self.pins.remove(&id);
            self.remove_if_unused(id);
        }
    }

    /// How many extents of snapshots and checkpoints name the chunk.
    pub fn pin_count(&self, id: ChunkId) -> u64 {
        self.pins.get(&id).map_or(0, |pins| pins.count)
    }

    pub fn is_pinned(&self, id: ChunkId) -> bool {
        self.pins.contains_key(&id)
    }

    /// For each user, the bytes of pinned chunks that no file uses.
    pub fn kept_bytes(&self) -> &BTreeMap<u32, u64> {
        &self.kept_bytes
    }

    fn count_kept(&mut self, id: ChunkId, sign: i64) {
        if let Some(pins) = self.pins.get(&id) {
            let Chunk { used_bytes, length, .. } = self.chunks[&id];
            let unused = u64::from(length).saturating_sub(used_bytes);
            let bytes =
                self.kept_bytes.remove(&pins.uid).unwrap_or(0).strict_add_signed(sign * unused as i64);
            self.kept_bytes.extend((bytes > 0).then_some((pins.uid, bytes)));
        }
    }

    fn remove_if_unused(&mut self, id: ChunkId) {
        let chunk = &self.chunks[&id];
        if chunk.used_bytes > 0 || self.pins.contains_key(&id) {
            return;
        }
        let (length, holders) = (chunk.length, chunk.holders.to_vec());
        self.copysets.remove(id, &chunk.holders);
        for &disk in &holders {
            self.records.entry(disk).and_modify(|record| record.held_bytes -= u64::from(length));
        }
        self.chunks.remove(&id);
        *self.chunk_bytes.of_kind(id) -= u64::from(length);
        self.inline.remove(id);
        if self.trash.len() == TRASH_MAX {
            self.trash.pop_front();
        }
        self.trash.push_back((id, holders));
        self.trashed_ever += 1;
    }

    pub(super) fn add_copies(
        &mut self,
        receipt: Receipt,
        retractions: u64,
        chunks: &[ChunkId],
    ) -> Outcome<()> {
        if !self.map.honours(receipt) || self.records[&receipt.disk].retractions != retractions {
            return Err(FileError::NotDurable);
        }
        for &id in chunks {
            self.edit_holders(id, |holders| {
                holders.retain(|&disk| disk != receipt.disk);
                holders.push(receipt.disk);
            });
        }
        Ok(())
    }

    pub(super) fn lose_copies(&mut self, disk: Disk, chunks: &[ChunkId]) {
        for &id in chunks {
            let Some(chunk) = self.chunks.get(&id) else { continue };
            self.losses += u64::from(chunk.holders.contains(&disk));
            self.edit_holders(id, |holders| holders.retain(|&holder| holder != disk));
            self.retract(disk);
        }
    }

    pub(super) fn trim(&mut self, id: ChunkId, disk: Disk) {
        if self.can_spare(id, disk) {
            self.edit_holders(id, |holders| holders.retain(|&holder| holder != disk));
        }
    }

    /// Returns those that the node may delete. A repair that is under way cannot count on them any more.
    pub(super) fn release(&mut self, disk: Disk, mut chunks: Vec<ChunkId>) -> Vec<ChunkId> {
        chunks.retain(|&id| self.can_spare(id, disk) && !self.chunks[&id].holders.contains(&disk));
        self.retract(disk);
        chunks
    }

    fn retract(&mut self, disk: Disk) {
        self.records.entry(disk).and_modify(|record| record.retractions += 1);
    }

    pub(super) fn expect_disk(&mut self, disk: Disk, address: String) {
        if self.record(disk).is_none() {
            let info =
                DiskInfo { address, capacity_bytes: 0, life: self.life_before_era, state: DiskState::Down };
            self.map.disks.insert(disk, info);
            self.records.insert(disk, DiskRecord::default());
            self.recount();
        }
    }

    pub(super) fn start_disk(
        &mut self,
        disk: Disk,
        address: String,
        capacity_bytes: u64,
        token: u64,
        keeps_weight: bool,
    ) -> Life {
        self.expect_disk(disk, address.clone());
        let (info, record) = self.disk_mut(disk).expect("just added");
        if record.start_token == token {
            return info.life;
        }
        let life = Life(info.life.0 + 1);
        // A node counts the free room of its file system, so it never measures quite the same twice. Each change of its
        // weight moves chunks.
        let is_near = capacity_bytes.abs_diff(info.capacity_bytes) <= info.capacity_bytes / 4;
        let weight = if keeps_weight && is_near { info.capacity_bytes } else { capacity_bytes };
        *info = DiskInfo { address, capacity_bytes: weight, life, state: info.state };
        record.capacity_bytes = capacity_bytes;
        (record.start_token, record.checked, record.has_failed) = (token, false, false);
        self.map.version += 1;
        life
    }

    pub(super) fn set_room(
        &mut self,
        disk: Disk,
        Room { capacity_bytes, names_bytes, replica_waits, is_spare }: Room,
    ) {
        let Some((info, record)) = self.disk_mut(disk) else { return };
        (record.capacity_bytes, record.names_limit) = (capacity_bytes, Some(names_bytes));
        (record.replica_waits, record.is_spare) = (replica_waits, is_spare);
        if capacity_bytes / 2 > info.capacity_bytes {
            info.capacity_bytes = capacity_bytes;
            self.map.version += 1;
        }
    }

    pub(super) fn fail_disk(&mut self, disk: Disk) {
        let Some((info, record)) = self.disk_mut(disk) else { return };
        (info.life.0, info.state) = (info.life.0 + 1, DiskState::Down);
        (record.start_token, record.checked, record.has_failed) = (0, false, true);
        self.recount();
    }

    /// Nodes may have deleted copies on the word of changes that are now lost, so each must compare its disk again.
    /// They and their clients may also know lives and maps that this catalog never saw.
    pub(super) fn begin_era(&mut self, era: u64) {
        self.life_before_era = Life(era << 32);
        self.map.version = self.map.version.max(era << 32);
        self.map.disks.values_mut().for_each(|info| info.life = self.life_before_era);
        self.records.values_mut().for_each(|record| (record.start_token, record.checked) = (0, false));
        self.recount();
    }

    pub(super) fn mark_checked(&mut self, disk: Disk, life: Life) {
        let Some((info, record)) = self.disk_mut(disk).filter(|(info, _)| info.life == life) else { return };
        record.checked = true;
        if info.state == DiskState::Down {
            info.state = DiskState::Up;
        }
        self.recount();
    }

    /// The disk may have failed since the leader looked. One that is down comes back only by its own word.
    pub(super) fn set_state(&mut self, disk: Disk, state: DiskState) {
        if let Some((info, _)) = self.disk_mut(disk).filter(|(info, _)| info.state != DiskState::Down) {
            info.state = state;
            self.recount();
        }
    }

    pub(super) fn set_domains(&mut self, changed: Domains) {
        self.map.domains.0.extend(changed.0);
        self.recount();
    }

    fn disk_mut(&mut self, disk: Disk) -> Option<(&mut DiskInfo, &mut DiskRecord)> {
        self.map.disks.get_mut(&disk).zip(self.records.get_mut(&disk))
    }

    /// After a change to the map.
    fn recount(&mut self) {
        self.map.version += 1;
        self.losses += 1;
        self.copysets.judge_again(&self.map);
    }

    fn edit_holders(&mut self, id: ChunkId, edit: impl FnOnce(&mut Vec<Disk>)) {
        let Some(chunk) = self.chunks.get_mut(&id) else { return };
        let length = u64::from(chunk.length);
        self.copysets.remove(id, &chunk.holders);
        let mut holders = chunk.holders.to_vec();
        for &disk in &holders {
            self.records.entry(disk).and_modify(|record| record.held_bytes -= length);
        }
        edit(&mut holders);
        for &disk in &holders {
            self.records.entry(disk).and_modify(|record| record.held_bytes += length);
        }
        holders.sort_unstable();
        chunk.holders = match self.inline.contains(id) {
            true => holders.into(),
            false => self.copysets.insert(&self.map, id, holders.into()),
        };
    }
}

impl From<Catalog> for stored::Catalog {
    fn from(catalog: Catalog) -> Self {
        let Catalog {
            map,
            records,
            chunks,
            inline,
            chunk_bytes: _,
            pins: _,
            kept_bytes: _,
            copysets: _,
            losses,
            trash: _,
            trashed_ever,
            life_before_era,
        } = catalog;
        let row = |(id, Chunk { length, used_bytes, holders }): (&ChunkId, &Chunk)| {
            ChunkRow(id.session, id.sequence, *length, *used_bytes, holders.clone())
        };
        let (chunks, inline) = (chunks.iter().map(row).collect(), inline.iter().collect());
        Self { map, records, chunks, inline, losses, trashed_ever, life_before_era }
    }
}

impl From<stored::Catalog> for Catalog {
    fn from(stored: stored::Catalog) -> Self {
        let stored::Catalog { map, records, chunks, inline, losses, trashed_ever, life_before_era } = stored;
        let mut catalog = Self { map, records, losses, trashed_ever, life_before_era, ..Self::default() };
        inline.into_iter().for_each(|(id, blocks)| catalog.inline.insert(id, blocks));
        for ChunkRow(session, sequence, length, used_bytes, mut holders) in chunks {
            let id = ChunkId { session, sequence };
            if !catalog.inline.contains(id) {
                holders = catalog.copysets.insert(&catalog.map, id, holders);
            }
            *catalog.chunk_bytes.of_kind(id) += u64::from(length);
            catalog.chunks.insert(id, Chunk { length, used_bytes, holders });
        }
        catalog
    }
}
