//! Ends the leases of sessions that have ended, once their nodes can no longer trust them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use sk_protocol::storage::{LEASE_TERM, SessionId};

use crate::monitor::Monitor;
use crate::names::{Command, Names};

const TICK: Duration = Duration::from_millis(50);
/// Allows for a clock that runs a tenth faster than the holder's.
const LAPSE: Duration = LEASE_TERM.saturating_mul(11).checked_div(10).unwrap();

/// When each ended session was first seen here. Every request that found it alive was sent before that, whoever
/// answered it, so it does not matter who has led since or for how long.
#[derive(Default)]
pub struct Lapses(BTreeMap<SessionId, Duration>);

impl Lapses {
    /// Gives the sessions whose terms have run out. `now` must be read after `names`, from a monotonic clock.
    pub fn tick(&mut self, names: &Names, now: Duration) -> Vec<SessionId> {
        let since = |session| self.0.get(&session).copied().unwrap_or(now);
        self.0 = names.leases().lapsing().map(|session| (session, since(session))).collect();
        self.0.iter().filter(|(_, since)| now - **since > LAPSE).map(|(session, _)| *session).collect()
    }
}

pub async fn run(monitor: &Monitor) {
    let (mut lapses, start) = (Lapses::default(), Instant::now());
    loop {
        for session in monitor.group.read_local(|names| lapses.tick(names, start.elapsed())) {
            _ = monitor.group.propose(&Command::EndLeases(session)).await;
        }
        tokio::time::sleep(TICK).await;
    }
}
