//! The chores of the names group's leader. Any of them can stop at any point, and the next leader goes on:
//! whatever must be true of a step is checked when its command is applied.

mod backlog;
mod leases;
mod members;
mod repair;
mod sessions;
mod silence;
mod tidy;
mod trash;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use parking_lot::Mutex;
use sk_protocol::storage::{SessionHeartbeat, SessionId};
use tokio::sync::watch;

use self::backlog::Backlog;
pub use self::leases::Lapses;
pub use self::members::standing;
use self::sessions::LastHeard;
pub use self::silence::Silences;
use crate::monitor::Monitor;

/// What only the leader knows, and a new one finds out again.
#[derive(Default)]
pub struct Leadership {
    heard: Mutex<HashMap<SessionId, LastHeard>>,
    silences: Mutex<Silences>,
    /// Repair has made up for this many losses.
    repaired_losses: Mutex<Option<u64>>,
    backlog: Mutex<Backlog>,
    /// Wakes the holders of leases, who are too many to wake for every command.
    pub recalls: watch::Sender<()>,
    /// Questions, changes and updates of leases, since this process started.
    pub requests: AtomicUsize,
}

impl Leadership {
    pub fn hear(&self, heartbeat: SessionHeartbeat) {
        self.silences.lock().heard(heartbeat.session);
        self.heard.lock().insert(heartbeat.session, heartbeat.into());
    }
}

pub async fn run(monitor: Arc<Monitor>) {
    let mut status = monitor.group.watch();
    while let Ok(term) = status.wait_for(|status| status.is_leader).await.map(|status| status.term) {
        monitor.leadership.heard.lock().clear();
        *monitor.leadership.silences.lock() = Silences::default();
        let chores = async {
            let monitor = &monitor;
            tokio::join!(
                sessions::run(monitor),
                leases::run(monitor),
                members::run(monitor),
                repair::run(monitor),
                backlog::run(monitor),
                trash::run(monitor),
                tidy::run(monitor)
            )
        };
        tokio::select! {
            _ = chores => {}
            _ = status.wait_for(|status| !status.is_leader || status.term != term) => {}
        }
        monitor.leadership.repaired_losses.lock().take();
    }
}
