//! Whether a disk can be counted on. A late or slow one is a failed one, until it has answered and rested.

use std::collections::BTreeMap;
use std::time::Duration;

use sk_protocol::size::MIB;

use crate::rest::{self, Rest};

/// A call that takes this long makes the disk late.
const LATE_AFTER: Duration = Duration::from_secs(5);
/// A disk that had no room for a write is given no more for this long.
const REST: Duration = rest::FIRST;
/// What a write may take. A few are under way at once, so this passes a disk of about 5 MiB/s, or any that spins.
const WRITE_LATENCY: Duration = Duration::from_millis(100);
const WRITE_BYTES_PER_SECOND: u64 = 2 * MIB;
/// A disk is slow once its writes have together taken this much longer.
const LAG_MAX: Duration = Duration::from_secs(12);
/// One write adds no more, so a pause of the whole machine does not make its disk slow.
const LAG_STEP_MAX: Duration = Duration::from_secs(1);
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
    /// For being late or slow.
    rest: Rest,
    /// How far its writes have fallen behind.
    lag: Duration,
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
        if self.is_late() {
            self.note_slow();
        }
    }

    fn is_late(&self) -> bool {
        self.calls.values().next().is_some_and(|&began| self.now - began > LATE_AFTER)
    }

    fn is_resting(&self) -> bool {
        self.rest.is_on(self.now)
    }

    /// Whether it is worth a call. One that only rests is, since its node may have a last copy.
    pub fn answers(&self) -> bool {
        self.error.is_none() && !self.is_late()
    }

    pub fn note_write(&mut self, bytes: usize, took: Duration) {
        let due = WRITE_LATENCY + Duration::from_secs_f64(bytes as f64 / WRITE_BYTES_PER_SECOND as f64);
        if !self.is_resting() {
            self.lag = (self.lag + took.min(due + LAG_STEP_MAX)).saturating_sub(due).min(LAG_MAX);
        }
    }

    pub fn lags(&self) -> bool {
        self.lag >= LAG_MAX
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
        self.rest.begin(self.now);
        self.lag = Duration::ZERO;
    }

    /// A slow disk is better than none.
    pub fn end_rest(&mut self) {
        self.rest.end();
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
            None => (self.is_late() || self.is_resting())
                .then(|| "its disk is slow to answer, or does not".into()),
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
    fn a_disk_that_keeps_being_slow_rests_for_longer_each_time() {
        let mut health = Health::default();
        let rests = [0, 0, 0, 0, 0, 1000].map(|seconds_served| {
            health.pass(Duration::from_secs(seconds_served));
            health.note_slow();
            (1..).find(|_| {
                health.pass(Duration::from_secs(1));
                health.failure().is_none()
            })
        });
        assert_eq!(rests, [30, 60, 120, 240, 300, 30].map(Some));
    }

    #[test]
    fn a_disk_that_is_needed_ends_its_rest_but_only_once_it_has_answered() {
        let mut health = Health::default();
        let call = health.begin();
        health.pass(2 * LATE_AFTER);
        health.end_rest();
        assert!(health.failure().is_some() && !health.answers());
        health.pass(LATE_AFTER);
        health.end(call);
        assert!(health.failure().is_some() && health.answers());
        health.end_rest();
        assert!(health.failure().is_none());
    }

    #[test]
    fn only_many_slow_writes_make_a_disk_lag() {
        let lags_after = |bytes: usize, milliseconds: &[u64]| {
            let mut health = Health::default();
            milliseconds.iter().cycle().take(1000).position(|&took| {
                health.note_write(bytes, Duration::from_millis(took));
                health.lags()
            })
        };
        assert_eq!(lags_after(512 << 10, &[1500]), Some(11));
        assert_eq!(lags_after(512 << 10, &[60_000, 60_000, 60_000, 9, 9, 9, 9, 9, 9, 9, 9, 9, 9]), None);
        assert_eq!(lags_after(4096, &[40]), None);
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
