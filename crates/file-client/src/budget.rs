//! How the configured bound on cached file data is shared out.

use sk_fuse::PageCacheLimits;
use sk_protocol::size::{ByteSize, KIB, MIB};

/// Below this, one write buffer and one read would not fit their shares.
const BOUND_MIN: u64 = 32 * MIB;

/// The parts add up to 29/32. The rest is for pages that the kernel has made but not yet asked us to fill.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    pub page_cache: PageCacheLimits,
    pub write_buffer_bytes: u64,
    /// Changes to delegated files that programs no longer wait for.
    pub unsaved_bytes: u64,
    pub reads_in_flight_bytes: u64,
    /// Scratch pages that the kernel has not shown us yet.
    pub kernel_dirty_bytes: u64,
    pub read_ahead_bytes: u64,
}

impl Budget {
    pub fn within(bound: ByteSize) -> Self {
        let share = bound.0.max(BOUND_MIN) / 32;
        Self {
            page_cache: PageCacheLimits { target_bytes: 15 * share, limit_bytes: 17 * share },
            write_buffer_bytes: 5 * share,
            unsaved_bytes: 2 * share,
            reads_in_flight_bytes: 2 * share,
            kernel_dirty_bytes: 3 * share,
            read_ahead_bytes: (share / 2).clamp(512 * KIB, 16 * MIB),
        }
    }
}
