//! A bounded pool of batch-sized buffers.

use sk_sys::buffer::PageBuffer;

use crate::policy::Geometry;
use crate::table::PAGE;

#[derive(Default)]
pub struct BufferPool {
    idle: Vec<PageBuffer>,
    lent: u64,
}

impl BufferPool {
    pub fn has_one(&self, geometry: &Geometry) -> bool {
        self.lent < geometry.buffers
    }

    pub fn has_two(&self, geometry: &Geometry) -> bool {
        self.lent + 1 < geometry.buffers
    }

    pub fn lend(&mut self, geometry: &Geometry) -> Option<PageBuffer> {
        if !self.has_one(geometry) {
            return None;
        }
        self.lent += 1;
        let length = (geometry.batch * PAGE) as usize;
        // The cache may have been resized since these were last used.
        self.idle.retain(|buffer| buffer.len() == length);
        let buffer = self.idle.pop().unwrap_or_else(|| PageBuffer::new(length));
        self.idle.truncate((geometry.buffers - self.lent) as usize);
        Some(buffer)
    }

    /// `None` is for a buffer that is still being read, and will be freed by its last reader.
    pub fn take_back(&mut self, buffer: Option<PageBuffer>) {
        self.lent -= 1;
        self.idle.extend(buffer);
    }

    pub fn pages(&self, geometry: &Geometry) -> u64 {
        (self.lent + self.idle.len() as u64) * geometry.batch
    }

    pub fn free_idle(&mut self) {
        self.idle.clear();
    }
}
