//! Follows threads that walk down a column: a page or two out of every so many.
//!
//! Real walks are untidy. Rows are seldom whole pages long, tiles are visited out of order, and rows whose page
//! is cached give no miss. So each thread's stride is learnt once, and kept for as long as its misses fit it.
//!
//! Places and distances are in pages, with fractions, as most misses come with their exact address.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use super::{Advice, Miss, Prefetcher};
use crate::policy::Reason;
use crate::table::{PAGE, Page, REGION};

/// Random misses fit short strides by chance.
const SHORTEST_STRIDE: f64 = 4.0;
const SHORTEST_PROVEN_STRIDE: f64 = 6.0;
const LONGEST_STRIDE: u64 = REGION / 4;
const RECENT_MISSES: usize = 6;
const WALKS_PER_THREAD: usize = 4;
/// A walk is forgotten after this many other misses, or random ones would keep it going by chance.
const MOST_IDLE: u32 = 16;
/// How far from its column a miss may be and still belong to a walk.
const TOLERANCE: f64 = 1.3;
/// A walk of this many rows has measured its stride well enough for later walks to use, and to fetch beyond a miss's region.
const PROVEN_ROWS: f64 = 512.0;
/// Beyond this many pages a column shifts sideways rather than widens. Wider ones are runs of their own.
const WIDEST: f64 = 1.5;
/// A column widens to a little past a place that it missed, and narrows whenever it has missed none.
const MARGIN: f64 = 0.04;
const NARROWING: f64 = 0.01;
/// A stride is measured again whenever its walk has become so many times longer.
const REMEASURED: f64 = 1.25;
/// The rows that a miss fetches: at the start of a walk whose stride is proven, and at most.
const PROVEN_TRUST: f64 = 32.0;
const MOST_ROWS_AHEAD: f64 = 256.0;

/// One thread's.
#[derive(Default)]
pub struct Strides {
    /// The latest first.
    recent: VecDeque<f64>,
    /// The latest first.
    walks: VecDeque<Walk>,
    proven: Option<f64>,
}

/// The places from `low` to `high` around `origin + row * stride`.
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
        // New memory is filled in larger pieces, unless that has been tried in vain.
        if advice.is_none() && miss.least_window().count() == 1 {
            *advice = self.follow(miss).map(|pages| {
                let (near, column): (Vec<_>, _) =
                    pages.into_iter().partition(|page| miss.bounds().contains(page));
                Advice { column, ..Advice::new(miss.absent(near), Reason::Stride) }
            });
        }
    }
}

/// Where a miss was, and by how much that may be off.
fn place_of(miss: &Miss) -> (f64, f64) {
    let exact = miss.site.map(|(_, address)| address).filter(|address| address / PAGE == miss.page);
    exact.map_or((miss.page as f64 + 0.5, 0.5), |address| (address as f64 / PAGE as f64, 0.0))
}

impl Strides {
    fn follow(&mut self, miss: &Miss) -> Option<Vec<Page>> {
        let (place, _) = place_of(miss);
        self.walks.retain_mut(|walk| {
            walk.idle += 1;
            walk.idle <= MOST_IDLE
        });
        let resumed = self.walks.iter().position(|walk| walk.locate(place).is_some());
        let walk = resumed.and_then(|index| self.walks.remove(index)).or_else(|| self.start(place));
        self.recent.truncate(RECENT_MISSES - 1);
        self.recent.push_front(place);
        let mut walk = Walk { idle: 0, ..walk? };
        let pages = walk.follow(miss);
        // A walk that takes every third row must not replace the stride of the rows themselves.
        let is_coarser =
            |stride: f64| walk.stride.abs() > 1.5 * stride.abs() && is_multiple(walk.stride, stride);
        if walk.reached >= PROVEN_ROWS
            && walk.baseline >= PROVEN_ROWS
            && walk.stride.abs() >= SHORTEST_PROVEN_STRIDE
            && !self.proven.is_some_and(is_coarser)
        {
            self.proven = Some(walk.stride);
        }
        self.walks.truncate(WALKS_PER_THREAD - 1);
        self.walks.push_front(walk);
        Some(pages)
    }

    fn start(&self, place: f64) -> Option<Walk> {
        let gaps = || self.recent.iter().map(|other| place - other);
        let near = || gaps().filter(|gap| gap.abs() <= 2.0 * LONGEST_STRIDE as f64);
        let walk = |origin, stride, baseline, reached, trust| Walk {
            origin,
            stride,
            low: 0.0,
            high: 0.0,
            baseline,
            reached,
            trust,
            idle: 0,
        };
        let (last, both) = (gaps().next()?, gaps().nth(1)?);
        let is_even = (both - 2.0 * last).abs() <= 1.0
            && (SHORTEST_STRIDE..=LONGEST_STRIDE as f64).contains(&last.abs());
        if let Some(stride) = self.proven
            && (is_even || near().filter(|gap| gap.abs() >= 2.0).count() >= 3)
            && near().all(|gap| is_multiple(gap, stride))
        {
            return Some(walk(place, stride, 2.0 * PROVEN_ROWS, -1.0, PROVEN_TRUST));
        }
        is_even.then(|| walk(place - both, both / 2.0, 2.0, 1.0, 2.0))
    }
}

fn is_multiple(distance: f64, stride: f64) -> bool {
    (distance - (distance / stride).round() * stride).abs() <= 1.0
}

