//! Keeps the kernel's size for a file from ever covering zeros that nobody wrote.
//!
//! The kernel pads a short answer to a read with zeros, and shows them if they are below its size (`mm/filemap.c`). It
//! takes a new size from our answers whenever the asking thread runs again, and after an append it takes its own idea of
//! the end, although another node may have truncated the file (`fs/fuse/file.c`).
//!
//! So we keep a *ceiling*, which no answer that we have given can make its size exceed. A read may end short only at
//! or above the ceiling. The ceiling rises only when the zeros below it are gone, and falls only when the kernel is
//! seen to have a smaller size, with no larger one on its way. [`crate::coherence::resizer`] does the waiting.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

const PAGE_BYTES: u64 = sk_protocol::page::PAGE_BYTES as u64;
/// Of a file that stays open, threads that are long gone would pile up.
const READERS_MAX: usize = 1 << 12;

#[derive(Default)]
pub struct Ceiling {
    size: u64,
    /// Puts answers, drops of pages and waits in order.
    clock: u64,
    /// The last answer whose thread held the inode's lock. The kernel has taken all before it.
    promise: Option<Promise>,
    /// The size that the kernel is being brought down to.
    descent: Option<Descent>,
    /// How many of our threads have lowered the kernel's size, and have yet to cut its pages.
    cuts: u32,
    /// By page: where its padding begins, and when it was sent.
    padded: BTreeMap<u64, (u64, u64)>,
    unsent_paddings: u32,
    blank: Option<Blank>,
    /// The threads that have read the file since it was opened.
    readers: BTreeSet<u32>,
    /// Those that may have yet to notice the file's end, and since when.
    stragglers: BTreeMap<u32, u64>,
    /// No padding is sent meanwhile.
    pub is_about_to_rise: bool,
}

