//! What happens at the entry to a trapped call.

use std::io;
use std::time::Instant;

use sk_sys::ptrace::{Registers, Tracee};
use sk_sys::seccomp::Hatch;

use super::{Sequel, Tracer, direct_io};
use crate::call::Call;
use crate::futex_words::FutexWords;
use crate::procfs;
use crate::registers::{answered, failure};

impl Tracer {
    pub(super) fn on_trap(&mut self, tracee: Tracee) -> io::Result<()> {
        self.take_hatch(tracee)?;
        let registers = without_clone_untraced(tracee)?;
        let call = Call::decode(&registers);
        let may_go_on = match call {
            // We write to the caller's memory for `sysinfo`, and a fault where a stack has grown waits for any change.
            Call::Layout(_) | Call::SystemInformation(_) => self.space_of(tracee).admit(tracee),
            Call::WriteRemotely => self.begin_remote_write(tracee, &registers)?,
            _ => true,
        };
        if !may_go_on {
            // It stays stopped, and comes here again when the call that it waits for has ended.
            return Ok(());
        }
        if let Some(result) = self.begin_call(tracee, &registers, call)? {
            tracee.set_registers(&answered(&registers, result))?;
        }
        self.resume(tracee)
    }

    /// Returns the call's result if we answer it ourselves, and `None` if the kernel is to run it.
    fn begin_call(&mut self, tracee: Tracee, registers: &Registers, call: Call) -> io::Result<Option<i64>> {
        Ok(match call {
            Call::CreateSegment { bytes } => self.create_segment(tracee, registers, bytes)?,
            Call::GetSeals(descriptor) => self.get_seals(tracee, descriptor).map(|seals| seals.bits().into()),
            Call::AddSeals { descriptor, seals } => self.add_seals(tracee, descriptor, seals),
            Call::Layout(call) => self.begin_layout_call(tracee, registers, call)?,
            Call::LockAll { flags } => Some(lock_all(flags)),
            Call::SetTidAddress(address) => {
                self.task(tracee).tid_address = address;
                None
            }
            Call::ChangeFutex(address) => {
                let words = FutexWords::for_call(&self.reach(tracee), address);
                self.task(tracee).sequel = Some(Sequel::ReleaseWord(words));
                None
            }
            Call::SystemInformation(address) => Some(self.describe_machine(tracee, address)),
            Call::Kill { target, signal } => self.kill_sparing_agents(tracee, target, signal),
            Call::KillByDescriptor { pidfd, signal } => {
                procfs::pidfd_target(tracee.0, pidfd).and_then(|target| {
                    self.cut_core_files_short(tracee, |process| {
                        signal == libc::SIGKILL && process.0 == target
                    });
                    self.spare_if_agent(target)
                })
            }
            Call::SetAffinity { target, mask, mask_bytes } => {
                Some(self.confine(tracee, target, mask, mask_bytes))
            }
            Call::TimedWait => {
                let thread = self.reach(tracee);
                self.task(tracee).restart.on_timed_wait(&thread, registers, Instant::now());
                None
            }
            Call::Open { flags } => {
                self.task(tracee).sequel = Some(Sequel::Open { flags });
                None
            }
            Call::SetDirect { descriptor, flags } => {
                direct_io::read_through_cache(tracee, descriptor, Some(flags)).map(|()| 0)
            }
            Call::LendPages => {
                self.job.memory.pages_may_be_pinned();
                None
            }
            Call::WriteRemotely | Call::Other => None,
        })
    }

    /// The first process's first trapped call comes just after it has installed the filter.
    fn take_hatch(&mut self, tracee: Tracee) -> io::Result<()> {
        if self.job.hatch.get().is_none() {
            let listener = tracee.descriptor(procfs::seccomp_listener(tracee.0)?)?;
            self.job.hatch.get_or_init(|| Hatch::new(listener));
        }
        Ok(())
    }

    fn create_segment(&mut self, tracee: Tracee, entry: &Registers, bytes: u64) -> io::Result<Option<i64>> {
        if bytes > self.job.largest_commitment() {
            return Ok(Some(failure(libc::ENOMEM)));
        }
        self.job.segments.borrow_mut().refresh(tracee)?;
        // Reserving would ask this node for RAM.
        tracee.set_registers(&Registers { rdx: entry.rdx | libc::SHM_NORESERVE as u64, ..*entry })?;
        self.task(tracee).sequel = Some(Sequel::Restore(Box::new(*entry)));
        Ok(None)
    }
}

/// The call's registers, after taking away a flag by which a child would escape us.
fn without_clone_untraced(tracee: Tracee) -> io::Result<Registers> {
    let mut registers = tracee.registers()?;
    if registers.orig_rax as i64 == libc::SYS_clone && registers.rdi as i32 & libc::CLONE_UNTRACED != 0 {
        registers.rdi &= !(libc::CLONE_UNTRACED as u64);
        tracee.set_registers(&registers)?;
    }
    Ok(registers)
}

/// Locking everything would make the cache's bound meaningless, so `mlockall` succeeds and does nothing.
fn lock_all(flags: i32) -> i64 {
    let scope = libc::MCL_CURRENT | libc::MCL_FUTURE;
    let is_valid = flags & scope != 0 && flags & !(scope | libc::MCL_ONFAULT) == 0;
    if is_valid { 0 } else { failure(libc::EINVAL) }
}
