//! Threads that load from shared objects, store and write to them, punch holes in them and pin them, all at once.

use std::collections::{BTreeMap, BTreeSet};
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
    /// Whether a call has the inode's lock.
    is_locked: Shared<bool>,
    /// The pages of the hole that is being punched, until each is seen to be zeros. That happens once.
    to_be_zeroed: Shared<BTreeSet<u64>>,
    /// Where some thread last was, since races need threads that meet.
    recent: Shared<u64>,
}

pub struct Thread<'a> {
    pub world: &'a World,
    pub kernel: &'a PageCache,
}

impl File {
    pub fn new(kernel: &PageCache, pages: u64) -> Self {
        let (latest, is_locked, to_be_zeroed, recent) = Default::default();
        Self { object: kernel.objects.create(), pages, latest, is_locked, to_be_zeroed, recent }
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

    /// The page is in the kernel's cache.
    fn touch(&self, file: &File, index: u64, stores: bool) {
        self.change(file, index, |value| stores.then(|| value & TAG | new_value()));
    }

    fn change(&self, file: &File, index: u64, change: impl FnOnce(Value) -> Option<Value>) {
        let (mut pages, mut latest) = (self.kernel.pages.get(), file.latest.get());
        let (page, latest) =
            (pages.get_mut(&(file.object, index)).unwrap(), latest.entry(index).or_default());
        let value = page.value.expect("it is valid");
        if value == 0 && *latest != 0 && file.to_be_zeroed.get().remove(&index) {
            *latest = 0;
        }
        assert_eq!(value, *latest, "page {index} of {:?} is wrong", file.object);
        // A store to zeros may be before the hole or after it, and nobody could tell.
        let is_ambiguous = value == 0 && file.to_be_zeroed.get().contains(&index);
        if let Some(new) = change(value).filter(|_| !is_ambiguous) {
            (page.value, *latest, page.is_dirty) = (Some(new), new, true);
        }
    }

    pub fn write(&self, file: &File, pages: Range<u64>, is_partial: bool) -> Result<(), Killed> {
        let tag = within(0..3) << TAG.trailing_zeros();
        self.call(file, || {
            if is_partial {
                self.kernel.fault_in((file.object, pages.start), pages.clone())?;
                self.change(file, pages.start, |value| Some(value & !TAG | tag));
                return Ok(());
            }
            // As for a write of unknown extent.
            let is_unexpected = one_in(8);
            if !is_unexpected {
                self.kernel.expect(file.object, pages.clone())?;
            }
            for index in pages.clone() {
                let value = new_value();
                // As when its source has to be faulted in.
                tasks::sleep(if one_in(64) { up_to_about(4096) } else { 0 });
                self.kernel.overwrite((file.object, index), value)?;
                file.latest.get().insert(index, value);
            }
            if is_unexpected {
                return self.kernel.write_back(file.object, pages, None);
            }
            self.kernel.expect(file.object, pages)
        })
    }

    fn punch(&self, file: &File, pages: Range<u64>) -> Result<(), Killed> {
        self.call(file, || {
            // The kernel cleans the range first.
            for place @ (object, index) in self.kernel.present(file.object, &pages) {
                self.kernel.wait_until_free(place)?;
                self.kernel.write_back(object, index..index + 1, None)?;
            }
            tasks::note("holes", format_args!("{:?} {pages:?}", file.object));
            file.to_be_zeroed.get().extend(pages.clone());
            let bytes = pages.start * PAGE..pages.end * PAGE;
            self.kernel.ask("a hole", |objects, asker| objects.punch(file.object, bytes, asker))?;
            let zeroed = std::mem::take(&mut *file.to_be_zeroed.get());
            file.latest.get().retain(|index, _| !zeroed.contains(index));
            Ok(())
        })
    }

    /// Something stores to a page behind the page tables, as `process_vm_writev` does.
    fn transfer(&self, file: &File, index: u64) -> Result<(), Killed> {
        let (kernel, place): (_, Place) = (self.kernel, (file.object, index));
        kernel.objects.pin();
        kernel.wait("evictions that ignore pins", || kernel.objects.is_pinned())?;
        kernel.fault_in(place, index..index + 1)?;
        if kernel.pinned.get().is_none() {
            *kernel.pinned.get() = Some(place);
            tasks::note("shared transfers", format_args!("{place:?}"));
            tasks::sleep(up_to_about(4096));
            kernel.wait_until_free(place)?;
            self.touch(file, index, true);
            *kernel.pinned.get() = None;
        }
        kernel.objects.unpin();
        Ok(())
    }

    pub fn remove(&self, file: &File) -> Result<(), Killed> {
        self.kernel.truncate(file.object, &(0..file.pages))?;
        self.kernel.ask("a removal", |objects, asker| objects.remove(file.object, asker)).map(drop)
    }

    fn call(&self, file: &File, work: impl FnOnce() -> Result<(), Killed>) -> Result<(), Killed> {
        self.kernel.wait("an inode's lock", || !*file.is_locked.get())?;
        *file.is_locked.get() = true;
        work().map(|()| *file.is_locked.get() = false)
    }
}
