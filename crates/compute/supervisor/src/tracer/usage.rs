//! Corrects `ru_maxrss` in what `getrusage`, `wait4` and `waitid` give. See [`crate::sizes`].
//!
//! In a resumed job it also stores the corrections of [`crate::resumed`].

use std::io;
use std::mem::offset_of;

use sk_sys::ptrace::{Registers, Stop, Tracee};
use zerocopy::IntoBytes;

use super::remote_writes::RemoteWrites;
use super::tracees::{ExitAction, Tracees};
use super::virtual_node;
use crate::job::Job;
use crate::subreapers::waited_for;

/// Whether a thread at the entry to one of those calls must be stopped at its exit too.
pub fn must_follow(job: &Job, tracees: &Tracees, tracee: Tracee, entry: &Registers) -> bool {
    let (peaks, process) = (&job.sizes.borrow().peaks, tracees.task(tracee).process);
    match i64::from(entry.orig_rax as i32) {
        libc::SYS_getrusage if job.resumed.borrow().generation > 0 => true,
        libc::SYS_getrusage if entry.rdi as i32 == libc::RUSAGE_CHILDREN => peaks.of_children(process) > 0,
        libc::SYS_getrusage => peaks.own(process, tracee) > 0,
        _ => place_of_usage(entry) != 0,
    }
}

/// Does nothing at the exit from another call. Returns false if the thread has been parked until we may store to its memory.
pub fn correct_at_exit(
    job: &Job,
    tracees: &mut Tracees,
    remote_writes: &RemoteWrites,
    tracee: Tracee,
) -> io::Result<bool> {
    if !matches!(tracees.task(tracee).exit_action, Some(ExitAction::CorrectUsage | ExitAction::EndWait(_))) {
        return Ok(true);
    }
    let exit = tracee.registers()?;
    let (peak, is_resumed) = (correction(job, tracees, tracee, &exit), job.resumed.borrow().generation > 0);
    if peak.is_none() && !is_resumed || (exit.rax as i64) < 0 {
        return Ok(true);
    }
    if !remote_writes.admit_store(tracees, tracee, Stop::Syscall) || !tracees.admit(tracee, Stop::Syscall) {
        return Ok(false);
    }
    // The kernel has just stored there, so this fails only if the program has unmapped the place since.
    if let Some((address, kib)) = peak
        && tracees.memory_of(tracee).read_words(address).is_ok_and(|[kernels]| kernels < kib)
    {
        _ = virtual_node::store(job, tracees, tracee, address, &kib.to_ne_bytes());
    }
    if is_resumed {
        if i64::from(exit.orig_rax as i32) == libc::SYS_times {
            tracee.set_registers(&Registers {
                rax: exit.rax.wrapping_add(job.resumed.borrow().tick_offset),
                ..exit
            })?;
        }
        let [pid, tid] = [tracees.task(tracee).process, tracee].map(|task| job.pids.borrow().own_pid(task));
        if let Some((address, words)) =
            job.resumed.borrow().correction(&tracees.memory_of(tracee), [pid?, tid?], &exit)
        {
            _ = virtual_node::store(job, tracees, tracee, address, words.as_bytes());
        }
    }
    Ok(true)
}

/// Gives the place of `ru_maxrss`, and the least that it must be, if the call's result may need that.
fn correction(job: &Job, tracees: &Tracees, tracee: Tracee, exit: &Registers) -> Option<(u64, u64)> {
    let (peaks, process) = (&job.sizes.borrow().peaks, tracees.task(tracee).process);
    let place = Some(place_of_usage(exit)).filter(|&place| place != 0 && exit.rax as i64 >= 0)?;
    let peak_bytes = match i64::from(exit.orig_rax as i32) {
        libc::SYS_getrusage if exit.rdi as i32 == libc::RUSAGE_CHILDREN => peaks.of_children(process),
        libc::SYS_getrusage => peaks.own(process, tracee),
        _ => peaks.of_child(process, waited_for(&tracees.memory_of(tracee), exit, exit.rax as i64)?),
    };
    (peak_bytes > 0).then(|| (place + offset_of!(libc::rusage, ru_maxrss) as u64, peak_bytes >> 10))
}

fn place_of_usage(call: &Registers) -> u64 {
    match i64::from(call.orig_rax as i32) {
        libc::SYS_getrusage => call.rsi,
        libc::SYS_wait4 => call.r10,
        _ => call.r8,
    }
}
