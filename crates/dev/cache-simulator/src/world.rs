//! One run's job: its cache, the models around it, and what the seed has chosen for it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};

use sk_cache::policy::Policies;
use sk_cache::reclaim::Reclaimer;
use sk_cache::table::{Page, REGION, STRIPE};
use sk_cache::{Cache, Fill, Settings, Space};
use sk_protocol::page::SpaceId;

use crate::contents::KEY;
use crate::host::Host;
use crate::kernel::process::Process;
use crate::kernel::{Fault, Kernel};
use crate::memory_nodes::{MemoryNodes, Store};
use crate::page_cache::PageCache;
use crate::tasks::{Shared, one_in, one_of, up_to_about, within};

/// The least cache that moves whole regions.
const LARGE_LIMIT: u64 = 48 * REGION;

/// Each run leaves some things out altogether, as a stray wake-up or a flush can hide what another would show.
#[derive(Debug)]
pub struct Scenario {
    pub limit: u64,
    pub reservation: u64,
    /// The most pages that one process maps, and the addresses that it maps them below.
    pub memory: u64,
    pub addresses: Page,
    pub shards: usize,
    pub lanes: u64,
    pub reclaimers: u64,
    pub forks: u64,
    /// How many things the job's threads do in all, and the odds against each being a system call.
    pub actions: u64,
    pub call_odds: u64,
    /// After the first pass, one burst of accesses in so many stores.
    pub store_odds: u64,
    pub has_hints: bool,
    pub has_repeats: bool,
    pub has_signals: bool,
    pub has_runahead: bool,
    pub has_transfers: bool,
    pub has_resizing: bool,
    pub has_slow_writes: bool,
    /// Faults are counted, so that forked processes can copy pages unhindered.
    pub has_meter: bool,
    /// How many actions are left when the memory nodes fail.
    pub loss: Option<u64>,
}

impl Scenario {
    pub fn draw() -> Self {
        let limit = match within(0..32) {
            0 => LARGE_LIMIT + within(0..4096),
            1 | 2 => within(2000..LARGE_LIMIT / 3),
            _ => within(700..2000),
        };
        let (memory, actions) = (limit * one_of(&[2, 3, 6, 8, 10]) / 4, 50 + up_to_about(1024));
        Self {
            limit,
            reservation: if one_in(10) { within(memory / 2..3 * memory) } else { 1 << 30 },
            memory,
            addresses: 3 * STRIPE + 2 * memory,
            shards: one_of(&[1, 2, 3, 5]),
            lanes: within(1..4),
            reclaimers: within(1..4),
            forks: one_of(&[0, 1, 3, 8]),
            actions,
            call_odds: one_of(&[2, 4, 16]),
            store_odds: one_of(&[1, 2, 8]),
            has_hints: one_in(2),
            has_repeats: one_in(2),
            has_signals: one_in(3),
            has_runahead: one_in(2),
            has_transfers: one_in(5),
            has_resizing: one_in(5),
            has_slow_writes: one_in(3),
            has_meter: one_in(2),
            loss: one_in(6).then(|| within(0..actions)),
        }
    }
}

pub struct World {
    pub scenario: Scenario,
    pub cache: Arc<Cache>,
    pub reclaimer: Reclaimer,
    pub host: Arc<Host>,
    pub kernel: Arc<Shared<Kernel>>,
    /// If the job has shared objects.
    pub page_cache: OnceLock<PageCache>,
    pub nodes: Arc<Shared<MemoryNodes>>,
    /// The spaces that the driver listens to.
    pub spaces: Shared<BTreeMap<SpaceId, Arc<Space>>>,
    /// The fault log, which says only where a thread faulted.
    pub hints: Shared<VecDeque<(SpaceId, Fault)>>,
    pub file_fills: Shared<Vec<Fill>>,
    pub progress: Shared<Progress>,
}

#[derive(Default)]
pub struct Progress {
    pub actions: u64,
    pub forks: u64,
    pub processes: u64,
    /// How many accesses each living thread has made.
    pub threads: BTreeMap<u32, u64>,
    pub last_thread: u32,
    pub is_over: bool,
}

impl World {
    pub fn new(scenario: Scenario) -> Arc<Self> {
        let (host, nodes): (Arc<Host>, Arc<Shared<MemoryNodes>>) = Default::default();
        let settings = Settings {
            limit: scenario.limit,
            reservation: scenario.reservation,
            shards: scenario.shards,
            digest_key: KEY,
            seed: within(0..u64::MAX),
            versions_a_bank: scenario.shards % 3,
            policies: Policies::default(),
            allocate: |bytes| Box::new(vec![0; bytes]),
        };
        let cache = Arc::new(Cache::new(settings, host.clone(), Box::new(Store(nodes.clone()))));
        let (reclaimer, kernel, spaces, hints, file_fills, progress) = Default::default();
        Arc::new(Self {
            scenario,
            cache,
            reclaimer,
            host,
            kernel,
            page_cache: OnceLock::new(),
            nodes,
            spaces,
            hints,
            file_fills,
            progress,
        })
    }

    pub fn new_space(&self, id: SpaceId) -> Arc<Space> {
        Space::new(id, Arc::new(Process { id, kernel: self.kernel.clone() }))
    }

    pub fn is_killed(&self) -> bool {
        sk_cache::Host::is_killed(&*self.host)
    }

    pub fn is_over(&self) -> bool {
        self.progress.get().is_over
    }
}
