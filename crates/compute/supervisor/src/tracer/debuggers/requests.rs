//! Answers a program's `ptrace`. No request reaches the kernel.

use std::io;

use libc::*;
use rustix::process::Signal;
use sk_sys::ptrace::{Registers, Stop, Tracee};

use super::attachment::{Attachment, Life, Motion, Report};
use super::rights;
use crate::registers::{answered, failure};
use crate::tracer::Tracer;
use crate::tracer::signals::kill;
use crate::tracer::tracees::{ExitAction, Pace, Reason};
use crate::{filter, procfs};

/// The others would hand the debugger our own filter's traps.
const OPTIONS: u64 = (PTRACE_O_MASK & !PTRACE_O_TRACESECCOMP & !PTRACE_O_SUSPEND_SECCOMP) as u64;

/// An error is the call's `errno`.
pub type Answer<T = ()> = Result<T, i32>;

pub fn errno_of(error: io::Error) -> i32 {
    error.raw_os_error().unwrap_or(EIO)
}

impl Tracer {
    pub(in crate::tracer) fn on_ptrace(&mut self, caller: Tracee, entry: Registers) -> io::Result<()> {
        // Most answers are stored in the caller's memory.
        if !self.may_store(caller, Stop::Trapped) {
            return Ok(());
        }
        let request = u32::try_from(entry.rdi).unwrap_or(u32::MAX);
        let found = caller.resolve(entry.rsi as i32).ok().map(Tracee);
        let target = found.filter(|&it| self.tracees.contains(it));
        if let Some(key) = target.map(|it| self.tracees.task(it).space)
            && !self.tracees.admit_unless(
                self.tracees.has_layout_call(key),
                caller,
                Stop::Trapped,
                Reason::LayoutCall(key),
            )
        {
            return Ok(());
        }
        let answer = match (request, target) {
            (PTRACE_TRACEME, _) => Some(self.attach_to_parent(caller)),
            // Such as an agent, whose process would stall while it was held.
            (PTRACE_ATTACH | PTRACE_SEIZE, None) if found.is_some() => Some(Err(EPERM)),
            (_, None) => Some(Err(ESRCH)),
            (PTRACE_SEIZE, _) if entry.rdx != 0 => Some(Err(EIO)),
            (PTRACE_SEIZE, _) if entry.r10 & !OPTIONS != 0 => Some(Err(EINVAL)),
            (PTRACE_ATTACH | PTRACE_SEIZE, Some(target)) => self.apply_to_attach(caller, &entry, target)?,
            (_, Some(target)) => Some(self.serve_request(caller, request, target, [entry.rdx, entry.r10])),
        };
        if let Some(answer) = answer {
            caller.set_registers(&answered(&entry, answer.map_or_else(failure, |()| 0)))?;
        }
        self.debuggers.follow(&mut self.tracees, caller);
        self.tracees.resume(caller, 0)
    }

    /// Returns false if the thread has been parked until we may store to its memory.
    pub(super) fn may_store(&mut self, thread: Tracee, stop: Stop) -> bool {
        self.remote_writes.admit_store(&mut self.tracees, thread, stop) && self.tracees.admit(thread, stop)
    }

    /// Gives nothing if the kernel has been asked. [`Self::finish_attaching`] then follows.
    fn apply_to_attach(
        &mut self,
        caller: Tracee,
        entry: &Registers,
        target: Tracee,
    ) -> io::Result<Option<Answer>> {
        let probe = rights::probe(entry);
        // Its filter might kill it for a call that it did not make.
        if !filter::own::allows(caller, &probe) {
            return Ok(Some(Err(EPERM)));
        }
        caller.set_registers(&probe)?;
        self.tracees.task_mut(caller).exit_action = Some(ExitAction::Restore(Box::new(*entry)));
        self.debuggers.applicants.insert(caller, (*entry, target));
        Ok(None)
    }

    /// For a thread that leaves a call. It does nothing unless that was a probe.
    pub(super) fn finish_attaching(&mut self, caller: Tracee) -> io::Result<()> {
        let Some((entry, target)) = self.debuggers.applicants.remove(&caller) else { return Ok(()) };
        let exit = caller.registers()?;
        let is_still_meant = caller.resolve(entry.rsi as i32).is_ok_and(|it| it == target.0);
        let answer = match self.tracees.find(target).filter(|_| is_still_meant) {
            None => Err(ESRCH),
            Some(task)
                if rights::has_passed(caller, &entry, exit.rax as i64)
                    && rights::yama_allows(
                        &self.tracees,
                        self.tracees.task(caller).process,
                        task.process,
                    ) =>
            {
                self.attach(caller, target, entry.rdi == u64::from(PTRACE_SEIZE))
            }
            Some(_) => Err(EPERM),
        };
        if let Some(attachment) = self.debuggers.table.get_mut(target).filter(|_| answer.is_ok()) {
            if attachment.is_seized {
                attachment.options = entry.r10 as i32;
            } else {
                attachment.ask_for(Report::Pause(SIGSTOP));
                self.tracees.pause(target);
            }
        }
        caller.set_registers(&Registers { rax: answer.map_or_else(failure, |()| 0) as u64, ..exit })
    }

