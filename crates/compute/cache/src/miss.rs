//! Decides what a fault needs, under one shard's lock.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use sk_protocol::page::SpaceId;

use crate::buffers::Bytes;
use crate::cache::Cache;
use crate::chunk::CHUNK_PAGES;
use crate::fill::Fill;
use crate::policy::load::Admission;
use crate::policy::prefetch::{self, Advice, Miss};
use crate::policy::{Heuristic, Reason};
use crate::shard::{Parked, Protection};
use crate::shards::Locked;
use crate::space::{AddressSpace, ForkState, Reading, Waiter};
use crate::table::{Entry, Page, PageTable, REGION, aligned_around, overlap};
use crate::threads::Thread;

/// Stale reports of one fault come a few at a time. This many in a row mean that the page is really gone.
const MOST_STALE_FAULTS: u32 = 10_000;
/// A fill this small is no evidence of a pattern, so the page that faulted is scored as if missed alone.
const FEW_PAGES: usize = 16;
/// When room is short, a store to a shared page is taken to be the first of at most this many.
const MOST_UNSHARED: u64 = 16;
/// A store where none was expected outweighs this many pages that left unchanged.
const UNEXPECTED_STORE: i8 = -128;
/// Copying from a relative costs a system call a page, and one wrong page spoils them all.
const MOST_COPIED_PAGES: usize = 3;
const MOST_RELATIVES: usize = 8;

pub struct Fault {
    pub waiter: Waiter,
    pub kind: FaultKind,
    /// The instruction that faulted and the exact address, if we know them.
    pub site: Option<(u64, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    Missing,
    /// A store to a page that is there, but write-protected.
    Protected,
    /// We know only that the thread faulted there. It may have needed nothing of us.
    Unknown,
    /// The kernel asks for some shared pages of one region, this among them. An urgent request waits for no room.
    Asked {
        first: Page,
        last: Page,
        is_urgent: bool,
    },
}

#[expect(
    clippy::large_enum_variant,
    reason = "it is never stored, and a box would cost each miss an allocation"
)]
pub enum Plan {
    /// With a relative that probably has the same pages cached.
    Fill(Fill, Option<Reading>),
    Land(Parked),
    Unprotect(Protection),
    /// It has been noted, and will be woken.
    Wait,
    WaitForRoom(u64),
    /// The fault has been served already.
    Wake,
    /// The process is gone, or the fault is not ours.
    Ignore,
    /// It is outside the layout. Stacks grow with no system call.
    GrowStack,
    /// The job has been killed, and this may be its supervisor.
    Refuse,
    Vanished,
}

/// What the prefetchers want done once the shard is unlocked.
#[derive(Default)]
pub struct Deferred {
    pub ahead: Vec<Range<Page>>,
    pub column: Vec<Page>,
    pub stream: Option<(prefetch::Stream, Page)>,
}

/// Plans for one fault.
pub struct Planner<'a, 'l> {
    pub cache: &'a Cache,
    pub locked: &'a mut Locked<'l>,
    pub thread: &'a mut Thread,
    pub fault: &'a Fault,
    pub deferred: &'a mut Deferred,
}

