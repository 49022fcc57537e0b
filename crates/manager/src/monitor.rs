//! Starts the parts of one replica, and holds what they share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use sk_consensus::{Group, GroupError};
use sk_membership::Heartbeats;
use sk_protocol::config::RackConfig;
use sk_protocol::ids::{JobId, NodeName, Role};
use sk_protocol::job::Timestamp;
use sk_protocol::manager::{ManagerRelayRpc, ManagerRpc};
use sk_protocol::view::RackView;
use sk_transport::{Client, NodeContext};
use tokio::sync::Notify;

use crate::detector::{Detector, Timing};
use crate::duties::replica_id;
use crate::metrics;
use crate::replicated::{News, Replicated};
use crate::state::{Command, RackState, Reply};

pub struct Monitor {
    pub name: NodeName,
    pub started: Instant,
    pub config: Arc<RackConfig>,
    pub group: Group<Replicated>,
    pub news: Arc<News>,
    /// Replicas hear from each other as from any node. They never join, so they have no real incarnation.
    pub heartbeats: Arc<Heartbeats>,
    pub relays: BTreeMap<NodeName, Client<ManagerRelayRpc>>,
    pub detector: Mutex<Detector>,
    /// The detector may have something that cannot wait for the next tick.
    pub alarm: Notify,
    /// When each queued attached job was last asked after, at this replica.
    pub watched: Mutex<BTreeMap<JobId, Instant>>,
}

/// Runs one replica, for ever.
pub async fn run(context: NodeContext) -> anyhow::Result<()> {
    let news = Arc::new(News::default());
    let folder = context.data_dir().join("raft");
    let replicas = || context.config.nodes_of(Role::Manager);
    let monitor = Arc::new(Monitor {
        name: context.name,
        started: Instant::now(),
        config: context.config.clone(),
        group: Group::start(&context, &folder, Replicated::new(news.clone())).await?,
        news,
        heartbeats: Heartbeats::start(&context, replica_id(context.name), RackView::default())?,
        relays: replicas().map(|(name, node)| (name, context.endpoint.client(name, &node.address))).collect(),
        detector: Mutex::new(Detector::new(context.name, replicas().count(), Timing::of(&context.config))),
        alarm: Notify::new(),
        watched: Mutex::default(),
    });
    metrics::register(&monitor, &context.metrics);
    monitor.hear_heartbeats(&context)?;
    let served = monitor.clone();
    context.listener.serve::<ManagerRpc, _>(move |peer, request| served.clone().answer(peer, request));
    let served = monitor.clone();
    context.listener.serve::<ManagerRelayRpc, _>(move |peer, request| served.clone().relay(peer, request));
    monitor.do_duties(&context).await
}

impl Monitor {
    pub async fn propose(&self, command: Command) -> Result<Reply, GroupError> {
        self.group.propose(&(Timestamp::now(), command)).await
    }

    pub fn read<T>(&self, read: impl FnOnce(&RackState) -> T) -> T {
        self.group.read_local(|replicated| read(&replicated.state))
    }
}
