//! A set of a file's offsets.

use std::ops::Range;

use itertools::Itertools;
use rangemap::RangeSet;

/// Ranges that touch are joined. Unlike a [`RangeSet`], it takes empty and reversed ranges, which a request may have.
#[derive(Clone, Default)]
pub struct Ranges(RangeSet<u64>);

pub(crate) fn length(range: Range<u64>) -> u64 {
    range.end - range.start
}

impl Ranges {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().cloned()
    }

    /// The parts that lie within the range.
    pub fn within(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let Range { start, end } = range;
        let clipped = move |met: &Range<u64>| met.start.max(start)..met.end.min(end);
        self.0.overlapping(range).map(clipped).filter(|part| !part.is_empty())
    }

    pub fn bytes_in(&self, range: Range<u64>) -> u64 {
        self.within(range).map(length).sum()
    }

    /// How many more ranges there would be if this one were cut out.
    pub fn growth_by_cut(&self, range: Range<u64>) -> i64 {
        let met = self.0.overlapping(range.clone()).filter(|_| !range.is_empty());
        met.map(|met| i64::from(met.start < range.start) + i64::from(met.end > range.end) - 1).sum()
    }

    pub fn insert(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.0.insert(range);
        }
    }

    pub fn cut(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.0.remove(range);
        }
    }

    /// Fills the narrowest gaps, until there are no more ranges than this.
    pub fn coarsen(&mut self, count_max: usize) {
        let surplus = self.count().saturating_sub(count_max);
        if surplus > 0 {
            let gaps = self.iter().tuple_windows().map(|(before, after)| before.end..after.start);
            let gaps = gaps.sorted_by_key(|gap| gap.end - gap.start);
            gaps.take(surplus).for_each(|gap| self.insert(gap));
        }
    }
}

impl FromIterator<Range<u64>> for Ranges {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        Self(ranges.into_iter().filter(|range| !range.is_empty()).collect())
    }
}
