//! Reads blocks of a chunk from whichever copy gives intact ones first.

use std::ops::Range;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sk_protocol::storage::{BLOCK_BYTES, Blocks, ChunkError, ChunkLocation, ChunkReply, ChunkRequest, Disk};

use super::StorageClient;

const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// Well above a healthy disk's answer, because a hedge doubles the work of a busy one.
const HEDGE_AFTER: Duration = Duration::from_millis(100);
const REPAIR_HEDGE_AFTER: Duration = Duration::from_secs(1);
const HEDGE_AFTER_PER_BLOCK: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FetchError {
    /// Every node asked said that it has no intact copy.
    Lost,
    /// Some node did not say.
    OutOfReach,
}

impl StorageClient {
    /// Tries each of the holders once.
    pub async fn fetch(&self, chunk: &ChunkLocation, blocks: Range<u32>) -> Result<Blocks, FetchError> {
        self.fetch_noting_denials(chunk, blocks, || ()).await
    }

    /// The same, but slower to ask a second holder. On a full link that would only double the traffic.
    pub async fn fetch_for_repair(
        &self,
        chunk: &ChunkLocation,
        blocks: Range<u32>,
    ) -> Result<Blocks, FetchError> {
        self.fetch_hedging_after(REPAIR_HEDGE_AFTER, chunk, blocks, || ()).await
    }

    /// Calls `denied` whenever a node says that it has no intact copy.
    pub(crate) async fn fetch_noting_denials(
        &self,
        chunk: &ChunkLocation,
        blocks: Range<u32>,
        denied: impl Fn(),
    ) -> Result<Blocks, FetchError> {
        self.fetch_hedging_after(HEDGE_AFTER, chunk, blocks, denied).await
    }

    async fn fetch_hedging_after(
        &self,
        patience: Duration,
        chunk: &ChunkLocation,
        blocks: Range<u32>,
        denied: impl Fn(),
    ) -> Result<Blocks, FetchError> {
        let map = self.map();
        let mut order = chunk.holders.clone();
        if order.is_empty() {
            // Its writer named it before storing it.
            order.extend(map.ranked(chunk.id).into_iter().take(map.copies()));
        }
        if !order.is_empty() {
            // Reads of one chunk go to one node, whose page cache then serves them.
            let first = chunk.id.sequence as usize % order.len();
            order.rotate_left(first);
        }
        order.sort_by_key(|&disk| self.is_shunned(disk) || map.is_down(disk));
        let hedge_after = patience + HEDGE_AFTER_PER_BLOCK * blocks.len() as u32;
        let mut untried = order.into_iter();
        let mut attempts = FuturesUnordered::new();
        let mut failure = FetchError::Lost;
        loop {
            let newest = untried.next();
            attempts.extend(newest.map(|disk| self.fetch_from(disk, chunk, blocks.clone())));
            match tokio::time::timeout(hedge_after, attempts.next()).await {
                Ok(Some(Ok(blocks))) => return Ok(blocks),
                Ok(Some(Err(FetchError::Lost))) => denied(),
                Ok(Some(Err(FetchError::OutOfReach))) => failure = FetchError::OutOfReach,
                Ok(None) => return Err(failure),
                Err(_) => newest.and_then(|disk| self.node(disk)).iter().for_each(|node| node.shun()),
            }
        }
    }

    /// The last resort: a node may have a copy that the names group does not count, such as a partly
    /// damaged one.
    pub async fn fetch_from_anyone(
        &self,
        chunk: &ChunkLocation,
        blocks: Range<u32>,
    ) -> Result<Blocks, FetchError> {
        self.fetch(&ChunkLocation { holders: self.disks(), ..*chunk }, blocks).await
    }

    /// Has the node that takes our requests for names fetch the blocks.
    pub(crate) async fn fetch_through_leader(
        &self,
        chunk: &ChunkLocation,
        blocks: Range<u32>,
    ) -> Option<Blocks> {
        let request = ChunkRequest::Fetch { chunk: chunk.clone(), blocks: blocks.clone() };
        match self.ask_disk(self.likely_leader(), request, READ_TIMEOUT).await {
            Ok(ChunkReply::Blocks(got)) if are_those_of(&got, chunk, &blocks) => Some(got),
            _ => None,
        }
    }

    async fn fetch_from(
        &self,
        disk: Disk,
        chunk: &ChunkLocation,
        blocks: Range<u32>,
    ) -> Result<Blocks, FetchError> {
        let request = ChunkRequest::Get { chunk: chunk.id, blocks: blocks.clone() };
        match self.ask_disk(disk, request, READ_TIMEOUT).await {
            Ok(ChunkReply::Blocks(got)) if are_those_of(&got, chunk, &blocks) => Ok(got),
            Ok(_) | Err(ChunkError::Damaged | ChunkError::Missing) => {
                let (client, check) = (self.clone(), ChunkRequest::Check(chunk.id));
                tokio::spawn(async move { client.ask_disk(disk, check, READ_TIMEOUT).await });
                Err(FetchError::Lost)
            }
            Err(_) => Err(FetchError::OutOfReach),
        }
    }
}

fn are_those_of(got: &Blocks, chunk: &ChunkLocation, blocks: &Range<u32>) -> bool {
    let end = (blocks.end as usize * BLOCK_BYTES).min(chunk.length as usize);
    got.data.len() == end.saturating_sub(blocks.start as usize * BLOCK_BYTES)
        && got.are_intact(chunk.id, blocks.start)
}
