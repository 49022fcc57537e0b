//! Finds which of a batch's pages have changed, enters that in the table, and sends them to the memory nodes.

use std::sync::Arc;

use sk_memory_client::WriteBatch;
use sk_protocol::page::{Digest, PAGE_BYTES, PageNumber, PageVersion};
use sk_sys::buffer::PageBuffer;

use super::Batch;
use super::detach::Method;
use super::outgoing::{self, Outgoing};
use crate::job::Job;
use crate::state::JobState;
use crate::table::{Entry, Origin, Page, REGION, Tick, runs};

/// What became of one page of a batch.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    /// Its contents are unknown, and it is still cached.
    Untouched,
    /// It holds its origin, so nobody need store it.
    Blank,
    Version(Digest),
}

fn judge(job: &Job, batch: &Batch, taken: &[bool], buffer: &[u8]) -> Vec<Fate> {
    let fate = |((&page, &taken), contents): ((&Page, &bool), &[u8])| {
        if !taken {
            Fate::Untouched
        } else if matches!(batch.extent.origin, Origin::Zero) && contents == [0; PAGE_BYTES] {
            Fate::Blank
        } else {
            Fate::Version(Digest::of(job.digest_key, batch.extent.number(page), contents))
        }
    };
    batch.pages.iter().zip(taken).zip(buffer.chunks(PAGE_BYTES)).map(fate).collect()
}

/// `buffer` has the contents of those pages that were `taken`. It ends the batch's operation.
pub fn write_back(job: &Arc<Job>, batch: &Batch, taken: &[bool], buffer: PageBuffer) {
    let (id, fates) = (batch.process.id, &judge(job, batch, taken, &buffer));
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
            region.set(page, entry_after(region.entry(page), batch.method, fate, ledger.now), ledger);
        }
    }
    (changed, blanked)
}

fn entry_after(entry: Entry, method: Method, fate: Fate, now: Tick) -> Entry {
    let absent = entry.without(Entry::RESIDENCY);
    match (method, fate) {
        (Method::Copy, _) => entry.without(Entry::BUSY),
        // It is no longer protected, and should not be tried again at once.
        (_, Fate::Untouched) => {
            let doubt = if entry.has(Entry::SHARED | Entry::INHERITED) { Entry::INHERITED } else { 0 };
            absent.with(Entry::CACHED | doubt).stamped(now)
        }
        _ if entry.is_awaited(now) => absent,
        _ => absent.stamped(now),
    }
}
