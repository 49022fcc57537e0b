//! The steps that a node has taken under its delegations, in order, until the names group has them.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use sk_protocol::storage::{Change, ChunkId, Step};

/// Keeps a log entry small, and bounds what one refusal repeats.
pub const STEPS_PER_UPDATE_MAX: usize = 512;

/// Steps are numbered from zero. A *position* counts those before it.
#[derive(Default)]
pub struct Journal {
    steps: VecDeque<Step>,
    /// The position up to which steps are saved or lost.
    settled: u64,
    bytes: usize,
    /// The bytes of the steps' inline chunks, which no other node has yet.
    inline: BTreeMap<ChunkId, Bytes>,
    inline_weight: u64,
}

/// What it takes in memory, roughly.
fn weight(step: &Step) -> usize {
    match &step.change {
        Change::Commit(commit) => 1024 + size_of_val(&commit.extents[..]),
        Change::Create { inode, .. } => 512 + inode.target.len(),
        Change::SetXattr { change, .. } => 512 + change.value.as_ref().map_or(0, Vec::len),
        _ => 512,
    }
}

impl Journal {
    pub fn end(&self) -> u64 {
        self.settled + self.steps.len() as u64
    }

    pub fn settled(&self) -> u64 {
        self.settled
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn inline_weight(&self) -> u64 {
        self.inline_weight
    }

    pub fn inline_chunk(&self, id: ChunkId) -> Option<Bytes> {
        self.inline.get(&id).cloned()
    }

    pub fn last(&self) -> Option<&Step> {
        self.steps.back()
    }

    pub fn push(&mut self, step: Step) {
        self.bytes += weight(&step);
        self.inline_weight += step.change.inline_weight();
        let chunks = step.change.new_chunks().iter();
        self.inline
            .extend(chunks.filter_map(|chunk| Some((chunk.id, chunk.inline.as_ref()?.data.slice(..)))));
        self.steps.push_back(step);
    }

    /// It must not have been sent.
    pub fn remove_last(&mut self) {
        self.steps.pop_back().inspect(|step| self.uncount(step));
    }

    fn uncount(&mut self, step: &Step) {
        self.bytes -= weight(step);
        self.inline_weight -= step.change.inline_weight();
        step.change.new_chunks().iter().for_each(|chunk| _ = self.inline.remove(&chunk.id));
    }

    /// As many of the oldest steps as one update takes.
    pub fn ready(&self) -> impl Iterator<Item = &Step> {
        self.steps.iter().take(STEPS_PER_UPDATE_MAX)
    }

    pub fn note_saved(&mut self, count: usize) {
        for _ in 0..count {
            self.steps.pop_front().inspect(|step| self.uncount(step));
        }
        self.settled += count as u64;
    }

    pub fn drop_all(&mut self) -> VecDeque<Step> {
        std::mem::replace(self, Self { settled: self.end(), ..Self::default() }).steps
    }
}
