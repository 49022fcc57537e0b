//! Keeps a signal that comes during a pause for the thread that awaits it.
//!
//! `sigwait` unblocks its signals only while it waits, and a pause ends the wait. If another thread that does not block such a
//! signal went on first, it would take it, and most likely kill the process. So such a thread puts the signal back, and waits
//! until it is gone. The kernel queues a signal again if the thread blocks it when its tracer lets it go on.
//!
//! Our stops also lengthen the moment between two waits a hundredfold, so a thread that has just left one is given time to come back.
//!
//! The other way round, a waiter must not get an ignored signal that was queued only because its process is traced. No thread is
//! left in a wait while such a signal is sent, and a wait that begins while it is pending throws it away.

use std::io;
use std::time::{Duration, Instant};

use sk_sys::ptrace::{Registers, Stop, Tracee};

use super::Tracer;
use super::tracees::{ExitAction, Reason, ReturnedSignal, Tracees};
use crate::procfs::{self, STOPPING, Signals, signal_set};
use crate::restart::has_left_signal_wait;

const LOOK_INTERVAL: Duration = Duration::from_micros(30);
/// A thread that gets no CPU must not hold up the rest of its job for ever.
const PATIENCE: Duration = Duration::from_secs(2);
/// A thread that computes for this long after a wait is not about to wait again.
const TIME_TO_COME_BACK: Duration = Duration::from_millis(200);

/// For a thread at the entry to `sigwait`.
pub fn begin(tracees: &mut Tracees, thread: Tracee, entry: &Registers) {
    let process = tracees.task(thread).process;
    if !tracees.has_threads(process) {
        return;
    }
    let (awaited, sets) = (note_awaited(tracees, thread, entry), Signals::of(thread.0).unwrap_or_default());
    let doubtful = awaited & sets.pending & !sets.own_pending & sets.discarded();
    let unwanted = doubtful & !reaching_waiters(tracees, process, doubtful);
    let task = tracees.task_mut(thread);
    task.restart.follow_signal_wait(entry, unwanted);
    // If another thread takes the signal first, this one must not go to sleep and throw away the next.
    task.must_pause |= unwanted != 0;
}

fn note_awaited(tracees: &mut Tracees, thread: Tracee, call: &Registers) -> u64 {
    let awaited = tracees.memory_of(thread).read_words(call.rdi).map_or(0, |[set]| set);
    tracees.task_mut(thread).restart.awaited = awaited;
    awaited
}

/// Call it just before the kernel tells the `creator`'s process of a child's end.
pub fn before_childs_end(tracees: &mut Tracees, creator: Tracee) {
    let (process, signals) = (tracees.task(creator).process, signal_set([libc::SIGCHLD]));
    tracees.task_mut(process).bereaved_thread = Some(creator);
    let restart = &mut tracees.task_mut(creator).restart;
    restart.is_owed_sigchld = restart.awaited & signals != 0;
    let is_waiter = |it: &Tracee| tracees.task(*it).restart.awaited_signals() & signals != 0;
    let waiters: Vec<_> = tracees.threads_of(process).filter(is_waiter).collect();
    if waiters.is_empty()
        || would_reach_a_waiter(tracees, process, libc::SIGCHLD)
        || !procfs::ignores(creator.0, libc::SIGCHLD).unwrap_or(false)
    {
        return;
    }
    waiters.iter().for_each(|&waiter| tracees.pause(waiter));
    let deadline = Instant::now() + PATIENCE;
    while !waiters.iter().all(|waiter| procfs::is_still(waiter.0)) && Instant::now() < deadline {
        std::thread::sleep(LOOK_INTERVAL);
    }
}

/// Whether the thread that a signal is aimed at waits for it. It then gets it, but if we paused it another might.
pub fn is_awaited(thread: Tracee, signals: u64) -> bool {
    procfs::awaited_signals(thread.0) & signals != 0
}

