//! Ends the leases of sessions that have ended, once their nodes can no longer trust them.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use sk_protocol::storage::{LEASE_TERM, SessionId};

use super::Replica;
use crate::names::{Command, Names};

const TICK: Duration = Duration::from_millis(50);
/// Allows for a clock that runs a tenth faster than the holder's.
const LAPSE: Duration = LEASE_TERM.saturating_mul(11).checked_div(10).unwrap();

/// Knows a time by which each session had sent the last request that found it alive. Its term counts from then.
/// Times are from one monotonic clock.
#[derive(Default)]
pub struct Lapses {
    /// Whatever another leader answered was sent before this one was elected.
    elected: Duration,
    /// Kept only while it matters.
    heard: BTreeMap<SessionId, Duration>,
    /// When each ended session was first seen to be. What it has sent since has renewed nothing.
    ended: BTreeMap<SessionId, Duration>,
}

impl Lapses {
    pub fn elected(&mut self, now: Duration) {
        self.elected = now;
    }

    /// Call this before the request is looked at.
    pub fn heard(&mut self, session: SessionId, now: Duration) {
        self.heard.insert(session, now);
    }

    pub fn has_heard_lately(&self, session: SessionId) -> bool {
        self.heard.contains_key(&session)
    }

    /// Gives the sessions whose terms have run out. `names` must be from this leader's own term, and `now` read after it.
    pub fn tick(&mut self, names: &Names, now: Duration) -> Vec<SessionId> {
        let has_run_out = |since: Duration| now.saturating_sub(since) > LAPSE;
        self.heard.retain(|_, at| !has_run_out(*at));
        let since = |session| self.ended.get(&session).copied().unwrap_or(now);
        self.ended = names.leases().lapsing().map(|session| (session, since(session))).collect();
        let is_silent = |session| has_run_out(self.elected) && !self.heard.contains_key(&session);
        let lapsed = self.ended.iter().filter(|&(&session, &since)| has_run_out(since) || is_silent(session));
        lapsed.map(|(session, _)| *session).collect()
    }
}

pub async fn run(replica: &Replica, term: u64) {
    let leadership = &replica.leadership;
    leadership.lapses.lock().elected(leadership.now());
    loop {
        let tick = |names: &Names| leadership.lapses.lock().tick(names, leadership.now());
        for session in replica.group.read_own_term(term, tick).unwrap_or_default() {
            let now = SystemTime::now().into();
            replica.group.read_local(|names| leadership.looks.lock().note_lapse(names, session, now));
            _ = replica.group.propose(&Command::FreeLeases { session }).await;
        }
        _ = tokio::time::timeout(TICK, leadership.session_ended.notified()).await;
    }
}
