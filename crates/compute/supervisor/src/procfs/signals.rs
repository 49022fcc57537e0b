//! What a task does with signals, and who may send it one.

use std::io;

use super::{malformed, status_field};

/// Whether delivering `signal` would do nothing at all.
pub fn ignores(pid: i32, signal: i32) -> io::Result<bool> {
    let ignored_by_default = matches!(signal, libc::SIGCHLD | libc::SIGCONT | libc::SIGURG | libc::SIGWINCH);
    Ok(is_in_set(pid, "SigIgn:", signal)? || ignored_by_default && !catches(pid, signal)?)
}

/// Whether delivering `signal` would end the task's process.
pub fn dies_of(pid: i32, signal: i32) -> io::Result<bool> {
    use libc::{SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH};
    let is_harmless =
        matches!(signal, SIGCHLD | SIGCONT | SIGURG | SIGWINCH | SIGSTOP | SIGTSTP | SIGTTIN | SIGTTOU);
    Ok(!is_harmless && !catches(pid, signal)? && !ignores(pid, signal)?)
}

pub fn catches(pid: i32, signal: i32) -> io::Result<bool> {
    is_in_set(pid, "SigCgt:", signal)
}

fn is_in_set(pid: i32, set: &str, signal: i32) -> io::Result<bool> {
    let mask = u64::from_str_radix(&status_field(pid, set)?, 16).map_err(|_| malformed())?;
    Ok(mask >> (signal - 1) & 1 == 1)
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
