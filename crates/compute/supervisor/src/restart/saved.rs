//! Carries an interrupted call over to a rebuilt thread.
//!
//! Most calls restart from their registers alone. For a sleep, a `poll` or a timed futex wait, the kernel keeps the
//! deadline in the thread's *restart block*, and goes on with `restart_syscall`. Nobody can read that block. So we note
//! such a call when it is first interrupted, and a rebuilt thread gets a new block by making the call again, with the time
//! that is left and an interruption already pending.

use std::io;
use std::time::{Duration, Instant};

use libc::{SYS_clock_nanosleep, SYS_futex, SYS_nanosleep, SYS_poll, SYS_restart_syscall};
use sk_manifest::InterruptedCall;
use sk_sys::ptrace::Registers;

use super::{ERESTART_RESTARTBLOCK, ERESTARTNOHAND, Followed, Kind, Phase, Restart};
use crate::batch::Caller;
use crate::registers::{SYSCALL_INSTRUCTION, arguments};
use crate::thread_memory::ThreadMemory;

/// A call that has left a restart block.
pub struct Sleep {
    /// As they were when it was interrupted.
    registers: Registers,
    /// If its timeout is relative. We do not see these calls begin, so unless the kernel has said what is left, the whole
    /// timeout counts from the first interruption.
    deadline: Option<Instant>,
}

impl Sleep {
    #[expect(non_upper_case_globals)]
    fn new(thread: &ThreadMemory, registers: &Registers, now: Instant) -> Self {
        let read = |address| {
            let [seconds, nanoseconds] = thread.read_words(address).ok()?;
            Duration::from_secs(seconds).checked_add(Duration::from_nanos(nanoseconds))
        };
        let asked_or_left = |asked, left| read(if left == 0 { asked } else { left });
        let [a, b, c, d, ..] = arguments(registers);
        let timeout = match registers.orig_rax as i64 {
            SYS_nanosleep => asked_or_left(a, b),
            SYS_clock_nanosleep => asked_or_left(c, d),
            SYS_poll => u64::try_from(c as i32).ok().map(Duration::from_millis),
            SYS_futex if b as i32 & libc::FUTEX_CMD_MASK == libc::FUTEX_WAIT => read(d),
            _ => None,
        };
        Self { registers: *registers, deadline: timeout.and_then(|timeout| now.checked_add(timeout)) }
    }

    fn is_at(&self, registers: &Registers) -> bool {
        (self.registers.rip, arguments(&self.registers)) == (registers.rip, arguments(registers))
    }
}

impl Restart {
    /// For every interruption.
    pub(super) fn note_sleep(&mut self, thread: &ThreadMemory, registers: &Registers, now: Instant) {
        if registers.rax == ERESTART_RESTARTBLOCK
            && ![-1, SYS_restart_syscall].contains(&(registers.orig_rax as i64))
        {
            self.sleep = Some(Box::new(Sleep::new(thread, registers, now)));
        }
    }

    /// For a paused thread. Gives the registers to save, or nothing if it is in a call that we cannot tell.
    pub fn save(
        &mut self,
        thread: &ThreadMemory,
        mut registers: Registers,
        now: Instant,
    ) -> Option<(Registers, InterruptedCall)> {
        self.note_sleep(thread, &registers, now);
        let mut deadline = self.trapped_deadline;
        if let Some(followed) = &self.followed {
            deadline = followed.deadline;
            if followed.has_yet_to_restart(&registers) {
                registers = followed.registers;
            }
        }
        let mut next = [0; 2];
        let has_stepped_back = registers.rax as i64 == SYS_restart_syscall
            && thread.read(registers.rip, &mut next).is_ok_and(|()| next == SYSCALL_INSTRUCTION);
        if has_stepped_back || registers.rax == ERESTART_RESTARTBLOCK && registers.orig_rax as i64 >= 0 {
            registers.rip += if has_stepped_back { SYSCALL_INSTRUCTION.len() as u64 } else { 0 };
            let sleep = self.sleep.as_ref().filter(|sleep| sleep.is_at(&registers))?;
            (registers, deadline) = (sleep.registers, sleep.deadline);
        }
        let time_left = deadline.map(|deadline| deadline.saturating_duration_since(now));
        let (was_restarted, control_room) = (self.followed.is_some(), self.control_room);
        Some((registers, InterruptedCall { time_left, was_restarted, control_room }))
    }

    /// For a rebuilt thread that has made all its other calls. Also gives the registers that it is to pause with.
    #[expect(non_upper_case_globals)]
    pub fn restore(
        caller: &mut Caller,
        mut registers: Registers,
        InterruptedCall { time_left, was_restarted, control_room }: InterruptedCall,
    ) -> io::Result<(Self, Registers)> {
        let (number, deadline) =
            (registers.orig_rax, time_left.and_then(|left| Instant::now().checked_add(left)));
        let followed = was_restarted.then_some(Followed {
            registers,
            number,
            phase: Phase::InterruptedAgain,
            kind: Kind::Wait,
            deadline,
        });
        let mut restart = Self { trapped_deadline: deadline, control_room, followed, ..Self::default() };
        if registers.rax != ERESTART_RESTARTBLOCK || (number as i64) < 0 {
            return Ok((restart, registers));
        }
        let place = match number as i64 {
            SYS_nanosleep => Some(0),
            SYS_poll | SYS_clock_nanosleep => Some(2),
            SYS_futex => Some(3),
            _ => None,
        };
        let Some((place, left)) = place.zip(time_left) else {
            return Ok((restart, Registers { rax: ERESTARTNOHAND, ..registers }));
        };

        let (mut batch, mut shortened) = (caller.batch(), arguments(&registers));
        shortened[place] = match number as i64 {
            SYS_poll => left.as_nanos().div_ceil(1_000_000) as u64,
            _ => batch.put_words(&[left.as_secs(), left.subsec_nanos().into()]),
        };
        caller.run(batch)?;
        caller.swap_call(number as i64, &shortened)?;
        caller.tracee.interrupt()?;
        restart.sleep = Some(Box::new(Sleep { registers, deadline }));
        registers.rax = caller.finish_call()? as u64;
        if registers.rax == ERESTART_RESTARTBLOCK {
            registers.orig_rax = SYS_restart_syscall as u64;
        }
        Ok((restart, registers))
    }
}
