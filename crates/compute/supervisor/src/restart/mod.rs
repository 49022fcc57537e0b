//! Hides the interruptions that only a traced thread suffers.
//!
//! A tracee is woken by signals that it ignores, and by the tracer. Most calls restart by themselves.
//! Those listed in signal(7) under "stop signals" fail with `EINTR` instead, and a long read or write
//! returns early. Both are set going again here.

mod deadlines;
mod messages;
mod owed_errors;
mod readiness;
mod saved;
mod shield;
mod sockets;
mod transfers;

use std::io;
use std::time::{Duration, Instant};

use sk_sys::ptrace::{Registers, Tracee};

pub use self::deadlines::{Finding, find as find_deadline};
use self::messages::Overwritten;
use self::owed_errors::OwedError;
use self::readiness::Lent;
use self::saved::Sleep;
pub use self::saved::clock_of_sleep;
pub use self::shield::{Approach, Shield};
use crate::filter::SHORTEST_TIMED_EPOLL_MS;
use crate::procfs;
use crate::registers::{answered, arguments, call_site};
use crate::thread_memory::ThreadMemory;

const EINTR: u64 = -libc::EINTR as u64;
/// Makes the kernel restart the call, unless a signal handler runs, when it gives `EINTR`.
const ERESTARTNOHAND: u64 = -514i64 as u64;
/// The same, except that a handler with `SA_RESTART` restarts it too.
const ERESTARTSYS: u64 = -512i64 as u64;
/// The same, except that any handler does.
pub const ERESTARTNOINTR: u64 = -513i64 as u64;

/// What an interrupted `poll` gives.
const ERESTART_RESTARTBLOCK: u64 = -516i64 as u64;

/// One thread's interrupted call, if it has one.
#[derive(Default)]
pub struct Restart {
    /// When the latest timed wait that was trapped should end.
    trapped_deadline: Option<Instant>,
    /// The room for control messages in the latest `recvmsg` that was trapped.
    control_room: u64,
    followed: Option<Followed>,
    /// Present from the entry to the exit of a [`Kind::RestOfMessage`].
    overwritten: Option<Overwritten>,
    /// The same for a [`Kind::WaitForSocket`].
    lent: Option<Lent>,
    /// The latest call that the kernel was to restart by itself, with the time that is left.
    sleep: Option<Box<Sleep>>,
    /// The signals of the latest `sigwait` that was followed, even if that is over.
    pub awaited: u64,
    /// Those of them that were pending as it began only because the thread is traced. If it takes one, it waits again.
    unwanted: u64,
    /// A child of the thread's has ended since a `sigwait` last gave it `SIGCHLD`.
    pub is_owed_sigchld: bool,
    owed_error: Option<Box<OwedError>>,
    /// Set from the end of a followed call of which a debugger is told, until the thread has moved on.
    ended: Option<Box<Registers>>,
}

/// A call that we have set going again, and follow to its end.
struct Followed {
    /// As they were when it was interrupted.
    registers: Registers,
    number: u64,
    phase: Phase,
    kind: Kind,
    /// When it has waited as long as it asked to.
    deadline: Option<Instant>,
}

#[derive(PartialEq, Eq)]
enum Phase {
    AboutToRestart,
    Running,
    InterruptedAgain,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Wait,
    RestOfTransfer,
    RestOfMessage,
    /// The `poll` that comes before the rest of a transfer.
    WaitForSocket,
}

impl Followed {
    /// Whether the thread has done nothing since, except perhaps step back to its `syscall` instruction.
    fn has_yet_to_restart(&self, now: &Registers) -> bool {
        let places = [(self.registers.rip, ERESTARTNOHAND), (call_site(&self.registers), self.number)];
        self.phase == Phase::AboutToRestart && places.contains(&(now.rip, now.rax))
    }
}

impl Restart {
    /// Whether the thread must stop at the entry to and exit from calls.
    pub fn is_following(&self) -> bool {
        self.followed.is_some()
    }

    /// It must also stop there while this holds.
    pub fn is_owed_an_error(&self) -> bool {
        self.owed_error.is_some()
    }

    /// For each of those stops.
    pub fn give_owed_error(&mut self, tracee: Tracee) -> io::Result<()> {
        self.owed_error = self.owed_error.take().map_or(Ok(None), |owed| owed.follow(tracee))?;
        Ok(())
    }

    /// For a `sigwait` that has just been trapped.
    pub fn follow_signal_wait(&mut self, entry: &Registers, unwanted: u64) {
        self.unwanted = unwanted;
        self.followed.get_or_insert(Followed {
            registers: *entry,
            number: entry.orig_rax,
            phase: Phase::Running,
            kind: Kind::Wait,
            deadline: self.trapped_deadline,
        });
    }

