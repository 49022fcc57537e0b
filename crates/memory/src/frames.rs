//! The node's frames, and the threads that ready fresh memory and give back idle memory.

use std::io;
use std::mem::replace;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use sk_memory_link::PageSource;
use sk_protocol::page::PAGE_BYTES;
use sk_sys::frames::{Frame, FramePool};

/// While frames are being taken, a quarter as much as is in use is kept ready, within these bounds. So a burst
/// of writes need not wait for the kernel to clear memory or, in a virtual machine, for its host to find some.
const RESERVE_BYTES: RangeInclusive<u64> = 64 << 20..=512 << 20;
/// One readies only 0.5 GB a second of memory that a virtual machine has never used.
const MAX_WARMERS: usize = 4;
/// Freed memory goes back to the kernel after about this long.
const LINGER: Duration = Duration::from_secs(20);
/// Admission keeps a node within its capacity. Beyond that there is room for pages in transit and for the
/// unevenness of hashing, because refusing a write would cost a job.
const OVERDRAFT_BYTES: u64 = 256 << 20;

pub type SharedFrame = Arc<Frame>;

pub struct Pool {
    frames: &'static FramePool,
    capacity_bytes: u64,
    /// Whether the reserve is being refilled. Only demand starts that, so an idle node holds no spare memory.
    is_refilling: Mutex<bool>,
    refill_began: Condvar,
}

impl Pool {
    pub fn start(capacity_bytes: u64) -> io::Result<Arc<Self>> {
        let limit = capacity_bytes.saturating_add(capacity_bytes / 4).saturating_add(OVERDRAFT_BYTES);
        let frames = FramePool::reserve(limit.min(1 << 60) as usize)?;
        let pool = Arc::new(Self {
            frames,
            capacity_bytes,
            is_refilling: Mutex::new(false),
            refill_began: Condvar::new(),
        });
        for _ in 0..thread::available_parallelism()?.get().div_ceil(2).min(MAX_WARMERS) {
            let pool = pool.clone();
            thread::Builder::new().name("frames".into()).spawn(move || pool.tend())?;
        }
        Ok(pool)
    }

    pub fn allocate(&self, count: usize) -> io::Result<Vec<Frame>> {
        if count == 0 {
            return Ok(Vec::new());
        }
        let frames = self.frames.allocate(count);
        // Waking the warmers costs as much as a small write, so let a good part of the reserve go first.
        if self.spare_bytes() < self.reserve_bytes() * 3 / 4 && !replace(&mut *self.is_refilling.lock(), true)
        {
            self.refill_began.notify_all();
        }
        frames.ok_or_else(|| io::Error::new(io::ErrorKind::OutOfMemory, "this memory node is full"))
    }

    pub fn used_bytes(&self) -> u64 {
        self.frames.used_bytes()
    }

    fn spare_bytes(&self) -> u64 {
        self.frames.spare_bytes() as u64
    }

    fn reserve_bytes(&self) -> u64 {
        let used = self.used_bytes();
        let wanted = (used / 4).clamp(*RESERVE_BYTES.start(), *RESERVE_BYTES.end());
        wanted.min(self.capacity_bytes.saturating_sub(used))
    }

    fn tend(&self) {
        loop {
            let mut is_refilling = self.is_refilling.lock();
            if self.refill_began.wait_while_for(&mut is_refilling, |is| !*is, LINGER / 4).timed_out() {
                drop(is_refilling);
                self.frames.trim(LINGER);
                continue;
            }
            drop(is_refilling);
            while self.spare_bytes() < self.reserve_bytes() && self.frames.warm() {}
            *self.is_refilling.lock() = false;
            self.frames.trim(LINGER);
        }
    }
}

/// Frames on their way into a socket, with filler where there is none.
pub struct Frames(pub Vec<Option<SharedFrame>>);

impl PageSource for Frames {
    fn page(&self, index: usize) -> &[u8] {
        self.0[index].as_ref().map_or(&[0xde; PAGE_BYTES], |frame| frame)
    }
}
