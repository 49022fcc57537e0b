//! Finds the pages that the kernel may have read again behind the back of a write.
//!
//! `write` copies into the cached page, unlocks it, and only then sends us the bytes (`fs/fuse/file.c`). If the page is
//! dropped and read again in between, the kernel keeps a copy that lacks them. Our drops wait at [`crate::kernel_cache::gate`], but
//! not the one for a size that lost writes have lowered. A file has one such write at a time, so
//! only a page that was read after a drop, both since the last write, can be stale.
//!
//! A write-back that the kernel sent after a write can also be taken first. The write keeps that one's stores, as far
//! as the twins still have them. That makes no page stale.

use std::collections::BTreeMap;
use std::ops::Range;

const PAGE_BYTES: u64 = sk_protocol::page::PAGE_BYTES as u64;
const BLOCK_PAGES: u64 = u64::BITS as u64;
/// A thread that has had so many others' changes of size after its own is taken to have left its call.
const DROPPING_THREADS_MAX: usize = 64;

#[derive(Default)]
pub struct Exposure {
    drops_under_way: u32,
    drops_ever: u64,
    was_dropped: bool,
    /// The threads in whose calls the kernel may still be dropping pages by itself, oldest first.
    dropping_threads: Vec<u32>,
    latest_write_back: u64,
    /// By block: a bit for each page that was read again, and `drops_ever` at the last of those reads.
    read_again: BTreeMap<u64, (u64, u64)>,
    /// The last page that may have been read since the last append, and `drops_ever` at that time.
    furthest_read: Option<(u64, u64)>,
    /// The pages of the reads and write-backs that we have not answered. The kernel keeps those locked meanwhile.
    busy: Vec<Range<u64>>,
}

pub(super) fn pages_of(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES)
}

pub fn whole_pages(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / PAGE_BYTES * PAGE_BYTES..bytes.end.next_multiple_of(PAGE_BYTES)
}

impl Exposure {
    /// Gives the ticket for [`Exposure::end_drop`].
    pub fn begin_drop(&mut self) -> u64 {
        self.drops_under_way += 1;
        self.was_dropped = true;
        self.drops_ever += 1;
        self.drops_ever
    }

    /// What was read before the drop began has left with it.
    pub fn end_drop(&mut self, bytes: &Range<u64>, ticket: u64) {
        self.drops_under_way -= 1;
        self.furthest_read.take_if(|(page, drops)| *drops < ticket && pages_of(bytes).contains(page));
        let blocks = bytes.start.div_ceil(BLOCK_PAGES * PAGE_BYTES)..bytes.end / (BLOCK_PAGES * PAGE_BYTES);
        if !blocks.is_empty() {
            self.read_again.extract_if(blocks, |_, (_, drops)| *drops < ticket).for_each(drop);
        }
    }

    /// The kernel drops a file's pages by itself when the answer to a thread's `getattr` changes its size, and does not say
    /// when it is done. Every read counts until that thread is known to have gone on.
    pub fn note_unexpected_size(&mut self, thread: u32) {
        self.forget_dropping_thread(thread);
        if self.dropping_threads.len() == DROPPING_THREADS_MAX {
            self.dropping_threads.remove(0);
        }
        self.dropping_threads.push(thread);
    }

    pub fn dropping_threads(&self) -> Vec<u32> {
        self.dropping_threads.clone()
    }

    pub fn forget_dropping_thread(&mut self, thread: u32) {
        self.dropping_threads.retain(|&other| other != thread);
    }

    pub fn begin_request(&mut self, bytes: &Range<u64>) {
        self.busy.push(pages_of(bytes));
    }

    pub fn end_request(&mut self, bytes: &Range<u64>) {
        let index = self.busy.iter().position(|pages| *pages == pages_of(bytes));
        self.busy.swap_remove(index.expect("the request has begun"));
    }

    /// The pages of each read and write-back that we have not answered.
    pub fn busy_pages(&self) -> &[Range<u64>] {
        &self.busy
    }

    pub fn is_busy(&self, page: u64) -> bool {
        self.busy.iter().any(|pages| pages.contains(&page))
    }

