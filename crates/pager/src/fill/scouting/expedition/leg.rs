//! Takes one leg of an expedition, and notes what it will use and when.

use std::time::{Duration, Instant};

use parking_lot::MutexGuard;
use rustc_hash::FxHashSet;
use sk_scout::{Pathfinder, Program};

use super::ExpeditionId;
use crate::fill::scouting::lookout::{Lookout, is_worth_fetching};
use crate::fill::scouting::pool::Permit;
use crate::fill::{Filler, SMALL_FILL, land_parked};
use crate::state::JobState;
use crate::table::{Entry, PAGE, Page, REGION, Tick};

/// For how long a leg may wait for pages that it has to read, before it goes on blindly.
const PATIENCE: Duration = Duration::from_millis(3);

/// Their reads contend for the address space's lock, so more would gain little.
const MOST_MEMBERS: u32 = 4;

/// A pathfinder that the node has allowed for.
pub struct Member {
    pathfinder: Box<Pathfinder>,
    _permit: Permit,
}

impl Member {
    pub fn new(pathfinder: Pathfinder, permit: Permit) -> Self {
        Self { pathfinder: Box::new(pathfinder), _permit: permit }
    }
}

/// A view of the process that fetches the pages that it cannot do without.
struct Supplied<'a, 'f> {
    lookout: Lookout<'a>,
    filler: &'a mut Filler<'f>,
    expedition: ExpeditionId,
    /// Set at the leg's first wait.
    deadline: Option<Instant>,
}

impl Filler<'_> {
    pub(super) fn take_leg(&mut self, mut state: MutexGuard<JobState>, index: usize) {
        let job = self.job;
        let expedition = &mut state.expeditions.all[index];
        let (id, space, leg) = (expedition.id, expedition.space, expedition.next_leg);
        // The one that is furthest behind, or its next leg would begin with a long skip.
        expedition.resting.sort_by_key(|member| std::cmp::Reverse(member.pathfinder.next_leg()));
        let mut member = expedition.resting.pop().expect("the caller saw one");
        expedition.next_leg += 1;
        let space = state.space(space).0;
        space.readers += 1;
        let process = space.process.clone();
        job.settle(state);

        let mut present = FxHashSet::default();
        let mut view = Supplied {
            lookout: Lookout::new(job, &process, &mut present),
            filler: self,
            expedition: id,
            deadline: None,
        };
        let steps = member.pathfinder.take_leg(&mut view, leg);
        let Lookout { mut touched, mut tally, .. } = view.lookout;
        tally.steps = steps.unwrap_or(0);
        // Order within a leg hardly matters, and this shortens the time under the lock.
        touched.sort_unstable();

        let mut state = job.lock_urgently();
        state.space(process.id).0.readers -= 1;
        tally.found = note_uses(&mut state, id, &touched);
        if let Some(expedition) = state.expeditions.get(id) {
            expedition.itinerary.leg_ended(&tally, steps.is_some());
            if tally.is_mostly_reads() && expedition.members < job.cpu_count.min(MOST_MEMBERS) {
                let recruit = |permit| Member::new((*member.pathfinder).clone(), permit);
                let recruit = job.node.scouts.permit().map(recruit);
                expedition.members += u32::from(recruit.is_some());
                expedition.resting.extend(recruit);
            }
            expedition.resting.push(member);
        }
        job.progress.notify_all();
        job.settle(state);
    }
}

/// Stamps pages with the time at which the thread will get to them. Lists those that are absent, and says how many.
fn note_uses(state: &mut JobState, id: ExpeditionId, touched: &[Page]) -> u32 {
    let (now, horizon) = (state.ledger.now, state.stream_horizon());
    // Every expedition's fetches advance the clock.
    let threads = state.expeditions.all.len() as u64;
    let Some(expedition) = state.expeditions.get(id) else { return 0 };
    let Some(space) = state.spaces.get_mut(&expedition.space) else { return 0 };
    let lead = threads * expedition.itinerary.len() + state.geometry.grace();
    let used = Tick(now.0 + lead.min(Entry::FARTHEST_USE));
    let mut found = 0;
    for pages in touched.chunk_by(|a, b| a / REGION == b / REGION) {
        let Some(region) = space.table.regions.get_mut(&(pages[0] / REGION)) else { continue };
        for &page in pages {
            let entry = region.entry(page);
            if entry.is_settled() {
                region.stamp(page, used);
            } else if entry.has(Entry::BUSY) || is_worth_fetching(entry, page, &space.readahead, horizon) {
                region.stamp(page, used);
                found += u32::from(expedition.itinerary.add(page));
            }
        }
    }
    found
}

impl Program for Supplied<'_, '_> {
    fn touch(&mut self, page: Page) {
        self.lookout.touch(page);
    }

    fn read(&mut self, address: u64, into: &mut [u8]) -> bool {
        self.read_fetching(address, into, 1)
    }

    fn read_array(&mut self, address: u64, into: &mut [u8]) -> bool {
        self.read_fetching(address, into, SMALL_FILL)
    }
}

impl Supplied<'_, '_> {
    fn read_fetching(&mut self, address: u64, into: &mut [u8], cluster: u64) -> bool {
        while !self.lookout.read(address, into) {
            let now = Instant::now();
            if now > *self.deadline.get_or_insert(now + PATIENCE) || !self.supply(address / PAGE, cluster) {
                return false;
            }
        }
        true
    }

    /// Takes one step towards having the page and its neighbours. Says whether there is hope of that.
    fn supply(&mut self, page: Page, cluster: u64) -> bool {
        let (job, process) = (self.lookout.job, self.lookout.process);
        let mut state = job.lock_urgently();
        let has_room = state.room() >= cluster as i64;
        let space = state.space(process.id).0;
        let entry = space.table.entry(page);
        let may_come = entry.has(Entry::CACHED) || has_room;
        if job.is_killed() || !may_come || !space.may_be_read() || !entry.has(Entry::STORED) {
            return false;
        }
        if !entry.has(Entry::CACHED) {
            if let Some(expedition) = state.expeditions.get(self.expedition).filter(|_| cluster == 1) {
                expedition.itinerary.strayed();
            }
            let first = page / cluster * cluster;
            self.filler.fetch_scattered(state, process.id, (first..first + cluster).collect());
        } else if !land_parked(job, &mut state, process, &(page..page + 1)) {
            drop(state);
            std::thread::yield_now();
        }
        true
    }
}
