//! Makes a writer's new chunk durable, whichever nodes are slow, full or gone.

use std::time::{Duration, Instant};

use sk_protocol::storage::{
    Blocks, ChunkError, ChunkId, ChunkLocation, ChunkReply, ChunkRequest, FileError, NamesReply,
    NamesRequest, NewChunk,
};

use crate::StorageClient;
use crate::ledger::Uncommitted;
use crate::spread::{Copies, HEDGE_AFTER};

/// From this size on, sending three copies costs the writer's CPU more than the extra hop costs in time.
const RELAYED_BYTES_MIN: usize = 256 << 10;
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// Deleted files give their space back within this time, so a full rack is not believed sooner.
const RECLAIMING_TAKES: Duration = Duration::from_secs(4);

/// A chunk that is durable, but in no file yet. If it is dropped so, its space is reclaimed.
pub struct StoredChunk {
    pub(crate) uncommitted: Uncommitted,
    copies: Copies,
}

impl StoredChunk {
    pub fn id(&self) -> ChunkId {
        self.copies.chunk
    }

    /// It can be read before it is committed.
    pub fn location(&self) -> ChunkLocation {
        let holders = self.copies.receipts().iter().map(|receipt| receipt.disk).collect();
        ChunkLocation { id: self.id(), length: self.copies.length, holders }
    }

    pub(crate) fn describe(&self) -> NewChunk {
        NewChunk { id: self.id(), length: self.copies.length, receipts: self.copies.receipts() }
    }
}

impl StorageClient {
    pub(crate) async fn store(
        &self,
        uncommitted: Uncommitted,
        blocks: Blocks,
    ) -> Result<StoredChunk, FileError> {
        let copies = Copies::none(uncommitted.id, blocks.data.len());
        if blocks.data.len() >= RELAYED_BYTES_MIN {
            self.relay(&copies, blocks.clone()).await;
        }
        self.make_durable(&copies, ChunkRequest::Put { chunk: copies.chunk, blocks }).await?;
        Ok(StoredChunk { uncommitted, copies })
    }

    /// Gets fresh receipts after a holder has restarted. The nodes copy from each other if they must.
    pub(crate) async fn store_again(&self, chunk: &StoredChunk) -> Result<(), FileError> {
        let copy = ChunkRequest::Copy(vec![chunk.location()]);
        chunk.copies.forget();
        self.make_durable(&chunk.copies, copy).await
    }

    /// Sends one copy, to a node that passes it on. Whatever that leaves undone, the writer does itself.
    async fn relay(&self, copies: &Copies, blocks: Blocks) {
        let Some(first) = self.map().ranked(copies.chunk).into_iter().find(|&disk| self.keeps_up(disk))
        else {
            return;
        };
        let request = ChunkRequest::Spread { chunk: copies.chunk, blocks };
        if let Ok(ChunkReply::Spread(receipts)) = self.ask_disk(first, request, HEDGE_AFTER).await {
            receipts.into_iter().for_each(|receipt| copies.add(receipt));
        }
    }

    async fn make_durable(&self, copies: &Copies, request: ChunkRequest) -> Result<(), FileError> {
        loop {
            let disks = self.map().disks.len();
            let refusals = self.offer(copies, &request, None).await;
            if copies.count() >= self.map().durable_copies() {
                self.expect_room();
                return Ok(());
            }
            // Nodes that are away may have room, but waiting for them could take for ever.
            if refusals.contains(&ChunkError::Full)
                && self.0.full_since.lock().get_or_insert_with(Instant::now).elapsed() > RECLAIMING_TAKES
            {
                return Err(FileError::NoSpace);
            }
            if disks > 0 && refusals.iter().filter(|&&error| error == ChunkError::Missing).count() == disks {
                return Err(FileError::Unreadable);
            }
            let version = self.map().version;
            if let NamesReply::Map(map) = self.ask(NamesRequest::Map).await? {
                self.learn_map(map);
            }
            if self.map().version == version {
                tokio::time::sleep(RETRY_AFTER).await;
            }
        }
    }

    /// The next full disk is waited out again.
    pub(crate) fn expect_room(&self) {
        self.0.full_since.lock().take();
    }
}
