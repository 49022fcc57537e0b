//! Holds a whole job still, with every thread parked at a [`Stop::Paused`].
//!
//! A thread pauses only on its way back to its own code, so layout calls and writes to files end first. A new thread
//! begins with such a stop, so no fork is missed. A `vfork` child runs on until it has let its parent go.

use std::sync::mpsc::SyncSender;
use std::time::{Duration, Instant};

use sk_sys::ptrace::{Stop, Tracee};

use super::adoption;
use super::tracees::{Reason, Tracees};
use crate::procfs;
use crate::requests::Claim;

/// No stop announces that a leader has exited before its threads.
const LOOK_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub enum Freeze {
    #[default]
    Thawed,
    /// The sender is told when every thread is parked. Whoever holds the claim may give up before.
    Freezing(Claim, SyncSender<()>),
    Frozen(Claim),
    /// The job has been rebuilt, and its original may yet go on. Only a release ends this.
    Rebuilt,
}

impl Freeze {
    pub fn is_on(&self) -> bool {
        !matches!(self, Self::Thawed)
    }

    pub fn is_complete(&self) -> bool {
        matches!(self, Self::Frozen(_) | Self::Rebuilt)
    }

    pub fn has_lapsed(&self) -> bool {
        matches!(self, Self::Freezing(claim, _) | Self::Frozen(claim) if !claim.is_held())
    }

    pub fn next_look(&self) -> Option<Instant> {
        matches!(self, Self::Freezing(..)).then(|| Instant::now() + LOOK_INTERVAL)
    }

    /// Returns true if the thread has been parked. One that is wanted for an adoption pauses again after that.
    pub fn defer(&self, tracees: &mut Tracees, tracee: Tracee, stop: Stop) -> bool {
        let must_wait = self.is_on()
            && matches!(stop, Stop::Paused { .. })
            && !tracees.task(tracee).holds_up_parent
            && !adoption::is_due(tracees.space_of(tracee));
        !tracees.admit_unless(must_wait, tracee, stop, Reason::Pause(tracees.task(tracee).process))
    }

    /// Signals that were sent before the freeze are delivered before it is complete, so it waits while `has_signals`.
    pub fn advance(&mut self, tracees: &mut Tracees, has_signals: bool) {
        match self {
            _ if self.has_lapsed() => *self = Self::Thawed,
            Self::Thawed => {}
            Self::Frozen(_) | Self::Rebuilt => pause_the_rest(tracees),
            Self::Freezing(claim, granted) => {
                pause_the_rest(tracees);
                let is_still = |thread: Tracee, process: Tracee| {
                    tracees.paused_stop(thread).is_some()
                        || tracees.is_held_by_debugger(thread)
                        || thread == process && procfs::has_exited(thread.0)
                };
                if !has_signals && tracees.tasks().all(|(thread, task)| is_still(thread, task.process)) {
                    _ = granted.send(());
                    *self = Self::Frozen(claim.clone());
                }
            }
        }
    }

    /// For each process that is wanted for an adoption, a frozen thread that can be borrowed for that. Only a flush is worth it.
    pub fn wanted_for_adoption(&self, tracees: &Tracees) -> Vec<Tracee> {
        let due = tracees.spaces().filter(|space| self.is_complete() && adoption::is_due(space));
        due.filter_map(|space| space.users.iter().copied().find(|&it| tracees.paused_stop(it).is_some()))
            .collect()
    }
}

/// Asks those threads to pause that have not been asked yet, or that have a new program since.
fn pause_the_rest(tracees: &mut Tracees) {
    let running = tracees.tasks().filter(|&(thread, task)| {
        !task.must_pause
            && !task.holds_up_parent
            && !task.is_exiting()
            && tracees.paused_stop(thread).is_none()
    });
    for thread in running.map(|(thread, _)| thread).collect::<Vec<_>>() {
        tracees.pause(thread);
    }
}
