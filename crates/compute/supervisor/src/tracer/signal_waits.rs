//! Keeps a signal that comes during a pause for the thread that awaits it.
//!
//! `sigwait` unblocks its signals only while it waits, and a pause ends the wait. If another thread that does not block such a
//! signal went on first, it would take it, and most likely kill the process. So such a thread puts the signal back, and waits
//! until it is gone. The kernel queues a signal again if the thread blocks it when its tracer lets it go on.

use std::io;
use std::time::{Duration, Instant};

use sk_sys::ptrace::{Stop, Tracee};

use super::Tracer;
use super::ignored_signals::is_open;
use super::tracees::{Reason, ReturnedSignal, Tracees};
use crate::procfs::{self, STOPPING, Signals, signal_set};
use crate::restart::has_left_signal_wait;

const LOOK_INTERVAL: Duration = Duration::from_micros(30);
/// A thread that gets no CPU must not hold up the rest of its job for ever.
const PATIENCE: Duration = Duration::from_secs(2);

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
        || tracees.awaited_signals(process) & signals == 0
        || tracees.task(thread).restart.awaited_signals() & signals != 0
        // Sending these has effects of its own.
        || signal == libc::SIGCONT || STOPPING.contains(&signal)
        || thread.signal_information()?[1] as i32 == libc::SI_TKILL
        || !would_reach_a_waiter(tracees, process, signal)
    {
        return Ok(false);
    }
    let (task, own_mask) = (tracees.task_mut(thread), thread.blocked_signals()?);
    thread.set_blocked_signals(own_mask | signals)?;
    (task.returned_signal, task.must_pause) =
        (Some(ReturnedSignal { signal, own_mask: Some(own_mask) }), true);
    tracees.resume(thread, signal).map(|()| true)
}

/// Linux aims a process's signal at its leader, and a child's at the thread that made the child. If that thread is open to the
/// signal, it gets it or the signal is dropped.
fn would_reach_a_waiter(tracees: &Tracees, process: Tracee, signal: i32) -> bool {
    let creator =
        tracees.task(process).bereaved_thread.filter(|&it| signal == libc::SIGCHLD && tracees.contains(it));
    let (target, signals) = (creator.unwrap_or(process), signal_set([signal]));
    tracees.task(target).restart.awaited_signals() & signals != 0 || !is_open(tracees, target, signals)
}

/// Returns true if the thread has been parked, because it would take again the signal that it has put back.
pub fn defer(tracees: &mut Tracees, thread: Tracee, stop: Stop) -> bool {
    let task = tracees.task_mut(thread);
    let (Some(ReturnedSignal { signal, .. }), Stop::Paused { .. }) = (&task.returned_signal, stop) else {
        return false;
    };
    let signal = *signal;
    if Signals::of(thread.0).is_ok_and(|it| it.own_pending & signal_set([signal]) != 0) {
        // It was meant for this thread alone, which keeps it when it comes back.
        return false;
    }
    if !is_left_for_waiter(tracees, thread, signal) {
        tracees.task_mut(thread).returned_signal = None;
        return false;
    }
    tracees.parking.park(thread, stop, Reason::ReturnedSignal(thread, signal));
    true
}

pub fn is_left_for_waiter(tracees: &Tracees, thread: Tracee, signal: i32) -> bool {
    let awaited = tracees.awaited_signals(tracees.task(thread).process) & signal_set([signal]);
    awaited != 0 && Signals::of(thread.0).is_ok_and(|it| it.pending & awaited != 0)
}

impl Tracer {
    /// Call it when a freeze has ended, before any thread is released. Only this finds the waiters of a rebuilt job.
    pub(super) fn restart_signal_waits(&mut self) -> io::Result<()> {
        let is_waiter = |thread: Tracee, process| {
            self.tracees.paused_stop(thread) == Some(Stop::Paused { job_control: false })
                && !self.kills.is_victim(process)
                && thread.registers().is_ok_and(|it| has_left_signal_wait(&it))
        };
        let waiters = self.tracees.tasks().filter(|&(thread, task)| is_waiter(thread, task.process));
        let (mut waiters, deadline) =
            (Vec::from_iter(waiters.map(|(thread, _)| thread)), Instant::now() + PATIENCE);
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
