//! Whether a disk can be counted on. A late one is a failed one, for as long as it is late and a while after.

use std::collections::BTreeMap;
use std::time::Duration;

/// A call that takes this long makes the disk late.
const LATE_AFTER: Duration = Duration::from_secs(5);
/// A disk that was late, or had no room for a write, is given no more for this long.
const REST: Duration = Duration::from_secs(30);
/// A few bad pages are repaired one by one. This many, with never a rest between them, cast doubt on all the others.
const CORRUPT_PAGES_MAX: u32 = 64;

/// Time passes only by [`Self::pass`], so a process that was stopped does not blame its disk.
#[derive(Default)]
pub struct Health {
    now: Duration,
    /// When each call that is under way began.
    calls: BTreeMap<Call, Duration>,
    calls_made: u64,
    error: Option<String>,
    late_until: Duration,
    full_until: Duration,
    /// Since when it has had less room than the node's groups need, which the node could not give away.
    too_small_since: Option<Duration>,
    corrupt_pages: u32,
    corrupt_until: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Call(u64);

impl Health {
    pub fn begin(&mut self) -> Call {
        self.calls_made += 1;
        self.calls.insert(Call(self.calls_made), self.now);
        Call(self.calls_made)
    }

    pub fn end(&mut self, call: Call) {
        self.calls.remove(&call);
    }

    pub fn pass(&mut self, time: Duration) {
        self.now += time;
        if self.calls.values().next().is_some_and(|&began| self.now - began > LATE_AFTER) {
            self.late_until = self.now + REST;
        }
    }

    /// This lasts until the node is restarted, since nothing tells what else the disk has lost.
    pub fn note_error(&mut self, error: impl ToString) {
        self.error.get_or_insert_with(|| error.to_string());
    }

    pub fn note_corrupt_page(&mut self) {
        self.corrupt_pages =
            if self.now < self.corrupt_until { self.corrupt_pages.saturating_add(1) } else { 1 };
        self.corrupt_until = self.now + REST;
        if self.corrupt_pages >= CORRUPT_PAGES_MAX {
            self.note_error("it gives back other bytes than it was given");
        }
    }

    pub fn note_full(&mut self) {
        self.full_until = self.now + REST;
    }

    /// Each call may be in time, and all together far too slow.
    pub fn note_slow(&mut self) {
        self.late_until = self.now + REST;
    }

    pub fn note_too_small(&mut self) {
        self.too_small_since = Some(self.now);
    }

    /// It rests first, or a node that was only coming in would be given the same groups at once, and stall them again.
    pub fn note_large_enough(&mut self) {
        self.too_small_since.take_if(|since| self.now - *since >= REST);
    }

    pub fn is_full(&self) -> bool {
        self.now < self.full_until
    }

    /// What is wrong, if the pages on the disk do not count as copies.
    pub fn failure(&self) -> Option<String> {
        match &self.error {
            Some(error) => Some(format!("its disk has failed ({error}); mend that, and restart it")),
            None if self.too_small_since.is_some() => {
                Some("its disk is too full to hold its pages; make room there".into())
            }
            None => (self.now < self.late_until).then(|| "its disk is slow to answer, or does not".into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_disk_counts_as_failed_until_it_has_answered_and_rested() {
        let mut health = Health::default();
        let (quick, slow) = (health.begin(), health.begin());
        health.end(quick);
        health.pass(LATE_AFTER);
        assert!(health.failure().is_none());
        health.pass(2 * REST);
        health.end(slow);
        health.pass(REST / 2);
        assert!(health.failure().is_some());
        health.pass(REST / 2);
        assert!(health.failure().is_none());
    }

    #[test]
    fn a_disk_that_was_too_small_rests_even_if_no_page_counts_on_it() {
        let mut health = Health::default();
        health.note_too_small();
        health.note_large_enough();
        health.pass(REST);
        assert!(health.failure().is_some());
        health.note_large_enough();
        assert!(health.failure().is_none());
    }

    #[test]
    fn only_a_run_of_corrupt_pages_condemns_a_disk() {
        let mut health = Health::default();
        for _ in 0..CORRUPT_PAGES_MAX {
            health.note_corrupt_page();
            health.pass(REST);
        }
        assert!(health.failure().is_none());
        (0..CORRUPT_PAGES_MAX).for_each(|_| health.note_corrupt_page());
        health.pass(2 * REST);
        assert!(health.failure().is_some());
    }
}
