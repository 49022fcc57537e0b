//! What the supervisor and the compute monitor may ask of a job's memory.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use sk_cache::shared::PageCache;
use sk_cache::table::PAGE;
use sk_cache::{Host, control, load};
use sk_manifest::PagerState;
use sk_memory_client::{JobPages, MemoryClient};
use sk_protocol::job::{JobReport, VirtualNode};
use sk_protocol::page::SpaceId;
use sk_sys::agent::Agent;
use sk_sys::userfaultfd::Userfaultfd;

use crate::event_loop::EventLoops;
use crate::job::Job;
use crate::process::Process;
use crate::signals::Signals;
use crate::{Account, KillReason, Shared, Space};

/// A handle to a job's memory. The job has no threads in the pager until it has an adopted space, or uses
/// some shared memory.
#[derive(Clone)]
pub struct JobMemory {
    pub(crate) job: Arc<Job>,
    loops: Arc<EventLoops>,
}

/// What the node needs to know to choose a job's cache.
pub struct Demand {
    pub local_bytes: u64,
    /// The part of that which no smaller cache would free, such as locked pages.
    pub unevictable_bytes: u64,
    /// What the job has locked, whether or not it has touched that yet.
    pub locked_bytes: u64,
    /// The cache that would hold the whole job.
    pub bytes_to_fit: u64,
    /// How much later the job will end because of the paging since the last call.
    pub lost: Duration,
    /// Caches that would have spared it that, in bytes, each with the weight of what no smaller one would have.
    pub sparing_sizes: Vec<(u64, u64)>,
    /// As much of its limit as it has a use for.
    pub used_limit_bytes: u64,
    pub is_paging: bool,
}

impl JobMemory {
    pub(crate) fn open(
        client: MemoryClient,
        granted: &VirtualNode,
        cache_bytes: u64,
        inherited: Option<PagerState>,
        kill: Box<dyn Fn(KillReason) + Send + Sync>,
    ) -> Self {
        let job = Arc::new(Job::new(client, granted, cache_bytes, inherited, kill));
        Self { loops: EventLoops::new(job.clone()), job }
    }

    pub fn set_cache_bytes(&self, bytes: u64) {
        self.job.cache.budget().set_limit(bytes / PAGE);
        self.job.cache.settle();
    }

    pub fn reservation_bytes(&self) -> u64 {
        self.job.cache.budget().reservation() * PAGE
    }

    pub fn raise_reservation(&self, bytes: u64) {
        self.job.cache.budget().raise_reservation(bytes / PAGE);
        self.excuse_overdraft();
        self.judge_afresh();
    }

    /// For a job that is to outlive running out of memory. It passes its reservation by a little before we find out, and while
    /// a victim dies. A memory node that is short of DRAM would end the whole job for that.
    pub fn excuse_overdraft(&self) {
        const LEAST_OVERDRAFT_BYTES: u64 = 48 << 20;
        let reserved = self.reservation_bytes();
        self.job.pages.set_reservation(reserved.saturating_add(reserved / 8 + LEAST_OVERDRAFT_BYTES));
    }

    /// From now on a job that outgrows its reservation is not killed. Its faults wait, and `tell` is called, perhaps many
    /// times and under our locks. Whoever hears that must call [`Self::judge_afresh`] or kill the job.
    pub fn on_out_of_memory(&self, tell: impl Fn() + Send + Sync + 'static) {
        _ = self.job.signals.on_out_of_memory.set(Box::new(tell));
    }

    /// See [`sk_cache::Cache::is_out_of_memory`].
    pub fn is_out_of_memory(&self) -> bool {
        self.job.cache.is_out_of_memory()
    }

    /// See [`sk_cache::Cache::set_lenient`].
    pub fn set_lenient(&self, is_lenient: bool) {
        self.job.cache.set_lenient(is_lenient);
    }

    /// See [`sk_cache::reclaim::Reclaimer::judge_afresh`].
    pub fn judge_afresh(&self) {
        self.job.reclaimer.judge_afresh(&self.job.cache);
    }

