//! The requests that read or change a held thread's memory and registers.

use std::mem::offset_of;

use libc::*;
use sk_sys::ptrace::{Registers, Tracee};
use zerocopy::IntoBytes;

use super::attachment::Report;
use super::requests::{Answer, errno_of};
use crate::addresses::PAGE;
use crate::procfs;
use crate::restart::ERESTARTNOINTR;
use crate::tracer::{Tracer, crashes, virtual_node};

const DEBUG_REGISTERS: std::ops::Range<u64> = offset_of!(user, u_debugreg) as u64..size_of::<user>() as u64;
const GENERAL: u32 = NT_PRSTATUS as u32;
const FLOATING: u32 = NT_PRFPREG as u32;
/// `NT_X86_XSTATE`.
const EXTENDED: u32 = 0x202;

impl Tracer {
    /// A page at a time, since a larger pin could wait for room in the cache.
    pub(super) fn store(&self, thread: Tracee, address: u64, bytes: &[u8]) -> Answer {
        for (piece, offset) in bytes.chunks(PAGE as usize).zip((0..).step_by(PAGE as usize)) {
            let stored =
                virtual_node::store(&self.job, &self.tracees, thread, address.wrapping_add(offset), piece);
            stored.map_err(|_| EFAULT)?;
        }
        Ok(())
    }

    fn load(&self, thread: Tracee, address: u64, bytes: usize) -> Answer<Vec<u8>> {
        let (mut loaded, memory) = (vec![0; bytes], self.tracees.memory_of(thread));
        for (piece, offset) in loaded.chunks_mut(PAGE as usize).zip((0..).step_by(PAGE as usize)) {
            memory.read(address.wrapping_add(offset), piece).map_err(|_| EFAULT)?;
        }
        Ok(loaded)
    }

    /// `target` is held for `caller`, who sees it at `report`.
    pub(super) fn serve_contents(
        &self,
        caller: Tracee,
        request: u32,
        (target, report): (Tracee, Report),
        [address, data]: [u64; 2],
    ) -> Answer {
        let set = |kind, bytes: &[u8]| {
            let is_sent_back = matches!(report, Report::Exit(call) if target.registers().is_ok_and(|it| it.rip == call.site));
            let are_ours = is_sent_back || self.tracees.task(target).is_amid_our_calls();
            if are_ours || ![GENERAL, FLOATING, EXTENDED].contains(&kind) {
                return Err(EIO);
            }
            target.set_register_set(kind, bytes).map_err(errno_of)
        };
        let vector = || self.tracees.memory_of(caller).read_words::<2>(data).map_err(|_| EFAULT);
        let word = address as usize..(address as usize).saturating_add(8);
        match request {
            // It may have executed a program that its debugger may not read.
            PTRACE_PEEKTEXT | PTRACE_PEEKDATA | PTRACE_POKETEXT | PTRACE_POKEDATA
                if !crashes::is_dumpable(target) =>
            {
                Err(EIO)
            }
            PTRACE_PEEKTEXT | PTRACE_PEEKDATA => {
                self.store(caller, data, &self.load(target, address, 8).or(Err(EIO))?)
            }
            PTRACE_POKETEXT | PTRACE_POKEDATA => self.poke(target, address, &data.to_ne_bytes()).ok_or(EIO),
            PTRACE_PEEKUSER | PTRACE_POKEUSER if !address.is_multiple_of(8) => Err(EIO),
            PTRACE_PEEKUSER if DEBUG_REGISTERS.contains(&address) => {
                self.store(caller, data, &target.user_word(word.start).map_err(errno_of)?.to_ne_bytes())
            }
            PTRACE_POKEUSER if DEBUG_REGISTERS.contains(&address) => {
                target.set_user_word(word.start, data).map_err(errno_of)
            }
            PTRACE_PEEKUSER => {
                self.store(caller, data, registers(target, report, GENERAL)?.get(word).ok_or(EIO)?)
            }
            PTRACE_POKEUSER => {
                let mut all = registers(target, report, GENERAL)?;
                all.get_mut(word).ok_or(EIO)?.copy_from_slice(&data.to_ne_bytes());
                set(GENERAL, &all)
            }
            PTRACE_GETREGS => self.store(caller, data, &registers(target, report, GENERAL)?),
            PTRACE_GETFPREGS => self.store(caller, data, &registers(target, report, FLOATING)?),
            PTRACE_SETREGS => set(GENERAL, &self.load(caller, data, size_of::<Registers>())?),
            PTRACE_SETFPREGS => set(FLOATING, &self.load(caller, data, size_of::<user_fpregs_struct>())?),
            PTRACE_GETREGSET | PTRACE_SETREGSET => {
                let ([place, room], kind) = (vector()?, address as u32);
                let mut bytes = registers(target, report, kind)?;
                bytes.truncate(room as usize);
                match request {
                    PTRACE_GETREGSET => self.store(caller, place, &bytes)?,
                    _ => set(kind, &self.load(caller, place, bytes.len())?)?,
                }
                self.store(caller, data + 8, &(bytes.len() as u64).to_ne_bytes())
            }
            PTRACE_GETEVENTMSG => {
                let message = if let Report::Event(_, message) = report { message } else { 0 };
                self.store(caller, data, &message.to_ne_bytes())
            }
            PTRACE_GETSIGINFO => {
                self.store(caller, data, self.signal_information(target, report)?.as_bytes())
            }
            _ => Err(EIO),
        }
    }

