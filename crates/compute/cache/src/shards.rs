//! The shards' locks. A miss takes one of them, and the *barrier* takes them all.
//!
//! Every shard refers to the same address spaces, which only the barrier can change. So a layout, a pin or a fork
//! holds still under any one lock, and reading it writes to no shared cache line.

use std::cell::Cell;
use std::sync::Arc;

use sk_protocol::page::SpaceId;

use crate::budget::Budget;
use crate::host::{Host, SpinLock};
use crate::shard::{Part, Shard};
use crate::space::{AddressSpace, Spaces};
use crate::table::{Counts, Ledger, Page, SHARED_SPACE, STRIPE};

pub struct Shards {
    slots: Box<[Slot]>,
    budget: Arc<Budget>,
    host: Arc<dyn Host>,
}

/// Aligned so that those who spin on one lock do not take a cache line from another's holder.
#[repr(align(128))]
struct Slot(SpinLock<(Shard, Option<Arc<Spaces>>)>);

/// One locked shard. The budget hears of its changes when it is unlocked.
pub struct Locked<'a> {
    pub spaces: &'a Spaces,
    pub shard: &'a mut Shard,
    budget: &'a Budget,
    reserved: &'a Cell<u64>,
}

/// All shards, locked.
pub struct Barrier<'a> {
    pub spaces: &'a mut Spaces,
    pub shards: Vec<&'a mut Shard>,
}

impl Locked<'_> {
    /// Takes room for pages that the shard's ledger is about to count, if that leaves `spare` more.
    pub fn take_room(&self, pages: u64, spare: u64) -> bool {
        let is_taken = self.budget.reserve(pages, spare);
        self.reserved.set(self.reserved.get() + if is_taken { pages } else { 0 });
        is_taken
    }
}

fn index_of(page: Page, count: usize) -> usize {
    (page / STRIPE) as usize % count
}

impl Shards {
    pub fn new(count: usize, budget: Arc<Budget>, host: Arc<dyn Host>) -> Self {
        let spaces = Arc::new(Spaces::new());
        let slot = |_| Slot(SpinLock::new((Shard::default(), Some(spaces.clone()))));
        Self { slots: (0..count).map(slot).collect(), budget, host }
    }

    /// Locks the shard that has `page`.
    pub fn with<T>(&self, page: Page, work: impl FnOnce(&mut Locked) -> T) -> T {
        let mut guard = self.slots[index_of(page, self.slots.len())].0.lock(&*self.host);
        let (shard, spaces) = &mut *guard;
        let (before, reserved) = (shard.ledger.counts(), Cell::new(0));
        let spaces = spaces.as_deref().expect("only the barrier takes them");
        let result = work(&mut Locked { spaces, shard, budget: &self.budget, reserved: &reserved });
        self.budget.publish(before, shard.ledger.counts(), reserved.get());
        result
    }

    /// As [`Self::with`], for work that changes nothing.
    pub fn peek<T>(&self, page: Page, look: impl FnOnce(&Spaces, &Shard) -> T) -> T {
        let (shard, spaces) = &*self.slots[index_of(page, self.slots.len())].0.lock(&*self.host);
        look(spaces.as_deref().expect("only the barrier takes them"), shard)
    }

    /// Locks one shard after another.
    pub fn for_each(&self, mut work: impl FnMut(&mut Locked)) {
        (0..self.slots.len() as u64).for_each(|index| self.with(index * STRIPE, &mut work));
    }

    pub fn with_space<T>(&self, id: SpaceId, look: impl FnOnce(&AddressSpace) -> T) -> Option<T> {
        self.with(id.0.wrapping_mul(STRIPE), |locked| locked.spaces.get(&id).map(look))
    }

    pub fn with_all<T>(&self, work: impl FnOnce(&mut Barrier) -> T) -> T {
        let mut guards: Vec<_> = self.slots.iter().map(|slot| slot.0.lock(&*self.host)).collect();
        let before: Counts = guards.iter().map(|guard| guard.0.ledger.counts()).sum();
        let mut shared = guards.iter_mut().fold(None, |_, guard| guard.1.take()).expect("there is a shard");
        let spaces = Arc::get_mut(&mut shared).expect("only shards refer to them");
        let result =
            work(&mut Barrier { spaces, shards: guards.iter_mut().map(|guard| &mut guard.0).collect() });
        self.budget.spaces.set(shared.len() as u64 - u64::from(shared.contains_key(&SHARED_SPACE)));
        // As one change, or pages that moved between shards would be counted twice for a moment.
        self.budget.publish(before, guards.iter().map(|guard| guard.0.ledger.counts()).sum(), 0);
        guards.iter_mut().for_each(|guard| guard.1 = Some(shared.clone()));
        drop(shared);
        result
    }
}

impl<'a> Barrier<'a> {
    pub fn part_at(&mut self, space: SpaceId, page: Page) -> (&mut Part, &mut Ledger) {
        let index = index_of(page, self.shards.len());
        self.shards[index].part(space)
    }

    pub fn parts(&mut self, space: SpaceId) -> impl Iterator<Item = (&mut Part, &mut Ledger)> + use<'_, 'a> {
        self.shards.iter_mut().map(move |shard| shard.part(space))
    }
}
