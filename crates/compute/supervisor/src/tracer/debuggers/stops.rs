//! Holds a debugged thread at the stops that its debugger is to see, which are not all those that we see.
//!
//! | The debugger sees | The thread is held |
//! |---|---|
//! | A signal, a new child, or the entry to a call | At that stop |
//! | The end of a call, a new program, or a stop that it has asked for | At the next pause at which its registers are its own |
//!
//! So whatever calls we inject, repeat or replace in between stay hidden.

use std::io;

use libc::*;
use sk_sys::ptrace::{Registers, Resume, Stop, Tracee};

use super::Debuggers;
use super::attachment::{Attachment, Life, Motion, OwnCall, Report};
use crate::procfs::{self, STOPPING, Signals, signal_set};
use crate::registers::{SYSCALL_INSTRUCTION, answered, call_site};
use crate::restart::will_restart;
use crate::tracer::tracees::{Memory, Pace, Reason, Tracees};
use crate::tracer::{Tracer, file_mappings};

impl Debuggers {
    /// Call it at every stop, before any other part can park the thread.
    pub fn note_stop(&mut self, tracees: &mut Tracees, tracee: Tracee, stop: Stop) {
        if !matches!(stop, Stop::Signal(_) | Stop::Cloned) {
            self.forget_release(tracee);
        }
        let Some(attachment) = self.table.get_mut(tracee) else { return };
        let task = tracees.task_mut(tracee);
        match stop {
            Stop::Exiting if attachment.life == Life::Alive => {
                // In any other exit, a kill would end the hold with no further stop.
                let may_hold = attachment.call.is_some_and(|it| it.number as i64 == SYS_exit_group);
                attachment.note_exit(tracee.exit_status().unwrap_or(SIGKILL), may_hold);
                let debugger = attachment.debugger;
                self.wake(tracees, debugger);
            }
            // Another thread has changed the instruction that it was to step over.
            Stop::Trapped if task.pace == Some(Pace::OneStep) => {
                (task.pace, task.must_pause) = (Some(Pace::ByCalls), true);
                attachment.ask_for(Report::Step);
            }
            Stop::Paused { .. } => {}
            _ => task.must_pause |= attachment.is_to_pause(),
        }
    }

    /// Call it just before the thread goes on from a pause or a signal, to take `signal` unless that is 0.
    pub fn set_pace(&self, tracees: &mut Tracees, thread: Tracee, signal: i32) {
        let Some(attachment) = self.table.get(thread) else { return };
        let is_at_call = || {
            let (Ok(registers), mut code) = (thread.registers(), [0; 2]) else { return true };
            will_restart(&registers)
                || tracees.memory_of(thread).read(registers.rip, &mut code).is_ok()
                    && code == SYSCALL_INSTRUCTION
        };
        let enters_handler = || signal != 0 && procfs::catches(thread.0, signal).unwrap_or(false);
        let pace = match attachment.motion {
            Motion::Free | Motion::Listen => Pace::Free,
            Motion::Step if attachment.call.is_none() && (enters_handler() || !is_at_call()) => Pace::OneStep,
            Motion::Step | Motion::ToCall => Pace::ByCalls,
        };
        tracees.task_mut(thread).pace = Some(pace);
    }

    /// Parks the thread if it has something to report, and says whether it has.
    fn park_if_held(&mut self, tracees: &mut Tracees, thread: Tracee, stop: Stop) -> bool {
        let Some(attachment) = self.table.get(thread).filter(|it| it.current().is_some()) else {
            return false;
        };
        tracees.parking.park(thread, stop, Reason::Debugger(thread));
        if attachment.news().is_some() {
            self.wake(tracees, attachment.debugger);
        }
        true
    }

    pub(super) fn add(&mut self, tracees: &mut Tracees, thread: Tracee, attachment: Attachment) {
        tracees.task_mut(thread).pace = Some(Pace::Free);
        // Without an agent none of its pages could be evicted, for as long as it is held.
        if matches!(tracees.space_of(thread).memory, Memory::Forked(_)) {
            tracees.space_of_mut(thread).want_adopted();
            tracees.pause(thread);
        }
        let debugger = attachment.debugger;
        self.table.add(thread, attachment);
        self.follow(tracees, debugger);
    }
}

