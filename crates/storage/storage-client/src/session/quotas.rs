//! What a session does for users who are near their quotas, or over them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_protocol::storage::{Change, DiskUsage, FileError, Identity, NamesReply, NamesRequest, Query};

use super::{Session, expect_reply};

/// Deleted files stop counting within this time.
const RECLAIMING_TAKES: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// The most that a node's unsaved steps may add. Saving any of them tells the node who is near a limit, so this is also the
/// most by which its steps can take a user over one. docs/snapshots.md states both numbers.
pub(super) const UNSAVED_DATA_BYTES_MAX: u64 = 128 << 20;
pub(super) const UNSAVED_FILES_MAX: u64 = 8192;

/// What can refuse a change at the metadata service, and may make room once deleted files are destroyed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Limit {
    QuotaOf(u32),
    /// The room that is not reserved.
    Rack,
}

#[derive(Default)]
pub(super) struct Quotas {
    /// The users, and when we last heard of them.
    near: Mutex<(BTreeSet<u32>, Option<Instant>)>,
    /// When each limit last refused a change, unless something under it has been deleted here since. Only the first of a series
    /// waits for deleted files, since a waiting call may have a folder locked that other users need.
    refused_at: Mutex<BTreeMap<Limit, Instant>>,
}

impl Quotas {
    /// Answers can pass each other, so only one that was asked for after the last one came can take a user off the list.
    pub fn set_near(&self, uids: &[u32], asked_at: Instant) {
        let (near, heard_at) = &mut *self.near.lock();
        if heard_at.replace(Instant::now()) <= Some(asked_at) {
            near.clear();
        }
        near.extend(uids);
    }

    pub fn expect_room(&self, limit: Limit) {
        self.refused_at.lock().remove(&limit);
    }

    /// Says whether a change that was first refused at `since` should be tried again, and waits if so.
    pub async fn wait_for_room(&self, limit: Limit, since: Instant) -> bool {
        let has_waited = self
            .refused_at
            .lock()
            .get(&limit)
            .is_some_and(|&at| at < since && at.elapsed() < RECLAIMING_TAKES);
        if has_waited || since.elapsed() > RECLAIMING_TAKES {
            self.refused_at.lock().insert(limit, Instant::now());
            return false;
        }
        tokio::time::sleep(RETRY_AFTER).await;
        true
    }
}

/// A change that a quota has refused, and that may yet fit.
pub(super) struct Refused {
    uid: u32,
    since: Instant,
    /// It does not wait for files that are deleted after this one.
    last_orphan: u64,
    /// Files may have been destroyed since it was last tried.
    was_reclaiming: bool,
}

impl Session {
    pub(super) async fn note_over_quota(
        &self,
        change: &Change,
        user: Option<&Identity>,
    ) -> Result<Refused, FileError> {
        let uid = match (change, user) {
            (Change::Create { inode, .. } | Change::CreateUnnamed { inode, .. }, _) => inode.uid,
            (Change::Link { .. }, Some(user)) => user.uid,
            _ => {
                let reply = self.query_stored(Query::Attributes(change.subject())).await?;
                expect_reply!(reply, NamesReply::Attributes(file) => file.uid)?
            }
        };
        Ok(Refused { uid, since: Instant::now(), last_orphan: u64::MAX, was_reclaiming: true })
    }

    /// Says whether the change should be tried again, and waits if so. A silent machine keeps deleted files until its session ends.
    pub(super) async fn wait_for_quota(&self, refused: &mut Refused) -> Result<bool, FileError> {
        let Refused { uid, since, last_orphan, .. } = *refused;
        if let NamesReply::Reclaiming { last_orphan } =
            self.ask(NamesRequest::WantQuota { uid, last_orphan }).await?
        {
            (refused.last_orphan, refused.was_reclaiming) = (last_orphan, true);
            tokio::time::sleep(RETRY_AFTER).await;
            return Ok(true);
        }
        Ok(std::mem::take(&mut refused.was_reclaiming)
            || self.0.quotas.wait_for_room(Limit::QuotaOf(uid), since).await)
    }

    pub async fn usage_of(&self, uid: u32) -> Result<DiskUsage, FileError> {
        let users =
            expect_reply!(self.ask(NamesRequest::Inventory).await?, NamesReply::Inventory(all) => all.users)?;
        Ok(users.into_iter().find(|user| user.uid == uid).unwrap_or(DiskUsage { uid, ..Default::default() }))
    }

    /// The changes of such a user go to the names group at once, so that the user's own calls get the refusals.
    pub fn is_near_quota(&self, uid: u32) -> bool {
        self.0.quotas.near.lock().0.contains(&uid)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_that_was_overtaken_takes_no_user_off_the_list() {
        let (quotas, early) = (Quotas::default(), Instant::now() - Duration::from_millis(1));
        quotas.set_near(&[7], Instant::now());
        quotas.set_near(&[8], early);
        assert_eq!(quotas.near.lock().0, [7, 8].into());
        quotas.set_near(&[8], Instant::now());
        assert_eq!(quotas.near.lock().0, [8].into());
    }
}
