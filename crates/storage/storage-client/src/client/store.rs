//! Makes a writer's new chunk durable, whichever nodes are slow, full or gone.

use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use sk_protocol::storage::{
    Blocks, ChunkError, ChunkId, ChunkLocation, ChunkReply, ChunkRequest, Disk, FileError, NamesReply,
    NamesRequest, NewChunk,
};

use super::StorageClient;
use super::spread::{Copies, HEDGE_AFTER};
use crate::ledger::Uncommitted;

/// From this size on, sending three copies costs the writer's CPU more than the extra hop costs in time.
const RELAYED_BYTES_MIN: usize = 256 << 10;
const RETRY_AFTER: Duration = Duration::from_millis(40);
/// Deleted files give their space back within this time, so a full rack is not believed sooner.
pub(crate) const RECLAIMING_TAKES: Duration = Duration::from_secs(4);
/// The longest that a chunk waits while compaction frees room which others take first.
pub(crate) const COMPACTION_WAIT_MAX: Duration = Duration::from_secs(120);
/// Compaction frees room in bursts this far apart, and each offer sends the whole chunk again.
pub(crate) const COMPACTION_PAUSE: Duration = Duration::from_millis(200);
const REFUSAL_MEMORY: Duration = Duration::from_secs(60);

/// A chunk that is ready to be committed: it is durable, or it is inline and its commit will make it so. If it is
/// dropped before, its space is reclaimed.
pub struct StoredChunk {
    pub(crate) uncommitted: Uncommitted,
    copies: Copies,
    inline: Mutex<Option<Blocks>>,
}

impl StoredChunk {
    pub(crate) fn inline(uncommitted: Uncommitted, data: Bytes) -> Self {
        let copies = Copies::none(uncommitted.id, data.len());
        Self { inline: Mutex::new(Some(Blocks::seal(uncommitted.id, data))), uncommitted, copies }
    }

    pub fn id(&self) -> ChunkId {
        self.copies.chunk
    }

    /// It can be read before it is committed.
    pub fn location(&self) -> ChunkLocation {
        let holders = self.copies.disks();
        ChunkLocation { id: self.id(), length: self.copies.length, holders }
    }

    pub(crate) fn describe(&self) -> NewChunk {
        NewChunk { inline: self.inline.lock().clone(), ..self.copies.describe() }
    }
}

impl StorageClient {
    pub(crate) async fn store(
        &self,
        uncommitted: Uncommitted,
        blocks: Blocks,
    ) -> Result<StoredChunk, FileError> {
        if uncommitted.id.is_scratch()
            && let Some(copies) = self.store_in_a_parcel(uncommitted.id, &blocks).await
        {
            return Ok(StoredChunk { uncommitted, copies, inline: Mutex::default() });
        }
        let copies = Copies::none(uncommitted.id, blocks.data.len());
        copies.begin_under(&self.map());
        if blocks.data.len() >= RELAYED_BYTES_MIN {
            self.relay(&copies, blocks.clone()).await;
        }
        self.make_durable(&copies, ChunkRequest::Put { chunk: copies.chunk, blocks }).await?;
        Ok(StoredChunk { uncommitted, copies, inline: Mutex::default() })
    }

    /// Gets receipts after a holder has restarted or left, or an inline chunk was refused. The nodes copy from each other if they must.
    pub(crate) async fn store_again(&self, chunk: &StoredChunk) -> Result<(), FileError> {
        let (location, inline) = (chunk.location(), chunk.inline.lock().take());
        chunk.copies.begin_under(&self.map());
        if let Some(blocks) = inline {
            let put = ChunkRequest::Put { chunk: chunk.id(), blocks: blocks.clone() };
            // It is the only copy, and the caller may try again.
            return self
                .make_durable(&chunk.copies, put)
                .await
                .inspect_err(|_| *chunk.inline.lock() = Some(blocks));
        }
        let holders_stay_away = async {
            let mut last_hope = Instant::now();
            while last_hope.elapsed() <= self.0.grace {
                tokio::time::sleep(HEDGE_AFTER).await;
                let map = self.map();
                if chunk.copies.count() > 0 || location.holders.iter().any(|&disk| !map.is_down(disk)) {
                    last_hope = Instant::now();
                }
            }
        };
        tokio::select! {
            biased;
            outcome = self.make_durable(&chunk.copies, ChunkRequest::Copy(vec![location.clone()])) => outcome,
            () = holders_stay_away => Err(FileError::Unreadable),
        }
    }