impl Tracer {
    /// Gives the stop that the other parts are to handle, which may be for another signal. Gives nothing if it is dealt with.
    pub(in crate::tracer) fn consult_debugger(
        &mut self,
        thread: Tracee,
        stop: Stop,
    ) -> io::Result<Option<Stop>> {
        if self.debuggers.table.is_empty() && self.debuggers.released.is_empty() {
            return Ok(Some(stop));
        }
        match (self.debuggers.released.get(&thread).copied(), stop) {
            (Some(signal @ 1..), _) => return Ok(Some(Stop::Signal(signal))),
            (Some(_), _) => {
                self.debuggers.forget_release(thread);
                if stop != Stop::Cloned {
                    self.hide_interruption(thread, None)?;
                    self.debuggers.set_pace(&mut self.tracees, thread, 0);
                }
                return self.tracees.resume(thread, 0).map(|()| None);
            }
            (None, Stop::Trapped) if self.pause_instead_of_signal(thread)? => return Ok(None),
            (None, Stop::Signal(signal)) => self.report_signal(thread, signal)?,
            (None, Stop::Syscall) => self.report_call(thread)?,
            (None, Stop::Exiting) => {}
            (None, _) => return Ok(Some(stop)),
        }
        Ok(Some(stop).filter(|_| !self.debuggers.park_if_held(&mut self.tracees, thread, stop)))
    }

    /// A debugger stops a thread by sending it `SIGSTOP`. A real one would stop the whole process, if it came while we had
    /// borrowed the thread or after the debugger's death. Returns whether the call was such a one, and has been answered.
    fn pause_instead_of_signal(&mut self, caller: Tracee) -> io::Result<bool> {
        let entry = caller.registers()?;
        let (target, signal) = match entry.orig_rax as i64 {
            libc::SYS_tkill => (entry.rdi, entry.rsi),
            libc::SYS_tgkill => (entry.rsi, entry.rdx),
            _ => return Ok(false),
        };
        let Ok(target) = caller.resolve(target as i32).map(Tracee) else { return Ok(false) };
        let is_meant =
            |it: &&mut Attachment| it.debugger == caller && !it.is_seized && signal as i32 == SIGSTOP;
        let Some(attachment) = self.debuggers.table.get_mut(target).filter(is_meant) else {
            return Ok(false);
        };
        attachment.ask_for(Report::Pause(SIGSTOP));
        self.pause_for_debugger(target);
        caller.set_registers(&answered(&entry, 0))?;
        self.tracees.resume(caller, 0).map(|()| true)
    }

    /// Does nothing unless the debugger has asked for a pause, and the thread is not held.
    pub(super) fn pause_for_debugger(&mut self, target: Tracee) {
        if self.debuggers.table.get(target).is_some_and(Attachment::is_to_pause)
            && self.tracees.contains(target)
        {
            self.tracees.pause(target);
        }
    }

    fn report_signal(&mut self, thread: Tracee, signal: i32) -> io::Result<()> {
        let Some(attachment) = self.debuggers.table.get_mut(thread) else { return Ok(()) };
        let is_ours = signal == SIGBUS
            && (self.job.memory.is_killed()
                || file_mappings::correct_bus_error(self.tracees.space_of(thread), thread)?);
        if is_ours || attachment.passed_signal.take_if(|it| *it == signal).is_some() {
            return Ok(());
        }
        let task = self.tracees.task_mut(thread);
        // A call that we are carrying on goes on through a signal that is ignored.
        let goes_on =
            task.is_amid_our_calls() || task.restart.is_following() && procfs::ignores(thread.0, signal)?;
        task.restart.take_back(thread)?;
        if !goes_on && attachment.motion == Motion::Step {
            attachment.call = None;
        } else if !goes_on {
            attachment.end_call();
        }
        attachment.has_told_group_stop &= !STOPPING.contains(&signal);
        attachment.hold(Report::Signal(signal));
        Ok(())
    }

    fn report_call(&mut self, thread: Tracee) -> io::Result<()> {
        let Some(attachment) = self.debuggers.table.get_mut(thread) else { return Ok(()) };
        let task = self.tracees.task_mut(thread);
        if !matches!(attachment.motion, Motion::ToCall | Motion::Step) {
            return Ok(());
        }
        if !thread.is_entering_call()? {
            task.must_pause |= attachment.call.is_some();
        } else if attachment.call.is_none() && !task.is_amid_our_calls() {
            task.restart.forget_end();
            let entry = thread.registers()?;
            attachment.call = Some(OwnCall { number: entry.orig_rax, site: call_site(&entry) });
            if attachment.motion == Motion::ToCall {
                attachment.hold(Report::Entry);
            }
        }
        Ok(())
    }

