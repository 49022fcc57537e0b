//! Installs whole regions as huge pages.
//!
//! From outside a process the kernel installs only 4 KiB pages, at twice the cost of fetching them. So a region
//! is first copied to a huge page in the agent's staging area, and the agent then moves that page into place.
//! A prefetched region waits there, *parked*, and the fault that lands it tells us how far its stream has come.

use std::io;
use std::ops::Range;

use sk_protocol::page::REGION_BYTES;
use sk_sys::agent::{Syscall, checked};
use sk_sys::userfaultfd::{MOVE, MOVE_WITHOUT_WAKING};
use zerocopy::IntoBytes;

use crate::process::Inside;
use crate::state::Operation;
use crate::table::{Page, Tick, addresses_of, pages_of};

/// The last 2 MiB of the staging area are for evictions.
const SLOTS: u8 = 31;
/// A space gives up on huge pages when its failures outnumber its successes by this many.
const MOST_FAILURES: u32 = 16;

#[derive(Clone, Copy, Debug)]
pub struct Slot(u8);

pub struct Staging {
    free: Vec<Slot>,
    pub parked: Vec<Parked>,
    failures: u32,
}

/// A busy region whose contents are in a slot.
pub struct Parked {
    pub operation: Operation,
    pub slot: Slot,
    pub since: Tick,
}

impl Staging {
    pub fn new() -> Self {
        Self { free: (0..SLOTS).map(Slot).collect(), parked: Vec::new(), failures: 0 }
    }

    /// Prefetches leave some slots for faults.
    pub fn take_slot(&mut self, prefetching: bool) -> Option<Slot> {
        let spared = if prefetching { 8 } else { 0 };
        if self.failures < MOST_FAILURES && self.free.len() > spared { self.free.pop() } else { None }
    }

    pub fn give_back(&mut self, slot: Slot, worked: bool) {
        self.free.push(slot);
        self.failures = if worked { self.failures.saturating_sub(1) } else { self.failures + 1 };
    }

    pub fn unpark(&mut self, is_wanted: impl Fn(&Parked) -> bool) -> Option<Parked> {
        self.parked.iter().position(is_wanted).map(|index| self.parked.remove(index))
    }
}

/// Asks the kernel for huge pages in the slots.
pub fn prepare(inside: &Inside) -> io::Result<u64> {
    let arguments =
        [inside.agent.staging().start, u64::from(SLOTS) * REGION_BYTES as u64, libc::MADV_HUGEPAGE as u64];
    checked(inside.agent.run(&[Syscall::new(libc::SYS_madvise, &arguments)], &[])?[0])
}

impl Slot {
    fn addresses(self, inside: &Inside) -> Range<u64> {
        let start = inside.agent.staging().start + u64::from(self.0) * REGION_BYTES as u64;
        start..start + REGION_BYTES as u64
    }

    /// Fills the slot with `contents`, or with zeros. Says whether it is now a huge page; if not, it is empty.
    pub fn fill(self, inside: &Inside, contents: Option<&[u8]>) -> bool {
        let addresses = self.addresses(inside);
        let is_huge = *inside.staging_prepared.get_or_init(|| prepare(inside).is_ok())
            && inside.memory.write(addresses.start, contents.unwrap_or(&[0])).is_ok()
            && inside.pagemap.is_huge(addresses.clone());
        if !is_huge {
            let _ = inside.drop_pages(&[addresses]);
        }
        is_huge
    }

    /// Moves the slot to `region`, which must have no pages, and leaves it empty. Wakes nobody.
    pub fn land(self, inside: &Inside, region: &Range<Page>) -> io::Result<Landing> {
        let (agent, from, to) = (&inside.agent, self.addresses(inside), addresses_of(region));
        let calls = [
            // This frees the empty page table that a fault leaves, which would split the huge page.
            Syscall::new(libc::SYS_madvise, &[to.start, REGION_BYTES as u64, libc::MADV_DONTNEED as u64]),
            Syscall::new(libc::SYS_ioctl, &[agent.uffd_number() as u64, MOVE, agent.data_address()]),
        ];
        let argument = [to.start, from.start, REGION_BYTES as u64, MOVE_WITHOUT_WAKING, 0];
        if inside.run_here(&calls, argument.as_bytes())?[1] == 0 {
            return Ok(Landing { huge: inside.pagemap.is_huge(to), missing: Vec::new() });
        }
        inside.drop_pages(&[from])?;
        let landed: Vec<_> = inside.pagemap.populated(to)?.iter().map(pages_of).collect();
        Ok(Landing {
            huge: false,
            missing: region.clone().filter(|page| !landed.iter().any(|run| run.contains(page))).collect(),
        })
    }
}

pub struct Landing {
    pub huge: bool,
    /// The pages that did not go in.
    pub missing: Vec<Page>,
}
