//! Follows any number of sequential streams, upwards and downwards.
//!
//! A stream is known by its *frontier*, the page that it will miss next. Reaching it in good time shows that the
//! last window was used, and doubles the next. A slow stream's window shrinks, so that all windows together take
//! only a share of the cache.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{FIRST_TOUCH_PAGES, Miss};
use crate::table::{Entry, Page, REGION, Tick, overlap, region_pages};

const MOST_STREAMS: usize = 4096;
/// A stream has up to this many regions fetched ahead of it.
const DEEPEST: f32 = 8.0;
/// A miss beside a frontier belongs to its stream only if chance would put one there less than once in this many times.
const ODDS_AGAINST_CHANCE: u64 = 16;
const LONGEST_RUN: u64 = 4 * REGION;

#[derive(Default)]
pub struct Runs {
    by_frontier: BTreeMap<Page, Stream>,
    misses: u64,
}

#[derive(Clone, Copy)]
struct Stream {
    upwards: bool,
    /// How many pages it has lately consumed.
    run: u64,
    /// How many regions to fetch ahead. It grows while the stream has to wait for them.
    depth: f32,
    seen: Tick,
    /// How many misses the process had had then.
    misses: u64,
}

impl Runs {
    /// The window for a miss that belongs to a stream, and the regions to prefetch. It includes `least`.
    pub fn follow(
        &mut self,
        miss: &Miss,
        least: &Range<Page>,
        waits: bool,
    ) -> Option<(Range<Page>, Vec<Range<Page>>)> {
        self.misses += 1;
        let Stream { upwards, run, depth, .. } = self.resume(miss).or_else(|| start(miss))?;
        let (page, batch) = (miss.page, miss.geometry.batch);
        let length = run.clamp(2, batch);
        let window = match upwards {
            _ if length == REGION => miss.bounds(),
            true => page..page + length,
            false => (page + 1).saturating_sub(length)..page + 1,
        };
        let mut window = overlap(&(window.start.min(least.start)..window.end.max(least.end)), &miss.bounds());
        if window.end - window.start > batch {
            window = miss.aligned(batch);
        }
        let run = (run + (window.end - window.start).min(length)).min(LONGEST_RUN);
        let deepest = DEEPEST.min((miss.geometry.limit / REGION / 12) as f32);
        let depth = match waits {
            _ if batch < REGION || run < 2 * REGION => 0.0,
            true => (depth + 1.0).min(deepest),
            false => (depth - 0.125).max(1.0),
        };
        if let Some(frontier) = frontier(miss, &window, upwards) {
            if self.by_frontier.len() >= MOST_STREAMS {
                self.forget_older_half();
            }
            self.by_frontier
                .insert(frontier, Stream { upwards, run, depth, seen: miss.now, misses: self.misses });
        }
        let index = |distance| {
            if upwards { Some(page / REGION + distance) } else { (page / REGION).checked_sub(distance) }
        };
        let ahead = (1..=depth as u64)
            .filter_map(index)
            .filter(|index| miss.table.regions.get(index).is_none_or(|region| region.cached() < REGION))
            .map(|index| overlap(&region_pages(index), &miss.mapping))
            .filter(|pages| !pages.is_empty());
        Some((window, ahead.collect()))
    }

    /// Whether a long stream has its frontier near `page`.
    pub fn is_long_at(&self, page: Page, since: Tick) -> bool {
        self.by_frontier
            .range(page.saturating_sub(8)..page + 8)
            .any(|(_, stream)| stream.run > 16 && stream.seen.0 >= since.0)
    }

    fn resume(&mut self, miss: &Miss) -> Option<Stream> {
        let page = miss.page;
        let below = self.by_frontier.range(..=page).next_back().filter(|(_, stream)| stream.upwards);
        let above = self.by_frontier.range(page..).next().filter(|(_, stream)| !stream.upwards);
        let is_near = |&(&frontier, stream): &(&Page, &Stream)| {
            frontier.abs_diff(page) <= (stream.run / 4).min(REGION - 1)
        };
        let (&frontier, _) =
            below.into_iter().chain(above).filter(is_near).max_by_key(|(_, stream)| stream.run)?;
        let mut stream = self.by_frontier.remove(&frontier)?;
        // Among enough random misses one is bound to come this near.
        let pages = miss.table.regions.len() as u64 * REGION;
        if (self.misses - stream.misses) * frontier.abs_diff(page) * ODDS_AGAINST_CHANCE > pages {
            return None;
        }
        // Threads that share a scan overshoot its frontier.
        if frontier.abs_diff(page) > 2 {
            stream.run = if stream.depth > 0.0 { stream.run / 4 * 3 } else { stream.run / 3 };
        }
        let lives = (miss.now.0 - stream.seen.0) / miss.stream_life.max(1);
        stream.run >>= (2 * lives).min(63);
        (stream.run > 1).then_some(stream)
    }

    fn forget_older_half(&mut self) {
        let mut ticks: Vec<u64> = self.by_frontier.values().map(|stream| stream.seen.0).collect();
        let median = *ticks.select_nth_unstable(MOST_STREAMS / 2).1;
        self.by_frontier.retain(|_, stream| stream.seen.0 > median);
    }
}

/// A stream starts with a miss that has two fresh pages behind it.
fn start(miss: &Miss) -> Option<Stream> {
    let is_fresh = |page: Option<Page>| {
        let entry = page.map_or(Entry::default(), |page| miss.table.entry(page));
        entry.has(Entry::CACHED) && entry.age(miss.now) <= miss.geometry.limit / 8
    };
    let leads_here =
        |step: i64| (1..=2).all(|distance| is_fresh(miss.page.checked_add_signed(-step * distance)));
    let upwards = [true, false].into_iter().find(|&upwards| leads_here(if upwards { 1 } else { -1 }))?;
    // A stream that comes out of one whole region and into another has most likely been going for a while.
    let is_whole = |page: Page| miss.table.regions.get(&(page / REGION)).is_some_and(|region| region.whole);
    let behind = if upwards { miss.page - 1 } else { miss.page + 1 };
    let run = match miss.table.entry(miss.page).has(Entry::STORED) {
        _ if behind / REGION != miss.page / REGION && is_whole(behind) => REGION,
        true => 2,
        // It was filled ahead once before, and evicted untouched.
        false if miss.table.entry(miss.page).has_been_cached() && !miss.fits => 2,
        false => FIRST_TOUCH_PAGES,
    };
    Some(Stream { upwards, run, depth: 0.0, seen: miss.now, misses: 0 })
}

/// The first page beyond `window` that will fault.
fn frontier(miss: &Miss, window: &Range<Page>, upwards: bool) -> Option<Page> {
    let mut page = if upwards { window.end } else { window.start.checked_sub(1)? };
    let last = if upwards { page + 8 * REGION } else { page.saturating_sub(8 * REGION) };
    while let Some(region) = miss.table.regions.get(&(page / REGION)) {
        let index = page / REGION;
        while page / REGION == index {
            if !region.entry(page).is_settled() || page == last {
                return Some(page);
            }
            page = if upwards { page + 1 } else { page - 1 };
        }
    }
    Some(page)
}
