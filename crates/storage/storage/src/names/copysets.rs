//! Which chunks lack copies.
//!
//! Chunks are grouped by their *copyset*, the set of disks that hold them. When a disk comes or goes, each set is judged
//! once, however many chunks it has.

use std::ops::Bound;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use itertools::Itertools;
use sk_protocol::storage::{COPIES, ChunkId, Disk, DiskMap, DiskState};

/// In ascending order. The chunks of one set share this.
pub type Holders = Arc<[Disk]>;

/// The holders, and whether the chunks are scratch chunks, which need fewer copies.
type Key = (Holders, bool);

#[derive(Clone, Default)]
pub struct Copysets {
    /// No set is empty.
    sets: OrdMap<Key, OrdSet<ChunkId>>,
    /// The sets that lack copies, by how many they have on nodes that are up.
    short: [OrdSet<Key>; COPIES],
}

impl Copysets {
    /// Gives back the holders that the set's other chunks have, so that the chunk can share them.
    pub fn insert(&mut self, map: &DiskMap, id: ChunkId, holders: Holders) -> Holders {
        let key = (holders, id.is_scratch());
        if let Some(((shared, _), chunks)) = self.sets.get_key_value_mut(&key) {
            chunks.insert(id);
            return shared.clone();
        }
        if let Some(copies) = copies_if_short(map, id, &key.0) {
            self.short[copies].insert(key.clone());
        }
        self.sets.insert(key.clone(), OrdSet::unit(id));
        key.0
    }

    /// Does nothing if the chunk is in no set.
    pub fn remove(&mut self, id: ChunkId, holders: &Holders) {
        let key = (holders.clone(), id.is_scratch());
        let Some(chunks) = self.sets.get_mut(&key) else { return };
        chunks.remove(&id);
        if chunks.is_empty() {
            self.sets.remove(&key);
            self.short.iter_mut().for_each(|sets| _ = sets.remove(&key));
        }
    }

    /// After a change to the map.
    pub fn judge_again(&mut self, map: &DiskMap) {
        self.short = Default::default();
        for (key, chunks) in &self.sets {
            if let Some(copies) = chunks.get_min().and_then(|&any| copies_if_short(map, any, &key.0)) {
                self.short[copies].insert(key.clone());
            }
        }
    }

    /// The chunks that lack copies and have this many, in ascending order.
    pub fn short(&self, copies: usize, after: Option<ChunkId>) -> impl Iterator<Item = ChunkId> {
        self.short[copies].iter().map(move |key| self.sets[key].range(from(after)).copied()).kmerge()
    }

    /// The chunks of the sets whose holders are `wanted`.
    pub fn of_holders(&self, wanted: impl Fn(&[Disk]) -> bool) -> impl Iterator<Item = ChunkId> {
        self.sets.iter().filter(move |(key, _)| wanted(&key.0)).flat_map(|(_, chunks)| chunks).copied()
    }

    pub fn short_sets(&self) -> impl Iterator<Item = &OrdSet<ChunkId>> {
        self.short.iter().flatten().map(|key| &self.sets[key])
    }
}

pub fn is_up(map: &DiskMap, disk: Disk) -> bool {
    map.disks.get(&disk).is_some_and(|info| info.state == DiskState::Up)
}

pub fn copies_if_short(map: &DiskMap, id: ChunkId, holders: &[Disk]) -> Option<usize> {
    Some(map.independent(holders.iter().copied().filter(|&disk| is_up(map, disk))))
        .filter(|&copies| copies < map.copies_of(id))
}

pub fn from(after: Option<ChunkId>) -> (Bound<ChunkId>, Bound<ChunkId>) {
    (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)
}
