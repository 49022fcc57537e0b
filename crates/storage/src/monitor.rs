//! Starts the monitor's parts, and holds what they share.

use std::sync::{Arc, OnceLock};

use anyhow::Context;
use sk_consensus::Group;
use sk_protocol::storage::{ChunksRpc, Disk, DiskReport, Life, NamesReply, NamesRequest, NamesRpc, Receipt};
use sk_protocol::view::RackView;
use sk_storage_client::StorageClient;
use sk_transport::{Counter, NodeContext};
use tokio::sync::{Notify, Semaphore, watch};

use crate::leader::Leadership;
use crate::names::Names;
use crate::store::ChunkStore;
use crate::upkeep::Doubts;
use crate::{leader, service, status, upkeep};

/// Repair fetches this much at a time, which leaves most of the disk to clients.
const COPYING_BYTES_MAX: usize = 16 << 20;

pub struct Monitor {
    pub context: NodeContext,
    pub disk: Disk,
    pub store: Arc<ChunkStore>,
    pub group: Group<Names>,
    pub client: StorageClient,
    /// Set once the disk has been compared with the catalog. Until then no chunk is served.
    pub life: OnceLock<Life>,
    /// Empty until this node has joined the rack.
    pub view: watch::Sender<Option<Arc<RackView>>>,
    pub doubts: Doubts,
    pub leadership: Leadership,
    /// Something has happened that the manager should hear of.
    pub news: Notify,
    pub copying_bytes: Semaphore,
    pub counters: Counters,
}

pub struct Counters {
    pub written_bytes: Counter,
    pub read_bytes: Counter,
    pub repaired_bytes: Counter,
    pub lost_copies: Counter,
}

pub async fn run(context: NodeContext) -> anyhow::Result<()> {
    let monitor = Arc::new(Monitor::start(context).await?);
    let listener = &monitor.context.listener;
    let served = monitor.clone();
    listener
        .serve::<ChunksRpc, _>(move |peer, request| service::chunks::answer(served.clone(), peer, request));
    let served = monitor.clone();
    listener.serve::<NamesRpc, _>(move |peer, call| service::names::answer(served.clone(), peer, call));

    tokio::spawn(leader::run(monitor.clone()));
    tokio::spawn(upkeep::run(monitor.clone()));
    status::report_to_manager(&monitor).await
}

impl Monitor {
    async fn start(context: NodeContext) -> anyhow::Result<Self> {
        let folder = context.data_dir();
        let store = ChunkStore::open(folder, context.node().capacity.map(|size| size.0))
            .map(Arc::new)
            .with_context(|| format!("cannot keep chunks in {}", folder.display()))?;
        let group = Group::start(&context, &folder.join("names"), Names::default()).await?;

        let metrics = &context.metrics;
        let measured = store.clone();
        metrics.gauge_with("storage_used_bytes", "Chunks on this disk", move || measured.used_bytes());
        let counters = Counters {
            written_bytes: metrics.counter("storage_written_bytes", "Chunks that clients stored here"),
            read_bytes: metrics.counter("storage_read_bytes", "Chunks read from this disk"),
            repaired_bytes: metrics.counter("storage_repaired_bytes", "Chunks copied here from other nodes"),
            lost_copies: metrics.counter("storage_lost_copies", "Copies found missing or damaged"),
        };
        Ok(Self {
            disk: Disk(context.name.index),
            store,
            group,
            client: StorageClient::new(context.endpoint.clone(), &context.config),
            life: OnceLock::new(),
            view: watch::Sender::new(None),
            doubts: Doubts::default(),
            leadership: Leadership::default(),
            news: Notify::new(),
            copying_bytes: Semaphore::new(COPYING_BYTES_MAX),
            counters,
            context,
        })
    }

    pub fn receipt(&self) -> Option<Receipt> {
        self.life.get().map(|&life| Receipt { disk: self.disk, life })
    }

    /// Waits for as long as the names group has no leader.
    pub async fn report(&self, report: DiskReport) -> NamesReply {
        let answer = self.client.ask(NamesRequest::Disk(self.disk, report)).await;
        answer.expect("a storage node's report on its own disk is never refused")
    }
}
