//! Locked memory, which stays on this node.

use std::io;
use std::ops::Range;

use libc::*;

use crate::addresses::{PAGE, overlap};
use crate::call::Remap;
use crate::paged::Paged;
use crate::registers::failure;

impl Paged {
    /// A call that fails may have locked or unlocked any part of `range`, so then we ask the kernel.
    pub(super) fn finish_lock(&mut self, range: &Range<u64>, locks: bool, succeeded: bool) -> io::Result<()> {
        if succeeded {
            self.layout.update(range, |traits| traits.locked = locks);
        } else {
            self.look_up_locks(range)?;
        }
        self.pin_locked_ranges();
        Ok(())
    }

    pub(super) fn look_up_locks(&mut self, range: &Range<u64>) -> io::Result<()> {
        self.layout.update(range, |traits| traits.locked = false);
        for (paged, _) in self.layout.within(range) {
            for part in self.mappings_within(&paged)?.iter().filter_map(|it| overlap(&it.range, &paged)) {
                let is_locked = self.is_locked(part.start)?;
                self.layout.update(&part, |traits| traits.locked = is_locked);
            }
        }
        Ok(())
    }

    /// That call does nothing else; see msync(2).
    fn is_locked(&self, page: u64) -> io::Result<bool> {
        Ok(self.call(SYS_msync, &[page, PAGE, (MS_ASYNC | MS_INVALIDATE) as u64])? == failure(EBUSY))
    }

    /// `mremap` fills the growth of a locked mapping inside the call, where its faults would wait for the call to end.
    /// So such a mapping is made to lock pages only as they are touched. Says whether the call may go ahead.
    pub(super) fn keep_from_filling_growth(&self, remap: &Remap) -> io::Result<bool> {
        if remap.growth_bytes() == 0 || !self.layout.at(remap.from.start).is_some_and(|traits| traits.locked)
        {
            return Ok(true);
        }
        let Some(whole) = self.mapping_at(remap.from.start)? else { return Ok(true) };
        Ok(self.call(SYS_mlock2, &[whole.range.start, whole.bytes(), MLOCK_ONFAULT.into()])? == 0)
    }
}
