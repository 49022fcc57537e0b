//! Answers requests for this node's chunks.

use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use futures::future::join_all;
use sk_protocol::ids::Role;
use sk_protocol::storage::{
    Blocks, ChunkError, ChunkId, ChunkLocation, ChunkReply, ChunkRequest, Receipt, blocks_of,
};
use sk_transport::Peer;

use crate::store::space::Claim;
use crate::upkeep::{self, LocalDisk};

/// A little less than the writer waits. It sends what is left inline.
const SPREADING_TIMEOUT: Duration = Duration::from_millis(400);

pub async fn answer(
    local: Arc<LocalDisk>,
    peer: Peer,
    request: ChunkRequest,
) -> Result<ChunkReply, ChunkError> {
    let from_leader = matches!(
        request,
        ChunkRequest::Delete(_)
            | ChunkRequest::Sweep(_)
            | ChunkRequest::SweepAll
            | ChunkRequest::Hold { .. }
            | ChunkRequest::CopyIntoHeldRoom { .. }
    );
    match peer {
        Peer::Node(node) if node.role == Role::Storage => {}
        Peer::Node(node) if node.role == Role::Compute && !from_leader => {}
        Peer::Admin if !from_leader => {}
        _ => return Err(ChunkError::Unauthorised),
    }
    let receipt = local.receipt().ok_or(ChunkError::NotReady);
    match request {
        // A disk in trouble may still have the only copy.
        ChunkRequest::Get { chunk, blocks } if local.is_accepted() => {
            let blocks = local.store.get(chunk, blocks).await.or_else(|error| receipt.and(Err(error)))?;
            local.counters.read_bytes.inc_by(blocks.data.len() as u64);
            return Ok(ChunkReply::Blocks(blocks));
        }
        ChunkRequest::Fetch { chunk, blocks } => {
            return local
                .client
                .fetch(&chunk, blocks)
                .await
                .map(ChunkReply::Blocks)
                .or(Err(ChunkError::Missing));
        }
        ChunkRequest::Get { .. } => return Err(ChunkError::NotReady),
        ChunkRequest::Hold { bytes } => local.store.space.hold(bytes),
        _ if receipt.is_err() => return Err(ChunkError::NotReady),
        ChunkRequest::Put { chunk, blocks } => {
            return put(local, receipt?, chunk, blocks).await.map(ChunkReply::Stored);
        }
        ChunkRequest::Spread { chunk, blocks } => {
            let own_copy = Box::pin(put(local.clone(), receipt?, chunk, blocks.clone()));
            return Ok(ChunkReply::Spread(local.client.spread(chunk, blocks, (local.disk, own_copy)).await));
        }
        ChunkRequest::SpreadAll { chunks } => {
            let stored = local.client.store_all(chunks, SPREADING_TIMEOUT).await;
            let receipts = stored
                .iter()
                .map(|copies| copies.describe())
                .flat_map(|chunk| chunk.receipts.into_iter().map(move |receipt| (chunk.id, receipt)));
            return Ok(ChunkReply::SpreadAll(receipts.collect()));
        }
        ChunkRequest::Probe => {}
        ChunkRequest::Copy(chunks) => return copy_all(&local, receipt?, chunks, Claim::Unreserved).await,
        ChunkRequest::CopyIntoHeldRoom { chunks } => {
            return copy_all(&local, receipt?, chunks, Claim::Held).await;
        }
        ChunkRequest::Check(chunk) => {
            if local.store.check(chunk).await == Err(ChunkError::Damaged) {
                upkeep::report_lost(&local, vec![chunk]).await;
            }
        }
        ChunkRequest::Delete(chunks) => {
            for chunk in chunks {
                local.store.delete(chunk).await;
            }
        }
        ChunkRequest::Sweep(chunks) => local.sweep_queue.add(chunks),
        ChunkRequest::SweepAll => local.sweep_queue.add_all(),
    }
    Ok(ChunkReply::Done)
}

async fn put(
    local: Arc<LocalDisk>,
    receipt: Receipt,
    chunk: ChunkId,
    blocks: Blocks,
) -> Result<Receipt, ChunkError> {
    let length = blocks.data.len();
    let stored = local.store.put(chunk, blocks).await;
    local.sweep_queue.add([chunk]);
    if stored == Err(ChunkError::Full) {
        local.sweep_queue.hurry();
    }
    stored?;
    local.counters.written_bytes.inc_by(length as u64);
    Ok(receipt)
}

async fn copy_all(
    local: &LocalDisk,
    receipt: Receipt,
    chunks: Vec<ChunkLocation>,
    claim: Claim,
) -> Result<ChunkReply, ChunkError> {
    let outcomes = join_all(chunks.iter().map(|chunk| copy(local, chunk, claim))).await;
    let copied: Vec<_> = outcomes.iter().flatten().copied().collect();
    match outcomes.into_iter().filter_map(Result::err).find(|&error| error != ChunkError::Missing) {
        Some(error) if copied.is_empty() => Err(error),
        _ => Ok(ChunkReply::Copied(receipt, copied)),
    }
}

async fn copy(local: &LocalDisk, chunk: &ChunkLocation, claim: Claim) -> Result<ChunkId, ChunkError> {
    if local.store.vouch(chunk.id, chunk.length).await {
        return Ok(chunk.id);
    }
    local.copy_window.admit(chunk.length, fetch_and_store(local, chunk, claim)).await
}

async fn fetch_and_store(
    local: &LocalDisk,
    chunk: &ChunkLocation,
    claim: Claim,
) -> Result<ChunkId, ChunkError> {
    // An earlier request that its sender has given up may have fetched it while this one waited.
    if local.store.vouch(chunk.id, chunk.length).await {
        return Ok(chunk.id);
    }
    if !local.store.has_place_of(chunk.id, chunk.length.into())
        && !local.store.fits(chunk.length.into(), claim)
    {
        return Err(ChunkError::Full);
    }
    let blocks = gather(local, chunk).await.ok_or(ChunkError::Missing)?;
    let stored = local.store.put_with(chunk.id, blocks, claim).await;
    local.sweep_queue.add([chunk.id]);
    stored?;
    local.counters.repaired_bytes.inc_by(chunk.length.into());
    Ok(chunk.id)
}

/// If no copy is whole, every block may still be intact in one of them.
async fn gather(local: &LocalDisk, chunk: &ChunkLocation) -> Option<Blocks> {
    let all = blocks_of(0..chunk.length);
    if let Ok(blocks) = local.client.fetch_for_repair(chunk, all.clone()).await {
        return Some(blocks);
    }
    let (mut checksums, mut data) = (Vec::new(), BytesMut::new());
    for number in all {
        let block = local.client.fetch_from_anyone(chunk, number..number + 1).await.ok()?;
        checksums.extend(block.checksums);
        data.extend_from_slice(&block.data);
    }
    Some(Blocks { checksums, data: data.freeze().into() })
}
