//! Follows any number of sequential streams, upwards and downwards.
//!
//! A stream is known by its *frontier*, the page that it will miss next. Reaching it in good time shows that the
//! last window was used, and doubles the next. A slow stream's window shrinks, so that all windows together take
//! only a share of the cache.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{Advice, FIRST_TOUCH_PAGES, Miss, Prefetcher, Stream};
use crate::table::{Entry, Page, PageTable, REGION, STRIPE, Tick, overlap, region_pages};

const MOST_STREAMS: usize = 1024;
/// A stream has up to this many regions fetched ahead of it.
const DEEPEST: f32 = 8.0;
/// A miss beside a frontier belongs to its stream only if chance would put one there less than once in this many times.
const ODDS_AGAINST_CHANCE: u64 = 16;
const LONGEST_RUN: u64 = 4 * REGION;

#[derive(Default)]
pub struct Streams {
    /// Each with how many misses there had been when it was last seen.
    by_frontier: BTreeMap<Page, (Stream, u64)>,
    misses: u64,
}

impl Prefetcher for Streams {
    fn advise(&mut self, miss: &Miss, advice: &mut Option<Advice>) {
        if advice.is_none() {
            *advice = self.follow(miss, &miss.least_window(), true);
        }
    }

    fn reached(&mut self, miss: &Miss, waits: bool) -> Option<Advice> {
        self.follow(miss, &miss.aligned(miss.geometry.batch), waits)
    }

    fn adopt(&mut self, table: &PageTable, stream: Stream, from: Page) -> Option<Page> {
        let frontier = frontier(table, from, stream.upwards)?;
        if frontier / STRIPE != from / STRIPE {
            return Some(frontier);
        }
        if self.by_frontier.len() >= MOST_STREAMS {
            self.forget_older_half();
        }
        self.by_frontier.insert(frontier, (stream, self.misses));
        None
    }

    fn expects_batch_at(&self, page: Page, since: Tick) -> bool {
        let mut near = self.by_frontier.range(page.saturating_sub(8)..page + 8);
        near.any(|(_, (stream, _))| stream.run > 16 && stream.seen.0 >= since.0)
    }
}

impl Streams {
    /// For a miss that belongs to a stream. Its window includes `least`.
    fn follow(&mut self, miss: &Miss, least: &Range<Page>, waits: bool) -> Option<Advice> {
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
        let beyond = if upwards { Some(window.end) } else { window.start.checked_sub(1) };
        let stream = beyond.map(|beyond| (Stream { upwards, run, depth, seen: miss.now }, beyond));
        let index = |distance| {
            if upwards { Some(page / REGION + distance) } else { (page / REGION).checked_sub(distance) }
        };
        let ahead = (1..=depth as u64)
            .filter_map(index)
            .filter(|index| miss.table.regions.get(index).is_none_or(|region| region.cached() < REGION))
            .map(|index| overlap(&region_pages(index), &miss.mapping))
            .filter(|pages| !pages.is_empty());
        Some(Advice { ahead: ahead.collect(), stream, ..miss.scan(window) })
    }

    fn resume(&mut self, miss: &Miss) -> Option<Stream> {
        let page = miss.page;
        let below = self.by_frontier.range(..=page).next_back().filter(|(_, (stream, _))| stream.upwards);
        let above = self.by_frontier.range(page..).next().filter(|(_, (stream, _))| !stream.upwards);
        let is_near = |&(&frontier, (stream, _)): &(&Page, &(Stream, u64))| {
            frontier.abs_diff(page) <= (stream.run / 4).min(REGION - 1)
        };
        let (&frontier, _) =
            below.into_iter().chain(above).filter(is_near).max_by_key(|(_, (stream, _))| stream.run)?;
        let (mut stream, misses) = self.by_frontier.remove(&frontier)?;
        // Among enough random misses one is bound to come this near.
        let pages = miss.table.regions.len() as u64 * REGION;
        if (self.misses - misses) * frontier.abs_diff(page) * ODDS_AGAINST_CHANCE > pages {
            return None;
        }
        // Threads that share a scan overshoot its frontier.
        if frontier.abs_diff(page) > 2 {
            stream.run = if stream.depth > 0.0 { stream.run / 4 * 3 } else { stream.run / 3 };
        }
        let lives = miss.now.0.saturating_sub(stream.seen.0) / miss.stream_life.max(1);
        stream.run >>= (2 * lives).min(63);
        (stream.run > 1).then_some(stream)
    }

    fn forget_older_half(&mut self) {
        let mut ticks: Vec<u64> = self.by_frontier.values().map(|(stream, _)| stream.seen.0).collect();
        let median = *ticks.select_nth_unstable(MOST_STREAMS / 2).1;
        self.by_frontier.retain(|_, (stream, _)| stream.seen.0 > median);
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
    Some(Stream { upwards, run, depth: 0.0, seen: miss.now })
}

/// The first page that will fault, or that is in another stripe.
fn frontier(table: &PageTable, from: Page, upwards: bool) -> Option<Page> {
    let mut page = from;
    while let Some(region) = table.region(page).filter(|_| page / STRIPE == from / STRIPE) {
        let index = page / REGION;
        while page / REGION == index {
            if !region.entry(page).is_settled() || page.abs_diff(from) == 8 * REGION {
                return Some(page);
            }
            page = if upwards { page + 1 } else { page.checked_sub(1)? };
        }
    }
    Some(page)
}
