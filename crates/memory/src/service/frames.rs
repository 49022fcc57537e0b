//! The node's frames, and the thread that readies fresh memory and gives back idle memory.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, Thread};
use std::time::Duration;

use sk_memory_link::PageSource;
use sk_protocol::page::PAGE_BYTES;
use sk_sys::frames::{Frame, FramePool};

/// Kept ready while frames are being taken, so that no write waits for the kernel to clear memory.
const SPARE_BYTES: usize = 32 << 20;
/// Freed memory goes back to the kernel after about this long.
const LINGER: Duration = Duration::from_secs(20);
/// Admission keeps a node within its capacity. Beyond that there is room for pages in transit and for the
/// unevenness of hashing, because refusing a write would cost a job.
const OVERDRAFT_BYTES: u64 = 256 << 20;

pub type SharedFrame = Arc<Frame>;

#[derive(Clone)]
pub struct Pool {
    frames: &'static FramePool,
    keeper: Thread,
    is_in_demand: Arc<AtomicBool>,
}

impl Pool {
    pub fn start(capacity_bytes: u64) -> io::Result<Self> {
        let limit = capacity_bytes.saturating_add(capacity_bytes / 4).saturating_add(OVERDRAFT_BYTES);
        let frames = FramePool::reserve(limit.min(1 << 60) as usize)?;
        let is_in_demand = Arc::new(AtomicBool::new(false));
        let was_in_demand = is_in_demand.clone();
        let keeper = thread::Builder::new().name("frames".into()).spawn(move || {
            loop {
                if was_in_demand.swap(false, Ordering::Relaxed) {
                    while frames.spare_bytes() < SPARE_BYTES && frames.warm() {}
                }
                frames.trim(LINGER);
                thread::park_timeout(LINGER / 4);
            }
        })?;
        Ok(Self { frames, keeper: keeper.thread().clone(), is_in_demand })
    }

    pub fn allocate(&self, count: usize) -> io::Result<Vec<Frame>> {
        if count == 0 {
            return Ok(Vec::new());
        }
        let frames = self.frames.allocate(count);
        if self.frames.spare_bytes() < SPARE_BYTES {
            self.is_in_demand.store(true, Ordering::Relaxed);
            self.keeper.unpark();
        }
        frames.ok_or_else(|| io::Error::new(io::ErrorKind::OutOfMemory, "this memory node is full"))
    }

    pub fn used_bytes(&self) -> u64 {
        self.frames.used_bytes()
    }
}

/// Frames on their way into a socket, with filler where there is none.
pub struct Frames(pub Vec<Option<SharedFrame>>);

impl PageSource for Frames {
    fn page(&self, index: usize) -> &[u8] {
        self.0[index].as_ref().map_or(&[0xde; PAGE_BYTES], |frame| frame)
    }
}