impl Planner<'_, '_> {
    pub fn plan(mut self) -> Plan {
        let (id, page, cache) = (self.id(), self.fault.waiter.page, self.cache);
        let Some(space) = self.locked.spaces.get(&id).filter(|space| !space.is_closing) else {
            return Plan::Ignore;
        };
        let (here, is_mapped) = (page..page + 1, space.layout.at(page).is_some());
        let part = self.locked.shard.part(id).0;
        let entry = part.table.entry(page);
        let is_cached = entry.has(Entry::CACHED);
        let is_only_clean = entry.has(Entry::CLEAN) && !entry.has(Entry::SHARED);
        let is_protected = match self.fault.kind {
            // It may be old news, and protection is too dear to give up on a guess.
            FaultKind::Unknown if !is_mapped || (entry.is_settled() && is_only_clean) => {
                return Plan::Ignore;
            }
            FaultKind::Unknown => entry.has(Entry::SHARED) || (is_cached && part.is_being_protected(&here)),
            kind => kind == FaultKind::Protected,
        };
        let is_last_access = cache.host.is_killed() && space.is_pinned(page);
        if !is_protected && is_last_access {
            return Plan::Refuse;
        }
        if entry.has(Entry::BUSY) {
            return self.busy(space);
        }
        if space.is_changing(&here)
            || (!is_mapped && space.change.is_some())
            || space.fork == ForkState::Draining
        {
            return self.wait(Plan::Wait, false);
        }
        if is_protected != is_cached {
            let repeats = if part.doubted.0 == page { part.doubted.1 + 1 } else { 0 };
            part.doubted = if self.fault.kind == FaultKind::Missing { (page, repeats) } else { part.doubted };
            return if part.doubted.1 < MOST_STALE_FAULTS { Plan::Wake } else { Plan::Vanished };
        }
        if !is_mapped {
            return Plan::GrowStack;
        }
        part.doubted = (0, 0);
        if let FaultKind::Asked { is_urgent, .. } = self.fault.kind {
            if !is_urgent && cache.withholds_room() {
                return Plan::WaitForRoom(1);
            }
            // It is never held by load control, as it keeps its pages locked for all processes.
            return self.missing(space, is_urgent && !cache.has_room_for_batch(), Admission::AsUsual);
        }
        // The thread that forks takes no fault until its child is born, and eviction goes on from then.
        if space.is_forking() && cache.budget.room() < 1 && !space.is_in_hand(&here) && !is_last_access {
            return Plan::WaitForRoom(1);
        }
        // Neither can evict yet, and what they wait for is needed before they can.
        let is_urgent = space.is_forking() || !space.is_attached || space.is_in_hand(&here) || is_last_access;
        if !is_urgent && cache.withholds_room() {
            return Plan::WaitForRoom(1);
        }
        match if is_urgent { Admission::AsUsual } else { self.admit(space) } {
            Admission::Later => Plan::Wait,
            admission if is_protected => self.unprotect(space, is_urgent, admission),
            admission => self.missing(space, is_urgent, admission),
        }
    }

    fn id(&self) -> SpaceId {
        self.fault.waiter.space.id
    }

    fn wait(&mut self, plan: Plan, is_delayed: bool) -> Plan {
        let (id, waiter) = (self.id(), Waiter { is_delayed, ..self.fault.waiter.clone() });
        self.locked.shard.part(id).0.add_waiter(waiter);
        plan
    }

    fn admit(&mut self, space: &AddressSpace) -> Admission {
        let (cache, waiter) = (self.cache, &self.fault.waiter);
        let is_in_force = cache.is_in_force.load(Relaxed);
        let admission =
            if is_in_force { cache.active.lock(&*cache.host).admit(waiter) } else { Admission::AsUsual };
        if admission != Admission::Later {
            let (part, ledger) = self.locked.shard.part(waiter.space.id);
            let region = part.table.region_mut(waiter.page, ledger);
            let is_servers = cache.fork_server.is_first_use(space, region, waiter.page);
            let owner = &mut region.owner;
            self.thread.count(waiter.page, is_servers || (*owner != 0 && *owner != waiter.thread));
            *owner = if admission == Admission::OnePage { *owner } else { waiter.thread };
        }
        admission
    }

    /// The page is being filled or evicted.
    fn busy(&mut self, space: &AddressSpace) -> Plan {
        let (id, page) = (self.id(), self.fault.waiter.page);
        let part = self.locked.shard.part(id).0;
        let parked = part.unpark(&(page..page + 1));
        let is_whole_fill = part.table.region(page).is_some_and(|region| region.whole)
            && !part.is_being_protected(&(page..page + 1));
        if is_whole_fill && !part.is_awaited(&aligned_around(page, REGION)) {
            let miss = miss(self.cache, space, &part.table, self.fault);
            if let Some(advice) =
                part.prefetchers.iter_mut().find_map(|it| it.reached(&miss, parked.is_none()))
            {
                *self.deferred =
                    Deferred { ahead: advice.ahead, column: advice.column, stream: advice.stream };
            }
        }
        self.wait(parked.map_or(Plan::Wait, Plan::Land), false)
    }

