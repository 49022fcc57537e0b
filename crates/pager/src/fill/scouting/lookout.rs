//! Shows a scout the address space, and notes the absent pages that it touches.

use std::ops::Range;

use rustc_hash::FxHashSet;
use sk_scout::Program;

use crate::job::Job;
use crate::policy::readahead::Readahead;
use crate::policy::tally::Tally;
use crate::process::Process;
use crate::state::JobState;
use crate::table::{Entry, PAGE, Page, REGION, Tick, addresses_of};

/// No program has a page beyond this.
const LAST_PAGE: Page = (1 << 35) - 1;

pub struct Lookout<'a> {
    pub job: &'a Job,
    pub process: &'a Process,
    present: &'a mut FxHashSet<Page>,
    /// Extents that we page. A read there fails at once if the page is absent.
    paged: Vec<Range<Page>>,
    /// Not yet looked up, since that takes the job's lock.
    pub touched: Vec<Page>,
    seen: FxHashSet<Page>,
    /// Pages that have been evicted, in the order in which they will be wanted.
    pub found: Vec<Page>,
    /// Some of these are on their way out, and can be fetched by the end of the trip.
    pub busy: Vec<Page>,
    pub tally: Tally,
}

impl Program for Lookout<'_> {
    fn touch(&mut self, page: Page) {
        self.touched.push(page);
    }

    fn read(&mut self, address: u64, into: &mut [u8]) -> bool {
        let page = address / PAGE;
        if !self.is_safe(page) {
            return false;
        }
        self.tally.reads += 1;
        self.process.peek(address, into)
    }
}

impl<'a> Lookout<'a> {
    pub fn new(job: &'a Job, process: &'a Process, present: &'a mut FxHashSet<Page>) -> Self {
        let (paged, touched, seen, found, busy, tally) = Default::default();
        Self { job, process, present, paged, touched, seen, found, busy, tally }
    }

    /// Sorts what has been touched into what is here and what is to be fetched.
    pub fn look_up(&mut self, state: &mut JobState) {
        let (since, lately) = (state.stream_horizon(), state.geometry.grace());
        let (space, ledger) = state.space(self.process.id);
        for page in self.touched.drain(..) {
            let Some(region) = space.table.regions.get_mut(&(page / REGION)) else { continue };
            let entry = region.entry(page);
            if entry.is_settled() && !region.whole {
                let is_retraced = entry.age(ledger.now) < lately;
                *(if is_retraced { &mut self.tally.retraced } else { &mut self.tally.fresh }) += 1;
                // We seldom get to know that a cached page is in use.
                if !entry.is_awaited(ledger.now) {
                    region.stamp(page, ledger.now);
                }
            } else if entry.has(Entry::BUSY) {
                self.busy.push(page);
            } else if is_worth_fetching(entry, page, &space.readahead, since)
                && self.seen.insert(page)
                && !space.scouting.is_probe(page)
            {
                self.found.push(page);
                self.tally.add_find();
            }
        }
    }

    /// Reading a file's page that the process does not have would fetch it, and we would wait.
    fn is_safe(&mut self, page: Page) -> bool {
        if self.paged.iter().rev().any(|pages| pages.contains(&page)) || self.present.contains(&page) {
            return true;
        }
        let Some(inside) = self.process.inside().filter(|_| (1..LAST_PAGE).contains(&page)) else {
            return false;
        };
        if let Some(extent) = self.job.lock_urgently().space(self.process.id).0.table.layout.at(page) {
            self.paged.push(extent.pages.clone());
            return true;
        }
        self.tally.reads += 1;
        inside.pagemap.entries(addresses_of(&(page..page + 1))).is_ok_and(|entries| entries[0].is_held())
            && self.present.insert(page)
    }
}

/// Whether it has been evicted, and is not the frontier of a stream that has moved `since`: that has to be missed.
pub fn is_worth_fetching(entry: Entry, page: Page, readahead: &Readahead, since: Tick) -> bool {
    (entry.has(Entry::STORED) || entry.has_been_cached())
        && !entry.has(Entry::CACHED)
        && !readahead.expects_batch_at(page, since)
}
