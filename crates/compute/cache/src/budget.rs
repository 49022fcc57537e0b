//! A job's limit, and what it is spent on. Shards and drivers share this, and none takes a lock for it.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use crate::copies::Copies;
use crate::table::{Counts, PAGE, REGION, Tick};

/// An agent's pages for its code, its results and scratch. Its requests take more, as they grow with the batch.
const AGENT_PAGES: u64 = 3;
/// The most that a request to an agent says about one page: a call, and its argument.
const REQUEST_BYTES_A_PAGE: u64 = 104;
/// Kept free for what cannot wait for room: urgent faults, and growth that we hear of afterwards.
const MARGIN_PAGES: u64 = 192;
/// Page tables and records take no room from the cache up to this, and what a dense job would need.
const FREE_TABLE_PAGES: u64 = 4096;
/// Fewer scattered victims at a time would not pay for a batch's TLB shootdowns and its messages to the memory nodes.
const SCATTERED_BATCH: u64 = 128;

/// Copies that the kernel makes with no fault show only in a measurement. Until then they are bounded by this.
const MOST_DISCOUNTED_CACHES: u64 = 8;

/// How a cache of a given size is divided up, in pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Geometry {
    /// The most that this node holds for the job.
    pub limit: u64,
    /// The most that one fill or one eviction moves.
    pub batch: u64,
}

impl Geometry {
    pub fn new(limit: u64) -> Self {
        Self { limit, batch: 1 << (limit / 48).clamp(16, REGION).ilog2() }
    }

    /// The most scattered pages that one eviction copies.
    pub fn scattered_batch(&self) -> u64 {
        self.batch.min(SCATTERED_BATCH).max(self.batch / 2)
    }

    /// The most that the buffers of fills may take, and likewise those of evictions. They take it only while they are in use,
    /// and a scan is no faster than the regions that it can have in flight.
    pub fn buffer_pages(&self) -> u64 {
        (self.limit / 16).clamp(2 * self.batch, 16 * self.batch)
    }

    /// What is always set aside for evictions' buffers. Waiting faults take room as fast as it is made, so they leave
    /// none for more buffers, and with only one a job writes back a single batch in each round trip.
    pub fn prepaid_pages(&self) -> u64 {
        (self.limit / 256 / self.batch * self.batch).clamp(2 * self.batch, self.buffer_pages())
    }

    /// A page that is wanted within this many fills of a guess makes the guess right.
    pub fn soon(&self) -> u64 {
        self.limit / 4
    }

    /// For this many fills a page does not age, so that the coldest lasts until the use that it was fetched for.
    pub fn grace(&self) -> u64 {
        self.limit / 32
    }

    /// The pageable room that a job keeps however much of its memory cannot be paged.
    fn floor(&self) -> u64 {
        (self.limit / 8).clamp(256, 4096) + self.most_headroom()
    }

    fn least_headroom(&self) -> u64 {
        (2 * self.scattered_batch()).max(self.limit / 128)
    }

    fn most_headroom(&self) -> u64 {
        (self.limit / 16).clamp(4 * self.batch, 32 * self.batch)
    }
}

/// Job memory that somebody else holds on this node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// What is on this node. It counts against the cache.
    pub local_bytes: u64,
    /// What exists anywhere, the local part included. It counts against the reservation.
    pub total_bytes: u64,
}

/// In pages.
#[derive(Clone, Copy, Debug, Default)]
pub struct Peaks {
    pub total: u64,
    pub cached: u64,
    pub unpaged: u64,
}

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn get(&self) -> u64 {
        self.0.load(SeqCst)
    }

    pub fn set(&self, value: u64) {
        self.0.store(value, SeqCst);
    }

    /// Replaces one part of the sum.
    pub fn replace(&self, old: u64, new: u64) {
        if old != new {
            self.0.fetch_add(new.wrapping_sub(old), SeqCst);
        }
    }

    pub fn update(&self, change: impl Fn(u64) -> u64) {
        let _ = self.0.fetch_update(SeqCst, SeqCst, |old| Some(change(old)).filter(|&new| new != old));
    }
}

