//! Where each chunk lies on this disk. It is rebuilt from the files at every start.

use std::collections::BTreeMap;
use std::ops::Bound;

use sk_protocol::storage::ChunkId;

use super::record::PackId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    OwnFile,
    Packed { pack: PackId, offset: u32 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// Found at the start, so a power loss may have torn it.
    Unchecked,
    Intact,
    /// Kept until it is replaced: its other blocks may be the last good ones.
    Damaged,
}

#[derive(Clone, Copy, Debug)]
pub struct Entry {
    pub place: Place,
    pub length: u32,
    pub condition: Condition,
    /// A sweep is asking whether it may go. Vouching for the chunk calls that off.
    pub condemned: bool,
}

impl Entry {
    pub fn new(place: Place, length: u32, condition: Condition) -> Self {
        Self { place, length, condition, condemned: false }
    }
}

#[derive(Default)]
pub struct Pack {
    pub file_bytes: u64,
    /// Every chunk that was ever written to it.
    pub chunks: Vec<ChunkId>,
    /// The scan failed, so it may have chunks that are not in the index. The next start may find them.
    pub is_unread: bool,
    used_bytes: u64,
}

#[derive(Default)]
pub struct Index {
    entries: BTreeMap<ChunkId, Entry>,
    pub packs: BTreeMap<PackId, Pack>,
    used_bytes: u64,
}

impl Index {
    pub fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub fn get(&self, id: ChunkId) -> Option<Entry> {
        self.entries.get(&id).copied()
    }

    pub fn get_mut(&mut self, id: ChunkId) -> Option<&mut Entry> {
        self.entries.get_mut(&id)
    }

    pub fn chunks_after(&self, after: Option<ChunkId>) -> impl Iterator<Item = ChunkId> {
        self.entries
            .range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded))
            .map(|(id, _)| *id)
    }

    pub fn insert(&mut self, id: ChunkId, entry: Entry) {
        self.remove(id);
        self.used_bytes += u64::from(entry.length);
        if let Place::Packed { pack, .. } = entry.place {
            let pack = self.packs.entry(pack).or_default();
            pack.used_bytes += super::record::record_size(entry.length) as u64;
            pack.chunks.push(id);
        }
        self.entries.insert(id, entry);
    }

    pub fn remove(&mut self, id: ChunkId) -> Option<Entry> {
        let entry = self.entries.remove(&id)?;
        self.used_bytes -= u64::from(entry.length);
        if let Place::Packed { pack, .. } = entry.place {
            let size = super::record::record_size(entry.length) as u64;
            self.packs.entry(pack).and_modify(|pack| pack.used_bytes -= size);
        }
        Some(entry)
    }

    /// The packs of which one part in so many is dead, but for the newest, which is still being filled.
    pub fn sparse_packs(&self, parts: u64) -> Vec<PackId> {
        let sealed = self.packs.iter().rev().skip(1).filter(|(_, pack)| !pack.is_unread);
        sealed
            .filter(|(_, pack)| pack.used_bytes * parts <= pack.file_bytes * (parts - 1))
            .map(|(number, _)| *number)
            .collect()
    }

    pub fn chunks_in(&self, number: PackId) -> Vec<(ChunkId, Entry)> {
        let entries = self.packs[&number].chunks.iter().filter_map(|&id| Some((id, self.get(id)?)));
        entries
            .filter(|(_, entry)| matches!(entry.place, Place::Packed { pack, .. } if pack == number))
            .collect()
    }
}