/// The multiple of the largest power of two within `error` of a `measured` stride. Rows are mostly aligned, so that is often exact.
fn roundest(measured: f64, error: f64) -> f64 {
    let units = (0..=PAGE.ilog2()).map(|halvings| 0.5f64.powi(halvings as i32));
    units
        .map(|unit| (measured / unit).round() * unit)
        .find(|it| (it - measured).abs() <= error)
        .unwrap_or(measured)
}

impl Walk {
    /// The row of `place`, if it belongs to this walk.
    fn locate(&self, place: f64) -> Option<f64> {
        let distance = place - self.origin;
        let row = ((distance - (self.low + self.high) / 2.0) / self.stride).round();
        let offset = distance - row * self.stride;
        let is_in_reach = (self.reached - 2.0 * self.trust..=self.reached + 4.0 + self.trust).contains(&row);
        (is_in_reach && (self.low - TOLERANCE..=self.high + TOLERANCE).contains(&offset)).then_some(row)
    }

    /// The ascending pages that the thread will want next, cached or not.
    fn follow(&mut self, miss: &Miss) -> Vec<Page> {
        let (place, doubt) = place_of(miss);
        let row = self.locate(place).expect("the miss belongs to the walk");
        if row > REMEASURED * self.baseline {
            self.measure(row, place - self.origin, doubt);
        }
        // A tile's rows are visited in any order.
        let mut rows = (self.reached + 1.0).min(row).max(row - 8.0)..=self.reached;
        if row > self.reached {
            let narrowing = (self.high - self.low) * NARROWING;
            (self.low, self.high) = (self.low + narrowing, self.high - narrowing);
            rows = *rows.start()..=row + self.trust;
            self.trust = MOST_ROWS_AHEAD.min(2.0 * self.trust);
        }
        self.widen(place - self.origin - row * self.stride, doubt);
        self.pages_of(rows, row, miss)
    }

    fn pages_of(&mut self, rows: RangeInclusive<f64>, missed_row: f64, miss: &Miss) -> Vec<Page> {
        let bounds = if self.baseline >= PROVEN_ROWS { miss.mapping.clone() } else { miss.bounds() };
        let mut pages = vec![miss.page];
        for row in (*rows.start() as i64..=*rows.end() as i64).map(|row| row as f64) {
            let middle = self.origin + row * self.stride;
            let (low, high) = ((middle + self.low) as Page, (middle + self.high) as Page);
            if (row > missed_row && !bounds.contains(&low)) || pages.len() as u64 + 3 > miss.geometry.batch {
                break;
            }
            pages.extend((low..=high).filter(|page| bounds.contains(page)));
            self.reached = self.reached.max(row);
        }
        pages.sort_unstable();
        pages.dedup();
        pages
    }

    /// Makes the column reach a miss that was within `doubt` of `offset`.
    fn widen(&mut self, offset: f64, doubt: f64) {
        let (near, margin) = (offset.clamp(self.low, self.high), MARGIN + doubt / 4.0);
        if (offset - near).abs() > doubt {
            let edge = offset + (offset - near).signum() * (margin - doubt);
            self.low = self.low.clamp(edge - WIDEST, edge);
            self.high = self.high.clamp(edge, edge + WIDEST);
        }
    }

    /// Measures the stride again, by a miss that is `distance` from the walk's first.
    fn measure(&mut self, row: f64, distance: f64, doubt: f64) {
        let stride = roundest(distance / row, (self.high - self.low + 2.0 * doubt + MARGIN) / row);
        let shift = (self.stride - stride) * row;
        // A wrong stride has made the column seem wider than it is.
        (self.low, self.high) = match shift.abs() > WIDEST / 4.0 {
            true => (distance - row * stride, distance - row * stride),
            false => (self.low + shift, self.high + shift),
        };
        (self.stride, self.baseline) = (stride, row);
    }
}

#[cfg(test)]
mod tests {
    use crate::policy::prefetch::tests::Program;
    use crate::table::PAGE;

    const ROWS: u64 = 6000;

    #[test]
    fn a_column_of_rows_that_are_not_whole_pages_is_fetched_with_few_misses_and_little_waste() {
        let mut program = Program::evicted(60_000);
        (0..5000).for_each(|row| program.touch(row * 48_000 / 4096));
        assert!(program.misses < 100 && program.fetched < 10_000, "{program:?}");
    }

    /// The addresses of a column, in tiles of 8 rows by 128 bytes.
    fn tiled(stride: u64, width: u64) -> Vec<u64> {
        let tiles = (0..ROWS).step_by(8).flat_map(|row| (0..width).step_by(128).map(move |at| (row, at)));
        tiles.flat_map(|(first, at)| (first..first + 8).map(move |row| row * stride + at)).collect()
    }

    #[test]
    fn a_column_that_is_walked_in_tiles_keeps_its_stride_and_takes_few_misses() {
        for (stride, width) in [(48_000, 1536), (48_000, 4096), (40_004, 1536), (65_536, 512)] {
            let (mut program, column) = (Program::evicted(ROWS * stride / PAGE + 2), tiled(stride, width));
            column.iter().for_each(|&address| program.touch_at(address));
            let used = std::collections::BTreeSet::from_iter(column.iter().map(|it| it / PAGE)).len() as u64;
            let is_good = program.misses < ROWS / 32 && program.fetched < used + used / 4;
            assert!(is_good, "{width} bytes of every {stride}: {program:?}, and {used} were used");
        }
    }

    #[test]
    fn new_memory_is_filled_by_the_column_once_whole_rows_have_left_untouched() {
        let mut program = Program::guessed_in_vain(ROWS * 48_000 / PAGE);
        tiled(48_000, 1536).into_iter().for_each(|address| program.touch_at(address));
        assert!(program.misses < 100, "{program:?}");
    }
}
