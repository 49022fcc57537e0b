//! Copies of the pages that the kernel caches of a file that may be mapped for writing.
//!
//! The kernel writes a mapping back in whole pages, which would undo other nodes' writes to other bytes of
//! them. A page's twin shows which bytes the program changed.

use std::collections::BTreeMap;
use std::ops::Range;

use sk_protocol::storage::Extent;

use super::exposure::pages_of;
use super::slabs::{Slabs, Slot};

const PAGE_BYTES: u64 = sk_protocol::page::PAGE_BYTES as u64;
const KEPT_PAGES_MIN: usize = 256;
/// A page that is made of more extents is compared by its bytes each time.
const SOURCE_EXTENTS_MAX: usize = 4;

struct Twin {
    slot: Slot,
    stamp: u64,
    /// The sequence number and the length of the write-back that it last followed.
    written_back: (u64, usize),
    /// The extents that hold just these bytes, if they are known. Chunks never change, so equal extents mean equal bytes.
    source: Option<Box<[Extent]>>,
}

#[derive(Default)]
pub struct Twins {
    pages: BTreeMap<u64, Twin>,
    memory: Slabs,
    clock: u64,
    /// The kernel may still have pages from before twins were kept.
    are_incomplete: bool,
    /// By page: the bytes that this machine has written behind the back of the kernel's copy, and the clock at that time.
    bypassed: BTreeMap<u64, (Range<u64>, u64)>,
}

/// Cuts a range at page boundaries, into the page's number, the part of it, and that part's place in the range.
fn parts(offset: u64, length: usize) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let end = offset + length as u64;
    (offset / PAGE_BYTES..end.div_ceil(PAGE_BYTES)).map(move |page| {
        let base = page * PAGE_BYTES;
        let (from, to) = (offset.max(base), end.min(base + PAGE_BYTES));
        (page, (from - base) as usize..(to - base) as usize, (from - offset) as usize..(to - offset) as usize)
    })
}

impl Twins {
    /// The kernel's pages now hold `data` from this page boundary on, and zeros after it in the last page.
    pub fn fill(&mut self, offset: u64, data: &[u8]) {
        for (page, within, source) in parts(offset, data.len()) {
            let slot = self.pages.get(&page).map_or_else(|| self.memory.allocate(), |twin| twin.slot);
            self.memory[slot][within.end..].fill(0);
            self.memory[slot][within].copy_from_slice(&data[source]);
            self.pages.insert(page, Twin { slot, stamp: self.clock, written_back: (0, 0), source: None });
        }
    }

    /// Follows a write through the cache. The kernel caches a page that it did not have only if the write covers it.
    pub fn update(&mut self, offset: u64, data: &[u8], except: &[u64]) {
        for (page, within, source) in parts(offset, data.len()).filter(|(page, ..)| !except.contains(page)) {
            if within.len() == PAGE_BYTES as usize {
                self.fill(page * PAGE_BYTES, &data[source]);
            } else if let Some(twin) = self.pages.get_mut(&page) {
                twin.source = None;
                self.memory[twin.slot][within].copy_from_slice(&data[source]);
            }
        }
    }

    /// Call it once the twins have the write-back's bytes.
    pub fn note_write_back(&mut self, offset: u64, length: usize, sequence: u64) {
        for (page, within, _) in parts(offset, length) {
            self.pages.entry(page).and_modify(|twin| twin.written_back = (sequence, within.end));
        }
    }

    /// For a write that write-backs have overtaken. They had its bytes, and any later stores to them, unless their page
    /// `was_read_again`. Gives what is to be written instead.
    pub fn with_later_stores(
        &self,
        offset: u64,
        data: &[u8],
        sequence: u64,
        was_read_again: impl Fn(u64) -> bool,
    ) -> Vec<u8> {
        let mut data = data.to_vec();
        for (page, within, target) in parts(offset, data.len()).filter(|(page, ..)| !was_read_again(*page)) {
            if let Some(&Twin { slot, written_back: (later, end), .. }) = self.pages.get(&page)
                && later > sequence
            {
                let stored = &self.memory[slot][within.start.min(end)..within.end.min(end)];
                data[target][..stored.len()].copy_from_slice(stored);
            }
        }
        data
    }

    /// What `data` replaces. Where there is no twin every byte counts as changed.
    pub fn before(&self, offset: u64, data: &[u8]) -> Vec<u8> {
        let mut before = Vec::with_capacity(data.len());
        for (page, within, source) in parts(offset, data.len()) {
            match self.pages.get(&page) {
                Some(twin) => before.extend_from_slice(&self.memory[twin.slot][within]),
                None => before.extend(data[source].iter().map(|byte| !byte)),
            }
        }
        before
    }

    /// This machine has written these bytes of one page, and the kernel's copy of that page lacks them.
    pub fn note_bypass(&mut self, bytes: Range<u64>) {
        let (hull, stamp) = self.bypassed.entry(bytes.start / PAGE_BYTES).or_insert((bytes.clone(), 0));
        (*hull, *stamp) = (hull.start.min(bytes.start)..hull.end.max(bytes.end), self.clock);
    }

