//! Reads a chunk that may be moved or deleted meanwhile.

use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;
use sk_protocol::storage::{BLOCK_BYTES, Blocks, ChunkLocation, FileError, NamesReply, Query, blocks_of};
use tokio::sync::Notify;

use crate::session::expect_reply;
use crate::{FetchError, Session};

const READ_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// How often a read that is kept waiting asks whether its chunk is still where it was.
const LOCATE_PERIOD: Duration = Duration::from_millis(500);

/// What the names group says of a chunk.
#[derive(PartialEq)]
pub(crate) enum Found {
    At(ChunkLocation),
    Inline(Blocks),
}

impl Session {
    /// Reads these bytes of a chunk, checked against the writer's checksums.
    ///
    /// `ChunkGone` means that the layout has changed since it was read.
    pub async fn read(&self, chunk: &ChunkLocation, bytes: Range<u32>) -> Result<Bytes, FileError> {
        assert!(bytes.start < bytes.end && bytes.end <= chunk.length);
        if let Some(whole) = self.find_here(chunk, bytes.end == chunk.length).await {
            return Ok(whole.slice(bytes.start as usize..bytes.end as usize));
        }
        let blocks = blocks_of(bytes.clone());
        let skipped = bytes.start as usize - blocks.start as usize * BLOCK_BYTES;
        let got = self.unless_ended(self.read_blocks(chunk, blocks)).await?;
        Ok(got.data.slice(skipped..skipped + bytes.len()))
    }

    async fn find_here(&self, chunk: &ChunkLocation, is_last_read: bool) -> Option<Bytes> {
        if let Some(unsaved) = self.leases().and_then(|leases| leases.unsaved_chunk(chunk.id)) {
            return Some(unsaved);
        }
        let prefetch = self.prefetched().lock().get(chunk.id, is_last_read)?;
        prefetch.await
    }

    /// The only holder that has not denied having the chunk may be silent, while the chunk is gone, elsewhere or
    /// still inline. So the names group is asked at the first denial, and from time to time.
    async fn read_blocks(&self, chunk: &ChunkLocation, blocks: Range<u32>) -> Result<Blocks, FileError> {
        let mut chunk = chunk.clone();
        loop {
            let denied = Notify::new();
            let found = tokio::select! {
                biased;
                outcome = self.search(&chunk, blocks.clone(), &denied) => return outcome,
                moved = self.await_new_holder(&chunk, &denied) => moved?,
                got = self.go_round(&chunk, blocks.clone()) => return Ok(got),
            };
            match found {
                Found::At(current) => chunk = current,
                Found::Inline(whole) => return part_of(&chunk, &whole, blocks),
            }
        }
    }

    /// For a reader whose links to all the holders are cut.
    async fn go_round(&self, chunk: &ChunkLocation, blocks: Range<u32>) -> Blocks {
        loop {
            tokio::time::sleep(LOCATE_PERIOD).await;
            if !chunk.holders.contains(&self.client().likely_leader())
                && let Some(got) = self.client().fetch_through_leader(chunk, blocks.clone()).await
            {
                return got;
            }
        }
    }

    async fn await_new_holder(&self, chunk: &ChunkLocation, denied: &Notify) -> Result<Found, FileError> {
        loop {
            _ = tokio::time::timeout(LOCATE_PERIOD, denied.notified()).await;
            match self.locate(chunk).await? {
                Found::At(current) if current.holders.iter().all(|disk| chunk.holders.contains(disk)) => {}
                found => return Ok(found),
            }
        }
    }

    async fn search(
        &self,
        chunk: &ChunkLocation,
        blocks: Range<u32>,
        denied: &Notify,
    ) -> Result<Blocks, FileError> {
        let client = self.client();
        if let Ok(got) = client.fetch_noting_denials(chunk, blocks.clone(), || denied.notify_one()).await {
            return Ok(got);
        }
        let mut deadline = None;
        loop {
            let current = match self.locate(chunk).await? {
                Found::At(current) => current,
                Found::Inline(whole) => return part_of(chunk, &whole, blocks),
            };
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
                && self.locate(chunk).await? == Found::At(current)
            {
                return Err(FileError::Unreadable);
            }
            tokio::time::sleep(READ_AGAIN_AFTER).await;
        }
    }

    pub(super) async fn locate(&self, chunk: &ChunkLocation) -> Result<Found, FileError> {
        let reply = match self.query(Query::Locate(chunk.id)).await? {
            NamesReply::Inline(whole) => return Ok(Found::Inline(whole)),
            reply => reply,
        };
        let (found, map) = expect_reply!(reply, NamesReply::Location(found, map) => (found, map))?;
        self.client().learn_map(map);
        Ok(Found::At(if found.holders.is_empty() { chunk.clone() } else { found }))
    }
}

fn part_of(chunk: &ChunkLocation, whole: &Blocks, blocks: Range<u32>) -> Result<Blocks, FileError> {
    if whole.data.len() != chunk.length as usize || !whole.are_intact(chunk.id, 0) {
        return Err(FileError::Unreadable);
    }
    let (first, end) = (blocks.start as usize, blocks.end as usize);
    let data = whole.data.slice(first * BLOCK_BYTES..(end * BLOCK_BYTES).min(whole.data.len()));
    Ok(Blocks { checksums: whole.checksums[first..end].into(), data: data.into() })
}
