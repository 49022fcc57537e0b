//! Lets a job's programs debug each other with `ptrace`, although a thread can have only one tracer, which is us.
//!
//! We answer their requests (`requests`, `contents`), if the kernel would have (`rights`), hold their tracees at the stops that
//! they are to see (`stops`), and add those to what their `wait4` finds (`waits`).
//!
//! All of [`Debuggers`] is empty until a program calls `ptrace`, and every way in from the tracer then returns at once.
//! journal/relaying-ptrace.md has the reasons for this design.

mod attachment;
mod contents;
mod requests;
mod rights;
mod stops;
mod table;
mod waits;

use std::collections::HashMap;
use std::io;
use std::time::Instant;

use rustix::process::Signal;
use sk_sys::ptrace::{Registers, Stop, Tracee};

use self::attachment::{Attachment, Life};
use self::table::Table;
use super::signals::kill;
use super::tracees::{Reason, Tracees};
use super::{Tracer, adoption};
use crate::procfs::{Signals, signal_set};

#[derive(Default)]
pub struct Debuggers {
    table: Table,
    /// The threads whose right to attach the kernel is judging, with their own calls' registers, and their targets.
    applicants: HashMap<Tracee, (Registers, Tracee)>,
    /// The debuggers that are parked in a `wait4`, and until when.
    sleepers: HashMap<Tracee, Instant>,
    /// The threads that have been let go from a signal or a `clone`, and have yet to leave that stop. With the signal to take, or 0.
    released: HashMap<Tracee, i32>,
}

impl Debuggers {
    pub fn is_any_attached(&self) -> bool {
        !self.table.is_empty()
    }

    pub fn next_look(&self) -> Option<Instant> {
        self.sleepers.values().copied().min()
    }

    /// One that is held at a pause is lent out for an adoption, and is held again after it.
    pub fn keeps_parked(&self, tracees: &Tracees, thread: Tracee) -> bool {
        let is_paused =
            matches!(tracees.parking.stop_of(thread, Reason::Debugger(thread)), Some(Stop::Paused { .. }));
        self.table.get(thread).is_some_and(|it| it.current().is_some())
            && !(is_paused && adoption::is_due(tracees.space_of(thread)))
    }

    pub fn has_released(&self, thread: Tracee) -> bool {
        !self.released.is_empty() && self.released.contains_key(&thread)
    }

    pub fn forget_release(&mut self, thread: Tracee) {
        if !self.released.is_empty() {
            self.released.remove(&thread);
        }
    }

    /// The thread goes on from the stop that it is held in, if any. If that is a signal's, it takes `signal` instead.
    fn release(&mut self, tracees: &Tracees, thread: Tracee, signal: i32) {
        match tracees.parking.stop_of(thread, Reason::Debugger(thread)) {
            Some(Stop::Signal(_)) => _ = self.released.insert(thread, signal),
            Some(Stop::Cloned) => _ = self.released.insert(thread, 0),
            _ => {}
        }
    }

    /// As on Linux, it takes a signal that it is held at only if its debugger passes that on, or has not heard of it.
    fn detach(&mut self, tracees: &mut Tracees, thread: Tracee, signal: i32) {
        let Some(attachment) = self.table.remove(thread) else { return };
        if attachment.life != Life::Gone && tracees.contains(thread) {
            self.release(tracees, thread, attachment.untold_signal().unwrap_or(signal));
            tracees.task_mut(thread).pace = None;
            if attachment.has_told_group_stop {
                // Its debugger may have had it run, though its process is stopped.
                tracees.pause(thread);
            }
        }
    }

    /// The debugger has news.
    fn wake(&mut self, tracees: &mut Tracees, debugger: Tracee) {
        let Some(process) = tracees.find(debugger).filter(|it| !it.is_exiting()).map(|it| it.process) else {
            return;
        };
        self.follow(tracees, debugger);
        match self.sleepers.get_mut(&debugger) {
            Some(until) => *until = Instant::now(),
            // It may be waiting in the kernel, for children of its own.
            None => tracees.pause(debugger),
        }
        if Signals::of(debugger.0).is_ok_and(|it| (it.caught | it.blocked) & signal_set([libc::SIGCHLD]) != 0)
        {
            kill(process.0, Signal::CHILD);
        }
    }

    /// Call it before a debugger goes on whose tracees have changed.
    fn follow(&self, tracees: &mut Tracees, debugger: Tracee) {
        tracees.task_mut(debugger).awaits_tracees = self.table.may_have_news(debugger);
    }
}

impl Tracer {
    /// Acts on the ends of debuggers and of their tracees, and wakes the debuggers whose sleep is over.
    pub(super) fn advance_debuggers(&mut self) -> io::Result<()> {
        let Self { debuggers, tracees, kills, .. } = self;
        if debuggers.table.is_empty() && debuggers.sleepers.is_empty() && debuggers.applicants.is_empty() {
            return Ok(());
        }
        let debugged = debuggers.table.all().filter_map(|(thread, _)| tracees.find(thread));
        debugged.for_each(|task| kills.end_delivery(task.process));
        let is_alive = |tracees: &Tracees, thread| tracees.find(thread).is_some_and(|it| !it.is_exiting());
        debuggers.applicants.retain(|&it, _| is_alive(tracees, it));
        debuggers.sleepers.retain(|&it, _| is_alive(tracees, it));
        let needs_care = |(tracee, it): &(_, &Attachment)| {
            !is_alive(tracees, it.debugger) || (it.life != Life::Gone && !tracees.contains(*tracee))
        };
        for (tracee, debugger) in
            Vec::from_iter(debuggers.table.all().filter(needs_care).map(|(tracee, it)| (tracee, it.debugger)))
        {
            if is_alive(tracees, debugger) {
                match debuggers.table.note_death(tracee) {
                    true => debuggers.wake(tracees, debugger),
                    false => debuggers.follow(tracees, debugger),
                }
                continue;
            }
            if debuggers.table.get(tracee).is_some_and(|it| it.options & libc::PTRACE_O_EXITKILL != 0) {
                tracees.find(tracee).into_iter().for_each(|task| kill(task.process.0, Signal::KILL));
            }
            debuggers.detach(tracees, tracee, 0);
        }
        let now = Instant::now();
        let due =
            Vec::from_iter(debuggers.sleepers.iter().filter(|(_, until)| **until <= now).map(|(&it, _)| it));
        for debugger in due {
            // Otherwise another part has parked it, and will hand it back.
            match self.tracees.parking.stop_of(debugger, Reason::OwnCall) {
                Some(_) => self.unpark(debugger)?,
                None => _ = self.debuggers.sleepers.remove(&debugger),
            }
        }
        Ok(())
    }
}
