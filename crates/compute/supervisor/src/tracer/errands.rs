//! Work that must be done before one thread goes on, and that may take as long as the storage nodes do.
//!
//! Another thread of ours does it, while the job's thread stays parked in its stop.

use std::collections::HashMap;
use std::io;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::{Duration, Instant};

use sk_sys::ptrace::{Stop, Tracee};

const LOOK_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Errands {
    /// Each with the stop in which its thread waits.
    under_way: HashMap<Tracee, (Stop, Receiver<io::Result<()>>)>,
    /// Kept while the stop is handled afresh, which may be several times.
    outcomes: HashMap<Tracee, (Stop, Verdict)>,
}

#[derive(Clone, Copy)]
pub enum Verdict {
    Allow,
    /// The call returns 0 without being made.
    Done,
    Refuse(i32),
    /// The thread stays stopped until [`Errands::take_ended`] gives it.
    Wait,
}

impl Errands {
    pub fn next_look(&self) -> Option<Instant> {
        (!self.under_way.is_empty()).then(|| Instant::now() + LOOK_INTERVAL)
    }

    /// How the errand for this stop has ended, if there has been one.
    pub fn outcome(&self, tracee: Tracee, stop: Stop) -> Option<Verdict> {
        self.outcomes.get(&tracee).filter(|(its, _)| *its == stop).map(|&(_, verdict)| verdict)
    }

    pub fn begin(
        &mut self,
        tracee: Tracee,
        stop: Stop,
        work: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> Verdict {
        let (tell, outcome) = mpsc::channel();
        if std::thread::Builder::new().name("errand".into()).spawn(move || tell.send(work())).is_err() {
            return Verdict::Refuse(libc::ENOMEM);
        }
        let Ok(outcome) = outcome.recv_timeout(LOOK_INTERVAL) else {
            self.under_way.insert(tracee, (stop, outcome));
            return Verdict::Wait;
        };
        let verdict = Verdict::of(outcome);
        self.outcomes.insert(tracee, (stop, verdict));
        verdict
    }

    /// The threads whose stops are to be handled afresh.
    pub fn take_ended(&mut self) -> Vec<Tracee> {
        let mut ended = Vec::new();
        self.under_way.retain(|&tracee, (stop, outcome)| {
            let verdict = match outcome.try_recv() {
                Err(TryRecvError::Empty) => return true,
                Err(TryRecvError::Disconnected) => Verdict::Refuse(libc::EIO),
                Ok(outcome) => Verdict::of(outcome),
            };
            self.outcomes.insert(tracee, (*stop, verdict));
            ended.push(tracee);
            false
        });
        ended
    }

    /// The thread has left its stop, or is gone.
    pub fn forget(&mut self, tracee: Tracee) {
        self.under_way.remove(&tracee);
        self.outcomes.remove(&tracee);
    }
}

impl Verdict {
    fn of(outcome: io::Result<()>) -> Self {
        outcome.map_or_else(|error| Self::Refuse(error.raw_os_error().unwrap_or(libc::EIO)), |()| Self::Allow)
    }
}
