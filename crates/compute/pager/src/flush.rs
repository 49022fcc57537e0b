//! Gets a job's private memory to the memory nodes, and out of the cache.

use std::time::Duration;

use sk_cache::reclaim::Flushed;
use sk_memory_client::MemoryLost;

use crate::JobMemory;
use crate::job::Job;

/// The limit of an emptied cache. Threads that are killed must still be able to fault.
const EMPTY_CACHE_BYTES: u64 = 1 << 20;
/// Once nothing has left the cache for this long, what remains cannot be evicted.
const EVICTION_PATIENCE: Duration = Duration::from_millis(500);

#[derive(Debug, thiserror::Error)]
pub enum FlushError {
    #[error("one of its pages could not be read")]
    Unreadable,
    #[error("it is being killed")]
    Killed,
    #[error(transparent)]
    Lost(#[from] MemoryLost),
}

impl JobMemory {
    /// Gives the memory nodes every layout and every page that has changed. The pages stay cached.
    ///
    /// It passes over pages that cannot be read, as those of a process that is exiting.
    pub fn flush(&self) -> Result<(), MemoryLost> {
        self.write_back_all();
        self.job.pages.flush()
    }

    /// The same for a job that is frozen. After a success, the memory nodes have the latest version of every page.
    pub fn flush_frozen(&self) -> Result<(), FlushError> {
        let is_complete = self.write_back_all();
        self.job.pages.flush()?;
        if self.is_killed() || self.job.signals.is_closed() {
            return Err(FlushError::Killed);
        }
        if is_complete { Ok(()) } else { Err(FlushError::Unreadable) }
    }

    /// Evicts all that can be evicted from a frozen job. Its cache stays this small until it is given another size.
    pub fn empty_cache(&self) {
        let (budget, mut limit) = (self.job.cache.budget(), self.cached_bytes());
        // Batches and buffers shrink with the limit, so it is lowered by halves.
        while limit > EMPTY_CACHE_BYTES {
            limit = (limit / 2).max(EMPTY_CACHE_BYTES);
            self.set_cache_bytes(limit);
            let mut cached = u64::MAX;
            while self.cached_bytes() < cached && self.job.pages.flush().is_ok() && budget.room() < 0 {
                cached = self.cached_bytes();
                self.job.wait_for_room(EVICTION_PATIENCE);
            }
        }
        self.job.cache.free_idle_buffers();
        sk_sys::heap::give_back_free_memory();
    }

    /// Says whether every page could be read.
    fn write_back_all(&self) -> bool {
        let (Job { signals, reclaimer, cache, .. }, mut is_complete) = (&*self.job, true);
        for paged in self.job.processes() {
            let mut from = 0;
            signals.wait_until(Duration::MAX, || {
                loop {
                    match reclaimer.flush(cache, paged.space.id, from) {
                        Flushed::Until(page) => from = page,
                        Flushed::Skipped(page) => (from, is_complete) = (page, false),
                        Flushed::Blocked => return signals.is_closed(),
                        Flushed::All => return true,
                    }
                }
            });
        }
        is_complete
    }
}
