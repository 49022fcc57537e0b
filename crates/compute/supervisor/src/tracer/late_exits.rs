//! Keeps an `exit_group` or `execve` from overtaking a fatal signal that no thread has taken yet.
//!
//! On Linux that signal would have ended the caller as it was sent. The thread that it was meant for may be unable to
//! take it, as in `vfork` or a page fault, so the caller takes it instead. `kills` waits for signals that have been taken.

use std::io;

use sk_sys::ptrace::Tracee;

use super::kills::is_stopped;
use super::tracees::Tracees;
use crate::call::Call;
use crate::procfs::{self, Signals, signal_set};
use crate::registers::postponed;

/// For a trapped thread whose siblings have been paused. Returns true if it is to be resumed to die, without its call.
pub fn yield_to_fatal_signal(tracees: &Tracees, caller: Tracee) -> io::Result<bool> {
    let (entry, process) = (caller.registers()?, tracees.task(caller).process);
    if !matches!(Call::decode(&entry), Call::ExitGroup | Call::Execute { .. }) || is_stopped(tracees, process)
    {
        return Ok(false);
    }
    let Some(signal) = tracees.threads_of(process).find_map(fatal_signal_for) else { return Ok(false) };
    caller.set_registers(&postponed(&entry))?;
    caller.set_blocked_signals(!signal_set([signal]))?;
    caller.send_signal(signal).map(|()| true)
}

fn fatal_signal_for(thread: Tracee) -> Option<i32> {
    let signals = Signals::of(thread.0).ok()?;
    let fatal = signals.pending & !signals.blocked & signals.fatal_at_once();
    let fatal = if fatal == 0 { 0 } else { fatal & !procfs::awaited_signals(thread.0) };
    (fatal != 0).then(|| fatal.trailing_zeros() as i32 + 1)
}
