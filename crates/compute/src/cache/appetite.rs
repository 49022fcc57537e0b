//! Decides how much cache a job should have when its user did not say.
//!
//! Cache is rented, and paid for in time. A job starts with a grant, each second that it loses to paging buys it
//! more, and what it has slowly runs out. So the large jobs are squeezed, where the same loss of time frees the most.

use std::time::Duration;

/// 1.5 GiB. Paging a short job that is smaller costs it much, and frees little.
const GRANT_PAGES: f64 = (384 << 10) as f64;
/// The share of its memory that a job buys with a second.
const SHARE_PER_SECOND: f64 = 0.3;
/// A long job settles where it loses `DECAY_PER_SECOND / SHARE_PER_SECOND` of its time, times its local share.
const DECAY_PER_SECOND: f64 = 0.05;
/// Above 1, so that a job that pages badly is not paged at all.
const LARGEST_SHARE: f64 = 1.25;
/// 128 MiB.
const SMALLEST_CACHE_PAGES: f64 = (32 << 10) as f64;

pub struct Appetite {
    pages: f64,
    largest_total: u64,
}

impl Appetite {
    pub fn new() -> Self {
        Self { pages: GRANT_PAGES, largest_total: 0 }
    }

    /// Over the last `elapsed`, paging delayed the job by `lost`. It now has `total` pages in all.
    pub fn observe(&mut self, elapsed: Duration, lost: Duration, total: u64) {
        let most = self.pages.max(total as f64 * LARGEST_SHARE);
        // A job that is still growing has not had the time to show what it uses.
        if total <= self.largest_total {
            self.pages *= (-DECAY_PER_SECOND * elapsed.as_secs_f64()).exp();
        }
        self.largest_total = self.largest_total.max(total);
        let bought = total as f64 * SHARE_PER_SECOND * lost.as_secs_f64();
        self.pages = (self.pages + bought).clamp(SMALLEST_CACHE_PAGES, most);
    }

    pub fn pages(&self) -> u64 {
        self.pages as u64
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
        (0..1000).for_each(|_| appetite.observe(TICK, TICK / 2, TOTAL));
        assert!(appetite.pages() > TOTAL);
    }

    #[test]
    fn a_job_that_does_not_use_its_memory_gives_the_cache_back() {
        let mut appetite = Appetite::new();
        (0..3000).for_each(|_| appetite.observe(TICK, Duration::ZERO, TOTAL));
        assert!(appetite.pages() < TOTAL / 10);
    }

    #[test]
    fn what_a_small_job_leaves_goes_to_the_large_ones() {
        assert_eq!(share_fairly(100, &[80, 10, 60]), [45, 10, 45]);
        assert_eq!(share_fairly(100, &[5, 10]), [5, 10]);
    }
}
