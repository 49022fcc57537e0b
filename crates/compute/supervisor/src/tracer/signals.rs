//! Signals that would do harm here that they do not do on Linux.

use rustix::process::{Pid, Signal, getpgid, kill_process};
use sk_sys::ptrace::Tracee;

use super::tracees::Tracees;
use crate::procfs;
use crate::registers::failure;

const NOBODY: i64 = failure(libc::ESRCH);

/// Agents block every other signal. To `SIGKILL` and `SIGSTOP` they seem not to exist.
pub fn kill_sparing_agents(tracees: &Tracees, sender: Tracee, target: i32, signal: i32) -> Option<i64> {
    if target != -1 {
        return spare_if_agent(tracees, sender.resolve(target).ok()?);
    }
    let (own, signal) = (tracees.task(sender).process, Signal::from_named_raw(signal)?);
    let others = tracees.tasks().filter(|&(id, task)| task.process == id && id != own);
    let others: Vec<_> = others
        .map(|(id, _)| id.0)
        .filter(|&id| sender.can_see(id) && procfs::may_signal(sender.0, id))
        .collect();
    others.iter().for_each(|&other| kill(other, signal));
    Some(if others.is_empty() { NOBODY } else { 0 })
}

pub fn spare_if_agent(tracees: &Tracees, target: i32) -> Option<i64> {
    tracees.paged().any(|paged| paged.agent().pid() == target).then_some(NOBODY)
}

/// Whether kill(2) means this process by `target`.
pub fn is_meant(sender: Tracee, target: i32, process: Tracee) -> bool {
    let group_of = |it: Tracee| getpgid(Pid::from_raw(it.0)).ok();
    match target {
        -1 => true,
        0 => group_of(process) == group_of(sender),
        1.. => sender.resolve(target).is_ok_and(|target| target == process.0),
        _ => sender
            .resolve(target.wrapping_neg())
            .is_ok_and(|leader| Pid::from_raw(leader) == group_of(process)),
    }
}

/// It fails only if the task is gone.
pub fn kill(pid: i32, signal: Signal) {
    let _ = Pid::from_raw(pid).map(|pid| kill_process(pid, signal));
}
