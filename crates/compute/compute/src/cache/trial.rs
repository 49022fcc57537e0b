//! Finds how little cache a job needs, when neither its user nor its earlier runs have said.
//!
//! Only eviction shows what a page is worth. So the job begins with little, and is held there for as long as it can afford:
//! it earns credit as it runs, and spends it on paging. What that shows goes into its advice, and packs its later runs.

use std::time::Duration;

use sk_protocol::miss_curve::TOLERABLE_DELAY;
use sk_protocol::size::MIB;

use crate::curve::Curve;

/// Of its reservation. Users ask for about twice their peaks, so this is 60% of a likely peak.
const FIRST_PERCENT: u64 = 30;
/// Less would free little, and cost huge pages and quick starts.
const LEAST_FIRST_BYTES: u64 = 256 * MIB;
const SMALLEST_BYTES: u64 = 128 * MIB;
const FIRST_CREDIT_SECONDS: f64 = 0.1;
/// Credit up to this is saved for the job's next growth. Beyond it, its cache shrinks.
const SAVED_SECONDS: f64 = 1.0;
const SHRINK_PER_SECOND: f64 = 0.05;
/// A job that has overspent earns in full only while this share of its memory is off the node, and a quarter as much with none.
const WORTHWHILE_SHARE: f64 = 0.25;

/// What has happened since the last review.
pub struct Observation<'a> {
    pub elapsed: Duration,
    pub lost_seconds: f64,
    pub recent: &'a Curve,
    /// With this much, it would evict nothing until the next review.
    pub unhindered_bytes: u64,
    /// Of its memory.
    pub absent_share: f64,
}

pub struct Trial {
    bytes: u64,
    most_used_bytes: u64,
    credit_seconds: f64,
    has_overspent: bool,
}

impl Trial {
    pub fn new(reservation_bytes: u64) -> Self {
        let bytes = (reservation_bytes / 100 * FIRST_PERCENT).max(LEAST_FIRST_BYTES);
        Self { bytes, most_used_bytes: 0, credit_seconds: FIRST_CREDIT_SECONDS, has_overspent: false }
    }

    pub fn observe(&mut self, seen: Observation) {
        let Observation { elapsed, lost_seconds, recent, unhindered_bytes, absent_share } = seen;
        let worth = if self.has_overspent { (absent_share / WORTHWHILE_SHARE).clamp(0.25, 1.0) } else { 1.0 };
        self.credit_seconds +=
            worth * TOLERABLE_DELAY * (elapsed.as_secs_f64() - lost_seconds).max(0.0) - lost_seconds;
        self.has_overspent |= self.credit_seconds <= 0.0;
        self.most_used_bytes = self.most_used_bytes.max(unhindered_bytes);
        // It could not use more before the next review, and may be able to afford less by then.
        let affordable = if self.credit_seconds > 0.0 {
            recent.smallest_within(self.credit_seconds).min(unhindered_bytes)
        } else {
            unhindered_bytes
        };
        if affordable > self.bytes {
            self.bytes = affordable;
        } else if self.credit_seconds > SAVED_SECONDS {
            let shrunk = self.bytes.min(self.most_used_bytes) as f64
                * (-SHRINK_PER_SECOND * elapsed.as_secs_f64()).exp();
            self.bytes = (shrunk as u64).max(affordable).max(SMALLEST_BYTES);
        }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }
}

#[cfg(test)]
mod tests {
    use sk_protocol::size::GIB;

    use super::*;

    const TICK: Duration = Duration::from_millis(10);

    /// Two minutes of a job that stalls for half its time while it has less than `hot_bytes`. Gives its cache, and what it lost.
    fn run(hot_bytes: u64) -> (u64, f64) {
        let (mut trial, mut recent, mut all_lost) = (Trial::new(GIB), Curve::default(), 0.0);
        for _ in 0..12_000 {
            let (lost, mut latest) = (TICK / 2 * u32::from(trial.bytes() < hot_bytes), Curve::default());
            latest.add(lost, &[(hot_bytes, 1)]);
            recent.follow(0.98, &Curve::default(), &latest);
            trial.observe(Observation {
                elapsed: TICK,
                lost_seconds: lost.as_secs_f64(),
                recent: &recent,
                unhindered_bytes: trial.bytes() + 64 * MIB,
                absent_share: 1.0 - trial.bytes() as f64 / (8 * GIB) as f64,
            });
            all_lost += lost.as_secs_f64();
        }
        (trial.bytes(), all_lost / (120.0 - all_lost))
    }

    #[test]
    fn a_job_that_stalls_gets_the_cache_that_it_needs_and_loses_under_a_fifth() {
        let (bytes, cost) = run(4 * GIB);
        assert!((3 * GIB..5 * GIB).contains(&bytes) && cost < 0.2, "{bytes} {cost}");
    }

    #[test]
    fn a_job_that_does_not_use_its_memory_gives_the_cache_back() {
        assert_eq!(run(0), (SMALLEST_BYTES, 0.0));
    }
}
