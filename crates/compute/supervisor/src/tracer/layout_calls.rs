//! The beginning and end of a call that changes an address space. A space runs one at a time.

use std::io;

use rustix::process::Signal;
use sk_sys::ptrace::{Registers, Tracee};

use super::charges::Charges;
use super::crashes::empty_core_filter;
use super::memory_locks;
use super::remote_writes::RemoteWrites;
use super::signals::kill;
use super::tracees::{CallInProgress, Memory, Tracees};
use crate::addresses::PAGE;
use crate::call::LayoutCall;
use crate::job::Job;
use crate::paged::{self, Effect, Plan};
use crate::registers::failure;
use crate::thread_memory::ThreadMemory;

/// The pager has missed a change, which is fatal even if the thread that made it is dead.
#[derive(Debug, thiserror::Error)]
enum OutOfStep {
    #[error("a process was killed while it changed memory that another shares")]
    Abandoned,
    #[error("a change to its memory could not be followed: {0}")]
    NotFollowed(io::Error),
}

pub fn is_out_of_step(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|inner| inner.is::<OutOfStep>())
}

/// The kernel never sees the name, because the call becomes an `open`. See memfd_create(2).
fn objection_to_memfd_name(thread: &ThreadMemory, mut address: u64) -> Option<i32> {
    let mut name = [0; 250];
    let (first, second) = name.split_at_mut(250.min(PAGE - address % PAGE) as usize);
    for part in [first, second].into_iter().filter(|part| !part.is_empty()) {
        match thread.read(address, part) {
            Err(_) => return Some(libc::EFAULT),
            Ok(()) if part.contains(&0) => return None,
            Ok(()) => address += part.len() as u64,
        }
    }
    Some(libc::EINVAL)
}

/// The error of a call that we must refuse, because the kernel would not.
pub fn objection(job: &Job, tracees: &Tracees, tracee: Tracee, call: &LayoutCall) -> io::Result<Option<i32>> {
    Ok(match call {
        LayoutCall::Attach(attach) => {
            let mut segments = job.segments.borrow_mut();
            segments.refresh(tracee)?;
            // By the time that the kernel looked, there could be a segment that we would not cover.
            (segments.bytes(attach.id) == 0).then_some(libc::EINVAL)
        }
        LayoutCall::Map(map) if map.has(libc::MAP_ANONYMOUS) => {
            (map.flags & libc::MAP_TYPE == libc::MAP_SHARED_VALIDATE).then_some(libc::EINVAL)
        }
        LayoutCall::CreateMemfd { name, .. } => objection_to_memfd_name(&tracees.memory_of(tracee), *name),
        _ => None,
    })
}

/// Returns the call's result if it is to be skipped.
pub fn begin(
    job: &Job,
    tracees: &mut Tracees,
    charges: &Charges,
    tracee: Tracee,
    entry: &Registers,
    call: LayoutCall,
) -> io::Result<Option<i64>> {
    if let LayoutCall::LockAll { flags } = call {
        return memory_locks::lock_all(job, tracees, tracee, entry, flags).map(Some);
    }
    let new_locks = tracees.space_of(tracee).paged().map_or(Ok(0), |it| it.bytes_locked_by(job, &call))?;
    if new_locks > 0
        && let Some(errno) = memory_locks::objection(job, tracees, tracee, &call, new_locks)?
    {
        // `brk` fails by giving the old break, which is what 0 asks for.
        let LayoutCall::Break(_) = call else { return Ok(Some(failure(errno))) };
        return begin(job, tracees, charges, tracee, entry, LayoutCall::Break(0));
    }
    let space = tracees.space_of_mut(tracee);
    if call == LayoutCall::AddFilter {
        empty_core_filter(space, tracee);
    }
    let Memory::Paged(paged) = &mut space.memory else {
        if let LayoutCall::Map(map) = &call {
            paged::count_if_shared(job, tracee, map);
            // Otherwise the kernel would ask this node for the RAM, however far `mremap` makes the mapping grow.
            // Neighbours need the flag too, since mappings that differ in it do not merge.
            if map.flags & !(libc::MAP_FIXED | libc::MAP_FIXED_NOREPLACE)
                == libc::MAP_PRIVATE | libc::MAP_ANONYMOUS
            {
                if !returns_at_once(tracee, entry) {
                    space.layout_call = Some(CallInProgress { tracee, registers: *entry, effect: None });
                }
                tracee.set_registers(&Registers { r10: entry.r10 | libc::MAP_NORESERVE as u64, ..*entry })?;
            }
        }
        space.follow_if_shared(tracee, entry);
        return Ok(None);
    };
    let unpaged_bytes = paged.unpaged_bytes();
    let plan = match paged.plan(job, tracee, entry, call)? {
        Plan::Ignore if new_locks > 0 => Plan::Run(Box::new(*entry), Effect::none()),
        Plan::Answer(result) => Plan::Answer(paged.lock_if_asked(job, entry, result)?),
        plan => plan,
    };
    if paged.unpaged_bytes() > unpaged_bytes {
        charges.make_room(tracees);
    }
    match plan {
        Plan::Ignore => {
            tracees.space_of_mut(tracee).follow_if_shared(tracee, entry);
            Ok(None)
        }
        Plan::Answer(result) => Ok(Some(result)),
        Plan::Run(registers, effect) => {
            tracees.space_of_mut(tracee).layout_call =
                Some(CallInProgress { tracee, registers: *entry, effect: Some(effect) });
            if *registers != *entry {
                tracee.set_registers(&registers)?;
            }
            Ok(None)
        }
    }
}

