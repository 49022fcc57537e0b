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
        self.layout.update(range, |traits| traits.locked = locks && succeeded);
        if !succeeded {
            for locked in procfs::locked_ranges(self.agent.pid())?.iter().filter_map(|it| overlap(it, range))
            {
                self.layout.update(&locked, |traits| traits.locked = true);
            }
        }
        self.pin_locked_ranges();
        Ok(())
    }

    /// `mremap` fills the growth of a locked mapping inside the call, where its faults would wait for the call to end.
    /// So such a mapping is made to lock pages only as they are touched. Says whether the call may go ahead.
    pub(super) fn keep_from_filling_growth(&self, remap: &Remap) -> io::Result<bool> {
        let grows = remap.new_length > remap.from.end - remap.from.start;
        if !grows || !self.layout.at(remap.from.start).is_some_and(|traits| traits.locked) {
            return Ok(true);
        }
        let mappings = procfs::mappings(self.agent.pid())?;
        let Some(whole) = mappings.iter().map(|it| &it.range).find(|it| it.contains(&remap.from.start))
        else {
            return Ok(true);
        };
        Ok(self.call(SYS_mlock2, &[whole.start, whole.end - whole.start, MLOCK_ONFAULT.into()])? == 0)
    }
}
