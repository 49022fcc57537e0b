//! Which parts of which shared files each process has used, so that its size can count them after they are evicted.
//!
//! Linux keeps this in page tables, which an eviction clears. We learn it from the misses, each of which names its thread.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use sk_manifest::UsedPieces;

/// As much as the kernel reads around a miss. Linux too maps a shared page's neighbours along with it.
const PIECE_PAGES: u64 = 8;
const WORD_PAGES: u64 = PIECE_PAGES * u64::BITS as u64;

/// One bit for each piece of a file, in words by their index.
type Pieces = BTreeMap<u64, u64>;

#[derive(Default)]
pub struct Touches {
    /// The process of each thread that is not its process's first.
    threads: HashMap<u32, u32>,
    /// By process, and then by inode.
    processes: HashMap<u32, HashMap<u64, Pieces>>,
}

/// Some pages of a file, as one process has mapped them.
pub struct MappedPart {
    pub process: u32,
    pub inode: u64,
    pub pages: Range<u64>,
}

/// Counts the pieces that a process has used.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Sharing {
    pub own: u64,
    /// Those of them that another process has used too.
    pub shared: u64,
    /// Each of them once for every process that has used it.
    pub uses: u64,
}

impl Sharing {
    pub fn own_pages(&self) -> u64 {
        self.own * PIECE_PAGES
    }
}

impl MappedPart {
    fn words(&self) -> Range<u64> {
        self.pages.start / WORD_PAGES..self.pages.end.div_ceil(WORD_PAGES)
    }

    /// Its bits in one of its words.
    fn mask(&self, word: u64) -> u64 {
        let within = |page: u64| page.saturating_sub(word * WORD_PAGES).min(WORD_PAGES);
        let (first, end) =
            (within(self.pages.start) / PIECE_PAGES, within(self.pages.end).div_ceil(PIECE_PAGES));
        ((1u128 << end) - (1 << first)) as u64
    }
}

impl Touches {
    pub fn note_thread(&mut self, thread: u32, process: u32) {
        self.forget_task(thread);
        if thread != process {
            self.threads.insert(thread, process);
        }
    }

    pub(crate) fn note_miss(&mut self, thread: u32, inode: u64, pages: Range<u64>) {
        let part = MappedPart { process: *self.threads.get(&thread).unwrap_or(&thread), inode, pages };
        let pieces = self.processes.entry(part.process).or_default().entry(inode).or_default();
        part.words().for_each(|word| *pieces.entry(word).or_default() |= part.mask(word));
    }

    pub fn save(&self, process: u32) -> Vec<UsedPieces> {
        let files = self.processes.get(&process).into_iter().flatten();
        files
            .map(|(&inode, pieces)| UsedPieces { inode, words: pieces.clone().into_iter().collect() })
            .collect()
    }

    pub fn restore(&mut self, process: u32, saved: &[UsedPieces]) {
        let files = saved.iter().map(|used| (used.inode, used.words.iter().copied().collect()));
        self.processes.entry(process).or_default().extend(files);
    }

    pub fn has_any(&self, process: u32) -> bool {
        self.processes.get(&process).is_some_and(|files| !files.is_empty())
    }

    pub fn forget_task(&mut self, task: u32) {
        self.threads.remove(&task);
        self.processes.remove(&task);
    }

    pub(crate) fn forget_file(&mut self, inode: u64) {
        self.processes.values_mut().for_each(|files| drop(files.remove(&inode)));
    }

    pub fn forget_part(&mut self, part: &MappedPart) {
        let pieces = self.processes.get_mut(&part.process).and_then(|files| files.get_mut(&part.inode));
        for (&word, bits) in pieces.into_iter().flat_map(|pieces| pieces.range_mut(part.words())) {
            *bits &= !part.mask(word);
        }
    }

    /// The runs of pages that the process has used, in order.
    pub(crate) fn runs(&self, part: &MappedPart) -> Vec<Range<u64>> {
        let mut runs: Vec<Range<u64>> = Vec::new();
        for (word, mut bits) in self.words(part) {
            while bits != 0 {
                let first = bits.trailing_zeros();
                let end = first + (bits >> first).trailing_ones();
                bits &= u64::MAX.checked_shl(end).unwrap_or(0);
                let page = |bit: u32| {
                    (word * WORD_PAGES + u64::from(bit) * PIECE_PAGES).clamp(part.pages.start, part.pages.end)
                };
                match runs.last_mut() {
                    Some(last) if last.end == page(first) => last.end = page(end),
                    _ => runs.push(page(first)..page(end)),
                }
            }
        }
        runs
    }

    pub fn sharing(&self, part: &MappedPart) -> Sharing {
        let others = self.processes.iter().filter(|&(&process, _)| process != part.process);
        let others: Vec<_> = others.filter_map(|(_, files)| files.get(&part.inode)).collect();
        let (mut sharing, count) = (Sharing::default(), |bits: u64| u64::from(bits.count_ones()));
        for (word, own) in self.words(part) {
            let mut shared = 0;
            for theirs in others.iter().filter_map(|pieces| pieces.get(&word)) {
                shared |= own & theirs;
                sharing.uses += count(own & theirs);
            }
            sharing.own += count(own);
            sharing.uses += count(own);
            sharing.shared += count(shared);
        }
        sharing
    }

    fn words(&self, part: &MappedPart) -> impl Iterator<Item = (u64, u64)> {
        let pieces = self.processes.get(&part.process).and_then(|files| files.get(&part.inode));
        let words = pieces.into_iter().flat_map(|pieces| pieces.range(part.words()));
        words.map(|(&word, &bits)| (word, bits & part.mask(word)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_has_used_what_its_threads_missed_and_it_has_not_unmapped() {
        let (mut touches, part) = (Touches::default(), |pages| MappedPart { process: 1, inode: 9, pages });
        touches.note_thread(2, 1);
        touches.note_miss(2, 9, 3..1030);
        touches.forget_task(2);
        touches.note_miss(3, 9, 1024..2048);
        touches.forget_part(&part(16..32));
        assert_eq!(touches.runs(&part(1..4096)), [1..16, 32..1032]);
        assert_eq!(touches.sharing(&part(0..4096)), Sharing { own: 127, shared: 1, uses: 128 });
        touches.forget_file(9);
        assert!(!touches.has_any(1));
    }
}
