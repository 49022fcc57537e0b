//! What reads have shown of the network, for timeouts and for the pager's policies.

use std::time::Duration;

use sk_protocol::page::PAGE_BYTES;

use crate::Urgency;

/// The other copy is asked when a node has sent nothing for several usual waits, but never sooner than this.
pub const MIN_TIMEOUT: Duration = Duration::from_micros(600);
pub const MAX_TIMEOUT: Duration = Duration::from_secs(1);
const USUAL_WAITS: u32 = 6;
/// For a node that has the only copy.
pub const MIN_LONG_TIMEOUT: Duration = Duration::from_millis(100);
/// Smaller answers say more of the round trip than of the bandwidth.
const MAX_ROUND_TRIP_PAGES: usize = 4;
const MIN_BANDWIDTH_PAGES: usize = 16;

/// Medians of recent reads, so that a caller that was preempted hardly moves them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LinkEstimate {
    /// From asking for a page to having it.
    pub round_trip: Duration,
    /// The rate at which one node's answer arrives, once it has begun.
    pub bytes_per_second: u64,
}

pub struct Estimator {
    /// A moving average of the time to an answer's first bytes, for each urgency.
    usual_wait: [Duration; 2],
    round_trip_seconds: Median,
    page_seconds: Median,
}

impl Default for Estimator {
    /// Until there is a measurement, a rack's Ethernet.
    fn default() -> Self {
        Self {
            usual_wait: [Duration::from_millis(1); 2],
            round_trip_seconds: Median::guess(50e-6),
            page_seconds: Median::guess(2e-6),
        }
    }
}

impl Estimator {
    pub fn first_bytes_came(&mut self, urgency: Urgency, wait: Duration) {
        let usual = &mut self.usual_wait[urgency as usize];
        *usual = (*usual * 7 + wait) / 8;
    }

    /// For an answer that waited behind no other.
    pub fn answer_came(&mut self, pages: usize, took: Duration) {
        let seconds = took.as_secs_f64();
        if pages <= MAX_ROUND_TRIP_PAGES {
            self.round_trip_seconds.add(seconds);
        } else if pages >= MIN_BANDWIDTH_PAGES {
            let transfer = (seconds - self.round_trip_seconds.value).max(seconds / 8.0);
            self.page_seconds.add(transfer / pages as f64);
        }
    }

    /// How long a node may be silent, if it has let this read down `strikes` times.
    pub fn timeout(&self, urgency: Urgency, strikes: usize) -> Duration {
        let floor = match urgency {
            Urgency::Demand => MIN_TIMEOUT,
            Urgency::Prefetch => 10 * MIN_TIMEOUT,
        };
        back_off((self.usual_wait[urgency as usize] * USUAL_WAITS).max(floor), strikes)
    }

    pub fn link(&self) -> LinkEstimate {
        LinkEstimate {
            round_trip: Duration::from_secs_f64(self.round_trip_seconds.value),
            bytes_per_second: (PAGE_BYTES as f64 / self.page_seconds.value) as u64,
        }
    }
}

pub fn back_off(timeout: Duration, strikes: usize) -> Duration {
    (timeout * 4u32.pow(strikes.min(6) as u32)).min(MAX_TIMEOUT)
}

/// Moves a fixed ratio towards each sample, and so settles where half of them are larger. The first steps are long.
struct Median {
    value: f64,
    step: f64,
}

impl Median {
    const LAST_STEP: f64 = 0.03;

    fn guess(value: f64) -> Self {
        Self { value, step: 1.0 }
    }

    fn add(&mut self, sample: f64) {
        let ratio = 1.0 + self.step;
        self.value = sample.clamp(self.value / ratio, self.value * ratio).max(1e-9);
        self.step = (self.step * 0.9).max(Self::LAST_STEP);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_estimate_finds_a_slow_link_and_ignores_a_few_stalls() {
        let mut estimator = Estimator::default();
        for read in 1..=100 {
            let stall = Duration::from_millis(if read % 10 == 0 { 500 } else { 0 });
            estimator.answer_came(1, Duration::from_millis(3) + stall);
            estimator.answer_came(100, Duration::from_micros(3000 + 4096) + stall);
        }
        let link = estimator.link();
        assert!((2900..3200).contains(&link.round_trip.as_micros()), "{link:?}");
        assert!((95..105).contains(&(link.bytes_per_second / 1_000_000)), "{link:?}");
    }
}
