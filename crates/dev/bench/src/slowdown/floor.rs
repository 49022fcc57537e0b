//! A job's floor: what a pager that knew the future would still fetch, at the best costs we have measured.
//!
//! The trace hides repeats and order within a moment. We assume the kindest order, and that each page is
//! written back at most once, so the true floor is higher.

use super::job::Job;
use super::results::{Cache, Floor};
use super::trace::Trace;

/// A fault served on the faulting thread's own core (12 µs), and a spinning TCP round trip (14 µs).
const MISS_SECONDS: f64 = 26e-6;
/// A page's share of a 2 MiB transfer over TCP (0.85 µs), and of moving a huge page in or out (0.45 µs).
const PAGE_SECONDS: f64 = 1.3e-6;
const NEVER: u32 = u32::MAX;

pub fn of(job: &Job, trace: &Trace, cache: Cache) -> Option<Floor> {
    let Traffic { misses, fetched_pages, written_pages } =
        replay(trace, (cache.bytes(job.native.peak_bytes)? / 4096) as usize);
    let seconds = misses as f64 * MISS_SECONDS + (fetched_pages + written_pages) as f64 * PAGE_SECONDS;
    // The cost is taken to spread over the job's threads as its own work does.
    let slowdown = 1.0 + seconds / job.native.time.cpu_seconds;
    Some(Floor { job: job.name.clone(), cache, misses, fetched_pages, written_pages, slowdown })
}

impl Floor {
    /// If it also prefetched perfectly, and paid only to move the pages.
    pub fn slowdown_without_misses(&self) -> f64 {
        let moving = (self.fetched_pages + self.written_pages) as f64 * PAGE_SECONDS;
        let share = if moving > 0.0 { moving / (moving + self.misses as f64 * MISS_SECONDS) } else { 0.0 };
        1.0 + (self.slowdown - 1.0) * share
    }
}

#[derive(Debug, Default, PartialEq)]
struct Traffic {
    misses: u64,
    fetched_pages: u64,
    written_pages: u64,
}

#[derive(Clone, Copy, Default)]
struct Page {
    exists: bool,
    cached: bool,
    written: bool,
    next_use: u32,
}

/// Belady's policy: after each moment, keep the pages that will be needed soonest.
fn replay(trace: &Trace, cache_pages: usize) -> Traffic {
    let page_count = trace.iter().flatten().map(|touch| touch.page as usize + 1).max().unwrap_or(0);
    let (mut pages, mut cache) = (vec![Page::default(); page_count], Vec::new());
    let mut traffic = Traffic::default();
    for (touches, next_uses) in trace.iter().zip(next_uses(trace, page_count)) {
        let mut last_fetched = None;
        for (touch, next_use) in touches.iter().zip(next_uses) {
            let page = &mut pages[touch.page as usize];
            let follows_a_fetch =
                last_fetched.is_some_and(|place| place + 1 == touch.place) && touch.place % 512 != 0;
            if page.exists && !page.cached {
                traffic.misses += u64::from(!follows_a_fetch);
                traffic.fetched_pages += 1;
                traffic.written_pages += u64::from(!std::mem::replace(&mut page.written, true));
                last_fetched = Some(touch.place);
            } else if follows_a_fetch {
                // A cached page in the middle of a run does not end it.
                last_fetched = Some(touch.place);
            }
            cache.extend((!page.cached).then_some(touch.page as usize));
            *page = Page { exists: true, cached: true, next_use, ..*page };
        }
        if cache.len() > cache_pages {
            cache.select_nth_unstable_by_key(cache_pages, |&page| (pages[page].next_use, page));
            cache.drain(cache_pages..).for_each(|page| pages[page].cached = false);
        }
    }
    traffic
}

/// For each touch, the moment of the same page's next.
fn next_uses(trace: &Trace, page_count: usize) -> Vec<Vec<u32>> {
    let mut next = vec![NEVER; page_count];
    let backwards = trace.iter().enumerate().rev().map(|(moment, touches)| {
        touches.iter().map(|touch| std::mem::replace(&mut next[touch.page as usize], moment as u32)).collect()
    });
    let mut uses: Vec<_> = backwards.collect();
    uses.reverse();
    uses
}

#[cfg(test)]
mod tests {
    use super::super::trace::Touch;
    use super::*;

    fn moments(pages: &[&[u32]]) -> Trace {
        pages.iter().map(|moment| moment.iter().map(|&page| Touch { page, place: page }).collect()).collect()
    }

    #[test]
    fn a_job_that_fits_fetches_nothing() {
        assert_eq!(replay(&moments(&[&[0, 1], &[2], &[0, 1, 2]]), 3), Traffic::default());
    }

    #[test]
    fn a_loop_fetches_only_what_does_not_fit_and_neighbours_come_together() {
        let pass: &[u32] = &[0, 1, 2, 3, 4];
        let traffic = replay(&moments(&[pass, pass, pass]), 2);
        assert_eq!(traffic, Traffic { misses: 2, fetched_pages: 6, written_pages: 3 });
    }
}
