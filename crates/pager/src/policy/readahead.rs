//! Chooses how much to fill at a fault.
//!
//! There is no table of streams. A stream shows as a run of freshly filled pages that ends at the fault, and
//! earns a window in proportion to that run. That follows any number of streams in either direction, and all
//! their windows together can take only a fixed share of the cache.

use std::ops::Range;

use super::Geometry;
use crate::table::{Entry, Extent, Page, PageTable, REGION, Tick, overlap, region_pages};

/// No stream earns more than this, so there is no point in looking further back.
const LONGEST_RUN: u64 = 4 * REGION;
/// Filling this many untouched pages costs about as much as the fault that asks for one.
const FIRST_TOUCH_PAGES: u64 = 16;
/// While there is room, first touches in a mapping of this many pages get huge pages at once.
const LARGE_MAPPING: u64 = 16 * REGION;
/// By now a region's misses have cost about as much as fetching the whole of it would.
const MISSES_BEFORE_WHOLE_REGION: u32 = 12;

/// Notices a region that takes far more than its share of the job's faults, in whatever order.
#[derive(Clone, Copy, Debug, Default)]
pub struct MissHistory {
    count: u32,
    since: u64,
}

impl MissHistory {
    /// Records the job's fault number `serial`, and says whether the region should now be filled whole.
    ///
    /// Only a third of a cacheful of regions can keep up the pace that this asks for, so random access to a
    /// table larger than the cache never qualifies.
    pub fn record(&mut self, serial: u64, geometry: &Geometry) -> bool {
        let longest_gap = geometry.limit / REGION / 3;
        if serial - self.since > u64::from(self.count + 1) * longest_gap {
            *self = Self { count: 0, since: serial };
        }
        self.count += 1;
        let dense = self.count >= MISSES_BEFORE_WHOLE_REGION;
        if dense {
            *self = Self { count: 0, since: serial };
        }
        dense
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stream {
    pub upwards: bool,
    /// How many pages it has lately consumed.
    pub run: u64,
}

impl Stream {
    pub fn at(table: &PageTable, page: Page, now: Tick, geometry: &Geometry) -> Self {
        let run = |upwards| Self { upwards, run: run_behind(table, page, upwards, now, geometry.limit / 4) };
        let (up, down) = (run(true), run(false));
        if up.run >= down.run { up } else { down }
    }
}

/// Counts the fresh pages that lead up to `page`, allowing for a few that the stream skipped or already had.
fn run_behind(table: &PageTable, page: Page, upwards: bool, now: Tick, fresh_age: u64) -> u64 {
    let (mut fresh, mut others) = (0, 0);
    let mut current = None;
    for distance in 1..=LONGEST_RUN.min(page) {
        let behind = if upwards { page - distance } else { page + distance };
        if current.is_none_or(|(index, _)| index != behind / REGION) {
            current = Some((behind / REGION, table.regions.get(&(behind / REGION))));
        }
        let entry =
            current.and_then(|(_, region)| region).map_or(Entry::default(), |region| region.entry(behind));
        if entry.has(Entry::CACHED) && entry.age(now) <= fresh_age {
            fresh += 1;
        } else {
            others += 1;
            if others > 2 + fresh / 2 {
                break;
            }
        }
    }
    fresh
}

pub struct Miss<'a> {
    pub page: Page,
    pub extent: &'a Extent,
    pub first_touch: bool,
    pub stream: Stream,
    /// What [`MissHistory::record`] said.
    pub dense: bool,
    /// The job is large, and has plenty of cache and reservation to spare.
    pub is_roomy: bool,
}

/// The pages to fill along with the one that faulted. They lie in one region and one extent.
pub fn window(miss: &Miss, geometry: &Geometry) -> Range<Page> {
    let (page, run) = (miss.page, miss.stream.run);
    let aligned = |pages: u64| page / pages * pages..(page / pages + 1) * pages;
    let length = match run {
        _ if miss.first_touch => 2 * run,
        0..8 => run.max(1),
        _ => 2 * run,
    };
    let length = length.min(geometry.batch);
    let window = if miss.dense || (miss.first_touch && miss.is_roomy && miss.extent.len() >= LARGE_MAPPING) {
        aligned(geometry.batch)
    } else if miss.first_touch && length <= FIRST_TOUCH_PAGES {
        aligned(FIRST_TOUCH_PAGES)
    } else if length == REGION {
        aligned(REGION)
    } else if miss.stream.upwards {
        page..page + length
    } else {
        (page + 1).saturating_sub(length)..page + 1
    };
    overlap(&overlap(&window, &miss.extent.pages), &region_pages(page / REGION))
}

/// The parts of the regions beyond `page` that its stream has earned, nearest first.
pub fn regions_ahead(
    table: &PageTable,
    extent: &Extent,
    page: Page,
    now: Tick,
    geometry: &Geometry,
) -> Vec<Range<Page>> {
    let here = region_pages(page / REGION);
    let run = |from, upwards| run_behind(table, from, upwards, now, geometry.limit / 4);
    let (up, down) = (run(here.start, true), run(here.end - 1, false));
    // Regions that were prefetched for this very stream look like a run from the other side, but are busy.
    let is_ahead = |page: Page| table.entry(page).has(Entry::BUSY) || !table.entry(page).has(Entry::CACHED);
    let upwards = match (is_ahead(here.end), is_ahead(here.start.saturating_sub(1))) {
        (true, false) => true,
        (false, true) => false,
        _ => up >= down,
    };
    let depth = if geometry.batch < REGION {
        0
    } else {
        ((if upwards { up } else { down }) / REGION).min(crate::tune("DEPTH", 4))
    };
    let index = |distance| {
        if upwards { Some(page / REGION + distance) } else { (page / REGION).checked_sub(distance) }
    };
    (1..=depth)
        .filter_map(index)
        .filter(|index| table.regions.get(index).is_none_or(|region| region.cached() < REGION))
        .map(|index| overlap(&region_pages(index), &extent.pages))
        .filter(|pages| !pages.is_empty())
        .collect()
}