    /// Sends one copy, to a node that passes it on. Whatever that leaves undone, the writer does itself.
    async fn relay(&self, copies: &Copies, blocks: Blocks) {
        if let Some(first) = self.map().ranked(copies.chunk).into_iter().find(|&disk| self.keeps_up(disk)) {
            self.pass_on(first, copies, blocks).await;
        }
    }

    async fn pass_on(&self, through: Disk, copies: &Copies, blocks: Blocks) {
        let request = ChunkRequest::Spread { chunk: copies.chunk, blocks };
        if let Ok(ChunkReply::Spread(receipts)) = self.ask_disk(through, request, HEDGE_AFTER).await {
            receipts.into_iter().for_each(|receipt| copies.add(receipt));
        }
    }

    async fn make_durable(&self, copies: &Copies, request: ChunkRequest) -> Result<(), FileError> {
        let ChunkRequest::Put { blocks, .. } = &request else {
            return self.keep_offering(copies, &request).await;
        };
        tokio::select! {
            biased;
            outcome = self.keep_offering(copies, &request) => outcome,
            () = self.go_round(copies, blocks) => Ok(()),
        }
    }

    /// A writer that is cut from all nodes but one has that pass the chunk on. Returns once it is durable.
    async fn go_round(&self, copies: &Copies, blocks: &Blocks) {
        loop {
            tokio::time::sleep(HEDGE_AFTER).await;
            let Some(holder) = copies.receipts().first().map(|receipt| receipt.disk) else { continue };
            self.pass_on(holder, copies, blocks.clone()).await;
            if copies.are_enough(&self.map()) {
                return;
            }
        }
    }

    async fn keep_offering(&self, copies: &Copies, request: &ChunkRequest) -> Result<(), FileError> {
        let (began, mut met_full_disks_at) = (Instant::now(), None);
        loop {
            let disks = self.map().disks.len();
            let refusals = self.offer(copies, request, None).await;
            if copies.are_enough(&self.map()) {
                self.expect_room();
                return Ok(());
            }
            let is_full = refusals.contains(&ChunkError::Full);
            // The disks are full of dead bytes, so the writer is slowed to the pace of compaction, and not refused.
            if is_full
                && !copies.chunk.is_compacted()
                && began.elapsed() < COMPACTION_WAIT_MAX
                && self.ask(NamesRequest::WantRoom).await.is_ok()
            {
                self.expect_room();
                met_full_disks_at = None;
                tokio::time::sleep(COMPACTION_PAUSE).await;
            }
            // Nodes that are away may have room, but waiting for them could take for ever.
            if is_full && self.has_waited_for_room(*met_full_disks_at.get_or_insert_with(Instant::now)) {
                *self.0.refused_at.lock() = Some(Instant::now());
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

    /// Others' deletions prolong a chunk's wait, but not for ever.
    fn has_waited_for_room(&self, since: Instant) -> bool {
        self.0.full_since.lock().get_or_insert_with(Instant::now).elapsed() > RECLAIMING_TAKES
            || since.elapsed() > 2 * RECLAIMING_TAKES
    }

    /// Disks can be full of what the names group does not count.
    pub(crate) fn was_refused_room_lately(&self) -> bool {
        self.0.refused_at.lock().is_some_and(|at| at.elapsed() < REFUSAL_MEMORY)
    }

    /// The next full disk is waited out again.
    pub(crate) fn expect_room(&self) {
        self.0.full_since.lock().take();
    }
}
