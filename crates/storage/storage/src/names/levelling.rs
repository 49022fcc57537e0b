//! Spreads the last free room over the disks, so that reserved writes can use all of it.
//!
//! A chunk needs room in two failure domains. Chunks are placed by a hash, so the others can fill up while one still has room.

use std::cmp::Reverse;

use itertools::Itertools;
use sk_protocol::storage::{ChunkLocation, Disk, DiskState, PAGE_ITEMS_MAX};

use super::Names;

/// A disk with this much free room needs no more for now.
const AMPLE_BYTES: u64 = 64 << 20;

/// Copies that should go from a full disk to one with more room.
pub struct Levelling {
    pub from: Disk,
    pub to: Disk,
    pub chunks: Vec<ChunkLocation>,
}

impl Names {
    /// The next step, if room is reserved and most of what is free lies in one failure domain.
    pub fn levelling(&self) -> Option<Levelling> {
        if !self.has_reservations() {
            return None;
        }
        let map = self.catalog.map();
        let up = map.disks.iter().filter(|(_, info)| info.state == DiskState::Up);
        let mut emptiest_first = up
            .filter_map(|(&disk, _)| Some((disk, self.catalog.record(disk)?.free_bytes())))
            .sorted_by_key(|&(_, free)| Reverse(free));
        let (to, most_free) = emptiest_first.next()?;
        let others = emptiest_first.filter(|&(disk, _)| map.is_apart(disk, &[to]));
        others.take_while(|&(_, free)| free < AMPLE_BYTES).find_map(|(from, free)| {
            let mut bytes_left = ((most_free - free) / 2).min(AMPLE_BYTES);
            let fits = |chunk: &ChunkLocation| {
                bytes_left.checked_sub(chunk.length.into()).map(|left| bytes_left = left).is_some()
            };
            let chunks: Vec<_> = self
                .catalog
                .held_apart_from(from, to)
                .take(PAGE_ITEMS_MAX as usize)
                .take_while(fits)
                .collect();
            (!chunks.is_empty()).then_some(Levelling { from, to, chunks })
        })
    }
}
