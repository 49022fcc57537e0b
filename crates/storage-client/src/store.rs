//! Writes a new chunk to three nodes, and returns as soon as two have it on disk.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use sk_protocol::storage::{
    Blocks, ChunkError, ChunkId, ChunkLocation, ChunkReply, ChunkRequest, Disk, FileError, NewChunk, Receipt,
};

use crate::StorageClient;
use crate::heartbeat::Uncommitted;

const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
const HEDGE_AFTER: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// Bounds the memory that a slow or frozen node can tie up here. Beyond it, repair makes the third copy.
const STRAGGLING_BYTES_MAX: usize = 32 << 20;

/// A chunk that is durable, but in no file yet. If it is dropped so, its space is reclaimed.
pub struct StoredChunk {
    pub(crate) uncommitted: Uncommitted,
    length: u32,
    /// The third may still arrive.
    receipts: Arc<Mutex<Vec<Receipt>>>,
}

impl StoredChunk {
    pub fn id(&self) -> ChunkId {
        self.uncommitted.id
    }

    /// It can be read before it is committed.
    pub fn location(&self) -> ChunkLocation {
        let holders = self.receipts.lock().iter().map(|receipt| receipt.disk).collect();
        ChunkLocation { id: self.id(), length: self.length, holders }
    }

    pub(crate) fn describe(&self) -> NewChunk {
        NewChunk { id: self.id(), length: self.length, receipts: self.receipts.lock().clone() }
    }
}

impl StorageClient {
    pub(crate) async fn store(
        &self,
        uncommitted: Uncommitted,
        blocks: Blocks,
    ) -> Result<StoredChunk, FileError> {
        let chunk = StoredChunk { uncommitted, length: blocks.data.len() as u32, receipts: Arc::default() };
        let put = ChunkRequest::Put { chunk: chunk.id(), blocks };
        self.make_durable(&chunk, put).await?;
        Ok(chunk)
    }

    /// Gets fresh receipts after a holder has restarted. The nodes copy from each other if they must.
    pub(crate) async fn store_again(&self, chunk: &StoredChunk) -> Result<(), FileError> {
        let copy = ChunkRequest::Copy(vec![chunk.location()]);
        chunk.receipts.lock().clear();
        self.make_durable(chunk, copy).await
    }

    async fn make_durable(&self, chunk: &StoredChunk, request: ChunkRequest) -> Result<(), FileError> {
        loop {
            let refusals = self.offer(chunk, &request).await;
            let map = self.map();
            if chunk.receipts.lock().len() >= map.durable_copies() {
                return Ok(());
            }
            // Nodes that are away may have room, but waiting for them could take for ever.
            if refusals.contains(&ChunkError::Full) {
                return Err(FileError::NoSpace);
            }
            if refusals.iter().filter(|&&error| error == ChunkError::Missing).count() == map.disks.len() {
                return Err(FileError::Unreadable);
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    /// Goes down the ranking once, until enough nodes have the chunk. Returns why the others do not.
    async fn offer(&self, chunk: &StoredChunk, request: &ChunkRequest) -> Vec<ChunkError> {
        let map = self.map();
        let mut ranked = map.ranked(chunk.id());
        // Only if all else fails: a node that the map counts out may be back.
        let counted_out: Vec<_> = map.disks.keys().copied().filter(|disk| !ranked.contains(disk)).collect();
        ranked.retain(|&disk| !chunk.receipts.lock().iter().any(|receipt| receipt.disk == disk));
        let (mut healthy, mut doubtful): (VecDeque<_>, VecDeque<_>) =
            ranked.into_iter().partition(|&disk| self.keeps_up(disk));
        doubtful.extend(counted_out);

        let mut attempts = FuturesUnordered::new();
        let mut waiting_for = Vec::new();
        let mut refusals = Vec::new();
        let mut hedges = 0;
        loop {
            let stored = chunk.receipts.lock().len();
            if stored >= map.durable_copies() {
                break;
            }
            loop {
                let hoped = stored + attempts.len();
                let next = match healthy.front() {
                    Some(_) if hoped < map.copies() + hedges => healthy.pop_front(),
                    None if hoped < map.durable_copies() + hedges => doubtful.pop_front(),
                    _ => None,
                };
                let Some(disk) = next else { break };
                waiting_for.push(disk);
                attempts.push(self.clone().offer_to(disk, request.clone(), chunk.receipts.clone()));
            }
            match tokio::time::timeout(HEDGE_AFTER, attempts.next()).await {
                Ok(Some((disk, outcome))) => {
                    waiting_for.retain(|&other| other != disk);
                    refusals.extend(outcome.err());
                }
                Ok(None) => return refusals,
                Err(_) => hedges = 1,
            }
        }
        let stragglers: Vec<_> = waiting_for.into_iter().filter_map(|disk| self.node(disk)).collect();
        if !stragglers.is_empty() {
            // A small chunk weighs more than its bytes, so that their number is bounded too.
            let bytes = (chunk.length as usize).max(64 << 10);
            stragglers.iter().for_each(|node| _ = node.straggling_bytes.fetch_add(bytes, Ordering::Relaxed));
            tokio::spawn(async move {
                attempts.count().await;
                stragglers
                    .iter()
                    .for_each(|node| _ = node.straggling_bytes.fetch_sub(bytes, Ordering::Relaxed));
            });
        }
        refusals
    }

    async fn offer_to(
        self,
        disk: Disk,
        request: ChunkRequest,
        receipts: Arc<Mutex<Vec<Receipt>>>,
    ) -> (Disk, Result<(), ChunkError>) {
        let receipt = match self.ask_disk(disk, request, WRITE_TIMEOUT).await {
            Ok(ChunkReply::Stored(receipt)) => receipt,
            Ok(ChunkReply::Copied(receipt, chunks)) if !chunks.is_empty() => receipt,
            Ok(_) => return (disk, Err(ChunkError::Missing)),
            Err(error) => return (disk, Err(error)),
        };
        let mut receipts = receipts.lock();
        receipts.retain(|other| other.disk != disk);
        receipts.push(receipt);
        (disk, Ok(()))
    }

    fn keeps_up(&self, disk: Disk) -> bool {
        self.node(disk).is_some_and(|node| {
            !node.is_shunned() && node.straggling_bytes.load(Ordering::Relaxed) < STRAGGLING_BYTES_MAX
        })
    }
}
