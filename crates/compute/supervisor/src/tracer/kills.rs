//! Holds a kill back until none of the threads that it ends is in the middle of a write.
//!
//! FUSE copies a write into the cached page before it sends the request, and a fatal signal withdraws one that no server has
//! read yet (`fs/fuse/dev.c`). Others may by then have loaded bytes that the file never gets. So the victims are paused
//! first, and stay so until the kill has been made or has failed. For kills that we do not see coming there is `killed_writes`.
//!
//! Linux acts on a fatal or ignored signal as it is sent, but for a tracee only when one thread has taken it
//! (`kernel/signal.c`). The others must not run on meanwhile, so they stay paused until then.

use std::collections::{HashMap, HashSet};
use std::io;
use std::rc::Rc;
use std::time::{Duration, Instant};

use libc::SIGKILL;
use sk_sys::ptrace::{Stop, Tracee};

use super::killed_writes::is_write;
use super::signal_waits::{is_awaited, is_open, kept_for_waiters, may_take_before_pausing};
use super::signals::is_meant;
use super::tracees::{ExitAction, Reason, Tracees};
use crate::call::Call;
use crate::procfs::{self, Signals, signal_set};
use crate::requests::{Claim, Grant};

/// A thread that only a kill can wake, as in `vfork`, never stops. It is looked for after this long.
const LOOK_INTERVAL: Duration = Duration::from_millis(1);
/// Nor may a write that is stuck keep its thread alive.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Kills {
    /// By the thread that makes each.
    kills: HashMap<Tracee, Kill>,
    /// By the process that has been sent each.
    deliveries: HashMap<Tracee, Delivery>,
}

/// A signal that one thread is to take while the others stay paused.
struct Delivery {
    /// Which, as a set.
    signals: u64,
    /// Held by those outside the job who have yet to send theirs.
    senders: Vec<Claim>,
    /// Their leave to send, which is kept back while a thread could take the signal in a `sigwait`.
    grants: Vec<Rc<Grant>>,
    /// The thread that we have let go for that, until it pauses again.
    taker: Option<Tracee>,
    deadline: Instant,
}

struct Kill {
    /// Where its maker is parked, until that is let go.
    stop: Option<Stop>,
    /// Its maker has taken a fatal signal, and has yet to die of it.
    is_by_signal: bool,
    processes: HashSet<Tracee>,
    /// What it sends, if that is left for a thread to take.
    signals: u64,
    /// Those of their threads that may still be writing.
    running: Vec<Tracee>,
    look_at: Instant,
    deadline: Instant,
}

impl Kills {
    pub fn next_look(&self) -> Option<Instant> {
        let is_unsent = self.deliveries.values().any(|delivery| !delivery.senders.is_empty());
        let looks = self.kills.values().filter(|kill| kill.stop.is_some()).map(|kill| kill.look_at);
        looks.chain(is_unsent.then(|| Instant::now() + LOOK_INTERVAL)).min()
    }

    /// Pauses the processes that `signal` would end or that ignore it. Its sender is outside the job, and holds `claim`.
    pub fn expect(&mut self, tracees: &mut Tracees, signal: i32, claim: &Claim, grant: Grant) {
        let (signals, grant) = (signal_set([signal]), Rc::new(grant));
        let leaders = tracees.tasks().filter(|&(id, task)| task.process == id).map(|(id, _)| id);
        // A process with one thread could start another before the signal is sent.
        let ignores_alone = |process: Tracee| {
            !tracees.has_threads(process) && Signals::of(process.0).is_ok_and(|it| it.ignored & signals != 0)
        };
        let targets: Vec<_> = leaders
            .filter(|&it| must_take_first(tracees, it, None, signals, true) || ignores_alone(it))
            .collect();
        for process in targets {
            for thread in tracees.threads_of(process).collect::<Vec<_>>() {
                tracees.pause_for(thread, signals);
            }
            let delivery = self.begin_delivery(process, signals);
            delivery.senders.push(claim.clone());
            delivery.grants.push(grant.clone());
        }
    }

    /// Returns true if the thread is to stay in this stop for now.
    pub fn defer(&mut self, tracees: &mut Tracees, tracee: Tracee, stop: Stop) -> io::Result<bool> {
        if let Some(kill) = self.kills.remove(&tracee).filter(|kill| kill.stop.is_none() && kill.signals != 0)
        {
            kill.processes.iter().for_each(|&process| _ = self.begin_delivery(process, kill.signals));
        }
        let (process, is_pause) = (tracees.task(tracee).process, matches!(stop, Stop::Paused { .. }));
        if let Some(delivery) = self.deliveries.get_mut(&process) {
            tracees.task_mut(tracee).must_pause = true;
            let is_over = is_pause || matches!(stop, Stop::Exiting | Stop::Dead);
            delivery.taker.take_if(|taker| *taker == tracee && is_over);
        }
        if is_pause && self.is_victim(process) {
            tracees.parking.park(tracee, stop, Reason::Pause(process));
            return Ok(true);
        }
        let (processes, signals) = victims(tracees, tracee, stop)?;
        let mut running: Vec<_> =
            processes.iter().flat_map(|&it| other_threads_of(tracees, it, tracee)).collect();
        running.retain(|&thread| tracees.pause_for(thread, signals));
        if running.is_empty() {
            return Ok(false);
        }
        tracees.parking.park(tracee, stop, Reason::OwnCall);
        let (is_by_signal, stop, now) = (stop != Stop::Trapped, Some(stop), Instant::now());
        let (look_at, deadline) = (now + LOOK_INTERVAL, now + WRITE_TIMEOUT);
        self.kills
            .insert(tracee, Kill { stop, is_by_signal, processes, signals, running, look_at, deadline });
        Ok(true)
    }