    fn attach_to_parent(&mut self, caller: Tracee) -> Answer {
        let task = self.tracees.task(caller);
        let parent = procfs::parent(task.process.0).map(Tracee).ok_or(EPERM)?;
        let is_parents = |&thread: &Tracee| self.tracees.find(thread).is_some_and(|it| it.process == parent);
        let debugger = task.creator.into_iter().chain([parent]).find(is_parents);
        self.attach(debugger.filter(|_| rights::yama_allows_any()).ok_or(EPERM)?, caller, false)
    }

    fn attach(&mut self, debugger: Tracee, target: Tracee, is_seized: bool) -> Answer {
        let (own, task) = (self.tracees.task(debugger).process, self.tracees.task(target));
        if task.process == own || task.is_exiting() || self.debuggers.table.get(target).is_some() {
            return Err(EPERM);
        }
        let own_pid = self.job.pids.borrow().own_pid(target).map_err(|_| ESRCH)?;
        let attachment = Attachment::new(debugger, own_pid, is_seized, self.is_child_of(debugger, target));
        self.debuggers.add(&mut self.tracees, target, attachment);
        Ok(())
    }

    fn serve_request(
        &mut self,
        caller: Tracee,
        request: u32,
        target: Tracee,
        [address, data]: [u64; 2],
    ) -> Answer {
        let attachment =
            self.debuggers.table.get_mut(target).filter(|it| it.debugger == caller).ok_or(ESRCH)?;
        match (request, attachment.current()) {
            (PTRACE_KILL, _) => kill(self.tracees.task(target).process.0, Signal::KILL),
            (PTRACE_INTERRUPT, _) if !attachment.is_seized => return Err(EIO),
            (PTRACE_INTERRUPT, _) => {
                attachment.ask_for(Report::Interrupt);
                self.pause_for_debugger(target);
            }
            (PTRACE_DETACH, None) if attachment.life != Life::Alive => {
                self.debuggers.detach(&mut self.tracees, target, 0)
            }
            (_, None) => return Err(ESRCH),
            (PTRACE_SETOPTIONS, _) if data & !OPTIONS != 0 => return Err(EINVAL),
            (PTRACE_SETOPTIONS, _) => attachment.options = data as i32,
            (PTRACE_CONT | PTRACE_SYSCALL | PTRACE_SINGLESTEP | PTRACE_DETACH, _)
                if data > SIGRTMAX() as u64 =>
            {
                return Err(EIO);
            }
            (PTRACE_CONT, _) => self.let_go(target, Motion::Free, data as i32),
            (PTRACE_SYSCALL, _) => self.let_go(target, Motion::ToCall, data as i32),
            (PTRACE_SINGLESTEP, _) => self.let_go(target, Motion::Step, data as i32),
            (PTRACE_LISTEN, Some(Report::Interrupt | Report::GroupStop(_))) if attachment.is_seized => {
                self.let_go(target, Motion::Listen, 0)
            }
            (PTRACE_DETACH, Some(report)) => {
                attachment.note_heard();
                if let (Report::Pause(_) | Report::Step, 1..) = (report, data) {
                    _ = target.send_signal(data as i32);
                }
                self.debuggers.detach(&mut self.tracees, target, data as i32);
            }
            (_, Some(report)) => self.serve_contents(caller, request, (target, report), [address, data])?,
        }
        Ok(())
    }

    fn let_go(&mut self, target: Tracee, motion: Motion, signal: i32) {
        let Some(attachment) = self.debuggers.table.get_mut(target) else { return };
        // On Linux these stops are a signal's, and another can be taken in its place.
        if matches!(attachment.go_on(motion), Some(Report::Pause(_) | Report::Step)) && signal != 0 {
            attachment.passed_signal = target.send_signal(signal).ok().map(|()| signal);
        }
        let (debugger, has_more) = (attachment.debugger, attachment.current().is_some());
        if has_more {
            return self.debuggers.wake(&mut self.tracees, debugger);
        }
        let is_by_calls = matches!(motion, Motion::ToCall | Motion::Step);
        self.tracees.task_mut(target).pace = Some(if is_by_calls { Pace::ByCalls } else { Pace::Free });
        // A step that begins inside a call ends with it.
        let is_in_call = matches!(
            self.tracees.parking.stop_of(target, Reason::Debugger(target)),
            Some(Stop::Syscall | Stop::Cloned)
        );
        if is_in_call && motion == Motion::Step && attachment.call.is_none() {
            attachment.ask_for(Report::Step);
        }
        self.debuggers.release(&self.tracees, target, signal);
    }
}
