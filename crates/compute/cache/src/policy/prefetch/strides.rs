//! Follows threads that walk down a column: a page or two out of every so many.
//!
//! Real walks are untidy. Rows are seldom whole pages long, tiles are visited out of order, and rows whose page
//! is cached give no miss. So each thread's stride is learnt once, and kept for as long as its misses fit it.

use std::collections::VecDeque;

use super::{Advice, Miss, Prefetcher};
use crate::policy::Reason;
use crate::table::{Page, REGION};

/// Random misses fit short strides by chance.
const SHORTEST_STRIDE: f64 = 4.0;
const SHORTEST_PROVEN_STRIDE: f64 = 6.0;
const LONGEST_STRIDE: u64 = REGION / 4;
const RECENT_MISSES: usize = 6;
const WALKS_PER_THREAD: usize = 4;
/// A walk is forgotten after this many other misses, or random ones would keep it going by chance.
const MOST_IDLE: u32 = 16;
/// How far from its line a miss may be and still belong to a walk, in pages.
const TOLERANCE: f64 = 1.3;
/// A walk of this many rows has measured its stride well enough for later walks to use.
const PROVEN_ROWS: f64 = 512.0;
/// Beyond this many pages a column shifts sideways rather than widens. Wider ones are runs of their own.
const WIDEST: f64 = 1.5;
/// A column widens to a little past a page that it missed, and narrows whenever it has missed none.
const MARGIN: f64 = 0.15;
const NARROWING: f64 = 0.025;
const MOST_ROWS_AHEAD: f64 = 128.0;

/// One thread's.
#[derive(Default)]
pub struct Strides {
    /// The latest first.
    recent: VecDeque<Page>,
    /// The latest first.
    walks: VecDeque<Walk>,
    proven: Option<f64>,
}

/// The pages at `origin + row * stride`.
#[derive(Clone, Copy)]
struct Walk {
    origin: f64,
    stride: f64,
    low: f64,
    high: f64,
    /// Over how many rows the stride has been measured.
    baseline: f64,
    /// The last row that has been fetched.
    reached: f64,
    /// How many rows the next miss may fetch.
    trust: f64,
    /// The misses of its thread since the last that belonged to it.
    idle: u32,
}

impl Prefetcher for Strides {
    fn advise(&mut self, miss: &Miss, advice: &mut Option<Advice>) {
        if advice.is_none() {
            *advice = self.follow(miss).map(|pages| Advice::new(pages, Reason::Stride));
        }
    }
}

impl Strides {
    fn follow(&mut self, miss: &Miss) -> Option<Vec<Page>> {
        self.walks.retain_mut(|walk| {
            walk.idle += 1;
            walk.idle <= MOST_IDLE
        });
        let resumed = self.walks.iter().position(|walk| walk.locate(miss.page).is_some());
        let walk = resumed.and_then(|index| self.walks.remove(index)).or_else(|| self.start(miss.page));
        self.recent.truncate(RECENT_MISSES - 1);
        self.recent.push_front(miss.page);
        let mut walk = Walk { idle: 0, ..walk? };
        let pages = walk.follow(miss);
        // A walk that takes every third row must not replace the stride of the rows themselves.
        let is_coarser =
            |stride: f64| walk.stride.abs() > 1.5 * stride.abs() && is_multiple(walk.stride, stride);
        if walk.reached >= PROVEN_ROWS
            && walk.stride.abs() >= SHORTEST_PROVEN_STRIDE
            && !self.proven.is_some_and(is_coarser)
        {
            self.proven = Some(walk.stride);
        }
        self.walks.truncate(WALKS_PER_THREAD - 1);
        self.walks.push_front(walk);
        Some(pages)
    }

