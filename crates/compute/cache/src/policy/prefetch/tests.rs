use rand::prelude::*;
use sk_protocol::page::Digest;

use super::*;
use crate::policy::Policies;
use crate::table::{Ledger, PAGE};

/// One thread that touches evicted pages, with a cache that is never full.
pub struct Program {
    table: PageTable,
    ledger: Ledger,
    now: Tick,
    by_address: Vec<Box<dyn Prefetcher>>,
    by_thread: Vec<Box<dyn Prefetcher>>,
    pages: u64,
    is_in_crowd: bool,
    pub misses: u64,
    pub fetched: u64,
}

impl std::fmt::Debug for Program {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{} misses fetched {} pages", self.misses, self.fetched)
    }
}

impl Program {
    pub fn evicted(pages: u64) -> Self {
        let (mut table, mut ledger) = (PageTable::default(), Ledger::default());
        for page in 0..pages {
            table.region_mut(page, &mut ledger).set_digest(page, Some(Digest::default()), &mut ledger);
        }
        let policies = Policies::default();
        let (by_address, by_thread) = (policies.by_address(1), policies.by_thread());
        Self {
            table,
            ledger,
            now: Tick(0),
            by_address,
            by_thread,
            pages,
            is_in_crowd: false,
            misses: 0,
            fetched: 0,
        }
    }

    /// Its pages were once filled with zeros, and evicted untouched.
    pub fn guessed_in_vain(pages: u64) -> Self {
        let mut program = Self { pages, now: Tick(1 << 20), ..Self::evicted(0) };
        let left = |entry: Entry| entry.stamped(Tick(1 << 10));
        program.table.update(&Vec::from_iter(0..pages), &mut program.ledger, left);
        assert!(program.table.entry(0).has_been_cached());
        program
    }

    pub fn touch(&mut self, page: Page) {
        self.touch_at(page * PAGE);
    }

    pub fn touch_at(&mut self, address: u64) {
        let page = address / PAGE;
        if self.table.entry(page).has(Entry::CACHED) {
            return;
        }
        self.misses += 1;
        let (geometry, now) = (Geometry::new(32 << 10), self.now);
        let (table, mapping) = (&self.table, 0..self.pages);
        let (site, stream_life) = (Some((1, address)), geometry.soon());
        let miss = Miss {
            table,
            page,
            site,
            stream_life,
            mapping,
            now,
            geometry,
            refault_chance: 0.0,
            is_in_crowd: self.is_in_crowd,
            is_roomy: false,
            fits: false,
        };
        let Advice { mut pages, column, stream, .. } =
            advise(&miss, &mut self.by_address, &mut self.by_thread);
        assert!(pages.contains(&page) && pages.is_sorted());
        pages.extend(column.into_iter().filter(|&page| !self.table.entry(page).has(Entry::CACHED)));
        pages.sort_unstable();
        self.fetched += pages.len() as u64;
        self.now.0 += pages.len() as u64;
        let now = self.now;
        self.table.update(&pages, &mut self.ledger, |entry| entry.with(Entry::CACHED).stamped(now));
        if let Some((stream, from)) = stream {
            std::iter::successors(Some(from), |&from| self.by_address[0].adopt(&self.table, stream, from))
                .count();
        }
    }
}

#[test]
fn scans_up_and_down_take_about_one_miss_a_region() {
    let mut program = Program::evicted(200 * REGION);
    for step in 0..100 * REGION {
        program.touch(step);
        program.touch(200 * REGION - 1 - step);
    }
    assert!(program.misses < 250, "{program:?}");
}

#[test]
fn a_pass_up_through_buffers_that_each_lie_below_the_last_takes_about_one_miss_a_region() {
    for pages in [17, 65, 257] {
        let mut program = Program::evicted(200 * REGION);
        for buffer in (0..200 * REGION / pages).rev() {
            (buffer * pages..(buffer + 1) * pages).for_each(|page| program.touch(page));
        }
        // The first two regions of the smallest buffers take over a hundred misses each.
        assert!(program.misses < 500, "buffers of {pages} pages: {program:?}");
    }
}

#[test]
fn thousands_of_short_scans_that_take_turns_get_several_pages_a_miss() {
    let mut program = Program { is_in_crowd: true, ..Program::evicted(4000 * 64) };
    program.by_address.retain(|prefetcher| !prefetcher.is_last_resort());
    program.by_thread.clear();
    for step in 0..17 {
        (0..4000).for_each(|scan| program.touch(scan * 64 + step));
    }
    assert!(program.misses <= 4000 * 8, "{program:?}");
}

#[test]
fn scattered_misses_fetch_little_that_was_not_asked_for() {
    let (mut program, mut random) = (Program::evicted(1000 * REGION), StdRng::seed_from_u64(1));
    (0..10_000).for_each(|_| program.touch(random.random_range(0..1000 * REGION)));
    assert!(program.fetched < 2 * program.misses, "{program:?}");
}

#[test]
fn scattered_misses_do_not_keep_a_finished_scan_going() {
    let (mut program, mut random) = (Program::evicted(240 * REGION), StdRng::seed_from_u64(1));
    (0..8 * REGION).for_each(|page| program.touch(page));
    let scanned = program.fetched - program.misses;
    (0..6000).for_each(|_| program.touch(random.random_range(0..240 * REGION)));
    assert!(program.fetched - program.misses < scanned + 2 * REGION, "{program:?}");
}

#[test]
fn scattered_misses_do_not_keep_a_finished_walk_down_a_column_going() {
    let (mut program, mut random) = (Program::evicted(200 * REGION), StdRng::seed_from_u64(1));
    (0..1000).for_each(|row| program.touch(row * 40));
    let walked = program.fetched - program.misses;
    (0..6000).for_each(|_| program.touch(random.random_range(0..200 * REGION)));
    assert!(program.fetched - program.misses < walked + REGION, "{program:?}");
}

#[test]
fn blocks_that_are_used_in_no_order_are_fetched_a_cluster_at_a_time() {
    let (mut program, mut random) = (Program::evicted(1000 * REGION), StdRng::seed_from_u64(1));
    for _ in 0..1000 {
        let first = random.random_range(0..1000 * REGION / 64) * 64;
        let mut pages: Vec<Page> = (first..first + 64).collect();
        pages.shuffle(&mut random);
        pages.into_iter().for_each(|page| program.touch(page));
    }
    assert!(program.misses < 8000 && program.fetched < 100_000, "{program:?}");
}

#[test]
fn records_that_straddle_two_pages_take_about_one_miss_each() {
    let (mut program, mut random) = (Program::evicted(1000 * REGION), StdRng::seed_from_u64(1));
    for _ in 0..5000 {
        let page = random.random_range(1..1000 * REGION);
        program.touch(page);
        program.touch(page - 1);
    }
    assert!(program.misses < 6000 && program.fetched < 15_000, "{program:?}");
}
