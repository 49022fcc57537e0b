//! Fetches small files before they are asked for, once a program goes through a directory.
//!
//! Chunks never change, so what is kept here needs no lease to stay right.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use sk_protocol::storage::{ChunkId, ChunkLocation, InodeId, blocks_of};

use crate::Session;

const FILES_AHEAD: usize = 32;
const FILE_BYTES_MAX: u32 = 128 << 10;
const KEPT_BYTES_MAX: usize = 4 << 20;
/// A small chunk weighs this much, so that their number is bounded too.
const CHUNK_BYTES_MIN: usize = 4 << 10;
/// After this, an ordinary read is better at finding another copy.
const FETCH_TIMEOUT: Duration = Duration::from_millis(250);

type Fetch = Shared<BoxFuture<'static, Option<Bytes>>>;

#[derive(Default)]
pub(crate) struct Prefetched {
    fetches: HashMap<ChunkId, Fetch>,
    oldest_first: VecDeque<(ChunkId, usize)>,
    bytes: usize,
}

impl Prefetched {
    /// A read that reaches the chunk's end is taken to be the last.
    pub fn get(&mut self, chunk: ChunkId, is_last: bool) -> Option<Fetch> {
        if is_last { self.fetches.remove(&chunk) } else { self.fetches.get(&chunk).cloned() }
    }

    fn insert(&mut self, chunk: &ChunkLocation, fetch: Fetch) {
        let weight = (chunk.length as usize).max(CHUNK_BYTES_MIN);
        self.fetches.insert(chunk.id, fetch);
        self.oldest_first.push_back((chunk.id, weight));
        self.bytes += weight;
        while self.bytes > KEPT_BYTES_MAX
            && let Some((oldest, weight)) = self.oldest_first.pop_front()
        {
            self.fetches.remove(&oldest);
            self.bytes -= weight;
        }
    }
}

impl Session {
    /// Call it when the start of a file is read.
    pub fn prefetch_neighbours(&self, file: InodeId) {
        let Some(leases) = self.leases() else { return };
        for chunk in leases.next_to_read(file, FILES_AHEAD, FILE_BYTES_MAX) {
            let (client, wanted) = (self.client().clone(), chunk.clone());
            let task = tokio::spawn(async move {
                let fetch = client.fetch(&wanted, blocks_of(0..wanted.length));
                Some(tokio::time::timeout(FETCH_TIMEOUT, fetch).await.ok()?.ok()?.data.slice(..))
            });
            self.prefetched().lock().insert(&chunk, task.map(|outcome| outcome.ok()?).boxed().shared());
        }
    }
}