/// For a thread that has been asked to pause. Says whether it may yet take one of these signals in a `sigwait` before it does.
///
/// A wait that is interrupted takes whatever is queued by the time that its thread gets a CPU. So does one that is stopped at
/// its entry, since the thread pauses only on its way out.
pub fn may_take_before_pausing(tracees: &Tracees, thread: Tracee, signals: u64) -> bool {
    let has_awaited_them = tracees.task(thread).restart.awaited & signals != 0;
    signals != 0
        && tracees.paused_stop(thread).is_none()
        && procfs::blocked_call(thread.0).map_or(has_awaited_them, |call| call == libc::SYS_rt_sigtimedwait)
}

/// Whether the program has the thread neither block nor wait for any of these signals.
pub fn is_open(tracees: &Tracees, thread: Tracee, signals: u64) -> bool {
    let blocked = match tracees.find(thread).and_then(|task| task.exit_action.as_ref()) {
        Some(ExitAction::EndShield(shield)) => shield.own_mask(),
        Some(ExitAction::InjectedCall(call)) => call.own_mask(),
        _ => Signals::of(thread.0).map_or(u64::MAX, |it| it.blocked),
    };
    blocked & signals == 0 && !is_awaited(thread, signals)
}

/// For every stop. Returns true if the thread was about to take another's signal, and has been resumed to put that back.
pub fn return_signal(tracees: &mut Tracees, thread: Tracee, stop: Stop) -> io::Result<bool> {
    let task = tracees.task_mut(thread);
    if let Some(mask) = task.returned_signal.as_mut().and_then(|it| it.own_mask.take()) {
        // It fails only if the thread has been killed.
        _ = thread.set_blocked_signals(mask);
    }
    let Stop::Signal(signal) = stop else { return Ok(false) };
    let (process, signals) = (task.process, signal_set([signal]));
    let has_come_back = task.returned_signal.take().is_some_and(|it| it.signal == signal);
    if has_come_back
        || !tracees.threads_of(process).any(|it| tracees.task(it).restart.awaited & signals != 0)
        || tracees.task(thread).restart.awaited_signals() & signals != 0
        // Sending these has effects of its own.
        || signal == libc::SIGCONT || STOPPING.contains(&signal)
        || thread.signal_information()?[1] as i32 == libc::SI_TKILL
        || kept_for_waiters(tracees, process) & signals == 0
    {
        return Ok(false);
    }
    let (task, own_mask) = (tracees.task_mut(thread), thread.blocked_signals()?);
    thread.set_blocked_signals(own_mask | signals)?;
    (task.returned_signal, task.must_pause) =
        (Some(ReturnedSignal { signal, own_mask: Some(own_mask), since: None }), true);
    tracees.resume(thread, signal).map(|()| true)
}

/// The signals that any other thread must put back.
pub fn kept_for_waiters(tracees: &Tracees, process: Tracee) -> u64 {
    reaching_waiters(tracees, process, tracees.awaited_signals(process) | soon_awaited(tracees, process))
}

/// The signals that have no handler, and that some thread seems to be between two waits for.
fn soon_awaited(tracees: &Tracees, process: Tracee) -> u64 {
    let of_thread = |thread: Tracee| {
        let task = tracees.task(thread);
        let may_come_back = task.restart.awaited != task.restart.awaited_signals()
            && !task.is_stopped
            && matches!(procfs::blocked_call(thread.0), None | Some(-1 | libc::SYS_rt_sigtimedwait));
        let sets = may_come_back.then(|| Signals::of(thread.0).ok())??;
        Some(task.restart.awaited & sets.blocked & !sets.caught)
    };
    tracees.threads_of(process).filter_map(of_thread).fold(0, |all, set| all | set)
}

fn reaching_waiters(tracees: &Tracees, process: Tracee, among: u64) -> u64 {
    let signals = (1..=64).filter(|&signal| among & signal_set([signal]) != 0);
    signal_set(signals.filter(|&signal| would_reach_a_waiter(tracees, process, signal)))
}

