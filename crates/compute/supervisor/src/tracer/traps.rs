//! What happens at the entry to a trapped call.

use std::io;
use std::time::Instant;

use sk_colocation::Colocation;
use sk_sys::ptrace::{Registers, Stop, Tracee};
use sk_sys::seccomp::NotificationFd;

use super::charges::Charges;
use super::crashes::Crashes;
use super::errands::{Errands, Verdict};
use super::file_calls::FileCalls;
use super::remote_writes::{NOBODY, RemoteWrites};
use super::seals::{Begun, Sealing};
use super::tracees::{ExitAction, Memory, Reason, Tracees};
use super::{
    adoption, cpu_time, direct_io, effects, file_mappings, former_sockets, ignored_signals, large_programs,
    layout_calls, lean, seals, signal_waits, signals, site_changes, unsaved_options, usage, virtual_node,
};
use crate::call::{Call, LayoutCall};
use crate::filter;
use crate::filter::own::has_own_filter;
use crate::futex_words::FutexWords;
use crate::identity::Identity;
use crate::inject::{Borrowed, Position};
use crate::job::Job;
use crate::opens;
use crate::output_files;
use crate::procfs;
use crate::punch::Punch;
use crate::registers::{answered, failure, postponed, replaced};
use crate::remote_write::RemoteWrite;
use crate::restart::{Approach, Shield};
use crate::stops::Stops;

/// One thread's call, and the parts that it may concern.
pub struct Trap<'a> {
    pub tracee: Tracee,
    pub entry: Registers,
    pub job: &'a Job,
    pub stops: &'a mut Stops,
    pub tracees: &'a mut Tracees,
    pub remote_writes: &'a mut RemoteWrites,
    pub sealing: &'a mut Sealing,
    pub file_calls: &'a mut FileCalls,
    pub errands: &'a mut Errands,
    pub crashes: &'a mut Crashes,
    pub charges: &'a Charges,
    pub colocation: &'a Colocation,
}

/// The call's registers, after taking away a flag by which a child would escape us.
pub fn entry(job: &Job, tracee: Tracee) -> io::Result<Registers> {
    // The first process's first trapped call comes just after it has installed the filter.
    if job.notification_fd.get().is_none() {
        let listener = tracee.descriptor(procfs::seccomp_listener(tracee.0)?)?;
        job.notification_fd.get_or_init(|| NotificationFd::new(listener));
        let stream = |number| {
            Identity::of(procfs::descriptor_path(tracee.0, number))
                .map_or((0, 0), |it| (it.device, it.number))
        };
        job.uncached_devices.get_or_init(|| crate::uncached_mounts::devices(&tracee.0.to_string()));
        job.streams.get_or_init(|| [0, 1, 2].map(stream));
    }
    if job.unfiltered_visitors.borrow().contains(&tracee) {
        job.notification_fd()?.add_listener(tracee.descriptor(procfs::seccomp_listener(tracee.0)?)?);
        job.unfiltered_visitors.borrow_mut().remove(&tracee);
    }
    let mut registers = tracee.registers()?;
    if registers.orig_rax as i64 == libc::SYS_clone && registers.rdi as i32 & libc::CLONE_UNTRACED != 0 {
        registers.rdi &= !(libc::CLONE_UNTRACED as u64);
        tracee.set_registers(&registers)?;
    }
    Ok(registers)
}

/// Refuses the call if the program's own filter has sent it to a tracer, and says whether it has.
pub fn refuse_if_not_ours(job: &Job, tracee: Tracee) -> io::Result<bool> {
    if !job.has_added_filters.get() {
        return Ok(false);
    }
    let entry = tracee.registers()?;
    let is_refused = filter::own::has_trapped(tracee, &entry)?;
    if is_refused {
        tracee.set_registers(&answered(&entry, failure(libc::ENOSYS)))?;
    }
    Ok(is_refused)
}

