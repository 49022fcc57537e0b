//! What happens at the entry to a trapped call.

use std::io;
use std::time::Instant;

use sk_sys::ptrace::{Registers, Tracee};
use sk_sys::seccomp::Hatch;

use super::{Memory, Sequel, Tracer, Turn, pins};
use crate::call::{Call, LayoutCall, answered};
use crate::inject::Position;
use crate::paged::{self, Plan};
use crate::procfs;

impl Tracer {
    pub(super) fn on_trap(&mut self, tracee: Tracee) -> io::Result<()> {
        if self.job.hatch.get().is_none() {
            let listener = tracee.descriptor(procfs::seccomp_listener(tracee.0)?)?;
            self.job.hatch.get_or_init(|| Hatch::new(listener));
        }
        let mut registers = tracee.registers()?;
        if registers.orig_rax as i64 == libc::SYS_clone && registers.rdi as i32 & libc::CLONE_UNTRACED != 0 {
            registers.rdi &= !(libc::CLONE_UNTRACED as u64);
            tracee.set_registers(&registers)?;
        }
        let answer = match Call::decode(&registers) {
            Call::CreateSegment { bytes } if bytes > self.job.largest_commitment() => {
                Some(-i64::from(libc::ENOMEM))
            }
            Call::CreateSegment { .. } => {
                self.job.segments.borrow_mut().refresh(tracee)?;
                // Reserving would ask this node for RAM.
                tracee.set_registers(&Registers {
                    rdx: registers.rdx | libc::SHM_NORESERVE as u64,
                    ..registers
                })?;
                self.task(tracee).sequel = Some(Sequel::Restore(Box::new(registers)));
                None
            }
            Call::GetSeals(descriptor) => self.get_seals(tracee, descriptor).map(|seals| seals.bits().into()),
            Call::AddSeals { descriptor, seals } => self.add_seals(tracee, descriptor, seals),
            // We write to the caller's memory for `sysinfo`, and a fault where a stack has grown waits for any change.
            Call::Layout(_) | Call::SystemInformation(_) if self.space_of(tracee).turn.is_some() => {
                self.space_of(tracee).waiting.push_back(tracee);
                return Ok(());
            }
            Call::Layout(call) => self.begin_layout_call(tracee, &registers, call)?,
            Call::LockAll { flags } => Some(lock_all(flags)),
            Call::SetTidAddress(address) => {
                self.task(tracee).tid_address = address;
                None
            }
            Call::SystemInformation(address) => Some(self.describe_machine(tracee, address)),
            Call::Kill { target, signal } => self.kill_sparing_agents(tracee, target, signal),
            Call::KillByDescriptor(pidfd) => {
                procfs::pidfd_target(tracee.0, pidfd).and_then(|target| self.spare_if_agent(target))
            }
            Call::SetAffinity { target, mask, mask_bytes } => self.confine(tracee, target, mask, mask_bytes),
            Call::TimedWait => {
                let thread = self.reach(tracee);
                self.task(tracee).restart.on_timed_wait(&thread, &registers, Instant::now());
                None
            }
            Call::Open { may_be_direct } => {
                self.task(tracee).sequel = Some(Sequel::Open { may_be_direct });
                None
            }
            Call::SetDirect { descriptor, flags } => {
                pins::read_through_cache(tracee, descriptor, Some(flags)).map(|()| 0)
            }
            Call::LendPages => {
                self.job.memory.pages_may_be_pinned();
                None
            }
            Call::WriteRemotely if self.begin_remote_write(tracee, &registers)? => None,
            Call::WriteRemotely => return Ok(()),
            Call::Other => None,
        };
        if let Some(result) = answer {
            tracee.set_registers(&answered(&registers, result))?;
        }
        self.resume(tracee)
    }

    /// Returns the call's result if it is to be skipped.
    fn begin_layout_call(
        &mut self,
        tracee: Tracee,
        entry: &Registers,
        call: LayoutCall,
    ) -> io::Result<Option<i64>> {
        if let LayoutCall::Attach(_) = call {
            self.job.segments.borrow_mut().refresh(tracee)?;
        }
        if self.needs_adopting(tracee, &call)? {
            self.adopt(tracee, Position::Trapped)?;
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
                space.turn = Some(Turn { tracee, registers: *entry, effect: None });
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
                self.space_of(tracee).turn = Some(Turn { tracee, registers: *entry, effect: Some(effect) });
                if *registers != *entry {
                    tracee.set_registers(&registers)?;
                }
                Ok(None)
            }
        }
    }
}

/// Locking everything would make the cache's bound meaningless, so `mlockall` succeeds and does nothing.
fn lock_all(flags: i32) -> i64 {
    let scope = libc::MCL_CURRENT | libc::MCL_FUTURE;
    let is_valid = flags & scope != 0 && flags & !(scope | libc::MCL_ONFAULT) == 0;
    if is_valid { 0 } else { -i64::from(libc::EINVAL) }
}
