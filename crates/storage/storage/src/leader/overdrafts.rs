//! Joins the extents of users whose overwrites have split so many that they are far beyond their quotas.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_protocol::storage::InodeId;
use tokio::sync::Notify;

use super::Replica;
use super::defragmentation::defragment;
use super::rewrite::open_session;
use crate::names::{Command, Kept};

/// A search looks at every inode, so one that was in vain is not repeated sooner.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Overdrafts {
    waiting: Mutex<BTreeSet<u32>>,
    failed_at: Mutex<BTreeMap<u32, Instant>>,
    alarm: Notify,
}

impl Overdrafts {
    /// For a user who is overdrawn. Returns whether waiting may help.
    pub fn note_waiting(&self, uid: u32) -> bool {
        let mut failed_at = self.failed_at.lock();
        failed_at.retain(|_, at| at.elapsed() < PAUSE_AFTER_FAILURE);
        let may_help = !failed_at.contains_key(&uid);
        if may_help {
            self.waiting.lock().insert(uid);
            self.alarm.notify_one();
        }
        may_help
    }
}

pub async fn run(replica: &Replica) {
    let overdrafts = &replica.leadership.overdrafts;
    loop {
        overdrafts.alarm.notified().await;
        let users = std::mem::take(&mut *overdrafts.waiting.lock());
        for uid in users {
            if replica.group.read_local(|names| names.is_overdrawn(uid)) && !join_extents(replica, uid).await
            {
                overdrafts.failed_at.lock().insert(uid, Instant::now());
            }
        }
    }
}

/// Returns whether it has left any file with fewer extents, or found more of the extents to be due to holes.
async fn join_extents(replica: &Replica, uid: u32) -> bool {
    let Ok(session) = open_session(replica).await else { return false };
    let (mut next, mut has_joined, mut bytes) = (Some(InodeId(0)), false, 0);
    while let Some(first) = next {
        let mut files = Vec::new();
        next = replica.group.read_local(|names| names.find_charged_for_extents(first, uid, &mut files));
        for file in files {
            let count = || replica.group.read_local(|names| names.extent_count(file));
            let before = count();
            _ = defragment(replica, &session, file, Kept::Copied, || true).await;
            has_joined |= count() < before;
            bytes += replica.group.read_local(|names| names.extent_bytes_if_joined(file)).unwrap_or(0);
        }
        tokio::task::yield_now().await;
    }
    let (excused, is_known_to_all) =
        replica.group.read_local(|names| (names.excused_extent_bytes(uid), names.has_revised_rules()));
    let has_logged = bytes != excused
        && is_known_to_all
        && replica.group.propose(&Command::ExcuseExtents { uid, bytes }).await.is_ok();
    has_joined || (has_logged && bytes > excused)
}
