//! The entry that the leader is writing, and the state as it will be once that is applied.

use sk_protocol::codec::encoded_bytes;
use sk_protocol::ids::JobId;
use sk_protocol::job::{Outcome, Timestamp};

use crate::state::queue::Touched;
use crate::state::{Change, Command, Entry, RackState, Reply};

/// The state changes only by commands that also go into the entry, so the replicas arrive at the same.
pub(super) struct Draft {
    state: RackState,
    entry: Entry,
    bytes: usize,
}

impl Draft {
    pub fn new(state: RackState) -> Self {
        Self { state, entry: Entry::default(), bytes: 0 }
    }

    pub fn state(&self) -> &RackState {
        &self.state
    }

    pub fn now(&self) -> Timestamp {
        self.entry.now
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn begin(&mut self, now: Timestamp) {
        self.entry.now = now;
    }

    pub fn record(&mut self, change: Change) -> Reply {
        self.bytes += encoded_bytes(&change);
        self.entry.changes.push(change.clone());
        self.state.apply(self.entry.now, change)
    }

    /// Records a decision of the leader's own. It was made on this very state, so only a bug can have it refused.
    pub fn decide(&mut self, command: Command) {
        if let Reply::Refused(reason) = self.record(Change { by: None, command }) {
            tracing::error!("the state has refused a decision of the leader's: {reason}");
        }
    }

    /// Jobs that fail one after another for one reason share a command.
    pub fn fail(&mut self, job: JobId, outcome: Outcome) {
        self.decide(Command::Fail { jobs: vec![job], outcome: outcome.clone() });
        if let [.., Change { command: Command::Fail { jobs, outcome: last }, .. }, _] =
            &mut self.entry.changes[..]
            && *last == outcome
        {
            jobs.push(job);
            self.entry.changes.pop();
        }
    }

    pub fn take_touched(&mut self) -> Touched {
        std::mem::take(&mut self.state.queue.touched)
    }

    pub fn finish(&mut self) -> Entry {
        (self.entry.follows, self.bytes) = (self.state.entries, 0);
        self.state.entries += 1;
        std::mem::take(&mut self.entry)
    }
}
