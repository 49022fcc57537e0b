//! What every storage node does for its own disk, in the background.

mod scrub;
mod sweep;

use std::sync::{Arc, OnceLock};

use anyhow::Context;
use sk_protocol::storage::{ChunkId, Disk, DiskReport, Life, NamesReply, NamesRequest, Receipt};
use sk_storage_client::StorageClient;
use sk_transport::{Counter, NodeContext};
use tokio::sync::{Notify, Semaphore};

use self::sweep::SweepQueue;
use crate::store::ChunkStore;

/// Repair fetches this much at a time, which leaves most of the disk to clients.
const COPYING_BYTES_MAX: usize = 16 << 20;

/// This node's chunks, and what it tells the names group about them.
pub struct LocalDisk {
    pub disk: Disk,
    address: String,
    pub store: Arc<ChunkStore>,
    pub client: StorageClient,
    /// Set once the disk has been compared with the catalog. Until then no chunk is served.
    pub life: OnceLock<Life>,
    pub sweep_queue: SweepQueue,
    /// Something has happened that the manager should hear of.
    news: Arc<Notify>,
    pub copying_bytes: Semaphore,
    pub counters: Counters,
}

pub struct Counters {
    pub written_bytes: Counter,
    pub read_bytes: Counter,
    pub repaired_bytes: Counter,
    pub lost_copies: Counter,
}

impl LocalDisk {
    pub fn open(context: &NodeContext, client: StorageClient, news: Arc<Notify>) -> anyhow::Result<Self> {
        let folder = context.data_dir();
        let store = ChunkStore::open(folder, context.node().capacity.map(|size| size.0))
            .map(Arc::new)
            .with_context(|| format!("cannot keep chunks in {}", folder.display()))?;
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
            address: context.node().address.clone(),
            store,
            client,
            life: OnceLock::new(),
            sweep_queue: SweepQueue::default(),
            news,
            copying_bytes: Semaphore::new(COPYING_BYTES_MAX),
            counters,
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

pub async fn run(local: Arc<LocalDisk>) {
    catch_up(&local).await;
    tokio::join!(sweep::run(&local), scrub::run(&local));
}

/// The disk may be old or empty. Beginning a new life voids this node's receipts, so that no commit can
/// add to the list of its chunks, and then the list is compared with what is really there.
async fn catch_up(local: &LocalDisk) {
    let started = DiskReport::Started {
        address: local.address.clone(),
        capacity_bytes: local.store.capacity_bytes(),
        token: rand::random(),
    };
    let NamesReply::Life(life) = local.report(started).await else { unreachable!("a start gets a life") };
    find_missing(local).await;
    local.life.set(life).expect("a process has one life");
    local.report(DiskReport::Checked(life)).await;
    local.sweep_queue.add_all();
    local.news.notify_one();
    tracing::info!(%life, used_bytes = local.store.used_bytes(), "the disk has caught up");
}

async fn find_missing(local: &LocalDisk) {
    let mut after = None;
    while let NamesReply::Chunks(mut held) = local.report(DiskReport::ListHeld { after }).await
        && !held.is_empty()
    {
        after = held.last().copied();
        // These were never synced, so a power loss may have left their files without their bytes.
        for &chunk in held.iter().filter(|chunk| chunk.is_scratch()) {
            local.store.vouch(chunk).await;
        }
        held.retain(|&chunk| !local.store.has(chunk));
        if !held.is_empty() {
            report_lost(local, held).await;
        }
    }
}

pub async fn report_lost(local: &LocalDisk, chunks: Vec<ChunkId>) {
    tracing::warn!(count = chunks.len(), first = ?chunks[0], "copies are missing or damaged, and will be repaired");
    local.counters.lost_copies.inc_by(chunks.len() as u64);
    local.report(DiskReport::Lost(chunks.clone())).await;
    local.sweep_queue.add(chunks);
    local.news.notify_one();
}