    fn begin_delivery(&mut self, process: Tracee, signals: u64) -> &mut Delivery {
        let deadline = Instant::now() + WRITE_TIMEOUT;
        let new = Delivery { signals, senders: Vec::new(), grants: Vec::new(), taker: None, deadline };
        let delivery = self.deliveries.entry(process).or_insert(new);
        delivery.signals |= signals;
        delivery
    }

    /// The parked threads that are to go ahead: those whose kills are safe by now, and those that are to take signals.
    pub fn take_ready(&mut self, tracees: &mut Tracees, is_frozen: bool) -> Vec<Tracee> {
        if self.is_idle() {
            return Vec::new();
        }
        self.kills.retain(|maker, _| tracees.contains(*maker));
        let dying: Vec<_> =
            self.kills.iter().filter(|(_, kill)| kill.is_by_signal).map(|(&it, _)| it).collect();
        let (now, mut ready) = (Instant::now(), Vec::new());
        for (&maker, kill) in self.kills.iter_mut().filter(|(_, kill)| kill.stop.is_some()) {
            let (must_look, is_call) = (now >= kill.look_at, !kill.is_by_signal);
            // A signal that a thread has taken comes before the call. It must not die with that thread, nor be sent again.
            let has_signal =
                |thread: Tracee| is_call && (dying.contains(&thread) || thread.has_taken_signal());
            let is_ready = |thread: &mut Tracee| {
                !tracees.contains(*thread)
                    || tracees.paused_stop(*thread).is_some()
                    || tracees.is_held_by_debugger(*thread)
                    || must_look
                        && is_out_of_writes(*thread)
                        && !has_signal(*thread)
                        && !may_take_before_pausing(tracees, *thread, kill.signals)
            };
            while kill.running.pop_if(is_ready).is_some() {}
            kill.look_at = if must_look { now + LOOK_INTERVAL } else { kill.look_at };
            // The maker's next stop tells us that the kill is over.
            match kill.stop.take_if(|_| kill.running.is_empty() || now >= kill.deadline) {
                Some(Stop::Trapped) => tracees.task_mut(maker).exit_action = Some(ExitAction::EndKill),
                Some(_) => tracees.task_mut(maker).must_pause = true,
                None => continue,
            }
            ready.push(maker);
        }
        ready.extend(self.choose_takers(tracees, now, is_frozen));
        ready
    }

    /// Also ends the deliveries of which nothing is left to take. In a frozen job they wait for the thaw.
    fn choose_takers(&mut self, tracees: &Tracees, now: Instant, is_frozen: bool) -> Vec<Tracee> {
        let (Self { kills, deliveries }, mut takers) = (self, Vec::new());
        deliveries.retain(|&process, Delivery { signals, senders, grants, taker, deadline }| {
            senders.retain(Claim::is_held);
            if !grants.is_empty()
                && !tracees.threads_of(process).any(|it| may_take_before_pausing(tracees, it, *signals))
            {
                grants.clear();
            }
            if is_frozen {
                *deadline = now + WRITE_TIMEOUT;
            }
            let is_alive = tracees.contains(process) && now < *deadline;
            let is_unsent =
                !senders.is_empty() || kills.values().any(|kill| kill.processes.contains(&process));
            if !is_alive || taker.is_some() || is_unsent || is_frozen {
                return is_alive;
            }
            // A lone thread takes the signal before it runs on. Looking at thousands after each stop would stall the job.
            if !tracees.has_threads(process) || is_stopped(tracees, process) {
                return false;
            }
            let (held, coming): (Vec<_>, Vec<_>) =
                tracees.threads_of(process).partition(|&it| tracees.paused_stop(it).is_some());
            *taker = held.into_iter().find(|&it| would_take(it, *signals));
            // It would put back a signal for a thread in `sigwait` again and again, while that thread stayed paused.
            if taker.is_some_and(|it| would_take(it, kept_for_waiters(tracees, process))) {
                return false;
            }
            takers.extend(*taker);
            taker.is_some() || coming.into_iter().any(|it| would_take(it, *signals))
        });
        takers
    }

