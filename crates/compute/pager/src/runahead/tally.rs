//! What runahead has cost and found, and whether it should go on.

/// Rough costs in nanoseconds. Only their ratios matter.
pub const MISS: f32 = 30_000.0;
const PAGE_IN_A_BATCH: f32 = 7_000.0;
const STEP: f32 = 6.0;
const READ: f32 = 1_000.0;

const RETRACED_PAGES: u32 = 16;

/// What an episode or a chunk has done so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub found: u32,
    pub steps: u32,
    pub reads: u32,
    /// Cached pages that it has come to, and that an episode has only just come to or fetched.
    pub retraced: u32,
    /// The other cached pages.
    pub fresh: u32,
    cost_at_last_find: f32,
}

impl Tally {
    pub fn cost(&self) -> f32 {
        self.steps as f32 * STEP + self.reads as f32 * READ + self.found as f32 * PAGE_IN_A_BATCH
    }

    pub fn misses_saved(&self) -> f32 {
        self.found as f32 - self.cost() / MISS
    }

    pub fn add_find(&mut self) {
        self.found += 1;
        self.cost_at_last_find = self.cost();
    }

    /// The thread has missed a page that the last episode overlooked, and what follows is there already.
    pub fn is_retracing(&self) -> bool {
        self.retraced >= RETRACED_PAGES && self.retraced > 8 * (self.found + self.fresh) && self.found < 4
    }

    /// An episode may risk a little, and then lives on what it finds.
    pub fn may_go_on(&self, depth: u32) -> bool {
        let risk = (1.0 + depth as f32 / 64.0) * MISS;
        !self.is_retracing()
            && self.found < depth
            && self.cost() < risk + self.cost_at_last_find.min(self.found as f32 * MISS)
    }
}
