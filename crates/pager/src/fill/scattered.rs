//! Fetches in one request the scattered pages that a thread's pointers lead to.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use sk_protocol::page::{PAGE_BYTES, PageVersion, SpaceId};
use sk_sys::process_memory::ProcessMemory;
use zerocopy::IntoBytes;

use super::claim::{Fill, claim};
use super::{Filler, conclude, install};
use crate::policy::pointers::{Lead, Trail, Words};
use crate::policy::replacement::Reason;
use crate::process::Process;
use crate::state::{JobState, Waiter};
use crate::table::{Entry, Page, addresses_of, region_pages, runs};

const MOST_THREADS: usize = 256;
/// A thread that has had this many unforeseen misses is worth a search.
const MISSES_BEFORE_A_SEARCH: u32 = 512;
const LONGEST_SEARCH: Duration = Duration::from_millis(250);
/// Searches that find nothing take at most one part in this many of one thread's time, and less as they go on.
const THRIFT: u32 = 4;
const MOST_THRIFT: u32 = 32;
const PAGES_PER_READ: u64 = 32;

/// One address space's trails. A thread's is taken out while its fault is served.
#[derive(Default)]
pub struct Trails {
    by_thread: HashMap<u32, Trail>,
    next_search: Option<Instant>,
    failed_searches: u32,
    /// Where the last search stopped.
    hand: Page,
}

struct Peeker<'a>(&'a ProcessMemory, &'a mut Vec<u64>);

impl Words for Peeker<'_> {
    fn at(&mut self, address: u64, count: u64) -> &[u64] {
        self.1.resize(self.1.len().max(count as usize), 0);
        let bytes = self.0.peek(address, self.1[..count as usize].as_mut_bytes());
        &self.1[..bytes / size_of::<u64>()]
    }
}

