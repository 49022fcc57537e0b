//! Starts the parts of one replica.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use sk_archive::ArchiveClient;
use sk_consensus::Group;
use sk_membership::Heartbeats;
use sk_protocol::ids::Role;
use sk_protocol::manager::{ManagerRelayRpc, ManagerRpc};
use sk_protocol::view::RackView;
use sk_storage_client::StorageClient;
use sk_transport::NodeContext;
use tokio::sync::Notify;

use crate::detector::{Detector, Timing};
use crate::end_hook::EndHook;
use crate::metrics;
use crate::monitor::{Monitor, replica_id};
use crate::proposer::Proposer;
use crate::replicated::{News, Replicated};
use crate::status::shown_to;

/// Runs one replica, for ever.
pub async fn run(context: NodeContext) -> anyhow::Result<()> {
    context.endpoint.set_awaits_revocations(true);
    let news = Arc::new(News::default());
    let folder = context.data_dir().join(crate::REPLICA_DIR);
    let replicas = || context.config.nodes_of(Role::Manager);
    let group = Group::start(&context, &folder, Replicated::new(news.clone())).await?;
    let monitor = Arc::new(Monitor {
        name: context.name,
        started: Instant::now(),
        config: context.config.clone(),
        proposer: Proposer::start(group.clone()),
        group,
        news,
        heartbeats: Heartbeats::start(&context, replica_id(context.name), RackView::default())?,
        endpoint: context.endpoint.clone(),
        relays: replicas().map(|(name, node)| (name, context.endpoint.client(name, &node.address))).collect(),
        storage: StorageClient::new(context.endpoint.clone(), &context.config),
        archive: ArchiveClient::new(&context.endpoint, &context.config, crate::state::ROOT),
        detector: Mutex::new(Detector::new(context.name, replicas().count(), Timing::of(&context.config))),
        alarm: Notify::new(),
        appends: Default::default(),
        vouched_after: Default::default(),
        newest_heard: Mutex::default(),
        storage_position: Mutex::default(),
        watched: Mutex::default(),
        announcements: Default::default(),
        end_hook: context.config.jobs.on_end.as_deref().map(EndHook::start),
    });
    metrics::register(&monitor, &context.metrics);
    monitor.hear_heartbeats(&context)?;
    let served = monitor.clone();
    context.listener.serve_with_job::<ManagerRpc, _>(move |peer, by, request| {
        shown_to(peer.clone(), served.clone().answer(peer, by, request))
    });
    let served = monitor.clone();
    context.listener.serve_with_job::<ManagerRelayRpc, _>(move |peer, by, call| {
        shown_to(peer.clone(), served.clone().relay(peer, by, call))
    });
    tokio::spawn(crate::storage_position::keep(monitor.clone()));
    tokio::spawn(crate::stored_pages::watch(monitor.clone()));
    tokio::spawn(monitor.clone().follow_storage_nodes());
    tokio::spawn(monitor.clone().follow_revocations(context.endpoint.clone()));
    tokio::select! {
        outcome = monitor.do_duties() => outcome,
        refusal = monitor.follow_version(&context.endpoint) => Err(refusal),
    }
}