/// Linux aims a process's signal at its leader, and a child's at the thread that made the child. If that thread is open to the
/// signal, it gets it or the signal is dropped.
fn would_reach_a_waiter(tracees: &Tracees, process: Tracee, signal: i32) -> bool {
    let creator =
        tracees.task(process).bereaved_thread.filter(|&it| signal == libc::SIGCHLD && tracees.contains(it));
    // The ends of several children make one signal.
    let is_owed = |it: &Tracee| signal == libc::SIGCHLD && tracees.task(*it).restart.is_owed_sigchld;
    let signals = signal_set([signal]);
    tracees.threads_of(process).filter(is_owed).chain([creator.unwrap_or(process)]).any(|target| {
        let task = tracees.task(target);
        task.is_exiting()
            || task.restart.awaited_signals() & signals != 0
            || !is_open(tracees, target, signals)
    })
}

/// Returns true if the thread has been parked, because it would take again the signal that it has put back.
pub fn defer(tracees: &mut Tracees, thread: Tracee, stop: Stop) -> bool {
    let task = tracees.task_mut(thread);
    let (Some(ReturnedSignal { signal, since, .. }), Stop::Paused { .. }) = (&mut task.returned_signal, stop)
    else {
        return false;
    };
    since.get_or_insert_with(Instant::now);
    let (signal, process) = (*signal, task.process);
    if Signals::of(thread.0).is_ok_and(|it| it.own_pending & signal_set([signal]) != 0) {
        // It was meant for this thread alone, which keeps it when it comes back.
        return false;
    }
    if !is_left_for_waiter(tracees, thread, signal) {
        tracees.task_mut(thread).returned_signal = None;
        if Signals::of(thread.0).is_ok_and(|it| it.pending & signal_set([signal]) != 0) {
            // Those that have not come back for it are not waited for again.
            for sibling in tracees.threads_of(process).collect::<Vec<_>>() {
                let restart = &mut tracees.task_mut(sibling).restart;
                restart.awaited = restart.awaited_signals();
            }
        }
        return false;
    }
    tracees.parking.park(thread, stop, Reason::ReturnedSignal(thread, signal));
    true
}

pub fn is_left_for_waiter(tracees: &Tracees, thread: Tracee, signal: i32) -> bool {
    let (task, signals) = (tracees.task(thread), signal_set([signal]));
    let since = task.returned_signal.as_ref().and_then(|it| it.since);
    let is_awaited = tracees.awaited_signals(task.process) & signals != 0
        || since.is_some_and(|since| since.elapsed() < TIME_TO_COME_BACK)
            && soon_awaited(tracees, task.process) & signals != 0;
    is_awaited
        && Signals::of(thread.0).is_ok_and(|it| it.pending & signals != 0)
        // A debugger that holds the waiter may be waiting for this thread to stop too.
        && !tracees.threads_of(task.process).any(|it| tracees.is_held_by_debugger(it))
}

impl Tracer {
    /// Call it when a freeze has ended, before any thread is released. Only this finds the waiters of a rebuilt job.
    pub(super) fn restart_signal_waits(&mut self) -> io::Result<()> {
        let may_go_on = |thread: Tracee, process| {
            self.tracees.paused_stop(thread) == Some(Stop::Paused { job_control: false })
                && !self.kills.is_victim(process)
        };
        let paused = self.tracees.tasks().filter(|&(thread, task)| may_go_on(thread, task.process));
        let waits =
            paused.filter_map(|(it, _)| Some((it, it.registers().ok().filter(has_left_signal_wait)?)));
        let (mut waiters, deadline) = (Vec::new(), Instant::now() + PATIENCE);
        for (thread, call) in Vec::from_iter(waits) {
            note_awaited(&mut self.tracees, thread, &call);
            waiters.push(thread);
        }
        waiters.iter().try_for_each(|&thread| self.unpark(thread))?;
        while !waiters.is_empty() && Instant::now() < deadline {
            std::thread::sleep(LOOK_INTERVAL);
            for &thread in &waiters {
                if let Some(stop) = self.stops.overlooked(thread) {
                    self.unless_killed(thread, |tracer| tracer.handle(thread, stop))?;
                }
            }
            waiters.retain(|&thread| {
                self.tracees.contains(thread)
                    && self.tracees.task(thread).restart.is_following()
                    && !procfs::is_asleep(thread.0)
            });
        }
        Ok(())
    }
}
