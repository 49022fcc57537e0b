//! Locked memory, which stays on this node.

use std::io;
use std::ops::Range;

use libc::*;
use rangemap::RangeSet;
use sk_sys::agent::checked;
use sk_sys::ptrace::Registers;

use crate::addresses::{ALL_ADDRESSES, PAGE, overlap, page_start};
use crate::call::{Call, LayoutCall, Remap};
use crate::job::Job;
use crate::paged::Paged;
use crate::registers::failure;

/// What Linux gives a new program's stack.
const FIRST_STACK_BYTES: u64 = 128 << 10;

impl Paged {
    /// A call that fails may have locked or unlocked any part of `range`, so then we ask the kernel.
    pub(super) fn finish_lock(&mut self, range: &Range<u64>, locks: bool, succeeded: bool) -> io::Result<()> {
        if succeeded {
            // That is `munlockall`.
            self.locks_future &= locks || *range != ALL_ADDRESSES;
            self.layout.update(range, |traits| traits.locked = locks);
        } else {
            self.look_up_locks(range)?;
        }
        self.pin_locked_ranges();
        Ok(())
    }

    /// How many bytes of new memory the call would lock, by `MAP_LOCKED` or after `mlockall` with `MCL_FUTURE`.
    pub fn bytes_locked_by(&self, job: &Job, call: &LayoutCall) -> io::Result<u64> {
        Ok(match call {
            LayoutCall::Map(map) if self.locks_future || map.has(MAP_LOCKED) => map.length,
            _ if !self.locks_future => 0,
            LayoutCall::Attach(attach) => job.segments.borrow().bytes(attach.id),
            LayoutCall::Break(new) => self.heap.growth_to(*new),
            LayoutCall::Remap(remap) if self.is_locked(remap.from.start)? => remap.growth_bytes(),
            _ => 0,
        })
    }

    /// Locks the mapping that a finished call has made, if it is to be locked, and gives the result that the program is to see.
    ///
    /// The kernel is not asked to lock it in that call, since it would fill the mapping before the pager had it.
    pub fn lock_if_asked(&mut self, job: &Job, entry: &Registers, result: i64) -> io::Result<i64> {
        let (Call::Layout(call @ (LayoutCall::Map(_) | LayoutCall::Attach(_))), Ok(start)) =
            (Call::decode(entry), checked(result))
        else {
            return Ok(result);
        };
        let range = start..start + self.bytes_locked_by(job, &call)?;
        if range.is_empty() || self.lock_on_fault(job, &range)? {
            return Ok(result);
        }
        let mut change = self.change(&range);
        if self.unmap(&range)? {
            self.remove(&mut change, range.clone());
        }
        drop(change);
        self.check_attachments(job, &[range])?;
        Ok(failure(EAGAIN))
    }

    pub fn set_locks_future(&mut self, locks_future: bool) {
        self.locks_future = locks_future;
    }

    /// Locks all the program's mappings, unless they take over `allowance` bytes. Gives the ranges that are to be brought in.
    ///
    /// Linux counts only what the main stack has grown to, but here that stack has its full size from the start. So it is locked
    /// down to the `stack_pointer`, and further by a quarter of the allowance that is left.
    pub fn lock_current(
        &mut self,
        job: &Job,
        allowance: u64,
        stack_pointer: u64,
    ) -> io::Result<Option<Vec<Range<u64>>>> {
        self.keep_heap_margin_out_of([ALL_ADDRESSES].iter())?;
        if self.layout.has_had_stacks() {
            self.follow_growth(&mut self.space.change(&[]), &ALL_ADDRESSES)?;
        }
        let mut mappings = self.mappings_within(&ALL_ADDRESSES)?;
        // The vDSO and its data cannot be locked.
        mappings.retain(|mapping| !mapping.name.starts_with("[v"));
        let mut ranges: RangeSet<u64> = mappings.iter().map(|mapping| mapping.range.clone()).collect();
        self.own_ranges().into_iter().filter(|own| !own.is_empty()).for_each(|own| ranges.remove(own));
        let top = mappings.iter().find(|mapping| mapping.name == "[stack]");
        let stack = top.and_then(|top| ranges.get(&top.range.start).cloned()).unwrap_or_default();
        let deepest = if stack.contains(&stack_pointer) { page_start(stack_pointer) } else { stack.end };
        let unused = stack.start..deepest.saturating_sub(FIRST_STACK_BYTES).max(stack.start);
        if !unused.is_empty() {
            ranges.remove(unused.clone());
        }
        let bytes = ranges.iter().map(|range| range.end - range.start).sum();
        let Some(left) = allowance.checked_sub(bytes) else { return Ok(None) };
        let readable = mappings.iter().filter(|mapping| mapping.protection & PROT_READ != 0);
        let to_fill = readable
            .flat_map(|it| ranges.overlapping(&it.range).filter_map(|range| overlap(range, &it.range)))
            .collect();
        let growth = page_start(left / 4).min(unused.end - unused.start);
        if growth > 0 {
            ranges.insert(unused.end - growth..unused.end);
        }
        for range in ranges.iter() {
            if !self.lock_on_fault(job, range)? {
                return Ok(None);
            }
        }
        Ok(Some(to_fill))
    }

    /// Locks pages as they are touched, and says whether the kernel agreed.
    pub(in crate::paged) fn lock_on_fault(&mut self, job: &Job, range: &Range<u64>) -> io::Result<bool> {
        // An eviction would fail on a locked page.
        let _pin = self.space.pin(range.clone());
        let succeeded =
            self.call(SYS_mlock2, &[range.start, range.end - range.start, MLOCK_ONFAULT.into()])? == 0;
        self.finish_lock(range, true, succeeded)?;
        self.look_up_shared_locks(job, range)?;
        Ok(succeeded)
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
