//! How often the names group is asked about files that this node must watch.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;

use crate::inode::Inode;

/// For one file, and for any of one job's.
const FILE_PERIOD: Duration = Duration::from_millis(40);
const JOB_PERIOD: Duration = Duration::from_millis(4);

/// One for each job, so that a job with many such files slows only those who change its own.
#[derive(Default)]
pub struct Paces(Mutex<HashMap<u64, Weak<Pace>>>);

#[derive(Default)]
pub struct Pace(tokio::sync::Mutex<()>);

impl Paces {
    pub fn of(&self, inode: &Inode) -> Arc<Pace> {
        let owner = inode.state.lock().owner();
        let mut paces = self.0.lock();
        paces.retain(|_, pace| pace.strong_count() > 0);
        let pace = paces.get(&owner.0).and_then(Weak::upgrade).unwrap_or_default();
        paces.insert(owner.0, Arc::downgrade(&pace));
        pace
    }
}

impl Pace {
    /// A file that is no longer watched takes no turn, or a job could close files faster than they are let go.
    pub async fn await_turn_if(&self, is_watched: impl Fn() -> bool) {
        tokio::time::sleep(FILE_PERIOD).await;
        let _turn = self.0.lock().await;
        if is_watched() {
            tokio::time::sleep(JOB_PERIOD).await;
        }
    }
}
