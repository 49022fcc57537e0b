//! What the supervisor and the compute monitor may ask of a job's memory.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sk_cache::reclaim::Flushed;
use sk_cache::table::PAGE;
use sk_cache::{Host, Traffic, control};
use sk_memory_client::{JobPages, MemoryClient, MemoryLost};
use sk_protocol::job::{JobReport, VirtualNode};
use sk_protocol::page::{DigestKey, SpaceId};
use sk_sys::agent::Agent;
use sk_sys::userfaultfd::Userfaultfd;

use crate::event_loop::EventLoops;
use crate::job::Job;
use crate::process::Process;
use crate::signals::Signals;
use crate::{Account, KillReason, Space};

/// A handle to a job's memory. The job has no threads in the pager until it has an adopted space.
#[derive(Clone)]
pub struct JobMemory {
    job: Arc<Job>,
    loops: Arc<EventLoops>,
    /// What accounts have paged by themselves.
    others_traffic: Arc<Mutex<Traffic>>,
}

/// What the node needs to know to choose a job's cache.
pub struct Demand {
    pub local_bytes: u64,
    /// The cache that would hold the whole job.
    pub bytes_to_fit: u64,
    /// How much later the job will end because of the paging since the last call.
    pub lost: Duration,
    pub is_paging: bool,
}

impl JobMemory {
    pub(crate) fn open(
        client: MemoryClient,
        granted: &VirtualNode,
        cache_bytes: u64,
        kill: Box<dyn Fn(KillReason) + Send + Sync>,
    ) -> Self {
        let job = Arc::new(Job::new(client, granted, cache_bytes, kill));
        Self { loops: EventLoops::new(job.clone()), job, others_traffic: Arc::default() }
    }

    pub fn set_cache_bytes(&self, bytes: u64) {
        self.job.cache.budget().set_limit(bytes / PAGE);
        self.job.cache.settle();
    }

    pub fn take_demand(&self) -> Demand {
        Demand {
            local_bytes: self.cached_bytes(),
            bytes_to_fit: self.job.cache.budget().pages_to_fit() * PAGE,
            lost: self.job.signals.statistics.take_delay(),
            is_paging: self.job.space_count() > 0,
        }
    }

    /// Says which CPUs the job has, so that its paging uses the same. Call it before adopting a space.
    pub fn run_on(&self, cpus: &[usize]) {
        let _ = self.job.cpus.set(cpus.to_vec());
    }

    /// Starts paging an address space. It has no mappings until a [`crate::Change`] adds them.
    pub fn adopt(&self, uffd: Userfaultfd, agent: Agent) -> io::Result<Space> {
        let features = uffd.enable()?;
        let process = Process::new(uffd, features);
        process.attach(agent)?;
        let paged = self.job.add(process);
        control::adopt(&self.job.cache, paged.space.clone());
        let space = Space::new(self.loops.clone(), paged.clone());
        self.loops.listen_to(&paged)?;
        Ok(space)
    }

    /// Starts a thread on the job's CPUs, for others who work on its memory.
    pub fn spawn_thread(&self, name: &str, body: impl FnOnce() + Send + 'static) -> io::Result<()> {
        self.job.spawn(name, body).map(drop)
    }

    pub fn account(&self) -> Account {
        Account::new(self.job.clone(), self.others_traffic.clone(), false)
    }

    /// For shared memory, which has a pager of its own.
    pub fn paged_account(&self) -> Account {
        Account::new(self.job.clone(), self.others_traffic.clone(), true)
    }

    /// Switches for good to a slower eviction that leaves pages alone while the kernel does I/O to them.
    pub fn pages_may_be_pinned(&self) {
        let Job { signals, reclaimer, cache, .. } = &*self.job;
        signals.wait_until(Duration::MAX, || reclaimer.allow_pinned_pages(cache));
    }

    /// Gives the memory nodes every layout and every page that has changed. The pages stay cached.
    pub fn flush(&self) -> Result<(), MemoryLost> {
        let Job { signals, reclaimer, cache, pages, .. } = &*self.job;
        for paged in self.job.processes() {
            let mut from = 0;
            signals.wait_until(Duration::MAX, || {
                loop {
                    match reclaimer.flush(cache, paged.space.id, from) {
                        Flushed::Until(page) => from = page,
                        Flushed::Blocked => return signals.is_closed(),
                        Flushed::All => return true,
                    }
                }
            });
        }
        pages.flush()
    }

    pub fn report(&self) -> JobReport {
        let (peaks, ours, others) =
            (self.job.cache.budget().peaks(), self.job.cache.traffic(), *self.others_traffic.lock());
        JobReport {
            peak_memory_bytes: peaks.total * PAGE,
            peak_cache_bytes: peaks.cached * PAGE,
            peak_unpaged_bytes: peaks.unpaged * PAGE,
            faults: ours.faults + others.faults,
            misses: ours.misses + others.misses,
            fetched_bytes: (ours.fetched_pages + others.fetched_pages) * PAGE,
            written_back_bytes: (ours.written_pages + others.written_pages) * PAGE,
            ..self.job.signals.statistics.report()
        }
    }

    pub fn used_bytes(&self) -> u64 {
        self.job.cache.budget().total_pages() * PAGE
    }

    pub fn cached_bytes(&self) -> u64 {
        self.job.cache.budget().local_pages() * PAGE
    }

    /// The most that this node may hold for the job at present.
    pub fn cache_bytes(&self) -> u64 {
        self.job.cache.budget().geometry().limit * PAGE
    }

    pub fn pages(&self) -> &JobPages {
        &self.job.pages
    }

    pub fn digest_key(&self) -> DigestKey {
        self.job.digest_key
    }

    pub fn new_space_id(&self) -> SpaceId {
        self.job.new_space_id()
    }

    pub fn kill(&self, reason: KillReason) {
        Signals::kill(&self.job.signals, reason);
    }

    /// Its processes may not have had the signal yet.
    pub fn is_killed(&self) -> bool {
        self.job.signals.is_killed()
    }

    /// Ends the paging of a job whose processes are dead. Nothing more is sent to the memory nodes.
    pub fn close(&self) {
        self.loops.close();
        self.job.cache.free_idle_buffers();
        self.job.pages.close();
    }
}
