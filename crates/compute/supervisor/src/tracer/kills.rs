//! Holds a kill back until none of the threads that it ends is in the middle of a write.
//!
//! FUSE copies a write into the cached page before it sends the request, and a fatal signal withdraws one that no server has
//! read yet (`fs/fuse/dev.c`). Others may by then have loaded bytes that the file never gets. So the victims are paused
//! first, and stay so until the kill has been made or has failed. For kills that we do not see coming there is `killed_writes`.

use std::collections::{HashMap, HashSet};
use std::io;
use std::time::{Duration, Instant};

use libc::SIGKILL;
use sk_sys::ptrace::{Stop, Tracee};

use super::killed_writes::is_write;
use super::signals::is_meant;
use super::tracees::{ExitAction, Tracees};
use crate::call::Call;
use crate::procfs;

/// A thread that only a kill can wake, as in `vfork`, never stops. It is looked for after this long.
const LOOK_INTERVAL: Duration = Duration::from_millis(1);
/// Nor may a write that is stuck keep its thread alive.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Kills {
    /// By the thread that makes each.
    kills: HashMap<Tracee, Kill>,
    /// The victims' threads that we keep in their stops.
    paused: HashMap<Tracee, Stop>,
}

struct Kill {
    /// Where its maker waits, until that is let go.
    stop: Option<Stop>,
    processes: HashSet<Tracee>,
    /// Those of their threads that may still be writing.
    running: Vec<Tracee>,
    look_at: Instant,
    deadline: Instant,
}

impl Kills {
    pub fn next_look(&self) -> Option<Instant> {
        self.kills.values().filter(|kill| kill.stop.is_some()).map(|kill| kill.look_at).min()
    }

    /// Returns true if the thread is to stay in this stop for now.
    pub fn defer(&mut self, tracees: &mut Tracees, tracee: Tracee, stop: Stop) -> io::Result<bool> {
        self.kills.remove(&tracee);
        self.paused.remove(&tracee);
        if matches!(stop, Stop::Paused { .. }) && is_victim(&self.kills, tracees.task(tracee).process) {
            self.paused.insert(tracee, stop);
            return Ok(true);
        }
        let processes = victims(tracees, tracee, stop)?;
        let running: Vec<_> =
            processes.iter().flat_map(|&it| other_threads_of(tracees, it, tracee)).collect();
        if running.is_empty() {
            return Ok(false);
        }
        running.iter().for_each(|&thread| tracees.pause(thread));
        let (stop, now) = (Some(stop), Instant::now());
        let (look_at, deadline) = (now + LOOK_INTERVAL, now + WRITE_TIMEOUT);
        self.kills.insert(tracee, Kill { stop, processes, running, look_at, deadline });
        Ok(true)
    }

    /// The threads whose kills are safe by now, each with the stop from which it is to go ahead.
    pub fn take_ready(&mut self, tracees: &mut Tracees) -> Vec<(Tracee, Stop)> {
        let Self { kills, paused } = self;
        if kills.is_empty() && paused.is_empty() {
            return Vec::new();
        }
        kills.retain(|maker, _| tracees.contains(*maker));
        paused.retain(|thread, _| tracees.contains(*thread));
        let (now, mut ready) = (Instant::now(), Vec::new());
        for (&maker, kill) in kills.iter_mut().filter(|(_, kill)| kill.stop.is_some()) {
            let must_look = now >= kill.look_at;
            // A process outlives its `execve`, so a signal for it must not die with a thread, nor be sent again by that.
            let has_signal = |thread: Tracee| kill.stop == Some(Stop::Trapped) && thread.has_taken_signal();
            let is_ready = |thread: &mut Tracee| {
                paused.contains_key(thread)
                    || !tracees.contains(*thread)
                    || must_look && is_out_of_writes(*thread) && !has_signal(*thread)
            };
            while kill.running.pop_if(is_ready).is_some() {}
            kill.look_at = if must_look { now + LOOK_INTERVAL } else { kill.look_at };
            ready.extend(
                kill.stop.take_if(|_| kill.running.is_empty() || now >= kill.deadline).map(|it| (maker, it)),
            );
        }
        for &(maker, stop) in &ready {
            // Its next stop tells us that the kill is over.
            match stop {
                Stop::Trapped => tracees.task_mut(maker).exit_action = Some(ExitAction::EndKill),
                _ => tracees.task_mut(maker).must_pause = true,
            }
        }
        ready
    }

    /// The paused threads that have outlived their kills, each with its stop.
    pub fn take_survivors(&mut self, tracees: &Tracees) -> Vec<(Tracee, Stop)> {
        let is_free = |thread: &Tracee, _: &mut Stop| !is_victim(&self.kills, tracees.task(*thread).process);
        self.paused.extract_if(is_free).collect()
    }
}

fn is_victim(kills: &HashMap<Tracee, Kill>, process: Tracee) -> bool {
    kills.values().any(|kill| kill.processes.contains(&process))
}

/// The processes whose threads may be killed if this one goes on.
fn victims(tracees: &Tracees, tracee: Tracee, stop: Stop) -> io::Result<HashSet<Tracee>> {
    let own = tracees.task(tracee).process;
    let process_of = |thread: i32| Some(tracees.find(Tracee(thread))?.process);
    Ok(HashSet::from_iter(match stop {
        Stop::Trapped => match Call::decode(&tracee.registers()?) {
            Call::EndOtherThreads => Some(own),
            Call::Kill { target: target @ 1.., signal: SIGKILL } => {
                tracee.resolve(target).ok().and_then(process_of)
            }
            Call::Kill { target, signal: SIGKILL } => {
                let processes = tracees.tasks().map(|(_, task)| task.process);
                return Ok(processes.filter(|&process| is_meant(tracee, target, process)).collect());
            }
            Call::KillByDescriptor { pidfd, signal: SIGKILL, flags } => {
                // A flag can make it a group's, and a folder in `/proc` does not say whose it is.
                match procfs::pidfd_target(tracee.0, pidfd).filter(|_| flags == 0) {
                    Some(target) => process_of(target),
                    None => return Ok(tracees.tasks().map(|(_, task)| task.process).collect()),
                }
            }
            _ => None,
        },
        Stop::Signal(signal) if other_threads_of(tracees, own, tracee).next().is_some() => {
            procfs::dies_of(tracee.0, signal)?.then_some(own)
        }
        _ => None,
    }))
}

fn other_threads_of(tracees: &Tracees, process: Tracee, maker: Tracee) -> impl Iterator<Item = Tracee> {
    let users = tracees.find(process).into_iter().flat_map(|leader| &tracees.space(leader.space).users);
    users.copied().filter(move |&user| {
        user != maker && tracees.task(user).process == process && !tracees.task(user).is_exiting()
    })
}

/// For a thread that has been asked to pause, and so begins no other call.
fn is_out_of_writes(thread: Tracee) -> bool {
    procfs::is_still(thread.0) || procfs::blocked_call(thread.0).is_some_and(|number| !is_write(number))
}
