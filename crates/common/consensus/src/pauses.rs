//! The time for which this replica did not run, as on a machine that is starved of CPU time. There is no clock in this file.
//!
//! A peer's silence during such a pause says nothing against that peer. So it does not count towards missing a leader or a
//! quorum, and replicas that are starved together keep their leader. That decides only when there is an election, never
//! what is committed or read.

use std::collections::VecDeque;
use std::time::Duration;

/// As much of a gap between two ticks counts as running, so that even a starved group replaces a leader that has gone.
const GAP_MAX: Duration = Duration::from_millis(150);
/// A replica that wakes more rarely than this may get only a moment each time, and so may its leader. A heartbeat then takes
/// several such turns to arrive, so each counts for less.
const LONG_GAP: Duration = Duration::from_secs(1);
const PART_OF_A_LONG_GAP: Duration = Duration::from_millis(20);
/// By then the replica has run for longer than any silence that it judges.
const REMEMBERED_PAUSES: usize = 64;

/// Times may count from any fixed moment.
#[derive(Default)]
pub struct Pauses {
    last_tick: Option<Duration>,
    /// When each began and ended.
    latest: VecDeque<(Duration, Duration)>,
}

impl Pauses {
    /// Call this several times in each [`GAP_MAX`].
    pub fn tick(&mut self, now: Duration) {
        self.latest.extend(self.unnoticed(now));
        self.latest.drain(..self.latest.len().saturating_sub(REMEMBERED_PAUSES));
        self.last_tick = Some(now);
    }

    /// For how much of the `span` that ends now the replica has run.
    pub fn running_part(&self, span: Duration, now: Duration) -> Duration {
        let pauses = self.latest.iter().copied().chain(self.unnoticed(now));
        let overlaps = pauses.map(|(began, ended)| ended.saturating_sub(began.max(now.saturating_sub(span))));
        span.saturating_sub(overlaps.sum())
    }

    /// After a pause, a message may be handled before the next tick.
    fn unnoticed(&self, now: Duration) -> Option<(Duration, Duration)> {
        let last = self.last_tick?;
        let running = if now.saturating_sub(last) > LONG_GAP { PART_OF_A_LONG_GAP } else { GAP_MAX };
        Some((last + running, now)).filter(|(began, ended)| began < ended)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::LEADERS_LEASE;

    #[test]
    fn a_silence_hardly_grows_during_a_pause_but_does_over_many() {
        let (mut pauses, seconds) = (Pauses::default(), Duration::from_secs);
        pauses.tick(seconds(10));
        assert_eq!(pauses.running_part(seconds(6), seconds(15)), seconds(1) + PART_OF_A_LONG_GAP);
        (15..25).for_each(|now| pauses.tick(seconds(now)));
        assert_eq!(pauses.running_part(seconds(14), seconds(24)), PART_OF_A_LONG_GAP + 9 * GAP_MAX);
    }

    /// Each of three replicas has every third turn, and the leader can miss some of its own.
    #[test]
    fn a_lease_outlasts_twelve_rare_turns_but_not_sixty() {
        let (mut pauses, mut now) = (Pauses::default(), Duration::ZERO);
        pauses.tick(now);
        let silences: Vec<_> = (1..=60)
            .map(|turn| {
                for millis in [1200, if turn % 3 == 0 { 50 } else { 0 }] {
                    now += Duration::from_millis(millis);
                    pauses.tick(now);
                }
                pauses.running_part(now, now)
            })
            .collect();
        assert!(silences[11] < LEADERS_LEASE && silences[59] > 2 * LEADERS_LEASE, "{silences:?}");
    }
}
