//! Signals that would do harm here that they do not do on Linux.

use rustix::process::{Pid, Signal, getpgid};
use sk_sys::ptrace::Tracee;

use super::Tracer;
use super::lifecycle::kill;
use crate::procfs;
use crate::registers::failure;

const NOBODY: i64 = failure(libc::ESRCH);

impl Tracer {
    /// Agents block every other signal. To `SIGKILL` and `SIGSTOP` they seem not to exist.
    pub(super) fn kill_sparing_agents(&mut self, sender: Tracee, target: i32, signal: i32) -> Option<i64> {
        if signal == libc::SIGKILL {
            self.cut_core_files_short(sender, |process| is_meant(sender, target, process));
        }
        if target != -1 {
            return self.spare_if_agent(sender.resolve(target).ok()?);
        }
        let (own, signal) = (self.task(sender).process, Signal::from_named_raw(signal)?);
        let others = self.tasks.iter().filter(|(id, task)| task.process == **id && **id != own);
        let others: Vec<_> = others
            .map(|(id, _)| id.0)
            .filter(|&id| sender.can_see(id) && procfs::may_signal(sender.0, id))
            .collect();
        others.iter().for_each(|&other| kill(other, signal));
        Some(if others.is_empty() { NOBODY } else { 0 })
    }

    pub(super) fn spare_if_agent(&self, target: i32) -> Option<i64> {
        let mut agents = self.spaces.values().filter_map(|space| space.paged()).map(|it| it.agent().pid());
        agents.any(|agent| agent == target).then_some(NOBODY)
    }
}

/// Whether kill(2) means this process by `target`.
fn is_meant(sender: Tracee, target: i32, process: Tracee) -> bool {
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