    /// The signals that the program takes the thread to be waiting for, even if an interruption has taken it out of the call.
    pub fn awaited_signals(&self) -> u64 {
        let wait = self.followed.as_ref().filter(|it| it.number as i64 == libc::SYS_rt_sigtimedwait);
        wait.map_or(0, |_| self.awaited)
    }

    /// When to interrupt the thread, because its wait has then lasted as long as it asked for.
    pub fn deadline(&self) -> Option<Instant> {
        self.followed.as_ref().filter(|it| it.phase != Phase::InterruptedAgain)?.deadline
    }

    pub fn on_timed_wait(&mut self, thread: &ThreadMemory, registers: &Registers, now: Instant) {
        if self.followed.is_none() {
            self.trapped_deadline = timeout(thread, registers).and_then(|timeout| now.checked_add(timeout));
        }
    }

    /// For a `recvmsg` with `MSG_WAITALL`. Returns false if it is ours, and there is nothing more to receive.
    ///
    /// No layout call may be under way, since this stores to the thread's memory.
    pub fn on_receive(&mut self, thread: &ThreadMemory, registers: &Registers) -> bool {
        let Some(followed) = self.followed.as_ref().filter(|it| it.kind == Kind::RestOfMessage) else {
            self.control_room = messages::control_room(thread, registers);
            return true;
        };
        self.overwritten = Overwritten::ask_for_rest(thread, &followed.registers, self.control_room);
        self.overwritten.is_some()
    }

    /// Whether the next [`Self::on_syscall`] stores to the thread's memory too.
    pub fn will_store(&self) -> bool {
        self.overwritten.is_some() || self.followed.as_ref().is_some_and(|it| it.kind == Kind::WaitForSocket)
    }

    /// Whether the `recvmsg` that has just been trapped is the program's own, and needs a [`Shield`].
    pub fn needs_shield(&self) -> bool {
        self.followed.is_none() && self.control_room > 0
    }

    /// The thread is on its way back to its own code, and has stopped for `signal` or for the tracer.
    pub fn on_interruption(
        &mut self,
        thread: &ThreadMemory,
        signal: Option<i32>,
        now: Instant,
    ) -> io::Result<()> {
        let tracee = thread.tracee;
        let mut registers = tracee.registers()?;
        self.note_sleep(thread, &registers, now);
        if let Some(signal) = signal.filter(|_| self.awaited_signals() != 0)
            && procfs::catches(tracee.0, signal)?
        {
            self.awaited = 0;
        }
        let place = |it: &Registers| (it.rip, it.rsp, it.orig_rax, it.rax, arguments(it));
        self.ended.take_if(|ended| place(ended) != place(&registers));
        if self.ended.is_some() {
            return Ok(());
        }
        let earlier = self.followed.take();
        if let Some(earlier) = earlier.as_ref().filter(|earlier| earlier.has_yet_to_restart(&registers)) {
            registers = earlier.registers;
            tracee.set_registers(&registers)?;
        }

        let (again, kind) = if registers.rax == EINTR && is_restartable_wait(&registers) {
            (registers, Kind::Wait)
        } else if let Some(rest) = self.rest(thread, &registers)
            && signal.map_or(Ok(true), |signal| is_spurious(tracee, signal))?
        {
            let wait = readiness::wait_before(thread, &rest.0).map(|wait| (wait, Kind::WaitForSocket));
            wait.unwrap_or(rest)
        } else {
            return Ok(());
        };
        let deadline = earlier.map_or_else(|| self.first_deadline(thread, &registers, now), |it| it.deadline);
        if deadline.is_some_and(|deadline| deadline <= now) {
            let rax = if kind == Kind::Wait { timed_out(tracee, &registers) as u64 } else { registers.rax };
            return tracee.set_registers(&Registers { rax, ..registers });
        }
        self.followed = Some(Followed {
            registers,
            number: again.orig_rax,
            phase: Phase::AboutToRestart,
            kind,
            deadline,
        });
        tracee.set_registers(&Registers { rax: ERESTARTNOHAND, ..again })
    }

    /// Gives the thread its own registers back, if [`Self::on_interruption`] has just changed them. That must then follow again.
    pub fn take_back(&mut self, tracee: Tracee) -> io::Result<()> {
        let registers = tracee.registers()?;
        let Some(followed) = self.followed.as_mut().filter(|it| it.has_yet_to_restart(&registers)) else {
            return Ok(());
        };
        followed.phase = Phase::InterruptedAgain;
        tracee.set_registers(&followed.registers)
    }

