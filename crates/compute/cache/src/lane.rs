//! One CPU's way into the cache: it takes faults, has many fetches in flight, and says whom to wake.

use std::sync::Arc;
use std::time::Instant;

use sk_protocol::page::{PAGE_BYTES, PageNumber, PageVersion, SpaceId};
use slab::Slab;

use crate::cache::{Cache, Prefetch};
use crate::chunk::{CHUNK_PAGES, Chunk, ChunkBuffers};
use crate::early::EarlyRequests;
use crate::fill::Fill;
use crate::host::Fatal;
use crate::install;
use crate::miss::{Deferred, Fault, FaultKind, Plan, Planner};
use crate::policy::Reason;
use crate::prefetching::{self, NoRoom};
use crate::shard::Protection;
use crate::space::{Reading, Space, Waiter};
use crate::table::{Inheritance, Origin, PAGE, Page, REGION, SHARED_SPACE, STRIPE};
use crate::trace::Event;

/// Reads pages from the memory nodes, and never waits.
pub trait Fetcher {
    /// Has exactly these versions put side by side in `chunk`.
    fn submit(&mut self, wanted: Vec<PageVersion>, chunk: Chunk, is_prefetch: bool);

    /// A hint that the next [`submit`](Self::submit) will want these pages of one region. The nodes may not have them.
    fn ask_early(&mut self, _pages: &[PageVersion]) {}

    /// Names the memory node that a prefetch would ask for this page.
    fn source_of(&self, _number: PageNumber) -> Option<u16> {
        None
    }

    /// While this is set, requests may be kept back, to be sent together.
    fn set_corked(&mut self, _is_corked: bool) {}

    /// A chunk that is complete, or one that has failed, in which case the job has been killed.
    fn poll(&mut self, now: Instant) -> Option<Result<Chunk, Chunk>>;
}

/// Call [`fault`](Self::fault) and [`prefetch`](Self::prefetch) as work comes, and [`poll`](Self::poll) while fetches
/// are in flight. Then wake the threads in `ready`, and have `file_fills` read by a thread that may wait.
pub struct Lane<F> {
    cache: Arc<Cache>,
    pub fetcher: F,
    early: EarlyRequests,
    buffers: Arc<ChunkBuffers>,
    /// Each with the number of its chunks that have yet to come.
    fills: Slab<(Fill, usize)>,
    /// Fills in flight: those that a thread waits for, and the others.
    pub demands: usize,
    pub prefetches: usize,
    pub ready: Vec<Waiter>,
    pub file_fills: Vec<Fill>,
    /// These must not be left to a lane that serves processes. [`crate::shared`] says why.
    pub(crate) shared_prefetches: Vec<Prefetch>,
}

/// What a fault came to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Missed {
    /// A fill of so many pages, of which so many were stored.
    Fill { pages: usize, fetched: usize },
    /// Its thread is in `ready`, or will be woken.
    Other,
    /// The page was there.
    Stale,
    /// It is none of ours.
    Ignored,
}

