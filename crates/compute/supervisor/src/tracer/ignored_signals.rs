//! Keeps a signal that a process ignores from ending a call of one of its threads.
//!
//! Linux drops such a signal as it is sent. For a tracee it queues it, and wakes one thread, whose call `restart` carries on
//! when that thread stops for the signal. But if another thread takes the signal first, the woken one returns with no stop.
//!
//! | Source | Remedy |
//! |---|---|
//! | A call of the job's, or its pid 1 | `kills` pauses the threads first |
//! | A child's end, of which the kernel tells when we reap it | We pause them first |
//! | A child that stops or continues | They are *watched* from before it stops: each stops at the end of every call |
//! | A timer | They are watched from shortly before it fires |
//! | Any other, such as a terminal | They are watched for a while after each such signal, so only the first is a risk |

use std::io;
use std::time::{Duration, Instant};

use sk_sys::ptrace::{Registers, Tracee};

use super::signal_waits::{self, is_awaited, is_open};
use super::tracees::{Task, Tracees};
use crate::procfs::{self, Signals, signal_set};

pub const WATCH_TIME: Duration = Duration::from_secs(10);

/// Collects a dead thread. If it was the last of its process, the kernel signals the parent during this call.
pub fn reap(tracees: &mut Tracees, dead: Tracee) {
    let creator = tracees.find(dead).filter(|task| task.process == dead).and_then(|task| task.creator);
    if let Some(creator) =
        creator.filter(|&it| tracees.find(it).is_some_and(|it| tracees.contains(it.process)))
    {
        signal_waits::before_childs_end(tracees, creator);
    }
    if let Some((parent, signal)) = parent_at_risk(tracees, dead) {
        for thread in tracees.threads_of(parent).collect::<Vec<_>>() {
            tracees.pause_for(thread, signal_set([signal]));
        }
    }
    dead.reap();
}

fn parent_at_risk(tracees: &Tracees, child: Tracee) -> Option<(Tracee, i32)> {
    let task = tracees.find(child).filter(|task| task.process == child)?;
    let (parent, signal) = (parent_with_threads(tracees, child)?, procfs::exit_signal(child.0)?);
    let (sets, signals) = (Signals::of(parent.0).ok()?, signal_set([signal]));
    // With `SIG_IGN` the kernel sends no `SIGCHLD` at all.
    if sets.discarded() & signals == 0 || signal == libc::SIGCHLD && sets.ignored & signals != 0 {
        return None;
    }
    // The kernel aims the signal at the thread that made the child.
    let is_alive = |it: &Tracee| tracees.find(*it).is_some_and(|it| it.process == parent && !it.is_exiting());
    let is_open = |thread| is_open(tracees, thread, signals);
    let is_safe =
        |creator| is_awaited(creator, signals) || is_open(creator) && is_waiting_for_children(creator);
    let is_at_risk =
        !task.creator.filter(is_alive).is_some_and(is_safe) && tracees.threads_of(parent).any(is_open);
    is_at_risk.then_some((parent, signal))
}

/// Such a thread is the one that the kernel wakes, and it restarts its call by itself.
fn is_waiting_for_children(thread: Tracee) -> bool {
    matches!(procfs::blocked_call(thread.0), Some(libc::SYS_wait4 | libc::SYS_waitid))
        && procfs::is_asleep(thread.0)
}

fn parent_with_threads(tracees: &Tracees, child: Tracee) -> Option<Tracee> {
    // Most jobs with many children have no threads, and need no look in `/proc`.
    tracees.tasks().find(|&(thread, task)| task.process != thread)?;
    Some(Tracee(procfs::parent(child.0)?)).filter(|&parent| tracees.has_threads(parent))
}

/// For a thread that has stopped to take `signal`.
pub fn on_signal(tracees: &mut Tracees, thread: Tracee, signal: i32) -> io::Result<()> {
    let process = tracees.task(thread).process;
    if procfs::STOPPING.contains(&signal) {
        watch_parent(tracees, process);
    }
    if tracees.has_threads(process) && !is_foreseen(thread, signal)? && procfs::ignores(thread.0, signal)? {
        watch(tracees, process);
    }
    Ok(())
}

/// For a thread at the entry to a call that sets a timer.
pub fn on_set_timer(tracees: &mut Tracees, thread: Tracee, entry: &Registers) {
    let (process, memory) = (tracees.task(thread).process, tracees.memory_of(thread));
    tracees.task_mut(process).timers.note(&memory, entry, Instant::now());
    foresee_timers(tracees, process);
}

/// Watches the process if one of its timers is about to send a signal that it ignores.
pub fn foresee_timers(tracees: &mut Tracees, process: Tracee) {
    if tracees.has_threads(process) {
        let signals = tracees.task_mut(process).timers.imminent_signals(process, Instant::now());
        if signals != 0 && Signals::of(process.0).is_ok_and(|it| it.discarded() & signals != 0) {
            watch(tracees, process);
        }
    }
}

/// Whether it is of a kind that we pause threads for, or that goes to one thread alone.
fn is_foreseen(thread: Tracee, signal: i32) -> io::Result<bool> {
    let code = thread.signal_information()?[1] as i32;
    Ok(match code {
        libc::SI_USER | libc::SI_QUEUE | libc::SI_TKILL => true,
        libc::CLD_EXITED | libc::CLD_KILLED | libc::CLD_DUMPED => signal == libc::SIGCHLD,
        _ => false,
    })
}

/// Ends the watches that have run out, but not those on parents whose children may be continued at any time.
pub fn review_watches(tracees: &mut Tracees, now: Instant) {
    let timed = tracees.tasks().filter(|(_, task)| !task.timers.is_empty()).map(|(leader, _)| leader);
    Vec::from_iter(timed).into_iter().for_each(|process| foresee_timers(tracees, process));
    let is_due = |task: &Task| task.watched_until.is_some_and(|until| until <= now);
    let due: Vec<_> = tracees.tasks().filter(|(_, task)| is_due(task)).map(|(leader, _)| leader).collect();
    let stopped: Vec<_> =
        tracees.tasks().filter(|(_, task)| task.is_stopped).map(|(_, task)| task.process).collect();
    if !due.is_empty() {
        stopped.into_iter().for_each(|child| watch_parent(tracees, child));
    }
    for leader in due {
        tracees.task_mut(leader).watched_until.take_if(|until| *until <= now);
    }
}

fn watch_parent(tracees: &mut Tracees, child: Tracee) {
    let ignores = |parent: &Tracee| procfs::ignores(parent.0, libc::SIGCHLD).unwrap_or(false);
    if let Some(parent) = parent_with_threads(tracees, child).filter(ignores) {
        watch(tracees, parent);
    }
}

pub fn watch(tracees: &mut Tracees, process: Tracee) {
    if tracees.task_mut(process).watched_until.replace(Instant::now() + WATCH_TIME).is_none() {
        // Only from a stop can a thread be told to stop at its calls. A shielded one stops at its call's end anyway.
        for thread in tracees.threads_of(process).collect::<Vec<_>>() {
            tracees.pause_for(thread, u64::MAX);
        }
    }
}
