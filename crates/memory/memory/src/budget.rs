//! How a node divides its capacity, so that frames, tables and buffers together stay within it.

use sk_protocol::memory::MAX_PAGES;
use sk_protocol::page::{PAGE_BYTES, REGION_PAGES};
use sk_protocol::size::{GIB, MIB};

const PAGE: u64 = PAGE_BYTES as u64;
/// A page's entries in its table and its list of versions, and the handle of its frame or slot, in a full region.
const RECORD_BYTES: u64 = 107;
/// What the handle takes, of that.
pub const HANDLE_BYTES: u64 = 48;
/// About what the records of a region with a single page take.
pub const REGION_BYTES: u64 = 800;
/// The program itself, its threads and its links.
const IDLE_BYTES: u64 = 10 * MIB;
const MESSAGE_BYTES: u64 = MAX_PAGES as u64 * PAGE;
/// For the largest read of cold pages, and the moves that go on beside it.
const READS_BYTES: u64 = MESSAGE_BYTES + MIB;
/// Room for the largest read and the largest write at once, and for moves to make more.
const FRAMES_BYTES_MIN: u64 = 16 * MIB;

/// The first five are amounts of frames and records together, from the highest down.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// Reads of cold pages, and moves, may go up to here. So both go on however full the node is.
    pub frames_bytes: u64,
    pub writes_bytes: u64,
    /// With no room on disk, repair stops short of writes, for which a job is waiting.
    pub repair_bytes: u64,
    /// Beyond this, pages are compressed or spilled...
    pub short_bytes: u64,
    /// ...until no more than this is in use.
    pub target_bytes: u64,
    /// The frames that are left for pages when the disk is full too.
    pub promised_bytes: u64,
    /// The most pages in one pull, whose answer passes through the heap.
    pub pull_pages: usize,
    /// Larger blocks of the heap go back to the kernel when they are freed. Each census and plan lists all regions, and
    /// the allocator would otherwise keep several times the size of those lists.
    pub largest_kept_block_bytes: i32,
}

impl Budget {
    /// Takes at least [`Self::CAPACITY_BYTES_MIN`], and at most [`Self::spill_bytes_max`].
    pub fn new(capacity_bytes: u64, spill_bytes: u64) -> Self {
        let frames_bytes = capacity_bytes - buffers_bytes(capacity_bytes);
        let frames_bytes = frames_bytes / (2 * MIB) * (2 * MIB);
        let margin = frames_bytes / 64 / PAGE * PAGE;
        let step = (margin / 2).max(2 * MIB);
        let writes_bytes = frames_bytes - (margin / 4).max(READS_BYTES);
        let repair_bytes = writes_bytes - margin.max(MESSAGE_BYTES);
        Self {
            frames_bytes,
            writes_bytes,
            repair_bytes,
            short_bytes: writes_bytes - 3 * step,
            target_bytes: writes_bytes - 4 * step,
            promised_bytes: (repair_bytes - spill_bytes / PAGE * RECORD_BYTES) / (PAGE + RECORD_BYTES) * PAGE,
            pull_pages: ((capacity_bytes / 1024 / PAGE) as usize).clamp(16, REGION_PAGES),
            largest_kept_block_bytes: (capacity_bytes / 128).clamp(MIB / 2, 8 * MIB) as i32,
        }
    }

    /// The least capacity that has room for the program, its buffers and the fewest frames that it can work with.
    pub const CAPACITY_BYTES_MIN: u64 = 32 * MIB;

    /// The most that a node can keep on disk, and still have half its capacity, and the fewest, for frames.
    pub fn spill_bytes_max(capacity_bytes: u64) -> u64 {
        let spare_bytes = capacity_bytes.saturating_sub(buffers_bytes(capacity_bytes) + FRAMES_BYTES_MIN);
        (spare_bytes.min(capacity_bytes / 2) / RECORD_BYTES * PAGE).saturating_sub(capacity_bytes)
    }
}

fn buffers_bytes(capacity_bytes: u64) -> u64 {
    IDLE_BYTES + (capacity_bytes / 24).min(GIB / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whoever has sized jobs to a rack must not find that they no longer fit.
    #[test]
    fn a_node_promises_no_less_than_it_used_to() {
        for (capacity, spill, promised) in [(64, 448, 32), (128, 0, 102), (128, 384, 94), (256, 768, 201)] {
            assert!(Budget::new(capacity * MIB, spill * MIB).promised_bytes >= promised * MIB, "{capacity}M");
        }
    }

    #[test]
    fn the_smallest_nodes_stay_within_their_capacity_with_the_largest_disk() {
        for capacity_bytes in (Budget::CAPACITY_BYTES_MIN..128 * MIB).step_by(MIB as usize) {
            let budget = Budget::new(capacity_bytes, Budget::spill_bytes_max(capacity_bytes));
            assert!(budget.frames_bytes + IDLE_BYTES <= capacity_bytes && budget.promised_bytes >= 4 * MIB);
        }
    }
}
