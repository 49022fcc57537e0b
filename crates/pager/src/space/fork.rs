//! Gives a forked child its parent's table, as it was at the instant that the kernel copied the pages.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use sk_sys::agent::Agent;
use sk_sys::userfaultfd::Userfaultfd;

use super::Space;
use crate::job::Job;
use crate::process::Process;
use crate::sharing;
use crate::state::{ForkState, SpaceState};
use crate::table::ALL_PAGES;

/// Nothing is evicted during a fork, so each lets eviction catch up first. But that may be waiting for the supervisor.
const PATIENCE_FOR_ROOM: Duration = Duration::from_millis(20);

/// While this lives and the child is unborn, the parent evicts nothing and fills one page at a time.
pub struct Fork(Option<Space>);

impl Space {
    /// Call this before the kernel runs a `fork`. A space has one fork at a time.
    pub fn begin_fork(&self) -> Fork {
        self.0.job.wait_for_room(PATIENCE_FOR_ROOM);
        let mut forking = self.0.process.forking.write();
        let mut state = self.0.job.state.lock();
        if let Some(space) = state.spaces.get_mut(&self.id()) {
            assert_eq!(std::mem::replace(&mut space.fork, ForkState::UnderWay), ForkState::None);
        }
        self.0.wait_for_quiet(&mut state, &ALL_PAGES);
        sharing::prepare_fork(&self.0.job, &mut state, self.id());
        *forking = true;
        Fork(Some(self.clone()))
    }

    /// Completes a forked child. Call it before the child's first instruction.
    pub fn attach(&self, agent: Agent) -> io::Result<()> {
        self.0.process.attach(agent)?;
        let job = &self.0.job;
        let mut state = job.state.lock();
        if state.needs_room() {
            sharing::census(job, &mut state);
        }
        job.settle(state);
        Ok(())
    }
}

impl Fork {
    /// The child's space, if the kernel got as far as copying the parent's.
    pub fn finish(mut self) -> Option<Space> {
        self.end()
    }

    fn end(&mut self) -> Option<Space> {
        let parent = self.0.take()?;
        let job = &parent.0.job;
        let mut forking = parent.0.process.forking.write();
        *forking = false;
        let mut state = job.state.lock();
        let space = state.spaces.get_mut(&parent.id())?;
        let waiters = std::mem::take(&mut space.waiting);
        let child = match std::mem::replace(&mut space.fork, ForkState::None) {
            ForkState::Born(child) => Some(Space::new(job.clone(), state.space(child).0.process.clone())),
            _ => None,
        };
        job.progress.notify_all();
        job.settle_waking(state, waiters);
        child
    }
}

impl Drop for Fork {
    fn drop(&mut self) {
        self.end();
    }
}

/// Handles the kernel's fork event.
pub fn add_child(job: &Arc<Job>, parent: &Process, uffd: Userfaultfd) -> io::Result<()> {
    let child = Arc::new(Process::new(job.new_space_id(), uffd, parent.features));
    let mut guard = job.state.lock();
    let state = &mut *guard;
    let Some(space) = state.spaces.get_mut(&parent.id).filter(|space| space.fork == ForkState::UnderWay)
    else {
        // The descriptor is kept, because the child would read zeros if it closed.
        state.spaces.insert(child.id, SpaceState::new(child, Default::default()));
        return Err(io::Error::other("a process forked unseen"));
    };
    space.fork = ForkState::Born(child.id);
    let stored_before = state.ledger.stored();
    let (table, discards) = space.table.fork(&mut state.ledger);
    // These only queue, and the lock keeps them ahead of any later write by either process.
    if state.ledger.stored() > stored_before {
        job.pages.fork(parent.id, child.id);
        discards.into_iter().for_each(|numbers| job.pages.discard(child.id, numbers));
    }
    let waiters = std::mem::take(&mut space.waiting);
    state.spaces.insert(child.id, SpaceState::new(child.clone(), table));
    job.settle_waking(guard, waiters);
    job.listen_to(&child)
}
