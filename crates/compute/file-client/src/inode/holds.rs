//! What keeps an inode alive after it has lost its last name, besides its open handles.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use sk_protocol::storage::Place;
use sk_storage_client::Hold;

use super::State;

/// A file that loses its last name outlives two of our heartbeats, which are further apart than this. So an
/// `open` that races a rename over the file still gets the old one, as it would on Linux.
pub const ORPHAN_LIFETIME_MIN: Duration = Duration::from_millis(150);

pub struct Holds {
    /// When we last asked and were told that the file has a name.
    linked_at: Instant,
    /// Left by a slow lookup, for the `open` that may follow.
    of_lookup: Weak<Hold>,
    /// From the removal of its last name on this machine until the kernel forgets it.
    of_removal: Option<Hold>,
}

impl Holds {
    pub fn new(linked_at: Instant) -> Self {
        Self { linked_at, of_lookup: Weak::new(), of_removal: None }
    }

    pub fn note_linked(&mut self, asked_at: Instant) {
        self.linked_at = self.linked_at.max(asked_at);
    }

    pub fn note_forgotten(&mut self) {
        self.of_removal = None;
    }
}

impl State {
    /// For as long as this hold lives, the file can be opened although it has lost its last name.
    pub fn note_hold(&mut self, hold: &Arc<Hold>) {
        self.holds.of_lookup = Arc::downgrade(hold);
    }

    /// The kernel tells of no open FIFO, `O_PATH` descriptor or working folder, but it forgets a removed inode once it has none
    /// of those. That fails if it still caches a name which another machine has removed.
    pub(super) fn note_removal(&mut self, place: &Place, hold: Hold) {
        if !self.lease.may_have_other_names(place) {
            self.holds.of_removal = Some(hold);
        }
    }

    pub fn is_held(&self) -> bool {
        self.holds.of_lookup.strong_count() > 0 || self.holds.of_removal.is_some()
    }

    /// Whether a hold that was taken at this time has surely come before the file could be destroyed.
    pub fn can_be_held_at(&self, time: Instant) -> bool {
        self.handles.is_open() || time < self.holds.linked_at + ORPHAN_LIFETIME_MIN
    }
}
