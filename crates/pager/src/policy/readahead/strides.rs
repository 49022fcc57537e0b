//! Follows threads that walk down a column: a few pages out of every so many.

use std::collections::VecDeque;

use super::Miss;
use crate::table::{Page, REGION};

const MOST_THREADS: usize = 64;
const WALKS_PER_THREAD: usize = 4;
const LONGEST_STRIDE: u64 = REGION / 4;
/// How far from its line a miss may be and still belong to a walk, in pages.
const TOLERANCE: f64 = 1.25;
/// Beyond this a walk shifts sideways rather than widens. Each row of a wider column is a run of its own.
const WIDEST: f64 = 1.5;

#[derive(Default)]
pub struct Strides {
    threads: VecDeque<Thread>,
}

struct Thread {
    id: u32,
    last_misses: [Page; 2],
    walks: VecDeque<Walk>,
}

/// The pages from `low` to `high` around `origin + step * stride`. Rows are seldom whole pages long.
struct Walk {
    origin: f64,
    stride: f64,
    low: f64,
    high: f64,
    /// The last step that has been fetched.
    reached: f64,
}

impl Strides {
    pub fn follow(&mut self, miss: &Miss) -> Option<Vec<Page>> {
        let thread = self.thread(miss.thread);
        let [first, second] = std::mem::take(&mut thread.last_misses);
        thread.last_misses = [second, miss.page];
        if let Some(pages) = thread.walks.iter_mut().find_map(|walk| walk.follow(miss)) {
            return Some(pages);
        }
        let (before, now) = (second as i64 - first as i64, miss.page as i64 - second as i64);
        if before.abs_diff(now) > 1 || !(2..=LONGEST_STRIDE).contains(&now.unsigned_abs()) {
            return None;
        }
        let stride = (before + now) as f64 / 2.0;
        thread.walks.truncate(WALKS_PER_THREAD - 1);
        thread.walks.push_front(Walk { origin: first as f64, stride, low: 0.0, high: 0.0, reached: 1.0 });
        thread.walks[0].follow(miss)
    }

    fn thread(&mut self, id: u32) -> &mut Thread {
        let index = self.threads.iter().position(|thread| thread.id == id).unwrap_or_else(|| {
            self.threads.truncate(MOST_THREADS - 1);
            self.threads.push_front(Thread { id, last_misses: [0; 2], walks: VecDeque::new() });
            0
        });
        &mut self.threads[index]
    }
}

impl Walk {
    fn follow(&mut self, miss: &Miss) -> Option<Vec<Page>> {
        let distance = miss.page as f64 - self.origin;
        let step = ((distance - (self.low + self.high) / 2.0) / self.stride).round();
        let offset = distance - step * self.stride;
        // Rows that are already cached give no miss, so a long walk may skip some.
        let is_in_reach = step >= 0.0
            && (self.reached - 64.0..=self.reached + 4.0 + self.reached.min(64.0)).contains(&step);
        if !is_in_reach || !(self.low - TOLERANCE..=self.high + TOLERANCE).contains(&offset) {
            return None;
        }
        let last = if step > self.reached {
            self.stride = (distance - offset.clamp(self.low, self.high)) / step;
            step + step.min(64.0)
        } else {
            // We fetched this row and still missed, so the column is wider than we thought.
            self.low = self.low.clamp(offset - WIDEST, offset);
            self.high = self.high.clamp(offset, offset + WIDEST);
            self.reached
        };
        let (bounds, mut pages) = (miss.bounds(), vec![miss.page]);
        for step in (step as u64..=last as u64).map(|step| step as f64) {
            let middle = self.origin + step * self.stride;
            let row = (middle + self.low).round() as Page..=(middle + self.high).round() as Page;
            let room = miss.geometry.batch as usize - pages.len();
            pages.extend(row.clone().filter(|page| bounds.contains(page)).take(room));
            if !bounds.contains(row.start())
                || !bounds.contains(row.end())
                || pages.len() as u64 == miss.geometry.batch
            {
                break;
            }
            self.reached = self.reached.max(step);
        }
        pages.sort_unstable();
        pages.dedup();
        Some(miss.absent(pages))
    }
}
