//! A bounded pool of batch-sized buffers.
//!
//! Buffers hold job memory, so they come out of the cache. The first is always paid for, so that there is
//! always a way forward. Others are made while there is room for them, and freed when they go unused.

use sk_sys::buffer::PageBuffer;

use crate::policy::Geometry;
use crate::table::{PAGE, Tick};

#[derive(Default)]
pub struct BufferPool {
    /// The most recently used is last.
    idle: Vec<(PageBuffer, Tick)>,
    lent: u64,
}

impl BufferPool {
    /// How many more could be lent, if `room` pages may be spent on new ones.
    pub fn available(&self, geometry: &Geometry, room: i64) -> u64 {
        let affordable = self.paid_for() + room.max(0) as u64 / geometry.batch;
        affordable.min(geometry.buffers).saturating_sub(self.lent)
    }

    /// The caller has checked that one is available.
    pub fn lend(&mut self, geometry: &Geometry) -> PageBuffer {
        self.lent += 1;
        let length = (geometry.batch * PAGE) as usize;
        // The cache may have been resized since these were last used.
        self.idle.retain(|(buffer, _)| buffer.len() == length);
        self.idle.pop().map_or_else(|| PageBuffer::new(length), |(buffer, _)| buffer)
    }

    /// `None` is for a buffer that is still being read, and will be freed by its last reader.
    pub fn take_back(&mut self, buffer: Option<PageBuffer>, now: Tick) {
        self.lent -= 1;
        self.idle.extend(buffer.map(|buffer| (buffer, now)));
    }

    /// Frees the buffer that has been idle longest, if that is since `then`.
    pub fn free_one_idle_since(&mut self, then: Tick) {
        if self.paid_for() > 1 && self.idle.first().is_some_and(|(_, used)| used.0 <= then.0) {
            self.idle.remove(0);
        }
    }

    pub fn free_idle(&mut self) {
        self.idle.clear();
    }

    pub fn count(&self) -> u64 {
        self.lent + self.idle.len() as u64
    }

    pub fn paid_for(&self) -> u64 {
        self.count().max(1)
    }
}
