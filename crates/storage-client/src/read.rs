//! Reads a chunk that may be moved or deleted meanwhile.

use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;
use sk_protocol::storage::{BLOCK_BYTES, Blocks, ChunkLocation, FileError, NamesReply, Query, blocks_of};

use crate::session::expect_reply;
use crate::{FetchError, Session};

const READ_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// How often a read that is kept waiting asks whether its chunk is still where it was.
const LOCATE_PERIOD: Duration = Duration::from_millis(500);

impl Session {
    /// Reads these bytes of a chunk, checked against the writer's checksums.
    ///
    /// `ChunkGone` means that the layout has changed since it was read.
    pub async fn read(&self, chunk: &ChunkLocation, bytes: Range<u32>) -> Result<Bytes, FileError> {
        assert!(bytes.start < bytes.end && bytes.end <= chunk.length);
        if let Some(whole) = self.kept_here(chunk, bytes.end == chunk.length).await {
            return Ok(whole.slice(bytes.start as usize..bytes.end as usize));
        }
        let blocks = blocks_of(bytes.clone());
        let skipped = bytes.start as usize - blocks.start as usize * BLOCK_BYTES;
        let got = self.unless_ended(self.read_blocks(chunk, blocks)).await?;
        Ok(got.data.slice(skipped..skipped + bytes.len()))
    }

    async fn kept_here(&self, chunk: &ChunkLocation, is_last_read: bool) -> Option<Bytes> {
        if chunk.id.session == self.id()
            && let Some(unsaved) = self.leases()?.unsaved_chunk(chunk.id)
        {
            return Some(unsaved);
        }
        let prefetch = self.prefetched().lock().get(chunk.id, is_last_read)?;
        prefetch.await
    }

    /// The only holder that has not denied having the chunk may be silent, while the chunk is gone or elsewhere.
    async fn read_blocks(&self, chunk: &ChunkLocation, blocks: Range<u32>) -> Result<Blocks, FileError> {
        let mut chunk = chunk.clone();
        loop {
            chunk = tokio::select! {
                biased;
                outcome = self.search(&chunk, blocks.clone()) => return outcome,
                moved = self.await_new_holder(&chunk) => moved?,
            };
        }
    }

    async fn await_new_holder(&self, chunk: &ChunkLocation) -> Result<ChunkLocation, FileError> {
        loop {
            tokio::time::sleep(LOCATE_PERIOD).await;
            let current = self.locate(chunk).await?;
            if current.holders.iter().any(|disk| !chunk.holders.contains(disk)) {
                return Ok(current);
            }
        }
    }

    async fn search(&self, chunk: &ChunkLocation, blocks: Range<u32>) -> Result<Blocks, FileError> {
        let client = self.client();
        if let Ok(got) = client.fetch(chunk, blocks.clone()).await {
            return Ok(got);
        }
        let mut deadline = None;
        loop {
            let current = self.locate(chunk).await?;
            let failure = match client.fetch(&current, blocks.clone()).await {
                Ok(got) => return Ok(got),
                Err(failure) => failure,
            };
            if let Ok(got) = client.fetch_from_anyone(chunk, blocks.clone()).await {
                return Ok(got);
            }
            let deadline = *deadline.get_or_insert(Instant::now() + client.0.grace);
            // The chunk may have been deleted or moved while we looked.
            if (failure == FetchError::Lost || Instant::now() > deadline)
                && self.locate(chunk).await? == current
            {
                return Err(FileError::Unreadable);
            }
            tokio::time::sleep(READ_AGAIN_AFTER).await;
        }
    }

    pub(crate) async fn locate(&self, chunk: &ChunkLocation) -> Result<ChunkLocation, FileError> {
        let reply = self.query(Query::Locate(chunk.id)).await?;
        let (found, map) = expect_reply!(reply, NamesReply::Location(found, map) => (found, map))?;
        self.client().learn_map(map);
        Ok(if found.holders.is_empty() { chunk.clone() } else { found })
    }
}
