//! How many pages repair asks of one source at a time.
//!
//! A source still sends an answer that its asker has given up. So pulls that outlast their timeout on a slow link or disk
//! make every later one late too, unless they shrink.

use std::time::Duration;

/// Far below the timeout, and short enough for the source's other traffic to get through.
const TARGET: Duration = Duration::from_millis(250);
const PAGES_MIN: usize = 4;

#[derive(Clone, Copy)]
pub struct PullSize {
    pub pages: usize,
    pages_max: usize,
}

impl PullSize {
    pub fn new(pages_max: usize) -> Self {
        Self { pages: pages_max.min(64), pages_max }
    }

    /// A pull of `asked` pages was answered, or given up, after `time`.
    pub fn note(&mut self, asked: usize, time: Duration) {
        let in_time = (asked as f64 * TARGET.div_duration_f64(time)) as usize;
        let next =
            if time > TARGET { self.pages.min(in_time) } else { self.pages.max(in_time.min(2 * asked)) };
        self.pages = next.clamp(PAGES_MIN, self.pages_max);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pulls_shrink_to_what_a_slow_source_gives_in_time_and_grow_back() {
        let mut size = PullSize::new(512);
        for (page_micros, pages) in [(5, 512), (20_000, 12), (5, 512)] {
            for _ in 0..8 {
                size.note(
                    size.pages,
                    Duration::from_micros(page_micros * size.pages as u64).min(12 * TARGET),
                );
            }
            assert_eq!(size.pages, pages);
        }
    }
}
