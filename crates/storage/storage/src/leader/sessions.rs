//! Ends silent sessions, and destroys the unlinked files that no session holds.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, SystemTime};

use sk_consensus::GroupError;
use sk_protocol::storage::{
    Attributes, Held, InodeId, NamesReply, PAGE_ITEMS_MAX, SessionHeartbeat, SessionId,
};

use super::{Replica, Silences, silences_copy};
use crate::names::{Command, Names};

#[derive(Default)]
pub struct LastHeard {
    pub term: u64,
    sequence: u64,
    pub ready_for_snapshot: Option<u64>,
    orphans_heard: u64,
    held: Held,
    /// Absent until its first heartbeat.
    pub mirrors_folder_locks: Option<bool>,
}

impl LastHeard {
    /// A session can take over the hold on an old orphan, so a heartbeat that a later one has passed must not count.
    /// That later one may have gone to an earlier leader, unless the session has heard of this leader's `term`.
    pub fn hear(&mut self, heartbeat: SessionHeartbeat, term: u64) {
        self.mirrors_folder_locks = Some(heartbeat.mirrors_folder_locks);
        let SessionHeartbeat { sequence, term_heard, ready_for_snapshot, orphans_heard, held, .. } =
            heartbeat;
        if sequence == 0 || (sequence > self.sequence && term_heard == term) {
            *self = Self { term, sequence, ready_for_snapshot, orphans_heard, held, ..*self };
        }
    }
}

pub async fn run(replica: &Replica) {
    let inherited = silences_copy::inherit(replica).await;
    *replica.leadership.silences.lock() = inherited;
    loop {
        tokio::time::sleep(Silences::TICK).await;
        let (silent, unheld) = replica.group.read_local(|names| {
            replica.leadership.folder_users.lock().retain(|session| names.has_session(session));
            let mut heard = replica.leadership.heard.lock();
            heard.retain(|&session, _| names.has_session(session));
            names.sessions().for_each(|(session, _)| _ = heard.entry(session).or_default());
            let silent = replica.leadership.silences.lock().tick(names, replica.config.grace_seconds);
            (silent, unheld_orphans(names, &heard))
        });
        let long = replica.leadership.silences.lock().long();
        replica.leadership.silences_copy.learn(Duration::ZERO, long);
        for session in silent {
            tracing::warn!(%session, "ending a silent session");
            _ = replica.group.propose(&Command::EndSession(session, SystemTime::now().into())).await;
        }
        for orphans in unheld.chunks(PAGE_ITEMS_MAX as usize) {
            _ = replica.group.propose(&Command::DestroyOrphans(orphans.into())).await;
        }
    }
}

fn unheld_orphans(names: &Names, heard: &HashMap<SessionId, LastHeard>) -> Vec<u64> {
    let heard_by_all = heard.values().map(|last| last.orphans_heard).min().unwrap_or(u64::MAX);
    let mut known = names.tree().orphans().take_while(|&(number, _)| number < heard_by_all).peekable();
    if known.peek().is_none() {
        return Vec::new();
    }
    let is_held = held_by_sessions(heard);
    known
        .filter(|&(_, inode)| !is_held(inode))
        .filter(|(_, inode)| !names.is_held_by_a_checkpoint(*inode))
        .map(|(number, _)| number)
        .collect()
}

fn held_by_sessions(heard: &HashMap<SessionId, LastHeard>) -> impl Fn(InodeId) -> bool + use<> {
    let held: HashSet<_> = heard.values().flat_map(|last| &last.held.listed).copied().collect();
    let all_held_from = heard.values().filter_map(|last| last.held.all_from).min();
    move |inode| held.contains(&inode) || all_held_from.is_some_and(|first| inode >= first)
}

/// The orphans that no session is known to hold, with their numbers. Some session may have yet to say so.
fn closed_orphans<'a>(
    replica: &Replica,
    names: &'a Names,
) -> impl Iterator<Item = (u64, Attributes)> + use<'a> {
    let is_held = held_by_sessions(&replica.leadership.heard.lock());
    let closed = names.tree().orphans().filter(move |&(_, id)| !is_held(id));
    closed.filter_map(|(number, id)| Some((number, names.tree().attributes(id).ok()?)))
}

/// Whether deleted files will free room once a silent session has answered or ended.
pub fn room_awaits_a_silent_session(replica: &Replica) -> bool {
    let is_any_silent = !replica.leadership.silences.lock().long().is_empty();
    is_any_silent
        && replica.group.read_local(|names| {
            closed_orphans(replica, names)
                .any(|(_, file)| file.allocated_bytes() > 0 && !names.is_held_by_a_checkpoint(file.inode))
        })
}

/// Answers [`WantQuota`](sk_protocol::storage::NamesRequest::WantQuota). As a last resort it drops checkpoints.
pub async fn reclaim_quota(replica: &Replica, uid: u32, last: u64) -> Result<NamesReply, GroupError> {
    if replica.group.read_local(|names| names.is_overdrawn(uid))
        && replica.leadership.overdrafts.note_waiting(uid)
    {
        return Ok(NamesReply::Reclaiming { last_orphan: last });
    }
    let found = replica.group.read_local(|names| {
        let own = closed_orphans(replica, names).filter(|(number, file)| *number <= last && file.uid == uid);
        let (kept, free): (Vec<_>, Vec<_>) =
            own.partition(|(_, file)| names.is_held_by_a_checkpoint(file.inode));
        let mut kept = kept
            .iter()
            .rev()
            .map(|(number, file)| (*number, Vec::from_iter(names.standbys_holding(file.inode))));
        match free.last() {
            Some(&(number, _)) => {
                Some((kept.next().map_or(number, |(other, _)| other.max(number)), Vec::new()))
            }
            None => kept.find(|(_, standbys)| !standbys.is_empty()),
        }
    });
    let Some((last_orphan, standbys)) = found else { return Ok(NamesReply::Done) };
    if !standbys.is_empty() {
        _ = replica.group.propose(&Command::ForgetCheckpoints(standbys)).await?;
    }
    Ok(NamesReply::Reclaiming { last_orphan })
}

#[cfg(test)]
mod tests {
    use sk_protocol::storage::InodeId;

    use super::*;

    #[test]
    fn a_late_heartbeat_gives_up_no_hold_at_the_same_leader_or_the_next() {
        let heartbeat = |sequence, term_heard, held: &[InodeId]| SessionHeartbeat {
            session: SessionId(1),
            sequence,
            term_heard,
            orphans_heard: 1,
            held: Held::new(held.into()),
            abandoned: Vec::new(),
            map_version: 0,
            ready_for_snapshot: None,
            mirrors_folder_locks: false,
            open_folders: None,
        };
        let (mut same, mut next) = (LastHeard::default(), LastHeard::default());
        same.hear(heartbeat(8, 1, &[InodeId(9)]), 1);
        same.hear(heartbeat(7, 1, &[]), 1);
        assert_eq!(same.held.listed, [InodeId(9)]);
        next.hear(heartbeat(7, 1, &[]), 2);
        assert_eq!(next.orphans_heard, 0);
        next.hear(heartbeat(9, 2, &[]), 2);
        assert_eq!(next.orphans_heard, 1);
    }
}
