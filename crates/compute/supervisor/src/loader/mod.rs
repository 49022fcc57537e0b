//! Finishes loading a program whose static arrays are larger than this node's RAM.
//!
//! `execve` reserves a program's zeroed data, and Linux refuses any one reservation that exceeds its RAM and swap. By then
//! the old program is gone, so the call fails and the thread gets `SIGSEGV` (`fs/exec.c`, `fs/binfmt_elf.c`). The process
//! already has its new name, its `/proc/self/exe`, and its arguments and environment on a new stack. We drop the signal, and
//! have the thread do the rest with its own rights.

mod image;
mod stack;

use std::io;

use libc::*;
use sk_sys::ptrace::{Registers, Resume, Stop, Tracee};

use self::image::Image;
use self::stack::Stack;
use crate::batch::{Caller, Workspace};
use crate::job::Job;
use crate::procfs;
use crate::registers::{SYSCALL_INSTRUCTION, answered, failure, replaced};
use crate::stops::Stops;

const ARCH_MAP_VDSO_64: u64 = 0x2003;
const RSEQ_FLAG_UNREGISTER: u64 = 1;
/// Among the fields of proc_pid_stat(5). The kernel sets it last.
const ENVIRONMENT_END: usize = 51;

/// A thread's registration for restartable sequences.
///
/// Only an `execve` that succeeds ends it. After one that was cut short, the kernel would store to the old program's area
/// at each return to the thread, and fault. So the registration must be ended before the call.
#[derive(Clone, Copy)]
pub struct Rseq {
    pub address: u64,
    pub bytes: u64,
    signature: u64,
}

impl Rseq {
    pub fn of(tracee: Tracee) -> io::Result<Option<Self>> {
        let (address, bytes, signature) = tracee.rseq_registration()?;
        Ok((address != 0).then_some(Self { address, bytes: bytes.into(), signature: signature.into() }))
    }

    pub fn arguments_to_end(self) -> [u64; 4] {
        [self.address, self.bytes, RSEQ_FLAG_UNREGISTER, self.signature]
    }

    pub fn arguments_to_renew(self) -> [u64; 4] {
        [self.address, self.bytes, 0, self.signature]
    }
}

/// Whether the thread is leaving an `execve` that has run out of memory after it gave up the old program.
pub fn is_cut_short(tracee: Tracee) -> io::Result<bool> {
    let registers = tracee.registers()?;
    Ok([SYS_execve, SYS_execveat].contains(&(registers.orig_rax as i64))
        && registers.rax as i64 == failure(ENOMEM)
        && procfs::stat(tracee.0)?[ENVIRONMENT_END] == 0)
}

/// Takes such a thread at its first `stop`, and leaves it at the exit from a call, about to begin its program.
/// If that cannot be loaded, as under a `ulimit -v`, the thread is about to die of `SIGSEGV` after all.
///
/// Its `execve` passed so many environment `variables`. Nothing else tells them from the arguments.
pub fn finish(job: &Job, stops: &mut Stops, tracee: Tracee, stop: Stop, variables: usize) -> io::Result<()> {
    let (registers, blocked_signals) = (tracee.registers()?, tracee.blocked_signals()?);
    let [rip, rsp] = match load(job, stops, tracee, stop, variables) {
        Err(error) if stops.was_killed(tracee) => return Err(error),
        outcome => outcome.unwrap_or_default(),
    };
    let cleared = answered(&replaced(&registers, 0, &[0; 6]), 0);
    let [rbx, rbp, r12, r13, r14, r15, fs_base, gs_base, eflags] = [0; 9];
    tracee.set_registers(&Registers {
        rip,
        rsp,
        rbx,
        rbp,
        r12,
        r13,
        r14,
        r15,
        fs_base,
        gs_base,
        eflags,
        ..cleared
    })?;
    tracee.set_blocked_signals(blocked_signals)
}

/// Runs to its end the `execve` at which the thread is trapped. It must pass no environment, and have no [`Rseq`].
pub fn run_exec(job: &Job, caller: &mut Caller) -> io::Result<()> {
    match caller.run_until(Resume::ToSyscall, Stop::Executed) {
        Err(_) if is_cut_short(caller.tracee)? => {
            load(job, caller.stops, caller.tracee, Stop::Syscall, 0).map(drop)
        }
        outcome => outcome.and_then(|()| caller.finish_call().map(drop)),
    }
}

/// Returns the addresses of the first instruction and of the stack.
fn load(job: &Job, stops: &mut Stops, tracee: Tracee, stop: Stop, variables: usize) -> io::Result<[u64; 2]> {
    let mappings = procfs::mappings(tracee.0)?;
    let workspace = Workspace::outside(mappings.iter().map(|it| &it.range))?;
    let mut caller = Caller { stops, tracee, workspace };
    if stop != Stop::Signal(SIGSEGV) {
        // The kernel has unblocked it, and delivers it before any other.
        caller.run_until(Resume::Freely, Stop::Signal(SIGSEGV))?;
    }
    tracee.set_blocked_signals(u64::MAX)?;

    let mut segments = mappings.iter().filter(|it| it.is_private_file());
    let start = segments.clone().next().ok_or(io::ErrorKind::NotFound)?.range.start;
    // There is no vDSO to make calls from yet. This page is mapped afresh below.
    let code = segments.find(|it| it.protection & PROT_EXEC != 0).ok_or(io::ErrorKind::NotFound)?.range.start;
    tracee.patch(code, &SYSCALL_INSTRUCTION)?;
    caller.install_workspace(code)?;

    let program = Image::load_program(&mut caller, job.notification_fd()?, start)?;
    let interpreter =
        program.interpreter.as_ref().map(|path| Image::load_interpreter(&mut caller, path)).transpose()?;
    caller.call(SYS_arch_prctl, &[ARCH_MAP_VDSO_64])?;
    let stack = Stack::build(tracee, variables, &program, interpreter.as_ref())?;
    let Image { code, data, end, .. } = &program;
    let landmarks =
        [&[code.start, code.end, data.start, data.end, *end, *end][..], &stack.landmarks()].concat();
    caller.make(|batch| batch.set_landmarks(&landmarks, &stack.auxiliary_vector))?;

    let workspace = workspace.range();
    caller.swap_call(SYS_munmap, &[workspace.start, workspace.end - workspace.start])?;
    caller.finish_call()?;
    Ok([interpreter.unwrap_or(program).entry, stack.pointer])
}
