//! One thread: what the kernel shows its tracer, and what only the thread itself can ask for.

use std::io;
use std::time::{Duration, Instant};

use libc::*;
use linux_raw_sys::elf_uapi::NT_X86_XSTATE;
use rustix::thread::sched_getaffinity;
use sk_manifest::{CpuTimes, InterruptedCall, Pid, Rseq, Thread};
use sk_sys::checkpoint::words_of;
use sk_sys::ptrace::{Registers, Tracee};

use super::{Result, lasting, name_of, not_now};
use crate::addresses::PAGE;
use crate::batch::{Caller, Workspace};
use crate::filter::own::has_own_filter;
use crate::inject::{Borrowed, Position};
use crate::job::Job;
use crate::procfs::{self, Fields};
use crate::restart::{clock_of_sleep, find_deadline};
use crate::sizes::Subject;
use crate::stops::Stops;
use crate::tracer::thread_settings;
use crate::tracer::tracees::Tracees;

/// Has a parked thread make calls. It is left as it was, with its pause to be handled afresh.
pub fn borrow<T>(
    stops: &mut Stops,
    tracees: &Tracees,
    thread: Tracee,
    workspace: Workspace,
    work: impl FnOnce(&mut Caller) -> T,
) -> Result<T> {
    // Its filter might kill it for a call that it did not make.
    if has_own_filter(thread.0)? {
        return lasting("has a seccomp filter of its own");
    }
    // The kernel stores there as the thread runs, and a fault that waited for room could be waiting for us.
    let (rseq, bytes, _) = thread.rseq_registration()?;
    let _pin = tracees.memory_of(thread).pin(rseq, bytes.into()).ok();
    let mut borrowed = Borrowed::new(stops, thread, Position::Paused)?;
    let result = work(&mut borrowed.caller(workspace));
    borrowed.give_back()?;
    Ok(result)
}

pub fn describe(
    job: &Job,
    stops: &mut Stops,
    tracees: &mut Tracees,
    thread: Tracee,
    workspace: Workspace,
) -> Result<Thread> {
    let asked = borrow(stops, tracees, thread, workspace, ask)??;
    let (status, (registers, call)) =
        (Fields::of(thread.0, "status")?, save_call(stops, tracees, thread, workspace)?);
    // It may have read half of this kernel's clock data.
    if (registers.orig_rax as i64) < 0
        && procfs::mapping_at(thread.0, registers.rip)?.is_some_and(|it| it.name == "[vdso]")
    {
        return not_now("is reading the clock");
    }
    // A rebuilt job's CPU clocks begin at zero.
    if clock_of_sleep(&registers).is_some_and(|clock| clock == CLOCK_PROCESS_CPUTIME_ID || clock < 0) {
        return not_now("sleeps on a clock of CPU time");
    }
    if status.number("CapAmb:", 16)? != 0 {
        return lasting("has ambient capabilities");
    }
    let (tid, (address, bytes, signature)) =
        (status.number("NSpid:", 10)? as Pid, thread.rseq_registration()?);
    let allowed = sched_getaffinity(rustix::process::Pid::from_raw(thread.0)).map_err(io::Error::from)?;
    let subject = Subject { process: tracees.task(thread).process, thread: Some(thread) };
    Ok(Thread {
        tid,
        name: name_of(thread)?,
        registers: words_of(registers),
        extended_registers: thread.register_set(NT_X86_XSTATE)?,
        call,
        blocked_signals: thread.blocked_signals()?,
        rseq: (address != 0).then_some(Rseq { address, bytes, signature }),
        robust_list: thread.robust_list()?,
        credentials: status.credentials()?,
        cpus: (0..job.machine.cpus.len()).filter(|&place| allowed.is_set(job.machine.cpus[place])).collect(),
        times: asked.times + job.resumed.borrow().of_thread(tid),
        counters: Some(job.sizes.borrow().counters.shown(subject)?),
        ..asked
    })
}

fn save_call(
    stops: &mut Stops,
    tracees: &mut Tracees,
    thread: Tracee,
    workspace: Workspace,
) -> Result<(Registers, InterruptedCall)> {
    let memory = tracees.memory_of(thread);
    loop {
        let restart = &mut tracees.task_mut(thread).restart;
        if restart.is_owed_an_error() {
            return not_now("has yet to hear that a connection has broken");
        }
        let Some((registers, call)) = restart.save(&memory, thread.registers()?, Instant::now()) else {
            return not_now("is in a sleep whose beginning was not seen");
        };
        let Some((address, bytes)) = restart.lacks_deadline(&registers) else { return Ok((registers, call)) };
        // Only a small pin spares its faults the wait for room.
        let pages = (address - address % PAGE..address.saturating_add(bytes)).step_by(PAGE as usize);
        let _pins: Vec<_> = pages.map(|page| memory.pin(page, PAGE).ok()).collect();
        let finding = borrow(stops, tracees, thread, workspace, |caller| {
            find_deadline(caller, clock_of_sleep(&registers))
        })??;
        match tracees.task_mut(thread).restart.learn(finding) {
            Some(registers) => thread.set_registers(&registers)?,
            None => return not_now("is in a sleep whose end could not be found"),
        }
    }
}

fn ask(caller: &mut Caller) -> io::Result<Thread> {
    let mut batch = caller.batch();
    let [stack, death_signal, tid_address, scheduling, usage] =
        [3, 1, 1, 6, 18].map(|words| batch.reserve(words));
    batch.call(SYS_sigaltstack, &[0, stack]);
    batch.prctl(PR_GET_PDEATHSIG, &[death_signal]);
    batch.prctl(PR_GET_TID_ADDRESS, &[tid_address]);
    batch.call(SYS_sched_getattr, &[0, scheduling, 48]);
    batch.call(SYS_getrusage, &[RUSAGE_THREAD as u64, usage]);
    let (personality, slack) =
        (batch.call(SYS_personality, &[u32::MAX.into()]), batch.prctl(PR_GET_TIMERSLACK, &[]));
    let keeping = batch.prctl(PR_GET_KEEPCAPS, &[]);
    let results = caller.run(batch)?;
    let ([parent_death_signal], [tid_address]) = (results.words(death_signal), results.words(tid_address));
    Ok(Thread {
        signal_stack: results.words(stack),
        parent_death_signal,
        tid_address,
        scheduling: results.words(scheduling),
        personality: results.value(personality),
        timer_slack_ns: results.value(slack),
        keeps_capabilities: results.value(keeping) != 0,
        times: times(results.words(usage)),
        settings: thread_settings::ask(caller)?,
        ..Thread::default()
    })
}

/// From a `struct rusage`.
pub fn times([user, user_us, system, system_us, _, _, _, _, counts @ ..]: [u64; 18]) -> CpuTimes {
    let time = |seconds, microseconds| {
        Duration::from_secs(seconds).saturating_add(Duration::from_micros(microseconds))
    };
    CpuTimes { user: time(user, user_us), system: time(system, system_us), counts }
}
