//! Decides which sessions have been silent for too long. There is no socket or clock in this file.

use std::collections::BTreeMap;
use std::time::Duration;

use sk_protocol::storage::{PAGE_ITEMS_MAX, SessionHolder, SessionId};

use crate::names::Names;

const TICKS_PER_SECOND: u64 = 4;
/// Heartbeats come once a second, so a shorter grace time would end the sessions of a node with a brief outage.
const GRACE_SECONDS_MIN: u64 = 6;
/// The manager's fence normally ends a node's session. If that does not come, as when no compute node reaches
/// storage, a node that keeps nobody waiting gets this many grace times.
const GRACES_FOR_NODES: u64 = 20;

/// Counts ticks rather than reading a clock, so that a leader that was frozen, or whose clock was set, blames nobody.
#[derive(Default)]
pub struct Silences(BTreeMap<SessionId, u64>);

/// The grace time includes the ending, and ticks run late.
fn ticks_allowed(grace_seconds: u64) -> u64 {
    grace_seconds.max(GRACE_SECONDS_MIN).saturating_mul(TICKS_PER_SECOND * 11) / 12
}

impl Silences {
    pub const TICK: Duration = Duration::from_millis(1000 / TICKS_PER_SECOND);

    /// Goes on from an earlier leader's counts. That one may have been the one out of reach, or have heard a session
    /// since, so each still gets the least grace time.
    pub fn inherit(counts: Vec<(SessionId, u64)>, grace_seconds: u64) -> Self {
        let most = ticks_allowed(grace_seconds) - ticks_allowed(GRACE_SECONDS_MIN);
        Self(counts.into_iter().map(|(session, ticks)| (session, ticks.min(most))).collect())
    }

    /// The counts that are worth inheriting.
    pub fn long(&self) -> Vec<(SessionId, u64)> {
        let counts = self.0.iter().map(|(&session, &ticks)| (session, ticks));
        counts.filter(|&(_, ticks)| ticks > 2 * TICKS_PER_SECOND).take(PAGE_ITEMS_MAX as usize).collect()
    }

    pub fn heard(&mut self, session: SessionId) {
        self.0.remove(&session);
    }

    /// Gives the sessions that must end now.
    pub fn tick(&mut self, names: &Names, grace_seconds: u64) -> Vec<SessionId> {
        self.0.retain(|&session, _| names.has_session(session));
        let silent = names.sessions().filter(|(session, holder)| {
            let ticks = self.0.entry(*session).or_default();
            *ticks += 1;
            let allowed =
                ticks_allowed(if holder.is_storage_node() { GRACE_SECONDS_MIN } else { grace_seconds });
            let may_keep_others_waiting =
                || names.has_locks(*session) || names.leases().is_in_the_way(*session);
            *ticks > allowed
                && (*ticks / GRACES_FOR_NODES > allowed
                    || !matches!(holder, SessionHolder::Node(_))
                    || may_keep_others_waiting())
        });
        silent.map(|(session, _)| session).collect()
    }
}
