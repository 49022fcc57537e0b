//! How much of a job's cache its shared memory may take.

use sk_protocol::size::{KIB, MIB};

const BUFFER_BYTES: (u64, u64) = (512 * KIB, 16 * MIB);
const BATCH_BYTES: (u64, u64) = (256 * KIB, 2 * MIB);
/// With less, a page could be dropped again before the thread that asked for it has used it.
const KERNEL_BYTES_MIN: u64 = 2 * MIB;

#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// For the kernel's cache.
    pub kernel_bytes: u64,
    /// For pages that memory nodes don't hold yet.
    pub buffer_bytes: u64,
}

impl Budget {
    /// Shared memory takes what the rest of the job leaves, and at least half. It keeps an eighth free for
    /// the rest to grow into, and so gives way step by step.
    pub fn new(cache_bytes: u64, used_by_others: u64) -> Self {
        let share = cache_bytes.saturating_sub(used_by_others + cache_bytes / 8).max(cache_bytes / 2);
        let buffer_bytes = (cache_bytes / 16).clamp(BUFFER_BYTES.0, BUFFER_BYTES.1);
        Self { kernel_bytes: share.saturating_sub(buffer_bytes).max(KERNEL_BYTES_MIN), buffer_bytes }
    }

    pub fn batch_bytes(&self) -> u64 {
        (self.kernel_bytes / 16).clamp(BATCH_BYTES.0, BATCH_BYTES.1)
    }

    /// Eviction runs ahead of need.
    pub fn eviction_start_bytes(&self) -> u64 {
        self.kernel_bytes - 2 * self.batch_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shared_memory_gives_way_to_private_memory_down_to_half() {
        let share = |others| Budget::new(128 * MIB, others).kernel_bytes + 8 * MIB;
        assert_eq!([share(0), share(32 * MIB), share(120 * MIB)], [112 * MIB, 80 * MIB, 64 * MIB]);
    }
}
