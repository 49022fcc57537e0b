//! How much memory `mlockall` and `MAP_LOCKED` may lock.
//!
//! Locked pages stay on this node, so these calls are refused once the job's locks would take over half of its cache. They
//! fail as they do on Linux beyond `ulimit -l`. We check that limit too, since the agent does the locking, under its own.

use std::io;

use libc::{EAGAIN, ENOMEM, EPERM, MAP_LOCKED, MCL_CURRENT, MCL_FUTURE, MCL_ONFAULT};
use rustix::thread::CapabilitySet;
use sk_sys::ptrace::{Registers, Tracee};

use super::tracees::{ExitAction, Tracees};
use crate::call::LayoutCall;
use crate::filter::own::has_own_filter;
use crate::job::Job;
use crate::paged::{Paged, soft_limit};
use crate::procfs::{self, Fields};
use crate::registers::failure;

/// The most that the thread's process may have locked in all. Gives nothing if it may not lock at all; see mlock(2).
fn allowance(job: &Job, tracees: &Tracees, tracee: Tracee) -> io::Result<Option<u64>> {
    let own = tracees.space_of(tracee).paged().map_or(0, Paged::locked_bytes);
    let others = tracees.paged().map(Paged::locked_bytes).sum::<u64>() - own;
    // A pinned cache can be cut for a neighbour's locks, which must not change what this job's calls answer.
    let cache_bytes = job.machine.pinned_cache_bytes.unwrap_or_else(|| job.memory.cache_bytes());
    let in_cache = (cache_bytes / 2).saturating_sub(others);
    let is_exempt =
        Fields::of(tracee.0, "status")?.number("CapEff:", 16)? & CapabilitySet::IPC_LOCK.bits() != 0;
    Ok(match soft_limit(tracee, "Max locked memory").filter(|_| !is_exempt) {
        Some(0) => None,
        limit => Some(in_cache.min(limit.unwrap_or(u64::MAX))),
    })
}

/// The error of a layout call that would lock so many more bytes, if it may not.
pub fn objection(
    job: &Job,
    tracees: &Tracees,
    tracee: Tracee,
    call: &LayoutCall,
    bytes: u64,
) -> io::Result<Option<i32>> {
    let wanted = procfs::locked_bytes(tracee.0)?.saturating_add(bytes);
    Ok(match (allowance(job, tracees, tracee)?, call) {
        (Some(allowance), _) if wanted <= allowance => None,
        (None, LayoutCall::Map(map)) if map.has(MAP_LOCKED) => Some(EPERM),
        _ => Some(EAGAIN),
    })
}

/// Does what `mlockall` does, and gives its result. The kernel's would lock the agent's memory too.
pub fn lock_all(
    job: &Job,
    tracees: &mut Tracees,
    tracee: Tracee,
    entry: &Registers,
    flags: i32,
) -> io::Result<i64> {
    let Some(allowance) = allowance(job, tracees, tracee)? else { return Ok(failure(EPERM)) };
    let Some(paged) = tracees.space_of_mut(tracee).paged_mut() else { return Ok(failure(ENOMEM)) };
    let mut to_fill = Vec::new();
    if flags & MCL_CURRENT != 0 {
        let Some(locked) = paged.lock_current(job, allowance, entry.rsp)? else { return Ok(failure(ENOMEM)) };
        to_fill = locked;
    }
    paged.set_locks_future(flags & MCL_FUTURE != 0);
    // Its own filter might kill it for a call that it did not make.
    if flags & MCL_ONFAULT == 0 && !has_own_filter(tracee.0)? {
        tracees.task_mut(tracee).exit_action = Some(ExitAction::Populate(to_fill));
    }
    Ok(0)
}
