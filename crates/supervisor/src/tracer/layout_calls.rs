//! The beginning and end of a call that changes an address space. A space runs one at a time.

use std::io;

use sk_sys::ptrace::{Registers, Tracee};

use super::{CallInProgress, Memory, Tracer};
use crate::addresses::PAGE;
use crate::call::LayoutCall;
use crate::inject::Position;
use crate::paged::{self, Plan};
use crate::reach::Reach;
use crate::registers::failure;

fn refuse_for_lack_of_memory(
    tracee: Tracee,
    entry: &Registers,
    call: &LayoutCall,
) -> io::Result<Option<i64>> {
    match call {
        // It fails by giving the old break, which is what 0 asks for.
        LayoutCall::Break(_) => tracee.set_registers(&Registers { rdi: 0, ..*entry }).map(|()| None),
        _ => Ok(Some(failure(libc::ENOMEM))),
    }
}

/// The kernel never sees the name, because the call becomes an `open`. See memfd_create(2).
fn objection_to_memfd_name(thread: &Reach, mut address: u64) -> Option<i32> {
    let mut name = [0; 250];
    let (first, second) = name.split_at_mut(250.min(PAGE - address % PAGE) as usize);
    for part in [first, second].into_iter().filter(|part| !part.is_empty()) {
        match thread.read(address, part) {
            Err(_) => return Some(libc::EFAULT),
            Ok(()) if part.contains(&0) => return None,
            Ok(()) => address += part.len() as u64,
        }
    }
    Some(libc::EINVAL)
}

impl Tracer {
    /// Returns the call's result if it is to be skipped.
    pub(super) fn begin_layout_call(
        &mut self,
        tracee: Tracee,
        entry: &Registers,
        call: LayoutCall,
    ) -> io::Result<Option<i64>> {
        if let LayoutCall::Attach(attach) = &call {
            let mut segments = self.job.segments.borrow_mut();
            segments.refresh(tracee)?;
            // By the time that the kernel looked, there could be a segment that we would not cover.
            if segments.bytes(attach.id) == 0 {
                return Ok(Some(failure(libc::EINVAL)));
            }
        }
        if let LayoutCall::CreateMemfd { name, .. } = call
            && let Some(errno) = objection_to_memfd_name(&self.reach(tracee), name)
        {
            return Ok(Some(failure(errno)));
        }
        if self.needs_adopting(tracee, &call)? {
            if self.has_room_for_agent(tracee)? {
                self.adopt(tracee, Position::Trapped)?;
            } else if self.needs_adopting(tracee, &call)? {
                return refuse_for_lack_of_memory(tracee, entry, &call);
            }
        }
        let growth = self.space_of(tracee).light().map_or(0, |light| light.grow(&call));
        self.expect_growth(tracee, growth);
        self.page_file_mappings_before(tracee, &call)?;
        let (job, space) = self.job_and_space_of(tracee);
        let Memory::Paged(paged) = &mut space.memory else {
            if let LayoutCall::Map(map) = &call {
                paged::count_if_shared(job, tracee, map);
            }
            // Its end matters only if another thread could cause an adoption meanwhile.
            if space.users.len() > 1 {
                space.layout_call = Some(CallInProgress { tracee, registers: *entry, effect: None });
            }
            return Ok(None);
        };
        let unpaged_bytes = paged.unpaged_bytes();
        let plan = paged.plan(job, tracee, entry, call)?;
        if paged.unpaged_bytes() > unpaged_bytes {
            self.make_room();
        }
        match plan {
            Plan::Ignore => Ok(None),
            Plan::Answer(result) => Ok(Some(result)),
            Plan::Run(registers, effect) => {
                self.space_of(tracee).layout_call =
                    Some(CallInProgress { tracee, registers: *entry, effect: Some(effect) });
                if *registers != *entry {
                    tracee.set_registers(&registers)?;
                }
                Ok(None)
            }
        }
    }

    /// The thread is on its way out of its layout call.
    pub(super) fn on_layout_call_exit(&mut self, tracee: Tracee) -> io::Result<()> {
        let exit = tracee.registers()?;
        let restored = self.end_layout_call(tracee, Some(exit.rax as i64))?.unwrap_or(exit);
        if restored != exit {
            tracee.set_registers(&restored)?;
        }
        Ok(())
    }

    pub(super) fn is_in_layout_call(&mut self, tracee: Tracee) -> bool {
        self.space_of(tracee).layout_call.as_ref().is_some_and(|call| call.tracee == tracee)
    }

    /// For a thread that is gone with no stop at its exit, as after a second `SIGKILL`. Nobody can say whether its call
    /// ran, which matters only if another process shares its memory.
    pub(super) fn abandon_layout_call(&mut self, tracee: Tracee) -> io::Result<()> {
        let (task, space) = (&self.tasks[&tracee], &self.spaces[&self.tasks[&tracee].space]);
        let has_effect =
            space.layout_call.as_ref().is_some_and(|it| it.tracee == tracee && it.effect.is_some());
        if has_effect && space.users.iter().any(|user| self.tasks[user].process != task.process) {
            self.is_out_of_step = true;
            return Err(io::Error::other("a process was killed while it changed memory that another shares"));
        }
        self.end_layout_call(tracee, None).map(drop)
    }

    /// Ends the thread's layout call, if it has one. Returns the registers that it is to go on with, if it was paged.
    pub(super) fn end_layout_call(
        &mut self,
        tracee: Tracee,
        result: Option<i64>,
    ) -> io::Result<Option<Registers>> {
        let (job, space) = self.job_and_space_of(tracee);
        let call = space.take_call_of(tracee);
        let (Some(CallInProgress { registers, effect: Some(effect), .. }), Memory::Paged(paged)) =
            (call, &mut space.memory)
        else {
            return Ok(None);
        };
        match paged.finish(job, tracee, effect, result.unwrap_or(failure(libc::ENOSYS))) {
            Ok(result) => Ok(Some(Registers { rax: result as u64, ..registers })),
            Err(error) => {
                self.is_out_of_step = true;
                Err(io::Error::other(format!("a change to its memory could not be followed: {error}")))
            }
        }
    }
}