/// What every miss changes, on one cache line.
#[derive(Default)]
#[repr(align(128))]
struct Sums {
    /// Cached pages, buffers, and room that is being taken.
    used: Counter,
    clock: AtomicU64,
    cached: Counter,
    total: Counter,
    duplicates: Counter,
    stored: Counter,
    fresh: Counter,
    inherited: Counter,
    shared: Counter,
    tables: Counter,
}

/// All in pages, unless they say otherwise.
#[derive(Default)]
pub struct Budget {
    sums: Sums,
    pub(crate) copies: Copies,
    limit: Counter,
    reservation: Counter,
    /// How much more than the least is kept free. A scan needs plenty, but random misses pay for every page of it.
    extra_headroom: Counter,
    others_local_bytes: Counter,
    others_total_bytes: Counter,
    /// Room that is being made for others, before they take it.
    promised: Counter,
    /// Those of processes.
    pub(crate) spaces: Counter,
    pub(crate) pinned: Counter,
    /// Cached pages that the last sweep found it could not evict.
    pub(crate) immovable: Counter,
    /// Pages whose eviction has begun.
    pub(crate) leaving: Counter,
    buffers: Counter,
    peak_total: Counter,
    peak_cached: Counter,
    peak_unpaged: Counter,
}

impl Budget {
    pub(crate) fn new(limit: u64, reservation: u64) -> Self {
        Self { limit: Counter(limit.into()), reservation: Counter(reservation.into()), ..Self::default() }
    }

    pub fn geometry(&self) -> Geometry {
        Geometry::new(self.limit.get())
    }

    pub fn reservation(&self) -> u64 {
        self.reservation.get()
    }

    pub fn now(&self) -> Tick {
        Tick(self.sums.clock.load(Relaxed))
    }

    pub fn counts(&self) -> Counts {
        let Sums { cached, total, duplicates, stored, fresh, inherited, shared, tables, .. } = &self.sums;
        let [cached, total, duplicates, stored, fresh, inherited, shared, tables] =
            [cached, total, duplicates, stored, fresh, inherited, shared, tables].map(Counter::get);
        Counts { cached, total, duplicates, stored, fresh, inherited, shared, tables }
    }

    /// How many more pages fit in the cache. It is negative while there are too many.
    pub fn room(&self) -> i64 {
        (self.pageable() + self.discount()) as i64 - self.sums.used.get() as i64
    }

    /// Whether whole regions may be charged on the chance that they will be copied.
    pub fn is_roomy(&self) -> bool {
        self.spare_room() > (self.geometry().limit / 32 + REGION) as i64
    }

    /// From now on the driver passes on every fault, but for the last `uncharged`.
    pub fn start_metering(&self, uncharged: u64) {
        self.copies.start(self.doubtful(), uncharged);
    }

    pub fn charge_faults(&self, faults: u64) {
        self.copies.add(faults);
    }

    /// It can once everything is charged in full.
    pub fn try_to_stop_metering(&self) -> bool {
        self.copies.try_to_stop(|| self.doubtful())
    }

    /// Takes a measurement of the job's anonymous pages. It shows copies that the kernel has made with no fault.
    pub fn correct(&self, resident: u64) {
        let sure = self.sums.cached.get().saturating_sub(self.doubtful());
        self.copies.raise_to(resident.saturating_sub(sure + self.unpaged()));
    }

    /// How many pages are charged, and surely do not exist.
    pub fn discount(&self) -> u64 {
        self.copies.discount(|| self.doubtful()).min(MOST_DISCOUNTED_CACHES * self.limit.get())
    }

    /// Whether a child that has all of the cache's pages could be charged next to nothing for them.
    pub(crate) fn can_discount_a_fork(&self) -> bool {
        let limit = self.limit.get();
        self.copies.are_counted()
            && self.is_roomy()
            && self.discount() + limit <= MOST_DISCOUNTED_CACHES * limit
    }

    /// What is charged for pages that may share their frames.
    pub(crate) fn doubtful(&self) -> u64 {
        self.sums.inherited.get() + self.sums.shared.get()
    }

    /// The room that eviction keeps, so that faults seldom wait for it.
    pub fn headroom(&self) -> u64 {
        let geometry = self.geometry();
        (geometry.least_headroom() + self.extra_headroom.get()).min(geometry.most_headroom())
    }

