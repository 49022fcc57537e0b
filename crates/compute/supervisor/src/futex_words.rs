//! The futex words that the kernel stores to without waiting for the pager.
//!
//! An exiting thread's faults are no longer delivered, so an evicted word is skipped, and `pthread_join` or the next
//! owner of a robust mutex waits for ever. See set_tid_address(2) and get_robust_list(2). And a `futex` call that has to
//! change an evicted or write-protected word gives `EFAULT`.

use std::collections::BTreeSet;

use linux_raw_sys::general::ROBUST_LIST_LIMIT;
use sk_pager::{Pin, Space};
use sk_sys::ptrace::Tracee;

use crate::addresses::{PAGE, pages_touched};
use crate::thread_memory::ThreadMemory;

/// Keeps the pages of those words in the cache.
#[derive(Default)]
pub struct FutexWords {
    pages: BTreeSet<u64>,
    pins: Vec<Pin>,
}

impl FutexWords {
    /// Finds the words of an exiting thread and, if its memory is paged, fetches them.
    pub fn for_exit(thread: &ThreadMemory, tid_address: u64) -> Self {
        let mut words = Self::default();
        let mut read = |address: u64| words.read(thread, address);
        read(tid_address & !7);
        Self::walk_robust_list(thread.tracee, read);
        words
    }

    /// Whether the thread holds a robust mutex, or is about to.
    pub fn has_robust_ones(thread: &ThreadMemory) -> bool {
        let Some(head) = thread.tracee.robust_list().ok().filter(|&head| head != 0) else { return false };
        thread.read_words(head).is_ok_and(|[first, _, pending]| first & !1 != head || pending != 0)
    }

    /// Fetches the word that a call is about to change.
    pub fn for_call(thread: &ThreadMemory, address: u64) -> Self {
        let mut words = Self::default();
        words.read(thread, address & !7);
        words
    }

    /// For a thread that already needed them when its memory began to be paged.
    pub fn pin_in(&mut self, space: &Space) {
        self.pins.extend(self.pages.iter().map(|&page| space.pin(page..page + PAGE)));
    }

    fn walk_robust_list(tracee: Tracee, mut read: impl FnMut(u64) -> Option<u64>) -> Option<()> {
        let head = tracee.robust_list().ok()?;
        let (first, futex_offset, pending) =
            (read(head)?, read(head.wrapping_add(8))?, read(head.wrapping_add(16))?);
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

    fn read(&mut self, thread: &ThreadMemory, address: u64) -> Option<u64> {
        let page = pages_touched(address, 8).map(|pages| pages.start).filter(|&page| page != 0)?;
        if self.pages.insert(page) {
            self.pins.extend(thread.pin(page, PAGE).ok()?);
            // The kernel's store would fail on a page that the pager has left write-protected.
            thread.make_writable(page);
        }
        thread.read_words(address).ok().map(|[word]| word)
    }
}
