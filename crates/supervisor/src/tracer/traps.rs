//! What happens at the entry to a trapped call.

use std::io;
use std::time::Instant;

use rustix::process::Signal;
use sk_sys::ptrace::{Registers, Tracee};

use super::lifecycle::kill;
use super::{Memory, Tracer, Turn};
use crate::call::{Call, LayoutCall, PAGE, answered};
use crate::inject::Position;
use crate::paged::Plan;
use crate::procfs;

impl Tracer {
    pub(super) fn on_trap(&mut self, tracee: Tracee) -> io::Result<()> {
        let mut registers = tracee.registers()?;
        if registers.orig_rax as i64 == libc::SYS_clone && registers.rdi as i32 & libc::CLONE_UNTRACED != 0 {
            registers.rdi &= !(libc::CLONE_UNTRACED as u64);
            tracee.set_registers(&registers)?;
        }
        let answer = match Call::decode(&registers) {
            // A file in /dev/shm can be neither sealed nor huge.
            Call::Layout(LayoutCall::CreateMemfd { flags })
                if flags & !(libc::MFD_CLOEXEC | libc::MFD_EXEC) != 0 =>
            {
                self.kernel_shared.note_memfd();
                None
            }
            Call::CreateSegment { key, bytes } => {
                let fits = self.kernel_shared.admit_segment(tracee, key, bytes, self.job.segment_limit())?;
                (!fits).then_some(-i64::from(libc::ENOMEM))
            }
            Call::Layout(_) if self.space_of(tracee).turn.is_some() => {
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
            Call::TimedWait => {
                self.task(tracee).restart.on_timed_wait(tracee, &registers, Instant::now());
                None
            }
            Call::OpenHow(how)
                if tracee.read_words(how).is_ok_and(|[it]| it as i32 & libc::O_DIRECT == 0) =>
            {
                None
            }
            Call::MayPinPages | Call::OpenHow(_) => {
                self.job.memory.pages_may_be_pinned();
                None
            }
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
        if self.outgrows_lightness(tracee, &call)? {
            self.adopt(tracee, Position::Trapped)?;
        }
        let (job, space) = self.job_and_space_of(tracee);
        let Memory::Paged(paged) = &mut space.memory else {
            // Its end matters only if another thread could cause an adoption meanwhile.
            if space.users.len() > 1 {
                space.turn = Some(Turn { tracee, registers: *entry, effect: None });
            }
            return Ok(None);
        };
        match paged.plan(job, tracee, entry, call)? {
            Plan::Ignore => Ok(None),
            Plan::Answer(result) => Ok(Some(result)),
            Plan::Run(registers, effect) => {
                space.turn = Some(Turn { tracee, registers: *entry, effect: Some(effect) });
                if *registers != *entry {
                    tracee.set_registers(&registers)?;
                }
                Ok(None)
            }
        }
    }

    /// Answers sysinfo(2) with the virtual node's memory.
    fn describe_machine(&mut self, tracee: Tracee, address: u64) -> i64 {
        let host = rustix::system::sysinfo();
        let total = self.job.machine.memory_bytes;
        let free = total.saturating_sub(self.job.memory.used_bytes());
        let ([load_1, load_5, load_15], threads) = (host.loads, self.tasks.len().min(0xffff) as u64);
        // `struct sysinfo`, with no shared memory, buffers, swap or high memory, in units of one byte.
        let words = [host.uptime as u64, load_1, load_5, load_15, total, free, 0, 0, 0, 0, threads, 0, 0, 1];
        let bytes = words.map(u64::to_ne_bytes);
        let start = address.min(1 << 56) / PAGE * PAGE;
        let _pin = self.space_of(tracee).paged().map(|paged| paged.space().pin(start..start + 2 * PAGE));
        tracee.write(address, bytes.as_flattened()).map_or(-i64::from(libc::EFAULT), |()| 0)
    }

    /// Agents block every other signal. To `SIGKILL` and `SIGSTOP` they seem not to exist.
    fn kill_sparing_agents(&mut self, sender: Tracee, target: i32, signal: i32) -> Option<i64> {
        let nobody = -i64::from(libc::ESRCH);
        if target != -1 {
            let target = sender.resolve(target).ok()?;
            let mut agents =
                self.spaces.values().filter_map(|space| space.paged()).map(|it| it.agent().pid());
            return agents.any(|agent| agent == target).then_some(nobody);
        }
        let (own, signal) = (self.task(sender).process, Signal::from_named_raw(signal)?);
        let others = self.tasks.iter().filter(|(id, task)| task.process == **id && **id != own);
        let others: Vec<_> = others
            .map(|(id, _)| id.0)
            .filter(|&id| sender.can_see(id) && procfs::may_signal(sender.0, id))
            .collect();
        others.iter().for_each(|&other| kill(other, signal));
        Some(if others.is_empty() { nobody } else { 0 })
    }
}

/// Locking everything would make the cache's bound meaningless, so `mlockall` succeeds and does nothing.
fn lock_all(flags: i32) -> i64 {
    let scope = libc::MCL_CURRENT | libc::MCL_FUTURE;
    let is_valid = flags & scope != 0 && flags & !(scope | libc::MCL_ONFAULT) == 0;
    if is_valid { 0 } else { -i64::from(libc::EINVAL) }
}
