//! What a session does for users who are near their quotas, or over them.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::Session;

/// Deleted files stop counting within this time.
const RECLAIMING_TAKES: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// The most that a node's unsaved steps may add. Saving any of them tells the node who is near a limit, so this is also the
/// most by which its steps can take a user over one. docs/snapshots.md states both numbers.
pub(super) const UNSAVED_DATA_BYTES_MAX: u64 = 128 << 20;
pub(super) const UNSAVED_FILES_MAX: u64 = 8192;

#[derive(Default)]
pub(super) struct Quotas {
    /// The users, and when we last heard of them.
    near: Mutex<(BTreeSet<u32>, Option<Instant>)>,
    /// When a change was last refused, unless one of those users has deleted something here since. Only the first of a series
    /// waits for deleted files, since a waiting call may have a folder locked that other users need.
    refused_at: Mutex<Option<Instant>>,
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

    pub fn expect_room(&self) {
        self.refused_at.lock().take();
    }

    /// Says whether a change that was first refused at `since` should be tried again, and waits if so.
    pub async fn wait_for_room(&self, since: Instant) -> bool {
        let has_waited =
            self.refused_at.lock().is_some_and(|at| at < since && at.elapsed() < RECLAIMING_TAKES);
        if has_waited || since.elapsed() > RECLAIMING_TAKES {
            *self.refused_at.lock() = Some(Instant::now());
            return false;
        }
        tokio::time::sleep(RETRY_AFTER).await;
        true
    }
}

impl Session {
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
