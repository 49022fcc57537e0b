//! Which processes are a step's, and how a signal reaches each of them once.
//!
//! `srun` is a subreaper, so its step's processes on its node are its descendants, whatever their groups and sessions.
//! Those on another node are reached through a relay, which ends only once they have.

use std::collections::{BTreeMap, BTreeSet};

use sk_protocol::compute::Relayed;
use sk_sys::launch::send_signal;
use sk_sys::signal_queue;

use crate::bounds::process_table::Process;

pub type Pids = BTreeSet<i32>;

/// The processes of the step that this `srun` runs, with those of steps that are nested in it.
pub fn members(processes: &[Process], srun: &Process) -> Pids {
    with_descendants(processes, processes.iter().filter(|it| it.is_step_child_of(srun)).map(|it| it.pid))
}

pub fn with_descendants(processes: &[Process], ancestors: impl Iterator<Item = i32>) -> Pids {
    let (mut found, mut waiting) = (Pids::new(), Vec::from_iter(ancestors));
    let mut children = BTreeMap::<_, Vec<_>>::new();
    for process in processes.iter().filter(|it| !it.is_agent()) {
        children.entry(process.parent).or_default().push(process.pid);
    }
    while let Some(pid) = waiting.pop() {
        found.insert(pid);
        waiting.extend(children.remove(&pid).unwrap_or_default());
    }
    found
}

/// Sends the signal past each `srun` among the targets, to its step's processes on all nodes. Relays are told `relayed`.
pub fn send(processes: &[Process], mut targets: Pids, signal: i32, relayed: Relayed) {
    let is_caught = ![libc::SIGKILL, libc::SIGSTOP].contains(&signal);
    let mut spared = Vec::new();
    for process in processes {
        if !targets.contains(&process.pid) {
            continue;
        }
        if process.is_relay() {
            if signal_queue::send(process.pid, libc::SIGRTMAX(), relayed.to_value()).is_ok() {
                spared.push(process.pid);
            }
        } else if process.step().is_some() {
            // It still has to wait for its processes, and to pass on their last output.
            if signal != libc::SIGKILL || !members(processes, process).is_empty() {
                spared.push(process.pid);
            }
        } else if process.is_srun() && is_caught {
            // It passes the signal on once it has started all its tasks.
            targets = &targets - &members(processes, process);
        }
    }
    targets.retain(|pid| !spared.contains(pid));
    send_to_each(processes, &targets, signal);
    if signal == libc::SIGKILL {
        spared.into_iter().for_each(|pid| _ = send_signal(pid, libc::SIGCONT));
    }
}

/// For a signal that can be caught. Each `srun` and relay among the targets gets it, and passes it on.
pub fn pass_on(processes: &[Process], targets: Pids, signal: i32) {
    let sruns = processes.iter().filter(|it| it.is_srun() && targets.contains(&it.pid));
    let theirs: Pids = sruns.flat_map(|srun| members(processes, srun)).collect();
    send_to_each(processes, &(&targets - &theirs), signal);
}

/// A process group of which all are targets is signalled as one. That also reaches a child which is just being forked.
fn send_to_each(processes: &[Process], targets: &Pids, signal: i32) {
    let (wanted, others): (Vec<_>, Vec<_>) = processes.iter().partition(|it| targets.contains(&it.pid));
    // `kill` gives these two numbers other meanings.
    let shared: Pids = others.iter().map(|it| it.group).chain([0, 1]).collect();
    let addresses = wanted.iter().map(|it| if shared.contains(&it.group) { it.pid } else { -it.group });
    Pids::from_iter(addresses).into_iter().for_each(|address| _ = send_signal(address, signal));
}
