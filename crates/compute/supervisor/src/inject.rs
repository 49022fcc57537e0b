//! Borrows a stopped thread to make calls, and puts it back exactly as it was.
//!
//! The thread always moves from one trapped call to the next, because there a call can be swapped for
//! any other. Signals stay pending meanwhile.

use std::io;

use sk_sys::agent::{self, Area, FINAL_CALL, checked};
use sk_sys::ptrace::{Registers, Resume, Stop, Tracee};

use crate::addresses::PAGE;
use crate::batch::{Caller, Workspace};
use crate::procfs::{self, Mapping};
use crate::registers::{SYSCALL_INSTRUCTION, answered, call_site, replaced};
use crate::stops::{Stops, killed};

/// Where the thread was stopped when it was borrowed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Position {
    /// At the entry to a call that the filter trapped.
    Trapped,
    /// At a [`Stop::Paused`]. It is given back with such a stop still to be handled.
    Paused,
}

pub struct Borrowed<'a> {
    stops: &'a mut Stops,
    tracee: Tracee,
    position: Position,
    registers: Registers,
    blocked_signals: u64,
    missed_job_control: bool,
}

impl<'a> Borrowed<'a> {
    pub fn new(stops: &'a mut Stops, tracee: Tracee, position: Position) -> io::Result<Self> {
        let (mut registers, blocked_signals) = (tracee.registers()?, tracee.blocked_signals()?);
        if position == Position::Paused {
            registers.rip = restartable_sequence_abort(tracee, registers.rip).unwrap_or(registers.rip);
        }
        tracee.set_blocked_signals(u64::MAX)?;
        Ok(Self { stops, tracee, position, registers, blocked_signals, missed_job_control: false })
    }

    pub fn tracee(&self) -> Tracee {
        self.tracee
    }

    pub fn caller(&mut self, workspace: Workspace) -> Caller<'_> {
        Caller { stops: self.stops, tracee: self.tracee, workspace }
    }

    /// Leaves a thread that we have rebuilt as if it had been borrowed at a pause, with these registers.
    pub fn pause_as(
        stops: &'a mut Stops,
        tracee: Tracee,
        registers: Registers,
        blocked_signals: u64,
    ) -> io::Result<()> {
        let (position, missed_job_control) = (Position::Paused, false);
        Self { stops, tracee, position, registers, blocked_signals, missed_job_control }.give_back().map(drop)
    }

    pub fn stack_pointer(&self) -> u64 {
        self.registers.rsp
    }

    /// Takes a thread that has just been borrowed to a trapped call, unless it is at one.
    pub fn reach_trap(&mut self) -> io::Result<()> {
        match self.position {
            Position::Trapped => Ok(()),
            Position::Paused => self.run_from(self.syscall_instruction()?, FINAL_CALL),
        }
    }

    fn syscall_instruction(&self) -> io::Result<u64> {
        match self.position {
            Position::Trapped => Ok(call_site(&self.registers)),
            Position::Paused => syscall_instruction_in_vdso(self.tracee),
        }
    }

    /// Maps an agent's area and puts its code there.
    pub fn install_agent_code(&mut self) -> io::Result<Area> {
        let instruction = self.syscall_instruction()?;
        let mut last_error = io::ErrorKind::AlreadyExists.into();
        for (attempt, area) in Area::CANDIDATES.into_iter().enumerate() {
            if attempt > 0 || self.position == Position::Paused {
                self.run_from(instruction, FINAL_CALL)?;
            }
            let placement =
                if is_left_over(self.tracee, area)? { libc::MAP_FIXED } else { libc::MAP_FIXED_NOREPLACE };
            let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | placement;
            let protection = libc::PROT_READ | libc::PROT_EXEC;
            let arguments =
                [area.entry(), Area::ESSENTIAL_BYTES, protection as u64, flags as u64, u64::MAX, 0];
            self.tracee.set_registers(&replaced(&self.registers, libc::SYS_mmap, &arguments))?;
            self.run_until(Resume::ToSyscall, Stop::Syscall)?;
            match checked(self.tracee.registers()?.rax as i64) {
                Ok(_) => return self.tracee.patch(area.entry(), agent::code()).map(|()| area),
                Err(error) => last_error = error,
            }
        }
        Err(last_error)
    }

    /// Undoes [`Self::install_agent_code`], after a failure to start the agent. The thread can then be given back.
    pub fn give_up_agent(&mut self, area: Option<Area>) -> io::Result<()> {
        area.map_or(Ok(()), |area| self.remove_agent_code(area))?;
        match self.position {
            Position::Trapped => self.run_from(call_site(&self.registers), FINAL_CALL),
            Position::Paused => Ok(()),
        }
    }

    fn remove_agent_code(&mut self, area: Area) -> io::Result<()> {
        self.run_from(syscall_instruction_in_vdso(self.tracee)?, FINAL_CALL)?;
        self.tracee.set_registers(&replaced(
            &self.registers,
            libc::SYS_munmap,
            &[area.entry(), Area::ESSENTIAL_BYTES],
        ))?;
        self.run_until(Resume::ToSyscall, Stop::Syscall)
    }

    /// Runs the agent's code, and returns the new agent's pid in the job's namespace.
    pub fn create_agent(&mut self, area: Area) -> io::Result<i32> {
        self.run_from(area.entry(), 0)?;
        match checked(self.tracee.registers()?.rdi as i64)? {
            0 => Err(io::Error::other("it was killed as it started")),
            pid => Ok(pid as i32),
        }
    }

    /// Has a thread that is at a trapped call make one that cannot block, and returns its raw result. Its space has an agent in `area`.
    pub fn call(&mut self, area: Area, number: i64, arguments: &[u64]) -> io::Result<i64> {
        let offset = agent::code().windows(2).position(|bytes| bytes == SYSCALL_INSTRUCTION);
        self.call_and_trap_at(area.entry() + offset.expect("an agent makes calls") as u64, number, arguments)
    }

    /// The same with no agent.
    pub fn call_in_place(&mut self, number: i64, arguments: &[u64]) -> io::Result<i64> {
        self.call_and_trap_at(self.syscall_instruction()?, number, arguments)
    }

    fn call_and_trap_at(&mut self, instruction: u64, number: i64, arguments: &[u64]) -> io::Result<i64> {
        self.tracee.set_registers(&replaced(&self.registers, number, arguments))?;
        self.run_until(Resume::ToSyscall, Stop::Syscall)?;
        let result = self.tracee.registers()?.rax as i64;
        self.run_from(instruction, FINAL_CALL).map(|()| result)
    }

    /// Returns whether the thread's process was stopped meanwhile, so that it must be interrupted.
    pub fn give_back(mut self) -> io::Result<bool> {
        if self.position == Position::Paused {
            // Only from this stop does the kernel restart a call that was interrupted.
            self.tracee.set_registers(&answered(&self.registers, 0))?;
            self.tracee.interrupt()?;
            self.tracee.resume_unless_killed(Resume::Freely, 0)?;
            let stop = self.stops.next_of(self.tracee)?;
            self.stops.put_back(self.tracee, stop);
            self.missed_job_control = false;
        }
        self.tracee.set_registers(&self.registers)?;
        self.tracee.set_blocked_signals(self.blocked_signals)?;
        Ok(self.missed_job_control)
    }

    /// Runs from `address` up to the next trapped call.
    fn run_from(&mut self, address: u64, rax: i64) -> io::Result<()> {
        self.tracee.set_registers(&Registers { rip: address, ..answered(&self.registers, rax) })?;
        self.run_until(Resume::Freely, Stop::Trapped)
    }

    fn run_until(&mut self, how: Resume, wanted: Stop) -> io::Result<()> {
        let mut signal = 0;
        loop {
            self.tracee.resume_unless_killed(how, std::mem::take(&mut signal))?;
            match self.stops.next_of(self.tracee)? {
                stop if stop == wanted => return Ok(()),
                Stop::Paused { job_control } => self.missed_job_control |= job_control,
                Stop::Signal(libc::SIGSTOP) => signal = libc::SIGSTOP,
                Stop::Signal(signal) => return Err(io::Error::other(format!("it got signal {signal}"))),
                stop => {
                    self.stops.put_back(self.tracee, stop);
                    return Err(killed());
                }
            }
        }
    }
}

