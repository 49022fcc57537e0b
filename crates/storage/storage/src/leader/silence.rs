//! Decides which sessions have been silent for too long. There is no socket or clock in this file.

use std::collections::BTreeMap;
use std::time::Duration;

use sk_protocol::storage::{SessionHolder, SessionId};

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

impl Silences {
    pub const TICK: Duration = Duration::from_millis(1000 / TICKS_PER_SECOND);

    pub fn heard(&mut self, session: SessionId) {
        self.0.remove(&session);
    }

    /// Gives the sessions that must end now.
    pub fn tick(&mut self, names: &Names, grace_seconds: u64) -> Vec<SessionId> {
        // The grace time includes the ending, and ticks run late.
        let allowed = grace_seconds.max(GRACE_SECONDS_MIN).saturating_mul(TICKS_PER_SECOND * 11) / 12;
        self.0.retain(|&session, _| names.has_session(session));
        let silent = names.sessions().filter(|(session, holder)| {
            let ticks = self.0.entry(*session).or_default();
            *ticks += 1;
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
