//! Which addresses of a space belong to which attachment of a System V segment.
//!
//! An attachment is a mapping of the segment's file, which the program can cut up and move like any other. The kernel
//! counts only mappings of its own segment. So while any piece is left, one page of that is mapped out of the program's
//! way, as a *placeholder*. Forks, `execve` and death then keep the count right with no help from us.

use std::collections::BTreeSet;
use std::ops::Range;

use rangemap::RangeMap;
use sk_sys::agent::Area;

use crate::addresses::{PAGE, overlap};

/// What one `shmat` made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attachment {
    pub segment: i32,
    pub placeholder: u64,
}

#[derive(Clone, Default)]
pub struct Attachments {
    pieces: RangeMap<u64, Attachment>,
    placeholders: BTreeSet<u64>,
}

impl Attachments {
    pub fn at(&self, address: u64) -> Option<Attachment> {
        self.pieces.get(&address).copied()
    }

    pub fn touches(&self, range: &Range<u64>) -> bool {
        !range.is_empty() && self.pieces.overlaps(range)
    }

    pub fn within(&self, range: &Range<u64>) -> Vec<(Range<u64>, Attachment)> {
        self.pieces.overlapping(range).filter_map(|(piece, it)| Some((overlap(piece, range)?, *it))).collect()
    }

    pub fn has_placeholder_in(&self, range: &Range<u64>) -> bool {
        self.placeholders.range(range.clone()).next().is_some()
    }

    pub fn placeholders(&self) -> impl Iterator<Item = Range<u64>> {
        self.placeholders.iter().map(|&page| page..page + PAGE)
    }

    /// Where the next placeholder should go. The kernel maps from the top down, so it comes there last.
    pub fn free_place(&self, area: Area) -> u64 {
        let mut above = (area.range().end..).step_by(PAGE as usize);
        above.find(|page| !self.placeholders.contains(page)).expect("there are few")
    }

    pub fn insert(&mut self, range: Range<u64>, attachment: Attachment) {
        self.placeholders.insert(attachment.placeholder);
        self.pieces.insert(range, attachment);
    }

    pub fn remove(&mut self, range: Range<u64>) {
        self.pieces.remove(range);
    }

    /// Forgets the placeholders of attachments that have no piece left. The caller is to unmap them.
    pub fn take_unused_placeholders(&mut self) -> Vec<Range<u64>> {
        let used = self.pieces.iter().map(|(_, it)| it.placeholder).collect();
        let all = std::mem::replace(&mut self.placeholders, used);
        all.difference(&self.placeholders).map(|&page| page..page + PAGE).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_placeholder_lasts_as_long_as_any_piece() {
        let (mut attachments, area) = (Attachments::default(), Area::CANDIDATES[0]);
        let placeholder = attachments.free_place(area);
        attachments.insert(10..20, Attachment { segment: 1, placeholder });
        let other = Attachment { segment: 1, placeholder: attachments.free_place(area) };
        attachments.insert(5..15, other);
        assert!(attachments.take_unused_placeholders().is_empty());
        attachments.remove(12..20);
        assert_eq!(attachments.take_unused_placeholders().pop(), Some(placeholder..placeholder + PAGE));
        assert_eq!(attachments.at(11), Some(other));
    }
}
