//! The bounded memory in which writes wait to be committed.

use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use sk_sys::buffer::PageBuffer;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A file starts with a small buffer, which doubles up to the second size, so that thousands of small files fit at once.
const SMALLEST_BYTES: usize = 4 << 10;
const SMALL_BYTES: usize = 64 << 10;
/// The size of a full chunk.
pub const LARGE_BYTES: usize = 2 << 20;

pub struct Buffers {
    total_bytes: usize,
    /// A permit is a byte.
    room: Arc<Semaphore>,
    /// Large buffers are reused, because faulting in a new one costs more than filling it.
    idle: Mutex<Idle>,
}

#[derive(Default)]
struct Idle {
    buffers: Vec<PageBuffer>,
    wanted_lately: bool,
}

/// A buffer's share of the bound.
pub type Room = OwnedSemaphorePermit;

/// Never grows.
pub struct Buffer {
    room: Option<Room>,
    memory: Memory,
    home: Arc<Buffers>,
}

enum Memory {
    Small(Vec<u8>),
    /// With the length that is in use. The heap would keep it long after it was freed.
    Large(PageBuffer, usize),
}

impl Buffers {
    pub fn new(total_bytes: u64) -> Arc<Self> {
        let total_bytes = total_bytes as usize;
        Arc::new(Self { total_bytes, room: Arc::new(Semaphore::new(total_bytes)), idle: Mutex::default() })
    }

    pub fn total_bytes(&self) -> usize {
        self.total_bytes
    }

    pub fn try_take(self: &Arc<Self>, bytes: usize) -> Option<Buffer> {
        Some(self.allocate(self.room.clone().try_acquire_many_owned(capacity_for(bytes) as u32).ok()?))
    }

    pub async fn take(self: &Arc<Self>, bytes: usize) -> Buffer {
        let room = self.room.clone().acquire_many_owned(capacity_for(bytes) as u32).await;
        self.allocate(room.expect("it is never closed"))
    }

    fn allocate(self: &Arc<Self>, room: Room) -> Buffer {
        let mut idle = self.idle.lock();
        let memory = if room.num_permits() <= SMALL_BYTES {
            Memory::Small(Vec::with_capacity(room.num_permits()))
        } else {
            idle.wanted_lately = true;
            Memory::Large(idle.buffers.pop().unwrap_or_else(|| PageBuffer::new(LARGE_BYTES)), 0)
        };
        idle.buffers.truncate(self.room.available_permits().div_ceil(LARGE_BYTES));
        Buffer { room: Some(room), memory, home: self.clone() }
    }

    /// Frees the idle buffers if none was wanted since the last call.
    pub fn trim(&self) {
        let mut idle = self.idle.lock();
        if !std::mem::take(&mut idle.wanted_lately) {
            idle.buffers.clear();
        }
    }
}

fn capacity_for(bytes: usize) -> usize {
    assert!(bytes <= LARGE_BYTES);
    if bytes <= SMALL_BYTES { bytes.next_power_of_two().max(SMALLEST_BYTES) } else { LARGE_BYTES }
}

impl Buffer {
    pub fn capacity(&self) -> usize {
        match &self.memory {
            Memory::Small(bytes) => bytes.capacity(),
            Memory::Large(..) => LARGE_BYTES,
        }
    }

    /// The room comes apart from the bytes, because the queue to a frozen node can hold those for as long as
    /// it stays frozen. The storage client has its own bound for that.
    pub fn freeze(mut self) -> (Bytes, Room) {
        let room = self.room.take().expect("only this takes it");
        (Bytes::from_owner(self), room)
    }

    pub fn push(&mut self, data: &[u8]) {
        assert!(self.len() + data.len() <= self.capacity());
        match &mut self.memory {
            Memory::Small(bytes) => bytes.extend_from_slice(data),
            Memory::Large(pages, length) => {
                pages[*length..][..data.len()].copy_from_slice(data);
                *length += data.len();
            }
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.memory.contents()
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if let Memory::Large(pages, _) = std::mem::replace(&mut self.memory, Memory::Small(Vec::new())) {
            self.home.idle.lock().buffers.push(pages);
        }
    }
}

/// A copy of a write that has to wait. The program or the kernel's limit on dirty pages waits with it.
pub struct Parked(Memory);

impl Parked {
    pub fn new(data: &[u8]) -> Self {
        if data.len() <= SMALL_BYTES {
            return Self(Memory::Small(data.to_vec()));
        }
        let mut pages = PageBuffer::new(data.len());
        pages.copy_from_slice(data);
        Self(Memory::Large(pages, data.len()))
    }
}

impl Deref for Parked {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.0.contents()
    }
}

impl Memory {
    fn contents(&self) -> &[u8] {
        match self {
            Self::Small(bytes) => bytes,
            Self::Large(pages, length) => &pages[..*length],
        }
    }
}
