//! What the supervisor and the compute monitor may ask of a job's memory.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use sk_memory_client::{JobPages, MemoryLost};
use sk_protocol::job::{JobReport, VirtualNode};
use sk_protocol::page::{DigestKey, SpaceId};
use sk_sys::agent::Agent;
use sk_sys::userfaultfd::Userfaultfd;

use super::Job;
use crate::policy::Geometry;
use crate::process::Process;
use crate::state::SpaceState;
use crate::table::{PAGE, PageTable};
use crate::{Account, KillReason, Node, Space, evict};

/// What the node needs to know to choose a job's cache.
pub struct Demand {
    pub local_bytes: u64,
    /// The cache that would hold the whole job.
    pub bytes_to_fit: u64,
    /// How much later the job will end because of the paging since the last call.
    pub lost: Duration,
    pub is_paging: bool,
}

/// A handle to a job's memory. The job has no threads in the pager until it has an adopted space.
#[derive(Clone)]
pub struct JobMemory(Arc<Job>);

impl JobMemory {
    pub(crate) fn open(
        node: Arc<Node>,
        granted: &VirtualNode,
        kill: Box<dyn Fn(KillReason) + Send + Sync>,
    ) -> Self {
        Self(Arc::new(Job::new(node, granted, kill)))
    }

    pub fn set_cache_bytes(&self, bytes: u64) {
        let (geometry, mut state) = (Geometry::new(bytes / PAGE), self.0.state.lock());
        if std::mem::replace(&mut state.geometry, geometry) != geometry {
            self.0.settle(state);
        }
    }

    pub fn take_demand(&self) -> Demand {
        let mut state = self.0.state.lock();
        Demand {
            local_bytes: state.local_pages() * PAGE,
            bytes_to_fit: state.pages_to_fit() * PAGE,
            lost: state.statistics.take_delay(self.0.cpu_count),
            is_paging: !state.spaces.is_empty(),
        }
    }

    /// Says which CPUs the job has, so that its paging uses the same. Call it before adopting a space.
    pub fn run_on(&self, cpus: &[usize]) {
        let _ = self.0.cpus.set(cpus.to_vec());
    }

    /// Starts paging an address space. It has no mappings until a [`crate::Change`] adds them.
    pub fn adopt(&self, uffd: Userfaultfd, agent: Agent) -> io::Result<Space> {
        let features = uffd.enable()?;
        let process = Arc::new(Process::new(self.new_space_id(), uffd, features));
        process.attach(agent)?;
        self.0.state.lock().spaces.insert(process.id, SpaceState::new(process.clone(), PageTable::default()));
        let space = Space::new(self.0.clone(), process.clone());
        self.0.listen_to(&process)?;
        Ok(space)
    }

    /// Starts a thread on the job's CPUs, for others who work on its memory.
    pub fn spawn_thread(&self, name: &str, body: impl FnOnce() + Send + 'static) -> io::Result<()> {
        self.0.spawn(name, |_| body())
    }

    pub fn account(&self) -> Account {
        Account::new(self.0.clone(), false)
    }

    /// For shared memory, which has a pager of its own.
    pub fn paged_account(&self) -> Account {
        Account::new(self.0.clone(), true)
    }

    /// Switches for good to a slower eviction that leaves pages alone while the kernel does I/O to them.
    pub fn pages_may_be_pinned(&self) {
        let mut state = self.0.state.lock();
        if !std::mem::replace(&mut state.may_have_pinned_pages, true) {
            self.0.progress.wait_while(&mut state, |state| state.sweep.careless > 0);
        }
    }

    /// Gives the memory nodes every layout and every page that has changed. The pages stay cached.
    pub fn flush(&self) -> Result<(), MemoryLost> {
        evict::flush(&self.0);
        self.0.pages.flush()
    }

    pub fn report(&self) -> JobReport {
        self.0.state.lock().statistics.report()
    }

    pub fn used_bytes(&self) -> u64 {
        self.0.state.lock().total_pages() * PAGE
    }

    pub fn cached_bytes(&self) -> u64 {
        self.0.state.lock().local_pages() * PAGE
    }

    /// The most that this node may hold for the job at present.
    pub fn cache_bytes(&self) -> u64 {
        self.0.state.lock().geometry.limit * PAGE
    }

    pub fn pages(&self) -> &JobPages {
        &self.0.pages
    }

    pub fn digest_key(&self) -> DigestKey {
        self.0.digest_key
    }

    pub fn new_space_id(&self) -> SpaceId {
        self.0.new_space_id()
    }

    pub fn kill(&self, reason: KillReason) {
        self.0.kill(reason);
    }

    /// Its processes may not have had the signal yet.
    pub fn is_killed(&self) -> bool {
        self.0.is_killed()
    }

    /// Ends the paging of a job whose processes are dead. Nothing more is sent to the memory nodes.
    pub fn close(&self) {
        let job = &self.0;
        let mut state = job.state.lock();
        state.closed = true;
        state.free_idle_buffers();
        drop(state);
        job.work.notify_all();
        if let Some(inbox) = &*job.inbox.lock() {
            inbox.close();
        }
        job.pages.close();
    }
}
