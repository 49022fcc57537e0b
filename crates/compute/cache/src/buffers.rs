//! Pools of buffers for batches of pages.
//!
//! Buffers hold job memory, so they come out of the cache. They are made while there is room for them, and freed
//! when they go unused. The pool for evictions has always paid for at least one batch, so that there is always a way forward.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use parking_lot::Mutex;

use crate::budget::Budget;
use crate::table::{PAGE, Tick};

/// Zeroed memory whose length is a whole number of pages.
pub type Bytes = Box<dyn DerefMut<Target = [u8]> + Send + Sync>;

/// Whether a pool can always lend one buffer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Guarantee {
    None,
    Prepaid,
    /// It is paid for afterwards, by what the borrower then frees.
    Overdraft,
}

pub(crate) struct Pool {
    budget: Arc<Budget>,
    allocate: fn(usize) -> Bytes,
    guarantee: Guarantee,
    stock: Mutex<Stock>,
}

#[derive(Default)]
struct Stock {
    /// The most recently used is last.
    idle: Vec<(Bytes, Tick)>,
    /// In pages: those that are lent, all that exist, and what the budget has been charged.
    lent: u64,
    existing: u64,
    charged: u64,
}

/// Goes back to its pool when it is dropped.
pub(crate) struct Buffer {
    bytes: Option<Bytes>,
    pool: Arc<Pool>,
}

fn pages_in(bytes: &Bytes) -> u64 {
    bytes.len() as u64 / PAGE
}

impl Pool {
    pub fn new(budget: Arc<Budget>, allocate: fn(usize) -> Bytes, guarantee: Guarantee) -> Arc<Self> {
        let pool = Self { budget, allocate, guarantee, stock: Mutex::default() };
        pool.settle(&mut pool.stock.lock(), 0, 0);
        Arc::new(pool)
    }

    /// A buffer of at least `pages`, unless making one would leave less than `spare` room.
    pub fn take(self: &Arc<Self>, pages: u64, spare: u64) -> Option<Buffer> {
        let geometry = self.budget.geometry();
        let small = geometry.scattered_batch();
        let size = if pages <= small { small } else { pages.max(geometry.batch) };
        let mut stock = self.stock.lock();
        let exact = stock.idle.iter().rposition(|(bytes, _)| pages_in(bytes) == size);
        let reused = match exact {
            None if self.make_room(&mut stock, size, spare) => None,
            None => Some(stock.idle.iter().rposition(|(bytes, _)| pages_in(bytes) >= pages)?),
            exact => exact,
        };
        let reused = reused.map(|index| stock.idle.remove(index).0);
        stock.lent += reused.as_ref().map_or(size, pages_in);
        drop(stock);
        let bytes = reused.unwrap_or_else(|| (self.allocate)((size * PAGE) as usize));
        Some(Buffer { bytes: Some(bytes), pool: self.clone() })
    }

    /// Frees the buffers that have been idle since `then`, but for those that are paid for anyway. A new one's page faults
    /// cost as much as filling it does.
    pub fn trim(&self, then: Tick) {
        self.free(then, self.prepaid_pages());
    }

    pub fn free_idle(&self) {
        self.free(Tick(u64::MAX), 0);
    }

    fn free(&self, idle_since: Tick, kept_pages: u64) {
        let mut stock = self.stock.lock();
        let mut existing = stock.existing;
        let may_go = |(bytes, used): &mut (Bytes, Tick)| {
            let goes = used.0 <= idle_since.0 && existing > kept_pages;
            existing -= if goes { pages_in(bytes) } else { 0 };
            goes
        };
        let freed: Vec<_> = stock.idle.extract_if(.., may_go).collect();
        self.settle(&mut stock, existing, 0);
        drop(stock);
        drop(freed);
    }

    fn prepaid_pages(&self) -> u64 {
        if self.guarantee == Guarantee::Prepaid { self.budget.geometry().prepaid_pages() } else { 0 }
    }

    /// Charges for a new buffer.
    fn make_room(&self, stock: &mut Stock, pages: u64, spare: u64) -> bool {
        if stock.lent > 0 && stock.lent + pages > self.budget.geometry().buffer_pages() {
            return false;
        }
        let unpaid = (stock.existing + pages).saturating_sub(stock.charged);
        if unpaid == 0 || self.budget.reserve(unpaid, spare) {
            self.settle(stock, stock.existing + pages, unpaid);
            return true;
        }
        let is_owed = self.guarantee != Guarantee::None
            && stock.lent == 0
            && stock.idle.iter().all(|(bytes, _)| pages_in(bytes) < pages);
        if is_owed {
            stock.idle.clear();
            self.settle(stock, pages, 0);
        }
        is_owed
    }

    fn settle(&self, stock: &mut Stock, existing: u64, reserved: u64) {
        let charged = existing.max(self.prepaid_pages());
        self.budget.replace_buffers((stock.existing, existing), (stock.charged + reserved, charged));
        (stock.existing, stock.charged) = (existing, charged);
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.bytes.as_ref().expect("only dropping takes it")
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.bytes.as_mut().expect("only dropping takes it")
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let Some(bytes) = self.bytes.take() else { return };
        let mut stock = self.pool.stock.lock();
        stock.lent -= pages_in(&bytes);
        stock.idle.push((bytes, self.pool.budget.now()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_cache_with_no_room_left_still_has_many_write_backs_in_flight() {
        let budget = Arc::new(Budget::new((8 << 30) / PAGE, u64::MAX));
        let pool = Pool::new(budget.clone(), |bytes| Box::new(vec![0; bytes]), Guarantee::Prepaid);
        assert!(budget.reserve(budget.room() as u64, 0));
        let geometry = budget.geometry();
        let lent: Vec<_> = std::iter::from_fn(|| pool.take(geometry.batch, 0)).collect();
        assert_eq!((lent.len() as u64 * geometry.batch, budget.room()), (geometry.buffer_pages(), 0));
    }
}
