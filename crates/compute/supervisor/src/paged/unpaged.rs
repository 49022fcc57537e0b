//! Measures what a paged process holds that the pager cannot page.
//!
//! That is the written pages of small file mappings.

use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use sk_sys::pagemap::Pagemap;

use super::Paged;
use crate::addresses::{PAGE, overlap};
use crate::filter::LARGE_FILE_MAPPING;
use crate::procfs::{self, Mapping};

/// A mapping with fewer written bytes is never paged.
pub const WORTH_PAGING: u64 = 256 << 10;
/// Unmapping is not followed, so a program that maps and unmaps would be expected to grow without end.
const MOST_EXPECTED: u64 = 4 << 20;
const AFTER_A_CHANGE: Duration = Duration::from_millis(100);
/// By then a new library has been relocated and initialised, even by a process that is paging.
pub const SETTLING: Duration = Duration::from_secs(1);
/// A measurement may take at most this share of the time.
const TIME_SHARE: u32 = 2000;
/// And those of all a job's processes together, this share.
const TIME_SHARE_OF_ALL: u32 = 20;
/// A larger mapping is measured no further than this.
const LONGEST_SCAN: u64 = 1 << 30;

pub struct Unpaged {
    /// A forked child is charged only for what it no longer shares.
    is_forked: bool,
    bytes: u64,
    /// The mappings that were measured to have written bytes, and have lost no page since.
    written: Vec<(Range<u64>, u64)>,
    /// What `bytes` may come to through new mappings. Room is made for that before they exist.
    expected_bytes: u64,
    /// The mappings that would be worth paging, each with its written bytes.
    candidates: Vec<(Range<u64>, u64)>,
    /// `candidates` has not been taken since it was measured.
    is_measured_anew: bool,
    expected_until: Instant,
    due: Instant,
}

impl Unpaged {
    pub fn new(is_forked: bool) -> Self {
        let now = Instant::now();
        let due = if is_forked { now + AFTER_A_CHANGE } else { now };
        Self {
            is_forked,
            bytes: 0,
            written: Vec::new(),
            expected_bytes: 0,
            candidates: Vec::new(),
            is_measured_anew: false,
            expected_until: now,
            due,
        }
    }

    /// A mapping is about to be made that the pager will not page, of which so many bytes are private and writable.
    pub fn note_change(&mut self, writable_bytes: u64) {
        let now = Instant::now();
        if writable_bytes > 0 {
            self.expected_bytes =
                (self.charge() + writable_bytes.min(LARGE_FILE_MAPPING)).min(self.bytes + MOST_EXPECTED);
            self.expected_until = now + SETTLING;
        }
        self.due = self.due.min(now + AFTER_A_CHANGE);
    }

    fn charge(&self) -> u64 {
        self.bytes.max(self.expected_bytes)
    }

    fn measure(&mut self, pid: i32) -> io::Result<u64> {
        let (mappings, pagemap) = (procfs::mappings(pid)?, Pagemap::open(pid)?);
        let mut bytes = 0;
        let mut all = Vec::new();
        for (index, mapping) in mappings.iter().enumerate().filter(|(_, it)| it.is_private_file()) {
            // The loader writes relocations, then makes them read-only. They precede a library's data.
            let next = mappings.get(index + 1).filter(|next| next.inode == mapping.inode);
            if mapping.is_writable() || next.is_some_and(Mapping::is_writable) {
                let range = mapping.range.start..mapping.range.start + mapping.bytes().min(LONGEST_SCAN);
                let entries = pagemap.entries(range)?;
                let written =
                    entries.iter().filter(|it| it.is_anonymous() && (it.is_exclusive() || !self.is_forked));
                let written = written.count() as u64 * PAGE;
                all.extend((written > 0).then(|| (mapping.range.clone(), written)));
                bytes += written;
            }
        }
        self.candidates = all.iter().filter(|(_, written)| *written >= WORTH_PAGING).cloned().collect();
        (self.written, self.is_measured_anew) = (all, true);
        Ok(bytes)
    }
}

impl Paged {
    pub fn unpaged_bytes(&self) -> u64 {
        self.unpaged.charge()
    }

    /// The part of that which the process surely holds.
    pub fn sure_unpaged_bytes(&self) -> u64 {
        self.unpaged.written.iter().map(|(_, bytes)| bytes).sum()
    }

    /// The pages in `range` are about to be dropped. Says whether any may be unpaged ones.
    pub fn doubt_unpaged_in(&mut self, range: &Range<u64>) -> bool {
        self.unpaged.written.extract_if(.., |(it, _)| overlap(it, range).is_some()).count() > 0
    }

    /// Stops charging for what is about to be paged, which the pager will charge for instead.
    pub fn expect_to_page(&mut self, range: &Range<u64>) {
        self.doubt_unpaged_in(range);
        let unpaged = &mut self.unpaged;
        let parts = unpaged.candidates.extract_if(.., |(candidate, _)| overlap(candidate, range).is_some());
        let bytes: u64 = parts.map(|(_, written)| written).sum();
        unpaged.bytes -= bytes;
        unpaged.expected_bytes = unpaged.expected_bytes.saturating_sub(bytes);
        unpaged.note_change(0);
    }

    /// The file mappings that had at least so many written bytes when last measured. Each is given once a measurement.
    pub fn take_candidates(&mut self, least_written: u64) -> Vec<Range<u64>> {
        let is_new = std::mem::take(&mut self.unpaged.is_measured_anew);
        let large = self.unpaged.candidates.iter().filter(|(_, written)| is_new && *written >= least_written);
        large.map(|(range, _)| range.clone()).collect()
    }

    /// Does nothing until a measurement is due.
    pub fn measure_unpaged(&mut self, now: Instant, processes: usize) {
        let unpaged = &mut self.unpaged;
        if now >= unpaged.due {
            let started = Instant::now();
            unpaged.bytes = unpaged.measure(self.agent.pid()).unwrap_or(unpaged.bytes);
            unpaged.due = now
                + (started.elapsed() * TIME_SHARE.max(TIME_SHARE_OF_ALL * processes as u32))
                    .clamp(AFTER_A_CHANGE, Duration::from_secs(5));
            if started >= unpaged.expected_until {
                unpaged.expected_bytes = 0;
            } else {
                unpaged.due = unpaged.due.min(unpaged.expected_until);
            }
        }
    }
}
