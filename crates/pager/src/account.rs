//! Job memory that others hold on this node, charged to the same cache and reservation.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::job::Job;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// What is on this node. It counts against the cache.
    pub local_bytes: u64,
    /// What exists anywhere, the local part included. It counts against the reservation.
    pub total_bytes: u64,
}

/// One holder's charge, which ends when this is dropped.
pub struct Account {
    job: Arc<Job>,
    usage: Mutex<Usage>,
}

impl Account {
    pub(crate) fn new(job: Arc<Job>) -> Self {
        Self { job, usage: Mutex::default() }
    }

    /// The pager makes room in the background, so a holder that grows fast should charge ahead.
    pub fn set(&self, usage: Usage) {
        let mut current = self.usage.lock();
        let old = std::mem::replace(&mut *current, usage);
        if old != usage {
            let mut state = self.job.state.lock();
            state.others.local_bytes = state.others.local_bytes - old.local_bytes + usage.local_bytes;
            state.others.total_bytes = state.others.total_bytes - old.total_bytes + usage.total_bytes;
            self.job.settle(state);
        }
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.set(Usage::default());
    }
}
