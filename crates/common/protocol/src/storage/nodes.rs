//! The storage nodes, as the names group knows them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::ids::{NodeName, Role};
use crate::typed_number;

/// Every chunk but a scratch chunk should have this many copies, if there are as many storage nodes.
pub const COPIES: usize = 3;
/// A commit needs this many copies on disk, if there are as many storage nodes.
pub const DURABLE_COPIES: usize = 2;

/// A storage node, in the two bytes that each copy of each chunk can afford.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Disk(pub u16);

impl Disk {
    pub fn name(self) -> NodeName {
        NodeName::new(Role::Storage, self.0)
    }
}

impl fmt::Debug for Disk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.name().fmt(f)
    }
}

typed_number! {
    /// Counts a storage node's starts. It may start with an old disk, so its earlier promises lapse.
    ///
    /// It never goes back, not even after an operator's override.
    Life(u64)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskState {
    Up,
    /// Its copies are read, but no longer count, so repair makes others.
    Draining,
    /// Away for a while. Its copies do not count, but are remembered in case it returns.
    Down,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskInfo {
    pub address: String,
    pub capacity_bytes: u64,
    pub life: Life,
    pub state: DiskState,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskMap {
    pub version: u64,
    pub disks: BTreeMap<Disk, DiskInfo>,
}

impl DiskMap {
    pub fn copies(&self) -> usize {
        self.disks.len().clamp(1, COPIES)
    }

    pub fn copies_of(&self, chunk: super::ChunkId) -> usize {
        if chunk.is_scratch() { self.durable_copies() } else { self.copies() }
    }

    pub fn durable_copies(&self) -> usize {
        self.disks.len().clamp(1, DURABLE_COPIES)
    }

    pub fn is_down(&self, disk: Disk) -> bool {
        self.disks.get(&disk).is_some_and(|info| info.state == DiskState::Down)
    }

    /// Whether the node has not restarted since it gave this receipt.
    pub fn honours(&self, receipt: super::Receipt) -> bool {
        self.disks.get(&receipt.disk).is_some_and(|info| info.life == receipt.life)
    }

    /// The disks whose receipts still show that they have the chunk.
    ///
    /// One that drains, or has been counted out since, may have been switched off for good: nothing waits for chunks that
    /// are not committed. One that was out already is the writer's last resort.
    pub fn vouching(&self, chunk: &super::NewChunk) -> BTreeSet<Disk> {
        let counts = |disk: &Disk| match self.disks[disk].state {
            DiskState::Up => true,
            DiskState::Draining => false,
            DiskState::Down => chunk.map_version == self.version,
        };
        let honoured = chunk.receipts.iter().filter(|&&receipt| self.honours(receipt));
        honoured.map(|receipt| receipt.disk).filter(counts).collect()
    }

    pub fn is_durable(&self, chunk: &super::NewChunk) -> bool {
        self.vouching(chunk).len() >= self.durable_copies()
    }

    /// The disks that may take a chunk, best first, by rendezvous hashing weighted by capacity.
    pub fn ranked(&self, chunk: super::ChunkId) -> Vec<Disk> {
        let score = |disk: Disk, info: &DiskInfo| {
            let uniform = ((chunk.hash(u64::from(disk.0), &[]) >> 11) + 1) as f64 / (1u64 << 53) as f64;
            -uniform.ln() / info.capacity_bytes.max(1) as f64
        };
        let mut scored: Vec<_> = (self.disks.iter())
            .filter(|(_, info)| info.state == DiskState::Up)
            .map(|(&disk, info)| (score(disk, info), disk))
            .collect();
        scored.sort_by(|a, b| a.0.total_cmp(&b.0));
        scored.into_iter().map(|(_, disk)| disk).collect()
    }
}
