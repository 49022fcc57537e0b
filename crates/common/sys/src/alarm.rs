//! Gives a time limit to calls that have none, such as `waitpid`.

use std::io;
use std::time::{Duration, Instant};

use nix::sys::signal::{SaFlags, SigAction, SigEvent, SigHandler, SigSet, SigevNotify, Signal, sigaction};
use nix::sys::timer::{Expiration, Timer, TimerSetTimeFlags};
use nix::time::ClockId;

/// Nothing else in a monitor uses it, and a stray one is harmless.
const SIGNAL: Signal = Signal::SIGURG;
/// A signal that lands just before the call begins is lost, so it is repeated.
const REPEAT: Duration = Duration::from_millis(2);

/// Interrupts a thread of this process that is inside [`Alarm::limit`], as its timer would.
#[derive(Clone, Copy)]
pub struct Waker(i32);

impl Waker {
    pub fn for_this_thread() -> Self {
        Self(nix::unistd::gettid().as_raw())
    }

    pub fn wake(self) {
        // SAFETY: the call takes plain numbers.
        unsafe { libc::syscall(libc::SYS_tgkill, std::process::id(), self.0, SIGNAL as i32) };
    }
}

/// A timer that interrupts the thread that made it, but only inside [`Alarm::limit`].
pub struct Alarm {
    timer: Timer,
    set_for: Option<Instant>,
}

impl Alarm {
    pub fn for_this_thread() -> io::Result<Self> {
        extern "C" fn do_nothing(_: i32) {}
        let action = SigAction::new(SigHandler::Handler(do_nothing), SaFlags::empty(), SigSet::empty());
        // SAFETY: an empty handler is safe at any moment.
        unsafe { sigaction(SIGNAL, &action) }?;
        SigSet::from(SIGNAL).thread_block()?;
        let thread_id = nix::unistd::gettid().as_raw();
        let event = SigEvent::new(SigevNotify::SigevThreadId { signal: SIGNAL, thread_id, si_value: 0 });
        Ok(Self { timer: Timer::new(ClockId::CLOCK_MONOTONIC, event)?, set_for: None })
    }

    /// Runs `call`, whose blocking calls fail with `EINTR` from `deadline` on, and now and then before.
    pub fn limit<T>(&mut self, deadline: Instant, call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        if self.set_for != Some(deadline) {
            let left = deadline.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
            let expiration = Expiration::IntervalDelayed(left.into(), REPEAT.into());
            self.timer.set(expiration, TimerSetTimeFlags::empty())?;
            self.set_for = Some(deadline);
        }
        SigSet::from(SIGNAL).thread_unblock()?;
        let result = call();
        SigSet::from(SIGNAL).thread_block()?;
        result
    }
}
