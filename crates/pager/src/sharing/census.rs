//! Charges the cache once for a frame that forked processes share.
//!
//! The kernel does not say when a process copies a shared page, so a fork first charges parent and child in
//! full. That is free, and enough while there is room. When there is not, a *census* finds the pages that
//! really are shared, charges each frame once, and write-protects them, so that we hear before one is copied.
//! A fork whose copy would not fit does that beforehand, or its parent could fill the cache twice over meanwhile.

use std::io;
use std::ops::Range;

use parking_lot::MutexGuard;
use sk_protocol::page::SpaceId;
use sk_sys::pagemap::PageEntry;

use crate::job::Job;
use crate::process::Process;
use crate::state::JobState;
use crate::table::{Entry, Page, addresses_of, region_pages, runs};

/// Settles inherited pages until there is room. Says whether it settled any.
pub fn census(job: &Job, state: &mut MutexGuard<JobState>) -> bool {
    if std::mem::replace(&mut state.sweep.census_under_way, true) {
        return false;
    }
    let mut parts = doubtful_parts(state);
    // All sharers of a region come together, as a frame is saved only when two of them are protected.
    let hand = state.sweep.census_hand;
    parts.sort_by_key(|(_, pages)| (pages.start < hand, pages.start));
    let mut settled = 0;
    for sharers in parts.chunk_by(|(_, a), (_, b)| a.start == b.start) {
        if state.spare_room() >= state.geometry.limit as i64 / 64 && state.total_pages() <= state.reserved {
            break;
        }
        settled +=
            sharers.iter().filter(|(id, pages)| count_part(job, state, *id, pages, Sharers::Present)).count();
        state.sweep.census_hand = sharers[0].1.end;
    }
    state.sweep.census_under_way = false;
    job.work.notify_all();
    settled > 0
}

/// The parts of regions, each within one extent, that have inherited pages.
fn doubtful_parts(state: &JobState) -> Vec<(SpaceId, Range<Page>)> {
    let mut parts = Vec::new();
    for (&id, space) in &state.spaces {
        for (&index, region) in space.table.regions.iter().filter(|(_, region)| region.cached() > 0) {
            if region.entries().iter().any(|entry| entry.has(Entry::INHERITED)) {
                let extents = space.table.layout.within(&region_pages(index));
                parts.extend(extents.into_iter().map(|extent| (id, extent.pages)));
            }
        }
    }
    parts
}

/// Charges a space's pages as shared already, until a copy of the rest would fit in the cache. The space is quiet.
pub fn prepare_fork(job: &Job, state: &mut MutexGuard<JobState>, id: SpaceId) {
    let Some(space) = state.spaces.get(&id).filter(|space| !space.closing) else { return };
    let mut copied: i64 = space.table.regions.values().map(|region| region.unshared() as i64).sum();
    if copied <= state.spare_room() {
        return;
    }
    let unshared = space.table.regions.iter().filter(|(_, region)| region.unshared() > 0);
    let unshared: Vec<_> = unshared
        .map(|(&index, region)| (region.unshared() as i64, space.table.layout.within(&region_pages(index))))
        .collect();
    for (pages, extents) in unshared {
        if copied <= state.spare_room() {
            break;
        }
        extents.iter().for_each(|extent| _ = count_part(job, state, id, &extent.pages, Sharers::Coming));
        copied -= pages;
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Sharers {
    Present,
    /// A fork is about to share every page.
    Coming,
}

fn count_part(
    job: &Job,
    state: &mut MutexGuard<JobState>,
    id: SpaceId,
    pages: &Range<Page>,
    sharers: Sharers,
) -> bool {
    let Some(space) = state.spaces.get_mut(&id) else { return false };
    let is_free = sharers == Sharers::Coming || space.takes_background_work();
    if !is_free || !space.may_protect(pages) || space.is_in_hand(pages) {
        return false;
    }
    let may_be_shared = |entry: Entry| match sharers {
        Sharers::Present => entry.has(Entry::INHERITED),
        Sharers::Coming => !entry.has(Entry::SHARED),
    };
    let inherited = space.table.select(pages, |entry| may_be_shared(entry) && entry.is_settled());
    if inherited.is_empty() {
        return false;
    }
    let (process, operation) = (space.process.clone(), space.begin(pages.clone(), true));
    MutexGuard::unlocked(state, || {
        let frames = shared_frames(&process, pages, sharers);
        let mut state = job.state.lock();
        // The kernel will not say until a fork has ended. The pages stay charged in full, which is safe.
        let Ok(frames) = frames else {
            job.finish(state, id, &operation);
            return false;
        };
        let (space, ledger) = state.space(id);
        let region = space.table.region_mut(pages.start, ledger);
        for page in inherited {
            match frames.get((page - pages.start) as usize) {
                Some(&Some(frame)) => region.share(page, frame, ledger),
                _ => region.set(page, region.entry(page).without(Entry::INHERITED), ledger),
            }
        }
        job.finish(state, id, &operation);
        true
    })
}

/// The frame of each page that is shared. Those pages are write-protected.
fn shared_frames(process: &Process, pages: &Range<Page>, sharers: Sharers) -> io::Result<Vec<Option<u32>>> {
    let pagemap = &process.inside().expect("it has its agent").pagemap;
    let shared_frame =
        |entry: &PageEntry| entry.frame().filter(|_| sharers == Sharers::Coming || !entry.is_exclusive());
    let before = pagemap.entries(addresses_of(pages))?;
    let shared = runs(
        pages.clone().zip(before).filter(|(_, entry)| shared_frame(entry).is_some()).map(|(page, _)| page),
    );
    let (Some(first), Some(last)) = (shared.first(), shared.last()) else { return Ok(Vec::new()) };
    process.uffd.protect(addresses_of(&(first.start..last.end)))?;
    let entries = pagemap.entries(addresses_of(pages))?;
    let frame = |(page, entry): (Page, PageEntry)| {
        shared_frame(&entry)
            .filter(|_| (first.start..last.end).contains(&page))
            .and_then(|frame| frame.try_into().ok())
    };
    Ok(pages.clone().zip(entries).map(frame).collect())
}
