//! Threads that load from shared objects, store and write to them, punch holes in them and pin them, all at once.

use std::collections::BTreeMap;
use std::ops::Range;

use sk_cache::shared::Object;
use sk_cache::table::PAGE;

use crate::checks;
use crate::contents::{TAG, Value};
use crate::page_cache::{Killed, PageCache, Place};
use crate::program::new_value;
use crate::tasks::{self, Shared, may_be_preempted, one_in, one_of, up_to_about, within};
use crate::world::World;

pub struct File {
    pub object: Object,
    pub pages: u64,
    /// Pages that are not here are zeros.
    latest: Shared<BTreeMap<u64, Value>>,
    /// The call that has the inode's lock: its pages, and which of their bits it changes.
    call: Shared<Option<(Range<u64>, Value)>>,
    is_punching: Shared<bool>,
    /// Where some thread last was, since races need threads that meet.
    recent: Shared<u64>,
}

pub struct Thread<'a> {
    pub world: &'a World,
    pub kernel: &'a PageCache,
}

impl File {
    pub fn new(kernel: &PageCache, pages: u64) -> Self {
        let (latest, call, is_punching, recent) = Default::default();
        Self { object: kernel.objects.create(), pages, latest, call, is_punching, recent }
    }

    /// The bits of a page that may be old or new just now.
    fn changing(&self, index: u64) -> Value {
        self.call.get().as_ref().filter(|(pages, _)| pages.contains(&index)).map_or(0, |(_, bits)| *bits)
    }

    fn some_range(&self, most: u64) -> Range<u64> {
        let recent = *self.recent.get();
        let first = if one_in(2) { recent.saturating_sub(within(0..8)) } else { within(0..self.pages) };
        *self.recent.get() = first;
        first..self.pages.min(first + up_to_about(most))
    }
}

