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

use super::{ERESTART_RESTARTBLOCK, ERESTARTNOHAND, Finding, Followed, Kind, Phase, Restart};
use crate::batch::Caller;
use crate::registers::{SYSCALL_INSTRUCTION, answered, arguments, failure};
use crate::thread_memory::ThreadMemory;

/// A sleep this short may begin again, since a move holds it up for longer anyway.
const NEGLIGIBLE_TIMEOUT: Duration = Duration::from_millis(20);
/// The kernel gives all timers beyond its range the same time, and no job sees the end of one this long.
const ENDLESS_TIMEOUT: Duration = Duration::from_secs(1 << 31);

/// A call that has left a restart block.
pub struct Sleep {
    /// As they were when it was interrupted.
    registers: Registers,
    /// If its timeout is relative.
    deadline: Option<Instant>,
    /// We do not see these calls begin. So until we know better, the whole timeout counts from the first interruption.
    may_be_late: bool,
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
        let is_told = matches!(
            (registers.orig_rax as i64, b, d),
            (SYS_nanosleep, 1.., _) | (SYS_clock_nanosleep, _, 1..)
        );
        let may_be_late = !is_told && timeout > Some(NEGLIGIBLE_TIMEOUT) && timeout < Some(ENDLESS_TIMEOUT);
        Self {
            registers: *registers,
            deadline: timeout.and_then(|timeout| now.checked_add(timeout)),
            may_be_late,
        }
    }

    fn is_at(&self, registers: &Registers) -> bool {
        (self.registers.rip, arguments(&self.registers)) == (registers.rip, arguments(registers))
    }
}

/// The clock of the `clock_nanosleep` that has been interrupted with these registers, if any has.
pub fn clock_of_sleep(registers: &Registers) -> Option<i32> {
    let is_interrupted = [ERESTART_RESTARTBLOCK, ERESTARTNOHAND].contains(&registers.rax);
    (registers.orig_rax as i64 == SYS_clock_nanosleep && is_interrupted).then_some(registers.rdi as i32)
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

    /// For the `registers` that [`Self::save`] gave. If their deadline has yet to be [found](super::find_deadline), gives
    /// the address and the length of the memory that the call uses.
    #[expect(non_upper_case_globals)]
    pub fn lacks_deadline(&self, registers: &Registers) -> Option<(u64, u64)> {
        let is_asleep = registers.rax == ERESTART_RESTARTBLOCK && registers.orig_rax as i64 >= 0;
        self.sleep.as_ref().filter(|sleep| is_asleep && sleep.may_be_late && sleep.is_at(registers))?;
        Some(match registers.orig_rax as i64 {
            SYS_poll => (registers.rdi, u64::from(registers.rsi as u32) * size_of::<libc::pollfd>() as u64),
            SYS_futex => (registers.rdi, size_of::<u32>() as u64),
            _ => (0, 0),
        })
    }

    /// Gives the registers that the paused thread is to have from now on.
    pub fn learn(&mut self, finding: Finding) -> Option<Registers> {
        let sleep = self.sleep.as_mut()?;
        Some(match finding {
            Finding::Nothing => return None,
            Finding::Deadline(deadline) => {
                (sleep.deadline, sleep.may_be_late) = (Some(deadline), false);
                // So that it is not taken for a new call.
                Registers { orig_rax: SYS_restart_syscall as u64, ..sleep.registers }
            }
            // The page of a shared word was being evicted. A futex may wake for no reason.
            Finding::Over(result)
                if (sleep.registers.orig_rax as i64, result) == (SYS_futex, failure(libc::EFAULT)) =>
            {
                answered(&sleep.registers, 0)
            }
            Finding::Over(result) => answered(&sleep.registers, result),
        })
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
        restart.sleep = Some(Box::new(Sleep { registers, deadline, may_be_late: false }));
        registers.rax = caller.finish_call()? as u64;
        if registers.rax == ERESTART_RESTARTBLOCK {
            registers.orig_rax = SYS_restart_syscall as u64;
        }
        Ok((restart, registers))
    }
}
