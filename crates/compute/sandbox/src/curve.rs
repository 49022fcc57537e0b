//! The time that a job has lost to paging, by the size of cache that would have spared it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use sk_protocol::miss_curve::MissPoint;

const REPORTED_POINTS: u64 = 24;
/// Less is forgotten, so that a calm job's curve is empty.
const LEAST_SECONDS: f64 = 1e-6;

/// Seconds by bytes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Curve(BTreeMap<u64, f64>);

impl Curve {
    /// Divides `lost` among sizes by their weights.
    pub fn add(&mut self, lost: Duration, weights: &[(u64, u64)]) {
        let total: f64 = weights.iter().map(|&(_, weight)| weight as f64).sum();
        for &(bytes, weight) in weights.iter().filter(|_| !lost.is_zero()) {
            *self.0.entry(bytes).or_default() += lost.as_secs_f64() * weight as f64 / total;
        }
    }

    /// Keeps the share `kept` of what it has, and adds what `later` has more than `earlier`.
    pub fn follow(&mut self, kept: f64, earlier: &Self, later: &Self) {
        self.0.values_mut().for_each(|seconds| *seconds *= kept);
        for (&bytes, seconds) in &later.0 {
            *self.0.entry(bytes).or_default() += seconds - earlier.0.get(&bytes).unwrap_or(&0.0);
        }
        self.0.retain(|_, seconds| seconds.is_finite() && *seconds > LEAST_SECONDS);
    }

    /// The seconds that would have been lost with this cache.
    pub fn delay_with(&self, bytes: u64) -> f64 {
        self.above(bytes).fold(0.0, |sum, (_, seconds)| sum + seconds)
    }

    /// The larger cache that would have saved most for each byte added, and those seconds a byte. It may lie beyond a plateau.
    pub fn best_step_from(&self, bytes: u64) -> Option<(u64, f64)> {
        let steps = self.above(bytes).scan(0.0, |saved, (size, seconds)| {
            *saved += seconds;
            Some((size, *saved / (size - bytes) as f64))
        });
        steps.max_by(|a, b| a.1.total_cmp(&b.1))
    }

    /// Evenly spaced, from `bytes` to the cache that would have lost nothing. There are none if nothing was lost.
    pub fn points_from(&self, bytes: u64) -> Vec<MissPoint> {
        let Some((&largest, _)) = self.0.last_key_value() else { return Vec::new() };
        let step = largest.saturating_sub(bytes).div_ceil(REPORTED_POINTS - 1);
        let count = if step == 0 { 1 } else { REPORTED_POINTS };
        let sizes = (0..count).map(|point| bytes.saturating_add(step.saturating_mul(point)));
        sizes
            .map(|cache_bytes| MissPoint { cache_bytes, delay_seconds: self.delay_with(cache_bytes) })
            .collect()
    }

    fn above(&self, bytes: u64) -> impl Iterator<Item = (u64, f64)> {
        self.0.range(bytes.saturating_add(1)..).map(|(&size, &seconds)| (size, seconds))
    }
}

/// Of a size over time.
pub struct Mean {
    since: Instant,
    until: Instant,
    byte_seconds: f64,
}

impl Mean {
    pub fn since(since: Instant) -> Self {
        Self { since, until: since, byte_seconds: 0.0 }
    }

    /// Gives the mean so far.
    pub fn add(&mut self, now: Instant, bytes: u64) -> u64 {
        self.byte_seconds += bytes as f64 * (now - std::mem::replace(&mut self.until, now)).as_secs_f64();
        (self.byte_seconds / (now - self.since).as_secs_f64()) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_curve_says_what_each_cache_would_have_cost_and_sees_past_a_plateau() {
        let mut curve = Curve::default();
        curve.add(Duration::from_secs(10), &[(200, 1), (400, 8), (900, 1)]);
        assert_eq!([100, 200, 399, 900].map(|bytes| curve.delay_with(bytes)), [10.0, 9.0, 9.0, 0.0]);
        assert_eq!(curve.best_step_from(100), Some((400, 0.03)));
        assert_eq!(curve.points_from(100).last().unwrap().delay_seconds, 0.0);
    }
}
