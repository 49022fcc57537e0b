//! The [marks of lost stores](crate::commit) that this machine has made in a file, and may yet take back.
//!
//! The kernel does not say whose stores it writes back. So a mark must stay until every handle that could have backed their
//! mapping has been told of the loss.

use std::collections::BTreeSet;
use std::ops::Range;

use sk_file_tree::Ranges;

#[derive(Default)]
pub struct LostMarks(Vec<Mark>);

struct Mark {
    ranges: Ranges,
    /// The ids of the handles that have yet to hear of it.
    unaware: BTreeSet<u64>,
}

impl LostMarks {
    pub fn add(&mut self, ranges: &Ranges, mappable_handles: &BTreeSet<u64>) {
        if ranges.count() > 0 && !mappable_handles.is_empty() {
            self.0.push(Mark { ranges: ranges.clone(), unaware: mappable_handles.clone() });
        }
    }

    /// The handle has been told of every loss so far. Gives the ranges that need their mark no more.
    pub fn note_heard(&mut self, handle: u64) -> Vec<Range<u64>> {
        let heard = self.0.extract_if(.., |mark| mark.unaware.remove(&handle) && mark.unaware.is_empty());
        heard.flat_map(|mark| Vec::from_iter(mark.ranges.iter())).collect()
    }

    /// The marks that it has not heard of stay for good.
    pub fn end_handle(&mut self, handle: u64) {
        self.0.retain(|mark| !mark.unaware.contains(&handle));
    }
}
