//! Notes when sampled victims return. This is all that a fill does for the learner, and it takes no lock.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use sk_protocol::page::SpaceId;

use crate::table::{Page, Tick};

pub const SLOTS: usize = 4096;
/// A slot has a tag for its page, then two bits for the [`Return`], and then the low 32 bits of its time.
const KIND_SHIFT: u32 = 32;
const TAG_SHIFT: u32 = 34;

/// How a page came back.
#[derive(Clone, Copy)]
pub enum Return {
    Missed = 1,
    Prefetched = 2,
    InWholeRegion = 3,
}

/// Each page has one slot, chosen by a hash. A job that never evicts has none.
#[derive(Default)]
pub struct Outcomes(OnceLock<Box<[AtomicU64]>>);

/// A page's slot, and what that holds until the page returns.
fn locate(space: SpaceId, page: Page) -> (usize, u64) {
    let hash = (page ^ space.0.rotate_left(36)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((hash >> (64 - SLOTS.ilog2())) as usize, hash << SLOTS.ilog2() >> TAG_SHIFT << TAG_SHIFT)
}

impl Outcomes {
    /// Call it for every page that is filled.
    pub fn returned(&self, space: SpaceId, page: Page, now: Tick, how: Return) {
        let (index, pending) = locate(space, page);
        if let Some(slot) =
            self.0.get().map(|slots| &slots[index]).filter(|slot| slot.load(Relaxed) == pending)
        {
            let outcome = pending | (how as u64) << KIND_SHIFT | u64::from(now.0 as u32);
            let _ = slot.compare_exchange(pending, outcome, Relaxed, Relaxed);
        }
    }

    /// Starts to wait for a page, in place of the one that had its slot.
    pub(super) fn expect(&self, space: SpaceId, page: Page) -> usize {
        let (index, pending) = locate(space, page);
        self.0.get_or_init(|| (0..SLOTS).map(|_| AtomicU64::new(0)).collect())[index].store(pending, Relaxed);
        index
    }

    /// If the slot's page has returned: after how many fills, and what that cost, in misses.
    pub(super) fn of(&self, index: usize, left: Tick) -> Option<(u64, f32)> {
        let outcome = self.0.get()?[index].load(Relaxed);
        let cost = [None, Some(1.0), Some(0.3), Some(0.12)][(outcome >> KIND_SHIFT) as usize % 4]?;
        Some(((outcome as u32).wrapping_sub(left.0 as u32).into(), cost))
    }
}
