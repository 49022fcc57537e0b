//! How long a reader prefers the other copy, after a node has let it down.

use std::time::{Duration, Instant};

/// A node that let a read down is avoided for this many times as long as it cost.
const AVOIDANCE: u32 = 100;
/// And for this many reads, or a job that seldom misses would meet a limping node in more than 1% of them.
const AVOIDED_READS: u64 = 256;
const MAX_AVOIDANCE: Duration = Duration::from_secs(2);

pub struct Avoidance {
    since: Instant,
    until: Instant,
    reads: u64,
}

impl Avoidance {
    pub fn new(now: Instant, cost: Duration) -> Self {
        Self { since: now, until: now + (cost * AVOIDANCE).min(MAX_AVOIDANCE), reads: 0 }
    }

    /// Of two nodes that are both avoided, the one that was late longer ago is the likelier to be back.
    pub fn since(&self) -> Instant {
        self.since
    }

    /// Counts a read, and says whether that must still go round the node.
    pub fn outlasts_read(&mut self, now: Instant) -> bool {
        self.reads += 1;
        now < self.until || (self.reads < AVOIDED_READS && now - self.since < MAX_AVOIDANCE)
    }
}
