//! One live process, with what its threads have in common.

use std::cmp::Ordering::Equal;
use std::collections::HashMap;
use std::io;

use libc::*;
use linux_raw_sys::general::{F_GETOWN_EX, F_GETSIG};
use sk_manifest::{Live, Pid, SignalInformation, Usage};
use sk_sys::measuring::compare_descriptor_tables;
use sk_sys::ptrace::{Stop, Tracee};

use super::files::Files;
use super::workspace::with_workspace;
use super::{Result, lasting, memory, not_now, thread, timers};
use crate::addresses::PAGE;
use crate::batch::Caller;
use crate::filter::later;
use crate::job::Job;
use crate::procfs::{self, Fields};
use crate::sizes::Subject;
use crate::stops::Stops;
use crate::tracer::mapping_settings::Policies;
use crate::tracer::tracees::{Memory, Tracees};

const ARCH_GET_XCOMP_PERM: u64 = 0x1022;
const MEMBARRIER_CMD_GET_REGISTRATIONS: u64 = 1 << 9;
const PR_GET_MDWE: i32 = 66;
const PROTECTION_KEYS: std::ops::Range<u64> = 1..16;

/// `zombies_usage` gets what the kernel has for its dead children, which only it can ask for.
pub fn describe(
    job: &Job,
    stops: &mut Stops,
    tracees: &mut Tracees,
    files: &mut Files,
    process: Tracee,
    zombies_usage: &mut HashMap<Pid, Usage>,
) -> Result<Live> {
    let mut threads: Vec<_> = tracees.threads_of(process).collect();
    threads.sort_by_key(|&thread| thread != process);
    refuse_odd_threads(tracees, process, &threads)?;
    if !matches!(tracees.space_of(process).memory, Memory::Light(_) | Memory::Paged(_)) {
        return not_now("has yet to get its agent");
    }
    let mut live = Live {
        descriptors: files.descriptors_of(process)?,
        program: files.inodes.describe(format!("/proc/{}/exe", process.0).as_ref())?,
        directory: files.inodes.describe(format!("/proc/{}/cwd", process.0).as_ref())?,
        umask: Fields::of(process.0, "status")?.number("Umask:", 8)? as u32,
        timers: timers::list(process)?,
        counters: Some(job.sizes.borrow().counters.shown(Subject::whole(process))?),
        used_shared_memory: job.shared_files.touches().save(process.0 as u32),
        is_only_forked: procfs::is_only_forked(process.0)?,
        noted: tracees.task(process).noted,
        is_watched: tracees.task(process).watched_until.is_some(),
        tallies: job.sizes.borrow().counters.shown_tallies(process),
        ..Live::default()
    };

    let mappings = procfs::mappings(process.0)?;
    let mut policies = Policies::default();
    let (pending, program_break) = with_workspace(stops, tracees, process, |stops, tracees, workspace| {
        // A timer that fires meanwhile could be saved both as a signal and as yet to fire, or as neither.
        let before = all_pending(process, &threads)?;
        let program_break = thread::borrow(stops, tracees, process, workspace, |caller| {
            files.ask_for_peers(caller)?;
            policies = Policies::ask(caller, &mappings)?;
            live.continued_children = ask_for_children(tracees, caller, zombies_usage)?;
            ask_leader(job, caller, &mut live)
        })??;
        for &thread in &threads {
            live.threads.push(thread::describe(job, stops, tracees, thread, workspace)?);
        }
        if all_pending(process, &threads)? == before {
            Ok((before, program_break))
        } else {
            not_now("has just been sent a signal")
        }
    })?;

    let queues = live.threads.iter_mut().map(|thread| &mut thread.pending).chain([&mut live.pending]);
    queues.zip(pending).for_each(|(queue, signals)| *queue = signals);
    timers::complete(job, tracees, &threads, &mut live)?;
    // Last, since the kernel stores to a thread's rseq area whenever the thread has run.
    let paged = tracees.space_of(process).paged();
    Ok(Live { space: memory::describe(files, paged, process, &policies, program_break)?, ..live })
}

