//! Tells whether a thread has lately spent much of its time waiting for a CPU.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_secs(2);
/// The heartbeat thread has the highest ordinary priority, so it never waits this long on a machine that is merely busy.
const WAIT_MAX: Duration = Duration::from_millis(500);
const REMEMBERED_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Starvation {
    /// Each time at which the thread looked, with its total wait until then.
    samples: VecDeque<(Instant, Duration)>,
    last_seen: Option<Instant>,
}

impl Starvation {
    pub fn observe(&mut self, now: Instant, waited: Duration) -> bool {
        self.samples.push_back((now, waited));
        while self.samples.get(1).is_some_and(|&(at, _)| now - at > WINDOW) {
            self.samples.pop_front();
        }
        if waited.saturating_sub(self.samples[0].1) > WAIT_MAX {
            self.last_seen = Some(now);
        }
        self.last_seen.is_some_and(|at| now - at < REMEMBERED_FOR)
    }
}
