//! Measures how likely a page that leaves is to be missed soon. That is what a guess costs, as it pushes one out.
//!
//! Many pages are prefetched before they can be missed. So this counts misses against the time for which pages were
//! away, as a hazard rate does.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// Absences are counted in this many parts of "soon".
const PARTS: u64 = 64;
/// Older evidence is halved whenever there is this many pages' worth.
const MEMORY: u64 = 4096;

/// Misses in the high half, and absences in the low.
#[derive(Default)]
pub struct Displacement(AtomicU64);

/// What the pages of one fill add.
#[derive(Default)]
pub struct Returns(u64);

impl Returns {
    pub fn add(&mut self, absence: u64, soon: u64, is_missed: bool) {
        self.0 +=
            u64::from(is_missed && absence < soon) << 32 | (PARTS * absence.min(soon)).div_ceil(soon.max(1));
    }
}

impl Displacement {
    pub fn add(&self, returns: Returns) {
        let sum = self.0.fetch_add(returns.0, Relaxed) + returns.0;
        if (sum >> 32).max(sum as u32 as u64 / PARTS) > MEMORY {
            self.0.store(sum >> 1 & !(1 << 31), Relaxed);
        }
    }

    pub fn chance(&self) -> f32 {
        let sum = self.0.load(Relaxed);
        1.0 - (-((sum >> 32) as f32) * PARTS as f32 / (sum as u32).max(PARTS as u32 * 64) as f32).exp()
    }
}
