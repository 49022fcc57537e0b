//! What every storage node does for its own disk, in the background.

mod copy_window;
mod label;
mod scrub;
mod sweep;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, bail};
use parking_lot::Mutex;
use sk_protocol::ids::Role;
use sk_protocol::storage::{ChunkId, Disk, DiskMap, DiskReport, Life, NamesReply, NamesRequest, Receipt};
use sk_storage_client::StorageClient;
use sk_sys::shortage;
use sk_transport::{Counter, NodeContext};
use tokio::sync::{Notify, watch};

use self::copy_window::CopyWindow;
use self::label::{KEEP_FILE, Label};
use self::sweep::SweepQueue;
use crate::store::{ChunkStore, blocking};

/// This node's chunks, and what it tells the names group about them.
pub struct LocalDisk {
    pub disk: Disk,
    address: String,
    pub store: Arc<ChunkStore>,
    pub client: StorageClient,
    folder: PathBuf,
    /// Those of all storage nodes, of which some may be on this machine.
    all_folders: Vec<PathBuf>,
    /// Set once the disk has been compared with the catalog, and for as long as it works. Receipts need it.
    life: watch::Sender<Option<Life>>,
    /// The names group has accepted this disk, so its chunks may be read.
    is_accepted: AtomicBool,
    keeps_unknown_chunks: AtomicBool,
    /// Why the next life cannot begin yet.
    shortage: Mutex<Option<String>>,
    pub sweep_queue: SweepQueue,
    /// A node of this name has begun a later life at another address.
    pub is_replaced: Notify,
    /// Something has happened that the manager should hear of.
    news: Arc<Notify>,
    pub copy_window: CopyWindow,
    pub counters: Counters,
}

pub struct Counters {
    pub written_bytes: Counter,
    pub read_bytes: Counter,
    pub repaired_bytes: Counter,
    pub lost_copies: Counter,
}

impl LocalDisk {
    /// This blocks for as long as the chunks take to list, or the disk has no room. `on_shortage` is told of the latter.
    pub fn open(
        context: &NodeContext,
        client: StorageClient,
        news: Arc<Notify>,
        on_shortage: impl Fn(),
    ) -> anyhow::Result<Self> {
        let folder = context.data_dir();
        let open = || ChunkStore::open(folder, context.node().capacity.map(|size| size.0));
        let advise = |advice: String| {
            tracing::error!("{advice}");
            on_shortage();
        };
        let store = shortage::outlast(open, advise)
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
            folder: folder.into(),
            all_folders: context
                .config
                .nodes_of(Role::Storage)
                .map(|(_, node)| node.data_dir.clone())
                .collect(),
            life: watch::Sender::new(None),
            is_accepted: AtomicBool::new(false),
            keeps_unknown_chunks: AtomicBool::new(false),
            shortage: Mutex::default(),
            sweep_queue: SweepQueue::default(),
            is_replaced: Notify::new(),
            news,
            copy_window: CopyWindow::default(),
            counters,
        })
    }

    pub fn receipt(&self) -> Option<Receipt> {
        let life = self.life.borrow().filter(|_| self.store.health.trouble().is_none())?;
        Some(Receipt { disk: self.disk, life })
    }

    pub fn is_accepted(&self) -> bool {
        self.is_accepted.load(Ordering::Relaxed)
    }

    /// Begins another life if `map`, which was asked for after `receipt` was taken, does not honour it. That follows
    /// an operator's override, or a report of an earlier life that arrived late.
    pub fn renew_if_lapsed(&self, receipt: Receipt, map: &DiskMap) {
        if map
            .disks
            .get(&self.disk)
            .is_some_and(|info| info.life > receipt.life && info.address != self.address)
        {
            return self.is_replaced.notify_one();
        }
        self.life.send_if_modified(|life| {
            !map.honours(receipt) && life.take_if(|life| *life == receipt.life).is_some()
        });
    }

    /// What the operator should see to.
    pub fn warning(&self) -> Option<String> {
        let keeps = || {
            format!(
                "the names group has forgotten part of this disk's history, so chunks of unknown files are kept; put \
                 the members' newest disks back, or delete {} to free the space",
                self.folder.join(KEEP_FILE).display()
            )
        };
        let trouble = self.store.health.trouble().map(|trouble| trouble.to_string());
        let trouble = trouble.or_else(|| self.shortage.lock().clone());
        trouble.or_else(|| self.keeps_unknown_chunks.load(Ordering::Relaxed).then(keeps))
    }

    /// Like [`shortage::outlast`], but it ends with the life that it is for.
    async fn outlast_shortage<T: Send + 'static>(
        &self,
        attempt: impl FnOnce() -> io::Result<T> + Clone + Send + 'static,
    ) -> io::Result<T> {
        loop {
            let outcome = blocking(attempt.clone()).await;
            let error = outcome.as_ref().err().filter(|error| shortage::is_shortage(error));
            *self.shortage.lock() = error.map(shortage::advice);
            if error.is_none() {
                return outcome;
            }
            tokio::time::sleep(shortage::PAUSE).await;
        }
    }

    /// Waits for as long as the names group has no leader. Not for those that can be refused.
    pub async fn report(&self, report: DiskReport) -> NamesReply {
        let answer = self.client.ask(NamesRequest::Disk(self.disk, report)).await;
        answer.expect("a storage node's report on its own disk is never refused")
    }
}

