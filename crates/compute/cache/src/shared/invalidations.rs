//! The pages that the kernel has yet to be made to drop.
//!
//! That can take any time: it waits for page locks, which requests hold, and for our own answers to write-backs. So an
//! eviction only queues it, and the pages' room is freed when a thread that may wait has seen to it.

use std::collections::VecDeque;
use std::ops::Range;

use super::object::Object;
use crate::budget::Budget;
use crate::host::Purpose;
use crate::table::{overlap, overlaps};

/// Write-back is started for so many pages before the first is waited for. The kernel would take no more at a time.
const PAGES_AT_ONCE: u64 = 512;

/// Pages of one object, counted from its start.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    pub object: Object,
    pub indexes: Range<u64>,
}

#[derive(Default)]
struct Queue {
    /// The first may be under way. Each has the number of pages whose room is free once it has ended.
    runs: VecDeque<(Run, u64)>,
    /// How many runs have ever ended, and how many may until the pins are gone.
    ended: u64,
    allowed: Option<u64>,
}

#[derive(Default)]
pub(super) struct Invalidations {
    queues: [Queue; 2],
    pins: u32,
    /// The pages in the queue of evictions, and those of holes.
    pub evicted: u64,
    /// As leaving, and as beyond the limit.
    charged: (u64, u64),
}

impl Run {
    fn len(&self) -> u64 {
        self.indexes.end - self.indexes.start
    }
}

impl Queue {
    fn queued(&self) -> u64 {
        self.ended + self.runs.len() as u64
    }

    fn is_paused(&self) -> bool {
        self.allowed.is_some_and(|allowed| self.ended >= allowed)
    }
}

impl Invalidations {
    /// Returns how many runs will have [`ended`](Self::ended) once this one has.
    pub fn push(&mut self, purpose: Purpose, run: Run) -> u64 {
        let leaving = if purpose == Purpose::Eviction { run.len() } else { 0 };
        self.evicted += leaving;
        let queue = &mut self.queues[purpose as usize];
        queue.runs.push_back((run, leaving));
        queue.queued()
    }

    pub fn ended(&self, purpose: Purpose) -> u64 {
        self.queues[purpose as usize].ended
    }

    fn queued(&self, purpose: Purpose) -> impl Iterator<Item = &Run> {
        self.queues[purpose as usize].runs.iter().map(|(run, _)| run)
    }

    /// The parts of `indexes` that are queued for any purpose.
    pub fn leaving(&self, object: Object, indexes: &Range<u64>) -> Vec<Range<u64>> {
        let runs = self.queues.iter().flat_map(|queue| &queue.runs).map(|(run, _)| run);
        let runs = runs.filter(|run| run.object == object && overlaps(&run.indexes, indexes));
        runs.map(|run| overlap(&run.indexes, indexes)).collect()
    }

    /// The run that is under way, or may begin.
    pub fn current(&self, purpose: Purpose) -> Option<&Run> {
        let queue = &self.queues[purpose as usize];
        queue.runs.front().map(|(run, _)| run).filter(|_| !queue.is_paused())
    }

    pub fn next_batch(&self, purpose: Purpose) -> Vec<Run> {
        let (mut pages, queue) = (0, &self.queues[purpose as usize]);
        let fits = |run: &&Run| {
            pages += run.len();
            !queue.is_paused() && (pages <= PAGES_AT_ONCE || pages == run.len())
        };
        self.queued(purpose).take_while(fits).cloned().collect()
    }

    pub fn end_current(&mut self, purpose: Purpose) {
        let queue = &mut self.queues[purpose as usize];
        let (_, leaving) = queue.runs.pop_front().expect("it was under way");
        queue.ended += 1;
        self.evicted -= leaving;
    }

    /// What is queued by now goes first, or a stream of pins would keep it from ever going.
    pub fn pin(&mut self) {
        self.pins += 1;
        self.queues.iter_mut().for_each(|queue| queue.allowed = queue.allowed.or(Some(queue.queued())));
    }

    pub fn unpin(&mut self) {
        self.pins -= 1;
        if self.pins == 0 {
            self.queues.iter_mut().for_each(|queue| queue.allowed = None);
        }
    }

    pub fn is_paused(&self) -> bool {
        self.queues.iter().all(Queue::is_paused)
    }

    /// Pinned pages go over the limit, as whoever pins them may need room before it can let go.
    pub fn charge(&mut self, budget: &Budget) {
        let is_paused = self.queues[Purpose::Eviction as usize].is_paused();
        let (old, new) = (self.charged, if is_paused { (0, self.evicted) } else { (self.evicted, 0) });
        // In this order, no eviction starts for pages that are leaving already.
        budget.leaving.replace(old.0, new.0.max(old.0));
        budget.replace_buffers((old.1, new.1), (old.0, new.0));
        budget.leaving.replace(new.0.max(old.0), new.0);
        self.charged = new;
    }
}
