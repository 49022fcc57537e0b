//! The tracer's own loads and stores in a thread's memory.
//!
//! They fault like the thread's, and nothing that such a fault may wait for can be allowed to wait for the
//! tracer. So each pins its pages, which spares it the wait for room, and none enters memory that another
//! thread's call is replacing.

use std::io;
use std::ops::Range;

use sk_pager::{Pin, Space};
use sk_sys::ptrace::Tracee;

use crate::addresses::{PAGE, overlap, pages_touched};
use crate::procfs;

/// Only a pin of so few pages spares its faults the wait for room. Nothing but a core file needs more.
pub const MOST_WITHOUT_WAITING: u64 = 2 * PAGE;

/// A way into the memory of one stopped thread.
pub struct ThreadMemory {
    pub tracee: Tracee,
    /// If its memory is paged.
    pub space: Option<Space>,
    /// What another thread's call is replacing, if one is under way.
    pub changing: Option<Vec<Range<u64>>>,
}

impl ThreadMemory {
    pub fn read(&self, address: u64, into: &mut [u8]) -> io::Result<()> {
        let _pin = self.pin(address, into.len() as u64)?;
        if self.could_wait_for_change(address, into.len() as u64) {
            return procfs::peek(self.tracee.0, address, into);
        }
        self.tracee.read(address, into)
    }

    pub fn read_words<const N: usize>(&self, address: u64) -> io::Result<[u64; N]> {
        let mut words = [[0; 8]; N];
        self.read(address, words.as_flattened_mut())?;
        Ok(words.map(u64::from_ne_bytes))
    }

    /// Memory outside the pager's layout must not be written during a layout call.
    pub fn write(&self, address: u64, bytes: &[u8]) -> io::Result<()> {
        let _pin = self.pin(address, bytes.len() as u64)?;
        self.tracee.write(address, bytes)
    }

    /// Has the pager lift its protection from a page that the caller has pinned.
    pub fn make_writable(&self, page: u64) {
        if !self.could_wait_for_change(page, PAGE) {
            self.tracee.make_writable(page);
        }
    }

    pub fn pin(&self, address: u64, bytes: u64) -> io::Result<Option<Pin>> {
        let touched = pages_touched(address, bytes)
            .filter(|touched| self.changing.iter().flatten().all(|range| overlap(range, touched).is_none()))
            .ok_or(io::Error::from_raw_os_error(libc::EFAULT))?;
        Ok(self.space.as_ref().map(|space| space.pin(touched)))
    }

    /// A fault outside the pager's layout, as in an untouched part of a stack that has grown, waits for any change.
    fn could_wait_for_change(&self, address: u64, bytes: u64) -> bool {
        let Some((space, _)) = self.space.as_ref().zip(self.changing.as_ref()) else { return false };
        pages_touched(address, bytes).is_some_and(|touched| {
            space.paged_within(&touched).iter().map(|part| part.end - part.start).sum::<u64>()
                < touched.end - touched.start
        })
    }
}
