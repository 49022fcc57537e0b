//! The steps that a node has taken under its delegations, in order, until the names group has them.

use std::collections::VecDeque;

use sk_protocol::storage::{Change, Step};

/// Keeps a log entry small, and bounds what one refusal repeats.
pub const STEPS_PER_UPDATE_MAX: usize = 512;

/// Steps are numbered from zero. A *position* counts those before it.
#[derive(Default)]
pub struct Journal {
    steps: VecDeque<Step>,
    /// The position up to which steps are saved or lost.
    settled: u64,
    bytes: usize,
}

/// What it takes in memory, roughly.
fn weight(step: &Step) -> usize {
    match &step.change {
        Change::Commit(commit) => 1024 + size_of_val(&commit.extents[..]),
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
        self.steps.push_back(step);
    }

    /// As many of the oldest steps as one update takes.
    pub fn ready(&self) -> impl Iterator<Item = &Step> {
        self.steps.iter().take(STEPS_PER_UPDATE_MAX)
    }

    pub fn note_saved(&mut self, count: usize) {
        self.bytes -= self.steps.drain(..count).map(|step| weight(&step)).sum::<usize>();
        self.settled += count as u64;
    }

    pub fn drop_all(&mut self) -> VecDeque<Step> {
        (self.settled, self.bytes) = (self.end(), 0);
        std::mem::take(&mut self.steps)
    }
}
