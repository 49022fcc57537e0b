//! A thread's stops outside system calls: at a `clone`, an `execve`, its exit, its death, a pause or a signal.

use std::io;
use std::time::Instant;

use sk_sys::ptrace::{Registers, Resume, Stop, Tracee};

use super::tracees::{Reason, Traps};
use super::{
    Tracer, adoption, crashes, file_mappings, ignored_signals, killed_writes, layout_calls, lean, lifecycle,
};
use crate::inject::{Borrowed, Position};
use crate::registers::failure;

impl Tracer {
    pub(super) fn on_clone(&mut self, parent: Tracee) -> io::Result<()> {
        let (child, registers) = (parent.event_subject()?, parent.registers()?);
        // If the parent was killed just now, those came from its exit, which will claim the child instead.
        if registers.rax as i64 != failure(libc::ENOSYS) {
            return Ok(());
        }
        self.claim(parent, child, &registers)?;
        let process = self.tracees.task(child).process;
        ignored_signals::foresee_timers(&mut self.tracees, process);
        if self.hold_at_clone(parent, child, &registers) {
            return Ok(());
        }
        self.tracees.resume(parent, 0)
    }

    fn claim(&mut self, parent: Tracee, child: Tracee, call: &Registers) -> io::Result<()> {
        self.job.subreapers.borrow_mut().note_child(child);
        if lifecycle::add_child(&self.job, &mut self.tracees, parent, child, call)? {
            self.scan.look_soon();
        }
        self.stops.note_birth(child, self.tracees.task(child).process == child);
        if let Some(stop) = self.unclaimed.claim(child) {
            self.stops.put_back(child, stop);
        }
        Ok(())
    }

    pub(super) fn on_exec(&mut self, tracee: Tracee) -> io::Result<()> {
        self.has_begun = true;
        // Whichever thread called `execve`, it now has the leader's id, and the leader is gone.
        let was_leader = tracee.event_subject().is_ok_and(|former| former == tracee);
        crashes::restore_core_filter(self.tracees.space_of(tracee), tracee);
        let former = self.tracees.task_mut(tracee);
        let kept = (former.creator, std::mem::take(&mut former.timers));
        let traps = if former.is_lean() { Traps::Lean } else { Traps::All };
        self.remove(tracee)?;
        self.tracees.add_light_process(tracee, traps);
        let task = self.tracees.task_mut(tracee);
        (task.creator, task.timers) = kept;
        self.scan.look_soon();
        if !was_leader {
            let formers = self.tracees.tasks().filter(|&(id, task)| task.process == tracee && id != tracee);
            let formers: Vec<_> = formers.map(|(id, _)| id).collect();
            formers.into_iter().try_for_each(|former| self.remove(former))?;
        }
        lifecycle::begin_program(&self.job, &mut self.tracees, &self.charges, tracee)?;
        self.note_exec_for_debuggers(tracee);
        self.tracees.resume(tracee, 0)
    }

    pub(super) fn on_exit(&mut self, tracee: Tracee) -> io::Result<()> {
        self.remote_writes.forget(tracee);
        self.sealing.forget(tracee);
        if !self.job.memory.is_killed()
            && self.file_calls.delays_exit(&mut self.errands, &self.tracees, tracee)
        {
            self.tracees.parking.park(tracee, Stop::Exiting, Reason::OwnCall);
            return Ok(());
        }
        self.errands.forget(tracee);
        self.tracees.task_mut(tracee).exit_action = None;
        // A thread that is killed skips the stops that would have told us how its last call went.
        let registers = tracee.registers()?;
        if lifecycle::delays_exit(&mut self.tracees, tracee, &registers) {
            return Ok(());
        }
        killed_writes::undo(&self.job, tracee, &registers);
        let result = Some(registers.rax as i64).filter(|&result| result != failure(libc::ENOSYS));
        if let Some(child) = lifecycle::unreported_child(&self.tracees, tracee, &registers) {
            self.claim(tracee, child, &registers)?;
        }
        layout_calls::end(&self.job, &mut self.tracees, &mut self.remote_writes, tracee, result)?;
        lifecycle::begin_exit(&self.job, &mut self.tracees, tracee);
        if self.crashes.hold_if_crashed(&mut self.tracees, tracee)? {
            return Ok(());
        }
        let space = self.tracees.task(tracee).space;
        self.charges.follow_parting(&mut self.tracees, tracee, |tracees| tracees.retire_if_ending(space));
        tracee.resume(Resume::Freely, 0)
    }

