//! Deletes the copies that nobody needs and that the leader cannot know of, such as a dead writer's.

use std::time::Duration;

use parking_lot::Mutex;
use sk_protocol::storage::{ChunkId, DiskReport, NamesReply, PAGE_ITEMS_MAX};

use crate::monitor::Monitor;

const PERIOD: Duration = Duration::from_secs(2);
const DOUBTS_MAX: usize = 1 << 20;

/// The chunks that this node does not know to be needed. Asking only about them keeps sweeps cheap.
#[derive(Default)]
pub struct Doubts(Mutex<Doubted>);

#[derive(Default)]
struct Doubted {
    chunks: Vec<ChunkId>,
    all: bool,
}

impl Doubts {
    pub fn add(&self, chunks: impl IntoIterator<Item = ChunkId>) {
        let mut doubted = self.0.lock();
        doubted.chunks.extend(chunks);
        if doubted.chunks.len() > DOUBTS_MAX {
            *doubted = Doubted { chunks: Vec::new(), all: true };
        }
    }

    pub fn add_all(&self) {
        self.0.lock().all = true;
    }
}

pub async fn run(monitor: &Monitor) {
    loop {
        let Doubted { mut chunks, all } = std::mem::take(&mut *monitor.doubts.0.lock());
        if all {
            let mut after = None;
            while let page = monitor.store.chunks_after(after, PAGE_ITEMS_MAX as usize)
                && !page.is_empty()
            {
                after = page.last().copied();
                sweep(monitor, page).await;
            }
        } else {
            chunks.sort_unstable();
            chunks.dedup();
            for page in chunks.chunks(PAGE_ITEMS_MAX as usize) {
                sweep(monitor, page.into()).await;
            }
        }
        monitor.store.compact_packs().await;
        tokio::time::sleep(PERIOD).await;
    }
}

async fn sweep(monitor: &Monitor, chunks: Vec<ChunkId>) {
    let NamesReply::Verdicts(verdicts) = monitor.report(DiskReport::Judge(chunks)).await else { return };
    monitor.doubts.add(verdicts.undecided);
    for chunk in verdicts.garbage {
        monitor.store.delete(chunk).await;
    }
    if verdicts.surplus.is_empty() {
        return;
    }
    // Garbage stays garbage, but repair may want a surplus copy back. If it asked us before this point,
    // the release voids our answer. If it asks after, the copy is no longer condemned.
    verdicts.surplus.iter().for_each(|&chunk| monitor.store.condemn(chunk));
    if let NamesReply::Chunks(released) = monitor.report(DiskReport::Release(verdicts.surplus)).await {
        for chunk in released {
            monitor.store.delete_condemned(chunk).await;
        }
    }
}