#[derive(Clone, Copy)]
struct Promise {
    size: u64,
    thread: u32,
    at: u64,
    is_sent: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Descent {
    pub size: u64,
    at: u64,
}

/// A reader that a truncation has overtaken makes itself a page of zeros, and does not ask us (`fs/iomap/buffered-io.c`).
#[derive(Clone, Copy)]
struct Blank {
    from: u64,
    /// No more were made after this time, once the stragglers are gone.
    at: u64,
}

impl Ceiling {
    pub fn new(size: u64) -> Self {
        Self { size, ..Self::default() }
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    /// Gives a ticket that is later than all that has happened.
    pub fn tick(&mut self) -> u64 {
        self.clock += 1;
        self.clock
    }

    /// Call it before all pages are dropped.
    pub fn raise(&mut self, size: u64) {
        self.size = self.size.max(size);
    }

    /// For an answer that cannot be made void. It ends any descent. Gives the ticket for [`Ceiling::note_sent`].
    pub fn promise(&mut self, size: u64, thread: u32) -> u64 {
        self.raise(size);
        let at = self.tick();
        (self.promise, self.descent) = (Some(Promise { size, thread, at, is_sent: false }), None);
        at
    }

    pub fn note_sent(&mut self, ticket: u64) {
        self.promise.iter_mut().for_each(|promise| promise.is_sent |= promise.at == ticket);
    }

    pub fn has_unsent_promise(&self) -> bool {
        self.promise.is_some_and(|promise| !promise.is_sent)
    }

    /// Call it while the kernel holds the inode's lock for a request that we have not answered.
    pub fn note_promises_kept(&mut self) {
        self.promise = None;
    }

    /// Also gives the thread that must first have taken its larger size. Gives nothing if it is too soon.
    pub fn begin_descent(&mut self, size: u64) -> Option<(Descent, Option<u32>)> {
        let larger = self.promise.filter(|promise| promise.size > size);
        if self.descent.is_some() || larger.is_some_and(|promise| !promise.is_sent) {
            return None;
        }
        let descent = Descent { size, at: self.tick() };
        Some((*self.descent.insert(descent), larger.map(|promise| promise.thread)))
    }

    pub fn is_descending(&self) -> bool {
        self.descent.is_some()
    }

    pub fn is_under_way(&self, descent: Descent) -> bool {
        self.descent == Some(descent)
    }

    /// Says whether the ceiling has come down.
    pub fn end_descent(&mut self, descent: Descent, has_kernel_followed: bool) -> bool {
        let is_done = self.descent.take_if(|it| *it == descent).is_some() && has_kernel_followed;
        if is_done {
            self.size = descent.size;
            self.promise.take_if(|promise| promise.size > descent.size);
        }
        is_done
    }

    pub fn begin_cut(&mut self) {
        self.cuts += 1;
    }

    pub fn end_cut(&mut self) {
        self.cuts -= 1;
    }

    pub fn is_falling(&self) -> bool {
        self.descent.is_some() || self.cuts > 0
    }

    /// No page may be filled beyond this. A cut zeroes the rest of the last page, under the eyes of its readers.
    pub fn limit_of_reads(&self) -> u64 {
        self.descent.map_or(if self.cuts > 0 { self.size } else { u64::MAX }, |descent| descent.size)
    }

    /// The kernel's size has fallen to this, or will before the inode's lock is free.
    pub fn note_truncation(&mut self, size: u64, by: Option<u32>) {
        let at = self.tick();
        for &thread in self.readers.iter().filter(|&&thread| Some(thread) != by) {
            self.stragglers.insert(thread, at);
            let from = self.blank.map_or(u64::MAX, |it| it.from).min(size.next_multiple_of(PAGE_BYTES));
            self.blank = Some(Blank { from, at });
        }
    }

    pub fn note_reader(&mut self, thread: u32) {
        if self.readers.len() == READERS_MAX && !self.readers.contains(&thread) {
            self.readers.pop_first().map(|oldest| self.stragglers.remove(&oldest));
        }
        self.readers.insert(thread);
    }

    pub fn note_last_close(&mut self) {
        self.readers.clear();
        self.stragglers.clear();
    }

    /// The kernel asks only for pages that it does not have.
    pub fn note_read(&mut self, bytes: &Range<u64>, thread: u32) {
        self.note_reader(thread);
        self.forget_padding(bytes, u64::MAX);
    }

    /// Says whether the kernel may pad an answer with these bytes. If so, call [`Ceiling::note_padding_sent`] after it.
    pub fn try_to_pad(&mut self, bytes: Range<u64>, straggler: Option<u32>) -> bool {
        if bytes.start < self.size || (self.is_about_to_rise && !self.is_falling()) {
            return false;
        }
        for page in bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES) {
            self.padded.insert(page, (bytes.start.max(page * PAGE_BYTES), self.clock));
        }
        self.stragglers.extend(straggler.map(|thread| (thread, self.clock)));
        self.unsent_paddings += 1;
        true
    }

    pub fn note_padding_sent(&mut self) {
        self.unsent_paddings -= 1;
    }

    pub fn is_sending_padding(&self) -> bool {
        self.unsent_paddings > 0
    }

    pub fn stragglers(&self) -> Vec<u32> {
        self.stragglers.keys().copied().collect()
    }

    /// Those from before the ticket have gone on.
    pub fn forget_stragglers(&mut self, ticket: u64) {
        let count = self.stragglers.len();
        self.stragglers.retain(|_, since| *since >= ticket);
        if let Some(blank) = self.blank.as_mut().filter(|_| self.stragglers.len() < count) {
            blank.at = self.clock;
        }
    }

    /// The kernel has put these bytes into the pages that it has.
    pub fn note_cached_write(&mut self, bytes: &Range<u64>) {
        self.forget_padding(&(bytes.start..bytes.end / PAGE_BYTES * PAGE_BYTES), u64::MAX);
        self.padded.entry(bytes.end / PAGE_BYTES).and_modify(|(start, _)| *start = bytes.end.max(*start));
    }

    /// `ticket` is from before the drop began.
    pub fn end_drop(&mut self, bytes: &Range<u64>, ticket: u64) {
        self.forget_padding(bytes, ticket);
        let is_final = |blank: &&mut Blank| blank.at < ticket && self.stragglers.is_empty();
        if let Some(blank) = self.blank.as_mut().filter(is_final).filter(|it| bytes.contains(&it.from)) {
            blank.from = bytes.end;
        }
    }

