//! What all of the pager's threads share of one job.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::RwLock;
use rustix::event::epoll;
use sk_cache::reclaim::Reclaimer;
use sk_cache::shared::SharedObjects;
use sk_cache::table::PAGE;
use sk_cache::{Cache, Host, Settings, control};
use sk_manifest::PagerState;
use sk_memory_client::{JobPages, MemoryClient};
use sk_protocol::ids::AttemptId;
use sk_protocol::job::VirtualNode;
use sk_protocol::page::{DigestKey, SpaceId};
use sk_sys::buffer::PageBuffer;
use sk_sys::ptrace::Tracee;

use crate::KillReason;
use crate::held_frames::Pipes;
use crate::process::{NICENESS, Process};
use crate::signals::Signals;
use crate::store::Store;
use crate::study;

/// More would make the barrier dearer than they save.
const MOST_SHARDS: usize = 31;

pub struct Job {
    pub attempt: AttemptId,
    pub client: MemoryClient,
    pub pages: JobPages,
    pub cache: Arc<Cache>,
    pub reclaimer: Reclaimer,
    pub pipes: Arc<Pipes>,
    pub shared: SharedObjects,
    pub signals: Arc<Signals>,
    pub cpus: OnceLock<Vec<usize>>,
    /// What a job that is being rebuilt had cached.
    pub warm_regions: parking_lot::Mutex<Vec<WarmRegion>>,
    processes: RwLock<BTreeMap<SpaceId, Paged>>,
    next_space: AtomicU64,
    digest_key: DigestKey,
}

/// A space, a region's index, and a bit for each page of that to fetch.
pub type WarmRegion = (SpaceId, u64, [u64; 8]);

/// One address space, as the cache and as the kernel know it.
#[derive(Clone)]
pub struct Paged {
    pub space: Arc<sk_cache::Space>,
    pub process: Arc<Process>,
}

impl Job {
    pub fn new(
        client: MemoryClient,
        granted: &VirtualNode,
        cache_bytes: u64,
        inherited: Option<PagerState>,
        kill: Box<dyn Fn(KillReason) + Send + Sync>,
    ) -> Self {
        let fresh = || PagerState { digest_key: DigestKey(rand::random()), next_space: SpaceId(0) };
        let (PagerState { digest_key, next_space }, resources) =
            (inherited.unwrap_or_else(fresh), &granted.resources);
        let cpus = resources.cpus as usize;
        let signals = Arc::new(Signals::new(cpus, kill).expect("a job can have four descriptors"));
        let pages = client.open_job(granted.memory_id(), digest_key, resources.memory.0);
        let told = Arc::downgrade(&signals);
        pages.on_failure(move |lost| {
            told.upgrade().into_iter().for_each(|signals| signals.kill(lost.clone().into()))
        });
        let settings = Settings {
            limit: cache_bytes / PAGE,
            reservation: resources.memory.0 / PAGE,
            // An odd number, as allocators put threads' heaps at even distances.
            shards: (2 * cpus).clamp(2, MOST_SHARDS + 1) - 1,
            digest_key,
            seed: rand::random(),
            versions_a_bank: 4,
            policies: study::policies(),
            allocate: |bytes| Box::new(PageBuffer::new(bytes)),
        };
        let cache = Arc::new_cyclic(|cache| {
            signals.cache.get_or_init(|| cache.clone());
            let store = Store { pages: pages.clone(), cache: cache.clone(), signals: signals.clone() };
            Cache::new(settings, signals.clone(), Box::new(store))
        });
        let (reclaimer, cpus, processes) = Default::default();
        Self {
            attempt: granted.memory_id(),
            client,
            pages,
            shared: SharedObjects::new(cache.clone()),
            cache,
            reclaimer,
            pipes: Pipes::new(),
            signals,
            cpus,
            warm_regions: Default::default(),
            processes,
            next_space: next_space.0.into(),
            digest_key,
        }
    }

    pub fn state(&self) -> PagerState {
        PagerState { digest_key: self.digest_key, next_space: SpaceId(self.next_space.load(Relaxed)) }
    }

    pub fn new_space_id(&self) -> SpaceId {
        SpaceId(self.next_space.fetch_add(1, Relaxed))
    }

    /// Keeps a process's userfaultfd open from now on. If it closed, the process would read zeros.
    pub fn add(&self, process: Process) -> Paged {
        self.add_as(self.new_space_id(), process)
    }

    pub fn add_as(&self, id: SpaceId, process: Process) -> Paged {
        let process = Arc::new(process);
        let paged = Paged { space: sk_cache::Space::new(id, process.clone()), process };
        self.processes.write().insert(paged.space.id, paged.clone());
        paged
    }

    /// Has the event loops serve a space that the cache knows.
    pub fn listen_to(&self, paged: &Paged) -> io::Result<()> {
        let key = epoll::EventData::new_u64(paged.space.id.0);
        Ok(epoll::add(&self.signals.epoll, &paged.process.uffd, key, epoll::EventFlags::IN)?)
    }

    pub fn remove(&self, paged: &Paged) {
        let _ = epoll::delete(&self.signals.epoll, &paged.process.uffd);
        self.processes.write().remove(&paged.space.id);
    }

    pub fn find(&self, id: SpaceId) -> Option<Paged> {
        self.processes.read().get(&id).cloned()
    }

    pub fn space_count(&self) -> usize {
        self.processes.read().len()
    }

    pub fn processes(&self) -> Vec<Paged> {
        self.processes.read().values().cloned().collect()
    }

    /// Faults name a thread by its id in the job's pid namespace. This gives ours for it.
    pub fn resolve(&self, thread: u32) -> Option<i32> {
        let agent = self
            .processes
            .read()
            .values()
            .find_map(|paged| Some(paged.process.inside().ok()?.agent.clone()))?;
        agent.by_pid(|pid| Tracee(pid).resolve(thread as i32)).ok()
    }

    /// Starts a thread on the job's CPUs.
    pub fn spawn(
        self: &Arc<Self>,
        name: &str,
        body: impl FnOnce() + Send + 'static,
    ) -> io::Result<std::thread::Thread> {
        let job = self.clone();
        let thread = std::thread::Builder::new().name(name.into()).spawn(move || {
            // It may have been started by a poller.
            let _ = sk_sys::scheduling::set_idle(0, false);
            job.use_any_cpu();
            let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS);
            drop(job);
            body();
        });
        Ok(thread?.thread().clone())
    }

    /// Lets the calling thread run on all of the job's CPUs, and no others.
    pub fn use_any_cpu(&self) {
        self.cpus.get().inspect(|cpus| _ = sk_sys::cpus::confine_to(cpus.iter().copied()));
    }

    pub fn wait_for_room(&self, timeout: Duration) {
        // Nothing is evicted from a space that forks, and our caller may be the one to end the fork.
        let has_room = || {
            self.cache.budget().room() >= 0
                || self.signals.is_killed()
                || control::fork::is_any_under_way(&self.cache)
        };
        self.signals.wait_until(timeout, has_room);
    }
}