/// Returns only if the node cannot use its disk at all.
pub async fn run(local: &LocalDisk) -> anyhow::Result<()> {
    let mut trouble = local.store.health.watch();
    let lives = async {
        loop {
            tokio::select! {
                outcome = live(local) => outcome?,
                _ = trouble.wait_for(Option::is_some) => {}
            }
            local.life.send_replace(None);
            if let Some(reason) = local.store.health.trouble() {
                tracing::error!("{reason}");
                local.news.notify_one();
                local.report(DiskReport::Failed).await;
                trouble.wait_for(Option::is_none).await?;
            }
        }
    };
    tokio::select! {
        failure = lives => failure,
        () = local.store.health.keep_probing() => Ok(()),
    }
}

/// Returns when the life has lapsed.
///
/// The disk may be old or empty. Beginning a new life voids this node's receipts, so that no commit can
/// add to the list of its chunks, and then the list is compared with what is really there.
async fn live(local: &LocalDisk) -> anyhow::Result<()> {
    let refusal = || format!("{:?} cannot use the disk {}", local.disk, local.folder.display());
    let label = begin_life(local).await.with_context(refusal)?;
    find_missing(local).await;
    local.life.send_replace(Some(label.life));
    local.report(DiskReport::Checked(label.life)).await;
    local.sweep_queue.add_all();
    local.news.notify_one();
    tracing::info!(life = %label.life, used_bytes = local.store.used_bytes(), "the disk has caught up");
    let mut life = local.life.subscribe();
    tokio::select! {
        () = sweep::run(local, label) => {}
        () = scrub::run(local) => {}
        _ = life.wait_for(Option::is_none) => {}
    }
    Ok(())
}

async fn begin_life(local: &LocalDisk) -> anyhow::Result<Label> {
    let folder = local.folder.clone();
    let old = local.outlast_shortage(move || Label::read(&folder)).await?;
    let started = DiskReport::Started {
        address: local.address.clone(),
        capacity_bytes: local.store.weight_bytes(),
        token: rand::random(),
        group: old.map(|label| label.group),
    };
    let Ok(NamesReply::Started(group, life)) =
        local.client.ask(NamesRequest::Disk(local.disk, started)).await
    else {
        bail!("it is from another rack; give the node its own disk back, or an empty folder");
    };
    let (label, folder, has_chunks) =
        (Label { group, life }, local.folder.clone(), local.store.used_bytes() > 0);
    local.outlast_shortage(move || label.replace(old, &folder, has_chunks)).await?;
    let (store, folders) = (local.store.clone(), local.all_folders.clone());
    blocking(move || store.space.count_sharers(&folders)).await?;
    local.is_accepted.store(true, Ordering::Relaxed);
    Ok(label)
}

async fn find_missing(local: &LocalDisk) {
    let mut after = None;
    while let NamesReply::Held(held) = local.report(DiskReport::ListHeld { after }).await
        && let Some(&(last, _)) = held.last()
    {
        after = Some(last);
        let mut lost = Vec::new();
        for (chunk, length) in held {
            // Those of `/tmp` were never synced, so a power loss may have left their files without their bytes.
            let is_there = match chunk.is_scratch() {
                true => local.store.vouch(chunk, length).await,
                false => local.store.has_all_of(chunk, length),
            };
            lost.extend((!is_there).then_some(chunk));
        }
        if !lost.is_empty() {
            report_lost(local, lost).await;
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
