//! A thread's stops at the entry to a system call, and at its exit.

use std::io;

use sk_sys::ptrace::{Registers, Stop, Tracee};

use super::site_changes::{self, Exit};
use super::tracees::ExitAction;
use super::traps::{self, Trap};
use super::{Tracer, effects, file_mappings, large_programs, layout_calls, usage};
use crate::filter::unsaved::CALLERS_CLOCKS;
use crate::opens::InjectedCall;
use crate::registers::{arguments, postponed};
use crate::{opens, output_files, procfs};

impl Tracer {
    pub(super) fn on_trap(&mut self, tracee: Tracee) -> io::Result<()> {
        let entry = traps::entry(&self.job, tracee)?;
        if i64::from(entry.orig_rax as i32) == libc::SYS_ptrace {
            return self.on_ptrace(tracee, entry);
        }
        let Self {
            job,
            stops,
            tracees,
            remote_writes,
            sealing,
            file_calls,
            errands,
            crashes,
            charges,
            colocation,
            ..
        } = self;
        file_mappings::forget_ends_of_files(tracees.space_of(tracee))?;
        Trap {
            tracee,
            entry,
            job,
            stops,
            tracees,
            remote_writes,
            sealing,
            file_calls,
            errands,
            crashes,
            charges,
            colocation,
        }
        .handle()
    }

