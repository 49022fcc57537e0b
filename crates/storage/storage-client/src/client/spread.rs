//! Offers a chunk to the nodes that rank best for it, and returns as soon as enough have it on disk.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use sk_protocol::storage::{
    Blocks, ChunkError, ChunkId, ChunkReply, ChunkRequest, Disk, DiskMap, NewChunk, Receipt,
};

use super::{Node, StorageClient};

const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
pub(crate) const HEDGE_AFTER: Duration = Duration::from_secs(1);
/// Bounds the memory that a slow or frozen node can tie up here. Beyond it, repair makes the third copy.
const STRAGGLING_BYTES_MAX: usize = 32 << 20;
/// A small chunk weighs this much, so that their number is bounded too.
const STRAGGLER_BYTES_MIN: usize = 64 << 10;

/// Chunks that arrive together share a sync.
const STORES_AT_ONCE: usize = 256;

type Attempt = BoxFuture<'static, Result<Receipt, ChunkError>>;

/// The copies of one new chunk that are known to be on disk. More may arrive after the offer has returned.
#[derive(Clone)]
pub struct Copies {
    pub(crate) chunk: ChunkId,
    pub(crate) length: u32,
    receipts: Arc<Mutex<Vec<Receipt>>>,
    map_version: Arc<AtomicU64>,
}

impl Copies {
    pub fn none(chunk: ChunkId, length: usize) -> Self {
        Self { chunk, length: length as u32, receipts: Arc::default(), map_version: Arc::default() }
    }

    pub fn describe(&self) -> NewChunk {
        let map_version = self.map_version.load(Ordering::Relaxed);
        NewChunk { id: self.chunk, length: self.length, receipts: self.receipts(), map_version, inline: None }
    }

    pub fn receipts(&self) -> Vec<Receipt> {
        self.receipts.lock().clone()
    }

    pub fn count(&self) -> usize {
        self.receipts.lock().len()
    }

    pub fn disks(&self) -> Vec<Disk> {
        self.receipts.lock().iter().map(|receipt| receipt.disk).collect()
    }

    pub fn are_enough(&self, map: &DiskMap) -> bool {
        map.independent(self.disks()) >= map.durable_copies()
    }

    pub fn add(&self, receipt: Receipt) {
        let mut receipts = self.receipts.lock();
        receipts.retain(|other| other.disk != receipt.disk);
        receipts.push(receipt);
    }

    /// Before any node is asked for a receipt that a commit will show.
    pub fn begin_under(&self, map: &DiskMap) {
        self.receipts.lock().clear();
        self.map_version.store(map.version, Ordering::Relaxed);
    }
}

impl StorageClient {
    /// For a storage node that passes a chunk on while it writes its own copy. May give too few receipts.
    pub async fn spread(&self, chunk: ChunkId, blocks: Blocks, own_copy: (Disk, Attempt)) -> Vec<Receipt> {
        let copies = Copies::none(chunk, blocks.data.len());
        let own_copy = Some(own_copy).filter(|(disk, _)| self.keeps_up(*disk));
        self.offer(&copies, &ChunkRequest::Put { chunk, blocks }, own_copy).await;
        copies.receipts()
    }

    /// For a chunk that is inline, or can be. May give too few receipts.
    pub async fn store_committed(&self, chunk: ChunkId, blocks: Blocks) -> Copies {
        let copies = Copies::none(chunk, blocks.data.len());
        copies.begin_under(&self.map());
        self.offer(&copies, &ChunkRequest::Put { chunk, blocks }, None).await;
        copies
    }

    /// The same for many. Gives those whose offers have ended in time, in any order.
    pub async fn store_all(&self, chunks: Vec<(ChunkId, Blocks)>, timeout: Duration) -> Vec<Copies> {
        let stores: Vec<_> =
            chunks.into_iter().map(|(chunk, blocks)| self.store_committed(chunk, blocks)).collect();
        futures::stream::iter(stores)
            .buffer_unordered(STORES_AT_ONCE)
            .take_until(tokio::time::sleep(timeout))
            .collect()
            .await
    }

    /// Has one storage node do that, so that the writer sends one request, and each byte once.
    pub(crate) async fn relay_all(&self, chunks: Vec<(ChunkId, Blocks)>, timeout: Duration) -> Vec<Copies> {
        let map = self.map();
        let all: BTreeMap<_, _> =
            chunks.iter().map(|(id, blocks)| (*id, Copies::none(*id, blocks.data.len()))).collect();
        all.values().for_each(|copies| copies.begin_under(&map));
        let ranked = chunks.first().map(|(first, _)| map.ranked(*first)).unwrap_or_default();
        if let Some(relay) = ranked.into_iter().find(|&disk| self.keeps_up(disk))
            && let Ok(ChunkReply::SpreadAll(receipts)) =
                self.ask_disk(relay, ChunkRequest::SpreadAll { chunks }, timeout).await
        {
            for (chunk, receipt) in receipts {
                all.get(&chunk).inspect(|copies| copies.add(receipt));
            }
        }
        all.into_values().collect()
    }

