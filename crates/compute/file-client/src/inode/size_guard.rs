//! Whether one file must be guarded against other nodes' [truncations](crate::coherence::truncations).

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::State;

#[derive(Default)]
pub struct SizeGuard {
    /// When the last `write` through the cache began, unless its guard has lapsed.
    cached_write_at: Option<Instant>,
    /// A lease guards the size, and a lock must before that ends.
    note: Option<OwnedSemaphorePermit>,
}

impl SizeGuard {
    pub fn is_noted(&self) -> bool {
        self.note.is_some()
    }

    pub fn end_note(&mut self) {
        self.note = None;
    }

    pub fn time_since_cached_write(&self) -> Option<Duration> {
        self.cached_write_at.map(|at| at.elapsed())
    }

    pub fn forget_cached_writes(&mut self) {
        self.cached_write_at = None;
    }
}

impl State {
    /// Whether other nodes must tell us before they truncate the file.
    pub fn needs_guard(&self) -> bool {
        self.handles.readers() > 0 && (self.handles.has_appender() || self.guard.cached_write_at.is_some())
    }

    pub fn begin_cached_write(&mut self) {
        // An empty file's size stays 0 in the kernel until the `write` is over, so nothing is read of it.
        if self.ceiling.size() > 0 && self.handles.has_writer() {
            self.guard.cached_write_at = Some(Instant::now());
        }
    }

    /// Lets a lease stand in for the lock, if one of the node's `places` is free. Says whether the guard is noted now.
    pub fn note_guard(&mut self, places: &Arc<Semaphore>) -> bool {
        if !self.guard.is_noted() && self.needs_guard() {
            self.guard.note = places.clone().try_acquire_owned().ok();
        }
        self.guard.is_noted()
    }
}
