//! For how long a node may trust that its session is alive.

use std::time::Duration;

use sk_protocol::storage::LEASE_TERM;

/// Times count from any fixed moment, on a clock that goes on while the process or the machine is stopped.
#[derive(Clone, Copy, Default)]
pub struct Term {
    until: Duration,
}

impl Term {
    /// The names group has found the session alive, in a linearizable answer to a request sent at this time.
    pub fn renew(&mut self, sent_at: Duration) {
        self.until = self.until.max(sent_at + LEASE_TERM);
    }

    pub fn left(self, now: Duration) -> Duration {
        self.until.saturating_sub(now)
    }
}

/// Unlike `Instant`, it counts the time that the machine was suspended.
pub(crate) fn boot_time() -> Duration {
    let now = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
    Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
}
