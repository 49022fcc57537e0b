//! Which addresses of a space are paged, and what the program has asked for there.

use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use rangemap::RangeMap;
use sk_pager::{Inheritance, Origin};

use crate::addresses::overlap;

/// What is special about a paged range. Plain anonymous memory has the default.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Traits {
    pub file: Option<FileBehind>,
    pub wiped_on_fork: bool,
    pub omitted_on_fork: bool,
    pub locked: bool,
    /// Such a range cannot be wiped on a fork: the pager would not know to wipe the pages that it grows into.
    pub grows_down: bool,
}

/// The file of a private mapping that we have made anonymous.
#[derive(Clone, Debug)]
pub struct FileBehind {
    file: Arc<File>,
    /// Added to an address, with wrapping, it gives the offset in the file.
    bias: u64,
}

impl PartialEq for FileBehind {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.file, &other.file) && self.bias == other.bias
    }
}

impl Eq for FileBehind {}

impl Traits {
    pub fn of_file(file: Arc<File>, offset: u64, address: u64) -> Self {
        Self { file: Some(FileBehind { file, bias: offset.wrapping_sub(address) }), ..Self::default() }
    }

    pub fn of_stack() -> Self {
        Self { grows_down: true, ..Self::default() }
    }

    pub fn origin_at(&self, address: u64) -> Origin {
        match &self.file {
            Some(FileBehind { file, bias }) => {
                Origin::File { file: file.clone(), offset: address.wrapping_add(*bias) }
            }
            None => Origin::Zero,
        }
    }

    pub fn inheritance(&self) -> Inheritance {
        match (self.omitted_on_fork, self.wiped_on_fork) {
            (true, _) => Inheritance::Omit,
            (false, true) => Inheritance::Wipe,
            (false, false) => Inheritance::Copy,
        }
    }

    pub fn moved(mut self, from: u64, to: u64) -> Self {
        if let Some(file) = &mut self.file {
            file.bias = file.bias.wrapping_add(from).wrapping_sub(to);
        }
        self
    }
}

#[derive(Clone, Debug, Default)]
pub struct Layout {
    parts: RangeMap<u64, Traits>,
    has_had_stacks: bool,
}

impl Layout {
    pub fn new(has_had_stacks: bool) -> Self {
        Self { parts: RangeMap::new(), has_had_stacks }
    }

    pub fn at(&self, address: u64) -> Option<&Traits> {
        self.parts.get(&address)
    }

    pub fn touches(&self, range: &Range<u64>) -> bool {
        !range.is_empty() && self.parts.overlaps(range)
    }

    pub fn covers(&self, range: &Range<u64>) -> bool {
        self.parts.gaps(range).next().is_none()
    }

    pub fn bytes_within(&self, range: &Range<u64>) -> u64 {
        self.within(range).iter().map(|(part, _)| part.end - part.start).sum()
    }

    pub fn gaps(&self, range: &Range<u64>) -> Vec<Range<u64>> {
        self.parts.gaps(range).collect()
    }

    /// The paged parts of `range`, in order.
    pub fn within(&self, range: &Range<u64>) -> Vec<(Range<u64>, Traits)> {
        let parts = self.parts.overlapping(range);
        parts.filter_map(|(part, traits)| Some((overlap(part, range)?, traits.clone()))).collect()
    }

    /// What such a mapping has grown into may outlast all that the layout knew of it.
    pub fn has_had_stacks(&self) -> bool {
        self.has_had_stacks
    }

    pub fn has_files(&self) -> bool {
        self.parts.iter().any(|(_, traits)| traits.file.is_some())
    }

    pub fn locked(&self) -> impl Iterator<Item = Range<u64>> {
        self.parts.iter().filter(|(_, traits)| traits.locked).map(|(range, _)| range.clone())
    }

    pub fn insert(&mut self, range: Range<u64>, traits: Traits) {
        self.has_had_stacks |= traits.grows_down;
        self.parts.insert(range, traits);
    }

    pub fn remove(&mut self, range: Range<u64>) {
        self.parts.remove(range);
    }

    pub fn update(&mut self, range: &Range<u64>, change: impl Fn(&mut Traits)) {
        for (part, mut traits) in self.within(range) {
            change(&mut traits);
            self.insert(part, traits);
        }
    }

    /// A forked child's layout. Locks are not inherited; see mlock(2).
    pub fn inherited(&self) -> Self {
        let kept = self.parts.iter().filter(|(_, traits)| !traits.omitted_on_fork);
        let parts = kept.map(|(range, traits)| (range.clone(), Traits { locked: false, ..traits.clone() }));
        Self { parts: parts.collect(), ..*self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_child_inherits_neither_omitted_memory_nor_locks() {
        let mut layout = Layout::default();
        layout.insert(0..30, Traits::default());
        layout.update(&(10..20), |traits| traits.omitted_on_fork = true);
        layout.update(&(15..40), |traits| traits.locked = true);
        let child = layout.inherited();
        assert_eq!(child.within(&(0..40)), [(0..10, Traits::default()), (20..30, Traits::default())]);
    }

    #[test]
    fn a_moved_file_mapping_shows_the_same_part_of_its_file() {
        let file = Arc::new(File::open("/dev/null").unwrap());
        let traits = Traits::of_file(file, 100, 5000).moved(5000, 20);
        assert!(matches!(traits.origin_at(30), Origin::File { offset: 110, .. }));
    }
}
