//! How large a cache would have spared each fill: the raw material of a job's miss curve.
//!
//! A page that comes back after `n` other fills would have stayed in a cache of `n` more pages, as in Linux's `mm/workingset.c`.
//! But without access bits hot pages are evicted too, and come straight back. A slightly larger cache would not spare those: they
//! go on for as long as anything is evicted. So each fill counts by how long its page was away, and so by the room that it made.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use crate::budget::Budget;
use crate::table::{Entry, Tick};

/// Sizes are rounded up by at most 1 in 2 to this power.
const PRECISION: u32 = 5;
/// In pages, and as powers of 2: 4 MiB and 4 TiB.
const SMALLEST: u32 = 10;
const LARGEST: u32 = 30;
const BUCKETS: usize = ((LARGEST - SMALLEST) << PRECISION) as usize;
/// A fill costs as much as this many more pages would.
const FILL_WEIGHT: u64 = 8;

pub struct Refaults {
    weights: Box<[AtomicU64]>,
    has_news: AtomicBool,
    /// At the last eviction, or 0. The limit may have grown since.
    limit: AtomicU64,
    /// The largest cache that the job could ever have used.
    most: AtomicU64,
    /// When the weights were last aged.
    aged: AtomicU64,
}

impl Default for Refaults {
    fn default() -> Self {
        let (has_news, limit, most, aged) = Default::default();
        Self { weights: (0..BUCKETS).map(|_| AtomicU64::new(0)).collect(), has_news, limit, most, aged }
    }
}

impl Refaults {
    pub(crate) fn note_eviction(&self, budget: &Budget) {
        self.limit.store(budget.geometry().limit, Relaxed);
        self.most.fetch_max(budget.limit_to_fit(), Relaxed);
    }

    /// `pages` are about to be filled, and `entry` is that of one of them.
    pub(crate) fn record(&self, budget: &Budget, entry: Entry, pages: u64, now: Tick) {
        let (limit, most) = (self.limit.load(Relaxed), self.most.load(Relaxed));
        let (size, weight) = if limit == 0 {
            return;
        } else if entry.has(Entry::STORED) {
            (limit + entry.age(now).min(most.saturating_sub(limit)), pages + FILL_WEIGHT)
        } else if budget.spare_room() <= pages as i64 {
            // Growth costs an eviction and no fetch, unless the cache holds all of the job.
            (budget.limit_to_fit().max(limit), pages.div_ceil(2))
        } else {
            return;
        };
        self.weights[bucket_of(size)].fetch_add(weight * (size.saturating_sub(limit) + 1), Relaxed);
        if !self.has_news.load(Relaxed) {
            self.has_news.store(true, Relaxed);
        }
    }

    /// Sizes in pages, each with the weight of the recent fills that only so large a cache would have spared. There are none
    /// if there has been no such fill since the last call.
    pub fn recent(&self, now: Tick) -> Vec<(u64, u64)> {
        let buckets = if self.has_news.swap(false, Relaxed) { &self.weights[..] } else { return Vec::new() };
        // A fill is recent until about all the absent pages could have come back.
        let absent = self.most.load(Relaxed).saturating_sub(self.limit.load(Relaxed)).max(1 << SMALLEST);
        let fills = now.0.saturating_sub(self.aged.swap(now.0, Relaxed));
        let forgotten = -(-(fills as f64) / absent as f64).exp_m1();
        let age = |(bucket, weight): (usize, &AtomicU64)| {
            let old = Some(weight.load(Relaxed)).filter(|&old| old > 0)?;
            weight.fetch_sub(((old as f64 * forgotten).ceil() as u64).min(old), Relaxed);
            Some((end_of(bucket), old))
        };
        buckets.iter().enumerate().filter_map(age).collect()
    }
}

fn bucket_of(pages: u64) -> usize {
    let pages = pages.clamp(1 << SMALLEST, (1 << LARGEST) - 1);
    let step = (pages >> (pages.ilog2() - PRECISION)) - (1 << PRECISION);
    ((pages.ilog2() - SMALLEST) << PRECISION) as usize + step as usize
}

fn end_of(bucket: usize) -> u64 {
    let (octave, step) = (bucket as u32 >> PRECISION, bucket as u64 % (1 << PRECISION));
    ((1 << PRECISION) + step + 1) << (SMALLEST + octave - PRECISION)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_size_is_rounded_up_by_a_few_percent() {
        for pages in [1 << SMALLEST, 5000, 65_535, 65_536, 1_234_567, (1 << LARGEST) - 1] {
            assert!((pages + 1..=pages + pages / 32).contains(&end_of(bucket_of(pages))), "{pages}");
        }
        assert_eq!(bucket_of(u64::MAX), BUCKETS - 1);
    }
}
