//! Locked memory, which stays on this node.

use std::io;
use std::ops::Range;

use libc::*;

use crate::addresses::overlap;
use crate::call::Remap;
use crate::paged::Paged;
use crate::procfs;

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
        for locked in procfs::locked_ranges(self.agent.pid())?.iter().filter_map(|it| overlap(it, range)) {
            self.layout.update(&locked, |traits| traits.locked = true);
        }
        Ok(())
    }

    /// `mremap` fills the growth of a locked mapping inside the call, where its faults would wait for the call to end.
    /// So such a mapping is made to lock pages only as they are touched. Says whether the call may go ahead.
    pub(super) fn keep_from_filling_growth(&self, remap: &Remap) -> io::Result<bool> {
        if remap.growth_bytes() == 0 || !self.layout.at(remap.from.start).is_some_and(|traits| traits.locked)
        {
            return Ok(true);
        }
        let mappings = procfs::mappings(self.agent.pid())?;
        let Some(whole) = mappings.iter().map(|it| &it.range).find(|it| it.contains(&remap.from.start))
        else {
            return Ok(true);
        };
        self.lock_on_fault(whole)
    }

    /// Says whether the kernel agreed.
    pub(super) fn lock_on_fault(&self, range: &Range<u64>) -> io::Result<bool> {
        Ok(self.call(SYS_mlock2, &[range.start, range.end - range.start, MLOCK_ONFAULT.into()])? == 0)
    }
}