    /// The kernel has asked for these pages, and will get all that has been written to them so far.
    pub fn begin_read(&mut self, range: &Range<u64>) {
        self.bypassed.extract_if(pages_of(range), |_, _| true).for_each(drop);
    }

    /// The parts of `range` in which [`Twins::before`] may differ from the file although no other machine has written.
    pub fn unchecked(&self, range: &Range<u64>) -> Vec<Range<u64>> {
        let of_page = |page| match self.pages.contains_key(&page) {
            true => self.bypassed.get(&page).map(|(bytes, _)| bytes.clone()),
            false => Some(page * PAGE_BYTES..(page + 1) * PAGE_BYTES),
        };
        pages_of(range).filter_map(of_page).collect()
    }

    /// Follows a truncation or a punched hole.
    pub fn zero(&mut self, range: Range<u64>) {
        for (page, twin) in self.pages.range_mut(pages_of(&range)) {
            twin.source = None;
            let place = |offset: u64| offset.saturating_sub(page * PAGE_BYTES).min(PAGE_BYTES) as usize;
            self.memory[twin.slot][place(range.start)..place(range.end)].fill(0);
        }
    }

    /// Follows a write-back that ends here. If that is within a page, it is the kernel's last, and the kernel zeroes the
    /// rest of it. Says whether that has erased any bytes, which another node must have appended.
    pub fn end_at(&mut self, end: u64) -> bool {
        let rest = end..end.next_multiple_of(PAGE_BYTES);
        let had_bytes = self.get(&rest).is_some_and(|bytes| bytes.iter().any(|&byte| byte != 0));
        self.zero(rest);
        had_bytes
    }

    /// For a range within one page.
    pub fn get(&self, range: &Range<u64>) -> Option<&[u8]> {
        let twin = self.pages.get(&(range.start / PAGE_BYTES))?;
        Some(
            &self.memory[twin.slot][(range.start % PAGE_BYTES) as usize..]
                [..(range.end - range.start) as usize],
        )
    }

    /// The page at this offset has the bytes of these extents, and zeros between them.
    pub fn note_source(&mut self, offset: u64, extents: Vec<Extent>) {
        if let Some(twin) = self.pages.get_mut(&(offset / PAGE_BYTES)) {
            twin.source = (extents.len() <= SOURCE_EXTENTS_MAX).then(|| extents.into());
        }
    }

    pub fn has_source(&self, offset: u64, extents: &[Extent]) -> bool {
        self.pages.get(&(offset / PAGE_BYTES)).is_some_and(|twin| twin.source.as_deref() == Some(extents))
    }

    pub fn mark_incomplete(&mut self) {
        self.are_incomplete = true;
    }

    /// Says whether the caller must drop every page that has no twin.
    pub fn take_incomplete(&mut self) -> bool {
        std::mem::take(&mut self.are_incomplete)
    }

    /// Read it before the kernel drops pages, and give it to `remove_older` after: pages may have come back.
    pub fn clock(&mut self) -> u64 {
        self.clock += 1;
        self.clock
    }

    pub fn remove_older(&mut self, range: Range<u64>, clock: u64) {
        self.bypassed.extract_if(pages_of(&range), |_, (_, stamp)| *stamp < clock).for_each(drop);
        self.pages
            .extract_if(pages_of(&range), |_, twin| twin.stamp < clock)
            .for_each(|(_, twin)| self.memory.free(twin.slot));
    }

    pub fn has_any(&self, range: &Range<u64>) -> bool {
        self.pages.range(pages_of(range)).next().is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    /// A few pages would still tie up a whole slab.
    pub fn are_worth_keeping(&self) -> bool {
        self.pages.len() >= KEPT_PAGES_MIN
    }

    pub fn clear(&mut self) {
        *self = Self { clock: self.clock, ..Self::default() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_twin_follows_writes_and_truncation() {
        let mut twins = Twins::default();
        twins.fill(4096, b"abcdef");
        twins.update(4095, b"XY", &[]);
        twins.zero(4100..u64::MAX);
        assert_eq!(twins.before(4095, &[1; 7]), b"\xfeYbcd\0\0");
    }

    #[test]
    fn a_write_gives_way_to_the_stores_in_a_write_back_that_overtook_it() {
        let mut twins = Twins::default();
        twins.fill(0, b"store");
        twins.note_write_back(0, 3, 7);
        assert_eq!(twins.with_later_stores(1, b"WRITE", 6, |_| false), b"toITE");
        assert_eq!(twins.with_later_stores(1, b"WRITE", 8, |_| false), b"WRITE");
        assert_eq!(twins.with_later_stores(1, b"WRITE", 6, |_| true), b"WRITE");
    }

    #[test]
    fn a_page_read_again_during_an_eviction_keeps_its_twin() {
        let mut twins = Twins::default();
        twins.fill(0, &[7; 8192]);
        let clock = twins.clock();
        twins.fill(4096, &[8]);
        twins.remove_older(0..8192, clock);
        assert_eq!(twins.before(4095, &[0, 0]), [0xff, 8]);
    }
}
