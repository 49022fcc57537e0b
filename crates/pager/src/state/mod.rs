//! Everything about one job that its lock protects.

mod space;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use sk_protocol::page::SpaceId;
pub use space::{ForkState, Operation, SpaceState, Waiter};

use crate::account::Usage;
use crate::buffers::BufferPool;
use crate::evict::{Outgoing, Sweep};
use crate::fill::Hint;
use crate::fill::expedition::Expeditions;
use crate::policy::{Geometry, Headroom};
use crate::statistics::Statistics;
use crate::table::{Ledger, PAGE, REGION, Tick};
use crate::turns::Roster;

/// An agent's pages for its code, its results and scratch. Its requests take more, as they grow with the batch.
const AGENT_PAGES: u64 = 3;
/// The most that a request says about one page: a call, and its argument.
const REQUEST_BYTES_A_PAGE: u64 = 104;
/// Kept free for what cannot wait for room: urgent faults, and growth that we hear of afterwards.
const MARGIN_PAGES: u64 = 192;

/// Aligned so that those who spin on the lock do not take a cache line from its holder.
#[repr(align(128))]
pub struct JobState {
    pub geometry: Geometry,
    pub headroom: Headroom,
    /// The reservation, in pages.
    pub reserved: u64,
    pub ledger: Ledger,
    pub spaces: BTreeMap<SpaceId, SpaceState>,
    /// The sum of all accounts.
    pub others: Usage,
    /// The part of what others hold here that they could evict.
    pub paged_by_others_bytes: u64,
    /// Room that is being made for others, before they take it.
    pub promised: u64,
    pub fill_buffers: BufferPool,
    pub eviction_buffers: BufferPool,
    /// Evicted pages that two memory nodes do not hold yet.
    pub outgoing: Vec<Arc<Outgoing>>,
    pub sweep: Sweep,
    pub roster: Roster,
    pub expeditions: Expeditions,
    /// Regions worth prefetching, oldest first.
    pub hints: VecDeque<Hint>,
    /// Pages whose eviction has begun.
    pub leaving: u64,
    /// Cached pages that the last sweep found it could not evict.
    pub immovable: u64,
    pub waiting_for_room: Vec<Waiter>,
    /// The total at the last recount.
    pub recounted: u64,
    /// When to look again at how much memory several processes really have.
    pub next_sample: Instant,
    /// The same for when one of them ends, as that is often the peak.
    pub next_parting_sample: Instant,
    pub may_have_pinned_pages: bool,
    /// A worker has been woken, and has not looked for work yet.
    pub worker_is_called: bool,
    pub closed: bool,
    pub statistics: Statistics,
}

impl JobState {
    pub fn new(geometry: Geometry, reserved: u64) -> Self {
        Self {
            geometry,
            headroom: Headroom::default(),
            reserved,
            ledger: Ledger::default(),
            spaces: BTreeMap::new(),
            others: Usage::default(),
            paged_by_others_bytes: 0,
            promised: 0,
            fill_buffers: BufferPool::default(),
            eviction_buffers: BufferPool::default(),
            outgoing: Vec::new(),
            sweep: Sweep::default(),
            roster: Roster::default(),
            expeditions: Expeditions::default(),
            hints: VecDeque::new(),
            leaving: 0,
            immovable: 0,
            waiting_for_room: Vec::new(),
            recounted: 0,
            next_sample: Instant::now(),
            next_parting_sample: Instant::now(),
            may_have_pinned_pages: false,
            worker_is_called: false,
            closed: false,
            statistics: Statistics::default(),
        }
    }

    /// The space of an operation in progress, which keeps it from closing.
    pub fn space(&mut self, id: SpaceId) -> (&mut SpaceState, &mut Ledger) {
        (self.spaces.get_mut(&id).expect("a space outlives its operations"), &mut self.ledger)
    }

    fn unpaged(&self) -> u64 {
        let agent = AGENT_PAGES + (self.geometry.batch * REQUEST_BYTES_A_PAGE).div_ceil(PAGE);
        self.others.local_bytes.div_ceil(PAGE) + agent * self.spaces.len() as u64
    }

