//! Gets a job's private memory to the memory nodes, and out of the cache.

use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use sk_cache::reclaim::{Flushed, regions_to_flush};
use sk_memory_client::MemoryLost;
use sk_protocol::page::SpaceId;

use crate::JobMemory;
use crate::job::Job;

/// The limit of an emptied cache. Threads that are killed must still be able to fault.
const EMPTY_CACHE_BYTES: u64 = 1 << 20;
/// Once nothing has left the cache for this long, what remains cannot be evicted.
const EVICTION_PATIENCE: Duration = Duration::from_millis(500);

/// A frozen job's CPUs are idle, so its flush takes up to this many of them.
const THREADS_MAX: usize = 4;
const LEAST_BYTES_A_THREAD: u64 = 32 << 20;
/// Beyond every page of an address space.
const END: u64 = 1 << 52;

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
        self.write_back_all(1);
        self.job.pages.flush()
    }

    /// The same for a job that is frozen. After a success, the memory nodes have the latest version of every page.
    pub fn flush_frozen(&self) -> Result<(), FlushError> {
        let cpus = self.job.cpus.get().map_or(1, Vec::len).min(THREADS_MAX);
        let is_complete = self.write_back_all(cpus);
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

    /// Says whether every page could be read. Each thread takes the next region, in all the processes that have it.
    fn write_back_all(&self, most_threads: usize) -> bool {
        let Job { reclaimer, cache, .. } = &*self.job;
        let (regions, next) = (regions_to_flush(cache), AtomicUsize::new(0));
        let work = || {
            let mut is_complete = true;
            while let Some(&region) = regions.get(next.fetch_add(1, Relaxed)) {
                reclaimer.flush_region(cache, region, |id, pages| is_complete &= self.write_back(id, pages));
            }
            is_complete
        };
        let threads = most_threads.min((self.cached_bytes() / LEAST_BYTES_A_THREAD) as usize);
        let is_complete = std::thread::scope(|scope| {
            let spawn = |_| std::thread::Builder::new().spawn_scoped(scope, work).ok();
            let helpers: Vec<_> = (1..threads).map_while(spawn).collect();
            helpers.into_iter().fold(work(), |all, helper| all & helper.join().expect("a panic aborts"))
        });
        // This sends the layouts.
        self.job.processes().iter().for_each(|paged| _ = self.write_back(paged.space.id, END..u64::MAX));
        is_complete
    }

    /// Says whether all of these pages could be read.
    fn write_back(&self, id: SpaceId, mut pages: Range<u64>) -> bool {
        let (Job { signals, reclaimer, cache, .. }, mut is_complete) = (&*self.job, true);
        signals.wait_until(Duration::MAX, || {
            while !pages.is_empty() {
                match reclaimer.flush(cache, id, pages.clone()) {
                    Flushed::Until(page) => pages.start = page,
                    Flushed::Skipped(page) => (pages.start, is_complete) = (page, false),
                    Flushed::Blocked if !signals.is_closed() => return false,
                    Flushed::Blocked | Flushed::All => break,
                }
            }
            true
        });
        is_complete
    }
}
