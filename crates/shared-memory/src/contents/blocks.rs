//! A few bits for every page: whether it holds data, and whether the kernel may be caching it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use sk_protocol::page::{Digest, SpaceId};

/// Pages are counted one by one, but age and leave the kernel's cache in blocks of this many.
const BLOCK_PAGES: u64 = u64::BITS as u64;

/// A file, and the index of a block in it.
type Key = (SpaceId, u64);

/// The first three fields have a bit for each page.
#[derive(Default)]
struct Block {
    /// Pages that are not stored are zeros.
    stored: u64,
    /// The kernel may drop a clean page without telling, so this errs upwards.
    cached: u64,
    /// Being dropped from the kernel's cache.
    leaving: u64,
    is_in_line: bool,
    digests: Option<Box<[Digest; BLOCK_PAGES as usize]>>,
}

#[derive(Default)]
pub struct Blocks {
    blocks: BTreeMap<Key, Block>,
    /// The blocks with cached pages, oldest first.
    line: VecDeque<Key>,
    /// Pages in the kernel's cache, the leaving ones included.
    pub cached_pages: u64,
    pub leaving_pages: u64,
    pub stored_pages: u64,
    /// Pages that are stored or cached. A cached page may have been written to without our knowing yet.
    pub used_pages: u64,
}

/// Pages of one file that the kernel must be told to drop.
#[derive(Debug, PartialEq)]
pub struct Victim {
    pub file: SpaceId,
    pub pages: Range<u64>,
}

impl Block {
    /// How many pages are used, cached, leaving and stored, as [`Blocks`] sums them.
    fn counts(&self) -> [u64; 4] {
        let cached = self.cached | self.leaving;
        [cached | self.stored, cached, self.leaving, self.stored].map(|bits| bits.count_ones().into())
    }

    /// From the first page that is leaving to the last, if the block has this index.
    fn leaving_span(&self, index: u64) -> Range<u64> {
        let (below, above) = (self.leaving.trailing_zeros(), self.leaving.leading_zeros());
        index * BLOCK_PAGES + u64::from(below)..(index + 1) * BLOCK_PAGES - u64::from(above)
    }
}

/// The bits of block `index` that lie in `pages`.
fn mask(index: u64, pages: &Range<u64>) -> u64 {
    let below = |page: u64| match page.saturating_sub(index * BLOCK_PAGES) {
        BLOCK_PAGES.. => u64::MAX,
        bits => (1 << bits) - 1,
    };
    below(pages.end) & !below(pages.start)
}

/// Of the blocks that hold some of `pages`.
fn indexes(pages: &Range<u64>) -> Range<u64> {
    pages.start / BLOCK_PAGES..pages.end.div_ceil(BLOCK_PAGES).max(pages.start / BLOCK_PAGES)
}

impl Blocks {
    pub fn digest(&self, file: SpaceId, page: u64) -> Option<Digest> {
        let (block, bit) = (self.blocks.get(&(file, page / BLOCK_PAGES))?, page % BLOCK_PAGES);
        block.digests.as_ref().filter(|_| block.stored >> bit & 1 == 1).map(|digests| digests[bit as usize])
    }

    pub fn store(&mut self, file: SpaceId, page: u64, digest: Digest) {
        self.change((file, page / BLOCK_PAGES), |block| {
            block.stored |= 1 << (page % BLOCK_PAGES);
            let digests = block.digests.get_or_insert_with(|| Box::new([Digest::default(); _]));
            digests[(page % BLOCK_PAGES) as usize] = digest;
        });
    }

    /// Forgets pages that the kernel drops too. Returns how many of them were stored.
    pub fn remove(&mut self, file: SpaceId, pages: &Range<u64>) -> u64 {
        let keys: Vec<_> = self.within(file, pages).map(|(key, _)| *key).collect();
        let mut removed = 0;
        for key in keys {
            self.change(key, |block| {
                removed += u64::from((block.stored & mask(key.1, pages)).count_ones());
                block.stored &= !mask(key.1, pages);
                block.cached &= !mask(key.1, pages);
            });
        }
        // Blocks that have emptied keep their place in line, and must not pile up there.
        if self.line.len() as u64 > 2 * self.cached_pages + BLOCK_PAGES {
            self.shorten_line();
        }
        removed
    }

    fn shorten_line(&mut self) {
        for key in std::mem::take(&mut self.line) {
            let stays = self.change(key, |block| {
                block.is_in_line = block.cached != 0;
                block.is_in_line
            });
            self.line.extend(stays.then_some(key));
        }
    }

