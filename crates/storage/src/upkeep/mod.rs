//! What every storage node does for its own disk, in the background.

mod scrub;
mod sweep;

use std::sync::Arc;

use sk_protocol::storage::{ChunkId, DiskReport, NamesReply};

pub use self::sweep::Doubts;
use crate::monitor::Monitor;

pub async fn run(monitor: Arc<Monitor>) {
    catch_up(&monitor).await;
    tokio::join!(sweep::run(&monitor), scrub::run(&monitor));
}

/// The disk may be old or empty. Beginning a new life voids this node's receipts, so that no commit can
/// add to the list of its chunks, and then the list is compared with what is really there.
async fn catch_up(monitor: &Monitor) {
    let started = DiskReport::Started {
        address: monitor.context.node().address.clone(),
        capacity_bytes: monitor.store.capacity_bytes(),
        token: rand::random(),
    };
    let NamesReply::Life(life) = monitor.report(started).await else { unreachable!("a start gets a life") };
    find_missing(monitor).await;
    monitor.life.set(life).expect("a process has one life");
    monitor.report(DiskReport::Checked(life)).await;
    monitor.doubts.add_all();
    monitor.news.notify_one();
    tracing::info!(%life, used_bytes = monitor.store.used_bytes(), "the disk has caught up");
}

async fn find_missing(monitor: &Monitor) {
    let mut after = None;
    while let NamesReply::Chunks(mut held) = monitor.report(DiskReport::ListHeld { after }).await
        && !held.is_empty()
    {
        after = held.last().copied();
        // These were never synced, so a power loss may have left their files without their bytes.
        for &chunk in held.iter().filter(|chunk| chunk.is_scratch()) {
            monitor.store.vouch(chunk).await;
        }
        held.retain(|&chunk| !monitor.store.has(chunk));
        if !held.is_empty() {
            report_lost(monitor, held).await;
        }
    }
}

pub async fn report_lost(monitor: &Monitor, chunks: Vec<ChunkId>) {
    tracing::warn!(count = chunks.len(), first = ?chunks[0], "copies are missing or damaged, and will be repaired");
    monitor.counters.lost_copies.inc_by(chunks.len() as u64);
    monitor.report(DiskReport::Lost(chunks.clone())).await;
    monitor.doubts.add(chunks);
    monitor.news.notify_one();
}
