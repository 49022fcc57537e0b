//! Keeps the memory that a shim takes to save or rebuild its job from being charged to that job.
//!
//! A manifest and its encoding are copies of what the job has in the kernel, such as the bytes in its sockets.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// Enough for the largest manifest, a few times over. A job cannot hide more than this behind frequent checkpoints.
const EXCUSED_BYTES_MAX: u64 = 256 << 20;

/// Counts the pieces of such work that have begun, and those that have ended.
#[derive(Default)]
pub struct OwnWork {
    begun: AtomicU64,
    ended: AtomicU64,
}

impl OwnWork {
    pub fn begin(&self) {
        self.begun.fetch_add(1, SeqCst);
    }

    pub fn end(&self) {
        self.ended.fetch_add(1, SeqCst);
    }

    pub fn mark(&self) -> u64 {
        self.ended.load(SeqCst)
    }

    /// Whether any has been under way at some time since that [`Self::mark`].
    pub fn has_run_since(&self, mark: u64) -> bool {
        self.begun.load(SeqCst) > mark
    }
}

/// The part of the shim's memory that it gained during such work, and that its allocator has yet to give back.
#[derive(Default)]
pub struct Excuse {
    shim_bytes: u64,
    bytes: u64,
}

impl Excuse {
    /// Takes each sample of the shim's size, and gives the part that is not the job's.
    pub fn update(&mut self, shim_bytes: u64, has_worked: bool) -> u64 {
        let change = shim_bytes as i64 - std::mem::replace(&mut self.shim_bytes, shim_bytes) as i64;
        if has_worked || change < 0 {
            self.bytes = self.bytes.saturating_add_signed(change).min(EXCUSED_BYTES_MAX);
        }
        self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_the_shim_gains_while_it_works_is_excused_and_only_while_it_keeps_that() {
        let mut excuse = Excuse::default();
        let samples = [(10, false), (70, true), (80, false), (40, false), (10, false), (900, true)];
        let excused = samples.map(|(mib, has_worked)| excuse.update(mib << 20, has_worked) >> 20);
        assert_eq!(excused, [0, 60, 60, 20, 0, 256]);
    }
}