/// Whether the area has only what an earlier attempt mapped there, whose thread was killed. A fork keeps the first page.
fn is_left_over(tracee: Tracee, area: Area) -> io::Result<bool> {
    let (all, code) = (area.essential(), area.entry()..area.entry() + PAGE);
    let mappings = procfs::mappings_within(tracee.0, &all)?;
    let is_code = |it: &Mapping| it.is_anonymous() && it.protection == libc::PROT_READ | libc::PROT_EXEC;
    Ok(match &mappings[..] {
        [only] => is_code(only) && (only.range == all || only.range == code),
        [first, rest] => is_code(first) && first.range == code && rest.range == (code.end..all.end),
        _ => false,
    })
}

pub fn syscall_instruction_in_vdso(tracee: Tracee) -> io::Result<u64> {
    let missing = || io::Error::other("the process has unmapped its vDSO");
    let vdso = procfs::mappings(tracee.0)?.into_iter().find(|it| it.name == "[vdso]").ok_or_else(missing)?;
    let mut code = vec![0; vdso.bytes().min(4 * PAGE) as usize];
    tracee.read(vdso.range.start, &mut code)?;
    let offset = code.windows(2).position(|bytes| bytes == SYSCALL_INSTRUCTION).ok_or_else(missing)?;
    Ok(vdso.range.start + offset as u64)
}

/// Where the kernel would send a thread that is preempted at `rip` inside an rseq critical section.
fn restartable_sequence_abort(tracee: Tracee, rip: u64) -> Option<u64> {
    let [_, section] = tracee.read_words(tracee.rseq_area().ok().filter(|&area| area != 0)?).ok()?;
    let [_, start, length, abort] = tracee.read_words(Some(section).filter(|&at| at != 0)?).ok()?;
    (rip.wrapping_sub(start) < length).then_some(abort)
}