    pub fn note_cached(&mut self, file: SpaceId, pages: &Range<u64>) {
        for index in indexes(pages) {
            let was_in_line = self.change((file, index), |block| {
                block.cached |= mask(index, pages);
                std::mem::replace(&mut block.is_in_line, true)
            });
            self.line.extend((!was_in_line).then_some((file, index)));
        }
    }

    /// Whether an eviction under way covers some of these pages, and so may be waiting for their locks.
    pub fn is_leaving(&self, file: SpaceId, pages: &Range<u64>) -> bool {
        self.within(file, pages)
            .map(|(key, block)| block.leaving_span(key.1))
            .any(|span| span.start.max(pages.start) < span.end.min(pages.end))
    }

    /// Takes the oldest blocks, which hold at least so many pages if there are that many.
    pub fn begin_eviction(&mut self, pages: u64) -> Vec<Victim> {
        let (goal, mut spans, mut busy) = (self.leaving_pages + pages, Vec::new(), Vec::new());
        while self.leaving_pages < goal
            && let Some(key) = self.line.pop_front()
        {
            self.change(key, |block| match (block.leaving, block.cached) {
                (0, 0) => block.is_in_line = false,
                (0, _) => {
                    (block.leaving, block.cached, block.is_in_line) = (block.cached, 0, false);
                    spans.push((key.0, block.leaving_span(key.1)));
                }
                _ => busy.push(key),
            });
        }
        self.line.extend(busy);
        spans.sort_unstable_by_key(|(file, span)| (*file, span.start));
        // Reads within a victim cannot be made to wait, so it must not reach beyond what is cached.
        let runs = spans.chunk_by(|left, right| (left.0, left.1.end) == (right.0, right.1.start));
        runs.map(|run| Victim { file: run[0].0, pages: run[0].1.start..run[run.len() - 1].1.end }).collect()
    }

    pub fn end_eviction(&mut self, victim: &Victim) {
        for index in indexes(&victim.pages) {
            self.change((victim.file, index), |block| block.leaving = 0);
        }
    }

    fn within(&self, file: SpaceId, pages: &Range<u64>) -> impl Iterator<Item = (&Key, &Block)> {
        let indexes = indexes(pages);
        self.blocks.range((file, indexes.start)..(file, indexes.end))
    }

    /// Every change goes through here, which keeps the counts right and drops empty blocks.
    fn change<T>(&mut self, key: Key, edit: impl FnOnce(&mut Block) -> T) -> T {
        let block = self.blocks.entry(key).or_default();
        let before = block.counts();
        let result = edit(block);
        let after = block.counts();
        let totals =
            [&mut self.used_pages, &mut self.cached_pages, &mut self.leaving_pages, &mut self.stored_pages];
        for (at, total) in totals.into_iter().enumerate() {
            *total = *total + after[at] - before[at];
        }
        if after == [0; 4] && !block.is_in_line {
            self.blocks.remove(&key);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: SpaceId = SpaceId(7);

    #[test]
    fn a_page_counts_as_cached_until_its_eviction_has_ended() {
        let mut blocks = Blocks::default();
        blocks.note_cached(FILE, &(60..130));
        blocks.store(FILE, 60, Digest::default());
        let victims = blocks.begin_eviction(5);
        assert_eq!(victims, [Victim { file: FILE, pages: 60..128 }]);
        assert!(blocks.is_leaving(FILE, &(50..61)) && !blocks.is_leaving(FILE, &(50..60)));
        assert_eq!(blocks.cached_pages, 70);
        blocks.end_eviction(&victims[0]);
        assert_eq!((blocks.cached_pages, blocks.used_pages), (2, 3));
    }

    #[test]
    fn a_page_that_returns_during_its_eviction_stays_counted() {
        let mut blocks = Blocks::default();
        blocks.note_cached(FILE, &(0..4));
        let victims = blocks.begin_eviction(4);
        blocks.note_cached(FILE, &(1..2));
        assert!(blocks.begin_eviction(4).is_empty());
        blocks.end_eviction(&victims[0]);
        assert_eq!(blocks.begin_eviction(4).len(), 1);
    }

    #[test]
    fn short_lived_files_leave_nothing_behind() {
        let mut blocks = Blocks::default();
        for file in (0..10_000).map(SpaceId) {
            blocks.note_cached(file, &(0..1));
            blocks.remove(file, &(0..1 << 36));
        }
        assert!(blocks.used_pages == 0 && blocks.blocks.len() <= 2 * BLOCK_PAGES as usize);
    }
}