impl<F: Fetcher> Lane<F> {
    pub fn new(cache: Arc<Cache>, fetcher: F) -> Self {
        let (fills, ready, file_fills, shared_prefetches) = Default::default();
        let buffers = ChunkBuffers::new(cache.settings.allocate);
        Self {
            cache,
            fetcher,
            early: EarlyRequests::default(),
            buffers,
            fills,
            demands: 0,
            prefetches: 0,
            ready,
            file_fills,
            shared_prefetches,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.demands + self.prefetches == 0
    }

    pub fn fault(&mut self, fault: Fault) -> Missed {
        if let Some(pages) = self.early.guess(&self.cache, &fault) {
            self.fetcher.ask_early(pages);
        }
        let missed = self.plan_and_start(fault);
        // Unless it has been judged by a fetch, the guess was wrong.
        self.early.learn(&[]);
        missed
    }

    fn plan_and_start(&mut self, fault: Fault) -> Missed {
        let (cache, waiter) = (&*self.cache, &fault.waiter);
        let mut deferred = Deferred::default();
        let plan = cache.threads.with(&*cache.host, waiter.thread, |thread| {
            cache.shards.with(waiter.page, |locked| {
                Planner { cache, locked, thread, fault: &fault, deferred: &mut deferred }.plan()
            })
        });
        if waiter.space.id == SHARED_SPACE {
            self.shared_prefetches
                .extend(deferred.ahead.drain(..).map(|it| Prefetch::Window(SHARED_SPACE, it)));
        }
        let column = std::mem::take(&mut deferred.column);
        follow_up(cache, waiter.space.id, deferred);
        let mut missed = Missed::Other;
        match plan {
            Plan::Fill(fill, relative) => {
                let site = fault.site.map(|(instruction, address)| (instruction, (address % PAGE) as u16));
                cache.host.record(waiter.space.id, &|| Event::Missed {
                    thread: waiter.thread,
                    page: waiter.page,
                    site,
                });
                missed = Missed::Fill { pages: fill.len(), fetched: fill.wanted.len() };
                self.start(fill, relative);
                self.prefetch_column(waiter.space.id, column);
                self.cache.settle();
            }
            Plan::Land(parked) => self.ready.extend(install::land(cache, &waiter.space, parked)),
            Plan::Unprotect(protection) => self.ready.extend(unprotect(cache, waiter, &protection)),
            Plan::Wait => {}
            Plan::WaitForRoom(pages) => {
                // Room for a copy comes from a census, and more headroom would only have pages evicted that fit.
                if fault.kind != FaultKind::Protected {
                    cache.budget.ran_out(pages.max(cache.budget.geometry().scattered_batch()));
                }
                cache.wait_for_room(fault.waiter);
            }
            Plan::Wake => {
                self.ready.push(fault.waiter);
                missed = Missed::Stale;
            }
            Plan::Ignore => missed = Missed::Ignored,
            Plan::GrowStack => {
                grow_stack(cache, &waiter.space, waiter.page);
                return self.plan_and_start(fault);
            }
            Plan::Refuse => install::refuse(&waiter.space, waiter.page),
            Plan::Vanished => cache.host.kill(Fatal::DroppedUnseen { address: waiter.page * PAGE }),
        }
        missed
    }

    /// Orders pages by the memory node that has them, and then by address.
    ///
    /// Cut into prefetches, they then take a request or two each, not one for each node.
    pub fn sort_by_source(&self, space: SpaceId, pages: &mut [Page]) {
        sort_by_region(pages, |firsts| {
            let numbers = self.cache.shards.with_space(space, |space| {
                Vec::from_iter(firsts.iter().map(|&page| Some(space.layout.at(page)?.number(page))))
            });
            let source = |index: usize| self.fetcher.source_of(numbers.as_ref()?[index]?);
            (0..firsts.len()).map(source).collect()
        })
    }

    /// Queues the absent pages of a column. The cached ones do not count as used, as that made a matrix product miss twice as often.
    fn prefetch_column(&self, space: SpaceId, column: Vec<Page>) {
        if column.is_empty() || space == SHARED_SPACE {
            return;
        }
        let mut absent = prefetching::absent(&self.cache, space, &column);
        self.sort_by_source(space, &mut absent);
        self.cache
            .prefetch(absent.chunks(Prefetch::MOST_SCATTERED).map(|it| Prefetch::Column(space, it.into())));
    }

    /// Starts the oldest prefetch that is still of use, and says whether there was one with room.
    pub fn prefetch(&mut self) -> bool {
        while let Some(prefetch) = self.cache.next_prefetch() {
            match self.try_prefetch(&prefetch) {
                Some(true) => return true,
                Some(false) => {}
                None => {
                    self.cache.defer_prefetch(prefetch);
                    return false;
                }
            }
        }
        false
    }

    /// Says whether any of it was left to do, unless there is no room.
    pub fn try_prefetch(&mut self, prefetch: &Prefetch) -> Option<bool> {
        let (cache, geometry) = (&*self.cache, self.cache.budget.geometry());
        let (claimed, wanted_room) = match prefetch {
            // Idle lanes try again and again, and must not keep the shard locked for that.
            Prefetch::Window(..) if cache.budget.room() <= geometry.batch as i64 => {
                (Err(NoRoom), 4 * geometry.batch)
            }
            Prefetch::Window(space, window) => {
                (prefetching::claim_window(cache, *space, window), 4 * geometry.batch)
            }
            Prefetch::Scattered(space, pages) => {
                (prefetching::claim_scattered(cache, *space, pages, Reason::Miss), 8 * pages.len() as u64)
            }
            Prefetch::Column(space, pages) => {
                (prefetching::claim_scattered(cache, *space, pages, Reason::Stride), 8 * pages.len() as u64)
            }
        };
        match claimed {
            Ok(fill) => {
                Some(fill.map(|fill| self.start(fill, None)).inspect(|()| self.cache.settle()).is_some())
            }
            Err(NoRoom) => {
                cache.budget.ran_out(wanted_room.saturating_sub(cache.budget.headroom()));
                None
            }
        }
    }

    /// Lands the prefetched region that has `page`, if it is waiting for its first fault.
    pub fn land(&mut self, space: &Space, page: Page) {
        let parked = self
            .cache
            .shards
            .with(page, |locked| locked.shard.parts.get_mut(&space.id)?.unpark(&(page..page + 1)));
        self.ready.extend(parked.into_iter().flat_map(|parked| install::land(&self.cache, space, parked)));
    }

    /// Takes in what has arrived, and says whether that completed a chunk.
    pub fn poll(&mut self, now: Instant) -> bool {
        let Some(fetched) = self.fetcher.poll(now) else { return false };
        let (Ok(chunk) | Err(chunk)) = &fetched;
        let ((fill, chunks_due), places) = (&mut self.fills[chunk.fill], chunk.places.clone());
        *chunks_due -= 1;
        match (*chunks_due, fetched.as_deref().ok()) {
            (0, contents) => {
                let (fill, _) = self.fills.remove(chunk.fill);
                *(if fill.is_prefetch { &mut self.prefetches } else { &mut self.demands }) -= 1;
                self.ready.extend(fill.deliver_last(&self.cache, places, contents));
            }
            (_, Some(contents)) => fill.deliver(&self.cache, places, contents),
            (_, None) => fill.give_up(places),
        }
        true
    }

    fn start(&mut self, mut fill: Fill, relative: Option<Reading>) {
        if fill.reads_file() {
            fill.file_buffer.get_or_insert_with(|| self.buffers.take());
            self.file_fills.push(fill);
        } else if fill.wanted.is_empty() {
            self.ready.extend(fill.deliver_last(&self.cache, 0..0, Some(&[])));
        } else if let Some(chunk) = relative.and_then(|relative| self.copy_from(&relative, &fill)) {
            self.ready.extend(fill.deliver_last(&self.cache, chunk.places.clone(), Some(&chunk)));
        } else {
            self.fetch(fill);
        }
    }

    fn fetch(&mut self, mut fill: Fill) {
        let (wanted, is_prefetch) = (std::mem::take(&mut fill.wanted), fill.is_prefetch);
        self.early.learn(&wanted);
        *(if is_prefetch { &mut self.prefetches } else { &mut self.demands }) += 1;
        let key = self.fills.insert((fill, wanted.len().div_ceil(CHUNK_PAGES)));
        self.fetcher.set_corked(true);
        for (first, wanted) in (0..).step_by(CHUNK_PAGES).zip(wanted.chunks(CHUNK_PAGES)) {
            self.fetcher.submit(
                wanted.into(),
                self.buffers.chunk(key, first..first + wanted.len()),
                is_prefetch,
            );
        }
        self.fetcher.set_corked(false);
    }

    /// The copy is checked like any fetched page, so it does not matter what the relative is doing to its own.
    fn copy_from(&self, relative: &Reading, fill: &Fill) -> Option<Chunk> {
        let mut chunk = self.buffers.chunk(0, 0..fill.wanted.len());
        let mut pages = fill.loaded_pages().zip(&fill.wanted).zip(chunk.chunks_mut(PAGE_BYTES));
        let is_copied = pages.all(|((page, version), into)| {
            relative.peek(page * PAGE, into) && version.matches(self.cache.settings.digest_key, into)
        });
        if is_copied {
            self.cache.shards.with(fill.first_page(), |locked| {
                locked.shard.traffic.misses -= 1;
                locked.shard.traffic.fetched_pages -= fill.wanted.len() as u64;
            });
        }
        is_copied.then_some(chunk)
    }
}

/// Orders pages by their regions' keys, and then by address. `keys_of` is given one page of each region.
fn sort_by_region<K: Ord>(pages: &mut [Page], keys_of: impl FnOnce(&[Page]) -> Vec<K>) {
    pages.sort_unstable();
    let regions = Vec::from_iter(pages.chunk_by(|a, b| a / REGION == b / REGION));
    let keys = keys_of(&Vec::from_iter(regions.iter().map(|pages| pages[0])));
    let mut regions = Vec::from_iter(keys.into_iter().zip(regions));
    regions.sort_unstable();
    let sorted = Vec::from_iter(regions.into_iter().flat_map(|(_, pages)| pages).copied());
    pages.copy_from_slice(&sorted);
}

/// Passes a stream on to the shard where it will miss next, and queues what it wants ahead of that.
fn follow_up(cache: &Cache, space: SpaceId, Deferred { ahead, stream, .. }: Deferred) {
    if let Some((stream, first)) = stream {
        let adopt = |&from: &Page| {
            cache.shards.with(from, |locked| {
                let part = locked.shard.parts.get_mut(&space)?;
                if part.prefetchers.is_empty() {
                    part.prefetchers = cache.settings.policies.by_address(cache.settings.seed ^ from);
                }
                part.prefetchers.iter_mut().find_map(|it| it.adopt(&part.table, stream, from))
            })
        };
        std::iter::successors(Some(first), adopt).take_while(|from| from.abs_diff(first) <= STRIPE).count();
    }
    if !ahead.is_empty() {
        cache.prefetch(ahead.into_iter().map(|window| Prefetch::Window(space, window)));
    }
}

fn unprotect(cache: &Cache, waiter: &Waiter, protection: &Protection) -> Vec<Waiter> {
    let (process, page) = (&waiter.space.process, waiter.page);
    let has_failed =
        process.unprotect(&protection.pages).or_else(|_| process.unprotect(&(page..page + 1))).is_err();
    let ready = cache.shards.with(page, |locked| {
        let part = locked.shard.part(waiter.space.id).0;
        let mut ready = part.end_protection(protection);
        if has_failed {
            install::hold_back(cache, &locked.spaces[&waiter.space.id], part, &mut ready);
        }
        ready
    });
    cache.host.progressed();
    cache.settle();
    ready
}

fn grow_stack(cache: &Cache, space: &Space, page: Page) {
    cache.shards.with_all(|all| {
        let space = all
            .spaces
            .get_mut(&space.id)
            .filter(|space| space.change.is_none() && space.layout.at(page).is_none());
        if let Some(space) = space {
            space.layout.add(page..page + 1, Origin::Zero, Inheritance::Copy);
            space.grown.push(page);
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stretch_that_is_sorted_by_source_takes_about_one_request_for_each_prefetch() {
        let source = |page: &Page| page / REGION % 3;
        let requests = |pages: &[Page]| -> usize {
            let nodes =
                |pages: &[Page]| std::collections::BTreeSet::from_iter(pages.iter().map(source)).len();
            pages.chunks(Prefetch::MOST_SCATTERED).map(nodes).sum()
        };
        let mut listed = Vec::from_iter((0..512).map(|index| index * 7919 % (100 * REGION)));
        let mut sorted = listed.clone();
        sort_by_region(&mut sorted, |firsts| firsts.iter().map(source).collect());
        assert_eq!([requests(&listed), requests(&sorted)], [24, 10]);
        listed.sort_unstable_by_key(|page| (source(page), *page));
        assert_eq!(sorted, listed);
    }
}
