//! Bounds the reads of logs that each user has under way.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use sk_transport::Peer;
use tokio::sync::Semaphore;

/// A piece counts against its user's allowance only once it is whole.
const LOG_READS_A_USER_MAX: usize = 4;

/// Each user's turns to read a log.
#[derive(Default)]
pub struct LogReads(Mutex<HashMap<Option<u32>, Arc<Semaphore>>>);

impl LogReads {
    pub fn of(&self, peer: &Peer) -> Arc<Semaphore> {
        let uid = if let Peer::User(user) = peer { Some(user.uid) } else { None };
        self.0.lock().entry(uid).or_insert_with(|| Semaphore::new(LOG_READS_A_USER_MAX).into()).clone()
    }
}