    /// The thread is entering or leaving a call. Returns whether [`Self::on_interruption`] must follow.
    pub fn on_syscall(&mut self, thread: &ThreadMemory) -> io::Result<bool> {
        let tracee = thread.tracee;
        let Some(mut followed) = self.followed.take() else { return Ok(false) };
        let registers = tracee.registers()?;
        match (&followed.phase, followed.kind) {
            (Phase::AboutToRestart, _) => {
                // Any other call is a signal handler's.
                if (registers.orig_rax, registers.rip) == (followed.number, followed.registers.rip) {
                    followed.phase = Phase::Running;
                    if followed.kind == Kind::WaitForSocket {
                        self.begin_wait_for_socket(thread, &mut followed, &registers)?;
                    }
                    self.followed = Some(followed);
                }
                Ok(false)
            }
            (_, Kind::Wait) => {
                let is_void = followed.number as i64 == libc::SYS_rt_sigtimedwait
                    && self.drop_if_unwanted(tracee, &registers)?;
                followed.phase = Phase::InterruptedAgain;
                self.followed = Some(followed).filter(|_| is_void || registers.rax == EINTR);
                Ok(self.followed.is_some())
            }
            (_, Kind::WaitForSocket) => {
                self.lent.take().into_iter().for_each(|lent| lent.restore(thread));
                tracee.set_registers(&followed.registers)?;
                // What comes next is decided afresh, unless the `poll` itself has failed.
                followed.phase = Phase::InterruptedAgain;
                self.followed = Some(followed)
                    .filter(|_| registers.rax as i64 > 0 || registers.rax == ERESTART_RESTARTBLOCK);
                Ok(self.followed.is_some())
            }
            (_, Kind::RestOfTransfer | Kind::RestOfMessage) => {
                if let Some(overwritten) = self.overwritten.take() {
                    let _ = overwritten.restore(thread, registers.rax as i64);
                }
                let written = (registers.rax as i64).max(0) as u64;
                // Linux would keep such an error for the next call. A receiver gets it at once, since to another thread
                // a broken stream would seem whole. Whole messages are never given up for it.
                let is_broken = sockets::is_only_report(tracee, &followed.registers, registers.rax as i64)
                    && !transfers::counts_messages(&followed.registers);
                let mut rax = followed.registers.rax + written;
                match is_broken.then(|| OwedError::new(tracee, &followed.registers, registers.rax)) {
                    Some(None) => rax = registers.rax,
                    Some(owed) => self.owed_error = owed,
                    None => {}
                }
                tracee.set_registers(&Registers { rax, ..followed.registers })?;
                // Only a socket with a timeout fails so. After progress, that starts afresh.
                followed.phase = Phase::InterruptedAgain;
                self.followed = Some(followed).filter(|_| registers.rax == EINTR);
                Ok(written > 0 || [ERESTARTSYS, EINTR].contains(&registers.rax))
            }
        }
    }

    /// For a followed call that is over, and whose thread is to pause all the same. Its count may be short, and rightly so.
    pub fn note_end(&mut self, tracee: Tracee) -> io::Result<()> {
        if !self.is_following() && !tracee.is_entering_call()? {
            self.ended = Some(tracee.registers()?.into());
        }
        Ok(())
    }

    pub fn forget_end(&mut self) {
        self.ended = None;
    }

    /// At the exit from a `sigwait`. Returns true if that now counts as interrupted.
    fn drop_if_unwanted(&mut self, tracee: Tracee, exit: &Registers) -> io::Result<bool> {
        if std::mem::take(&mut self.unwanted) & procfs::signal_set([exit.rax as i32]) == 0 {
            self.is_owed_sigchld &= exit.rax as i32 != libc::SIGCHLD;
            return Ok(false);
        }
        tracee.set_registers(&Registers { rax: EINTR, ..*exit }).map(|()| true)
    }

    /// At the entry to the `poll`. If the stack has no room for its argument, the transfer goes on without it.
    fn begin_wait_for_socket(
        &mut self,
        thread: &ThreadMemory,
        followed: &mut Followed,
        entry: &Registers,
    ) -> io::Result<()> {
        self.lent = Lent::fill(thread, entry);
        if self.lent.is_some() {
            return Ok(());
        }
        followed.kind = Kind::RestOfTransfer;
        let rest = transfers::rest(thread, &followed.registers);
        thread.tracee.set_registers(&rest.unwrap_or(answered(entry, 0)))
    }

    /// For a thread that is entering or leaving a call that we do not follow. Returns whether a signal may have ended that.
    pub fn may_be_cut_short(&self, thread: &ThreadMemory) -> io::Result<bool> {
        let registers = thread.tracee.registers()?;
        Ok(registers.rax == EINTR && is_restartable_wait(&registers)
            || self.rest(thread, &registers).is_some())
    }

