//! Sends signals to a job's processes.

use sk_protocol::compute::Relayed;
use sk_protocol::job::Recipients;
use sk_sandbox::termination::{announce_termination, is_job_terminating};
use sk_sys::launch::send_signal;
use sk_sys::signal_queue;

use crate::bounds::process_table::{Process, processes, split_by_keeper};

/// What a terminal sends to its whole foreground group.
const GROUP_SIGNALS: [i32; 6] =
    [libc::SIGINT, libc::SIGQUIT, libc::SIGHUP, libc::SIGTSTP, libc::SIGCONT, libc::SIGWINCH];

/// Passes on a signal that `run` has caught, to whoever would have got it without us.
pub fn pass_on(first_process: i32, signal: i32) {
    if !GROUP_SIGNALS.contains(&signal) || send_signal(-first_process, signal).is_err() {
        _ = send_signal(first_process, signal);
    }
}

pub fn send(first_process: i32, runs_script: bool, recipients: Recipients, signal: i32) {
    let processes = if recipients == Recipients::FirstProcess { Vec::new() } else { own_processes() };
    let mut pids = match recipients {
        Recipients::FirstProcess => vec![first_process],
        Recipients::Steps | Recipients::All => choose(&processes, recipients),
    };
    // A plain command is its job's one step.
    if pids.is_empty() && recipients == Recipients::Steps && !runs_script {
        pids.push(first_process);
    }
    let relayed = match (recipients, signal as u8) {
        (Recipients::All, _) if signal == libc::SIGTERM && is_job_terminating() => Relayed::Termination,
        (Recipients::All, signal) => Relayed::ToAll { signal },
        (_, signal) => Relayed::ToTasks { signal },
    };
    send_or_relay(&processes, pids, signal, relayed);
}

/// The parts of steps that began on other nodes are left out. They get each signal from their own `srun`, and so only once.
fn own_processes() -> Vec<Process> {
    split_by_keeper(processes()).remove(&None).unwrap_or_default()
}

pub fn number_of(relayed: Relayed) -> i32 {
    match relayed {
        Relayed::Termination => libc::SIGTERM,
        Relayed::ToTasks { signal } | Relayed::ToAll { signal } | Relayed::ToStep { signal, .. } => {
            signal.into()
        }
    }
}

/// Does to one step's part what another node's pid 1 has done to its own processes.
pub fn relay_to_step_of(visitor: i32, relayed: Relayed) {
    let mut parts = split_by_keeper(processes()).into_iter().filter(|(keeper, _)| keeper.is_some());
    let Some((_, part)) = parts.find(|(_, part)| part.iter().any(|it| it.pid == visitor)) else { return };
    let send = |recipients| send_or_relay(&part, choose(&part, recipients), number_of(relayed), relayed);
    match relayed {
        Relayed::Termination => {
            announce_termination();
            send(Recipients::All);
            // A stopped process could not act on it.
            part.iter().for_each(|process| _ = send_signal(process.pid, libc::SIGCONT));
        }
        Relayed::ToTasks { .. } => send(Recipients::Steps),
        Relayed::ToAll { .. } => send(Recipients::All),
        Relayed::ToStep { step, signal } => send_to_step_among(&part, step, signal.into()),
    }
}

/// A target that stands for a step's tasks on another node is told what to pass on. Only `SIGKILL` is for the relay itself,
/// with which those tasks die.
fn send_or_relay(processes: &[Process], targets: Vec<i32>, signal: i32, relayed: Relayed) {
    let relays: Vec<_> = processes.iter().filter(|it| it.is_relay()).map(|it| it.pid).collect();
    for target in targets {
        let is_relay = signal != libc::SIGKILL && relays.contains(&target.abs());
        if !is_relay || signal_queue::send(target.abs(), libc::SIGRTMAX(), relayed.to_value()).is_err() {
            _ = send_signal(target, signal);
        }
    }
}

/// For a step that began on this node, even inside a part of another.
pub fn send_to_step(number: u32, signal: i32) {
    send_to_step_among(&processes(), number, signal);
}

/// Each of a step's tasks leads a process group. An `srun` is passed over if its keeper is among the processes.
fn send_to_step_among(processes: &[Process], number: u32, signal: i32) {
    for srun in processes.iter().filter(|it| it.step() == Some(number) && !it.has_keeper_among(processes)) {
        let groups = processes.iter().filter(|task| task.parent == srun.pid).map(|task| -task.pid);
        send_or_relay(
            processes,
            groups.collect(),
            signal,
            Relayed::ToStep { step: number, signal: signal as u8 },
        );
    }
}

/// An `srun` that has tasks is left out. It would pass the signal on, and they would get it twice.
fn choose(processes: &[Process], recipients: Recipients) -> Vec<i32> {
    let sruns: Vec<_> = processes.iter().filter(|it| it.name == "srun").map(|it| it.pid).collect();
    let has_tasks = |pid| sruns.contains(&pid) && processes.iter().any(|other| other.parent == pid);
    let is_wanted = |process: &&Process| {
        let is_jobs = process.pid != 1 && !process.is_agent() && !has_tasks(process.pid);
        is_jobs && (recipients == Recipients::All || sruns.contains(&process.parent))
    };
    processes.iter().filter(is_wanted).map(|process| process.pid).collect()
}
