//! The room that `fallocate` has promised. It takes no memory until it is used, but is not promised again.

use std::collections::HashMap;
use std::ops::Range;

use rangemap::RangeSet;
use sk_cache::shared::{Object, SharedObjects};

/// All ranges count pages from their object's start.
#[derive(Default)]
pub struct Allocations {
    promised: HashMap<Object, RangeSet<u64>>,
    /// The promised pages that were unused at the last count, and those that have been promised since.
    most_unused: u64,
}

impl Allocations {
    /// Says whether they fit in a volume of so many pages.
    pub fn add(&mut self, objects: &SharedObjects, object: Object, pages: Range<u64>, capacity: u64) -> bool {
        let new: u64 = self
            .promised
            .entry(object)
            .or_default()
            .gaps(&pages)
            .map(|gap| unused(objects, object, &gap))
            .sum();
        let left = capacity.saturating_sub(objects.used_pages());
        // A count takes time for every promise, so it is made only if it could change the answer.
        if new > 0 && self.most_unused + new > left {
            self.most_unused = self.unused_pages(objects);
        }
        let fits = new == 0 || self.most_unused + new <= left;
        if fits && !pages.is_empty() {
            self.most_unused += new;
            self.promised.entry(object).or_default().insert(pages);
        }
        fits
    }

    pub fn save(&self, object: Object) -> Vec<Range<u64>> {
        self.promised.get(&object).into_iter().flat_map(RangeSet::iter).cloned().collect()
    }

    pub fn restore(&mut self, object: Object, runs: &[Range<u64>]) {
        for run in runs.iter().filter(|run| !run.is_empty()) {
            self.most_unused += run.end - run.start;
            self.promised.entry(object).or_default().insert(run.clone());
        }
    }

    pub fn remove(&mut self, object: Object, pages: Range<u64>) {
        if let Some(its) = self.promised.get_mut(&object).filter(|_| !pages.is_empty()) {
            its.remove(pages);
        }
    }

    pub fn forget(&mut self, object: Object) {
        self.promised.remove(&object);
    }

    pub fn pages_of(&self, object: Object) -> u64 {
        self.promised.get(&object).map_or(0, |its| its.iter().map(|run| run.end - run.start).sum())
    }

    /// Those that are in use or promised.
    pub fn taken_pages(&self, objects: &SharedObjects) -> u64 {
        objects.used_pages() + self.unused_pages(objects)
    }

    fn unused_pages(&self, objects: &SharedObjects) -> u64 {
        let runs = self
            .promised
            .iter()
            .flat_map(|(&object, its)| its.iter().map(move |run| unused(objects, object, run)));
        runs.sum()
    }
}

fn unused(objects: &SharedObjects, object: Object, pages: &Range<u64>) -> u64 {
    (pages.end - pages.start).saturating_sub(objects.used_pages_of(object, pages))
}
