//! The rule by which stores to a mapping join the file, as plain values.
//!
//! A patch changes only the bytes that differ from their twins, and never the file's size. If the file no longer has what
//! such a byte replaced, two nodes have changed it unknown to each other. As with a counter that both increment, neither's
//! value need be one that a single machine could give. That is a *race*, and the store to that word is lost.

use std::ops::Range;

use sk_protocol::storage::WORD_BYTES;

use crate::inode::batch::{Batch, Segment};
use crate::inode::changed_pages::by_page;

/// An extent for each run of stored bytes is exact, but an array of small numbers has a run in every word.
const RUNS_MAX: usize = 512;
const RUNS_PER_PAGE_MAX: usize = 16;

/// A part of a file, with a patch's stores in it.
pub struct Merged {
    start: u64,
    contents: Vec<u8>,
    /// The bytes that must be committed. Ascending and disjoint.
    pub runs: Vec<Range<u64>>,
    /// The offsets of the words whose stores have lost a race.
    pub raced: Vec<u64>,
}

impl Merged {
    /// `contents` has the file's bytes from `start` on. Stores beyond it are left out, since a truncation has cut them off.
    pub fn new(patch: &Batch, start: u64, mut contents: Vec<u8>, may_have_raced: bool) -> Self {
        let (mut runs, mut raced) = (Vec::<Range<u64>>::new(), Vec::new());
        for segment in patch.segments(start..start + contents.len() as u64) {
            let Segment { offset, after, before } = segment;
            let before = before.expect("a patch knows what it replaces");
            let present = &mut contents[(offset - start) as usize..];
            for word in (offset / WORD_BYTES * WORD_BYTES..segment.range().end).step_by(WORD_BYTES as usize) {
                let indices = word.saturating_sub(offset) as usize
                    ..after.len().min((word + WORD_BYTES - offset) as usize);
                let stored = indices.filter(|&index| after[index] != before[index]);
                let is_checked =
                    |index| !patch.unchecked.iter().any(|it| it.contains(&(offset + index as u64)));
                if may_have_raced
                    && stored.clone().any(|index| present[index] != before[index] && is_checked(index))
                {
                    raced.push(word);
                    continue;
                }
                for index in stored {
                    present[index] = after[index];
                    let at = offset + index as u64;
                    match runs.last_mut() {
                        Some(run) if run.end == at => run.end += 1,
                        _ => runs.push(at..at + 1),
                    }
                }
            }
        }
        Self { start, contents, runs: coalesce(runs), raced }
    }

    pub fn bytes_of(&self, run: &Range<u64>) -> &[u8] {
        &self.contents[(run.start - self.start) as usize..(run.end - self.start) as usize]
    }

    /// The pages that have stores, as far as they are within the file.
    fn stored_pages(&self) -> impl Iterator<Item = Range<u64>> {
        by_page(&(self.start..self.start + self.contents.len() as u64)).filter(|page| {
            let next = self.runs.partition_point(|run| run.end <= page.start);
            self.runs.get(next).is_some_and(|run| run.start < page.end)
        })
    }

    /// Makes the runs whole pages. They then repeat the file's own bytes between the stores.
    pub fn widen(&mut self) {
        self.runs = coalesce(self.stored_pages().collect());
    }
}

/// Whether the parts of a patch have too many runs to give each an extent.
pub fn is_scattered(parts: &[Merged]) -> bool {
    let pages: usize = parts.iter().map(|part| part.stored_pages().count()).sum();
    parts.iter().map(|part| part.runs.len()).sum::<usize>() > RUNS_MAX.min(pages * RUNS_PER_PAGE_MAX)
}

/// The ranges that a patch has pages for, from this offset on. Ascending and disjoint.
pub fn covered_ranges(patch: &Batch, from: u64) -> Vec<Range<u64>> {
    coalesce(patch.segments(from..u64::MAX).map(|segment| segment.range()).collect())
}

fn coalesce(mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    ranges.sort_by_key(|range| range.start);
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
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::inode::batch::BatchKind;
    use crate::inode::buffers::Buffers;

    /// The model's file straddles two pages.
    const START: u64 = 4096 - 32;

    /// Each of `states` is written back in turn, and is the twin of the next.
    fn patch_of(offset: u64, states: &[Vec<u8>]) -> Batch {
        let mut batch = Batch::new(BatchKind::Patch, Buffers::new(1 << 22).try_take(1 << 14).unwrap());
        states.windows(2).for_each(|it| batch.push(Segment { offset, after: &it[1], before: Some(&it[0]) }));
        batch.freeze().0
    }

    fn with(mut bytes: Vec<u8>, changes: &[(usize, u8)]) -> Vec<u8> {
        changes.iter().for_each(|&(at, byte)| bytes[at] = byte);
        bytes
    }

    proptest! {
        #[test]
        fn a_patch_saves_or_reports_each_store_and_changes_no_other_byte_nor_the_size(
            twin in vec(0..3u8, 64),
            ours in vec((0..64usize, 0..3u8), 0..30),
            theirs in vec((0..64usize, 0..3u8), 0..10),
            size in 0..=64usize,
            widens: bool,
        ) {
            let (page, mut file) = (with(twin.clone(), &ours), with(twin.clone(), &theirs));
            file.truncate(size);
            let mut merged = Merged::new(&patch_of(START, &[twin.clone(), page.clone()]), START, file.clone(), true);
            if widens {
                merged.widen();
            }
            let mut saved = file.clone();
            for run in &merged.runs {
                saved[(run.start - START) as usize..(run.end - START) as usize].copy_from_slice(merged.bytes_of(run));
            }
            for at in 0..size {
                let mut word = at / 8 * 8..size.min(at / 8 * 8 + 8);
                let is_reported = merged.raced.contains(&(START + word.start as u64));
                prop_assert_eq!(is_reported, word.any(|at| page[at] != twin[at] && file[at] != twin[at]));
                prop_assert_eq!(saved[at], if page[at] != twin[at] && !is_reported { page[at] } else { file[at] });
            }
        }

        #[test]
        fn write_backs_of_one_page_never_race_with_each_other(states in vec(vec(0..2u8, 61), 2..6)) {
            let merged = Merged::new(&patch_of(START, &states), START, states[0].clone(), true);
            prop_assert!(merged.raced.is_empty());
            prop_assert_eq!(Some(&merged.contents), states.last());
        }
    }

    #[test]
    fn a_page_whose_every_bit_is_inverted_is_checked_unless_it_had_no_twin() {
        let mut patch = patch_of(0, &[vec![0; 4096], vec![255; 4096]]);
        assert_eq!(Merged::new(&patch, 0, vec![255; 4096], true).raced.len(), 512);
        patch.unchecked.push(0..4096);
        assert!(Merged::new(&patch, 0, vec![255; 4096], true).raced.is_empty());
    }

    #[test]
    fn a_page_of_small_numbers_takes_one_extent() {
        let patch = patch_of(0, &[vec![0; 4096], 7u64.to_le_bytes().repeat(512)]);
        let mut parts = [Merged::new(&patch, 0, vec![0; 4096], true)];
        assert!(is_scattered(&parts));
        parts[0].widen();
        assert_eq!(parts[0].runs.len(), 1);
    }
}
