//! Tells whether the last page of a write can be dropped before the write is answered.
//!
//! If the kernel has only the write's part of that page, it keeps it locked until we answer. Then it is not stale, and
//! dropping it would wait for ever. The request does not say so, and no timeout can tell that from a slow drop.
//!
//! So the page is *probed* first, by a read. That takes no lock if the page is valid. If it is not, only the write or a
//! reader can have it locked. So a probe that is blocked, after every reader has let go, is blocked by the write.

use std::sync::{Arc, Weak};
use std::time::Duration;

use super::PageCache;
use super::exposure::Readers;
use super::invalidations::Run;

/// A reader unlocks its pages as soon as it runs again, and long before it has used this much of a CPU.
const TIME_TO_UNLOCK: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Probe {
    /// The reads that may have brought a stale copy, while any is unanswered.
    reads: Weak<()>,
    /// Those of their threads that may not have run since, with their CPU times when we first looked.
    threads: Vec<(u32, Option<Duration>)>,
}

impl Probe {
    pub fn after(readers: Readers) -> Self {
        let threads = readers.threads.into_iter().map(|thread| (thread, None)).collect();
        Self { reads: Arc::downgrade(&readers.token), threads }
    }

    pub fn may_be_stale(mut self, run: &Run, kernel: &dyn PageCache) -> bool {
        kernel.probe(run, &mut || self.have_readers_let_go(kernel))
    }

    fn have_readers_let_go(&mut self, kernel: &dyn PageCache) -> bool {
        if self.reads.strong_count() > 0 {
            return false;
        }
        self.threads.retain_mut(|(thread, first)| {
            kernel
                .time_if_runnable(*thread)
                .is_some_and(|time| time < *first.get_or_insert(time) + TIME_TO_UNLOCK)
        });
        self.threads.is_empty()
    }
}
