//! Moves staged regions into place, and enters that in the books.

use std::ops::Range;

use parking_lot::MutexGuard;

use super::finish::conclude;
use super::staging::{Landing, Parked};
use crate::job::Job;
use crate::process::Process;
use crate::state::{JobState, Waiter};
use crate::table::{Page, overlap};

/// Lands the parked regions of `process` that overlap `pages`, so that others can work on them.
pub fn land_parked(
    job: &Job,
    state: &mut MutexGuard<JobState>,
    process: &Process,
    pages: &Range<Page>,
) -> bool {
    let is_wanted = |parked: &Parked| !overlap(&parked.operation.pages, pages).is_empty();
    let Some(parked) = state.spaces.get_mut(&process.id).and_then(|space| space.staging.unpark(is_wanted))
    else {
        return false;
    };
    let pages = parked.operation.pages.clone();
    MutexGuard::unlocked(state, || {
        land(job, process, parked, None);
        process.wake(&pages);
    });
    true
}

/// Wakes only those who were waiting besides `waiter`.
pub fn land(job: &Job, process: &Process, parked: Parked, waiter: Option<Waiter>) {
    let pages: Vec<Page> = parked.operation.pages.clone().collect();
    let landing = parked.slot.land(process.inside().expect("it has slots"), &parked.operation.pages);
    // The agent is dead, so the process is being killed.
    let Landing { huge, missing } =
        landing.unwrap_or_else(|_| Landing { huge: false, missing: pages.clone() });
    let mut state = job.lock_urgently();
    let (space, ledger) = state.space(process.id);
    space.staging.give_back(parked.slot, huge || !missing.is_empty());
    let now = ledger.now;
    space.table.update(&pages, ledger, |entry| entry.stamped(now));
    let region = space.table.region_mut(pages[0], ledger);
    region.refuses_huge = !missing.is_empty();
    conclude(job, state, process, &parked.operation, &pages, &missing, waiter);
}
