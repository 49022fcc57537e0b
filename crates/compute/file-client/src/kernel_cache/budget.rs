//! How the configured bound on cached file data is shared out.

use sk_fuse::PageCacheLimits;
use sk_protocol::size::{ByteSize, KIB, MIB};

/// Below this, one write buffer and one read would not fit their shares.
const BOUND_MIN: u64 = 48 * MIB;
const SHARES: u64 = 29;
/// Moving any amount of file data costs the monitor up to this much in stacks, requests and heap that it cannot return.
const OVERHEAD_MIN: u64 = 16 * MIB;

/// The parts add up to 29/32 at most. The rest is for overhead, and pages that the kernel has made but not yet asked us to fill.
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
    /// Small files that were fetched ahead. They come out of the rest.
    pub prefetched_bytes: u64,
}

impl Budget {
    pub fn within(bound: ByteSize) -> Self {
        let bound = bound.0.max(BOUND_MIN);
        let share = (bound / 32).min((bound - OVERHEAD_MIN) / SHARES);
        Self {
            page_cache: PageCacheLimits { target_bytes: 15 * share, limit_bytes: 17 * share },
            write_buffer_bytes: 5 * share,
            unsaved_bytes: 2 * share,
            reads_in_flight_bytes: 2 * share,
            kernel_dirty_bytes: 3 * share,
            read_ahead_bytes: (share / 2).clamp(512 * KIB, 16 * MIB),
            prefetched_bytes: share.max(4 * MIB),
        }
    }
}
