//! The connections to the storage nodes.

mod fetch;
mod leader;
mod node;
mod parcels;
mod search;
mod seen;
mod spread;
mod store;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use sk_protocol::config::RackConfig;
use sk_protocol::ids::{Incarnation, LogMark, NodeId, NodeName, Role};
use sk_protocol::storage::{
    CheckpointId, CheckpointQuery, ChunkError, ChunkReply, ChunkRequest, Disk, DiskMap, FileError, Inventory,
    NamesReply, NamesRequest,
};
use sk_transport::Endpoint;

pub use self::fetch::FetchError;
use self::leader::Router;
use self::node::Node;
use self::seen::Seen;
pub use self::store::StoredChunk;
pub(crate) use self::store::{COMPACTION_PAUSE, COMPACTION_WAIT_MAX, RECLAIMING_TAKES};

#[derive(Clone)]
pub struct StorageClient(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    endpoint: Endpoint,
    nodes: RwLock<BTreeMap<Disk, Arc<Node>>>,
    map: RwLock<Arc<DiskMap>>,
    pub router: Router,
    seen: Seen,
    parcels: parcels::Parcels,
    /// How long a read waits for copies that are out of reach.
    pub grace: Duration,
    /// Since when every new chunk has met full disks.
    pub full_since: Mutex<Option<Instant>>,
    /// When a chunk was last given up for that.
    pub refused_at: Mutex<Option<Instant>>,
}

impl StorageClient {
    /// Connects to nothing until it is used.
    pub fn new(endpoint: Endpoint, config: &RackConfig) -> Self {
        let disks = config.nodes_of(Role::Storage).map(|(name, _)| Disk(name.index));
        let client = Self(Arc::new(Shared {
            endpoint,
            nodes: RwLock::default(),
            map: RwLock::default(),
            router: Router::new(disks),
            seen: Seen::default(),
            parcels: Default::default(),
            full_since: Mutex::default(),
            refused_at: Mutex::default(),
            grace: Duration::from_secs(config.grace_seconds),
        }));
        for (name, node) in config.nodes_of(Role::Storage) {
            client.learn_address(Disk(name.index), &node.address);
        }
        client
    }

    /// Returns once this incarnation can commit nothing, and its locks and scratch folders are gone.
    pub async fn fence(&self, node: NodeId) {
        self.ask(NamesRequest::Fence(node)).await.expect("a fence is never refused to a manager");
    }

    pub async fn list_checkpoints(&self) -> Result<Vec<CheckpointId>, FileError> {
        let reply = self.ask(NamesRequest::QueryCheckpoints(CheckpointQuery::List)).await?;
        if let NamesReply::Checkpoints(ids) = reply { Ok(ids) } else { Err(FileError::Invalid) }
    }

    pub async fn forget_checkpoints(&self, ids: Vec<CheckpointId>) -> Result<(), FileError> {
        self.ask(NamesRequest::ForgetCheckpoints(ids)).await.map(drop)
    }

    pub async fn inventory(&self) -> Result<Inventory, FileError> {
        let reply = self.ask(NamesRequest::Inventory).await?;
        if let NamesReply::Inventory(found) = reply { Ok(found) } else { Err(FileError::Invalid) }
    }

    /// The first incarnation of a compute node that may open a session.
    pub async fn first_allowed(&self, node: NodeName) -> Result<Incarnation, FileError> {
        let reply = self.ask(NamesRequest::FirstAllowed(node)).await?;
        if let NamesReply::Incarnation(first) = reply { Ok(first) } else { Err(FileError::Invalid) }
    }

    /// The last command that the names group had committed at some time during the call, if it has any.
    pub async fn log_position(&self) -> Option<LogMark> {
        self.ask(NamesRequest::ConfirmLeader).await.ok()?;
        self.0.seen.marks().into_iter().filter(|mark| mark.index > 0).max_by_key(|mark| mark.rank())
    }

    pub fn map(&self) -> Arc<DiskMap> {
        self.0.map.read().clone()
    }

    pub fn learn_map(&self, map: DiskMap) {
        let earlier = self.map();
        if map.version <= earlier.version {
            return;
        }
        for (&disk, info) in &map.disks {
            self.learn_address(disk, &info.address);
            let has_started_anew = earlier.disks.get(&disk).is_some_and(|old| old.life != info.life);
            if let Some(node) = self.node(disk).filter(|_| has_started_anew) {
                node.prefer_address(&info.address);
            }
        }
        let mut known = self.0.map.write();
        if map.version > known.version {
            *known = Arc::new(map);
        }
    }

    pub fn learn_address(&self, disk: Disk, address: &str) {
        let endpoint = &self.0.endpoint;
        let new = || Arc::new(Node::new(endpoint, disk, address));
        self.0.nodes.write().entry(disk).or_insert_with(new).learn_address(endpoint, address);
    }

    /// The rack's file may list none of the storage nodes that there are now.
    pub fn learn_addresses(&self, view: &sk_protocol::view::RackView) {
        for (name, member) in &view.members {
            if name.role == Role::Storage && !view.forgotten.contains(name) {
                self.learn_address(Disk(name.index), &member.address);
            }
        }
    }

    pub fn address(&self, disk: Disk) -> Option<String> {
        self.node(disk).map(|node| node.address())
    }

    /// Asks one node, once. A node that does not answer counts as not ready.
    pub async fn ask_disk(
        &self,
        disk: Disk,
        request: ChunkRequest,
        timeout: Duration,
    ) -> Result<ChunkReply, ChunkError> {
        let node = self.node(disk).ok_or(ChunkError::NotReady)?;
        let answer = node.ask_chunks(request, timeout).await.unwrap_or_else(|error| {
            tracing::debug!(node = ?disk, %error, "a storage node did not answer");
            Err(ChunkError::NotReady)
        });
        if matches!(answer, Err(ChunkError::NotReady | ChunkError::DiskFailed)) {
            node.shun();
        }
        answer
    }

    pub(crate) fn node(&self, disk: Disk) -> Option<Arc<Node>> {
        self.0.nodes.read().get(&disk).cloned()
    }

    pub(crate) fn disks(&self) -> Vec<Disk> {
        self.0.nodes.read().keys().copied().collect()
    }

    pub(crate) fn is_shunned(&self, disk: Disk) -> bool {
        self.node(disk).is_none_or(|node| node.is_shunned())
    }
}
