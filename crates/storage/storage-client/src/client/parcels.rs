//! Sends the small chunks that are stored at about the same time in one request, a *parcel*.
//!
//! A storage node passes them on, and each disk appends them to a pack with one write and one sync. They stay chunks of their
//! own, so a deleted file's room comes back whatever becomes of the others.

use std::collections::HashMap;
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use sk_protocol::storage::{Blocks, ChunkId};
use tokio::sync::oneshot;

use super::StorageClient;
use super::spread::Copies;

/// Storage nodes give a larger chunk a file of its own.
const CHUNK_BYTES_MAX: usize = 128 << 10;
const PARCEL_CHUNKS_MAX: usize = 256;
const PARCEL_BYTES: usize = 2 << 20;
const PARCELS_AT_ONCE: usize = 3;
/// The chunks that are not on enough disks by then are sent one by one.
const TIMEOUT: Duration = Duration::from_millis(500);
/// A lone chunk goes at once, as an `fsync` may be waiting. Any that follow within this time wait for each other.
const GATHERING_TIME: Duration = Duration::from_millis(1);

type Item = ((ChunkId, Blocks), oneshot::Sender<Copies>);

#[derive(Default)]
pub(crate) struct Parcels {
    waiting: Mutex<Vec<Item>>,
    sending: tokio::sync::Mutex<()>,
}

impl StorageClient {
    /// Gives nothing if the caller must store the chunk by itself.
    pub(super) async fn store_in_a_parcel(&self, chunk: ChunkId, blocks: &Blocks) -> Option<Copies> {
        if blocks.data.len() > CHUNK_BYTES_MAX {
            return None;
        }
        let (tell, told) = oneshot::channel();
        {
            let mut waiting = self.0.parcels.waiting.lock();
            if waiting.is_empty() {
                tokio::spawn(self.clone().send_waiting_chunks());
            }
            waiting.push(((chunk, blocks.clone()), tell));
        }
        told.await.ok().filter(|copies| copies.are_enough(&self.map()))
    }

    async fn send_waiting_chunks(self) {
        let _turn = self.0.parcels.sending.lock().await;
        let waiting = std::mem::take(&mut *self.0.parcels.waiting.lock());
        if waiting.len() == 1 {
            drop(waiting);
            return tokio::time::sleep(GATHERING_TIME).await;
        }
        let parcels = futures::stream::iter(into_parcels(waiting));
        parcels.for_each_concurrent(PARCELS_AT_ONCE, |parcel| self.send_parcel(parcel)).await;
    }

    async fn send_parcel(&self, parcel: Vec<Item>) {
        let items = parcel.into_iter().map(|((id, blocks), tell)| ((id, blocks), (id, tell)));
        let (chunks, mut waiters): (_, HashMap<_, _>) = items.unzip();
        for copies in self.relay_all(chunks, TIMEOUT).await {
            _ = waiters.remove(&copies.chunk).map(|waiter| waiter.send(copies));
        }
    }
}

fn into_parcels(items: Vec<Item>) -> Vec<Vec<Item>> {
    let (mut parcels, mut bytes) = (Vec::<Vec<_>>::new(), 0);
    for item in items {
        if parcels.last().is_none_or(|last| last.len() == PARCEL_CHUNKS_MAX || bytes >= PARCEL_BYTES) {
            parcels.push(Vec::new());
            bytes = 0;
        }
        bytes += item.0.1.data.len();
        parcels.last_mut().expect("it has just got one").push(item);
    }
    parcels
}