impl Thread<'_> {
    pub fn act(&self, file: &File) -> Result<(), Killed> {
        let (limit, stores) = (self.world.scenario.limit, one_in(self.world.scenario.store_odds));
        match within(0..16) {
            0 | 1 => file.some_range(limit).try_for_each(|index| self.access(file, index, stores))?,
            2..6 => {
                (0..up_to_about(32)).try_for_each(|_| self.access(file, file.some_range(1).start, stores))?
            }
            6 | 7 => self.write(file, file.some_range(64), false)?,
            8 | 9 => self.write(file, file.some_range(1), true)?,
            10 if one_in(3) => self.punch(file, file.some_range(limit / 4))?,
            11 => self.kernel.write_back(file.object, file.some_range(limit), None)?,
            12 => self.kernel.reclaim(file.object, file.some_range(limit)),
            13 if self.world.scenario.has_transfers => self.transfer(file, file.some_range(1).start)?,
            14 if one_in(4) => {
                self.with_locks(|| self.kernel.write_back(file.object, 0..file.pages, None))?
            }
            15 if one_in(4) => self.with_locks(|| self.access(file, file.some_range(1).start, stores))?,
            _ => {}
        }
        tasks::note_progress();
        Ok(())
    }

    /// As `munmap` does, and a fault that has been retried.
    fn with_locks(&self, work: impl FnOnce() -> Result<(), Killed>) -> Result<(), Killed> {
        self.kernel.wait("an address space's lock", || self.world.kernel.get().lockers == 0)?;
        tasks::sleep(up_to_about(1024));
        self.world.kernel.get().lockers += 1;
        let outcome = work();
        self.world.kernel.get().lockers -= 1;
        outcome
    }

    pub fn access(&self, file: &File, index: u64, stores: bool) -> Result<(), Killed> {
        let reach = one_of(&[0, 4, 4, 32]);
        may_be_preempted();
        self.kernel
            .fault_in((file.object, index), index.saturating_sub(reach)..file.pages.min(index + reach + 1))?;
        self.touch(file, index, stores);
        if one_in(16) {
            checks::is_within_limit(self.world);
        }
        tasks::note_progress();
        Ok(())
    }

    /// The page is in the kernel's cache. No store races with a call for the same bytes, which even Linux leaves open.
    fn touch(&self, file: &File, index: u64, stores: bool) {
        let (mut pages, mut latest, changing) =
            (self.kernel.pages.get(), file.latest.get(), file.changing(index));
        let (page, latest) =
            (pages.get_mut(&(file.object, index)).unwrap(), latest.entry(index).or_default());
        let value = page.value.as_mut().expect("it is valid");
        assert_eq!(*value & !changing, *latest & !changing, "page {index} of {:?} is wrong", file.object);
        if stores && changing & !TAG == 0 {
            let new = new_value();
            (*value, *latest, page.is_dirty) = (*value & TAG | new, *latest & TAG | new, true);
        }
        // As a store to other bytes of the page would.
        page.is_dirty |= stores && *file.is_punching.get();
    }

    pub fn write(&self, file: &File, pages: Range<u64>, is_partial: bool) -> Result<(), Killed> {
        let (bits, tag) = (if is_partial { TAG } else { Value::MAX }, within(0..3) << TAG.trailing_zeros());
        let values: Vec<Value> = pages.clone().map(|_| if is_partial { tag } else { new_value() }).collect();
        self.call(file, &pages, bits, || {
            let whole = if is_partial { &[] } else { &values[..] };
            self.kernel.write((file.object, pages.start), whole, is_partial.then_some(tag))?;
            for (index, value) in pages.clone().zip(&values) {
                let mut latest = file.latest.get();
                let latest = latest.entry(index).or_default();
                *latest = *latest & !bits | value;
            }
            Ok(())
        })
    }

    fn punch(&self, file: &File, pages: Range<u64>) -> Result<(), Killed> {
        self.call(file, &pages, Value::MAX, || {
            *file.is_punching.get() = true;
            // The kernel cleans the range first.
            for place @ (object, index) in self.kernel.present(file.object, &pages) {
                self.kernel.wait_until_free(place)?;
                self.kernel.write_back(object, index..index + 1, None)?;
            }
            tasks::note("holes", format_args!("{:?} {pages:?}", file.object));
            let bytes = pages.start * PAGE..pages.end * PAGE;
            self.kernel.ask("a hole", |objects, asker| objects.punch(file.object, bytes, asker))?;
            self.kernel.truncate(file.object, &pages)?;
            *file.is_punching.get() = false;
            file.latest.get().retain(|index, _| !pages.contains(index));
            Ok(())
        })
    }

    /// Something stores to a page behind the page tables, as `process_vm_writev` does.
    fn transfer(&self, file: &File, index: u64) -> Result<(), Killed> {
        let (kernel, place): (_, Place) = (self.kernel, (file.object, index));
        let breaches = kernel.objects.breaches();
        kernel.objects.pin();
        kernel.wait("evictions that ignore pins", || kernel.objects.is_pinned())?;
        kernel.fault_in(place, index..index + 1)?;
        if kernel.pinned.get().is_none() {
            *kernel.pinned.get() = Some((place, breaches));
            tasks::note("shared transfers", format_args!("{place:?}"));
            tasks::sleep(up_to_about(4096));
            kernel.wait_until_free(place)?;
            // Otherwise a hole has taken it, or the caller knows to write again.
            if kernel.pages.get().get(&place).is_some_and(|page| page.value.is_some()) {
                self.touch(file, index, true);
            }
            *kernel.pinned.get() = None;
        }
        kernel.objects.unpin();
        Ok(())
    }

    pub fn remove(&self, file: &File) -> Result<(), Killed> {
        self.kernel.truncate(file.object, &(0..file.pages))?;
        self.kernel.ask("a removal", |objects, asker| objects.remove(file.object, asker)).map(drop)
    }

    fn call(
        &self,
        file: &File,
        pages: &Range<u64>,
        bits: Value,
        work: impl FnOnce() -> Result<(), Killed>,
    ) -> Result<(), Killed> {
        self.kernel.wait("an inode's lock", || file.call.get().is_none())?;
        *file.call.get() = Some((pages.clone(), bits));
        work().map(|()| *file.call.get() = None)
    }
}
