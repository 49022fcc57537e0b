//! The storage nodes, as the names group knows them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::domains::Domains;
use crate::ids::{NodeName, Role};
use crate::typed_number;

/// Every chunk but a scratch chunk should have this many copies, if there are as many storage nodes.
pub const COPIES: usize = 3;
/// A commit needs this many copies on disk, if there are as many storage nodes.
pub const DURABLE_COPIES: usize = 2;
/// While a chunk's third copy is only out of service, its repair leaves writers one part in this many of each disk.
pub const WRITERS_PARTS: u64 = 16;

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
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub domains: Domains,
}

impl DiskMap {
    /// The failure domains, if enough of them are up for each copy to have its own. With fewer, a write must not wait
    /// for the only other domain, so each disk counts by itself.
    fn binding_domains(&self) -> Option<&Domains> {
        let up =
            self.disks.iter().filter(|(_, info)| info.state == DiskState::Up).map(|(disk, _)| disk.name());
        Some(&self.domains).filter(|domains| !domains.0.is_empty() && domains.count(up) >= COPIES)
    }

    /// How many copies these different disks count as. Those in one failure domain count as one.
    pub fn independent(&self, disks: impl IntoIterator<Item = Disk>) -> usize {
        match self.binding_domains() {
            Some(domains) => domains.count(disks.into_iter().map(Disk::name)),
            None => disks.into_iter().count(),
        }
    }

    /// Whether a copy on this disk would count beside those on the others.
    pub fn is_apart(&self, disk: Disk, others: &[Disk]) -> bool {
        let is_neighbour = |other: &Disk| self.domains.fail_together(disk.name(), other.name());
        !others.iter().any(is_neighbour) || (!others.contains(&disk) && self.binding_domains().is_none())
    }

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
        self.independent(self.vouching(chunk)) >= self.durable_copies()
    }

    /// The disks that may take a chunk, best first, by rendezvous hashing weighted by capacity. The best of each
    /// failure domain comes before the second best of any.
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
        if !self.domains.0.is_empty() {
            let domains =
                self.domains.group(scored.iter().map(|&(score, disk)| (disk.name(), (score, disk))));
            let mut rounds: Vec<_> =
                domains.into_iter().flat_map(|disks| disks.into_iter().enumerate()).collect();
            rounds.sort_by(|(round, one), (later, other)| round.cmp(later).then(one.0.total_cmp(&other.0)));
            scored = rounds.into_iter().map(|(_, disk)| disk).collect();
        }
        scored.into_iter().map(|(_, disk)| disk).collect()
    }
}