    /// Also where the thread cannot write itself, as for a breakpoint, unless the page could be evicted meanwhile.
    fn poke(&self, target: Tracee, address: u64, bytes: &[u8]) -> Option<()> {
        let (first, rest) = bytes.split_at(bytes.len().min((PAGE - address % PAGE) as usize));
        let mapping = procfs::mapping_at(target.0, address).ok()??;
        let range = address..address.checked_add(first.len() as u64)?;
        if mapping.protection & PROT_WRITE != 0 {
            // See `remote_writes` for shared mappings of the rack's files.
            let is_refused = mapping.shared
                && procfs::RackFiles::of(target.0).is_some_and(|it| it.first_shared_within(&range).is_some());
            (!is_refused).then(|| self.store(target, address, first).ok())??;
        } else {
            let is_unpaged = !mapping.is_anonymous() || self.tracees.space_of(target).light().is_some();
            (is_unpaged && !mapping.shared).then(|| target.patch(address, first).ok())??;
        }
        if rest.is_empty() { Some(()) } else { self.poke(target, range.end, rest) }
    }

    fn signal_information(&self, target: Tracee, report: Report) -> Answer<[u64; 16]> {
        let attachment = self.debuggers.table.get(target).ok_or(ESRCH)?;
        let (status, mut information) = (attachment.status_for(report), [0; 16]);
        let code = match report {
            Report::Signal(_) => return target.signal_information().map_err(errno_of),
            Report::GroupStop(_) if !attachment.is_seized => return Err(EINVAL),
            Report::Pause(_) => SI_USER,
            Report::Step => TRAP_TRACE,
            _ => status >> 8,
        };
        (information[0], information[1]) = ((status >> 8 & 0x7f) as u64, code as u64);
        Ok(information)
    }
}

/// At the end of a call they show its own number, whatever we have made of it.
fn registers(target: Tracee, report: Report, kind: u32) -> Answer<Vec<u8>> {
    let mut bytes = target.register_set(kind).map_err(errno_of)?;
    if let (Report::Exit(call), GENERAL) = (report, kind) {
        let mut show =
            |offset: usize, value: u64| bytes[offset..offset + 8].copy_from_slice(&value.to_ne_bytes());
        show(offset_of!(Registers, orig_rax), call.number);
        if target.registers().map_err(errno_of)?.rip == call.site {
            show(offset_of!(Registers, rax), ERESTARTNOINTR);
        }
    }
    Ok(bytes)
}
