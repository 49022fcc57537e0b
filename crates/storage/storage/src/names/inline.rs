//! The bytes of small chunks that came inside their commits, until chunk stores have them too.

use std::collections::BTreeSet;

use imbl::OrdMap;
use sk_protocol::storage::{Blocks, ChunkId, INLINE_BYTES_MAX};

/// Every member keeps them in memory, and writes them in each snapshot.
const TOTAL_BYTES_MAX: u64 = 16 << 20;
const REPLY_BYTES_MAX: usize = 1 << 20;

#[derive(Clone, Default)]
pub struct InlineChunks {
    chunks: OrdMap<ChunkId, Blocks>,
    weight: u64,
}

impl InlineChunks {
    pub fn get(&self, id: ChunkId) -> Option<&Blocks> {
        self.chunks.get(&id)
    }

    /// As many of these as fit in a reply, each session's newest first.
    pub fn some_of(&self, wanted: BTreeSet<ChunkId>) -> Vec<(ChunkId, Blocks)> {
        let mut bytes = 0;
        let found = wanted.into_iter().rev().filter_map(|id| Some((id, self.get(id)?.clone())));
        let fits = |(_, blocks): &(_, Blocks)| {
            bytes += blocks.data.len();
            bytes <= REPLY_BYTES_MAX
        };
        found.take_while(fits).collect()
    }

    pub fn contains(&self, id: ChunkId) -> bool {
        self.chunks.contains_key(&id)
    }

    pub fn ids(&self) -> impl ExactSizeIterator<Item = ChunkId> {
        self.chunks.keys().copied()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (ChunkId, Blocks)> {
        self.chunks.iter().map(|(&id, blocks)| (id, blocks.clone()))
    }

    pub(super) fn weight(&self) -> u64 {
        self.weight
    }

    /// What is beyond the usual bound, as only chunks that came on credit can be.
    pub(super) fn excess(&self) -> u64 {
        self.weight.saturating_sub(TOTAL_BYTES_MAX)
    }

    pub(super) fn can_take<'a>(&self, mut new: impl Iterator<Item = &'a Blocks>) -> bool {
        let mut total = self.weight;
        new.all(|blocks| {
            total += blocks.inline_weight();
            blocks.data.len() <= INLINE_BYTES_MAX && total <= TOTAL_BYTES_MAX
        })
    }

    pub(super) fn insert(&mut self, id: ChunkId, blocks: Blocks) {
        self.weight += blocks.inline_weight();
        self.chunks.insert(id, blocks);
    }

    pub(super) fn remove(&mut self, id: ChunkId) {
        self.weight -= self.chunks.remove(&id).as_ref().map_or(0, Blocks::inline_weight);
    }
}