/// Gives a process that has been described the filters that it lacks.
pub fn add_filters(stops: &mut Stops, tracees: &mut Tracees, process: Tracee) -> Result<()> {
    let is_lean = tracees.task(process).is_lean();
    if later::lacking(process.0, is_lean)?.is_empty() {
        return Ok(());
    }
    with_workspace(stops, tracees, process, |stops, tracees, workspace| {
        Ok(thread::borrow(stops, tracees, process, workspace, |caller| later::add_lacking(caller, is_lean))??)
    })
}

fn refuse_odd_threads(tracees: &Tracees, process: Tracee, threads: &[Tracee]) -> Result<()> {
    if tracees.space_of(process).users.len() != threads.len() {
        return not_now("shares its address space with another process");
    }
    for &thread in threads {
        let task = tracees.task(thread);
        if tracees.paused_stop(thread) != Some(Stop::Paused { job_control: false }) {
            return not_now("has been stopped by a signal");
        }
        if task.exit_action.is_some() || task.remote_write.is_some() {
            return not_now("is between two parts of a system call");
        }
        if compare_descriptor_tables(process.0 as u32, thread.0 as u32) != Some(Equal)
            || process.compare_directories(thread)? != Equal
        {
            return lasting("has a thread with descriptors or a working directory of its own");
        }
    }
    Ok(())
}

/// Gives the kernel's program break.
fn ask_leader(job: &Job, caller: &mut Caller, live: &mut Live) -> Result<u64> {
    let mut batch = caller.batch();
    let mut ask = |words: usize, number: i64, before: &[u64], after: &[u64]| {
        let place = batch.reserve(words);
        batch.call(number, &[before, &[place], after].concat());
        place
    };
    let actions: Vec<_> = (1..=64).map(|signal| ask(4, SYS_rt_sigaction, &[signal, 0], &[8])).collect();
    let limits = std::array::from_fn(|resource| ask(2, SYS_getrlimit, &[resource as u64], &[]));
    let interval_timers = [0, 1, 2].map(|which| ask(4, SYS_getitimer, &[which], &[]));
    let timers: Vec<_> =
        live.timers.iter().map(|it| ask(4, SYS_timer_gettime, &[it.id as u64], &[])).collect();
    let [own, children] =
        [RUSAGE_SELF, RUSAGE_CHILDREN].map(|whose| ask(18, SYS_getrusage, &[whose as u64], &[]));
    let subreaper = ask(1, SYS_prctl, &[PR_GET_CHILD_SUBREAPER as u64], &[]);
    let permitted = ask(1, SYS_arch_prctl, &[ARCH_GET_XCOMP_PERM], &[]);
    let [dumpable, huge_pages, denials] =
        [PR_GET_DUMPABLE, PR_GET_THP_DISABLE, PR_GET_MDWE].map(|option| batch.prctl(option, &[]));
    let barriers = batch.call(SYS_membarrier, &[MEMBARRIER_CMD_GET_REGISTRATIONS]);
    let program_break = batch.call(SYS_brk, &[0]);
    let place = batch.reserve(1);
    let segment_table = batch.try_call(SYS_modify_ldt, &[0, place, 8]);
    // This call fails for a key that the process has not allocated.
    let last_page = caller.workspace.range().end - PAGE;
    let keys: Vec<_> =
        PROTECTION_KEYS.map(|key| batch.try_call(SYS_pkey_mprotect, &[last_page, PAGE, 0, key])).collect();
    let owners: Vec<_> = (live.descriptors.iter())
        .map(|it| {
            // `F_GETOWN` would give a group's id as a negative number, which can pass for an error.
            let owner = batch.reserve(1);
            batch.try_call(SYS_fcntl, &[it.number as u64, F_GETOWN_EX.into(), owner]);
            (owner, batch.try_call(SYS_fcntl, &[it.number as u64, F_GETSIG.into()]))
        })
        .collect();
    let results = caller.run(batch)?;

    live.actions = actions.into_iter().map(|place| results.words(place)).collect();
    live.limits = limits.map(|place| results.words(place));
    live.interval_timers = interval_timers.map(|place| results.words(place));
    live.timers.iter_mut().zip(timers).for_each(|(timer, place)| timer.setting = results.words(place));
    (live.is_subreaper, [live.permitted_registers]) =
        (results.words(subreaper) != [0], results.words(permitted));
    (live.is_dumpable, live.huge_page_setting) = (results.value(dumpable) == 1, results.value(huge_pages));
    live.barriers = results.value(barriers);

    let (process, peaks) = (caller.tracee, &job.sizes.borrow().peaks);
    let earlier = job.resumed.borrow().of_process(job.pids.borrow().own_pid(process)?);
    let usage = |place, earlier, peak_bytes: u64| {
        let here = usage_in(results.words(place));
        Usage { times: here.times + earlier, peak_bytes: peak_bytes.max(here.peak_bytes) }
    };
    live.usage = usage(own, earlier.own, peaks.own(process, process));
    live.usage_of_children = usage(children, earlier.children, peaks.of_children(process));

    let mut has_other_owners = false;
    for (descriptor, (owner, signal)) in live.descriptors.iter_mut().zip(owners) {
        let ([owner], signal) = (results.words(owner), results.value(signal) as i32);
        let (kind, id) = (owner as u32, (owner >> 32) as i32);
        descriptor.killed_group = crate::tripwires::killed_group(kind, id, signal);
        has_other_owners |= descriptor.killed_group.is_none() && (id, signal) != (0, 0);
    }
    let obstacles = [
        (live.limits[RLIMIT_CPU as usize][0] != RLIM_INFINITY, "has a limit on its CPU time"),
        (keys.into_iter().any(|key| results.outcome(key).is_ok()), "has memory protection keys"),
        (has_other_owners, "has used F_SETOWN or F_SETSIG on an open file"),
        (results.value(segment_table) != 0, "has a local descriptor table"),
        (results.value(denials) != 0, "has denied itself executable memory"),
    ];
    let obstacle = obstacles.into_iter().find(|(is_there, _)| *is_there);
    obstacle.map_or(Ok(results.value(program_break)), |(_, reason)| lasting(reason))
}

