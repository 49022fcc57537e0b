//! Frees the monitor's own threads when they wait for a page that will never come.
//!
//! A job that takes over its agent can make our tables wrong, so that we touch a page which only we could bring back.
//! A signal ends such a wait for the job's threads, but not for ours, and the job cannot end without ours.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use crate::KillReason;
use crate::job::Job;
use crate::process::{Inside, Process};
use crate::table::{PAGE, Page, addresses_of, pages_of};

/// Reads pages that should be resident, where [`kill_if_being_copied`] can see it.
pub fn copy_out(inside: &Inside, runs: &[Range<u64>], buffer: &mut [u8]) -> io::Result<()> {
    let runs: Arc<[_]> = runs.into();
    inside.being_copied.lock().push(runs.clone());
    let outcome = inside.memory.gather(&runs, buffer);
    inside.being_copied.lock().retain(|other| !Arc::ptr_eq(other, &runs));
    outcome
}

/// If `page` is missing while an eviction reads it, that eviction waits for itself.
///
/// A fault's thread id cannot tell us so, as each thread gives the one from its own pid namespace.
pub fn kill_if_being_copied(job: &Job, process: &Process, page: Page) {
    let Some(inside) = process.inside() else { return };
    let address = page * PAGE;
    // Until this is unlocked the eviction cannot drop the page. So if the fault is stale, poisoning fails.
    let copies = inside.being_copied.lock();
    if copies.iter().any(|runs| runs.iter().any(|run| run.contains(&address)))
        && process.uffd.poison(address..address + PAGE).is_ok()
    {
        job.kill(KillReason::dropped_unseen(address));
    }
}

/// Ends the waits for every page that one of our threads may be touching. It relies on no table and no handler.
pub fn end_waits(job: &Job) {
    let (mut pinned, mut worked_on) = (Vec::new(), Vec::new());
    for space in job.state.lock().spaces.values() {
        let of_space = |pages: Range<Page>| (space.process.clone(), pages);
        let staging = space.process.inside().map(|inside| pages_of(&inside.agent.staging()));
        let operations = space.operations.iter().map(|operation| operation.pages.clone());
        pinned.extend(space.pins.iter().cloned().map(of_space));
        worked_on.extend(operations.chain(staging).map(of_space));
    }
    for (process, pages) in &pinned {
        let _ = process.uffd.unprotect(addresses_of(pages));
    }
    for (process, pages) in pinned.into_iter().chain(worked_on) {
        // Poisoning stops at the first page that is present.
        pages.clone().for_each(|page| _ = process.uffd.poison(addresses_of(&(page..page + 1))));
        process.wake(&pages);
    }
}
