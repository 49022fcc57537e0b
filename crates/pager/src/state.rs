//! Everything about one job that its lock protects.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use sk_protocol::page::SpaceId;

use crate::account::Usage;
use crate::buffers::BufferPool;
use crate::evict::{Outgoing, Sweep};
use crate::fill::{Hint, Staging};
use crate::policy::readahead::Readahead;
use crate::policy::scouting::Scouting;
use crate::policy::{Geometry, Headroom};
use crate::process::Process;
use crate::statistics::Statistics;
use crate::table::{Ledger, PAGE, Page, PageTable, REGION, Tick, overlap};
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

pub struct SpaceState {
    pub process: Arc<Process>,
    pub table: PageTable,
    pub operations: Vec<Operation>,
    pub staging: Staging,
    pub readahead: Readahead,
    pub scouting: Scouting,
    /// Scouts and relatives that may [`Process::peek`]. It may neither change nor close until they are done.
    pub readers: u32,
    /// What a system call is changing.
    pub change: Option<Vec<Range<Page>>>,
    pub fork: ForkState,
    pub pins: Vec<Range<Page>>,
    /// The length of all different `pins`.
    pub pinned_pages: u64,
    /// Faults that met an operation, a change or a fork.
    pub waiting: Vec<Waiter>,
    pub layout_published: bool,
    pub closing: bool,
    /// A page that the table calls cached, and how many times in a row it has faulted all the same.
    pub doubted: (Page, u32),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Operation {
    pub pages: Range<Page>,
    /// It sets or clears write protection, so no other such operation may overlap it.
    pub protects: bool,
}

impl Operation {
    pub fn is_whole_fill(&self) -> bool {
        !self.protects && self.pages.end - self.pages.start > REGION / 2
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ForkState {
    None,
    UnderWay,
    Born(SpaceId),
}

/// A thread that has to be woken so that it faults again.
#[derive(Clone)]
pub struct Waiter {
    pub process: Arc<Process>,
    pub page: Page,
    pub thread: u32,
    /// The instruction that faulted and the exact address, if we know them.
    pub site: Option<(u64, u64)>,
    pub since: Instant,
    /// A scout sets out once its page is in, so its stall does not end there.
    pub stays_asleep: bool,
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

impl SpaceState {
    pub fn new(process: Arc<Process>, table: PageTable) -> Self {
        Self {
            process,
            table,
            operations: Vec::new(),
            staging: Staging::new(),
            readahead: Readahead::default(),
            scouting: Scouting::default(),
            readers: 0,
            change: None,
            fork: ForkState::None,
            pins: Vec::new(),
            pinned_pages: 0,
            waiting: Vec::new(),
            layout_published: false,
            closing: false,
            doubted: (0, 0),
        }
    }

    pub fn is_changing(&self, pages: &Range<Page>) -> bool {
        self.change.iter().flatten().any(|changing| !overlap(changing, pages).is_empty())
    }

    pub fn operations_on(&self, pages: &Range<Page>) -> impl Iterator<Item = &Operation> {
        self.operations.iter().filter(|operation| !overlap(&operation.pages, pages).is_empty())
    }

    /// Whether the supervisor has pinned a word there for an access of its own or of the kernel's. Such a page
    /// must not wait for room, nor be write-protected.
    pub fn is_in_hand(&self, pages: &Range<Page>) -> bool {
        self.pins.iter().any(|pin| pin.end - pin.start <= 2 && !overlap(pin, pages).is_empty())
    }

    pub fn may_protect(&self, pages: &Range<Page>) -> bool {
        !self.is_changing(pages) && !self.operations_on(pages).any(|operation| operation.protects)
    }

    /// Whether work that no fault is waiting for may start here.
    pub fn takes_background_work(&self) -> bool {
        !self.closing && self.fork != ForkState::UnderWay && self.process.is_attached()
    }

    pub fn may_be_read(&self) -> bool {
        self.takes_background_work() && self.change.is_none()
    }

    pub fn begin(&mut self, pages: Range<Page>, protects: bool) -> Operation {
        self.operations.push(Operation { pages: pages.clone(), protects });
        Operation { pages, protects }
    }

    /// Returns the faults that may have been waiting for it.
    pub fn end(&mut self, operation: &Operation) -> Vec<Waiter> {
        let index = self.operations.iter().position(|other| other == operation).expect("it began");
        self.operations.swap_remove(index);
        self.waiting.extract_if(.., |waiter| operation.pages.contains(&waiter.page)).collect()
    }
}
