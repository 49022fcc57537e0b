//! Ends a process's *leanness* before it does anything that would make its spared traps matter.
//!
//! A job's first process is lean, and so are a lean one's children and later programs. They do not stop for libraries'
//! mappings, small calls of `munmap`, `brk(0)`, plain waits, `execve` or `exit_group`, which halves a short process's stops.
//!
//! | Those traps matter to a process that | Because |
//! |---|---|
//! | Is paged, or whose job is short of cache | The pager must hear of every change, and room must be made for libraries' data |
//! | Has threads | They must pause before an `execve` or `exit_group`: see `kills` |
//! | Can store to a rack's file, or has a segment | Its mapping's end is an event: see `file_calls` |
//! | Is a subreaper | Its waits could find an agent |
//! | Is in a job that is larger than its node | The kernel may give up on its `execve`: see `large_programs` |
//!
//! A `vfork` keeps both processes lean, since the parent runs nothing while the child shares its memory. If the child's
//! leanness ends, the parent pauses on its way out of the call, and gets the traps there.

use std::io;

use sk_sys::agent::checked;
use sk_sys::ptrace::{Registers, Tracee};
use sk_sys::seccomp::{self, Instruction};

use super::file_calls::FileCalls;
use super::tracees::Tracees;
use super::{adoption, virtual_node};
use crate::call::{Call, LayoutCall};
use crate::filter::later;
use crate::inject::Borrowed;
use crate::job::Job;
use crate::procfs;
use crate::registers::RED_ZONE;

/// Whether a thread at the entry to this call must get the traps first.
pub fn is_ended_by(
    job: &Job,
    tracees: &Tracees,
    file_calls: &FileCalls,
    tracee: Tracee,
    entry: &Registers,
    call: &Call,
) -> bool {
    let task = tracees.task(tracee);
    let is_plain_vfork = || {
        i64::from(entry.orig_rax as i32) == libc::SYS_vfork
            || entry.rdi as i32 & (libc::CLONE_VFORK | libc::CLONE_THREAD) == libc::CLONE_VFORK
    };
    task.is_lean()
        && (job.is_larger_than_its_node()
            || match call {
                // In a chain of three, the death of the second would let the first run beside the third.
                Call::CloneInSpace => task.is_vfork_child || !is_plain_vfork(),
                Call::SetSubreaper | Call::Layout(LayoutCall::Attach(_)) => true,
                Call::Layout(LayoutCall::Map(map)) if file_calls.stored_to_through(tracee, map).is_some() => {
                    true
                }
                Call::Layout(_) => !job.has_cache_to_spare(),
                _ => false,
            })
}

/// Gives the thread's process the traps, and gives the thread back. No layout call may be under way in its space.
pub fn end(job: &Job, tracees: &mut Tracees, mut thread: Borrowed) -> io::Result<()> {
    let tracee = thread.tracee();
    thread.reach_trap()?;
    if tracees.space_of(tracee).paged().is_some() {
        adoption::rewire_parent(job, tracees, &mut thread)?;
    } else {
        later::lacking_of_all(tracee.0, true)?
            .iter()
            .try_for_each(|it| add_filter(job, tracees, &mut thread, it))?;
    }
    tracees.note_all_traps(tracee);
    adoption::give_back(tracees, thread)
}

/// Its limits may forbid a light process another mapping. So the filter lies on its stack for the moment, where a signal's
/// frame would. If it runs on a stack that is too small for that, its first stack is used. No other thread could notice.
fn add_filter(job: &Job, tracees: &Tracees, thread: &mut Borrowed, filter: &[Instruction]) -> io::Result<()> {
    let tracee = thread.tracee();
    let mut kept = seccomp::encode(filter, 0);
    let mut put_below = |end: u64| {
        let place = end.wrapping_sub(kept.len() as u64) & !7;
        tracee.read(place, &mut kept)?;
        // A store that fails halfway must change nothing.
        virtual_node::store(job, tracees, tracee, place, &kept)?;
        virtual_node::store(job, tracees, tracee, place, &seccomp::encode(filter, place)).map(|()| place)
    };
    let place = put_below(thread.stack_pointer().wrapping_sub(RED_ZONE))
        .or_else(|_| put_below(procfs::stack_start(tracee.0)?))?;
    let added =
        thread.call_in_place(libc::SYS_seccomp, &[libc::SECCOMP_SET_MODE_FILTER.into(), later::FLAGS, place]);
    virtual_node::store(job, tracees, tracee, place, &kept)?;
    checked(added?).map(drop)
}
