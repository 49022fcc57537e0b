//! Physical memory. A frame that is freed is the next to be used again, as in Linux.

use crate::contents::Value;

#[derive(Default)]
pub struct Frames {
    /// Each with how many mappings it has.
    all: Vec<(Value, u32)>,
    free: Vec<u32>,
}

impl Frames {
    pub fn used(&self) -> u64 {
        (self.all.len() - self.free.len()) as u64
    }

    pub fn value(&self, frame: u32) -> Value {
        self.all[frame as usize].0
    }

    pub fn is_exclusive(&self, frame: u32) -> bool {
        self.all[frame as usize].1 == 1
    }

    pub fn allocate(&mut self, value: Value) -> u32 {
        let frame = self.free.pop().unwrap_or_else(|| {
            self.all.push((0, 0));
            self.all.len() as u32 - 1
        });
        self.all[frame as usize] = (value, 1);
        frame
    }

    pub fn share(&mut self, frame: u32) {
        self.all[frame as usize].1 += 1;
    }

    pub fn release(&mut self, frame: u32) {
        self.all[frame as usize].1 -= 1;
        self.free.extend((self.all[frame as usize].1 == 0).then_some(frame));
    }

    /// Returns the frame that the writer has afterwards, which is a copy if it shared this one.
    pub fn write(&mut self, frame: u32, value: Value) -> u32 {
        self.release(frame);
        self.allocate(value)
    }
}