    fn missing(&mut self, space: &AddressSpace, is_urgent: bool, admission: Admission) -> Plan {
        let (id, page, cache) = (self.id(), self.fault.waiter.page, self.cache);
        let (room, batch) = (cache.budget.room(), cache.budget.geometry().batch);
        let part = self.locked.shard.part(id).0;
        let in_bulk = admission == Admission::InBulk && part.table.entry(page).has(Entry::STORED);
        // A stream does better to wait for a whole batch of room than to creep on page by page.
        let wants_batch =
            || in_bulk || part.prefetchers.iter().any(|it| it.expects_batch_at(page, cache.stream_horizon()));
        if !is_urgent && room < batch as i64 && wants_batch() {
            return Plan::WaitForRoom(batch);
        }
        let Advice { mut pages, reason, ahead, column, stream } = match admission {
            _ if is_urgent => Advice::new(vec![page], Reason::Miss),
            Admission::OnePage => Advice::new(vec![page], Reason::Miss),
            _ => self.advise(space, in_bulk),
        };
        if let FaultKind::Asked { first, last, .. } = self.fault.kind
            && !space.is_changing(&(first..last + 1))
        {
            let table = &self.locked.shard.part(id).0.table;
            pages.extend((first..last + 1).filter(|&page| !table.entry(page).has(Entry::CACHED)));
            pages.sort_unstable();
            pages.dedup();
        }
        let advised = pages.len();
        let file_buffer = self.make_room(space, &mut pages);
        // Another fault has taken the room. One page of a region would keep all the others from coming as a huge page.
        if (advised as u64, pages.len()) == (REGION, 1) && cache.budget.room() < REGION as i64 {
            self.deferred.stream = stream.map(|(stream, _)| (stream, page));
            return Plan::WaitForRoom(REGION);
        }
        if pages.len() == 1 && !self.locked.take_room(1, 0) && !is_urgent {
            return Plan::WaitForRoom(1);
        }
        if pages.len() < advised {
            cache.budget.ran_out(advised as u64);
        }
        let beyond = |(stream, from): (prefetch::Stream, Page)| match (stream.upwards, pages.len() < advised)
        {
            (true, true) => (stream, pages[pages.len() - 1] + 1),
            (true, false) => (stream, from.max(pages[pages.len() - 1] + 1)),
            (false, true) => (stream, pages[0].saturating_sub(1)),
            (false, false) => (stream, from.min(pages[0].saturating_sub(1))),
        };
        *self.deferred = Deferred { ahead, column, stream: stream.map(beyond) };

        let mut fill = Fill::new(space, false);
        fill.missed = Some(page);
        let is_few = pages.len() <= FEW_PAGES;
        fill.claim(
            cache,
            self.locked,
            &pages,
            |other| if other == page && is_few { Reason::Miss } else { reason },
        );
        fill.file_buffer = file_buffer;
        let traffic = &mut self.locked.shard.traffic;
        traffic.faults += 1;
        traffic.misses += u64::from(!fill.wanted.is_empty());
        traffic.fetched_pages += fill.wanted.len() as u64;
        let (relative, is_delayed) = (self.relative_with(&fill), !fill.wanted.is_empty());
        self.wait(Plan::Fill(fill, relative), is_delayed)
    }