/// Whether the code after the thread's call only checks for an error and returns, as the C library's does. No caller expects
/// a function to keep the register with the call's flags, so that needs no stop to be put back.
fn returns_at_once(tracee: Tracee, entry: &Registers) -> bool {
    let mut code = [0; 9];
    // The next page may be one that the storage nodes would have to send.
    (entry.rip - 1) % PAGE + (code.len() as u64) < PAGE
        && tracee.read(entry.rip, &mut code).is_ok()
        // cmp rax, -4096; ja failure; ret
        && matches!(code, [0x48, 0x3d, 0x00, 0xf0, 0xff, 0xff, 0x77, _, 0xc3])
}

/// The thread is on its way out of its layout call.
pub fn on_exit(
    job: &Job,
    tracees: &mut Tracees,
    remote_writes: &mut RemoteWrites,
    tracee: Tracee,
) -> io::Result<()> {
    let exit = tracee.registers()?;
    // We may have changed a light process's flags for `mmap`.
    let r10 = tracees.space_of(tracee).layout_call.as_ref().map_or(exit.r10, |call| call.registers.r10);
    let restored =
        end(job, tracees, remote_writes, tracee, Some(exit.rax as i64))?.unwrap_or(Registers { r10, ..exit });
    if restored != exit {
        tracee.set_registers(&restored)?;
    }
    Ok(())
}

/// For a thread that is gone with no stop at its exit. If it was killed just before we resumed it, its call never ran.
/// Only a second kill, as during a core dump, hides one that did, and that matters only if another process shares its memory.
pub fn abandon(
    job: &Job,
    tracees: &mut Tracees,
    remote_writes: &mut RemoteWrites,
    tracee: Tracee,
) -> io::Result<()> {
    let (task, space) = (tracees.task(tracee), tracees.space_of(tracee));
    let effect =
        space.layout_call.as_ref().filter(|it| it.tracee == tracee).and_then(|it| it.effect.as_ref());
    let sharers: Vec<_> = match effect {
        Some(_) => {
            space.users.iter().copied().filter(|&it| tracees.task(it).process != task.process).collect()
        }
        None => Vec::new(),
    };
    let unseen =
        space.paged().zip(effect).filter(|(paged, it)| !sharers.is_empty() && paged.may_be_out_of_step(it));
    let result = unseen.and_then(|(paged, effect)| paged.evident_result(effect));
    if unseen.is_some() && result.is_none() {
        for sharer in sharers {
            if !tracees.task(sharer).is_vfork_child {
                return Err(io::Error::other(OutOfStep::Abandoned));
            }
            // It has yet to run its program, so this is as if the kill had come before the `vfork`.
            kill(sharer.0, Signal::KILL);
        }
    }
    end(job, tracees, remote_writes, tracee, result).map(drop)
}

/// Ends the thread's layout call, if it has one. Returns the registers that it is to go on with, if it was paged.
pub fn end(
    job: &Job,
    tracees: &mut Tracees,
    remote_writes: &mut RemoteWrites,
    tracee: Tracee,
    result: Option<i64>,
) -> io::Result<Option<Registers>> {
    let call = tracees.space_of_mut(tracee).take_call_of(tracee);
    let remap = call.as_ref().and_then(|call| call.effect.as_ref()?.remap());
    if let (Some(remap), Some(to @ 0..)) = (remap, result) {
        remote_writes.follow_move(tracees.task(tracee).space, remap, to as u64);
    }
    let space = tracees.space_of_mut(tracee);
    let (Some(CallInProgress { registers, effect: Some(effect), .. }), Memory::Paged(paged)) =
        (call, &mut space.memory)
    else {
        return Ok(None);
    };
    let finished = paged.finish(job, tracee, effect, result.unwrap_or(failure(libc::ENOSYS)));
    match finished.and_then(|result| paged.lock_if_asked(job, &registers, result)) {
        Ok(result) => Ok(Some(Registers { rax: result as u64, ..registers })),
        Err(error) => Err(io::Error::other(OutOfStep::NotFollowed(error))),
    }
}
