//! The bytes of a database's index that are [kept in memory](crate::commit::kept_index), as a plain value.

use std::ops::Range;

use bytes::Bytes;

use super::batch::{Batch, Segment};
use crate::callers::quota::Charge;

/// The start of the file. It lies over the committed bytes, and under the pending writes.
#[derive(Default)]
pub struct KeptIndex {
    bytes: Vec<u8>,
    /// For the greatest length that it has had.
    charges: Vec<Charge>,
    charged_bytes: u64,
}

impl KeptIndex {
    pub fn len(&self) -> u64 {
        self.bytes.len() as u64
    }

    /// Adds the bytes that follow `end`, which was its length. `charge` is asked for whatever memory that takes, and may refuse.
    pub fn grow(&mut self, end: u64, tail: &[u8], charge: impl FnOnce(u64) -> Option<Charge>) -> Option<()> {
        let lacking = (end + tail.len() as u64).saturating_sub(self.charged_bytes);
        if lacking > 0 {
            self.charges.push(charge(lacking)?);
            self.charged_bytes += lacking;
        }
        self.bytes.resize(end as usize, 0);
        self.bytes.reserve_exact(tail.len());
        self.bytes.extend_from_slice(tail);
        Some(())
    }

    /// Leaves out whatever is beyond the end.
    pub fn apply(&mut self, batch: &Batch) {
        batch.segments(0..self.len()).for_each(|segment| segment.apply(&mut self.bytes, 0));
    }

    /// This machine has punched the range out, or cut it off.
    pub fn erase(&mut self, range: &Range<u64>) {
        let Range { start, end } = self.within(range);
        if end == self.bytes.len() { self.bytes.truncate(start) } else { self.bytes[start..end].fill(0) }
    }

    pub fn segment(&self, range: &Range<u64>) -> Option<Segment<Bytes>> {
        let after = Bytes::copy_from_slice(&self.bytes[self.within(range)]);
        (!after.is_empty()).then_some(Segment { offset: range.start, after, before: None })
    }

    fn within(&self, range: &Range<u64>) -> Range<usize> {
        range.start.min(self.len()) as usize..range.end.min(self.len()) as usize
    }
}
