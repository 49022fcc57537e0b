//! What we know of shared pages beyond their records.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::copies::Copies;
use super::invalidations::Invalidations;
use super::object::Object;

#[derive(Default)]
pub(super) struct Holdings {
    pub copies: Copies,
    pub punching: BTreeMap<Object, Hole>,
    pub invalidations: Invalidations,
}

/// A hole that is being punched. We zero our version of each page first, and then have the kernel drop its own.
#[derive(Default)]
pub(super) struct Hole {
    pub bytes: Range<u64>,
    /// The indexes of the pages that we have zeroed so far, and of those among them that the kernel has read since.
    zeroed: Vec<Range<u64>>,
    read_since: BTreeSet<u64>,
}

impl Hole {
    pub fn new(bytes: Range<u64>) -> Self {
        Self { bytes, ..Self::default() }
    }

    pub fn note_zeroed(&mut self, indexes: Range<u64>) {
        self.zeroed.push(indexes);
    }

    pub fn note_read(&mut self, index: u64) {
        if self.is_stale(index) {
            self.read_since.insert(index);
        }
    }

    /// Whether a write-back of the page would undo the hole. Otherwise its stores came after that, and must be kept.
    pub fn is_stale(&self, index: u64) -> bool {
        self.zeroed.iter().any(|run| run.contains(&index)) && !self.read_since.contains(&index)
    }
}