    fn advise(&mut self, space: &AddressSpace, in_bulk: bool) -> Advice {
        let (id, page, cache) = (self.id(), self.fault.waiter.page, self.cache);
        let (part, policies) = (self.locked.shard.part(id).0, &cache.settings.policies);
        if part.prefetchers.is_empty() {
            part.prefetchers = policies.by_address(cache.settings.seed ^ page);
        }
        if self.thread.prefetchers.is_empty() {
            self.thread.prefetchers = policies.by_thread();
        }
        let miss = miss(cache, space, &part.table, self.fault);
        let mut advice = prefetch::advise(&miss, &mut part.prefetchers, &mut self.thread.prefetchers);
        if in_bulk {
            let window = overlap(&aligned_around(page, miss.geometry.batch), &miss.mapping);
            advice.pages =
                part.table.select(&window, |entry| entry.has(Entry::STORED) && !entry.has(Entry::CACHED));
            self.move_in(space, &mut advice.pages);
        }
        let part = self.locked.shard.part(id).0;
        // The cache may be larger than the reservation, and no fault waits while guesses are dropped.
        if cache.budget.may_be_outgrown() {
            advice.pages.retain(|&other| other == page || part.table.entry(other).has(Entry::STORED));
        }
        if space.is_changing(&(advice.pages[0]..advice.pages[advice.pages.len() - 1] + 1)) {
            advice.pages = vec![page];
        }
        advice
    }

    /// For a runner that is about to get `pages` in bulk.
    fn move_in(&self, space: &AddressSpace, pages: &mut Vec<Page>) {
        let (page, now) = (self.fault.waiter.page, self.cache.budget.now());
        let mut active = self.cache.active.lock(&*self.cache.host);
        if let Some(predecessor) = active.succession.predecessor_of(self.id(), now)
            && self
                .locked
                .spaces
                .get(&predecessor.space)
                .is_some_and(|it| it.lineage.is_sibling_of(&space.lineage))
            && let Some(region) = self.locked.shard.parts[&predecessor.space].table.region(page)
        {
            predecessor.narrow(pages, page, region, now);
        }
        active.moved_in(pages.len() as u64);
    }

    /// Cuts `pages` down to what there is room and a buffer for. Takes that room, unless only one page is left.
    fn make_room(&mut self, space: &AddressSpace, pages: &mut Vec<Page>) -> Option<Bytes> {
        let (id, page) = (self.id(), self.fault.waiter.page);
        let (extent, part) = (space.layout.at(page).expect("it is mapped"), self.locked.shard.part(id).0);
        Fill::keep_compatible(pages, page, extent, part);
        let mut file_buffer = None;
        if pages.len() > CHUNK_PAGES && Fill::would_read_file(page, extent, part) {
            let count = pages.len() as u64;
            file_buffer = self.cache.fill_buffers.take(count, count);
            if file_buffer.is_none() {
                let first = pages.partition_point(|&other| other < page).min(pages.len() - CHUNK_PAGES);
                *pages = pages[first..][..CHUNK_PAGES].to_vec();
            }
        }
        if pages.len() > 1 && !self.locked.take_room(pages.len() as u64, 0) {
            (*pages, file_buffer) = (vec![page], None);
        }
        file_buffer.map(|buffer| Box::new(buffer) as Bytes)
    }

    /// Forked workers often read the same heap, and write to it only to put things back.
    fn relative_with(&self, fill: &Fill) -> Option<Reading> {
        let (parts, id) = (&self.locked.shard.parts, self.id());
        // Under load control the relatives are held, and their pages have left.
        if parts.len() == 1
            || self.cache.is_in_force.load(Relaxed)
            || !self.cache.settings.policies.has(Heuristic::SiblingCopies)
            || !(1..=MOST_COPIED_PAGES).contains(&fill.wanted.len())
        {
            return None;
        }
        let has_all = |table: &PageTable| {
            table.region(fill.first_page()).is_some_and(|region| {
                let mut pages = fill.loaded_pages().zip(&fill.wanted);
                pages.all(|(page, version)| {
                    region.entry(page).is_settled() && region.digest(page) == Some(version.digest)
                })
            })
        };
        // Those that were forked just before or after it are the likeliest.
        let (earlier, later) = (parts.range(..id).rev(), parts.range(id..).skip(1));
        let relatives = later.take(MOST_RELATIVES / 2).chain(earlier.take(MOST_RELATIVES / 2));
        relatives
            .filter(|(_, part)| has_all(&part.table))
            .find_map(|(id, _)| self.locked.spaces[id].begin_reading())
    }

