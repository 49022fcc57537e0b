//! Measures what a paged process holds that the pager cannot page.
//!
//! That is the written pages of small file mappings, and small shared mappings.

use std::io;
use std::time::{Duration, Instant};

use sk_sys::pagemap::Pagemap;

use super::Paged;
use crate::procfs::{self, Mapping};

/// The most that one process may have in small shared mappings. Further ones get files.
const SHARED_BUDGET: u64 = 2 << 20;
/// The most that is charged for new mappings before they have been measured.
const MOST_EXPECTED: u64 = 2 << 20;
const AFTER_A_CHANGE: Duration = Duration::from_millis(100);
/// A measurement may take at most this share of the time.
const TIME_SHARE: u32 = 2000;
/// A larger mapping is measured no further than this.
const LONGEST_SCAN: u64 = 1 << 30;

pub struct Unpaged {
    /// A forked child is charged only for what it no longer shares.
    is_forked: bool,
    /// Never less than the truth, because unmapping does not lower it.
    shared_bytes: u64,
    bytes: u64,
    /// What new mappings may come to hold. Charging it at once keeps the cache from filling up first.
    expected_bytes: u64,
    changed: Instant,
    due: Instant,
}

impl Unpaged {
    pub fn new(is_forked: bool) -> Self {
        let changed = Instant::now();
        let due = if is_forked { changed + AFTER_A_CHANGE } else { changed };
        Self { is_forked, shared_bytes: 0, bytes: 0, expected_bytes: 0, changed, due }
    }

    pub fn note_change(&mut self, writable_bytes: u64) {
        self.expected_bytes = MOST_EXPECTED.min(self.expected_bytes.saturating_add(writable_bytes));
        self.changed = Instant::now();
        self.due = self.due.min(self.changed + AFTER_A_CHANGE);
    }

    /// Whether another small shared mapping may stay in the kernel.
    pub fn admit_shared(&mut self, pid: i32, bytes: u64) -> io::Result<bool> {
        if self.shared_bytes + bytes > SHARED_BUDGET {
            self.shared_bytes = small_shared_bytes(&procfs::mappings(pid)?);
        }
        let fits = self.shared_bytes + bytes <= SHARED_BUDGET;
        self.shared_bytes += if fits { bytes } else { 0 };
        Ok(fits)
    }

    fn measure(&self, pid: i32) -> io::Result<u64> {
        let (mappings, pagemap) = (procfs::mappings(pid)?, Pagemap::open(pid)?);
        let mut bytes = if self.is_forked { 0 } else { small_shared_bytes(&mappings) };
        for (index, mapping) in mappings.iter().enumerate().filter(|(_, it)| it.is_private_file()) {
            // The loader writes relocations, then makes them read-only. They precede a library's data.
            let next = mappings.get(index + 1).filter(|next| next.inode == mapping.inode);
            if mapping.is_writable() || next.is_some_and(Mapping::is_writable) {
                let range = mapping.range.start..mapping.range.start + mapping.bytes().min(LONGEST_SCAN);
                let entries = pagemap.entries(range)?;
                let written =
                    entries.iter().filter(|it| it.is_anonymous() && (it.is_exclusive() || !self.is_forked));
                bytes += written.count() as u64 * crate::call::PAGE;
            }
        }
        Ok(bytes)
    }
}

fn small_shared_bytes(mappings: &[Mapping]) -> u64 {
    mappings.iter().filter(|it| it.shared && it.name.starts_with("/dev/zero")).map(Mapping::bytes).sum()
}

impl Paged {
    /// The latest figure, measured afresh if that is due.
    pub fn unpaged_bytes(&mut self, now: Instant) -> u64 {
        let unpaged = &mut self.unpaged;
        if now >= unpaged.due {
            let started = Instant::now();
            unpaged.bytes = unpaged.measure(self.agent.pid()).unwrap_or(unpaged.bytes);
            unpaged.due =
                now + (started.elapsed() * TIME_SHARE).clamp(AFTER_A_CHANGE, Duration::from_secs(5));
            if started >= unpaged.changed + AFTER_A_CHANGE {
                unpaged.expected_bytes = 0;
            } else {
                unpaged.due = unpaged.changed + AFTER_A_CHANGE;
            }
        }
        unpaged.bytes + unpaged.expected_bytes
    }
}