    fn start(&self, page: Page) -> Option<Walk> {
        let near = self
            .recent
            .iter()
            .map(|&other| page as f64 - other as f64)
            .filter(|gap| gap.abs() <= 2.0 * LONGEST_STRIDE as f64);
        let near: Vec<f64> = near.collect();
        if let Some(stride) = self.proven
            && near.iter().filter(|gap| gap.abs() >= 2.0).count() >= 3
            && near.iter().all(|&gap| is_multiple(gap, stride))
        {
            return Some(Walk {
                origin: page as f64,
                stride,
                low: 0.0,
                high: 0.0,
                baseline: 2.0 * PROVEN_ROWS,
                reached: -1.0,
                trust: 16.0,
                idle: 0,
            });
        }
        let gap = |index| self.recent.get(index).map(|&other| page as f64 - other as f64);
        let (last, both) = (gap(0)?, gap(1)?);
        let is_even = (both - 2.0 * last).abs() <= 1.0
            && (SHORTEST_STRIDE..=LONGEST_STRIDE as f64).contains(&last.abs());
        is_even.then(|| Walk {
            origin: page as f64 - both,
            stride: both / 2.0,
            low: 0.0,
            high: 0.0,
            baseline: 2.0,
            reached: 1.0,
            trust: 2.0,
            idle: 0,
        })
    }
}

fn is_multiple(distance: f64, stride: f64) -> bool {
    (distance - (distance / stride).round() * stride).abs() <= 1.0
}

impl Walk {
    /// The row of `page` and its distance from the line, if it belongs to this walk.
    fn locate(&self, page: Page) -> Option<(f64, f64)> {
        let distance = page as f64 - self.origin;
        let row = ((distance - (self.low + self.high) / 2.0) / self.stride).round();
        let offset = distance - row * self.stride;
        let is_in_reach = (self.reached - 2.0 * self.trust..=self.reached + 4.0 + self.trust).contains(&row);
        (is_in_reach && (self.low - TOLERANCE..=self.high + TOLERANCE).contains(&offset))
            .then_some((row, offset))
    }

    fn follow(&mut self, miss: &Miss) -> Vec<Page> {
        let (row, offset) = self.locate(miss.page).expect("the miss belongs to the walk");
        let rows = if row <= self.reached {
            self.widen(offset);
            row..=self.reached
        } else {
            self.aim(row, offset);
            let rows = (self.reached + 1.0).max(row - 8.0)..=row + self.trust;
            self.trust = MOST_ROWS_AHEAD.min(2.0 * self.trust);
            rows
        };
        let (bounds, mut pages) = (miss.bounds(), vec![miss.page]);
        for next in (*rows.start() as i64..=*rows.end() as i64).map(|next| next as f64) {
            let middle = self.origin + next * self.stride;
            let (low, high) = ((middle + self.low).round() as Page, (middle + self.high).round() as Page);
            if (next > row && !bounds.contains(&low)) || pages.len() as u64 + 3 > miss.geometry.batch {
                break;
            }
            pages.extend((low..=high).filter(|page| bounds.contains(page)));
            self.reached = self.reached.max(next);
        }
        pages.sort_unstable();
        pages.dedup();
        miss.absent(pages)
    }

    /// We fetched this row and still missed, so the column is wider than we thought.
    fn widen(&mut self, offset: f64) {
        let edge = offset - offset.signum() * (0.5 - MARGIN);
        self.low = self.low.clamp(edge - WIDEST, edge);
        self.high = self.high.clamp(edge, edge + WIDEST);
    }

    /// Corrects the line by a miss beyond what was fetched.
    fn aim(&mut self, row: f64, offset: f64) {
        if row > self.baseline {
            self.stride += (offset - (self.low + self.high) / 2.0) / row;
            self.baseline = row;
        } else {
            self.origin += offset - offset.clamp(self.low - 0.5, self.high + 0.5);
        }
        let narrowing = (self.high - self.low) * NARROWING;
        (self.low, self.high) = (self.low + narrowing, self.high - narrowing);
    }
}

#[cfg(test)]
mod tests {
    use crate::policy::prefetch::tests::Program;

    #[test]
    fn a_column_of_rows_that_are_not_whole_pages_is_fetched_with_few_misses_and_little_waste() {
        let mut program = Program::evicted(60_000);
        (0..5000).for_each(|row| program.touch(row * 48_000 / 4096));
        assert!(program.misses < 500 && program.fetched < 10_000, "{program:?}");
    }
}