    /// Goes down the ranking once, until enough nodes have the chunk. Returns why the others do not.
    pub(crate) async fn offer(
        &self,
        copies: &Copies,
        request: &ChunkRequest,
        own_copy: Option<(Disk, Attempt)>,
    ) -> Vec<ChunkError> {
        let map = self.map();
        let (mut healthy, mut doubtful) =
            self.candidates(&map, copies, own_copy.as_ref().map(|(disk, _)| *disk));

        let record = |(disk, attempt): (Disk, Attempt)| {
            let copies = copies.clone();
            attempt.map(move |outcome| (disk, outcome.map(|receipt| copies.add(receipt))))
        };
        let mut waiting_for: Vec<_> = own_copy.iter().map(|(disk, _)| *disk).collect();
        let mut attempts: FuturesUnordered<_> = own_copy.into_iter().map(record).collect();
        let (mut refusals, mut full) = (Vec::new(), Vec::new());
        let mut hedges = 0;
        while !copies.are_enough(&map) {
            loop {
                let mut taken = copies.disks();
                let hoped = map.independent(taken.iter().copied()) + attempts.len();
                // A hedge may go to a slow node's own failure domain.
                taken.extend(waiting_for.iter().filter(|_| hedges == 0));
                let first_apart =
                    |disks: &VecDeque<Disk>| disks.iter().position(|&disk| map.is_apart(disk, &taken));
                let next = match first_apart(&healthy) {
                    Some(at) if hoped < map.copies_of(copies.chunk) + hedges => healthy.remove(at),
                    None if hoped < map.durable_copies() + hedges => {
                        first_apart(&doubtful).and_then(|at| doubtful.remove(at))
                    }
                    _ => None,
                };
                let Some(disk) = next else { break };
                waiting_for.push(disk);
                attempts.push(record((disk, self.clone().offer_to(disk, request.clone()).boxed())));
            }
            match tokio::time::timeout(HEDGE_AFTER, attempts.next()).await {
                Ok(Some((disk, outcome))) => {
                    waiting_for.retain(|&other| other != disk);
                    full.extend((outcome == Err(ChunkError::Full)).then_some(disk));
                    refusals.extend(outcome.err());
                }
                Ok(None) => break,
                Err(_) if !full.is_empty() && waiting_for.iter().all(|&disk| self.map().is_down(disk)) => {
                    break;
                }
                Err(_) => {
                    hedges = 1;
                    // Deleted files may have made room since, and the nodes that we wait for may never answer.
                    healthy.extend(full.drain(..));
                }
            }
        }
        if !attempts.is_empty() {
            self.leave_to_finish(attempts.count(), waiting_for, copies.length);
        }
        refusals
    }

    /// The nodes that still lack the chunk, best first: the healthy ones, and the doubtful ones.
    fn candidates(
        &self,
        map: &DiskMap,
        copies: &Copies,
        own: Option<Disk>,
    ) -> (VecDeque<Disk>, VecDeque<Disk>) {
        let mut ranked = map.ranked(copies.chunk);
        // A node that the map counts out may be back, so it is the last resort.
        ranked.extend(map.disks.keys().filter(|&&disk| map.is_down(disk)));
        let served: Vec<_> = copies.disks().into_iter().chain(own).collect();
        ranked.retain(|disk| !served.contains(disk));
        ranked.into_iter().partition(|&disk| self.keeps_up(disk) && !map.is_down(disk))
    }

    /// Lets slow nodes' copies go on in the background, and counts them against those nodes meanwhile.
    fn leave_to_finish(&self, attempts: impl Future + Send + 'static, disks: Vec<Disk>, length: u32) {
        let stragglers: Vec<_> = disks.into_iter().filter_map(|disk| self.node(disk)).collect();
        let bytes = (length as usize).max(STRAGGLER_BYTES_MIN);
        for node in &stragglers {
            node.straggling_bytes.fetch_add(bytes, Ordering::Relaxed);
        }
        tokio::spawn(async move {
            attempts.await;
            for node in stragglers {
                node.straggling_bytes.fetch_sub(bytes, Ordering::Relaxed);
            }
        });
    }

    async fn offer_to(self, disk: Disk, request: ChunkRequest) -> Result<Receipt, ChunkError> {
        match self.ask_disk(disk, request, WRITE_TIMEOUT).await? {
            ChunkReply::Stored(receipt) => Ok(receipt),
            ChunkReply::Copied(receipt, chunks) if !chunks.is_empty() => Ok(receipt),
            _ => Err(ChunkError::Missing),
        }
    }

    pub(crate) fn keeps_up(&self, disk: Disk) -> bool {
        let is_behind =
            |node: Arc<Node>| node.straggling_bytes.load(Ordering::Relaxed) >= STRAGGLING_BYTES_MAX;
        !self.is_shunned(disk) && !self.node(disk).is_some_and(is_behind)
    }
}