    /// For a pause that no other part has a use for.
    pub(in crate::tracer) fn on_debugged_pause(
        &mut self,
        thread: Tracee,
        job_control: bool,
    ) -> io::Result<()> {
        let stop = Stop::Paused { job_control };
        if self.debuggers.park_if_held(&mut self.tracees, thread, stop) {
            return Ok(());
        }
        self.hide_interruption(thread, None)?;
        let task = self.tracees.task_mut(thread);
        let Some(attachment) = self.debuggers.table.get_mut(thread) else {
            return self.tracees.resume(thread, 0);
        };
        // A breakpoint or a step that has just trapped must be told first, or its signal could outlast the debugger.
        let has_trapped = || {
            Signals::of(thread.0).is_ok_and(|it| it.own_pending & !it.blocked & signal_set([SIGTRAP]) != 0)
        };
        if task.is_amid_our_calls() || attachment.is_to_pause() && has_trapped() {
            return self.tracees.resume(thread, 0);
        }
        let registers = thread.registers()?;
        let has_call_ended =
            attachment.call.is_some_and(|it| registers.rip != it.site && !will_restart(&registers));
        let group_stop = job_control.then(|| thread.signal_information()).transpose()?.map(|it| it[0] as i32);
        attachment.note_pause(group_stop, has_call_ended);
        if attachment.current().is_some() {
            task.restart.take_back(thread)?;
        }
        task.is_stopped = job_control && attachment.motion == Motion::Listen;
        let is_stopped = task.is_stopped;
        if self.debuggers.park_if_held(&mut self.tracees, thread, stop) {
            return Ok(());
        }
        self.debuggers.set_pace(&mut self.tracees, thread, 0);
        if is_stopped {
            thread.resume_unless_killed(Resume::WhenContinued, 0)
        } else {
            self.tracees.resume(thread, 0)
        }
    }

    /// Attaches the parent's debugger to the child, if it has asked for that. Returns whether the parent has been parked.
    pub(in crate::tracer) fn hold_at_clone(
        &mut self,
        parent: Tracee,
        child: Tracee,
        call: &Registers,
    ) -> bool {
        let Some(attachment) = self.debuggers.table.get_mut(parent) else { return false };
        let event = match call.orig_rax as i64 {
            _ if self.tracees.task(child).holds_up_parent => PTRACE_EVENT_VFORK,
            libc::SYS_clone if call.rdi as i32 & CSIGNAL != SIGCHLD => PTRACE_EVENT_CLONE,
            _ => PTRACE_EVENT_FORK,
        };
        let Ok(own_pid) = self.job.pids.borrow().own_pid(child) else { return false };
        if event == PTRACE_EVENT_VFORK && attachment.wants_event(PTRACE_EVENT_VFORK_DONE) {
            attachment.ask_for(Report::Event(PTRACE_EVENT_VFORK_DONE, own_pid as u64));
            self.tracees.task_mut(parent).must_pause = true;
        }
        if !attachment.wants_event(event) {
            return false;
        }
        attachment.hold(Report::Event(event, own_pid as u64));
        let (debugger, is_seized, options) = (attachment.debugger, attachment.is_seized, attachment.options);
        if !self.tracees.contains(debugger) {
            return self.debuggers.park_if_held(&mut self.tracees, parent, Stop::Cloned);
        }
        let mut inherited = Attachment::new(debugger, own_pid, is_seized, self.is_child_of(debugger, child));
        inherited.options = options;
        inherited.ask_for(if is_seized { Report::Interrupt } else { Report::Pause(SIGSTOP) });
        self.debuggers.add(&mut self.tracees, child, inherited);
        self.debuggers.park_if_held(&mut self.tracees, parent, Stop::Cloned)
    }

    /// Whether `thread` leads a process whose parent is the debugger's.
    pub(super) fn is_child_of(&self, debugger: Tracee, thread: Tracee) -> bool {
        self.tracees.task(thread).process == thread
            && procfs::parent(thread.0) == Some(self.tracees.task(debugger).process.0)
    }

    /// The thread's task has just been made anew, and has its leader's id.
    pub(in crate::tracer) fn note_exec_for_debuggers(&mut self, thread: Tracee) {
        if self.debuggers.table.is_empty() {
            return;
        }
        self.debuggers.follow(&mut self.tracees, thread);
        let is_former = |it: &Tracee| self.debuggers.table.get(*it).is_some() && !self.tracees.contains(*it);
        let former = thread.event_subject().ok().filter(is_former).unwrap_or(thread);
        let Some(mut attachment) = self.debuggers.table.remove(former) else { return };
        attachment.life = Life::Alive;
        if attachment.wants_event(PTRACE_EVENT_EXEC) {
            attachment.ask_for(Report::Event(PTRACE_EVENT_EXEC, attachment.own_pid as u64));
        } else if !attachment.is_seized {
            attachment.ask_for(Report::Pause(SIGTRAP));
        }
        attachment.own_pid = self.job.pids.borrow().own_pid(thread).unwrap_or(attachment.own_pid);
        attachment.is_debuggers_child =
            self.tracees.contains(attachment.debugger) && self.is_child_of(attachment.debugger, thread);
        let task = self.tracees.task_mut(thread);
        (task.pace, task.must_pause) = (Some(Pace::Free), true);
        self.debuggers.table.add(thread, attachment);
    }
}
