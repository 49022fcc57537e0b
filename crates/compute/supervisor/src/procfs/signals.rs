//! What a task does with signals, and who may send it one.

use std::io;

use libc::*;

use super::{malformed, peek, stat_field, status_field};

pub const IGNORED_BY_DEFAULT: [i32; 4] = [SIGCHLD, SIGCONT, SIGURG, SIGWINCH];
pub const STOPPING: [i32; 4] = [SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU];
const DUMPING: [i32; 10] =
    [SIGQUIT, SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE, SIGSEGV, SIGXCPU, SIGXFSZ, SIGSYS];

/// A thread's sets of signals at one moment. Each has a bit for each signal, as [`signal_set`] gives them.
#[derive(Clone, Copy, Default)]
pub struct Signals {
    /// For the thread or for its process.
    pub pending: u64,
    /// For the thread alone.
    pub own_pending: u64,
    pub blocked: u64,
    /// With `SIG_IGN`.
    pub ignored: u64,
    pub caught: u64,
}

impl Signals {
    pub fn of(pid: i32) -> io::Result<Self> {
        let status = super::read(pid, "status")?;
        let set = |label| sk_sys::procfs::mask(&status, label).ok_or_else(malformed);
        let own_pending = set("SigPnd:")?;
        let pending = own_pending | set("ShdPnd:")?;
        Ok(Self {
            pending,
            own_pending,
            blocked: set("SigBlk:")?,
            ignored: set("SigIgn:")?,
            caught: set("SigCgt:")?,
        })
    }

    /// Those whose delivery would do nothing at all.
    pub fn discarded(&self) -> u64 {
        self.ignored | signal_set(IGNORED_BY_DEFAULT) & !self.caught
    }

    fn fatal(&self) -> u64 {
        !(self.caught | self.ignored | signal_set(IGNORED_BY_DEFAULT) | signal_set(STOPPING))
    }

    /// Those that end all the threads of an untraced process as they are sent, unless they are blocked.
    pub fn fatal_at_once(&self) -> u64 {
        self.fatal() & !signal_set(DUMPING)
    }
}

/// Leaves out numbers that are no signals.
pub fn signal_set(signals: impl IntoIterator<Item = i32>) -> u64 {
    signals.into_iter().filter(|it| (1..=64).contains(it)).fold(0, |set, signal| set | 1 << (signal - 1))
}

/// Whether delivering `signal` would do nothing at all.
pub fn ignores(pid: i32, signal: i32) -> io::Result<bool> {
    Signals::of(pid).map(|it| it.discarded() & signal_set([signal]) != 0)
}

/// Whether delivering `signal` would end the task's process.
pub fn dies_of(pid: i32, signal: i32) -> io::Result<bool> {
    Signals::of(pid).map(|it| it.fatal() & signal_set([signal]) != 0)
}

pub fn catches(pid: i32, signal: i32) -> io::Result<bool> {
    Signals::of(pid).map(|it| it.caught & signal_set([signal]) != 0)
}

/// The signals that it waits for in `sigtimedwait`, and has unblocked for that. If its set is evicted, this gives all.
pub fn awaited_signals(pid: i32) -> u64 {
    let call = super::read(pid, "syscall").unwrap_or_default();
    let Some(arguments) = call.strip_prefix(&format!("{SYS_rt_sigtimedwait} 0x")) else { return 0 };
    let address = arguments.split(' ').next().and_then(|digits| u64::from_str_radix(digits, 16).ok());
    let mut set = [0; 8];
    address
        .and_then(|address| peek(pid, address, &mut set).ok())
        .map_or(u64::MAX, |()| u64::from_ne_bytes(set))
}

pub fn parent(pid: i32) -> Option<i32> {
    stat_field(pid, 4).ok()?.parse().ok()
}

/// The signal that tells its parent of its end.
pub fn exit_signal(pid: i32) -> Option<i32> {
    stat_field(pid, 38).ok()?.parse().ok()
}

/// The rule of kill(2), with root for `CAP_KILL`.
pub fn may_signal(sender: i32, target: i32) -> bool {
    let [sender, target] = [sender, target].map(|pid| status_field(pid, "Uid:").unwrap_or_default());
    let [sender, target] = [&sender, &target].map(|ids| ids.split_ascii_whitespace().collect::<Vec<_>>());
    let ([real, effective, ..], [its_real, _, its_saved, ..]) = (&sender[..], &target[..]) else {
        return false;
    };
    *effective == "0" || [real, effective].iter().any(|id| [its_real, its_saved].contains(id))
}
