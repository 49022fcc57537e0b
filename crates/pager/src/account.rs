//! Job memory that others hold on this node, charged to the same cache and reservation.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::job::Job;
use crate::table::PAGE;

/// The memory nodes may be away for long, and the holder has other work.
const PATIENCE_FOR_ROOM: Duration = Duration::from_millis(500);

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
    /// The holder pages this memory itself, so the report does not call it unpaged.
    is_paged: bool,
}

impl Account {
    pub(crate) fn new(job: Arc<Job>, is_paged: bool) -> Self {
        Self { job, usage: Mutex::default(), is_paged }
    }

    /// The pager makes room in the background, so a holder that grows fast should charge ahead.
    pub fn set(&self, usage: Usage) {
        self.replace(usage, 0);
    }

    /// For a holder that has yet to grow: waits until the cache has room for `usage`.
    pub fn set_when_there_is_room(&self, usage: Usage) {
        let pages = usage.local_bytes.saturating_sub(self.usage.lock().local_bytes).div_ceil(PAGE);
        if pages > 0 {
            let mut state = self.job.state.lock();
            state.promised += pages;
            self.job.settle(state);
            self.wait_for_room(PATIENCE_FOR_ROOM);
        }
        self.replace(usage, pages);
    }

    /// Whether the pager has yet to make room for all that has been charged.
    pub fn is_overdrawn(&self) -> bool {
        self.job.state.lock().room() < 0
    }

    pub fn wait_for_room(&self, patience: Duration) {
        self.job.wait_for_room(patience);
    }

    fn replace(&self, usage: Usage, promised: u64) {
        let mut current = self.usage.lock();
        let old = std::mem::replace(&mut *current, usage);
        if old != usage || promised > 0 {
            let mut state = self.job.state.lock();
            state.promised -= promised;
            state.others.local_bytes = state.others.local_bytes - old.local_bytes + usage.local_bytes;
            state.others.total_bytes = state.others.total_bytes - old.total_bytes + usage.total_bytes;
            if self.is_paged {
                state.paged_by_others_bytes =
                    state.paged_by_others_bytes - old.local_bytes + usage.local_bytes;
            }
            self.job.settle(state);
        }
    }

    /// A thread waited for the holder to fetch pages or, if it fetched none, to make room.
    pub fn record_stall(&self, thread: u32, stall: Duration, fetched_bytes: u64) {
        let statistics = &mut self.job.state.lock().statistics;
        statistics.faults += 1;
        statistics.misses += u64::from(fetched_bytes > 0);
        statistics.fetched_pages += fetched_bytes / PAGE;
        statistics.record_stall(stall);
        statistics.record_delay(thread, stall);
    }

    pub fn record_write_back(&self, bytes: u64) {
        self.job.state.lock().statistics.written_pages += bytes / PAGE;
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.set(Usage::default());
    }
}
