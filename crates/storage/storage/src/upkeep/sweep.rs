//! Deletes the copies that nobody needs and that the leader cannot know of, such as a dead writer's.

use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use sk_protocol::storage::{ChunkId, DiskReport, NamesReply, NamesRequest, PAGE_ITEMS_MAX};
use tokio::sync::Notify;

use super::LocalDisk;
use super::label::{KEEP_FILE, Label};
use crate::store::blocking;

const PERIOD: Duration = Duration::from_secs(2);
const PERIOD_WHEN_FULL: Duration = Duration::from_millis(500);
const QUEUED_MAX: usize = 1 << 20;

/// The chunks that this node does not know to be needed. Asking only about them keeps sweeps cheap.
#[derive(Default)]
pub struct SweepQueue(Mutex<Queued>, Notify);

#[derive(Default)]
struct Queued {
    chunks: Vec<ChunkId>,
    all: bool,
}

impl SweepQueue {
    pub fn add(&self, chunks: impl IntoIterator<Item = ChunkId>) {
        let mut queued = self.0.lock();
        queued.chunks.extend(chunks);
        if queued.chunks.len() > QUEUED_MAX {
            *queued = Queued { chunks: Vec::new(), all: true };
        }
    }

    /// A writer has been refused, perhaps for chunks that it has just given up.
    pub fn hurry(&self) {
        self.1.notify_one();
    }

    pub fn add_all(&self) {
        self.0.lock().all = true;
    }
}

pub async fn run(local: &LocalDisk, label: Label) {
    loop {
        let mark = local.folder.join(KEEP_FILE);
        let keeps = blocking(move || mark.try_exists()).await.unwrap_or(true);
        if local.keeps_unknown_chunks.swap(keeps, Ordering::Relaxed) != keeps {
            local.sweep_queue.add_all();
            local.news.notify_one();
        }
        let Queued { mut chunks, all } = std::mem::take(&mut *local.sweep_queue.0.lock());
        if all {
            let mut after = None;
            while let page = local.store.chunks_after(after, PAGE_ITEMS_MAX as usize)
                && !page.is_empty()
            {
                after = page.last().copied();
                sweep(local, label, page).await;
            }
        } else {
            chunks.sort_unstable();
            chunks.dedup();
            for page in chunks.chunks(PAGE_ITEMS_MAX as usize) {
                sweep(local, label, page.into()).await;
            }
        }
        local.store.compact_packs().await;
        tokio::time::sleep(PERIOD_WHEN_FULL).await;
        _ = tokio::time::timeout(PERIOD - PERIOD_WHEN_FULL, local.sweep_queue.1.notified()).await;
    }
}

async fn sweep(local: &LocalDisk, label: Label, chunks: Vec<ChunkId>) {
    let question = NamesRequest::Disk(local.disk, DiskReport::Judge(label.group, label.life, chunks));
    // A refusal means that this life has lapsed. The next asks about every chunk.
    let Ok(NamesReply::Verdicts(verdicts)) = local.client.ask(question).await else { return };
    local.sweep_queue.add(verdicts.undecided);
    if !local.keeps_unknown_chunks.load(Ordering::Relaxed) {
        for chunk in verdicts.garbage {
            local.store.delete(chunk).await;
        }
    }
    if verdicts.surplus.is_empty() {
        return;
    }
    // Garbage stays garbage, but repair may want a surplus copy back. If it asked us before this point,
    // the release voids our answer. If it asks after, the copy is no longer condemned.
    verdicts.surplus.iter().for_each(|&chunk| local.store.condemn(chunk));
    if let NamesReply::Chunks(released) = local.report(DiskReport::Release(verdicts.surplus)).await {
        for chunk in released {
            local.store.delete_condemned(chunk).await;
        }
    }
}
