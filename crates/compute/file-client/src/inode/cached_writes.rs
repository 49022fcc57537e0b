//! Knows when the kernel's pages may have bytes of a `write` that we have not been sent.
//!
//! `write` copies into the cached page, where others see it, and only then sends us the bytes (`fs/fuse/file.c`). If the
//! page is dropped in between, they are seen and then gone. But first, with the inode's lock, the kernel asks whether
//! the file has capabilities. That *announces* the write. Nothing says that it is over, but a later request with the lock.

use std::ops::Range;

#[derive(Default)]
pub struct CachedWrites {
    /// Some other calls ask the same question, and `truncate` does so before it has the lock.
    is_announced: bool,
    /// How many requests we are serving for which the kernel holds the inode's lock, and copies nothing.
    lock_holders: u32,
    /// A write waits for our answer, and we have all that it has copied. It may have the page at this offset locked.
    pause: Option<Option<u64>>,
    /// Our threads that have been told a larger size, for which the kernel drops pages.
    growing_threads: Vec<u32>,
    /// How many of those that want such an answer have no pass any more.
    bans_on_growth: u32,
}

impl CachedWrites {
    pub fn announce(&mut self) {
        self.is_announced = true;
    }

    pub fn pause(&mut self, locked_page: Option<u64>) {
        self.pause = Some(locked_page);
    }

    pub fn resume(&mut self) {
        self.pause = None;
    }

    pub fn begin_lock(&mut self) {
        self.is_announced = false;
        self.lock_holders += 1;
    }

    pub fn end_lock(&mut self) {
        self.lock_holders -= 1;
    }

    pub fn locked_page(&self) -> Option<u64> {
        self.pause.flatten()
    }

    pub fn is_idle(&self) -> bool {
        !self.is_announced
    }

    pub fn allows_growth(&self) -> bool {
        self.bans_on_growth == 0
    }

    pub fn note_growth(&mut self, thread: u32, is_alive: impl Fn(u32) -> bool) {
        self.growing_threads.retain(|&other| other != thread && is_alive(other));
        self.growing_threads.push(thread);
    }

    /// Until [`Self::allow_growth`]. Gives the threads that may have yet to act on their answers.
    pub fn forbid_growth(&mut self) -> Vec<u32> {
        self.bans_on_growth += 1;
        self.growing_threads.clone()
    }

    pub fn allow_growth(&mut self) {
        self.bans_on_growth -= 1;
    }

    /// Whether no write has copied to these pages what it has yet to send, nor will before we answer it.
    pub fn lets_go_of(&self, bytes: &Range<u64>) -> bool {
        self.is_idle()
            || self.lock_holders > 0
            || self.pause.is_some_and(|locked_page| locked_page.is_none_or(|page| !bytes.contains(&page)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_stay_from_a_writes_announcement_until_it_waits_for_us_or_somebody_else_has_the_lock() {
        let (mut writes, first, both) = (CachedWrites::default(), 0..4096, 0..8192);
        writes.announce();
        assert!(!writes.lets_go_of(&first));
        writes.pause(Some(4096));
        assert!(writes.lets_go_of(&first) && !writes.lets_go_of(&both));
        writes.resume();
        assert!(!writes.lets_go_of(&first));
        writes.begin_lock();
        writes.end_lock();
        assert!(writes.lets_go_of(&both));
    }
}
