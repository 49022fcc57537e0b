//! Which pages of the spill file are in use.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;

const EXTENT_SLOTS: u64 = u64::BITS as u64;

/// Every page takes one whole slot, so the file needs no compaction and its room is known exactly.
#[derive(Clone, Default)]
pub struct Slots(Arc<Mutex<Extents>>);

#[derive(Default)]
struct Extents {
    /// A bit for each free slot, and a word for each extent.
    free: Vec<u64>,
    empty: BTreeSet<usize>,
    partial: BTreeSet<usize>,
    /// The extent that is being filled.
    open: usize,
    used: u64,
    limit: u64,
}

/// Freed with its last handle, so a read that is under way never meets another page there.
#[derive(Clone)]
pub struct Slot(Arc<Lease>);

struct Lease {
    number: u64,
    slots: Slots,
}

impl Slots {
    /// Slots that are in use beyond it stay so.
    pub fn set_limit(&self, slots: u64) {
        self.0.lock().limit = slots;
    }

    pub fn limit(&self) -> u64 {
        self.0.lock().limit
    }

    pub fn used(&self) -> u64 {
        self.0.lock().used
    }

    pub fn free(&self) -> u64 {
        let extents = self.0.lock();
        extents.limit.saturating_sub(extents.used)
    }

    /// Gives as many as there are, and adjacent ones if it can.
    pub fn take(&self, count: usize) -> Vec<Slot> {
        let mut extents = self.0.lock();
        let numbers = std::iter::from_fn(|| extents.take()).take(count);
        numbers.map(|number| Slot(Arc::new(Lease { number, slots: self.clone() }))).collect()
    }

    /// Returns whether slots had been used and none is now, so that the file may be emptied before any is taken.
    pub fn reset_if_unused(&self) -> bool {
        let mut extents = self.0.lock();
        let is_unused = extents.used == 0 && !extents.free.is_empty();
        if is_unused {
            *extents = Extents { limit: extents.limit, ..Extents::default() };
        }
        is_unused
    }
}

impl Extents {
    fn take(&mut self) -> Option<u64> {
        if self.used >= self.limit {
            return None;
        }
        if self.free.get(self.open).is_none_or(|&bits| bits == 0) {
            // Scattered slots take a write each, so they come last.
            self.open =
                self.empty.first().copied().or_else(|| self.grow()).or(self.partial.first().copied())?;
        }
        let bits = self.free[self.open];
        self.set(self.open, bits & (bits - 1));
        self.used += 1;
        Some(self.open as u64 * EXTENT_SLOTS + u64::from(bits.trailing_zeros()))
    }

    fn grow(&mut self) -> Option<usize> {
        (self.free.len() as u64 * EXTENT_SLOTS < self.limit).then(|| {
            self.free.push(u64::MAX);
            self.free.len() - 1
        })
    }

    fn set(&mut self, extent: usize, bits: u64) {
        let is_partial = |bits| bits != 0 && bits != u64::MAX;
        if !is_partial(std::mem::replace(&mut self.free[extent], bits)) || !is_partial(bits) {
            self.empty.remove(&extent);
            self.partial.remove(&extent);
            match bits {
                0 => false,
                u64::MAX => self.empty.insert(extent),
                _ => self.partial.insert(extent),
            };
        }
    }
}

impl Slot {
    pub fn number(&self) -> u64 {
        self.0.number
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let mut extents = self.slots.0.lock();
        let extent = (self.number / EXTENT_SLOTS) as usize;
        let bits = extents.free[extent] | 1 << (self.number % EXTENT_SLOTS);
        extents.set(extent, bits);
        extents.used -= 1;
    }
}
