//! Decides how much cache a job should have when its user did not say.
//!
//! A job may lose a fixed share of its time to paging. While it has time in hand, the part of its memory that
//! stays on this node shrinks; once it has overspent, that part grows quickly.

use std::time::Duration;

/// The share of its time that a job may spend on paging.
const ALLOWANCE: f64 = 0.10;
/// Time in hand is capped, so that a long calm does not pay for a long storm; so is debt.
const MOST_CREDIT_SECONDS: f64 = 0.15;
const FIRST_SHARE: f64 = 0.55;
const SMALLEST_SHARE: f64 = 0.05;
/// Above 1, so that a job that pages badly is not paged at all.
const LARGEST_SHARE: f64 = 1.25;
const GROWTH_PER_SECOND: f64 = 8.0;
const DECAY_PER_SECOND: f64 = 0.15;
/// Paging a job smaller than this (128 MiB) would save too little to be worth it.
const SMALLEST_CACHE_PAGES: u64 = 32 << 10;

pub struct Appetite {
    share: f64,
    credit_seconds: f64,
}

impl Appetite {
    pub fn new() -> Self {
        Self { share: FIRST_SHARE, credit_seconds: MOST_CREDIT_SECONDS / 3.0 }
    }

    /// Over the last `elapsed`, paging delayed the job by `lost`.
    pub fn observe(&mut self, elapsed: Duration, lost: Duration) {
        let (elapsed, lost) = (elapsed.as_secs_f64(), lost.as_secs_f64());
        let balance = ALLOWANCE * elapsed - lost;
        self.credit_seconds =
            (self.credit_seconds + balance).clamp(-MOST_CREDIT_SECONDS, MOST_CREDIT_SECONDS);
        let rate = match (self.credit_seconds > 0.0, balance > 0.0) {
            (true, true) => -DECAY_PER_SECOND,
            (false, false) => GROWTH_PER_SECOND * -balance / elapsed.max(lost),
            _ => 0.0,
        };
        self.share = (self.share * (rate * elapsed).exp()).clamp(SMALLEST_SHARE, LARGEST_SHARE);
    }

    /// The cache for a job that has `total` pages in all.
    pub fn pages(&self, total: u64) -> u64 {
        ((total as f64 * self.share) as u64).max(SMALLEST_CACHE_PAGES)
    }
}

/// Shares out `supply` so that nobody gets more than it wants, or less than another unless it wants less.
pub fn share_fairly(mut supply: u64, wants: &[u64]) -> Vec<u64> {
    let mut order: Vec<usize> = (0..wants.len()).collect();
    order.sort_unstable_by_key(|&index| wants[index]);
    let mut shares = vec![0; wants.len()];
    for (served, &index) in order.iter().enumerate() {
        shares[index] = wants[index].min(supply / (wants.len() - served) as u64);
        supply -= shares[index];
    }
    shares
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(10);
    const TOTAL: u64 = 1 << 20;

    #[test]
    fn a_job_that_stalls_gets_all_the_cache_it_can_use() {
        let mut appetite = Appetite::new();
        (0..50).for_each(|_| appetite.observe(TICK, TICK / 2));
        assert!(appetite.pages(TOTAL) > TOTAL);
    }

    #[test]
    fn a_job_that_does_not_use_its_memory_gives_the_cache_back() {
        let mut appetite = Appetite::new();
        (0..3000).for_each(|_| appetite.observe(TICK, Duration::ZERO));
        assert!(appetite.pages(TOTAL) < TOTAL / 10);
    }

    #[test]
    fn what_a_small_job_leaves_goes_to_the_large_ones() {
        assert_eq!(share_fairly(100, &[80, 10, 60]), [45, 10, 45]);
        assert_eq!(share_fairly(100, &[5, 10]), [5, 10]);
    }
}