/// From a `struct rusage`.
fn usage_in(words @ [_, _, _, _, peak_kib, ..]: [u64; 18]) -> Usage {
    Usage { times: thread::times(words), peak_bytes: peak_kib << 10 }
}

/// Gives the children that have been continued, and not yet reported.
fn ask_for_children(
    tracees: &Tracees,
    caller: &mut Caller,
    zombies_usage: &mut HashMap<Pid, Usage>,
) -> io::Result<Vec<Pid>> {
    let (mut batch, mut asked, mut continued) = (caller.batch(), Vec::new(), Vec::new());
    for thread in tracees.threads_of(caller.tracee) {
        for child in procfs::children(thread.0)? {
            let Some(pid) = procfs::own_pid(child) else { continue };
            let (is_alive, report, usage) = (
                tracees.contains(Tracee(child)),
                batch.put_words(&SignalInformation::default()),
                batch.reserve(18),
            );
            let flags = WNOHANG | WNOWAIT | if is_alive { WCONTINUED } else { WEXITED };
            batch.try_call(SYS_waitid, &[P_PID.into(), pid as u64, report, flags as u64, usage]);
            asked.push((pid, is_alive, report, usage));
        }
    }
    if asked.is_empty() {
        return Ok(continued);
    }
    let results = caller.run(batch)?;
    for (pid, is_alive, report, usage) in asked {
        if !is_alive {
            zombies_usage.insert(pid, usage_in(results.words(usage)));
        } else if results.words(report) != [0] {
            continued.push(pid);
        }
    }
    Ok(continued)
}

/// The signals that wait for each thread, and last those for the whole process.
fn all_pending(process: Tracee, threads: &[Tracee]) -> Result<Vec<Vec<SignalInformation>>> {
    threads.iter().map(|&thread| pending(thread, false)).chain([pending(process, true)]).collect()
}

fn pending(thread: Tracee, of_process: bool) -> Result<Vec<SignalInformation>> {
    let set = Fields::of(thread.0, "status")?.number(if of_process { "ShdPnd:" } else { "SigPnd:" }, 16)?;
    if set & procfs::signal_set([SIGKILL, SIGSTOP]) != 0 {
        return not_now("is about to be killed or stopped");
    }
    let mut queued = thread.queued_signals(of_process)?;
    // When a user has too many signals queued, the kernel keeps only the bit.
    let bare = set & !procfs::signal_set(queued.iter().map(|information| information[0] as i32));
    let signals = (1..=64).filter(|signal| bare >> (signal - 1) & 1 == 1);
    queued.extend(signals.map(|signal| std::array::from_fn(|word| if word == 0 { signal } else { 0 })));
    Ok(queued)
}
