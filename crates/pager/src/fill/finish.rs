//! Ends a fill in the books, and decides who should fault again.

use std::io::ErrorKind;

use parking_lot::MutexGuard;

use crate::job::Job;
use crate::process::Process;
use crate::state::{ForkState, JobState, Operation, SpaceState, Waiter};
use crate::table::{Entry, Page, addresses_of};

/// Ends the fill of `pages`, of which those that are `missing` did not go in.
pub fn conclude(
    job: &Job,
    mut state: MutexGuard<JobState>,
    process: &Process,
    operation: &Operation,
    pages: &[Page],
    missing: &[Page],
    waiter: Option<Waiter>,
) {
    let (space, ledger) = state.space(process.id);
    space.table.update(pages, ledger, |entry| entry.without(Entry::BUSY));
    space.table.update(missing, ledger, |entry| entry.without(Entry::RESIDENCY));
    let failed = waiter.as_ref().is_some_and(|waiter| missing.contains(&waiter.page));
    end(job, state, process, operation, waiter, failed);
}

/// Ends an operation that was for `waiter`. Its caller wakes that, unless it has `failed`.
pub fn end(
    job: &Job,
    mut state: MutexGuard<JobState>,
    process: &Process,
    operation: &Operation,
    waiter: Option<Waiter>,
    failed: bool,
) {
    let space = state.space(process.id).0;
    let mut waiters = space.end(operation);
    if failed {
        waiters.extend(waiter);
        hold_back(job, space, &mut waiters);
    } else if let Some(waiter) = waiter.filter(|waiter| !waiter.stays_asleep) {
        state.statistics.record_stall(waiter.since.elapsed());
    }
    job.progress.notify_all();
    job.settle_waking(state, waiters);
}

/// Leaves in `waiters` only those who should fault again at once, after a page did not go in.
pub fn hold_back(job: &Job, space: &mut SpaceState, waiters: &mut Vec<Waiter>) {
    waiters.retain(|waiter| !job.is_killed() || !refuse_if_pinned(space, waiter.page));
    // The kernel refuses us while it has an event to report, and it reports faults first. So a thread that
    // is woken before the fork or the change has ended could keep the event from ever being read.
    if space.change.is_some() || space.fork == ForkState::UnderWay || job.is_killed() {
        // The supervisor is the one who ends those, so it must try again instead.
        let may_wait =
            |waiter: &mut Waiter| job.is_killed() || !space.is_in_hand(&(waiter.page..waiter.page + 1));
        let mut parked: Vec<_> = waiters.extract_if(.., may_wait).collect();
        space.waiting.append(&mut parked);
    }
}

/// A killed job's threads wait for their pages until the signal comes. The supervisor gets no signal, and the job
/// cannot end without it, so its accesses must fail instead. Returns whether the waiter was woken.
pub fn refuse_if_pinned(space: &SpaceState, page: Page) -> bool {
    let pages = page..page + 1;
    space.pins.iter().any(|pin| pin.contains(&page))
        && match space.process.uffd.poison(addresses_of(&pages)).map_err(|error| error.kind()) {
            Err(ErrorKind::AlreadyExists | ErrorKind::WouldBlock) => {
                space.process.wake(&pages);
                true
            }
            outcome => outcome.is_ok(),
        }
}
