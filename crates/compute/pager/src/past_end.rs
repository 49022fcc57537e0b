//! Accesses beyond the end of a privately mapped file, which we can fail only by poisoning their page.
//!
//! The poison outlasts the access, and the supervisor clears it at a thread's next stop. A system call that fails brings no
//! stop. So the supervisor is first asked to stop the space's threads at every call, and the access is repeated until it does.

use std::time::{Duration, Instant};

use sk_cache::table::Page;

/// The supervisor may be waiting for the access, and then it cannot answer.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct PastEnd {
    /// The pages that have been poisoned since the supervisor last asked.
    pub poisoned: Vec<Page>,
    waiting_since: Option<Instant>,
    watched_until: Option<Instant>,
}

impl PastEnd {
    /// Whether an access may be failed now.
    pub fn admit(&mut self, now: Instant) -> bool {
        self.watched_until.is_some_and(|until| now < until)
            || now - *self.waiting_since.get_or_insert(now) > PATIENCE
    }

    pub fn needs_watch(&self) -> bool {
        self.waiting_since.is_some()
    }

    pub fn note_watch(&mut self, until: Instant) {
        (self.waiting_since, self.watched_until) = (None, Some(until));
    }
}
