//! The futex words that the kernel touches for a thread as it exits.
//!
//! By then the thread's faults are no longer delivered, so an evicted word is skipped, and
//! `pthread_join` or the next owner of a robust mutex waits for ever. See set_tid_address(2) and
//! get_robust_list(2).

use std::collections::BTreeSet;

use sk_pager::{Pin, Space};
use sk_sys::ptrace::Tracee;

use crate::call::{PAGE, pages};

/// The kernel follows no more entries than this.
const ROBUST_LIST_LIMIT: usize = 2048;

/// Keeps the pages of those words in the cache.
#[derive(Default)]
pub struct ExitWords {
    pages: BTreeSet<u64>,
    pins: Vec<Pin>,
}

impl ExitWords {
    /// Finds the words of an exiting thread and, if its memory is paged, fetches them.
    pub fn hold(tracee: Tracee, tid_address: u64, space: Option<&Space>) -> Self {
        let mut words = Self::default();
        let mut read = |address: u64| words.read(tracee, address, space);
        read(tid_address & !7);
        Self::walk_robust_list(tracee, read);
        words
    }

    /// For a thread that was already exiting when its memory began to be paged.
    pub fn pin_in(&mut self, space: &Space) {
        self.pins.extend(self.pages.iter().map(|&page| space.pin(page..page + PAGE)));
    }

    fn walk_robust_list(tracee: Tracee, mut read: impl FnMut(u64) -> Option<u64>) -> Option<()> {
        let head = tracee.robust_list().ok()?;
        let (first, futex_offset, pending) = (read(head)?, read(head + 8)?, read(head + 16)?);
        // An entry's lowest bit marks priority inheritance.
        let futex_of = |entry: u64| (entry & !1).wrapping_add(futex_offset) & !7;
        if pending != 0 {
            read(futex_of(pending));
        }
        let mut entry = first;
        for _ in 0..ROBUST_LIST_LIMIT {
            if entry & !1 == head {
                break;
            }
            read(futex_of(entry));
            entry = read(entry & !1)?;
        }
        Some(())
    }

    fn read(&mut self, tracee: Tracee, address: u64, space: Option<&Space>) -> Option<u64> {
        let touched = pages(address - address % PAGE, address % PAGE + 8).filter(|_| address != 0)?;
        for page in touched.step_by(PAGE as usize) {
            if self.pages.insert(page) {
                self.pins.extend(space.map(|space| space.pin(page..page + PAGE)));
            }
        }
        tracee.read_words(address).ok().map(|[word]| word)
    }
}
