//! Job memory that others hold on this node, charged to the same cache and reservation.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sk_cache::table::PAGE;
use sk_cache::{Traffic, Usage};

use crate::job::Job;

/// The memory nodes may be away for long, and the holder has other work.
const PATIENCE_FOR_ROOM: Duration = Duration::from_millis(500);

/// One holder's charge, which ends when this is dropped.
pub struct Account {
    job: Arc<Job>,
    usage: Mutex<Usage>,
    traffic: Arc<Mutex<Traffic>>,
    /// The holder pages this memory itself, so the report does not call it unpaged.
    is_paged: bool,
}

impl Account {
    pub(crate) fn new(job: Arc<Job>, traffic: Arc<Mutex<Traffic>>, is_paged: bool) -> Self {
        Self { job, usage: Mutex::default(), traffic, is_paged }
    }

    /// The pager makes room in the background, so a holder that grows fast should charge ahead.
    pub fn set(&self, usage: Usage) {
        self.replace(usage, 0);
    }

    /// For a holder that has yet to grow: waits until the cache has room for `usage`.
    pub fn set_when_there_is_room(&self, usage: Usage) {
        let pages = usage.local_bytes.saturating_sub(self.usage.lock().local_bytes).div_ceil(PAGE);
        if pages > 0 {
            self.job.cache.budget().replace_promise(0, pages);
            self.job.cache.settle();
            self.wait_for_room(PATIENCE_FOR_ROOM);
        }
        self.replace(usage, pages);
    }

    /// Whether the pager has yet to make room for all that has been charged.
    pub fn is_overdrawn(&self) -> bool {
        self.job.cache.budget().room() < 0
    }

    pub fn wait_for_room(&self, patience: Duration) {
        self.job.wait_for_room(patience);
    }

    fn replace(&self, usage: Usage, promised: u64) {
        let mut current = self.usage.lock();
        let old = std::mem::replace(&mut *current, usage);
        if old != usage || promised > 0 {
            self.job.cache.budget().replace_usage(old, usage, self.is_paged);
            self.job.cache.budget().replace_promise(promised, 0);
            self.job.cache.settle();
        }
    }

    /// A thread waited for the holder to fetch pages or, if it fetched none, to make room.
    pub fn record_stall(&self, thread: u32, stall: Duration, fetched_bytes: u64) {
        self.job.signals.statistics.record_stall(thread, stall, true);
        let mut traffic = self.traffic.lock();
        traffic.faults += 1;
        traffic.misses += u64::from(fetched_bytes > 0);
        traffic.fetched_pages += fetched_bytes / PAGE;
    }

    pub fn record_write_back(&self, bytes: u64) {
        self.traffic.lock().written_pages += bytes / PAGE;
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.set(Usage::default());
    }
}
