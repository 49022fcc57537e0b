//! Lets a fork wait until one of its parent's workers has ended, if the cache would hold them all but the new one.
//!
//! Fewer workers then run at the kernel's speed, where one more would make them all page. The parent may be what they wait
//! for, so a delay lasts no longer than that paging would, and delays that run out are tried ever less often.

use std::time::{Duration, Instant};

/// About what a worker's page costs it in a full cache.
const COST_OF_A_PAGE: Duration = Duration::from_micros(40);
const LONGEST_DELAY: Duration = Duration::from_millis(500);
const MOST_FAILURES: u32 = 5;

/// One parent's.
#[derive(Default)]
pub struct ForkDelay {
    deadline: Option<Instant>,
    /// Delays in a row that ran out, and how many more forks go undelayed for that.
    failures: u32,
    exempt: u32,
}

impl ForkDelay {
    /// `crowding` gives a worker's pages if one more would not fit.
    pub fn goes_on(&mut self, now: Instant, crowding: impl FnOnce() -> Option<u64>) -> bool {
        let Some(pages) = (self.exempt == 0).then(crowding).flatten() else { return false };
        now < *self.deadline.get_or_insert(now + COST_OF_A_PAGE.mul_f64(pages as f64).min(LONGEST_DELAY))
    }

    pub fn note_fork(&mut self, now: Instant) {
        match self.deadline.take() {
            None => self.exempt = self.exempt.saturating_sub(1),
            Some(deadline) if now < deadline => self.failures = 0,
            Some(_) => {
                self.exempt = (1 << (2 * self.failures)) - 1;
                self.failures = MOST_FAILURES.min(self.failures + 1);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_parent_whose_workers_never_end_is_delayed_only_a_few_times() {
        let (mut delay, mut now, mut delays) = (ForkDelay::default(), Instant::now(), 0);
        for _ in 0..1000 {
            while delay.goes_on(now, || Some(1 << 30)) {
                (now, delays) = (now + LONGEST_DELAY, delays + 1);
            }
            delay.note_fork(now);
        }
        assert_eq!(delays, 6);
    }
}
