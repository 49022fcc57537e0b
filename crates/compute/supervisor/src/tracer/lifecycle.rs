//! What the birth, `execve` and exit of a thread do to the table.

use std::io;

use sk_sys::ptrace::{Registers, Stop, Tracee};

use super::charges::Charges;
use super::tracees::{Light, Memory, Task, Tracees};
use crate::futex_words::FutexWords;
use crate::job::Job;
use crate::procfs;

/// The code segment of 64-bit programs.
const USER_CS: u64 = 0x33;

/// Takes on the child that the parent's `call` has made. Returns whether it has a new address space.
pub fn add_child(
    job: &Job,
    tracees: &mut Tracees,
    parent: Tracee,
    child: Tracee,
    call: &Registers,
) -> io::Result<bool> {
    let flags = match call.orig_rax as i64 {
        libc::SYS_clone => call.rdi as i32,
        libc::SYS_vfork => libc::CLONE_VM | libc::CLONE_VFORK,
        _ => 0,
    };
    let is_fork = flags & libc::CLONE_VM == 0;
    let space = if is_fork {
        let memory = memory_for_child(job, tracees, parent)?;
        let space = tracees.add_space(memory);
        tracees.space_mut(space).own_core_filter = tracees.space_of(parent).own_core_filter;
        space
    } else {
        tracees.task(parent).space
    };
    let process = if flags & libc::CLONE_THREAD != 0 { tracees.task(parent).process } else { child };
    let tid_address = if flags & libc::CLONE_CHILD_CLEARTID != 0 { call.r10 } else { 0 };
    let holds_up_parent = flags & libc::CLONE_VFORK != 0;
    let is_vfork_child = !is_fork && holds_up_parent;
    let is_guest = !is_fork && process == child;
    let (creator, traps) = (Some(parent), tracees.task(parent).traps);
    tracees.add(
        child,
        Task {
            traps,
            creator,
            tid_address,
            is_vfork_child,
            holds_up_parent,
            is_guest,
            ..Task::new(process, space)
        },
    );
    job.shared_files.touches().note_thread(child.0 as u32, process.0 as u32);
    job.pids.borrow_mut().end_clone(parent);
    let own_pid = job.pids.borrow_mut().note_child(child)?;
    job.resumed.borrow_mut().note_birth(own_pid);
    job.sizes.borrow_mut().counters.note_birth(process, child);
    if process == child {
        job.sizes.borrow_mut().peaks.note_birth(tracees.task(parent).process, child, own_pid);
    }
    Ok(is_fork)
}

/// Ends the parent's layout call, which is the fork.
fn memory_for_child(job: &Job, tracees: &mut Tracees, parent: Tracee) -> io::Result<Memory> {
    let space = tracees.space_of_mut(parent);
    let call = space.take_call_of(parent);
    let forked = match &space.memory {
        Memory::Light(light) => return Ok(Memory::Light(Light { is_wanted: false, ..*light })),
        Memory::Paged(paged) => call.and_then(|call| paged.for_child(job, call.effect?.into_fork()?)),
        Memory::Forked(_) | Memory::Ending => None,
    };
    forked.map(Memory::Forked).ok_or_else(|| io::Error::other("a process was forked unseen"))
}

/// The child of a thread that was killed in its `clone`, if it made one.
pub fn unreported_child(tracees: &Tracees, parent: Tracee, registers: &Registers) -> Option<Tracee> {
    let is_clone = matches!(registers.orig_rax as i64, libc::SYS_clone | libc::SYS_fork | libc::SYS_vfork);
    let id = i32::try_from(registers.rax).ok().filter(|&id| is_clone && id > 0)?;
    let child = Tracee(parent.resolve(id).ok()?);
    (!tracees.contains(child) && !procfs::has_exited(child.0)).then_some(child)
}

/// Measures a light process that has just executed a program, and has it adopted at once if that is large.
pub fn begin_program(job: &Job, tracees: &mut Tracees, charges: &Charges, tracee: Tracee) -> io::Result<()> {
    if tracee.registers()?.cs != USER_CS {
        return Err(io::Error::other("it ran a 32-bit program, and the rack runs only x86-64 programs"));
    }
    let mapped_bytes = procfs::sizes(tracee.0)?.writable_bytes;
    let is_wanted = mapped_bytes > job.light_process_limit();
    let light = Light { mapped_bytes, is_wanted, is_fresh: is_wanted, ..Light::default() };
    tracees.space_of_mut(tracee).memory = Memory::Light(light);
    tracees.task_mut(tracee).must_pause = is_wanted;
    charges.expect_growth(tracees, tracee, if is_wanted { 0 } else { mapped_bytes });
    Ok(())
}

/// Parks a thread that has called `exit` while another's layout call holds memory, where its futex words could not be fetched.
pub fn delays_exit(tracees: &mut Tracees, tracee: Tracee, registers: &Registers) -> bool {
    let memory = tracees.memory_of(tracee);
    let must_wait = registers.orig_rax as i64 == libc::SYS_exit
        && memory.changing.as_ref().is_some_and(|held| !held.is_empty())
        && !procfs::is_dying(tracee.0);
    if must_wait {
        // A kill would end the wait with no further stop.
        let task = tracees.task_mut(tracee);
        task.resumed_words = Some(FutexWords::for_exit(&memory, task.tid_address));
    }
    must_wait && !tracees.admit(tracee, Stop::Exiting)
}

/// Notes that the thread is exiting, and keeps in the cache what the kernel is about to store to for it.
pub fn begin_exit(job: &Job, tracees: &mut Tracees, tracee: Tracee) {
    let space = tracees.space_of(tracee);
    let is_alone = space.paged().is_none() && space.users.len() == 1;
    // Nobody in a killed job waits for these words, and their pages may be lost.
    let words = if is_alone || job.memory.is_killed() {
        FutexWords::default()
    } else {
        FutexWords::for_exit(&tracees.memory_of(tracee), tracees.task(tracee).tid_address)
    };
    let mut resumed = job.resumed.borrow_mut();
    if resumed.generation > 0
        && let Ok(pid) = job.pids.borrow().own_pid(tracee)
        && let Some(heir) = resumed.note_exit(pid)
        && let Ok(parent) = tracee.resolve(heir)
    {
        job.sizes.borrow_mut().credit_children(Tracee(parent), resumed.of_process(heir).children);
    }
    tracees.task_mut(tracee).exit_words = Some(words);
}
