//! `brk`, which we carry out ourselves with mappings that reach ahead of the break.
//!
//! Allocators move the break about 128 KiB at a time. This way most of those calls cost one stop instead of
//! two, the pager can fill the heap in large units, and the heap asks this node for no RAM in a `fork`.

use std::io;
use std::ops::Range;

use sk_sys::ptrace::Tracee;

use super::Paged;
use super::layout::Traits;
use crate::addresses::{PAGE, overlap};
use crate::job::Job;

const HUGE_PAGE: u64 = 2 << 20;
const FURTHEST_AHEAD: u64 = 64 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Heap {
    start: u64,
    program_break: u64,
    mapped_end: u64,
}

/// What it takes to move the break.
#[derive(Debug, PartialEq, Eq)]
enum Move {
    Refused,
    Free,
    /// Mapping this, where nothing may be.
    Extend(Range<u64>),
    /// Mapping this afresh, so that it holds zeros when the break passes it again.
    Clear(Range<u64>),
}

impl Heap {
    pub fn new(start: u64, program_break: u64) -> Self {
        Self { start, program_break, mapped_end: program_break.next_multiple_of(PAGE) }
    }

    pub fn save(self) -> [u64; 3] {
        [self.start, self.program_break, self.mapped_end]
    }

    pub fn restore([start, program_break, mapped_end]: [u64; 3]) -> Self {
        Self { start, program_break, mapped_end }
    }

    /// What is mapped that the program does not know of.
    fn ahead(&self) -> Range<u64> {
        self.program_break.next_multiple_of(PAGE)..self.mapped_end
    }

    /// How many bytes of whole pages the program gains if the break moves to `new`.
    pub(super) fn growth_to(&self, new: u64) -> u64 {
        new.checked_next_multiple_of(PAGE).unwrap_or(u64::MAX).saturating_sub(self.ahead().start)
    }

    fn plan(&self, new: u64, largest_step: u64) -> Move {
        if new < self.start || new.saturating_sub(self.program_break) > largest_step {
            return Move::Refused;
        }
        let (end, ahead) = (new.next_multiple_of(PAGE), self.ahead());
        if end < ahead.start {
            Move::Clear(end..ahead.start)
        } else if end <= ahead.end {
            Move::Free
        } else {
            let margin = ((end - self.start) / 8).min(FURTHEST_AHEAD);
            Move::Extend(ahead.end..(end + margin).next_multiple_of(HUGE_PAGE))
        }
    }

    /// The heap once the break is at `new`, and it is mapped at least up to `mapped_end`.
    fn moved(self, new: u64, mapped_end: u64) -> Self {
        Self { program_break: new, mapped_end: self.mapped_end.max(mapped_end), ..self }
    }

    fn without_margin(self) -> Self {
        Self::new(self.start, self.program_break)
    }
}

impl Paged {
    /// Does what `brk` does, and returns the break.
    pub(super) fn move_break(&mut self, job: &Job, tracee: Tracee, new: u64) -> io::Result<u64> {
        let mapped_end = match self.heap.plan(new, job.largest_commitment()) {
            Move::Refused => None,
            Move::Free => Some(0),
            Move::Clear(range) => self.map_heap(range, libc::MAP_FIXED)?,
            Move::Extend(range) => match self.extend_heap(tracee, range.clone())? {
                // Only the margin may have met a limit or another mapping.
                None => self.extend_heap(tracee, range.start..new.next_multiple_of(PAGE))?,
                mapped_end => mapped_end,
            },
        };
        let before = self.heap;
        self.heap = mapped_end.map_or(before, |end| before.moved(new, end));
        let grown = before.ahead().start..self.heap.ahead().start;
        if self.locks_future && !grown.is_empty() && !self.lock_on_fault(job, &grown)? {
            self.heap = self.heap.moved(before.program_break, 0);
        }
        Ok(self.heap.program_break)
    }

    /// Gives up the margin if a call names addresses there, which the program takes to be free.
    pub(super) fn keep_heap_margin_out_of<'a>(
        &mut self,
        mut ranges: impl Iterator<Item = &'a Range<u64>>,
    ) -> io::Result<()> {
        let margin = self.heap.ahead();
        if ranges.any(|range| overlap(range, &margin).is_some()) {
            let mut change = self.change(&margin);
            self.call(libc::SYS_munmap, &[margin.start, margin.end - margin.start])?;
            self.remove(&mut change, margin);
            self.heap = self.heap.without_margin();
        }
        Ok(())
    }

    fn extend_heap(&mut self, tracee: Tracee, range: Range<u64>) -> io::Result<Option<u64>> {
        if !self.is_within_limits(tracee, range.end - range.start)? {
            return Ok(None);
        }
        self.map_heap(range, libc::MAP_FIXED_NOREPLACE)
    }

    /// Returns the end of `range` if it could be mapped.
    fn map_heap(&mut self, range: Range<u64>, placement: i32) -> io::Result<Option<u64>> {
        let mut change = self.change(&range);
        if !self.map_at(&range, libc::PROT_READ | libc::PROT_WRITE, placement)? {
            return Ok(None);
        }
        self.add(&mut change, range.clone(), Traits::default())?;
        drop(change);
        if !self.locks.is_empty() {
            self.pin_locked_ranges();
        }
        Ok(Some(range.end))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heap_that_grows_in_small_steps_is_seldom_mapped() {
        let (mut heap, mut mappings) = (Heap::new(PAGE, PAGE), 0);
        for new in (PAGE..1 << 30).step_by(128 << 10) {
            let mapped_end = if let Move::Extend(range) = heap.plan(new, 1 << 40) { range.end } else { 0 };
            mappings += usize::from(mapped_end != 0);
            heap = heap.moved(new, mapped_end);
        }
        assert!(mappings < 60, "{mappings}");
    }

    #[test]
    fn pages_above_a_lowered_break_are_cleared() {
        let heap = Heap::new(PAGE, 10 * PAGE + 1).moved(10 * PAGE + 1, HUGE_PAGE);
        assert_eq!(heap.plan(3 * PAGE + 1, PAGE), Move::Clear(4 * PAGE..11 * PAGE));
        assert_eq!(heap.plan(0, PAGE), Move::Refused);
    }
}
