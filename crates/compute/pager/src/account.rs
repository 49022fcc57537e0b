//! Job memory that others hold on this node, charged to the same cache and reservation.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sk_cache::Usage;
use sk_cache::table::PAGE;

use crate::job::Job;

/// The memory nodes may be away for long, and the holder has other work.
const ROOM_TIMEOUT: Duration = Duration::from_millis(500);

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
        self.replace(usage, 0);
    }

    /// Counts so much less against the reservation, until the next [`Self::set`].
    pub fn free(&self, bytes: u64) {
        let usage = *self.usage.lock();
        self.set(Usage { total_bytes: usage.total_bytes.saturating_sub(bytes), ..usage });
    }

    /// For a holder that has yet to grow: waits until the cache has room for `usage`.
    pub fn set_when_there_is_room(&self, usage: Usage) {
        let pages = usage.local_bytes.saturating_sub(self.usage.lock().local_bytes).div_ceil(PAGE);
        if pages > 0 {
            self.job.cache.budget().replace_promise(0, pages);
            self.job.cache.settle();
            self.job.wait_for_room(ROOM_TIMEOUT);
        }
        self.replace(usage, pages);
    }

    fn replace(&self, usage: Usage, promised: u64) {
        let mut current = self.usage.lock();
        let old = std::mem::replace(&mut *current, usage);
        if old != usage || promised > 0 {
            self.job.cache.budget().replace_usage(old, usage);
            self.job.cache.budget().replace_promise(promised, 0);
            self.job.cache.settle();
        }
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.set(Usage::default());
    }
}
