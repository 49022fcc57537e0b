//! Committing what a program changed through a shared mapping, and no other byte.

use std::ops::Range;
use std::time::Instant;

use futures::future::try_join_all;
use sk_protocol::storage::{COMMIT_EXTENTS_MAX, CommitMode, Extent, FileError};

use super::Reader;
use super::batch::{Batch, Stroke};
use crate::client::{Client, Result};
use crate::inode::Inode;

/// An extent for each run of changed bytes is exact, but an array of small numbers has a run in every word.
const RUNS_MAX: usize = 512;
const MERGE_ATTEMPTS: usize = 4;
const EVERYTHING: Range<u64> = 0..u64::MAX;

impl Client {
    pub(super) async fn commit_patch(&self, inode: &Inode, patch: &Batch) -> Result<()> {
        if changed_runs(patch).nth(RUNS_MAX).is_some() {
            for _ in 0..MERGE_ATTEMPTS {
                match self.merge(inode, patch).await {
                    Err(FileError::ChunkGone) => {}
                    outcome => return outcome,
                }
            }
        }
        let mut runs = changed_runs(patch).peekable();
        while runs.peek().is_some() {
            let group: Vec<_> = runs.by_ref().take(COMMIT_EXTENTS_MAX).collect();
            self.commit_runs(inode, CommitMode::Overwrite, &group).await?;
        }
        Ok(())
    }

    /// Patches the file's present pages, and commits them whole unless the file has changed meanwhile.
    async fn merge(&self, inode: &Inode, patch: &Batch) -> Result<()> {
        let asked_at = Instant::now();
        let attributes = self.session.attributes(inode.id).await?;
        inode.learn(attributes, asked_at);
        let reader = Reader::committed(&self.session, inode);
        let merge_one = async |range: Range<u64>| {
            let mut canvas = reader.read(range.clone()).await?.concat();
            canvas.resize((range.end - range.start) as usize, 0);
            patch.strokes(range.clone()).for_each(|stroke| stroke.paint(&mut canvas, range.start));
            Ok::<_, FileError>((range.start, canvas))
        };
        let merged = try_join_all(covered_ranges(patch).into_iter().map(merge_one)).await?;
        let runs: Vec<_> = merged.iter().map(|(offset, canvas)| (*offset, &canvas[..])).collect();
        self.commit_runs(inode, CommitMode::IfUnchanged(attributes.version), &runs).await
    }

    async fn commit_runs(&self, inode: &Inode, mode: CommitMode, runs: &[(u64, &[u8])]) -> Result<()> {
        let data: Vec<u8> = runs.iter().flat_map(|(_, data)| *data).copied().collect();
        let chunk = self.session.store(data.into()).await?;
        let mut chunk_offset = 0;
        let extents = runs.iter().map(|&(offset, data)| {
            let length = data.len() as u32;
            chunk_offset += length;
            Extent { offset, length, chunk: chunk.id(), chunk_offset: chunk_offset - length }
        });
        self.commit(inode, mode, extents.collect(), &[chunk]).await
    }
}

fn changed_runs(patch: &Batch) -> impl Iterator<Item = (u64, &[u8])> + Send {
    patch.strokes(EVERYTHING).flat_map(|Stroke { offset, after, before }| {
        let before = before.expect("a patch knows what it replaces");
        let mut position = 0;
        std::iter::from_fn(move || {
            let start = (position..after.len()).find(|&index| after[index] != before[index])?;
            position =
                (start..after.len()).find(|&index| after[index] == before[index]).unwrap_or(after.len());
            Some((offset + start as u64, &after[start..position]))
        })
    })
}

/// Ascending and disjoint.
fn covered_ranges(patch: &Batch) -> Vec<Range<u64>> {
    let mut ranges: Vec<_> = patch.strokes(EVERYTHING).map(|stroke| stroke.range()).collect();
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, kept| {
        let touches = next.start <= kept.end;
        if touches {
            kept.end = kept.end.max(next.end);
        }
        touches
    });
    ranges
}
