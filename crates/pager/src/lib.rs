//! The compute node's write-back cache of job memory.
//!
//! Each job has one lock over plain data ([`state`]), and every operation has the same three steps: *plan*
//! under the lock and mark the pages busy, *do* the slow part without it, then *finish* under it. A fault that
//! meets a busy page is never waited for. It is noted, and its thread is later woken to fault again.
//!
//! - `job` and `space` are what the supervisor calls, and `process` is how we reach into an address space.
//! - `handler` has the threads that take faults, and `worker` those that work in the background.
//! - `fill` brings pages in and `evict` takes them out, as `policy` advises. `table` records where each one is.
//! - `turns` holds threads back when they do not all fit, and `sharing` counts the pages of forked processes once.

mod account;
mod buffers;
mod chores;
mod evict;
mod fill;
mod handler;
mod job;
mod kill;
mod policy;
mod process;
mod rescue;
mod sharing;
mod space;
mod state;
mod statistics;
mod table;
mod turns;
mod worker;

use std::sync::Arc;

pub use account::{Account, Usage};
pub use job::{Demand, JobMemory};
pub use kill::KillReason;
use parking_lot::Mutex;
use sk_memory_client::{MemoryClient, Reader, Urgency};
use sk_protocol::job::VirtualNode;
pub use space::{Change, Fork, Pin, Space};
pub use table::{Inheritance, Origin};

use crate::fill::Scouts;

/// One process's pager.
#[derive(Clone)]
pub struct Pager(Arc<Node>);

struct Node {
    client: MemoryClient,
    scouts: Scouts,
    /// Readers outlive threads, so that a new one finds its links to the memory nodes already made.
    idle_readers: Mutex<Vec<(Urgency, Reader)>>,
}

const MOST_IDLE_READERS: usize = 64;

impl Pager {
    pub fn start(client: MemoryClient) -> Self {
        Self(Arc::new(Node { client, scouts: Scouts::new(), idle_readers: Mutex::default() }))
    }

    /// Opens a job's memory. `kill` is called at most once, from any thread, and must not block.
    pub fn admit(
        &self,
        node: &VirtualNode,
        cache_bytes: u64,
        kill: Box<dyn Fn(KillReason) + Send + Sync>,
    ) -> JobMemory {
        let memory = JobMemory::open(self.0.clone(), node, kill);
        memory.set_cache_bytes(cache_bytes);
        memory
    }
}

impl Node {
    fn with_reader(&self, urgency: Urgency, work: impl FnOnce(&mut Reader)) {
        let mut idle = self.idle_readers.lock();
        let found = idle.iter().rposition(|(kind, _)| *kind == urgency).map(|index| idle.remove(index).1);
        drop(idle);
        let mut reader = found.unwrap_or_else(|| self.client.reader(urgency));
        work(&mut reader);
        let mut idle = self.idle_readers.lock();
        if idle.len() < MOST_IDLE_READERS {
            idle.push((urgency, reader));
        }
    }
}
