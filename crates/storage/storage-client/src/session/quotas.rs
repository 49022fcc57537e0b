//! What a session does for users who are near their quotas, or over them.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::Session;

/// Deleted files stop counting within this time.
const RECLAIMING_TAKES: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Quotas {
    near: Mutex<Vec<u32>>,
    /// When a wait for deleted files last ended in vain, unless something has been deleted here since.
    refused_at: Mutex<Option<Instant>>,
}

impl Quotas {
    pub fn set_near(&self, uids: Vec<u32>) {
        *self.near.lock() = uids;
    }

    pub fn expect_room(&self) {
        self.refused_at.lock().take();
    }

    /// Says whether a change that was first refused at `since` should be tried again, and waits if so.
    pub async fn wait_for_room(&self, since: Instant) -> bool {
        let has_waited =
            self.refused_at.lock().is_some_and(|at| at < since && at.elapsed() < RECLAIMING_TAKES);
        if since.elapsed() > RECLAIMING_TAKES {
            *self.refused_at.lock() = Some(Instant::now());
            return false;
        }
        if !has_waited {
            tokio::time::sleep(RETRY_AFTER).await;
        }
        !has_waited
    }
}

impl Session {
    /// The changes of such a user go to the names group at once, so that the user's own calls get the refusals.
    pub fn is_near_quota(&self, uid: u32) -> bool {
        self.0.quotas.near.lock().contains(&uid)
    }
}
