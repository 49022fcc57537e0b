//! Guesses whether a region is only being read.
//!
//! If so its pages are filled write-protected, and can later be dropped without being copied out and hashed.
//! A wrong guess costs one fault for the whole region.

const MOST_CREDIT: i16 = 64;
/// A program may write a page and put it back as it was, as reference counts do. So it takes many unchanged
/// pages to make up for a fault.
const AFTER_A_FAULT: i16 = -256;

#[derive(Clone, Copy, Debug, Default)]
pub struct WriteHistory(i16);

impl WriteHistory {
    pub fn expects_none(self) -> bool {
        self.0 >= 0
    }

    /// A page that had been stored before was evicted again.
    pub fn evicted(&mut self, changed: bool) {
        self.0 = (self.0 + if changed { -8 } else { 1 }).clamp(AFTER_A_FAULT, MOST_CREDIT);
    }

    pub fn faulted(&mut self) {
        self.0 = AFTER_A_FAULT;
    }
}
