//! A fill is fetched in *chunks*, which are all asked for at once and installed as they arrive.
//!
//! A chunk has a buffer only from its first byte until it is installed. So any number of pages can be in flight through a few
//! buffers, which stay in the CPU's cache and take no room from the job's.

use std::cell::OnceCell;
use std::ops::{Deref, DerefMut, Range};
use std::sync::Arc;

use parking_lot::Mutex;
use sk_protocol::page::PAGE_BYTES;

use crate::buffers::Bytes;

pub const CHUNK_PAGES: usize = 64;
const MOST_IDLE_BUFFERS: usize = 4;

/// It derefs to where its pages go.
pub struct Chunk {
    /// Its fill's key in the lane.
    pub(crate) fill: usize,
    /// Its places among the pages that the fill loads.
    pub(crate) places: Range<usize>,
    bytes: OnceCell<Bytes>,
    buffers: Arc<ChunkBuffers>,
}

/// One lane's. Those that are in use count as the pages that they hold.
pub(crate) struct ChunkBuffers {
    allocate: fn(usize) -> Bytes,
    idle: Mutex<Vec<Bytes>>,
}

impl ChunkBuffers {
    pub fn new(allocate: fn(usize) -> Bytes) -> Arc<Self> {
        Arc::new(Self { allocate, idle: Mutex::default() })
    }

    pub fn chunk(self: &Arc<Self>, fill: usize, places: Range<usize>) -> Chunk {
        Chunk { fill, places, bytes: OnceCell::new(), buffers: self.clone() }
    }

    pub fn take(&self) -> Bytes {
        self.idle.lock().pop().unwrap_or_else(|| (self.allocate)(CHUNK_PAGES * PAGE_BYTES))
    }
}

impl Deref for Chunk {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.bytes.get_or_init(|| self.buffers.take())
    }
}

impl DerefMut for Chunk {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.bytes.get_or_init(|| self.buffers.take());
        self.bytes.get_mut().expect("it has just been made")
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        let mut idle = self.buffers.idle.lock();
        if idle.len() < MOST_IDLE_BUFFERS {
            idle.extend(self.bytes.take());
        }
    }
}
