//! What the parts of one replica share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Instant;

use parking_lot::Mutex;
use sk_archive::ArchiveClient;
use sk_consensus::{Group, GroupError};
use sk_membership::Heartbeats;
use sk_protocol::config::RackConfig;
use sk_protocol::ids::{AttemptId, Epoch, Incarnation, JobId, LogMark, NodeId, NodeName, Role};
use sk_protocol::manager::ManagerRelayRpc;
use sk_storage_client::StorageClient;
use sk_transport::{Client, Endpoint};
use tokio::sync::{Notify, watch};

use crate::detector::Detector;
use crate::end_hook::EndHook;
use crate::id_blocks::IdBlocks;
use crate::leader::Ask;
use crate::proposer::Proposer;
use crate::replicated::{News, Replicated};
use crate::state::{Command, RackState, Reply};

pub struct Monitor {
    pub name: NodeName,
    pub started: Instant,
    pub config: Arc<RackConfig>,
    pub group: Group<Replicated>,
    pub proposer: Proposer,
    pub news: Arc<News>,
    /// Replicas hear from each other as from any node. They never join, so they have no real incarnation.
    pub heartbeats: Arc<Heartbeats>,
    pub endpoint: Endpoint,
    pub relays: BTreeMap<NodeName, Client<ManagerRelayRpc>>,
    pub storage: StorageClient,
    pub archive: ArchiveClient,
    pub appends: Appends,
    pub detector: Mutex<Detector>,
    /// The detector may have something that cannot wait for the next tick.
    pub alarm: Notify,
    /// The count of [`Group::censuses`] after which this replica last found that its log reaches as far as the storage nodes remember.
    pub vouched_after: watch::Sender<Option<u64>>,
    /// The newest view that any node has said it has.
    pub newest_heard: Mutex<Epoch>,
    /// How far the storage nodes' log had come when this replica last asked.
    pub storage_position: Mutex<Option<LogMark>>,
    /// When each queued attached job was last asked after, at this replica.
    pub watched: Mutex<BTreeMap<JobId, Instant>>,
    pub announcements: Announcements,
    pub end_hook: Option<EndHook>,
}

/// How the archiver and the requests that wait for it tell each other.
#[derive(Default)]
pub struct Appends {
    pub is_awaited: AtomicBool,
    /// The latest append has failed, or is overdue.
    pub is_stalled: AtomicBool,
    pub finished: Notify,
}

/// What a leader needs in order to tell the storage nodes of job ids.
#[derive(Default)]
pub struct Announcements {
    /// How many ids the submissions under way take.
    pub wanted: AtomicU64,
    /// A term, and the highest id that had been announced before it.
    pub earlier: tokio::sync::Mutex<Option<(u64, JobId)>>,
    pub blocks: Mutex<IdBlocks>,
    /// It is held during an announcement, so that those who wait for it can share the next.
    pub announcing: tokio::sync::Mutex<()>,
    /// The highest id that the storage nodes have been told was given. It is locked while they are being told.
    pub reported: tokio::sync::Mutex<JobId>,
}

impl Monitor {
    pub async fn propose(&self, command: Command) -> Result<Reply, GroupError> {
        self.propose_for(None, command.into()).await
    }

    /// The command is refused if the attempt that it comes from has ended.
    pub async fn propose_for(&self, by: Option<AttemptId>, ask: Ask) -> Result<Reply, GroupError> {
        let asked = if let Ask::Once(_, inner) = &ask { inner } else { &ask };
        if let Ask::Command(Command::Drain { node, draining: true }) = *asked
            && node.role == Role::Storage
            && !self.files_fit_without(node)
        {
            return Ok(Reply::Refused(format!(
                "the files do not fit without {node}; delete some, or add a storage node"
            )));
        }
        if matches!(asked, Ask::Move(_) | Ask::Command(Command::Drain { .. })) {
            self.proposer.set_upgraded(self.survey(|survey| survey.upgraded_compute_nodes()));
        }
        self.proposer.propose(by, ask).await
    }

    pub fn is_log_vouched_for(&self) -> bool {
        *self.vouched_after.borrow() == Some(*self.group.censuses().borrow())
    }

    pub fn read<T>(&self, read: impl FnOnce(&RackState) -> T) -> T {
        self.group.read_local(|replicated| read(&replicated.state))
    }
}

pub fn replica_id(name: NodeName) -> NodeId {
    NodeId { name, incarnation: Incarnation(0) }
}
