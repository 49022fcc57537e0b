//! An address space that the pager has adopted.

mod adopt;
mod attachments;
mod backing;
mod calls;
mod files;
mod heap;
mod layout;
mod limits;
mod orphaned;
mod saved;
mod shared;
mod stack;
mod unpaged;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use sk_pager::{Change, Inheritance, Pin, Space};
use sk_sys::agent::{Agent, Area, Syscall};

pub use self::adopt::{ForkedSpace, MOST_ARGUMENT_BYTES};
use self::attachments::Attachments;
pub use self::backing::{count_if_shared, is_ordinary, must_be_paged};
pub use self::calls::{Effect, Plan};
pub use self::files::file_parts;
use self::heap::Heap;
use self::layout::{Layout, Traits};
pub use self::limits::{Lifted, soft_limit};
pub use self::orphaned::OrphanedSpace;
pub use self::stack::allow_growing_stacks;
use self::unpaged::Unpaged;
pub use self::unpaged::{SETTLING, WORTH_PAGING};
use crate::procfs::{self, Mapping};
use crate::sizes::Meter;

/// An adoption, or the paging of a file's mapping, cannot be undone halfway. So it waits until a process may have this
/// many more mappings.
pub const MAPPINGS_NEEDED: usize = 8;

pub struct Paged {
    /// The pager's side of it.
    space: Space,
    agent: Agent,
    meter: Arc<Meter>,
    /// The page that keeps the userfaultfd open.
    anchor: Range<u64>,
    layout: Layout,
    attachments: Attachments,
    heap: Heap,
    /// One for each locked range of the layout.
    locks: Vec<Pin>,
    /// The same for locked mappings of shared memory, each with its addresses.
    shared_locks: Vec<(Range<u64>, sk_pager::SharedLock)>,
    /// It has called `mlockall` with `MCL_FUTURE`. The kernel is not told, since it would lock the agent's mappings too.
    locks_future: bool,
    /// Keeps the command line and the environment cached, or `/proc` would show them as empty.
    _arguments: [Pin; 2],
    unpaged: Box<Unpaged>,
}

impl Paged {
    pub fn space(&self) -> &Space {
        &self.space
    }

    pub fn agent(&self) -> &Agent {
        &self.agent
    }

    pub fn meter(&self) -> &Arc<Meter> {
        &self.meter
    }

    /// Whether `range` is all paged already.
    pub fn covers(&self, range: &Range<u64>) -> bool {
        self.layout.covers(range)
    }

    /// Lets go of a space whose threads are all exiting, so that the last of them takes it down.
    ///
    /// If the agent did, the parent could hear of the exit while the program's file was still busy, and
    /// before its stores to mapped files had been written back.
    pub fn retire(self) {
        self.meter.finish(self.agent.pid());
        self.space.close();
        self.agent.kill_and_wait();
    }

    /// What we have mapped in the space, and the program knows nothing of.
    pub fn own_ranges(&self) -> Vec<Range<u64>> {
        [self.agent.mapped(), self.anchor.clone()]
            .into_iter()
            .chain(self.attachments.placeholders())
            .collect()
    }

    /// Whether the page is anonymous and has no contents yet. No thread may be running.
    pub fn is_untouched(&self, page: u64) -> bool {
        self.layout.at(page).is_some_and(|traits| traits.file.is_none()) && !self.space.has_contents(page)
    }

    /// As `MADV_DONTNEED` on the paged parts of `range`. No thread may be running.
    pub fn discard(&self, range: &Range<u64>) -> io::Result<()> {
        for part in self.space.paged_within(range) {
            let mut change = self.change(&part);
            if self
                .call(libc::SYS_madvise, &[part.start, part.end - part.start, libc::MADV_DONTNEED as u64])?
                == 0
            {
                change.discarded(part);
            }
        }
        Ok(())
    }

    fn area(&self) -> Area {
        self.agent.area()
    }

    fn mappings_within(&self, range: &Range<u64>) -> io::Result<Vec<Mapping>> {
        procfs::mappings_within(self.agent.pid(), range)
    }

    fn mapping_at(&self, address: u64) -> io::Result<Option<Mapping>> {
        procfs::mapping_at(self.agent.pid(), address)
    }

    /// Keeps the pager's fills and evictions out of `range` until the result is dropped.
    fn change(&self, range: &Range<u64>) -> Change {
        self.space.change(std::slice::from_ref(range))
    }

    /// Has the agent make one call, and returns its raw result.
    fn call(&self, number: i64, arguments: &[u64]) -> io::Result<i64> {
        Ok(self.agent.run(&[Syscall::new(number, arguments)], &[])?[0])
    }

    /// Maps fresh anonymous memory at `range`, and says whether the kernel agreed.
    fn map_at(&self, range: &Range<u64>, protection: i32, placement: i32) -> io::Result<bool> {
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE | placement;
        let arguments = [range.start, range.end - range.start, protection as u64, flags as u64, u64::MAX];
        Ok(self.call(libc::SYS_mmap, &arguments)? as u64 == range.start)
    }

    /// Says whether the kernel agreed.
    fn unmap(&self, range: &Range<u64>) -> io::Result<bool> {
        Ok(self.call(libc::SYS_munmap, &[range.start, range.end - range.start])? == 0)
    }

    fn unmap_all(&self, ranges: &[Range<u64>]) -> io::Result<()> {
        ranges.iter().try_for_each(|range| self.unmap(range).map(drop))
    }

    /// Records new paged memory, here and in the pager.
    fn add(&mut self, change: &mut Change, range: Range<u64>, traits: Traits) -> io::Result<()> {
        change.mapped(range.clone(), traits.origin_at(range.start))?;
        if traits.inheritance() != Inheritance::Copy {
            change.set_inheritance(range.clone(), traits.inheritance());
        }
        self.layout.insert(range, traits);
        Ok(())
    }

    /// Records that whatever was paged in `range` is gone.
    fn remove(&mut self, change: &mut Change, range: Range<u64>) {
        if self.layout.touches(&range) {
            change.unmapped(range.clone());
            self.layout.remove(range);
        }
    }

    fn pin_locked_ranges(&mut self) {
        self.locks = self.layout.locked().map(|range| self.space.pin(range)).collect();
    }
}
