//! The room that `fallocate` has promised. It takes no memory until it is used, but is not promised again.

use std::collections::HashMap;
use std::ops::Range;

use rangemap::RangeSet;
use sk_cache::shared::{Object, SharedObjects};

/// All ranges count pages from their object's start.
#[derive(Default)]
pub struct Allocations(HashMap<Object, RangeSet<u64>>);

impl Allocations {
    /// Says whether they fit in a volume of so many pages.
    pub fn add(&mut self, objects: &SharedObjects, object: Object, pages: Range<u64>, capacity: u64) -> bool {
        let new: u64 =
            self.0.entry(object).or_default().gaps(&pages).map(|gap| unused(objects, object, &gap)).sum();
        let fits = new == 0 || self.taken_pages(objects) + new <= capacity;
        if fits && !pages.is_empty() {
            self.0.entry(object).or_default().insert(pages);
        }
        fits
    }

    pub fn remove(&mut self, object: Object, pages: Range<u64>) {
        if let Some(its) = self.0.get_mut(&object).filter(|_| !pages.is_empty()) {
            its.remove(pages);
        }
    }

    pub fn forget(&mut self, object: Object) {
        self.0.remove(&object);
    }

    pub fn pages_of(&self, object: Object) -> u64 {
        self.0.get(&object).map_or(0, |its| its.iter().map(|run| run.end - run.start).sum())
    }

    /// Those that are in use or promised.
    pub fn taken_pages(&self, objects: &SharedObjects) -> u64 {
        let runs =
            self.0.iter().flat_map(|(&object, its)| its.iter().map(move |run| unused(objects, object, run)));
        objects.used_pages() + runs.sum::<u64>()
    }
}

fn unused(objects: &SharedObjects, object: Object, pages: &Range<u64>) -> u64 {
    (pages.end - pages.start).saturating_sub(objects.used_pages_of(object, pages))
}
