//! Moves inline chunks from the names group's memory to chunk stores.

use std::collections::HashSet;
use std::time::Duration;

use futures::{StreamExt, stream};
use sk_protocol::storage::ChunkId;

use super::Replica;
use crate::names::Command;

/// A chunk waits one to two ticks. A database overwrites most of them sooner, and those are never stored.
const TICK: Duration = Duration::from_millis(250);
/// Chunks that arrive together share a sync.
const STORES_AT_ONCE: usize = 64;

pub async fn run(replica: &Replica) {
    let mut seen = HashSet::new();
    loop {
        tokio::time::sleep(TICK).await;
        let inline: Vec<_> = replica.group.read_local(|names| names.catalog().inline().ids().collect());
        let due: Vec<_> = inline.iter().copied().filter(|id| seen.contains(id)).collect();
        seen = inline.into_iter().collect();
        if !due.is_empty() {
            checkpoint(replica, due).await;
        }
    }
}

/// What cannot be stored stays inline, and is tried again.
async fn checkpoint(replica: &Replica, chunks: Vec<ChunkId>) {
    let stores = stream::iter(chunks).map(|id| async move {
        let blocks = replica.group.read_local(|names| names.catalog().inline().get(id).cloned())?;
        Some(replica.client.store_committed(id, blocks).await)
    });
    let stored: Vec<_> = stores.buffer_unordered(STORES_AT_ONCE).collect().await;
    let chunks = stored.iter().flatten().map(|copies| copies.describe()).collect();
    _ = replica.group.propose(&Command::Checkpoint(chunks)).await;
}
