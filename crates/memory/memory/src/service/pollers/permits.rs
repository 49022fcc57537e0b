//! Decides how many threads of a crew poll: one, and more while there is a flood.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// A permit is reviewed this often, and removed if its thread served for less than a fifth of the time.
const REVIEW_INTERVAL: Duration = Duration::from_millis(2);
const LEAST_USE: u32 = 5;

pub struct Permits {
    most: usize,
    counts: Mutex<Counts>,
    freed: Condvar,
}

struct Counts {
    all: usize,
    taken: usize,
}

/// Another thread takes it when it is dropped.
pub struct Permit<'a> {
    permits: &'a Permits,
    reviewed: Instant,
    busy: Duration,
}

impl Permits {
    pub fn new(most: usize) -> Self {
        Self { most, counts: Mutex::new(Counts { all: 1, taken: 0 }), freed: Condvar::new() }
    }

    pub fn take(&self) -> Permit<'_> {
        let mut counts = self.counts.lock();
        self.freed.wait_while(&mut counts, |counts| counts.taken >= counts.all);
        counts.taken += 1;
        Permit { permits: self, reviewed: Instant::now(), busy: Duration::ZERO }
    }

    /// Does nothing while a permit is still free, as when its thread has yet to wake.
    pub fn add(&self) {
        let mut counts = self.counts.lock();
        if counts.taken >= counts.all && counts.all < self.most {
            counts.all += 1;
            drop(counts);
            self.freed.notify_one();
        }
    }
}

impl Permit<'_> {
    /// Its thread has served a request, which came at `began`.
    pub fn keep_if_needed(mut self, began: Instant, busy: Duration) -> Option<Self> {
        self.busy += busy;
        let elapsed = began.saturating_duration_since(self.reviewed);
        if elapsed >= REVIEW_INTERVAL {
            let mut counts = self.permits.counts.lock();
            if counts.all > 1 && self.busy * LEAST_USE < elapsed {
                counts.all -= 1;
                return None;
            }
            (self.reviewed, self.busy) = (began, Duration::ZERO);
        }
        Some(self)
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let mut counts = self.permits.counts.lock();
        counts.taken -= 1;
        if counts.taken < counts.all {
            drop(counts);
            self.permits.freed.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_extra_permit_lasts_while_it_is_used_and_the_last_one_for_ever() {
        let permits = Permits::new(2);
        let first = permits.take();
        permits.add();
        let (second, start) = (permits.take(), Instant::now());
        let second = second.keep_if_needed(start + Duration::from_secs(100), Duration::from_secs(50));
        let later = start + Duration::from_secs(200);
        assert!(second.unwrap().keep_if_needed(later, Duration::ZERO).is_none());
        assert!(first.keep_if_needed(later, Duration::ZERO).is_some());
    }
}