    /// For a process that is being debugged. On Linux too its threads run on until the debugger has passed the signal on.
    pub fn end_delivery(&mut self, process: Tracee) {
        self.deliveries.remove(&process);
    }

    pub fn is_idle(&self) -> bool {
        self.kills.is_empty() && self.deliveries.is_empty()
    }

    /// Whether the process's threads must stay parked once they have paused.
    pub fn is_victim(&self, process: Tracee) -> bool {
        self.deliveries.contains_key(&process)
            || self.kills.values().any(|kill| kill.processes.contains(&process))
    }
}

/// The processes whose threads must pause before this one goes on, and the signal that they will then have to take, as a set.
fn victims(tracees: &Tracees, tracee: Tracee, stop: Stop) -> io::Result<(HashSet<Tracee>, u64)> {
    let own = tracees.task(tracee).process;
    let only = |thread: Option<i32>| {
        HashSet::from_iter(thread.and_then(|it| Some(tracees.find(Tracee(it))?.process)))
    };
    let all = || HashSet::<_>::from_iter(tracees.tasks().map(|(_, task)| task.process));
    let (mut targets, signal) = match stop {
        Stop::Trapped => match Call::decode(&tracee.registers()?) {
            Call::ExitGroup | Call::Execute { .. } => ([own].into(), SIGKILL),
            Call::Kill { target: target @ 1.., signal } => (only(tracee.resolve(target).ok()), signal),
            Call::Kill { target, signal } => {
                (all().into_iter().filter(|&process| is_meant(tracee, target, process)).collect(), signal)
            }
            Call::KillByDescriptor { pidfd, signal, flags } => {
                // A flag can make it a group's, and a folder in `/proc` does not say whose it is.
                let target = procfs::pidfd_target(tracee.0, pidfd).filter(|_| flags == 0);
                (if target.is_some() { only(target) } else { all() }, signal)
            }
            _ => return Ok(Default::default()),
        },
        Stop::Signal(signal)
            if other_threads_of(tracees, own, tracee).next().is_some()
                && procfs::dies_of(tracee.0, signal)? =>
        {
            ([own].into(), SIGKILL)
        }
        _ => return Ok(Default::default()),
    };
    if signal == SIGKILL {
        return Ok((targets, 0));
    }
    let signals = signal_set([signal]);
    let receiver = receiving_thread(tracee)?;
    // The sender takes its own before it goes on, and no other thread can take one that is meant for a stranger's.
    let heeds_ignored = |process| receiver.is_none_or(|receiver| process == own && receiver != tracee);
    targets.retain(|&process| must_take_first(tracees, process, receiver, signals, heeds_ignored(process)));
    Ok((targets, signals))
}

/// For a call that sends a signal to one thread, and not to a process.
fn receiving_thread(sender: Tracee) -> io::Result<Option<Tracee>> {
    let registers = sender.registers()?;
    let id = match registers.orig_rax as i64 {
        libc::SYS_tkill => registers.rdi,
        libc::SYS_tgkill | libc::SYS_rt_tgsigqueueinfo => registers.rsi,
        _ => return Ok(None),
    };
    Ok(sender.resolve(id as i32).ok().map(Tracee))
}

/// Whether other threads could outrun what Linux would do at once.
fn must_take_first(
    tracees: &Tracees,
    process: Tracee,
    receiver: Option<Tracee>,
    signals: u64,
    heeds_ignored: bool,
) -> bool {
    let Some(actions) = tracees.threads_of(process).nth(1).and_then(|it| Signals::of(it.0).ok()) else {
        return false;
    };
    let is_fatal = actions.fatal_at_once() & signals != 0;
    if !is_fatal
        && (!heeds_ignored
            || actions.discarded() & signals == 0
            || is_awaited(receiver.unwrap_or(process), signals))
    {
        return false;
    }
    let is_open = |thread: Tracee| is_open(tracees, thread, signals);
    receiver.map_or_else(|| tracees.threads_of(process).any(is_open), is_open)
}

/// On Linux too, a signal waits for a process that job control has stopped.
pub fn is_stopped(tracees: &Tracees, process: Tracee) -> bool {
    tracees.threads_of(process).any(|it| tracees.paused_stop(it) == Some(Stop::Paused { job_control: true }))
}

fn would_take(thread: Tracee, signals: u64) -> bool {
    signals != 0 && Signals::of(thread.0).is_ok_and(|it| it.pending & !it.blocked & signals != 0)
}

fn other_threads_of(tracees: &Tracees, process: Tracee, maker: Tracee) -> impl Iterator<Item = Tracee> {
    tracees.threads_of(process).filter(move |&thread| thread != maker)
}

/// For a thread that has been asked to pause, and so begins no other call.
fn is_out_of_writes(thread: Tracee) -> bool {
    procfs::is_still(thread.0) || procfs::blocked_call(thread.0).is_some_and(|number| !is_write(number))
}
