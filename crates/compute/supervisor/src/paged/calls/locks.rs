//! Locked memory, which stays on this node.

use std::io;
use std::ops::Range;

use libc::*;
use sk_sys::ptrace::Tracee;

use crate::addresses::{PAGE, overlap};
use crate::call::Remap;
use crate::job::Job;
use crate::paged::Paged;
use crate::paged::limits::soft_limit;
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

    /// Locks the pages of a new mapping as they are touched, if the thread's `ulimit -l` has room for them all.
    pub fn lock_new_mapping(&mut self, job: &Job, tracee: Tracee, range: Range<u64>) -> io::Result<()> {
        let bytes = range.end - range.start;
        if soft_limit(tracee, "Max locked memory").is_none_or(|limit| self.locked_bytes() + bytes <= limit)
            && self.call(SYS_mlock2, &[range.start, bytes, MLOCK_ONFAULT.into()])? == 0
        {
            self.finish_lock(&range, true, true)?;
            self.look_up_shared_locks(job, &range)?;
        }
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

    /// Asks the kernel which shared memory is locked within `range`.
    pub fn look_up_shared_locks(&mut self, job: &Job, range: &Range<u64>) -> io::Result<()> {
        // These are kept until their successors are in place.
        let old: Vec<_> = self.shared_locks.extract_if(.., |(it, _)| overlap(it, range).is_some()).collect();
        let range =
            old.iter().fold(range.clone(), |all, (it, _)| all.start.min(it.start)..all.end.max(it.end));
        for mapping in self.mappings_within(&range)? {
            if mapping.shared
                && mapping.device == job.shared_files.device()
                && let Some(part) = overlap(&mapping.range, &range)
                && self.is_locked(part.start)?
            {
                let [start, end] =
                    [part.start, part.end].map(|it| (mapping.offset + it - mapping.range.start) / PAGE);
                self.shared_locks
                    .extend(job.shared_files.lock(mapping.inode, start..end).map(|lock| (part, lock)));
            }
        }
        Ok(())
    }

    pub fn locked_bytes(&self) -> u64 {
        let shared = self.shared_locks.iter().map(|(range, _)| range.clone());
        self.layout.locked().chain(shared).map(|range| range.end - range.start).sum()
    }

    pub(super) fn has_shared_lock_in(&self, range: &Range<u64>) -> bool {
        self.shared_locks.iter().any(|(it, _)| overlap(it, range).is_some())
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
