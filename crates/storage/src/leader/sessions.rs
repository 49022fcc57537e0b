//! Ends silent sessions, and destroys the unlinked files that no session holds.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, SystemTime};

use sk_protocol::storage::{InodeId, PAGE_ITEMS_MAX, SessionHeartbeat, SessionHolder, SessionId};

use crate::monitor::Monitor;
use crate::names::{Command, Names};

const TICKS_PER_SECOND: u64 = 4;
/// Heartbeats come once a second, so a shorter grace time would end healthy sessions.
const SILENT_SECONDS_MIN: u64 = 5;
/// The manager's fence normally ends a node's session. This only covers a fence that never comes, and
/// is not granted to a node whose lease holds somebody up.
const PATIENCE_WITH_NODES: u64 = 20;

#[derive(Default)]
pub struct LastHeard {
    /// Counted in ticks rather than by the clock, so that a leader that was frozen blames nobody.
    silent_ticks: u64,
    orphans_heard: u64,
    held: Vec<InodeId>,
}

impl From<SessionHeartbeat> for LastHeard {
    fn from(heartbeat: SessionHeartbeat) -> Self {
        Self { silent_ticks: 0, orphans_heard: heartbeat.orphans_heard, held: heartbeat.held }
    }
}

pub async fn run(monitor: &Monitor) {
    let ticks_allowed = monitor.context.config.grace_seconds.max(SILENT_SECONDS_MIN) * TICKS_PER_SECOND;
    loop {
        tokio::time::sleep(Duration::from_secs(1) / TICKS_PER_SECOND as u32).await;
        let (silent, unheld) = monitor.group.read_local(|names| {
            let mut heard = monitor.leadership.heard.lock();
            (tick(names, &mut heard, ticks_allowed), unheld_orphans(names, &heard))
        });
        for session in silent {
            tracing::warn!(%session, "ending a silent session");
            _ = monitor.group.propose(&Command::EndSession(session, SystemTime::now().into())).await;
        }
        for orphans in unheld.chunks(PAGE_ITEMS_MAX as usize) {
            _ = monitor.group.propose(&Command::DestroyOrphans(orphans.into())).await;
        }
    }
}

/// Gives every session an entry, and returns those that have been silent for too long.
fn tick(names: &Names, heard: &mut HashMap<SessionId, LastHeard>, ticks_allowed: u64) -> Vec<SessionId> {
    heard.retain(|&session, _| names.has_session(session));
    let silent = names.sessions().filter(|(session, holder)| {
        let last = heard.entry(*session).or_default();
        last.silent_ticks += 1;
        last.silent_ticks > ticks_allowed
            && (last.silent_ticks > ticks_allowed * PATIENCE_WITH_NODES
                || !matches!(holder, SessionHolder::Node(_))
                || names.leases().is_in_the_way(*session))
    });
    silent.map(|(session, _)| session).collect()
}

fn unheld_orphans(names: &Names, heard: &HashMap<SessionId, LastHeard>) -> Vec<u64> {
    let heard_by_all = heard.values().map(|last| last.orphans_heard).min().unwrap_or(u64::MAX);
    let mut known = names.tree().orphans().take_while(|&(number, _)| number < heard_by_all).peekable();
    if known.peek().is_none() {
        return Vec::new();
    }
    let held: HashSet<_> = heard.values().flat_map(|last| &last.held).collect();
    known.filter(|(_, inode)| !held.contains(inode)).map(|(number, _)| number).collect()
}
