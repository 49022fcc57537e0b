//! Fetches small files before they are asked for, once a program goes through a directory.
//!
//! Chunks never change, so what is kept here needs no lease to stay right.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use sk_protocol::storage::{ChunkId, ChunkLocation, InodeId, blocks_of};

use crate::Session;

const FILES_AHEAD: usize = 32;
const FILE_BYTES_MAX: u32 = 128 << 10;
/// A small chunk weighs this much, so that their number is bounded too.
const CHUNK_BYTES_MIN: usize = 4 << 10;
/// After this, an ordinary read is better at finding another copy.
const FETCH_TIMEOUT: Duration = Duration::from_millis(250);

type Fetch = Shared<BoxFuture<'static, Option<Bytes>>>;

#[derive(Default)]
pub(crate) struct Prefetched {
    /// Each with its place in `oldest_first`.
    fetches: HashMap<ChunkId, (Fetch, u64)>,
    /// With their weights.
    oldest_first: BTreeMap<u64, (ChunkId, usize)>,
    fetches_ever: u64,
    bytes: usize,
}

impl Prefetched {
    /// A read that reaches the chunk's end is taken to be the last.
    pub fn get(&mut self, chunk: ChunkId, is_last: bool) -> Option<Fetch> {
        if is_last { self.remove(chunk) } else { Some(self.fetches.get(&chunk)?.0.clone()) }
    }

    fn remove(&mut self, chunk: ChunkId) -> Option<Fetch> {
        let (fetch, place) = self.fetches.remove(&chunk)?;
        self.bytes -= self.oldest_first.remove(&place)?.1;
        Some(fetch)
    }

    fn insert(&mut self, chunk: &ChunkLocation, fetch: Fetch, bytes_max: usize) {
        self.remove(chunk.id);
        let weight = (chunk.length as usize).max(CHUNK_BYTES_MIN);
        self.fetches_ever += 1;
        self.fetches.insert(chunk.id, (fetch, self.fetches_ever));
        self.oldest_first.insert(self.fetches_ever, (chunk.id, weight));
        self.bytes += weight;
        while self.bytes > bytes_max
            && let Some((_, &(oldest, _))) = self.oldest_first.first_key_value()
        {
            self.remove(oldest);
        }
    }
}

impl Session {
    /// Call it when the start of a file is read.
    pub fn prefetch_neighbours(&self, file: InodeId, kept_bytes_max: usize) {
        let holder = self.reader().unwrap_or_else(|| self.clone());
        let Some(leases) = holder.leases() else { return };
        for chunk in leases.next_to_read(file, FILES_AHEAD, FILE_BYTES_MAX) {
            let (client, wanted) = (self.client().clone(), chunk.clone());
            let task = tokio::spawn(async move {
                let fetch = client.fetch(&wanted, blocks_of(0..wanted.length));
                Some(tokio::time::timeout(FETCH_TIMEOUT, fetch).await.ok()?.ok()?.data.slice(..))
            });
            self.prefetched().lock().insert(
                &chunk,
                task.map(|outcome| outcome.ok()?).boxed().shared(),
                kept_bytes_max,
            );
        }
    }
}
