//! The main thread's stack, and other mappings that grow without a call.
//!
//! We grow the main one to its limit at once. That costs no memory, and the pager then knows its whole range.

use std::io;
use std::ops::Range;

use rangemap::RangeSet;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use sk_pager::{Change, Origin};
use sk_sys::ptrace::Tracee;

use super::Paged;
use super::layout::Traits;
use crate::addresses::{PAGE, overlap};
use crate::job::Job;
use crate::procfs::{self, Mapping, Settings};

/// The kernel keeps a stack this far from the mapping below it.
const GUARD_GAP: u64 = 256 * PAGE;
/// A `fork` fails if the stack is larger than this node's RAM. Beyond this the pager finds it page by page.
pub(super) const LARGEST_GROWTH: u64 = 1 << 30;

/// The kernel checks the limit of whoever makes a stack grow, which is this process.
pub fn allow_growing_stacks() -> io::Result<()> {
    let maximum = getrlimit(Resource::Stack).maximum;
    Ok(setrlimit(Resource::Stack, Rlimit { current: maximum, maximum })?)
}

impl Paged {
    /// Grows the stack, and its entry in `mappings`.
    pub(super) fn extend_stack(
        &mut self,
        job: &Job,
        tracee: Tracee,
        mappings: &mut [Mapping],
    ) -> io::Result<()> {
        let Some(top) = mappings.iter().position(|mapping| mapping.name == "[stack]") else { return Ok(()) };
        let end = mappings[top].range.end;
        let mut lowest = top;
        while lowest > 0 && mappings[lowest - 1].range.end == mappings[lowest].range.start {
            lowest -= 1;
        }
        let floor = mappings[..lowest].last().map_or(0, |below| below.range.end + GUARD_GAP);
        let limits = procfs::Limits::of(tracee.0).or_else(|_| procfs::Limits::of(self.agent.pid()))?;
        let limit = |name| limits.get(name).map(|limit| limit.current.unwrap_or(u64::MAX));
        let bottom = |bytes: u64| end.saturating_sub(bytes / PAGE * PAGE).max(floor);
        let allowed = limit("Max stack size")?.min(job.memory.reservation_bytes());
        let wanted = bottom(allowed.min(LARGEST_GROWTH).min(limit("Max address space")? / 8));

        let stack = &mut mappings[lowest].range;
        if wanted < stack.start && grow_to(self.agent.pid(), wanted)? {
            stack.start = wanted;
        }
        if bottom(allowed) < stack.start {
            // The pager will page what the stack grows into, so it must hear of calls there.
            self.layout.insert(bottom(allowed)..stack.start, Traits::default());
        }
        Ok(())
    }

    /// Whether a `MAP_GROWSDOWN` mapping, or a stack beyond our guess, may have grown into `range`.
    pub(super) fn may_have_grown_into(&self, range: &Range<u64>) -> bool {
        let is_suspect = |gap| self.layout.has_had_stacks() || !self.space.paged_within(gap).is_empty();
        self.layout.gaps(range).iter().any(is_suspect)
    }

    /// Brings the layout and the pager in line with the kernel, in those parts of `range` that the layout lacks.
    ///
    /// A stack can grow further while `change` lasts, but cannot get a page there.
    pub(super) fn follow_growth(&mut self, change: &mut Change, range: &Range<u64>) -> io::Result<()> {
        let (pid, gaps) = (self.agent.pid(), self.layout.gaps(range));
        let mut mappings = procfs::mappings_within(pid, range)?;
        mappings.retain(|it| it.is_anonymous() && overlap(&it.range, &self.agent.mapped()).is_none());
        for gap in gaps {
            let mut unclaimed: RangeSet<u64> = self.space.paged_within(&gap).into_iter().collect();
            for grown in mappings.iter().filter_map(|it| overlap(&it.range, &gap)) {
                // The pager knows only the pages that have faulted.
                unclaimed.gaps(&grown).try_for_each(|untouched| change.mapped(untouched, Origin::Zero))?;
                unclaimed.remove(grown.clone());
                let Settings { is_locked, is_omitted_on_fork, .. } =
                    procfs::settings(pid, grown.start).unwrap_or_default();
                let traits =
                    Traits { locked: is_locked, omitted_on_fork: is_omitted_on_fork, ..Traits::of_stack() };
                change.set_inheritance(grown.clone(), traits.inheritance());
                self.layout.insert(grown, traits);
            }
            // It also takes a fault for growth if its page was unmapped before it was served.
            unclaimed.into_iter().for_each(|part| change.unmapped(part));
        }
        self.pin_locked_ranges();
        Ok(())
    }

    /// Follows a change to `RLIMIT_STACK`.
    pub(super) fn follow_stack_limit(&mut self, job: &Job, tracee: Tracee) -> io::Result<()> {
        let mut mappings = procfs::mappings(self.agent.pid())?;
        let starts: Vec<_> = mappings.iter().map(|mapping| mapping.range.start).collect();
        self.extend_stack(job, tracee, &mut mappings)?;
        for (mapping, old_start) in mappings.iter().zip(starts) {
            let grown = mapping.range.start..old_start;
            if !grown.is_empty() {
                let mut change = self.change(&grown);
                self.add(&mut change, grown, Traits::default())?;
            }
        }
        Ok(())
    }
}

/// A read through `/proc` grows a stack, and then fails where any other access would wait for the pager.
///
/// The agent must not do it. Its fault could wait for an eviction, which waits for the agent.
fn grow_to(pid: i32, address: u64) -> io::Result<bool> {
    let has_grown = || Ok(procfs::mapping_at(pid, address)?.is_some());
    procfs::peek(pid, address, &mut [0]).map_or_else(|_| has_grown(), |()| Ok(true))
}
