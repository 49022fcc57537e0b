//! The steps that a node has taken under its delegations, in order, until the names group has them.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use sk_protocol::storage::{Change, ChunkId, Step};

use crate::session::quotas::{UNSAVED_DATA_BYTES_MAX, UNSAVED_FILES_MAX};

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
    /// The most that the steps add to what quotas count.
    data_bytes: u64,
    files: u64,
}

fn data_bytes(step: &Step) -> u64 {
    step.change.new_chunks().iter().map(|chunk| u64::from(chunk.length)).sum()
}

fn files(step: &Step) -> u64 {
    matches!(step.change, Change::Create { .. } | Change::Link { .. }).into()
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

    /// Whether the steps, with this one, stay within what they may add beyond a quota.
    pub fn has_room_for(&self, step: &Step) -> bool {
        self.data_bytes + data_bytes(step) <= UNSAVED_DATA_BYTES_MAX
            && self.files + files(step) <= UNSAVED_FILES_MAX
    }

    pub fn push(&mut self, step: Step) {
        self.data_bytes += data_bytes(&step);
        self.files += files(&step);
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
        self.data_bytes -= data_bytes(step);
        self.files -= files(step);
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

#[cfg(test)]
mod tests {
    use sk_protocol::storage::{Commit, CommitMode, InodeId, NewChunk, SessionId};

    use super::*;

    #[test]
    fn unsaved_steps_add_no_more_than_the_manual_says() {
        let (inode, id) = (InodeId(100), ChunkId { session: SessionId::default(), sequence: 0 });
        let chunks =
            vec![NewChunk { id, length: 1 << 20, receipts: Vec::new(), map_version: 0, inline: None }];
        let commit = Commit {
            inode,
            mode: CommitMode::Append,
            extents: Vec::new(),
            chunks,
            written_at: Default::default(),
            clears_set_id: false,
            printed_by: None,
        };
        let link = Change::Link { inode, parent: InodeId::FILES, name: "name".into() };
        for (change, most) in [(Change::Commit(commit), 128), (link, 8192)] {
            let (step, mut journal) =
                (Step { change, number: None, at: Default::default() }, Journal::default());
            while journal.has_room_for(&step) && journal.end() <= most {
                journal.push(step.clone());
            }
            assert_eq!(journal.end(), most);
            journal.note_saved(1);
            assert!(journal.has_room_for(&step));
        }
    }
}