    /// How many more pages fit in the cache. It is negative while there are too many.
    pub fn room(&self) -> i64 {
        let pageable = self.geometry.limit.saturating_sub(self.unpaged() + self.promised + MARGIN_PAGES);
        let buffers = (self.fill_buffers.paid_for() + self.eviction_buffers.paid_for()) * self.geometry.batch;
        pageable.max(self.immovable + self.geometry.floor()) as i64 - (self.ledger.cached() + buffers) as i64
    }

    /// The room beyond the headroom.
    pub fn spare_room(&self) -> i64 {
        self.room() - self.headroom.pages(&self.geometry) as i64
    }

    /// A stream that has not moved since then is as good as over.
    pub fn stream_horizon(&self) -> Tick {
        Tick(self.ledger.now.0.saturating_sub(self.geometry.soon()))
    }

    pub fn needs_room(&self) -> bool {
        self.spare_room() + (self.leaving as i64) < 0
    }

    pub fn ran_out_of_room(&mut self) {
        self.headroom.ran_out(self.ledger.now, &self.geometry);
    }

    /// Gives back to the job what its paging no longer needs.
    pub fn trim_slack(&mut self) {
        self.headroom.decay(self.ledger.now, &self.geometry);
        let then = Tick(self.ledger.now.0.saturating_sub(16 * self.geometry.batch));
        self.fill_buffers.free_one_idle_since(then);
        self.eviction_buffers.free_one_idle_since(then);
    }

    pub fn free_idle_buffers(&mut self) {
        self.fill_buffers.free_idle();
        self.eviction_buffers.free_idle();
    }

    pub fn has_eviction_buffer(&self) -> bool {
        self.eviction_buffers.available(&self.geometry, self.room()) > 0
    }

    /// Whether a fill of a whole batch could have a buffer.
    pub fn has_fill_buffer(&self) -> bool {
        self.fill_buffers.available(&self.geometry, self.room() - self.geometry.batch as i64) > 0
    }

    /// Whether a prefetch would still leave a buffer and some room for faults.
    pub fn may_prefetch(&self) -> bool {
        let room = self.room() - 2 * self.geometry.batch as i64;
        room >= 0 && self.fill_buffers.available(&self.geometry, room) > 1
    }

    /// What this node holds for the job, or more if forked processes share pages that we have not checked.
    pub fn local_pages(&self) -> u64 {
        let buffers = (self.fill_buffers.count() + self.eviction_buffers.count()) * self.geometry.batch;
        self.ledger.cached() + self.unpaged() + buffers
    }

    /// Whether pages may be filled that the job has not touched, and may never.
    pub fn may_grow_on_a_guess(&self) -> bool {
        self.total_pages() + 8 * REGION < self.reserved
    }

    /// An upper bound on the job's memory.
    pub fn total_pages(&self) -> u64 {
        self.ledger.total() + self.others.total_bytes.div_ceil(PAGE)
    }

    /// The cache that would hold the whole job. Forked processes each fetch their own copy of a stored page.
    pub fn pages_to_fit(&self) -> u64 {
        self.ledger.unshared_total() + self.others.total_bytes.div_ceil(PAGE)
    }

    pub fn record_peaks(&mut self) {
        self.record_peaks_without(self.ledger.inherited, self.spaces.len() <= 1 || self.ledger.stored() == 0);
    }

    /// `overcharged` cached pages are really shared. `is_counted` says that no stored page is counted twice.
    pub fn record_peaks_without(&mut self, overcharged: u64, is_counted: bool) {
        let local = self.local_pages().saturating_sub(overcharged);
        let total = if is_counted { self.total_pages() } else { self.ledger.cached() };
        let total = total.saturating_sub(overcharged).min(self.reserved);
        let pinned =
            self.spaces.values().map(|space| space.pinned_pages).sum::<u64>().min(self.ledger.cached());
        let unpaged = self.unpaged() + self.immovable.max(pinned) - self.paged_by_others_bytes / PAGE;
        let peaks = &mut self.statistics;
        peaks.peak_cached_pages = peaks.peak_cached_pages.max(local);
        peaks.peak_total_pages = peaks.peak_total_pages.max(total);
        peaks.peak_unpaged_pages = peaks.peak_unpaged_pages.max(unpaged);
    }
}