    /// The same where pages have stayed if they matched a file of this size. Its last page may then still be padded.
    pub fn end_check(&mut self, bytes: &Range<u64>, size: u64, ticket: u64) {
        let last = self.padded.get(&(size / PAGE_BYTES)).copied().filter(|_| bytes.contains(&size));
        self.end_drop(bytes, ticket);
        self.padded.extend(
            last.map(|(start, at)| (size / PAGE_BYTES, (if at < ticket { size } else { start }, at))),
        );
    }

    fn forget_padding(&mut self, bytes: &Range<u64>, before: u64) {
        if !bytes.is_empty() {
            let pages = bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES);
            self.padded.extract_if(pages, |_, (_, at)| *at < before).for_each(drop);
        }
    }

    /// The first run of pages whose padding this size would show.
    pub fn padding_below(&self, size: u64) -> Option<Range<u64>> {
        let mut pages = self.padded.iter().take_while(|(_, (start, _))| *start < size).map(|(&page, _)| page);
        let first = pages.next()?;
        let count = 1 + pages.zip(first + 1..).take_while(|(page, next)| page == next).count() as u64;
        Some(first * PAGE_BYTES..(first + count) * PAGE_BYTES)
    }

    /// Where the pages begin that the kernel may have made itself.
    pub fn blank_below(&self, size: u64) -> Option<u64> {
        self.blank.map(|blank| blank.from).filter(|&from| from < size)
    }

    pub fn is_quiet(&self) -> bool {
        !self.is_falling() && self.stragglers.is_empty()
    }

    /// The kernel has written to any pages that it has from `written` on.
    pub fn has_zeros_below(&self, size: u64, written: u64) -> bool {
        self.padding_below(size).is_some() || self.blank_below(size.min(written)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALL: Range<u64> = 0..1 << 62;

    #[test]
    fn no_read_ends_short_while_a_larger_size_may_be_on_its_way() {
        let mut ceiling = Ceiling::new(100);
        let (overtaken, _) = ceiling.begin_descent(0).unwrap();
        let ticket = ceiling.promise(150, 7);
        assert_eq!(ceiling.begin_descent(0), None);
        assert!(!ceiling.end_descent(overtaken, true) && !ceiling.try_to_pad(0..PAGE_BYTES, None));

        ceiling.note_sent(ticket);
        let (descent, thread) = ceiling.begin_descent(0).unwrap();
        assert_eq!(thread, Some(7));
        assert!(ceiling.end_descent(descent, true) && ceiling.try_to_pad(0..PAGE_BYTES, None));
    }

    #[test]
    fn padding_counts_until_it_is_dropped_or_asked_for_again() {
        let mut ceiling = Ceiling::new(10);
        let early = ceiling.tick();
        assert!(ceiling.try_to_pad(10..3 * PAGE_BYTES, None));
        ceiling.end_drop(&ALL, early);
        assert_eq!(ceiling.padding_below(PAGE_BYTES + 1), Some(0..2 * PAGE_BYTES));

        ceiling.note_read(&(0..PAGE_BYTES), 7);
        assert_eq!(ceiling.padding_below(PAGE_BYTES), None);
        let late = ceiling.tick();
        ceiling.end_drop(&ALL, late);
        assert_eq!(ceiling.padding_below(u64::MAX), None);
    }

    #[test]
    fn blank_pages_count_until_a_drop_that_began_after_their_makers_were_gone() {
        let mut ceiling = Ceiling::new(3 * PAGE_BYTES);
        ceiling.note_reader(7);
        ceiling.note_truncation(1, None);
        let early = ceiling.tick();
        ceiling.forget_stragglers(early);
        ceiling.end_drop(&ALL, early);
        assert_eq!(ceiling.blank_below(ALL.end), Some(PAGE_BYTES));

        let late = ceiling.tick();
        ceiling.end_drop(&ALL, late);
        assert_eq!(ceiling.blank_below(ALL.end), None);
    }
}
