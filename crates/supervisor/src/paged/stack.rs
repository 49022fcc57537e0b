//! The main thread's stack, the one mapping that grows without a call.
//!
//! We grow it to its limit at once. That costs no memory, and the pager then knows its whole range.

use std::io;

use sk_sys::agent::Syscall;
use sk_sys::ptrace::Tracee;

use super::Paged;
use super::layout::Traits;
use crate::call::PAGE;
use crate::job::Job;
use crate::procfs::{self, Mapping};

/// The kernel keeps a stack this far from the mapping below it.
const GUARD_GAP: u64 = 256 * PAGE;
/// Each growth must pass the overcommit check by itself.
const STEP: u64 = 1 << 30;

impl Paged {
    /// Grows the stack, and its entry in `mappings`.
    pub(super) fn extend_stack(&self, job: &Job, tracee: Tracee, mappings: &mut [Mapping]) -> io::Result<()> {
        let Some(top) = mappings.iter().position(|mapping| mapping.name == "[stack]") else { return Ok(()) };
        let end = mappings[top].range.end;
        let mut lowest = top;
        while lowest > 0 && mappings[lowest - 1].range.end == mappings[lowest].range.start {
            lowest -= 1;
        }
        let floor = mappings[..lowest].last().map_or(0, |below| below.range.end + GUARD_GAP);
        let limit_of = |pid| procfs::Limits::of(pid)?.get("Max stack size");
        let limit = limit_of(tracee.0).or_else(|_| limit_of(self.agent.pid()))?;
        let bytes = limit.current.unwrap_or(u64::MAX).min(job.machine.memory_bytes) / PAGE * PAGE;
        let bottom = end.saturating_sub(bytes).max(floor);

        let stack = &mut mappings[lowest].range;
        // The kernel checks the limit of the task that causes the growth.
        let limit = [limit.current, limit.maximum].map(|it| it.unwrap_or(libc::RLIM_INFINITY).to_ne_bytes());
        let set_limit =
            Syscall::new(libc::SYS_setrlimit, &[libc::RLIMIT_STACK.into(), self.agent.data_address()]);
        self.agent.run(&[set_limit], limit.as_flattened())?;
        while stack.start > bottom {
            let next = stack.start.saturating_sub(STEP).max(bottom);
            // Any call that reads there will do. This one finds an empty path.
            if self.call(libc::SYS_access, &[next])? == -i64::from(libc::EFAULT) {
                break;
            }
            stack.start = next;
        }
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
                let mut change = self.space().change(std::slice::from_ref(&grown));
                self.add(&mut change, grown, Traits::default())?;
            }
        }
        Ok(())
    }
}
