//! Keeps a signal that comes during a freeze for the thread that awaits it.
//!
//! `sigwait` unblocks its signals only while it waits, and a pause ends the wait. If another thread that does not block such a
//! signal went on first, it would take it, and most likely kill the process.

use std::io;
use std::time::{Duration, Instant};

use sk_sys::ptrace::{Stop, Tracee};

use super::Tracer;
use crate::procfs;
use crate::restart::has_left_signal_wait;

const LOOK_INTERVAL: Duration = Duration::from_micros(30);
/// A thread that gets no CPU must not hold up the rest of its job for ever.
const PATIENCE: Duration = Duration::from_secs(2);

impl Tracer {
    /// Call it when a freeze has ended, before any thread is released.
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
