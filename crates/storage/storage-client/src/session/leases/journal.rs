//! The steps that a node has taken under its delegations, in order, until the names group has them.

use std::collections::{BTreeMap, VecDeque};

use sk_protocol::storage::{Change, ChunkId, FileError, NewChunk, Step};

/// Keeps a log entry small, and bounds what one refusal repeats.
pub const STEPS_PER_UPDATE_MAX: usize = 512;

/// Steps are numbered from zero. A *position* counts those before it.
#[derive(Default)]
pub struct Journal {
    steps: VecDeque<Step>,
    /// The position up to which steps are saved or lost.
    settled: u64,
    /// The chunks of waiting steps that are not on disk: not yet, or with an error, never.
    unstored: BTreeMap<ChunkId, Option<FileError>>,
    bytes: usize,
}

pub fn chunks_of(step: &Step) -> &[NewChunk] {
    match &step.change {
        Change::Commit(commit) => &commit.chunks,
        _ => &[],
    }
}

/// What it takes in memory, roughly, its data and its uploads included.
fn weight(step: &Step) -> usize {
    match &step.change {
        Change::Commit(_) => 2048 + chunks_of(step).iter().map(|chunk| chunk.length as usize).sum::<usize>(),
        Change::Create { inode, .. } => 512 + inode.target.len(),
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

    pub fn push(&mut self, step: Step) {
        self.bytes += weight(&step);
        self.unstored.extend(chunks_of(&step).iter().map(|chunk| (chunk.id, None)));
        self.steps.push_back(step);
    }

    pub fn note_stored(&mut self, chunk: ChunkId, outcome: Result<(), FileError>) {
        match outcome {
            Ok(()) => drop(self.unstored.remove(&chunk)),
            Err(error) => drop(self.unstored.entry(chunk).and_modify(|failure| *failure = Some(error))),
        }
    }

    /// The oldest steps, as far as their chunks are on disk.
    pub fn ready(&self) -> impl Iterator<Item = &Step> {
        let is_ready =
            |step: &&Step| chunks_of(step).iter().all(|chunk| !self.unstored.contains_key(&chunk.id));
        self.steps.iter().take(STEPS_PER_UPDATE_MAX).take_while(is_ready)
    }

    /// Why the oldest step can never be saved.
    pub fn failure(&self) -> Option<FileError> {
        chunks_of(self.steps.front()?).iter().find_map(|chunk| *self.unstored.get(&chunk.id)?)
    }

    pub fn note_saved(&mut self, count: usize) {
        self.bytes -= self.steps.drain(..count).map(|step| weight(&step)).sum::<usize>();
        self.settled += count as u64;
    }

    pub fn drop_all(&mut self) {
        *self = Self { settled: self.end(), ..Self::default() };
    }
}
