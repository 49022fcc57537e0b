//! Takes pages out of the cache, and writes back those that have changed.
//!
//! Nothing tracks stores. An evicted page is hashed, which its write-back would need anyway, and it is clean if
//! the digest is that of the version that the memory nodes have.

mod detach;
mod outgoing;
mod sweep;

use std::sync::Arc;
use std::time::{Duration, Instant};

pub use outgoing::Outgoing;
use parking_lot::MutexGuard;
use sk_memory_client::WriteBatch;
use sk_protocol::page::{Digest, PAGE_BYTES, PageNumber, PageVersion};
use sk_sys::buffer::PageBuffer;
pub use sweep::{Aim, Sweep};

use self::detach::Method;
use crate::KillReason;
use crate::fill;
use crate::job::Job;
use crate::process::Process;
use crate::state::{JobState, Operation};
use crate::table::{ALL_PAGES, Entry, Extent, Origin, Page, REGION, runs};

/// Busy pages of one extent.
struct Batch {
    process: Arc<Process>,
    operation: Operation,
    extent: Extent,
    pages: Vec<Page>,
    method: Method,
}

/// What became of one page of a batch.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    /// Its contents are unknown, and it is still cached.
    Untouched,
    /// It holds its origin, so nobody need store it.
    Blank,
    Version(Digest),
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
        write_back(job, &batch, &judge(job, &batch, &taken, &buffer), buffer);
    });
}

fn judge(job: &Job, batch: &Batch, taken: &[bool], buffer: &[u8]) -> Vec<Fate> {
    let fate = |((&page, &taken), contents): ((&Page, &bool), &[u8])| {
        if !taken {
            Fate::Untouched
        } else if matches!(batch.extent.origin, Origin::Zero) && contents == [0; PAGE_BYTES] {
            Fate::Blank
        } else {
            Fate::Version(Digest::of(job.salt, batch.extent.number(page), contents))
        }
    };
    batch.pages.iter().zip(taken).zip(buffer.chunks(PAGE_BYTES)).map(fate).collect()
}

fn write_back(job: &Arc<Job>, batch: &Batch, fates: &[Fate], buffer: PageBuffer) {
    let id = batch.process.id;
    let mut state = job.lock_urgently();
    let (changed, blanked) = record(&mut state, batch, fates);
    let outgoing = if changed.is_empty() {
        let now = state.ledger.now;
        state.eviction_buffers.take_back(Some(buffer), now);
        None
    } else {
        state.statistics.written_pages += changed.len() as u64;
        let outgoing = Arc::new(Outgoing::new(changed, buffer));
        state.outgoing.push(outgoing.clone());
        Some(outgoing)
    };
    let waiters = std::mem::take(&mut state.space(id).0.waiting);
    job.settle_waking(state, waiters);

    // The operation lasts until these are queued, so nothing newer for the same pages can overtake them.
    for numbers in runs(blanked) {
        job.pages.discard(id, PageNumber(numbers.start)..PageNumber(numbers.end));
    }
    if let Some(outgoing) = outgoing {
        let write = WriteBatch { spaces: vec![id], pages: outgoing.versions(), data: outgoing.clone() };
        let owner = job.clone();
        job.pages.write(write, Box::new(move |result| outgoing::acknowledged(&owner, outgoing, result)));
    }
    job.finish(job.lock_urgently(), id, &batch.operation);
}

/// Updates the table. Returns the pages to write, with their places in the buffer, and the numbers to discard.
fn record(state: &mut JobState, batch: &Batch, fates: &[Fate]) -> (Vec<(PageVersion, usize)>, Vec<u64>) {
    let (mut changed, mut blanked) = (Vec::new(), Vec::new());
    state.leaving -= batch.pages.len() as u64;
    state.trim_slack();
    state.sweep.careless -= u32::from(batch.method.is_careless());
    let (space, ledger) = state.space(batch.process.id);
    let mut fates = fates.iter().enumerate();
    for group in batch.pages.chunk_by(|a, b| a / REGION == b / REGION) {
        let region = space.table.region_mut(group[0], ledger);
        for (&page, (slot, &fate)) in group.iter().zip(&mut fates) {
            let (number, old) = (batch.extent.number(page), region.digest(page));
            match fate {
                Fate::Blank if old.is_some() => {
                    blanked.push(number.0);
                    region.set_digest(page, None, ledger);
                }
                Fate::Version(digest) if old != Some(digest) => {
                    changed.push((PageVersion { number, digest }, slot));
                    region.set_digest(page, Some(digest), ledger);
                }
                _ => {}
            }
            let entry = region.entry(page);
            let entry = match (batch.method, fate) {
                (Method::Copy, _) => entry.without(Entry::BUSY),
                // It is no longer protected, and should not be tried again at once.
                (_, Fate::Untouched) => {
                    let doubt =
                        if entry.has(Entry::SHARED | Entry::INHERITED) { Entry::INHERITED } else { 0 };
                    entry.without(Entry::RESIDENCY).with(Entry::CACHED | doubt).stamped(ledger.now)
                }
                _ => entry.without(Entry::RESIDENCY).stamped(ledger.now),
            };
            region.set(page, entry, ledger);
        }
    }
    (changed, blanked)
}