impl Trap<'_> {
    pub fn handle(mut self) -> io::Result<()> {
        let (tracee, call) = (self.tracee, Call::decode(&self.entry));
        self.colocate(&call);
        let verdict = match self.file_calls.judge(self.errands, self.tracees, tracee, &call)? {
            Verdict::Allow => effects::judge_entry(self.job, self.errands, self.tracees, tracee, &call),
            verdict => verdict,
        };
        let verdict = match verdict {
            Verdict::Allow => {
                site_changes::judge_entry(self.job, self.errands, self.tracees, tracee, (&call, &self.entry))
            }
            verdict => verdict,
        };
        let answer = match verdict {
            Verdict::Allow => None,
            Verdict::Wait => {
                self.tracees.parking.park(tracee, Stop::Trapped, Reason::OwnCall);
                return Ok(());
            }
            Verdict::Done => Some(0),
            Verdict::Refuse(errno) => Some(failure(errno)),
        };
        if let Some(answer) = answer {
            self.errands.forget(tracee);
            tracee.set_registers(&answered(&self.entry, answer))?;
            return self.tracees.resume(tracee, 0);
        }
        let may_go_on = match call {
            Call::Layout(LayoutCall::Fork) => self.tracees.admit_fork(tracee),
            // We use the caller's memory for the others, and a fault where a stack has grown waits for any change.
            Call::Layout(_)
            | Call::OpenHow(_)
            | Call::Submit { .. }
            | Call::ReceiveAll
            | Call::Futex { changed: Some(_), .. } => self.tracees.admit(tracee, Stop::Trapped),
            Call::SystemInformation(_)
            | Call::AskOfSocket
            | Call::SetTimer { is_dated: true }
            | Call::DatedSleep => {
                self.remote_writes.admit_store(self.tracees, tracee, Stop::Trapped)
                    && self.tracees.admit(tracee, Stop::Trapped)
            }
            Call::WriteRemotely => self.begin_remote_write()?,
            Call::Resize(descriptor) => self.remote_writes.begin_resize(self.tracees, tracee, descriptor),
            Call::GetSeals(_) => self.sealing.admit(self.tracees, tracee),
            Call::AddSeals { descriptor, seals } => {
                self.sealing.admit(self.tracees, tracee) && self.begin_sealing(descriptor, seals)?
            }
            _ => true,
        };
        if !may_go_on {
            // It is parked, and comes here again when the call that it waits for has ended.
            return Ok(());
        }
        self.errands.forget(tracee);
        if let Some(result) = self.begin(call)? {
            tracee.set_registers(&answered(&self.entry, result))?;
        }
        self.tracees.resume(tracee, 0)
    }

    /// Allocators and interpreters can map, unmap or open thousands of times in a row, or ask as often where they are or what
    /// they have used. Nothing else is worth following.
    fn colocate(&self, call: &Call) {
        let is_small = matches!(call, Call::Layout(call) if *call != LayoutCall::Fork)
            || matches!(call, Call::OpenToRead);
        let is_question = matches!(call, Call::Usage | Call::NameWorkingFolder);
        if is_question || is_small && self.tracees.space_of(self.tracee).paged().is_some() {
            self.colocation.follow(self.tracee.0 as u32);
        } else {
            sk_colocation::unpin();
        }
    }

    /// Returns the call's result if we answer it ourselves, and `None` if the kernel is to run it.
    fn begin(&mut self, call: Call) -> io::Result<Option<i64>> {
        let (job, tracee) = (self.job, self.tracee);
        if lean::is_ended_by(job, self.tracees, self.file_calls, tracee, &self.entry, &call) {
            lean::end(job, self.tracees, Borrowed::new(self.stops, tracee, Position::Trapped)?)?;
        }
        if matches!(call, Call::CloneInSpace | Call::Layout(LayoutCall::Fork)) {
            job.pids.borrow_mut().begin_clone(tracee)?;
        }
        Ok(match call {
            Call::CreateSegment { bytes } => self.create_segment(bytes)?,
            Call::ControlSegment => self.run_then(ExitAction::ListSegments),
            Call::GetSeals(descriptor) => {
                seals::get(job, tracee, descriptor).map(|seals| seals.bits().into())
            }
            Call::Layout(call) => self.begin_layout_call(call)?,
            Call::Copy { bytes } => {
                // A forked child's faults wait for no room until it has an agent, and no scan can interrupt this call.
                if let Memory::Forked(_) = self.tracees.space_of(tracee).memory {
                    self.adopt_if_there_is_room()?;
                }
                job.memory.expect_copies(bytes);
                None
            }
            // We have sent it back for another piece.
            Call::Punch if self.tracees.task(tracee).exit_action.is_some() => None,
            Call::Punch => self.run_then(ExitAction::EndPunch(Punch::begin(tracee, &self.entry)?)),
            Call::SetTidAddress(address) => {
                self.tracees.task_mut(tracee).tid_address = address;
                None
            }
            Call::Futex { changed, may_be_shared } => {
                let words =
                    changed.map(|address| FutexWords::for_call(&self.tracees.memory_of(tracee), address));
                let mut users = self.tracees.space_of(tracee).users.iter();
                let is_tid_word = users.any(|&user| self.tracees.task(user).tid_address == self.entry.rdi);
                self.tracees.task_mut(tracee).shared_futex.on_entry(&self.entry, is_tid_word, Instant::now());
                self.run_then(ExitAction::Futex { words: words.unwrap_or_default(), may_be_shared })
            }
            Call::SystemInformation(address) => {
                Some(virtual_node::describe(job, self.tracees, tracee, address))
            }
            Call::Kill { target, signal: signal @ (libc::SIGKILL | libc::SIGSTOP) } => {
                if signal == libc::SIGKILL {
                    self.crashes.cut_short(tracee, |process| signals::is_meant(tracee, target, process));
                }
                signals::kill_sparing_agents(self.tracees, tracee, target, signal)
            }
            Call::KillByDescriptor { pidfd, signal: signal @ (libc::SIGKILL | libc::SIGSTOP), .. } => {
                procfs::pidfd_target(tracee.0, pidfd).and_then(|target| {
                    self.crashes.cut_short(tracee, |process| signal == libc::SIGKILL && process.0 == target);
                    signals::spare_if_agent(self.tracees, target)
                })
            }
            Call::SetAffinity { target, mask, mask_bytes } => {
                Some(virtual_node::confine(job, &self.tracees.memory_of(tracee), target, mask, mask_bytes))
            }
            Call::SetSubreaper => {
                job.subreapers.borrow_mut().note_one();
                None
            }
            Call::Wait { is_for_any_child } => {
                // A pidfd or `/proc` may have shown a child's end, which its parent can collect only after we have.
                let leaders =
                    self.tracees.tasks().filter(|&(id, task)| task.process == id && task.is_exiting());
                let dead = leaders.map(|(id, _)| id).filter(|&id| self.stops.collect(id) == Some(Stop::Dead));
                for leader in dead.collect::<Vec<_>>() {
                    ignored_signals::reap(self.tracees, leader);
                }
                if !is_for_any_child {
                    return Ok(self.follow_usage());
                }
                let wait = job.subreapers.borrow().begin_wait(&self.tracees.memory_of(tracee), &self.entry);
                match wait {
                    Some(wait) => self.run_then(ExitAction::EndWait(wait)),
                    None => self.follow_usage(),
                }
            }
            Call::Probe(pid) => job.pids.borrow().is_anothers(pid)?.then_some(0),
            Call::AskOfSocket => former_sockets::answer(job, self.tracees, tracee, &self.entry),
            Call::LockOpenFile(descriptor) => {
                job.has_locked_open_files
                    .update(|had| had || self.file_calls.inode(tracee, descriptor).is_some());
                None
            }
            // As if another process had the file open. We open it to page it, which would break the lease with `SIGIO`.
            Call::TakeWriteLease(descriptor) => {
                seals::get(job, tracee, descriptor).map(|_| failure(libc::EAGAIN))
            }
            Call::DatedSleep => self.count_earlier_cpu_time()?,
            Call::SetTimer { is_dated } => {
                job.has_dated_timers.update(|had| had || is_dated);
                ignored_signals::on_set_timer(self.tracees, tracee, &self.entry);
                if is_dated { self.count_earlier_cpu_time()? } else { None }
            }
            Call::Continued => self.run_then(ExitAction::CorrectUsage),
            Call::Unsaved(feature) => self.run_then(ExitAction::NoteUnsaved(feature)),
            Call::SetUnsavedOption { descriptor, option } => {
                unsaved_options::note(job, tracee, descriptor, option);
                None
            }
            Call::CreateTimer(place) => self.run_then(ExitAction::NoteTimer(place)),
            Call::NameWorkingFolder if self.file_calls.working_folder(tracee).is_some() => {
                self.run_then(ExitAction::CheckWorkingFolder)
            }
            Call::SetPtracer => self.run_then(ExitAction::NotePtracer),
            Call::CreateIpcObject => {
                job.ipc_objects_made.update(|count| count + 1);
                None
            }
            Call::Usage => self.follow_usage(),
            Call::TimedWait => {
                let thread = self.tracees.memory_of(tracee);
                self.tracees.task_mut(tracee).restart.on_timed_wait(&thread, &self.entry, Instant::now());
                if self.entry.orig_rax as i64 == libc::SYS_rt_sigtimedwait {
                    signal_waits::begin(self.tracees, tracee, &self.entry);
                }
                None
            }
            Call::ReceiveAll => self.begin_receive()?,
            Call::Open { mut flags } => {
                let thread = self.tracees.memory_of(tracee);
                let refused = self.tracees.task_mut(tracee).refused_open.take();
                if let Some(appending) = output_files::appending_instead(&thread, &self.entry, refused) {
                    tracee.set_registers(&appending)?;
                    flags |= libc::O_ASYNC;
                } else if let Some(reopening) =
                    opens::reopening_memfd(&job.shared_files, &thread, &direct_io::without_flag(&self.entry))
                {
                    tracee.set_registers(&reopening)?;
                } else if flags & libc::O_DIRECT != 0 {
                    tracee.set_registers(&direct_io::without_flag(&self.entry))?;
                }
                self.run_then(ExitAction::Open { entry: Box::new(self.entry), flags })
            }
            Call::OpenToRead if job.uncached_devices.get().is_some_and(|it| !it.is_empty()) => {
                self.run_then(ExitAction::Open { entry: Box::new(self.entry), flags: 0 })
            }
            // As on a file system without direct I/O.
            Call::OpenHow(how) if direct_io::is_asked_for(&self.tracees.memory_of(tracee), how) => {
                Some(failure(libc::EINVAL))
            }
            Call::OpenHow(_) => {
                self.run_then(ExitAction::Open { entry: Box::new(self.entry), flags: libc::O_PATH })
            }
            Call::SetDirect { descriptor, flags } => {
                match direct_io::set_flags_of_pipe(tracee, descriptor, flags) {
                    Some(()) => Some(0),
                    None => self.run_instead(&direct_io::without_flag(&self.entry))?,
                }
            }
            Call::Flock { descriptor, operation } => {
                match self.file_calls.command_for_flock(tracee, descriptor, operation) {
                    None => None,
                    // Its filter might kill it for a call that it did not make.
                    Some(_) if has_own_filter(tracee.0)? => Some(failure(libc::ENOLCK)),
                    Some(command) => {
                        let arguments = [self.entry.rdi, command.into(), 0];
                        tracee.set_registers(&replaced(&self.entry, libc::SYS_ioctl, &arguments))?;
                        self.run_then(ExitAction::RestoreWait(Box::new(self.entry)))
                    }
                }
            }
            // As on a file system that lacks these flags.
            Call::PlacedWrite { descriptor, flags } => self
                .file_calls
                .would_be_misplaced(tracee, descriptor, flags)
                .then(|| failure(libc::EOPNOTSUPP)),
            Call::Submit { count, pointers } => {
                let thread = self.tracees.memory_of(tracee);
                self.file_calls
                    .would_misplace_any(&thread, pointers, count)
                    .then(|| failure(libc::EOPNOTSUPP))
            }
            Call::Resize(Some(descriptor)) => {
                output_files::answer_to_truncation(tracee, descriptor, self.entry.rsi)
            }
            Call::Execute { environment } => {
                large_programs::on_entry(job, self.stops, self.tracees, tracee, environment)?;
                None
            }
            Call::WriteRemotely
            | Call::Connect { .. }
            | Call::Accept
            | Call::OpenToRead
            | Call::UnwatchedSocket { .. }
            | Call::FastOpen
            | Call::Sync(_)
            | Call::NameWorkingFolder
            | Call::Resize(None)
            | Call::AddSeals { .. }
            | Call::Kill { .. }
            | Call::KillByDescriptor { .. }
            | Call::CloneInSpace
            | Call::ExitGroup
            | Call::Other => None,
        })
    }

    /// Leaves the call to the kernel, and stops the thread again at its exit.
    fn run_then(&mut self, exit_action: ExitAction) -> Option<i64> {
        self.tracees.task_mut(self.tracee).exit_action = Some(exit_action);
        None
    }

    fn count_earlier_cpu_time(&mut self) -> io::Result<Option<i64>> {
        let changed = cpu_time::with_nodes_expiry(self.job, self.tracees, self.tracee, &self.entry);
        changed.map_or(Ok(None), |changed| self.run_instead(&changed))
    }

    fn follow_usage(&mut self) -> Option<i64> {
        usage::must_follow(self.job, self.tracees, self.tracee, &self.entry).then_some(())?;
        self.run_then(ExitAction::CorrectUsage)
    }

    /// Has the kernel run the call with other arguments, which the program does not get to see.
    fn run_instead(&mut self, changed: &Registers) -> io::Result<Option<i64>> {
        self.tracee.set_registers(changed)?;
        Ok(self.run_then(ExitAction::Restore(Box::new(self.entry))))
    }

    fn begin_receive(&mut self) -> io::Result<Option<i64>> {
        let (tracee, thread) = (self.tracee, self.tracees.memory_of(self.tracee));
        let task = self.tracees.task_mut(tracee);
        if !task.restart.on_receive(&thread, &self.entry) {
            return Ok(Some(0));
        }
        if !task.restart.needs_shield() {
            return Ok(None);
        }
        let is_firm = match Shield::approach(&thread, &self.entry) {
            Approach::Wait(wait) => {
                tracee.set_registers(&wait)?;
                return Ok(self.run_then(ExitAction::RepeatUnlessFailed(Box::new(self.entry))));
            }
            Approach::Receive { is_firm } => is_firm,
        };
        // A pause or signal that is due already would interrupt the call, so that comes first.
        match if task.must_pause { None } else { Shield::raise(tracee, is_firm)? } {
            Some(shield) => Ok(self.run_then(ExitAction::EndShield(shield))),
            None => tracee.set_registers(&postponed(&self.entry)).map(|()| None),
        }
    }

    fn create_segment(&mut self, bytes: u64) -> io::Result<Option<i64>> {
        if bytes > self.job.largest_commitment() {
            return Ok(Some(failure(libc::ENOMEM)));
        }
        self.job.segments.borrow_mut().refresh(self.tracee)?;
        self.job.ipc_objects_made.update(|count| count + 1);
        // Reserving would ask this node for RAM.
        self.run_instead(&Registers { rdx: self.entry.rdx | libc::SHM_NORESERVE as u64, ..self.entry })
    }

    fn begin_layout_call(&mut self, call: LayoutCall) -> io::Result<Option<i64>> {
        let (job, tracee) = (self.job, self.tracee);
        if call == LayoutCall::AddFilter {
            job.has_added_filters.set(true);
        }
        adoption::rewire_if_left_out(job, self.stops, self.tracees, tracee)?;
        if let Some(errno) = layout_calls::objection(job, self.tracees, tracee, &call)? {
            return Ok(Some(failure(errno)));
        }
        // One that has no room for an agent is no longer wanted for its size, and may not need one for this call.
        if adoption::is_needed(job, self.tracees, tracee, &call)?
            && !self.adopt_if_there_is_room()?
            && adoption::is_needed(job, self.tracees, tracee, &call)?
        {
            return match call {
                // It fails by giving the old break, which is what 0 asks for.
                LayoutCall::Break(_) => self.run_instead(&Registers { rdi: 0, ..self.entry }),
                _ => Ok(Some(failure(libc::ENOMEM))),
            };
        }
        let growth = self.tracees.space_of_mut(tracee).light_mut().map_or(0, |light| light.grow(&call));
        self.charges.expect_growth(self.tracees, tracee, growth);
        self.charges.expect_shrinking(self.tracees, tracee, &call);
        if !self.remote_writes.is_under_way() {
            file_mappings::page_before(self.tracees, self.charges, tracee, &call)?;
        }
        layout_calls::begin(job, self.tracees, self.charges, tracee, &self.entry, call)
    }

    /// Returns false if the thread must wait.
    fn begin_sealing(&mut self, descriptor: i32, seals: u32) -> io::Result<bool> {
        match self.sealing.begin(self.job, self.tracees, self.tracee, descriptor, seals) {
            Begun::NotOurs => Ok(true),
            Begun::Refused(result) => {
                self.tracee.set_registers(&answered(&self.entry, result)).map(|()| true)
            }
            Begun::UnderWay => {
                self.tracees.parking.park(self.tracee, Stop::Trapped, Reason::OwnCall);
                Ok(false)
            }
        }
    }

    /// Returns false if the thread must wait.
    fn begin_remote_write(&mut self) -> io::Result<bool> {
        let tracee = self.tracee;
        if self.tracees.task(tracee).remote_write.is_none() {
            if !self.tracees.admit(tracee, Stop::Trapped) {
                return Ok(false);
            }
            let Some(write) = RemoteWrite::of(&self.tracees.memory_of(tracee), &self.entry) else {
                // The kernel says what is wrong with its vectors. But another thread could put them right first.
                return self.run_instead(&Registers { rdi: NOBODY, ..self.entry }).map(|_| true);
            };
            // A piece is described in the agent's scratch page.
            if self.tracees.space_of(tracee).paged().is_none() && !self.adopt_if_there_is_room()? {
                return tracee.set_registers(&answered(&self.entry, failure(libc::ENOMEM))).map(|()| true);
            }
            self.tracees.task_mut(tracee).remote_write = Some(Box::new(write));
        }
        self.remote_writes.begin_piece(self.tracees, tracee, &self.entry)
    }

    fn adopt_if_there_is_room(&mut self) -> io::Result<bool> {
        let has_room = adoption::has_room_for_agent(self.tracees.space_of_mut(self.tracee), self.tracee)?;
        if has_room {
            let thread = Borrowed::new(self.stops, self.tracee, Position::Trapped)?;
            adoption::adopt(self.job, self.tracees, self.charges, thread)?;
        }
        Ok(has_room && self.tracees.space_of(self.tracee).light().is_none())
    }
}