impl Filler<'_> {
    /// Serves a miss at `access` that no readahead has seen a pattern in.
    pub(super) fn fill_by_pointers(&mut self, fill: Fill, waiter: Waiter, access: u64) {
        let (process, thread) = (waiter.process.clone(), waiter.thread);
        let Some(inside) = process.inside() else { return self.fill(&process, fill, Some(waiter)) };
        let mut trail = process.trails.lock().by_thread.remove(&thread).unwrap_or_default();
        let mut others = Vec::new();
        if let Some((depth, leads)) = trail.follow(access, &mut Peeker(&inside.memory, &mut self.words)) {
            let mut state = self.job.lock_urgently();
            let left_out = claim_leads(&mut state, process.id, &leads, depth, &mut others);
            self.job.settle(state);
            trail.left_out(left_out);
        }
        let is_foreseen = !others.is_empty();
        if is_foreseen && fill.outgoing.is_empty() {
            others.push(fill);
            self.fill_together(&process, others, Some(waiter));
        } else {
            self.fill_together(&process, others, None);
            self.fill(&process, fill, Some(waiter));
        }
        // The thread has not been woken yet, so its pointers stay put.
        if !is_foreseen && trail.unforeseen >= MISSES_BEFORE_A_SEARCH {
            self.search(&process, &inside.memory, &mut trail);
        }
        let by_thread = &mut process.trails.lock().by_thread;
        if by_thread.len() >= MOST_THREADS {
            by_thread.clear();
        }
        by_thread.insert(thread, trail);
    }

    /// Fills single pages that only the memory nodes have. The last is the one that `waiter` waits for.
    fn fill_together(&mut self, process: &Arc<Process>, fills: Vec<Fill>, mut waiter: Option<Waiter>) {
        let Some(last) = fills.last() else { return };
        let began = Instant::now();
        let wanted: Vec<PageVersion> =
            fills.iter().map(|fill| fill.versions[0].expect("it is stored")).collect();
        let contents = &mut self.small[..wanted.len() * PAGE_BYTES];
        let loaded = self
            .reader
            .read(&self.job.pages, process.id, &wanted, contents)
            .map_err(|lost| self.job.kill(lost.into()));
        for (fill, contents) in fills.iter().zip(contents.chunks(PAGE_BYTES)) {
            let left_out = match loaded {
                Ok(()) => install::install(process, &fill.pages, contents, fill.protected),
                Err(()) => install::LeftOut { missing: fill.pages.clone(), present: Vec::new() },
            };
            let mut state = self.job.lock_urgently();
            state.statistics.fetched_pages += 1;
            let waiter = waiter.take_if(|_| fill.pages == last.pages);
            if let Some(waiter) = &waiter {
                state.statistics.misses += 1;
                state.statistics.record_delay(waiter.thread, began.elapsed());
                self.served =
                    left_out.missing.is_empty().then(|| (process.clone(), fill.operation.pages.clone()));
            }
            let (space, ledger) = state.space(process.id);
            space.table.update(&left_out.present, ledger, |entry| entry.without(Entry::UNWRITTEN));
            conclude(self.job, state, process, &fill.operation, &fill.pages, &left_out.missing, waiter);
        }
    }

    fn search(&mut self, process: &Process, memory: &ProcessMemory, trail: &mut Trail) {
        let began = Instant::now();
        let mut trails = process.trails.lock();
        if trails.next_search.is_some_and(|next| began < next) {
            return;
        }
        trails.next_search = Some(began + 2 * LONGEST_SEARCH);
        let mut hand = trails.hand;
        drop(trails);

        let (mut peeker, mut found) = (Peeker(memory, &mut self.words), false);
        let regions =
            self.job.lock_urgently().spaces.get(&process.id).map_or(0, |space| space.table.regions.len());
        for _ in 0..regions {
            let Some((next, resident)) = resident_runs(&self.job.lock_urgently(), process.id, hand) else {
                break;
            };
            let mut reads = resident.into_iter().flat_map(|run| {
                run.clone()
                    .step_by(PAGES_PER_READ as usize)
                    .map(move |start| start..run.end.min(start + PAGES_PER_READ))
            });
            found = reads.any(|pages| trail.search(addresses_of(&pages), &mut peeker));
            if found || began.elapsed() > LONGEST_SEARCH {
                break;
            }
            hand = next;
        }

        trail.unforeseen = 0;
        let mut trails = process.trails.lock();
        trails.failed_searches = if found { 0 } else { trails.failed_searches.saturating_add(1) };
        let thrift = if found { 1 } else { THRIFT.saturating_mul(trails.failed_searches).min(MOST_THRIFT) };
        (trails.hand, trails.next_search) = (hand, Some(began + began.elapsed() * thrift));
    }
}

/// The resident pages of the first region from `hand` on, and where the next search step starts.
fn resident_runs(state: &JobState, id: SpaceId, hand: Page) -> Option<(Page, Vec<Range<Page>>)> {
    let regions = &state.spaces.get(&id)?.table.regions;
    let (&index, region) =
        regions.range(hand / crate::table::REGION..).next().or(regions.first_key_value())?;
    let pages = region_pages(index);
    Some((pages.end, runs(pages.filter(|&page| region.entry(page).is_settled()))))
}

/// Claims the first `depth` leads that can be fetched, and returns the other such.
fn claim_leads(
    state: &mut JobState,
    id: SpaceId,
    leads: &[Lead],
    depth: usize,
    fills: &mut Vec<Fill>,
) -> Vec<Lead> {
    let mut left_out = Vec::new();
    let depth = depth.min((state.room() - state.geometry.batch as i64 / 2).max(0) as usize);
    for lead in leads {
        let page = lead.page();
        let space = &state.spaces[&id];
        let entry = space.table.entry(page);
        if !entry.has(Entry::STORED) || entry.has(Entry::CACHED) {
            continue;
        }
        let Some(number) = space.table.layout.at(page).map(|extent| extent.number(page)) else { continue };
        let numbers = number..sk_protocol::page::PageNumber(number.0 + 1);
        if !space.takes_background_work()
            || space.is_changing(&(page..page + 1))
            || state.outgoing.iter().any(|batch| batch.may_have(&numbers))
        {
            continue;
        }
        if fills.len() < depth {
            fills.push(claim(state, id, vec![page], true, |_| Reason::Miss));
        } else {
            left_out.push(*lead);
        }
    }
    left_out
}
