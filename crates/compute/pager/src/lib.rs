//! Drives a job's page cache on Linux. The cache's logic is in `sk-cache`; the threads, the clock, userfaultfd, the
//! agent and the sockets are here.
//!
//! From the bottom up:
//!
//! - `process` and `store` are the kernel and the memory nodes, as the cache sees them.
//! - `bell`, `poller`, `spins` and `signals` are how threads wake and rescue each other, and `job` is what they all share.
//! - `lanes` and `runahead` do the work of `event_loop`, of which each CPU has one. `housekeeping` controls load,
//!   and `meter` counts the faults of forked processes.
//! - `memory`, `space`, `shared` and `account` are what the supervisor, the monitor and `/dev/shm` call. `study` is for developers.

mod account;
mod bell;
mod crowd;
mod event_loop;
mod flush;
mod fork_delay;
mod gauge;
mod held_frames;
mod housekeeping;
mod job;
mod kill;
mod lanes;
mod late_frees;
mod memory;
mod meter;
mod past_end;
mod poller;
mod process;
mod runahead;
mod saved;
mod shared;
mod signals;
mod space;
mod spins;
mod statistics;
mod store;
mod study;

pub use account::Account;
pub use flush::FlushError;
pub use gauge::Gauge;
pub use kill::KillReason;
pub use memory::{Demand, JobMemory};
pub use process::NICENESS;
pub use shared::{Shared, SharedLock, SharedPin};
pub use sk_cache::Usage;
pub use sk_cache::footprint::Footprint;
pub use sk_cache::table::{Inheritance, Origin};
use sk_manifest::PagerState;
use sk_memory_client::MemoryClient;
use sk_protocol::job::VirtualNode;
pub use space::{Change, Fork, Pin, Space};

/// One process's pager.
#[derive(Clone)]
pub struct Pager(MemoryClient);

impl Pager {
    pub fn start(client: MemoryClient) -> Self {
        Self(client)
    }

    /// Opens a job's memory. `kill` is called at most once, from any thread, and must not block.
    ///
    /// A job that resumes from a checkpoint has `inherited` the state of its last pager.
    pub fn admit(
        &self,
        node: &VirtualNode,
        cache_bytes: u64,
        inherited: Option<PagerState>,
        kill: Box<dyn Fn(KillReason) + Send + Sync>,
    ) -> JobMemory {
        JobMemory::open(self.0.clone(), node, cache_bytes, inherited, kill)
    }
}
