//! Physical memory. A frame that is freed is the next to be used again, as in Linux.

use crate::contents::Value;

#[derive(Default)]
pub struct Frames {
    all: Vec<Frame>,
    free: Vec<u32>,
}

#[derive(Default)]
struct Frame {
    value: Value,
    mappings: u32,
    /// How many pipes have it.
    holds: u32,
}

impl Frames {
    pub fn used(&self) -> u64 {
        (self.all.len() - self.free.len()) as u64
    }

    pub fn value(&self, frame: u32) -> Value {
        self.all[frame as usize].value
    }

    pub fn is_exclusive(&self, frame: u32) -> bool {
        self.all[frame as usize].mappings == 1
    }

    pub fn allocate(&mut self, value: Value) -> u32 {
        let frame = self.free.pop().unwrap_or_else(|| {
            self.all.push(Frame::default());
            self.all.len() as u32 - 1
        });
        self.all[frame as usize] = Frame { value, mappings: 1, holds: 0 };
        frame
    }

    pub fn share(&mut self, frame: u32) {
        self.all[frame as usize].mappings += 1;
    }

    pub fn release(&mut self, frame: u32) {
        self.all[frame as usize].mappings -= 1;
        self.free_if_unused(frame);
    }

    pub fn hold(&mut self, frame: u32) {
        self.all[frame as usize].holds += 1;
    }

    pub fn is_held(&self, frame: u32) -> bool {
        self.all[frame as usize].holds > 0
    }

    pub fn let_go(&mut self, frame: u32) {
        self.all[frame as usize].holds -= 1;
        self.free_if_unused(frame);
    }

    fn free_if_unused(&mut self, frame: u32) {
        let Frame { mappings, holds, .. } = self.all[frame as usize];
        self.free.extend((mappings + holds == 0).then_some(frame));
    }

    /// Returns the frame that the writer has afterwards, which is a copy unless its page `is_exclusive`.
    pub fn write(&mut self, frame: u32, value: Value, is_exclusive: bool) -> u32 {
        if is_exclusive {
            self.all[frame as usize].value = value;
            return frame;
        }
        self.release(frame);
        self.allocate(value)
    }
}