    fn rest(&self, thread: &ThreadMemory, registers: &Registers) -> Option<(Registers, Kind)> {
        // A thread can stop again once the kernel has sent it back to its `syscall`, which left its return address in `rcx`.
        // Then `rax` has the call's number, and no count of bytes.
        if registers.rax == registers.orig_rax && registers.rip.wrapping_add(2) == registers.rcx {
            return None;
        }
        if self.control_room > 0 && messages::is_partly_done(thread, registers) {
            return Some((*registers, Kind::RestOfMessage));
        }
        // Such a call has rightly ended, and the error is for the next.
        let rest =
            transfers::rest(thread, registers).filter(|_| !sockets::has_error(thread.tracee, registers));
        rest.map(|rest| (rest, Kind::RestOfTransfer))
    }

    fn first_deadline(&self, thread: &ThreadMemory, registers: &Registers, now: Instant) -> Option<Instant> {
        let Some(timeout) = timeout(thread, registers) else {
            return now.checked_add(sockets::timeout(thread.tracee, registers)?);
        };
        let is_epoll = matches!(registers.orig_rax as i64, libc::SYS_epoll_wait | libc::SYS_epoll_pwait);
        if is_epoll && timeout < Duration::from_millis(SHORTEST_TIMED_EPOLL_MS.into()) {
            return Some(now + timeout);
        }
        self.trapped_deadline
    }
}

/// Gives the `result` of the call that was made in place of `entry`, which restarts as `flock` does.
pub fn end_replaced_wait(tracee: Tracee, entry: &Registers, result: u64) -> io::Result<()> {
    if result != EINTR {
        return tracee.set_registers(&Registers { rax: result, ..*entry });
    }
    tracee.set_registers(&Registers { rax: ERESTARTSYS, ..*entry })?;
    // The kernel looks at that only on its way to a signal, which another thread may have taken.
    tracee.interrupt()
}

/// Whether the kernel will make the call again that a thread with these registers is leaving, unless a handler runs.
pub fn will_restart(registers: &Registers) -> bool {
    registers.orig_rax as i64 >= 0
        && [ERESTARTSYS, ERESTARTNOINTR, ERESTARTNOHAND, ERESTART_RESTARTBLOCK].contains(&registers.rax)
}

/// Whether a pause has taken the thread out of `sigwait`, or has come just as that timed out.
pub fn has_left_signal_wait(registers: &Registers) -> bool {
    registers.orig_rax as i64 == libc::SYS_rt_sigtimedwait
        && [EINTR, -libc::EAGAIN as u64].contains(&registers.rax)
}

fn is_restartable_wait(registers: &Registers) -> bool {
    use libc::*;
    const WAITS: [i64; 7] = [
        SYS_epoll_wait,
        SYS_epoll_pwait,
        SYS_epoll_pwait2,
        SYS_rt_sigtimedwait,
        SYS_semop,
        SYS_semtimedop,
        SYS_io_getevents,
    ];
    WAITS.contains(&(registers.orig_rax as i64)) || sockets::may_wait(registers)
}

fn timeout(thread: &ThreadMemory, registers: &Registers) -> Option<Duration> {
    let index = match registers.orig_rax as i64 {
        libc::SYS_epoll_wait | libc::SYS_epoll_pwait => {
            return u64::try_from(registers.r10 as i32).ok().map(Duration::from_millis);
        }
        libc::SYS_rt_sigtimedwait => 2,
        libc::SYS_epoll_pwait2 | libc::SYS_semtimedop => 3,
        libc::SYS_io_getevents => 4,
        _ => return None,
    };
    let [seconds, nanoseconds] = thread.read_words(arguments(registers)[index]).ok()?;
    Duration::from_secs(seconds).checked_add(Duration::from_nanos(nanoseconds))
}

/// What a wait gives when its time is up.
fn timed_out(tracee: Tracee, registers: &Registers) -> i32 {
    match registers.orig_rax as i64 {
        libc::SYS_rt_sigtimedwait | libc::SYS_semtimedop => -libc::EAGAIN,
        _ if sockets::may_wait(registers) => -sockets::error_at_timeout(tracee, registers),
        _ => 0,
    }
}

/// Whether an untraced thread's transfer would have gone on through `signal`.
fn is_spurious(tracee: Tracee, signal: i32) -> io::Result<bool> {
    // These two come from the write itself, and would come again.
    Ok(signal != libc::SIGPIPE && signal != libc::SIGXFSZ && procfs::ignores(tracee.0, signal)?)
}
