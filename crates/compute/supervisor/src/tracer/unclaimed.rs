//! New tasks that stopped before their parents told us of them. They stay stopped until then.

use std::collections::HashMap;
use std::io;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use sk_sys::ptrace::{Resume, Stop, Tracee};

use super::signals::kill;

/// Longer than a parent can be kept from reporting a child, which is the wait for a lost memory node.
const TIMEOUT: Duration = Duration::from_secs(600);

/// The latest stop of each, and its time.
#[derive(Default)]
pub struct Unclaimed(HashMap<Tracee, (Stop, Instant)>);

impl Unclaimed {
    pub fn on_stop(&mut self, tracee: Tracee, stop: Stop) -> io::Result<()> {
        self.0.insert(tracee, (stop, Instant::now()));
        if stop == Stop::Exiting { tracee.resume(Resume::Freely, 0) } else { Ok(()) }
    }

    /// Returns the stop that is still to be handled, if there is one.
    pub fn claim(&mut self, child: Tracee) -> Option<Stop> {
        self.0.remove(&child).map(|(stop, _)| stop).filter(|&stop| stop != Stop::Exiting)
    }

    /// A task whose parent died without a word can never be run safely.
    pub fn kill_overdue(&mut self, now: Instant, may_have_parents: bool) {
        self.0.retain(|tracee, (stop, since)| {
            let is_overdue = !may_have_parents || now - *since > TIMEOUT;
            if is_overdue && *stop != Stop::Dead {
                kill(tracee.0, Signal::KILL);
            }
            !is_overdue
        });
    }

    pub fn all(&self) -> impl Iterator<Item = Tracee> {
        self.0.keys().copied()
    }
}
