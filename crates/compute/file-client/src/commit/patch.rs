//! Committing what a program changed through a shared mapping, and no other byte.

use std::ops::Range;
use std::time::Instant;

use futures::future::try_join_all;
use sk_protocol::page::PAGE_BYTES;
use sk_protocol::storage::{COMMIT_EXTENTS_MAX, CommitMode, Extent, FileError, WORD_BYTES};
use sk_storage_client::Session;

use super::commit;
use crate::Result;
use crate::inode::Inode;
use crate::inode::batch::{Batch, Segment};
use crate::inode::range_reader::RangeReader;

/// An extent for each run of changed bytes is exact, but an array of small numbers has a run in every word.
const RUNS_MAX: usize = 512;
const MERGE_ATTEMPTS: usize = 4;
const EVERYTHING: Range<u64> = 0..u64::MAX;

pub async fn commit_patch(session: &Session, inode: &Inode, patch: &Batch) -> Result<()> {
    let is_scattered = changed_runs(patch).nth(RUNS_MAX).is_some();
    let (is_checked, base) = {
        let state = inode.state.lock();
        let number = state.pending.settled_count() + 1;
        let is_current = !state.has_outdated_pages() && !state.mapping.may_be_outdated(number);
        (state.mapping.must_check(number), is_current.then_some(state.attributes().version))
    };
    if is_scattered || is_checked {
        let mut base = base.filter(|_| !is_scattered);
        for _ in 0..MERGE_ATTEMPTS {
            let outcome = match base.take() {
                Some(version) => {
                    let runs: Vec<_> = changed_runs(patch).collect();
                    commit_runs(session, inode, CommitMode::IfUnchanged(version), &runs).await
                }
                None => merge(session, inode, patch, is_scattered, is_checked).await,
            };
            if outcome != Err(FileError::ChunkGone) {
                return outcome;
            }
        }
    }
    let mut group = Vec::new();
    for run in changed_runs(patch) {
        if group.len() == COMMIT_EXTENTS_MAX {
            let rest = split_off_word(&mut group, run.0);
            commit_runs(session, inode, CommitMode::Overwrite, &group).await?;
            group = rest;
        }
        group.push(run);
    }
    if group.is_empty() { Ok(()) } else { commit_runs(session, inode, CommitMode::Overwrite, &group).await }
}

/// Takes the last runs' bytes that share a word with the one at `next`, so that they are committed with it.
fn split_off_word<'a>(runs: &mut Vec<(u64, &'a [u8])>, next: u64) -> Vec<(u64, &'a [u8])> {
    let (word, mut rest) = (next / WORD_BYTES * WORD_BYTES, Vec::new());
    let mut end = next;
    while let Some((offset, data)) =
        runs.pop_if(|(offset, data)| (word + 1..=end).contains(&(*offset + data.len() as u64)))
    {
        let (before, within) = data.split_at(word.saturating_sub(offset) as usize);
        end = offset.max(word);
        rest.insert(0, (end, within));
        runs.extend((!before.is_empty()).then_some((offset, before)));
    }
    rest
}

/// Patches the file's present pages, and commits the result unless the file has changed meanwhile.
async fn merge(
    session: &Session,
    inode: &Inode,
    patch: &Batch,
    is_scattered: bool,
    is_checked: bool,
) -> Result<()> {
    let asked_at = Instant::now();
    let attributes = session.attributes(inode.id).await?;
    inode.learn(attributes, asked_at);
    let reader = RangeReader::committed(session, inode);
    let merge_one = async |range: Range<u64>| {
        let mut merged = reader.read(range.clone()).await?.concat();
        merged.resize((range.end - range.start) as usize, 0);
        let mut missed = Vec::new();
        for segment in patch.segments(range.clone()) {
            if is_checked {
                missed.extend(missed_changes(segment, &merged[(segment.offset - range.start) as usize..]));
            }
            segment.apply(&mut merged, range.start);
        }
        refuse_races(session, &reader, missed).await?;
        Ok::<_, FileError>((range.start, merged))
    };
    let merged = try_join_all(covered_ranges(patch).into_iter().map(merge_one)).await?;
    let runs: Vec<_> = match is_scattered {
        true => merged.iter().map(|(offset, data)| (*offset, &data[..])).collect(),
        false => changed_runs(patch).collect(),
    };
    commit_runs(session, inode, CommitMode::IfUnchanged(attributes.version), &runs).await
}

/// In each page, the first byte that a store has changed although the file no longer had what it replaced.
fn missed_changes(segment: Segment<&[u8]>, present: &[u8]) -> Vec<u64> {
    let before = segment.before.expect("a patch knows what it replaces");
    let pages =
        (0..before.len()).step_by(PAGE_BYTES).map(|start| start..before.len().min(start + PAGE_BYTES));
    let had_twin = |page: &Range<usize>| page.clone().any(|at| before[at] != !segment.after[at]);
    let is_missed = |&at: &usize| before[at] != segment.after[at] && before[at] != present[at];
    pages
        .filter(had_twin)
        .filter_map(|mut page| page.find(is_missed))
        .map(|at| segment.offset + at as u64)
        .collect()
}

/// If two nodes have changed one byte unknown to each other, then as with a counter that both increment, neither's
/// value need be one that a single machine could give. Within one node the kernel has put such changes in order.
async fn refuse_races(session: &Session, reader: &RangeReader<'_>, offsets: Vec<u64>) -> Result<()> {
    for offset in offsets {
        let layout = reader.layout_at(offset).await?;
        let extent = layout.extents.iter().find(|extent| (extent.offset..extent.end()).contains(&offset));
        if extent.is_some_and(|extent| extent.chunk.session != session.id()) {
            return Err(FileError::Mapped);
        }
    }
    Ok(())
}

async fn commit_runs(
    session: &Session,
    inode: &Inode,
    mode: CommitMode,
    runs: &[(u64, &[u8])],
) -> Result<()> {
    let data: Vec<u8> = runs.iter().flat_map(|(_, data)| *data).copied().collect();
    let chunk = session.store(data.into()).await?;
    let mut chunk_offset = 0;
    let extents = runs.iter().map(|&(offset, data)| {
        let length = data.len() as u32;
        chunk_offset += length;
        Extent { offset, length, chunk: chunk.id(), chunk_offset: chunk_offset - length }
    });
    let written_at = inode.state.lock().pending.sealed()[0].written_at;
    commit(session, inode, mode, extents.collect(), &[chunk], written_at).await
}

fn changed_runs(patch: &Batch) -> impl Iterator<Item = (u64, &[u8])> + Send {
    patch.segments(EVERYTHING).flat_map(|Segment { offset, after, before }| {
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
    let mut ranges: Vec<_> = patch.segments(EVERYTHING).map(|segment| segment.range()).collect();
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_word_is_split_between_two_commits() {
        let mut runs: Vec<(u64, &[u8])> = vec![(0, b"a"), (6, b"bcd"), (10, b"e")];
        assert_eq!(split_off_word(&mut runs, 12), [(8, &b"d"[..]), (10, b"e")]);
        assert_eq!(runs, [(0, &b"a"[..]), (6, b"bc")]);
        assert!(split_off_word(&mut runs, 9).is_empty());
    }
}
