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
/// All streams together fetch about one part in this many of the cache ahead.
const SHARE_AHEAD: u64 = 8;
/// A miss beside a frontier belongs to its stream only if chance would put one there less than once in this many times.
const ODDS_AGAINST_CHANCE: u64 = 16;
const LONGEST_RUN: u64 = 4 * REGION;
/// So many regions may lie between a miss and those that its stream has used up.
const WIDEST_GAP: i64 = 1;
/// So many misses in a row do not come near each other by chance.
const NEARBY_MISSES: u64 = 3;

/// A stream in a crowd is too slow ever to grow, so it starts with more. Thousands of windows must still fit the cache.
const RUN_IN_A_CROWD: u64 = 3;

#[derive(Default)]
pub struct Streams {
    /// Each with how many misses there had been when it was last seen.
    by_frontier: BTreeMap<Page, (Stream, u64)>,
    misses: u64,
    /// The last miss, and how many in a row have been within a few regions of the one before.
    last_miss: Page,
    nearby_misses: u64,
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
        // One that fetches whole regions may enter its next one anywhere.
        let region = region_pages(page / REGION);
        self.by_frontier.range(region.start.saturating_sub(8)..region.end + 8).any(
            |(frontier, (stream, _))| {
                let is_near =
                    frontier.abs_diff(page) <= 8 || (stream.depth > 0.0 && region.contains(frontier));
                is_near && stream.run > 16 && stream.seen.0 >= since.0
            },
        )
    }
}

impl Streams {
    /// For a miss that belongs to a stream. Its window includes `least`.
    fn follow(&mut self, miss: &Miss, least: &Range<Page>, waits: bool) -> Option<Advice> {
        self.misses += 1;
        let distance = std::mem::replace(&mut self.last_miss, miss.page).abs_diff(miss.page);
        self.nearby_misses =
            if distance < (WIDEST_GAP as u64 + 2) * REGION { self.nearby_misses + 1 } else { 0 };
        let is_local = self.nearby_misses >= NEARBY_MISSES;
        let Stream { upwards, run, depth, seen } = self
            .resume(miss)
            .or_else(|| is_local.then(|| start_by_regions(miss))?)
            .or_else(|| start(miss))?;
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
        // Other streams' fills age what this one has fetched ahead, which it must reach before that is evicted.
        let fills_a_region = miss.now.0.saturating_sub(seen.0).max(REGION);
        let deepest = DEEPEST.min((miss.geometry.limit / SHARE_AHEAD / fills_a_region) as f32);
        let depth = match waits {
            _ if batch < REGION || run < 2 * REGION => 0.0,
            true => (depth + 1.0).min(deepest),
            false => (depth - 0.125).min(deepest).max(1.0),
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

fn is_fresh(miss: &Miss, entry: Entry) -> bool {
    entry.has(Entry::CACHED)
        && entry.age(miss.now) <= miss.geometry.limit / if miss.is_in_crowd { 1 } else { 8 }
}

/// A stream also starts with a miss that has two regions behind it that have just been used up, one after the other.
///
/// The order within them does not matter. The C library maps each large buffer below the last, so a pass over a list of them goes
/// up through each and down through memory.
fn start_by_regions(miss: &Miss) -> Option<Stream> {
    let cached = miss.table.region(miss.page).map_or(0, |region| region.cached());
    if miss.geometry.batch < REGION || miss.is_first_touch() || cached > REGION / 8 {
        return None;
    }
    // Regions that were filled in turn have rising sums of their pages' ages.
    let age_if_used_up = |distance: i64| {
        let region = miss.table.regions.get(&(miss.page / REGION).checked_add_signed(distance)?)?;
        let sample = (0..REGION).step_by(32).map(|place| region.entry(place));
        let ages = sample.map(|entry| is_fresh(miss, entry).then(|| entry.age(miss.now)));
        (region.cached() == REGION && !region.has_busy_pages()).then(|| ages.sum::<Option<u64>>())?
    };
    // The last buffer may have begun in the middle of a region, and the next may be larger than one.
    let leads_here = |step: i64| {
        (1..=WIDEST_GAP + 1).any(|near| {
            age_if_used_up(-step * near).is_some_and(|age| age_if_used_up(-step * (near + 1)) >= Some(age))
        })
    };
    let (upwards, downwards) = (leads_here(1), leads_here(-1));
    (upwards != downwards).then_some(Stream { upwards, run: 2 * REGION, depth: 0.0, seen: miss.now })
}

/// A stream starts with a miss that has two fresh pages behind it.
fn start(miss: &Miss) -> Option<Stream> {
    let is_fresh = |page: Option<Page>| page.is_some_and(|page| is_fresh(miss, miss.table.entry(page)));
    let leads_here =
        |step: i64| (1..=2).all(|distance| is_fresh(miss.page.checked_add_signed(-step * distance)));
    let upwards = [true, false].into_iter().find(|&upwards| leads_here(if upwards { 1 } else { -1 }))?;
    // A stream that comes out of one whole region and into another has most likely been going for a while.
    let is_whole = |page: Page| miss.table.regions.get(&(page / REGION)).is_some_and(|region| region.whole);
    let behind = if upwards { miss.page - 1 } else { miss.page + 1 };
    let run = match miss.table.entry(miss.page).has(Entry::STORED) {
        _ if behind / REGION != miss.page / REGION && is_whole(behind) => REGION,
        true if miss.is_in_crowd => RUN_IN_A_CROWD,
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
