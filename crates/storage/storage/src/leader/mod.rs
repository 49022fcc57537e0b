//! The background tasks of the names group's leader. Any of them can stop at any point, and the next leader goes on:
//! whatever must be true of a step is checked when its command is applied.

mod backlog;
mod checkpoint;
mod compaction;
mod contention;
pub mod deadlocks;
mod defragmentation;
mod folder_users;
mod holds;
mod holdups;
mod inquiries;
mod leases;
mod looks;
mod members;
mod overdrafts;
mod relocation;
mod repair;
mod rewrite;
mod scratch;
mod sessions;
mod silence;
pub mod silences_copy;
mod snapshots;
mod trash;

use std::collections::HashMap;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_consensus::Group;
use sk_protocol::config::RackConfig;
use sk_protocol::storage::{Disk, SessionHeartbeat, SessionHolder, SessionId};
use sk_protocol::view::{MemberState, RackView};
use sk_storage_client::StorageClient;
use sk_transport::NodeContext;
use tokio::sync::{Notify, watch};

use self::backlog::Backlog;
pub use self::leases::Lapses;
pub use self::members::standing;
use self::sessions::LastHeard;
pub use self::sessions::{reclaim_quota, room_awaits_a_silent_session};
pub use self::silence::Silences;
use crate::names::Names;

/// This node's part in the names group, whether it leads, follows or is a spare.
pub struct Replica {
    pub disk: Disk,
    pub config: Arc<RackConfig>,
    pub group: Group<Names>,
    pub client: StorageClient,
    /// Empty until this node has joined the rack.
    pub view: watch::Sender<Option<Arc<RackView>>>,
    pub leadership: Leadership,
    /// Something has happened that the manager should hear of.
    pub news: Arc<Notify>,
}

impl Replica {
    pub fn new(context: &NodeContext, group: Group<Names>, client: StorageClient, news: Arc<Notify>) -> Self {
        Self {
            disk: Disk(context.name.index),
            config: context.config.clone(),
            group,
            client,
            view: watch::Sender::new(None),
            leadership: Leadership::default(),
            news,
        }
    }

    /// Whether the session is a compute node's that the manager takes to be silent or sick.
    pub fn holder_is_out_of_service(&self, session: SessionId) -> bool {
        let node = self.group.read_local(|names| names.node_of(session));
        let state = node.and_then(|node| Some(self.view.borrow().as_ref()?.members.get(&node.name)?.state));
        matches!(state, Some(MemberState::Suspected | MemberState::Fenced))
    }
}

/// What only the leader knows, and a new one finds out again.
#[derive(Default)]
pub struct Leadership {
    heard: Mutex<HashMap<SessionId, LastHeard>>,
    silences: Mutex<Silences>,
    pub silences_copy: silences_copy::SilencesCopy,
    lapses: Mutex<Lapses>,
    started: OnceLock<Instant>,
    /// Spares those who wait for its leases a tick.
    session_ended: Notify,
    /// Spares the disks a tick, in which others could take the room.
    pub new_reservation: Notify,
    /// Repair has made up for this many losses.
    repaired_losses: Mutex<Option<u64>>,
    backlog: Mutex<Backlog>,
    pub looks: Mutex<looks::Looks>,
    pub contention: Mutex<contention::Contention>,
    pub lock_waits: Mutex<deadlocks::Waits>,
    pub client_waits: Mutex<holdups::ClientWaits>,
    pub room_demand: compaction::RoomDemand,
    overdrafts: overdrafts::Overdrafts,
    pub inquiries: inquiries::Inquiries,
    pub folder_users: Mutex<folder_users::FolderUsers>,
    /// Wakes the holders of leases, who are too many to wake for every command.
    pub recalls: watch::Sender<()>,
    /// Questions, changes and updates of leases, since this process started.
    pub requests: AtomicUsize,
    /// The log entries that clients' changes, leases and locks have taken.
    pub log_entries: AtomicUsize,
}

impl Leadership {
    fn now(&self) -> Duration {
        self.started.get_or_init(Instant::now).elapsed()
    }

    /// Call this before the request is looked at, since its answer may renew the session's term.
    pub fn note_request(&self, session: SessionId) {
        let mut lapses = self.lapses.lock();
        lapses.heard(session, self.now());
    }

    /// The sessions that are login mounts', or that may be since this leader has yet to hear from them.
    pub fn possible_mounts(&self, names: &Names) -> Vec<SessionId> {
        let heard = self.heard.lock();
        let may_be_one = |&(id, holder): &(SessionId, &SessionHolder)| {
            let said = heard.get(&id).and_then(|last| last.mirrors_folder_locks);
            said.unwrap_or(matches!(holder, SessionHolder::Visitor { .. }) && !holder.is_storage_node())
        };
        names.sessions().filter(may_be_one).map(|(id, _)| id).collect()
    }

    pub fn hear(&self, heartbeat: SessionHeartbeat, term: u64) {
        self.silences.lock().heard(heartbeat.session);
        self.folder_users.lock().hear(&heartbeat, term);
        self.heard.lock().entry(heartbeat.session).or_default().hear(heartbeat, term);
    }
}

pub async fn run(replica: Arc<Replica>) {
    let mut status = replica.group.watch();
    while let Ok(term) = status.wait_for(|status| status.is_leader).await.map(|status| status.term) {
        replica.leadership.heard.lock().retain(|_, last| last.term == term);
        let tasks = async {
            let replica = &replica;
            tokio::join!(
                sessions::run(replica),
                leases::run(replica, term),
                holds::run(replica),
                holdups::run(replica),
                members::run(replica),
                repair::run(replica),
                backlog::run(replica),
                checkpoint::run(replica),
                trash::run(replica),
                scratch::run(replica),
                snapshots::run(replica),
                compaction::run(replica),
                relocation::run(replica),
                overdrafts::run(replica),
                defragmentation::run(replica)
            )
        };
        tokio::select! {
            _ = tasks => {}
            _ = status.wait_for(|status| !status.is_leader || status.term != term) => {}
        }
        replica.leadership.repaired_losses.lock().take();
    }
}
