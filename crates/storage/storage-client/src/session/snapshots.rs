//! A snapshot waits until no session holds writes back, so that it shows no change without the writes that came before.

use super::Session;

/// Snapshots are known by their tokens.
#[derive(Default)]
pub(super) struct Readiness {
    pub awaited: Option<u64>,
    buffers_writes: bool,
    committed_for: Option<u64>,
}

impl Readiness {
    pub fn ready_for(&self) -> Option<u64> {
        self.awaited.filter(|_| !self.buffers_writes || self.committed_for == self.awaited)
    }
}

impl Session {
    /// From now on, snapshots wait for [`Session::note_committed_for`].
    pub fn begin_buffering_writes(&self) {
        self.0.snapshot.lock().buffers_writes = true;
    }

    /// While there is one, each write must be committed before it returns.
    pub fn awaited_snapshot(&self) -> Option<u64> {
        self.0.snapshot.lock().awaited
    }

    /// All writes from before this snapshot was [awaited](Session::awaited_snapshot) are committed.
    pub fn note_committed_for(&self, snapshot: u64) {
        if self.0.snapshot.lock().committed_for.replace(snapshot) != Some(snapshot) {
            self.0.heartbeat_wanted.notify_one();
        }
    }
}
