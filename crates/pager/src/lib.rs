//! The compute node's write-back cache of job memory.
//!
//! Each job has one lock over plain data ([`state`]), and every operation has the same three steps: *plan*
//! under the lock and mark the pages busy, *do* the slow part without it, then *finish* under it. A fault that
//! meets a busy page is never waited for. It is noted, and its thread is later woken to fault again.

mod account;
mod buffers;
mod evict;
mod fill;
mod handler;
mod job;
mod kill;
mod policy;
mod process;
pub mod replay;
mod sharing;
mod sizing;
mod space;
mod state;
mod statistics;
mod table;
mod tier;
mod worker;

use std::sync::Arc;

pub use account::{Account, Usage};
pub use job::JobMemory;
pub use kill::KillReason;
use parking_lot::Mutex;
use sk_memory_client::{MemoryClient, Reader, Urgency};
use sk_protocol::job::VirtualNode;
pub use space::{Change, Fork, Pin, Space};
pub use table::{Inheritance, Origin};

use crate::sizing::NodeCache;

/// One compute node's pager.
#[derive(Clone)]
pub struct Pager(Arc<Node>);

struct Node {
    client: MemoryClient,
    cache: Arc<NodeCache>,
    /// Readers outlive jobs, so that a new job finds its links to the memory nodes already made.
    idle_readers: Mutex<Vec<(Urgency, Reader)>>,
}

const MOST_IDLE_READERS: usize = 64;

impl Pager {
    pub fn start(client: MemoryClient, node_cache_bytes: u64) -> Self {
        Self(Arc::new(Node {
            client,
            cache: NodeCache::start(node_cache_bytes),
            idle_readers: Mutex::default(),
        }))
    }

    /// Opens a job's memory. `kill` is called at most once, from any thread, and must not block.
    pub fn admit(&self, node: &VirtualNode, kill: Box<dyn Fn(KillReason) + Send + Sync>) -> JobMemory {
        JobMemory::open(self.0.clone(), node, kill)
    }

    /// What this node holds for all its jobs.
    pub fn cached_bytes(&self) -> u64 {
        self.0.cache.used_bytes()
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

/// An experiment's setting, from the environment.
fn tune(name: &'static str, default: u64) -> u64 {
    thread_local!(static SEEN: std::cell::RefCell<Vec<(&'static str, u64)>> = const { std::cell::RefCell::new(Vec::new()) });
    SEEN.with_borrow_mut(|seen| {
        seen.iter().find(|(known, _)| *known == name).map(|(_, value)| *value).unwrap_or_else(|| {
            let value =
                std::env::var(format!("SK_{name}")).map_or(default, |text| text.parse().expect("a number"));
            seen.push((name, value));
            value
        })
    })
}

static TRACE: std::sync::LazyLock<Option<Mutex<std::io::BufWriter<std::fs::File>>>> =
    std::sync::LazyLock::new(|| {
        Some(Mutex::new(std::io::BufWriter::new(
            std::fs::File::create(std::env::var("SK_TRACE").ok()?).ok()?,
        )))
    });

/// Records faults and changes of layout, for `replay`.
fn trace(kind: u8, space: sk_protocol::page::SpaceId, words: [u64; 3]) {
    use std::io::Write;
    if let Some(file) = &*TRACE {
        let record = [u64::from(kind) | space.0 << 8, words[0], words[1], words[2]];
        let _ = file.lock().write_all(zerocopy::IntoBytes::as_bytes(&record));
    }
}

static TIMES: Mutex<std::collections::BTreeMap<&str, (u64, u64, std::time::Duration)>> =
    Mutex::new(std::collections::BTreeMap::new());

/// Adds up where the time goes, for experiments.
fn spent(name: &'static str, pages: usize, since: std::time::Instant) {
    if tune("TIMES", 0) == 1 {
        let mut times = TIMES.lock();
        let entry = times.entry(name).or_default();
        *entry = (entry.0 + 1, entry.1 + pages as u64, entry.2 + since.elapsed());
    }
}

fn print_times() {
    TRACE.iter().for_each(|file| drop(std::io::Write::flush(&mut *file.lock())));
    for (name, (count, pages, time)) in std::mem::take(&mut *TIMES.lock()) {
        eprintln!(
            "TIME {name:16} n {count:8} pages {pages:8} {:7.2} s {:6.0} us each",
            time.as_secs_f64(),
            time.as_micros() as f64 / count as f64
        );
    }
}
