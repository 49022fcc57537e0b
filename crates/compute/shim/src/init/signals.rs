//! Sends signals to a job's processes.

use sk_protocol::compute::Relayed;
use sk_protocol::job::Recipients;
use sk_sandbox::step_signals::{self, Pids, members};
use sk_sandbox::termination::{announce_termination, is_job_terminating};
use sk_sys::launch::send_signal;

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
    let targets: Pids = match recipients {
        Recipients::FirstProcess => return drop(send_signal(first_process, signal)),
        Recipients::Steps => {
            processes.iter().filter(|it| it.is_srun()).flat_map(|srun| members(&processes, srun)).collect()
        }
        Recipients::All => all_of(&processes),
    };
    // A plain command is its job's one step.
    if targets.is_empty() && recipients == Recipients::Steps && !runs_script {
        return drop(send_signal(first_process, signal));
    }
    let is_termination = recipients == Recipients::All && signal == libc::SIGTERM && is_job_terminating();
    let relayed = if is_termination { Relayed::Termination } else { Relayed::ToAll { signal: signal as u8 } };
    step_signals::send(&processes, targets, signal, relayed);
}

fn all_of(processes: &[Process]) -> Pids {
    processes.iter().filter(|it| it.pid != 1 && !it.is_agent()).map(|it| it.pid).collect()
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
    let (signal, is_termination) = (number_of(relayed), relayed == Relayed::Termination);
    if is_termination {
        announce_termination();
    }
    let onward = if is_termination { relayed } else { Relayed::ToAll { signal: signal as u8 } };
    step_signals::send(&part, all_of(&part), signal, onward);
    // A stopped process could not act on it.
    part.iter().filter(|_| is_termination).for_each(|process| _ = send_signal(process.pid, libc::SIGCONT));
}

/// For a step that began on this node, even inside a part of another. A part that has come here hears from its relay.
pub fn send_to_step(number: u32, signal: i32) {
    let processes = processes();
    for srun in processes.iter().filter(|it| it.step() == Some(number) && !it.has_keeper_among(&processes)) {
        step_signals::send(
            &processes,
            members(&processes, srun),
            signal,
            Relayed::ToAll { signal: signal as u8 },
        );
    }
}
