//! POSIX timers, of which the kernel shows too little.

use std::io;

use libc::*;
use sk_manifest::{Live, Timer, timer_of};
use sk_sys::ptrace::Tracee;

use super::{Result, not_now};
use crate::filter::unsaved::CALLERS_CLOCKS;
use crate::job::Job;
use crate::procfs::{self, Fields};
use crate::tracer::tracees::Tracees;

/// Call it as a freeze begins.
pub fn note_pending_signals(job: &Job, tracees: &Tracees) {
    let pending = |thread: Tracee| {
        let status = Fields::of(thread.0, "status")?;
        io::Result::Ok(status.number("SigPnd:", 16)? | status.number("ShdPnd:", 16)?)
    };
    let of_process = |process| tracees.threads_of(process).flat_map(pending).fold(0, |all, its| all | its);
    let leaders = tracees.tasks().filter(|&(thread, task)| task.process == thread).map(|(leader, _)| leader);
    let with_timers = leaders.filter(|&leader| list(leader).is_ok_and(|timers| !timers.is_empty()));
    job.pending_before_freeze.replace(with_timers.map(|process| (process, of_process(process))).collect());
}

/// For a process whose `threads` and pending signals have been described.
pub fn complete(job: &Job, tracees: &Tracees, threads: &[Tracee], live: &mut Live) -> Result<()> {
    let pending_before = job.pending_before_freeze.borrow().get(&threads[0]).copied().unwrap_or(0);
    for timer in &mut live.timers {
        // The wall clock goes on while the job is saved, so there an absolute time differs from a relative one.
        if job.has_dated_timers.get()
            && [CLOCK_REALTIME, CLOCK_TAI].contains(&timer.clock)
            && timer.setting[2..] != [0, 0]
        {
            return not_now("has a POSIX timer that may be set to a time of day");
        }
        // Nothing shows the overruns of a signal that has waited while the job ran, or whether the timer has withdrawn it.
        let mut pending = live.threads.iter().flat_map(|thread| &thread.pending).chain(&live.pending);
        if pending.any(|it| timer_of(it) == Some(timer.id))
            && pending_before & procfs::signal_set([timer.signal]) != 0
        {
            return not_now("has yet to take the signal of a POSIX timer");
        }
        // The list has the thread's id in the node's namespace.
        if timer.notify == SIGEV_THREAD_ID {
            let Some(target) = threads.iter().position(|thread| thread.0 == timer.thread) else {
                return not_now("has a POSIX timer for a thread that has ended");
            };
            timer.thread = live.threads[target].tid;
        }
        if CALLERS_CLOCKS.contains(&timer.clock) {
            let Some(maker) = threads.iter().position(|&it| tracees.task(it).own_timers.contains(&timer.id))
            else {
                return not_now("has a POSIX timer for the CPU time of a thread that we cannot find");
            };
            // The id of a CPU clock has its kind in three bits, below the inverted pid.
            timer.clock = !live.threads[maker].tid << 3 | timer.clock & 7;
        }
    }
    Ok(())
}

/// See proc_pid_timers(5).
pub fn list(process: Tracee) -> io::Result<Vec<Timer>> {
    let listed = Fields::of(process.0, "timers")?;
    let parse = |(((id, signal), notify), clock): (((&str, &str), &str), &str)| {
        let ((signal, value), (how, whom)) = (signal.split_once('/')?, notify.split_once('/')?);
        let (kind, target) = whom.split_once('.')?;
        Some(Timer {
            id: id.parse().ok()?,
            clock: clock.parse().ok()?,
            signal: signal.parse().ok()?,
            value: u64::from_str_radix(value, 16).ok()?,
            notify: match (how, kind) {
                ("none", _) => SIGEV_NONE,
                (_, "tid") => SIGEV_THREAD_ID,
                _ => SIGEV_SIGNAL,
            },
            thread: target.parse().ok()?,
            setting: [0; 4],
        })
    };
    let entries =
        listed.all("ID:").zip(listed.all("signal:")).zip(listed.all("notify:")).zip(listed.all("ClockID:"));
    entries.map(|entry| parse(entry).ok_or(io::ErrorKind::InvalidData.into())).collect()
}
