//! Takes pages out of the cache, and writes back those that have changed.
//!
//! Nothing tracks stores. An evicted page is hashed, which its write-back would need anyway, and it is clean if
//! the digest is that of the version that the memory nodes have.

mod detach;
mod outgoing;
mod sweep;
mod victims;
mod write_back;

use std::sync::Arc;
use std::time::{Duration, Instant};

pub use outgoing::Outgoing;
use parking_lot::MutexGuard;
pub use sweep::{Aim, Sweep};

use self::detach::Method;
use crate::KillReason;
use crate::fill;
use crate::job::Job;
use crate::process::Process;
use crate::state::{JobState, Operation};
use crate::table::{ALL_PAGES, Extent, Page};

/// Busy pages of one extent.
struct Batch {
    process: Arc<Process>,
    operation: Operation,
    extent: Extent,
    pages: Vec<Page>,
    method: Method,
}

/// Evicts one batch, if there is one to be had. The caller has checked that a buffer is free.
pub fn one_batch(job: &Arc<Job>, state: &mut MutexGuard<JobState>, aim: Aim) -> bool {
    let Some(batch) = sweep::next_batch(state, aim) else {
        if !state.waiting_for_room.is_empty() {
            state.free_idle_buffers();
        }
        // Finding that nothing can go makes room, in the books.
        job.progress.notify_all();
        let has_room = state.room() >= state.geometry.batch as i64;
        if has_room && !state.waiting_for_room.is_empty() {
            MutexGuard::unlocked(state, || job.settle(job.state.lock()));
            return true;
        }
        return false;
    };
    let began = Instant::now();
    run(job, state, batch);
    state.statistics.record_background_work(began.elapsed());
    true
}

/// Writes back every page that has changed, and evicts none.
pub fn flush(job: &Arc<Job>) {
    let mut state = job.state.lock();
    for id in state.spaces.keys().copied().collect::<Vec<_>>() {
        let mut from = 0;
        while let Some(space) = state.spaces.get(&id).filter(|space| !space.closing && !job.is_killed()) {
            let is_quiet =
                space.operations.is_empty() && space.change.is_none() && space.takes_background_work();
            if !space.staging.parked.is_empty() {
                let process = space.process.clone();
                fill::land_parked(job, &mut state, &process, &ALL_PAGES);
            } else if !is_quiet || !state.has_eviction_buffer() {
                job.progress.wait_for(&mut state, Duration::from_millis(10));
            } else if let Some(batch) = sweep::next_to_flush(&mut state, id, from) {
                from = batch.operation.pages.end;
                run(job, &mut state, batch);
            } else {
                let space = state.space(id).0;
                job.pages.set_layout(id, space.table.layout.mappings());
                space.layout_published = true;
                break;
            }
        }
    }
}

fn run(job: &Arc<Job>, state: &mut MutexGuard<JobState>, batch: Batch) {
    let geometry = state.geometry;
    let mut buffer = state.eviction_buffers.lend(&geometry);
    if crate::worker::is_needed(job, state) {
        job.work.notify_one();
    }
    MutexGuard::unlocked(state, || {
        let taken = detach::detach(&batch, &mut buffer).unwrap_or_else(|error| {
            // We cannot tell which pages are gone, so the job's memory is unknown.
            if !job.state.lock().space(batch.process.id).0.closing {
                job.kill(KillReason::Supervision(format!("its pages could not be evicted: {error}")));
            }
            vec![false; batch.pages.len()]
        });
        write_back::write_back(job, &batch, &taken, buffer);
    });
}