    /// The page is shared and about to be copied, was expected to stay clean, or lies among an eviction's victims.
    fn unprotect(&mut self, space: &AddressSpace, is_urgent: bool, admission: Admission) -> Plan {
        let (id, page, cache) = (self.id(), self.fault.waiter.page, self.cache);
        let (geometry, here) = (cache.budget.geometry(), page..page + 1);
        let part = self.locked.shard.part(id).0;
        if part.protections_on(&here).any(|protection| !protection.is_for_busy_pages) {
            return self.wait(Plan::Wait, false);
        }
        let whole =
            overlap(&aligned_around(page, REGION), &space.layout.at(page).expect("it is mapped").pages);
        let is_shared = |page| part.table.entry(page).has(Entry::SHARED);
        let is_roomy = cache.budget.is_roomy();
        let mut pages = if is_roomy {
            whole
        } else if admission == Admission::InBulk {
            overlap(&aligned_around(page, geometry.batch), &whole)
        } else if is_shared(page) {
            let is_fresh_copy = |page: &Page| {
                let entry = part.table.entry(*page);
                entry.has(Entry::CACHED)
                    && !is_shared(*page)
                    && entry.age(cache.budget.now()) < geometry.grace()
            };
            // Stores that have come this far in a row are likely to go on as far again.
            let run =
                (page.saturating_sub(MOST_UNSHARED)..page).rev().take_while(is_fresh_copy).count() as u64;
            page..whole.end.min(page + run.max(1))
        } else {
            let start =
                (whole.start..page).rfind(|&page| is_shared(page)).map_or(whole.start, |shared| shared + 1);
            start..(page..whole.end).find(|&page| is_shared(page)).unwrap_or(whole.end)
        };
        if is_urgent || space.is_changing(&pages) || part.is_being_protected(&pages) {
            pages = here;
        }
        let protected = part.table.select(&pages, |entry| entry.has(Entry::PROTECTED));
        let shared = protected.iter().filter(|&&page| is_shared(page)).count() as u64;
        if shared > 0 && !self.locked.take_room(shared, 0) && !is_urgent {
            return Plan::WaitForRoom(shared);
        }
        // No census need check the one copy that the thread is about to make. Should it not, the page is only overcharged.
        let doubt = if pages.end - pages.start == 1 { 0 } else { Entry::INHERITED };
        // With little room, copies are charged beforehand even if faults are metered.
        cache.budget.copies.add(if is_roomy || doubt == 0 { 0 } else { shared });
        let (part, ledger) = self.locked.shard.part(id);
        let region = part.table.region_mut(page, ledger);
        if region.entry(page).has(Entry::CLEAN) {
            region.read_only_evidence = UNEXPECTED_STORE;
        }
        // The copies that follow are new pages of the cache, and must not look as old as what they copied.
        let now = cache.budget.advance(shared);
        part.table.update(&protected, ledger, |entry| match entry.has(Entry::SHARED) {
            true => entry.without(Entry::PROTECTED).with(doubt).stamped(now),
            false => entry.without(Entry::PROTECTED),
        });
        let protection = part.begin_protection(pages, false);
        if admission == Admission::InBulk {
            cache.active.lock(&*cache.host).moved_in(shared);
        }
        self.locked.shard.traffic.faults += 1;
        self.wait(Plan::Unprotect(protection), false)
    }
}

fn miss<'a>(cache: &Cache, space: &AddressSpace, table: &'a PageTable, fault: &Fault) -> Miss<'a> {
    let (budget, page) = (&cache.budget, fault.waiter.page);
    let (geometry, total) = (budget.geometry(), budget.total_pages());
    Miss {
        table,
        page,
        site: fault.site,
        mapping: space.layout.at(page).expect("the page is mapped").pages.clone(),
        now: budget.now(),
        geometry,
        refault_chance: cache.displacement.chance(),
        stream_life: cache.stream_life(),
        is_roomy: budget.room() > geometry.limit as i64 / 2
            && total > 8 * REGION
            && total < budget.reservation() / 4 * 3,
        fits: budget.fits(),
        is_in_crowd: cache.host.has_crowd(),
    }
}
