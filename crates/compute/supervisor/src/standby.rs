//! Whether the job may have a checkpoint from which it would go on if its node died.
//!
//! Such a job must not be resumed after anybody else has seen what it did since. So the checkpoint is *voided* first.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;

/// It is given the reason, and returns once no checkpoint that the job has had so far can be used.
pub type Void = Box<dyn FnMut(String) + Send>;

pub struct Standby {
    /// The job gets standby checkpoints. Any other job is described only to be moved or suspended.
    pub(crate) is_scheduled: bool,
    /// Counts the checkpoints that the job may have had.
    taken: AtomicU64,
    /// So many of them are known to be void.
    voided: AtomicU64,
    void: Mutex<Void>,
}

impl Standby {
    pub fn new(is_scheduled: bool, void: Void) -> Self {
        Self { is_scheduled, taken: 0.into(), voided: 0.into(), void: void.into() }
    }

    /// Call it while the job is frozen.
    pub fn note_checkpoint(&self) {
        self.taken.fetch_add(1, SeqCst);
    }

    pub fn may_exist(&self) -> bool {
        self.voided.load(SeqCst) < self.taken.load(SeqCst)
    }

    /// This waits for the storage nodes, so the tracer must not call it.
    pub fn void(&self, reason: String) {
        let (mut void, taken) = (self.void.lock(), self.taken.load(SeqCst));
        if self.may_exist() {
            void(reason);
            self.voided.store(taken, SeqCst);
        }
    }
}
