//! The ranges of a file that are reserved or lost.
//!
//! They are apart from its extents, so compaction, which replaces those, changes neither.

use std::ops::Range;

use crate::ranges::{Ranges, length};
use crate::{Body, FlaggedRanges, Inode};

impl Inode {
    /// Absent unless some range is flagged.
    pub fn flagged(&self) -> Option<&FlaggedRanges> {
        self.file().ok()?.flagged.as_deref()
    }

    /// Each takes about as much memory as an extent.
    pub fn flagged_count(&self) -> u64 {
        self.flagged().map_or(0, |flagged| flagged.count() as u64)
    }

    /// The parts of the range that are neither stored nor reserved.
    pub fn unallocated(&self, range: Range<u64>) -> Ranges {
        let mut holes = Ranges::from_iter([range.clone()]);
        let stored = self.file().into_iter().flat_map(|file| file.extents.within(range.clone()));
        stored.for_each(|extent| holes.cut(extent.offset..extent.end()));
        let reserved = self.flagged().into_iter().flat_map(|flagged| flagged.reserved.within(range.clone()));
        reserved.for_each(|part| holes.cut(part));
        holes
    }

    pub fn reserved_bytes_in(&self, range: Range<u64>) -> u64 {
        self.flagged().map_or(0, |flagged| flagged.reserved.bytes_in(range))
    }

    pub fn reserve(&mut self, range: Range<u64>, is_scratch: bool) {
        let holes = self.unallocated(range);
        self.attributes.reserved_bytes += holes.iter().map(length).sum::<u64>();
        self.edit_flagged(|flagged| {
            flagged.is_scratch = is_scratch;
            holes.iter().for_each(|hole| flagged.reserved.insert(hole));
        });
    }

    /// For bytes that have been written, punched out or cut off.
    pub fn unreserve(&mut self, range: Range<u64>) {
        if self.flagged().is_some() {
            self.attributes.reserved_bytes -= self.reserved_bytes_in(range.clone());
            self.edit_flagged(|flagged| flagged.reserved.cut(range));
        }
    }

    /// If that would make more than `count_max` ranges, the narrowest gaps between them are marked too.
    pub fn mark_lost(&mut self, ranges: &[Range<u64>], count_max: usize) {
        let size = self.attributes.size;
        self.edit_flagged(|FlaggedRanges { lost, .. }| {
            let count_max = count_max.max(lost.count());
            ranges.iter().for_each(|range| lost.insert(range.start..range.end.min(size)));
            lost.coarsen(count_max);
        });
    }

    /// For bytes whose values are known again.
    pub fn unmark_lost(&mut self, range: Range<u64>) {
        if self.flagged().is_some() {
            self.edit_flagged(|flagged| flagged.lost.cut(range));
        }
    }

    fn edit_flagged(&mut self, edit: impl FnOnce(&mut FlaggedRanges)) {
        if let Body::File(file) = &mut self.body {
            edit(file.flagged.get_or_insert_default());
            file.flagged.take_if(|flagged| flagged.count() == 0);
        }
    }
}