    /// For every read into the cache, even of a file that has no writer yet.
    pub fn note_end_of_read(&mut self, end: u64) {
        self.furthest_read =
            self.furthest_read.max(Some((end.saturating_sub(1) / PAGE_BYTES, self.drops_ever)));
    }

    /// Call it before the read looks at anything of the file.
    pub fn note_read(&mut self, bytes: &Range<u64>) {
        if !self.was_dropped && self.dropping_threads.is_empty() {
            return;
        }
        for page in pages_of(bytes) {
            let (bits, drops) = self.read_again.entry(page / BLOCK_PAGES).or_default();
            (*bits, *drops) = (*bits | 1 << (page % BLOCK_PAGES), self.drops_ever);
        }
    }

    /// `sequence` is a request's place in the order in which the kernel sent them.
    pub fn note_write_back(&mut self, sequence: u64) {
        self.latest_write_back = self.latest_write_back.max(sequence);
    }

    pub fn is_overtaken(&self, sequence: u64) -> bool {
        self.latest_write_back > sequence
    }

    pub fn was_read_again(&self, page: u64) -> bool {
        self.read_again
            .get(&(page / BLOCK_PAGES))
            .is_some_and(|(bits, _)| bits >> (page % BLOCK_PAGES) & 1 == 1)
    }

    /// The same for an append. The kernel has put it at its own end of the file, and we cannot know yet whether other
    /// nodes' appends come first. So every page that it may have cached counts, and nobody sees them before we answer.
    pub fn take_misplaced(&mut self, bytes: &Range<u64>) -> Vec<u64> {
        let (mut pages, stale) = (pages_of(bytes), self.take_stale(bytes));
        let last = pages.end - 1;
        let is_cached = (bytes.start <= last * PAGE_BYTES && bytes.end == pages.end * PAGE_BYTES)
            || self.furthest_read.take().is_some_and(|(page, _)| page >= last)
            || stale.last() == Some(&last);
        pages.end -= u64::from(!is_cached);
        pages.collect()
    }

    /// For a write that reads see from now on: the numbers of its pages that may be stale.
    pub fn take_stale(&mut self, bytes: &Range<u64>) -> Vec<u64> {
        let stale = pages_of(bytes).filter(|&page| self.was_read_again(page)).collect();
        self.settle();
        stale
    }

    /// Call it while no write has copied bytes that we lack. What has been dropped and read until now does no harm.
    pub fn settle(&mut self) {
        self.was_dropped = self.drops_under_way > 0;
        self.read_again.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALL: Range<u64> = 0..1 << 40;

    #[test]
    fn only_a_page_that_was_read_after_a_drop_and_is_still_there_can_be_stale() {
        let mut exposure = Exposure::default();
        exposure.note_read(&(0..PAGE_BYTES));
        let first = exposure.begin_drop();
        exposure.note_read(&(PAGE_BYTES..2 * PAGE_BYTES));
        assert_eq!(exposure.take_stale(&(0..3 * PAGE_BYTES)), [1]);

        exposure.note_read(&(0..1));
        exposure.end_drop(&ALL, first);
        assert_eq!(exposure.take_stale(&(5..6)), [0]);

        exposure.note_unexpected_size(7);
        exposure.note_read(&(0..1));
        let second = exposure.begin_drop();
        exposure.end_drop(&ALL, second);
        assert_eq!(exposure.take_stale(&(0..1)), [0; 0]);

        exposure.note_read(&(0..1));
        assert_eq!(exposure.take_stale(&(0..1)), [0]);

        exposure.forget_dropping_thread(7);
        exposure.note_read(&(0..1));
        assert_eq!(exposure.take_stale(&(0..1)), [0; 0]);
    }

    #[test]
    fn a_write_back_that_overtakes_a_write_makes_no_page_stale() {
        let mut exposure = Exposure::default();
        exposure.note_write_back(4);
        assert!(exposure.is_overtaken(2) && !exposure.is_overtaken(6));
        assert_eq!(exposure.take_stale(&(1..PAGE_BYTES + 1)), [0; 0]);
    }
}
