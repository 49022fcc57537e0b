//! Memory for single pages that goes back to the kernel when they are freed, as the heap's would not.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut};

use parking_lot::Mutex;
use sk_protocol::page::PAGE_BYTES;
use sk_sys::buffer::PageBuffer;

const SLAB_PAGES: usize = u64::BITS as usize;
/// A stream frees slabs as fast as it fills them, and a new one costs a fault for each page.
const SPARE_SLABS_MAX: usize = 16;

#[derive(Clone, Copy)]
pub struct Slot {
    slab: u64,
    page: usize,
}

struct Slab {
    memory: PageBuffer,
    used_bits: u64,
}

static SPARE: Mutex<Vec<PageBuffer>> = Mutex::new(Vec::new());

#[derive(Default)]
pub struct Slabs {
    slabs: BTreeMap<u64, Slab>,
    with_room: BTreeSet<u64>,
}

impl Slabs {
    /// From the newest slab that has room, so that old ones can empty. The page's contents are arbitrary.
    pub fn allocate(&mut self) -> Slot {
        let unused = || self.slabs.last_key_value().map_or(0, |(number, _)| number + 1);
        let number = self.with_room.pop_last().unwrap_or_else(unused);
        let memory = || SPARE.lock().pop().unwrap_or_else(|| PageBuffer::new(SLAB_PAGES * PAGE_BYTES));
        let slab = self.slabs.entry(number).or_insert_with(|| Slab { memory: memory(), used_bits: 0 });
        let page = slab.used_bits.trailing_ones() as usize;
        slab.used_bits |= 1 << page;
        if slab.used_bits != u64::MAX {
            self.with_room.insert(number);
        }
        Slot { slab: number, page }
    }

    pub fn free(&mut self, slot: Slot) {
        let slab = self.slab_mut(slot);
        slab.used_bits &= !(1 << slot.page);
        if slab.used_bits == 0 {
            let (empty, mut spare) = (self.slabs.remove(&slot.slab), SPARE.lock());
            if spare.len() < SPARE_SLABS_MAX {
                spare.extend(empty.map(|slab| slab.memory));
            }
            self.with_room.remove(&slot.slab);
        } else {
            self.with_room.insert(slot.slab);
        }
    }

    fn slab_mut(&mut self, slot: Slot) -> &mut Slab {
        self.slabs.get_mut(&slot.slab).expect("the slot is allocated")
    }
}

impl Index<Slot> for Slabs {
    type Output = [u8];

    fn index(&self, slot: Slot) -> &[u8] {
        &self.slabs[&slot.slab].memory[slot.page * PAGE_BYTES..][..PAGE_BYTES]
    }
}

impl IndexMut<Slot> for Slabs {
    fn index_mut(&mut self, slot: Slot) -> &mut [u8] {
        &mut self.slab_mut(slot).memory[slot.page * PAGE_BYTES..][..PAGE_BYTES]
    }
}
