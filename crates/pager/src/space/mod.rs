//! The supervisor's handle to one address space.

mod change;
mod fork;

use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::Instant;

pub use change::Change;
pub use fork::{Fork, add_child};
use parking_lot::MutexGuard;
use sk_protocol::page::SpaceId;

use crate::job::Job;
use crate::process::Process;
use crate::state::{JobState, SpaceState};
use crate::table::{ALL_PAGES, Page, addresses_of, pages_of};
use crate::{fill, sharing};

/// Dropping the last clone closes the space.
#[derive(Clone)]
pub struct Space(Arc<Handle>);

struct Handle {
    job: Arc<Job>,
    process: Arc<Process>,
}

/// Keeps a range's cached pages from being evicted.
pub struct Pin {
    space: Space,
    pages: Range<Page>,
}

impl Space {
    pub(crate) fn new(job: Arc<Job>, process: Arc<Process>) -> Self {
        Self(Arc::new(Handle { job, process }))
    }

    pub fn id(&self) -> SpaceId {
        self.0.process.id
    }

    pub fn userfaultfd(&self) -> BorrowedFd<'_> {
        self.0.process.uffd.as_fd()
    }

    /// Whether any of its pages has a version on the memory nodes, or on its way there.
    pub fn has_stored_pages(&self) -> bool {
        let state = self.0.job.state.lock();
        let tables = state.spaces.get(&self.id()).map(|space| &space.table);
        tables.is_some_and(|table| table.regions.values().any(|region| region.stored() > 0))
    }

    /// The parts of `range` that it pages. They include what stacks have grown into, which takes no call.
    pub fn paged_within(&self, range: &Range<u64>) -> Vec<Range<u64>> {
        let state = self.0.job.state.lock();
        let extents = state.spaces.get(&self.id()).map(|space| space.table.layout.within(&pages_of(range)));
        extents.iter().flatten().map(|extent| addresses_of(&extent.pages)).collect()
    }

    /// Stops evictions from `range`. It fetches nothing: touch the pages afterwards to bring them in.
    pub fn pin(&self, range: Range<u64>) -> Pin {
        let pages = pages_of(&range);
        let mut state = self.0.job.state.lock();
        if let Some(space) = state.spaces.get_mut(&self.id()) {
            if !space.pins.contains(&pages) {
                space.pinned_pages += pages.end - pages.start;
            }
            space.pins.push(pages.clone());
        }
        self.0
            .wait_while(&mut state, |space| space.operations_on(&pages).any(|operation| operation.protects));
        Pin { space: self.clone(), pages }
    }

    /// Forgets the space, here and on the memory nodes. No thread may run in it any more.
    pub fn close(&self) {
        self.0.close();
    }
}

impl Handle {
    fn wait_while(&self, state: &mut MutexGuard<JobState>, condition: impl Fn(&SpaceState) -> bool) {
        self.job
            .progress
            .wait_while(state, |state| state.spaces.get(&self.process.id).is_some_and(&condition));
    }

    /// Waits until no operation overlaps `pages`. The caller has stopped new ones from starting there.
    fn wait_for_quiet(&self, state: &mut MutexGuard<JobState>, pages: &Range<Page>) {
        while state
            .spaces
            .get(&self.process.id)
            .is_some_and(|space| space.operations_on(pages).next().is_some())
        {
            if !fill::land_parked(&self.job, state, &self.process, pages) {
                self.job.progress.wait(state);
            }
        }
    }

    fn close(&self) {
        let mut state = self.job.state.lock();
        let Some(space) = state.spaces.get_mut(&self.process.id) else { return };
        space.closing = true;
        self.wait_while(&mut state, |space| space.readers > 0);
        self.wait_for_quiet(&mut state, &ALL_PAGES);
        if state.spaces.len() > 1 && Instant::now() >= state.next_parting_sample {
            state.next_parting_sample = sharing::sample_peak(&mut state);
        }
        let Some(mut space) = state.spaces.remove(&self.process.id) else { return };
        space.table.release(&mut state.ledger);
        state.waiting_for_room.retain(|waiter| waiter.process.id != self.process.id);
        state.immovable = 0;
        self.job.progress.notify_all();
        self.job.settle(state);
        self.job.stop_listening_to(&self.process);
        self.job.pages.drop_space(self.process.id);
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.close();
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        let job = &self.space.0.job;
        let mut state = job.state.lock();
        if let Some(space) = state.spaces.get_mut(&self.space.id()) {
            let index = space.pins.iter().position(|pin| *pin == self.pages).expect("it was pinned");
            space.pins.swap_remove(index);
            if !space.pins.contains(&self.pages) {
                space.pinned_pages -= self.pages.end - self.pages.start;
            }
        }
        state.immovable = state.immovable.saturating_sub(self.pages.end - self.pages.start);
        job.settle(state);
    }
}