    /// The room beyond the headroom.
    pub fn spare_room(&self) -> i64 {
        self.room() - self.headroom() as i64
    }

    /// How many frames the job's pages can have before any is evicted.
    pub(crate) fn capacity(&self) -> u64 {
        self.counts().cached.saturating_sub(self.discount()).saturating_add_signed(self.spare_room())
    }

    /// How many more pages should start to leave.
    pub fn shortfall(&self) -> u64 {
        (-self.spare_room() - self.leaving.get() as i64).max(0) as u64
    }

    /// What this node holds for the job, or more if forked processes share pages that we have not checked.
    pub fn local_pages(&self) -> u64 {
        self.charged_pages().saturating_sub(self.discount())
    }

    /// An upper bound on the job's memory.
    pub fn total_pages(&self) -> u64 {
        // A page that is stored is in the total only once as it is.
        let discount = self.discount().saturating_sub(self.sums.stored.get());
        self.charged_total().saturating_sub(discount)
    }

    /// The cache that would hold the whole job. Forked processes each fetch their own copy of a stored page.
    pub fn pages_to_fit(&self) -> u64 {
        self.total_pages() + self.sums.duplicates.get()
    }

    /// The same, with the headroom that eviction keeps.
    pub fn limit_to_fit(&self) -> u64 {
        self.pages_to_fit() + self.pages_to_fit() / 16
    }

    /// Whether the whole job could be cached with nothing evicted.
    pub(crate) fn fits(&self) -> bool {
        let absent =
            (self.sums.total.get() + self.sums.duplicates.get()).saturating_sub(self.sums.cached.get());
        (absent as i64) < self.spare_room()
    }

    pub fn may_be_outgrown(&self) -> bool {
        self.total_pages() > self.reservation.get()
    }

    /// By more than guesses explain, though evictions may yet show that its pages hold only zeros.
    pub(crate) fn may_be_far_outgrown(&self) -> bool {
        let margin = (self.reservation.get() / 16).max(4 * REGION);
        self.total_pages().saturating_sub(self.sums.inherited.get() + margin) > self.reservation.get()
    }

    /// No eviction could bring the job within its reservation.
    pub fn is_outgrown_by_others(&self) -> bool {
        self.others_total_bytes.get() / PAGE > self.reservation.get()
    }

    pub fn peaks(&self) -> Peaks {
        Peaks {
            total: self.peak_total.get(),
            cached: self.peak_cached.get(),
            unpaged: self.peak_unpaged.get(),
        }
    }

    pub fn set_limit(&self, pages: u64) {
        self.limit.set(pages);
    }

    pub fn raise_reservation(&self, pages: u64) {
        self.reservation.update(|old| old.max(pages));
    }

    /// Has room made for somebody who has yet to take it.
    pub fn replace_promise(&self, old: u64, new: u64) {
        self.promised.replace(old, new);
    }

    pub fn replace_usage(&self, old: Usage, new: Usage) {
        self.others_local_bytes.replace(old.local_bytes, new.local_bytes);
        self.others_total_bytes.replace(old.total_bytes, new.total_bytes);
        self.record_peaks();
    }

    /// `overcharged` cached pages are really shared. `is_counted` says that no stored page is counted twice.
    pub fn record_peaks_without(&self, overcharged: u64, is_counted: bool) {
        let cached = self.sums.cached.get();
        // Relatives each cache their own copy of a stored page, so the cache can hold more than the total.
        let total = if is_counted { self.charged_total() } else { cached.min(self.charged_total()) };
        let raise = |peak: &Counter, pages: u64| peak.update(|old| old.max(pages));
        raise(&self.peak_cached, self.charged_pages().saturating_sub(overcharged));
        raise(&self.peak_total, total.saturating_sub(overcharged).min(self.reservation.get()));
        raise(&self.peak_unpaged, self.unevictable());
    }

    /// How many pages would stay on the node for now, however small the limit.
    pub fn unevictable(&self) -> u64 {
        self.unpaged() + self.immovable.get().max(self.pinned.get().min(self.sums.cached.get()))
    }

    /// How many pages may not be evicted once they have been touched. Nearly all of them are those that the job has locked.
    pub fn pinned(&self) -> u64 {
        self.pinned.get()
    }