    /// A thread that we follow call by call is entering or leaving one.
    pub(super) fn on_syscall(&mut self, tracee: Tracee) -> io::Result<()> {
        if !self.follow_debuggers_call(tracee)? {
            return Ok(());
        }
        self.tracees.task_mut(tracee).restart.give_owed_error(tracee)?;
        if !effects::admit_exit(&self.job, &mut self.errands, &mut self.tracees, tracee)? {
            return Ok(());
        }
        match site_changes::judge_exit(&self.job, &mut self.errands, &mut self.tracees, tracee)? {
            Exit::GoesOn => {}
            Exit::IsParked => return Ok(()),
            Exit::Repeats(entry) => {
                if let Some(ExitAction::EndResize) = self.tracees.task_mut(tracee).exit_action.take() {
                    self.remote_writes.forget(tracee);
                }
                tracee.set_registers(&postponed(&entry))?;
                return self.tracees.resume(tracee, 0);
            }
        }
        if self.tracees.is_in_layout_call(tracee) {
            layout_calls::on_exit(&self.job, &mut self.tracees, &mut self.remote_writes, tracee)?;
            return self.tracees.resume(tracee, 0);
        }
        let (task, space) = (self.tracees.task(tracee), self.tracees.space_of(tracee));
        // Poison cannot be cleared during another thread's layout call.
        let may_meet_poison =
            task.exit_action.is_none() && space.paged().is_some_and(|it| it.space().has_poison());
        if (task.restart.will_store() || may_meet_poison) && !self.tracees.admit(tracee, Stop::Syscall) {
            return Ok(());
        }
        file_mappings::forget_ends_of_files(self.tracees.space_of(tracee))?;
        if !usage::correct_at_exit(&self.job, &mut self.tracees, &self.remote_writes, tracee)? {
            return Ok(());
        }
        let (thread, is_watched) = (self.tracees.memory_of(tracee), self.tracees.is_watched(tracee));
        let task = self.tracees.task_mut(tracee);
        let Some(exit_action) = task.exit_action.take() else {
            task.must_pause |= match task.restart.is_following() {
                true => {
                    let goes_on = task.restart.on_syscall(&thread)?;
                    if !goes_on && task.must_pause && task.pace.is_some() {
                        task.restart.note_end(tracee)?;
                    }
                    goes_on
                }
                false => is_watched && task.restart.may_be_cut_short(&thread)?,
            };
            return self.tracees.resume(tracee, 0);
        };
        let (exit, process) = (tracee.registers()?, task.process);
        match exit_action {
            ExitAction::Restore(entry) => tracee.set_registers(&Registers { rax: exit.rax, ..*entry })?,
            ExitAction::RepeatUnlessFailed(entry) if exit.rax as i64 >= 0 => {
                tracee.set_registers(&postponed(&entry))?
            }
            ExitAction::RepeatUnlessFailed(entry) => {
                tracee.set_registers(&Registers { rax: exit.rax, ..*entry })?;
                // Another thread may take the ignored signal that has ended the wait.
                task.must_pause |= task.restart.may_be_cut_short(&thread)?;
            }
            ExitAction::CheckWorkingFolder => {
                if task.getcwd_repeats.is_another_due(exit.rax as i64) {
                    tracee.set_registers(&postponed(&exit))?
                }
            }
            ExitAction::RestoreWait(entry) => crate::restart::end_replaced_wait(tracee, &entry, exit.rax)?,
            ExitAction::Open { entry, flags }
                if flags & libc::O_ASYNC == 0 && output_files::must_be_repeated(&entry, exit.rax) =>
            {
                task.refused_open = Some(arguments(&entry));
                tracee.set_registers(&postponed(&entry))?
            }
            ExitAction::Open { entry, flags } => {
                let uncached = self.job.uncached_devices.get().map_or(&[][..], Vec::as_slice);
                task.exit_action =
                    opens::end(uncached, tracee, &entry, exit.rax, flags)?.map(ExitAction::InjectedCall);
            }
            ExitAction::InjectedCall(injected) => {
                task.exit_action = injected.follow(tracee)?.map(ExitAction::InjectedCall)
            }
            ExitAction::Populate(ranges) => {
                let advice = libc::MADV_POPULATE_READ as u64;
                let calls = ranges.into_iter().map(|it| [it.start, it.end - it.start, advice]).collect();
                task.exit_action = InjectedCall::begin_series(tracee, libc::SYS_madvise, calls, exit)?
                    .map(ExitAction::InjectedCall)
            }
            ExitAction::RenewRseq(rseq) => {
                task.exit_action = Some(ExitAction::InjectedCall(large_programs::renew(tracee, rseq)?))
            }
            ExitAction::EndPiece => self.remote_writes.end_piece(task, tracee, exit.rax as i64)?,
            ExitAction::EndPunch(punch) => {
                task.exit_action = punch.follow(tracee, &exit)?.map(ExitAction::EndPunch)
            }
            ExitAction::EndWait(wait) => {
                let next = self.job.subreapers.borrow_mut().end_wait(&thread, *wait, exit.rax as i64)?;
                self.tracees.task_mut(tracee).exit_action = next.map(ExitAction::InjectedCall);
            }
            ExitAction::NoteUnsaved(_) | ExitAction::NoteTimer(_) | ExitAction::NotePtracer
                if (exit.rax as i64) < 0 => {}
            ExitAction::NoteUnsaved(feature) => self.job.note_unsaved(feature),
            ExitAction::NotePtracer => self.tracees.task_mut(process).noted.ptracer = exit.rsi,
            ExitAction::NoteTimer(place) => {
                let mut id = [0; 4];
                if procfs::peek(tracee.0, place, &mut id).is_ok() {
                    let id = i32::from_ne_bytes(id);
                    if CALLERS_CLOCKS.contains(&(exit.rdi as i32)) {
                        task.note_own_timer(id);
                    }
                    let last = &mut self.tracees.task_mut(process).noted.last_timer;
                    *last = Some(id).max(*last);
                }
            }
            ExitAction::ListSegments => self.job.segments.borrow_mut().refresh(tracee)?,
            ExitAction::EndShield(shield) => shield.lower(tracee)?,
            ExitAction::EndResize => self.remote_writes.forget(tracee),
            ExitAction::Futex { may_be_shared: true, .. } => task.shared_futex.on_exit(tracee, &exit)?,
            ExitAction::Futex { .. } | ExitAction::CorrectUsage | ExitAction::EndKill => {}
        }
        self.tracees.resume(tracee, 0)
    }
}