    pub(super) fn on_death(&mut self, tracee: Tracee) -> io::Result<()> {
        self.forget_if_visitor(tracee);
        self.remove(tracee)?;
        self.job.sizes.borrow_mut().peaks.note_death(tracee);
        self.job.shared_files.touches().forget_task(tracee.0 as u32);
        Ok(())
    }

    fn remove(&mut self, tracee: Tracee) -> io::Result<()> {
        let ended = layout_calls::abandon(&self.job, &mut self.tracees, &mut self.remote_writes, tracee);
        self.remote_writes.forget(tracee);
        self.sealing.forget(tracee);
        self.errands.forget(tracee);
        self.job.pids.borrow_mut().end_clone(tracee);
        self.charges.follow_parting(&mut self.tracees, tracee, |tracees| tracees.remove(tracee));
        ended
    }

    pub(super) fn on_pause(&mut self, tracee: Tracee, job_control: bool) -> io::Result<()> {
        let task = self.tracees.task_mut(tracee);
        (task.must_pause, task.is_stopped) = (false, job_control);
        let space = self.tracees.space_of_mut(tracee);
        if adoption::is_due(space) && adoption::has_room_for_agent(space, tracee)? {
            // This ends with another such stop.
            let thread = Borrowed::new(&mut self.stops, tracee, Position::Paused)?;
            return adoption::adopt(&self.job, &mut self.tracees, &self.charges, thread);
        }
        if self.tracees.task(tracee).traps == Traps::Owed {
            if !self.tracees.admit(tracee, Stop::Paused { job_control }) {
                return Ok(());
            }
            // So does this.
            let thread = Borrowed::new(&mut self.stops, tracee, Position::Paused)?;
            return lean::end(&self.job, &mut self.tracees, thread);
        }
        if self.tracees.task(tracee).pace.is_some() {
            return self.on_debugged_pause(tracee, job_control);
        }
        self.hide_interruption(tracee, None)?;
        if job_control {
            tracee.resume_unless_killed(Resume::WhenContinued, 0)
        } else {
            self.tracees.resume(tracee, 0)
        }
    }

    pub(super) fn on_signal(&mut self, tracee: Tracee, signal: i32) -> io::Result<()> {
        self.debuggers.forget_release(tracee);
        if signal == libc::SIGBUS && self.job.memory.is_killed() {
            // It may have touched a page that the pager gave up. It stays stopped until it dies.
            return Ok(());
        }
        if signal == libc::SIGBUS && file_mappings::correct_bus_error(self.tracees.space_of(tracee), tracee)?
        {
            return self.tracees.resume(tracee, 0);
        }
        ignored_signals::on_signal(&mut self.tracees, tracee, signal)?;
        self.hide_interruption(tracee, Some(signal))?;
        self.crashes.before_signal(&self.tracees, tracee, signal)?;
        self.debuggers.set_pace(&mut self.tracees, tracee, signal);
        self.tracees.resume(tracee, signal)
    }

    /// Sets going again a call that was interrupted only because the thread is traced.
    pub(super) fn hide_interruption(&mut self, tracee: Tracee, signal: Option<i32>) -> io::Result<()> {
        let thread = self.tracees.memory_of(tracee);
        let restart = &mut self.tracees.task_mut(tracee).restart;
        restart.on_interruption(&thread, signal, Instant::now())?;
        if let Some(deadline) = restart.deadline() {
            self.scan.no_later_than(deadline);
        }
        Ok(())
    }
}