    pub(crate) fn record_peaks(&self) {
        let is_counted = self.spaces.get() <= 1 || self.sums.stored.get() == 0;
        self.record_peaks_without(self.sums.inherited.get(), is_counted);
    }

    /// Whether pages may be filled that the job has not touched, and may never.
    pub(crate) fn may_grow_on_a_guess(&self) -> bool {
        self.total_pages() + 8 * REGION < self.reservation.get()
    }

    /// Counts fills, and returns the time after them.
    pub(crate) fn advance(&self, pages: u64) -> Tick {
        Tick(self.sums.clock.fetch_add(pages, Relaxed) + pages)
    }

    /// Takes room for `pages`, if that leaves `spare` more.
    pub(crate) fn reserve(&self, pages: u64, spare: u64) -> bool {
        let (used, pageable) = (&self.sums.used.0, self.pageable() + self.discount());
        used.fetch_update(SeqCst, SeqCst, |used| (used + pages + spare <= pageable).then_some(used + pages))
            .is_ok()
    }

    /// Takes a change in the shards' counts, and gives back the room that was `reserved` for it.
    pub(crate) fn publish(&self, old: Counts, new: Counts, reserved: u64) {
        let sums = &self.sums;
        // A peak leaves inherited pages out, so they are counted first and uncounted last.
        sums.inherited.replace(old.inherited, new.inherited.max(old.inherited));
        sums.cached.replace(old.cached, new.cached);
        sums.total.replace(old.total, new.total);
        sums.inherited.replace(new.inherited.max(old.inherited), new.inherited);
        sums.shared.replace(old.shared, new.shared);
        sums.duplicates.replace(old.duplicates, new.duplicates);
        sums.stored.replace(old.stored, new.stored);
        sums.fresh.replace(old.fresh, new.fresh);
        sums.tables.replace(old.tables, new.tables);
        sums.used.replace(old.cached + reserved, new.cached);
        if new.cached > old.cached || new.total > old.total {
            self.record_peaks();
        }
    }

    /// Takes a change in the buffers that exist, and in the room that they are charged.
    pub(crate) fn replace_buffers(&self, existing: (u64, u64), charged: (u64, u64)) {
        self.buffers.replace(existing.0, existing.1);
        self.sums.used.replace(charged.0, charged.1);
    }

    /// A fault or a prefetch found no room for this many pages.
    pub(crate) fn ran_out(&self, pages: u64) {
        let most = self.geometry().most_headroom();
        self.extra_headroom.update(|extra| (extra + pages).min(most));
    }

    /// Gives a little of the headroom back to the job, for each page that has left.
    pub(crate) fn evicted(&self, pages: u64) {
        self.extra_headroom.update(|extra| extra.saturating_sub(pages.div_ceil(16)));
    }

    fn charged_pages(&self) -> u64 {
        self.sums.cached.get() + self.unpaged() + self.buffers.get()
    }

    fn charged_total(&self) -> u64 {
        self.sums.total.get() + self.others_total_bytes.get().div_ceil(PAGE)
    }

    fn pageable(&self) -> u64 {
        let geometry = self.geometry();
        let limit = geometry.limit.min(self.left_by_tables());
        let left = limit.saturating_sub(self.unpaged() + self.promised.get() + MARGIN_PAGES);
        left.max(self.immovable.get() + geometry.floor())
    }

    /// The node holds a job to its reservation, with only a little more for page tables and our records of pages.
    /// So however large the cache is, neither guesses nor relatives' copies of stored pages may fill more of it.
    fn left_by_tables(&self) -> u64 {
        match self.sums.tables.get().saturating_sub(FREE_TABLE_PAGES + self.reservation.get() / 128) {
            0 => self.reservation.get().saturating_add(FREE_TABLE_PAGES + self.headroom()),
            excess => self.reservation.get().saturating_sub(excess),
        }
    }

    fn unpaged(&self) -> u64 {
        let agent = AGENT_PAGES + (self.geometry().batch * REQUEST_BYTES_A_PAGE).div_ceil(PAGE);
        self.others_local_bytes.get().div_ceil(PAGE) + agent * self.spaces.get()
    }
}