    pub fn take_demand(&self) -> Demand {
        let budget = self.job.cache.budget();
        let mut sizes = self.job.cache.refaults.recent(budget.now());
        // Threads under load control refault within a small part of what they all need.
        if sizes.is_empty() || load::is_in_force(&self.job.cache) {
            // Nothing says what would have helped, short of room for everything. Few sizes keep the curve small.
            let pages = budget.limit_to_fit().max(32);
            sizes = vec![(pages.next_multiple_of(pages.next_power_of_two() / 32), 1)];
        }
        let local_pages = budget.local_pages();
        Demand {
            sparing_sizes: sizes.into_iter().map(|(pages, weight)| (pages * PAGE, weight)).collect(),
            used_limit_bytes: (local_pages + local_pages / 16).min(budget.geometry().limit) * PAGE,
            local_bytes: self.cached_bytes(),
            unevictable_bytes: budget.unevictable() * PAGE,
            locked_bytes: budget.pinned() * PAGE,
            bytes_to_fit: budget.pages_to_fit() * PAGE,
            lost: self.job.signals.statistics.take_delay(),
            is_paging: self.job.space_count() > 0 || self.job.shared.needs_driver(),
        }
    }

    /// Says which CPUs the job has, so that its paging uses the same. Call it before adopting a space.
    pub fn run_on(&self, cpus: &[usize]) {
        let _ = self.job.cpus.set(cpus.to_vec());
    }

    /// Starts paging an address space. It has no mappings until a [`crate::Change`] adds them.
    pub fn adopt(&self, uffd: Userfaultfd, agent: Agent) -> io::Result<Space> {
        self.adopt_as(self.job.new_space_id(), uffd, agent)
    }

    pub(crate) fn adopt_as(&self, id: SpaceId, uffd: Userfaultfd, agent: Agent) -> io::Result<Space> {
        uffd.enable()?;
        let process = Process::new(uffd, self.job.pipes.clone());
        process.attach(agent)?;
        let paged = self.job.add_as(id, process);
        control::adopt(&self.job.cache, paged.space.clone());
        let space = Space::new(self.loops.clone(), paged.clone());
        self.loops.listen_to(&paged)?;
        Ok(space)
    }

    /// Starts a thread on the job's CPUs, for others who work on its memory.
    pub fn spawn_thread(&self, name: &str, body: impl FnOnce() + Send + 'static) -> io::Result<()> {
        self.job.spawn(name, body).map(drop)
    }

    /// Call this before a call in which the kernel may copy so much of what a fork has shared. It does that with no fault
    /// that the meter could count.
    pub fn expect_copies(&self, bytes: u64) {
        let Job { cache, reclaimer, .. } = &*self.job;
        // Even if all shared pages are protected now, the first copy may lift that and leave the rest to the meter.
        cache.budget().charge_faults(bytes.div_ceil(PAGE).min(cache.budget().geometry().limit));
        reclaimer.count_shared_pages(cache);
        cache.settle();
    }

    pub fn account(&self) -> Account {
        Account::new(self.job.clone())
    }

    /// Pages the job's shared objects, which the kernel caches in `page_cache`. Call it once.
    pub fn share(&self, page_cache: Arc<dyn PageCache>) -> Shared {
        Shared::new(self.loops.clone(), page_cache)
    }

    pub fn report(&self) -> JobReport {
        let (peaks, traffic) = (self.job.cache.budget().peaks(), self.job.cache.traffic());
        JobReport {
            peak_memory_bytes: peaks.total * PAGE,
            peak_cache_bytes: peaks.cached * PAGE,
            peak_unpaged_bytes: peaks.unpaged * PAGE,
            faults: traffic.faults,
            misses: traffic.misses,
            fetched_bytes: traffic.fetched_pages * PAGE,
            written_back_bytes: traffic.written_pages * PAGE,
            ..self.job.signals.statistics.report()
        }
    }

    /// From the number of write-backs that have ended to the number that have begun. It takes no lock.
    pub fn write_backs(&self) -> Range<u64> {
        self.job.signals.write_backs()
    }

    /// Some threads' faults may then be held for seconds.
    pub fn is_under_load_control(&self) -> bool {
        load::is_in_force(&self.job.cache)
    }

    pub fn used_bytes(&self) -> u64 {
        self.job.cache.budget().total_pages() * PAGE
    }

    pub fn has_stored_pages(&self) -> bool {
        self.job.cache.budget().counts().stored > 0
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
