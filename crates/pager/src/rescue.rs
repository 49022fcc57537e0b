//! Frees our own threads when they wait for a page that will never come.
//!
//! A job that takes over its agent can make our tables wrong, so that we touch a page which only we could bring back.
//! Such a job is killed at once, with a reason, where it would otherwise hang until it is cancelled.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use crate::KillReason;
use crate::job::Job;
use crate::process::{Inside, Process};
use crate::table::{PAGE, Page};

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
