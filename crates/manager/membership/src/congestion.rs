//! Tells whether this machine's link is full: it carries much, and small packets wait in its queue.
//!
//! A probe cannot tell that from outside, since its handshake waits in the same queue.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_transport::answers_within;
use tokio::time::sleep;

use crate::traffic::{Traffic, WIDE_BYTES_PER_SECOND};

/// Far above a round trip within a rack, and below the one at which probes begin to fail.
const QUEUE_TIME: Duration = Duration::from_millis(50);
/// The longest queue moves from node to node, and complaints outlast their cause by a few probes.
const REMEMBERED_FOR: Duration = Duration::from_secs(10);

/// Whether packets between these two addresses cross a link.
pub fn are_on_different_machines(one: &str, other: &str) -> bool {
    let [one, other] = [one, other].map(|address| address.rsplit_once(':').map(|(host, _)| host));
    one != other
}

#[derive(Default)]
pub struct Congestion {
    last_seen: Mutex<Option<Instant>>,
}

impl Congestion {
    pub fn is_recent(&self) -> bool {
        self.last_seen.lock().is_some_and(|at| at.elapsed() < REMEMBERED_FOR)
    }

    /// Measures the queue by pinging `managers` on other machines, and only while the link is busy.
    pub async fn watch(&self, managers: &[String], until_next_look: fn() -> Duration) {
        for turn in (0..managers.len()).cycle() {
            let traffic = Traffic::from_now();
            sleep(until_next_look()).await;
            // One manager may be down or slow.
            let is_late =
                async |turn: usize| !answers_within(&managers[turn % managers.len()], QUEUE_TIME).await;
            if traffic.bytes_per_second() >= WIDE_BYTES_PER_SECOND
                && is_late(turn).await
                && is_late(turn + 1).await
            {
                *self.last_seen.lock() = Some(Instant::now());
            }
        }
    }
}
