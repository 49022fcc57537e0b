//! Passes dirty copies of shared pages on to the cache's write-back.

use std::sync::Arc;

use sk_protocol::page::{Digest, PAGE_BYTES, PageNumber, PageVersion};

use super::copies::{Contents, ZEROS};
use super::request::Obstacle;
use super::state::{Guarded, State};
use crate::buffers::Buffer;
use crate::cache::Cache;
use crate::control;
use crate::outgoing::{Outgoing, Unsent};
use crate::table::{Entry, Page, SHARED_SPACE, runs};

/// A dirty page, and its digest unless it is zeros.
struct Version {
    page: Page,
    contents: Contents,
    digest: Option<Digest>,
}

/// Saves one batch. Says whether any page could be saved now.
pub(super) fn save(cache: &Cache, guarded: &Guarded) -> bool {
    let most = cache.budget.geometry().scattered_batch();
    let Some(mut buffer) = cache.save_buffers.take(most, 0) else { return false };
    let dirty: Vec<(Page, Contents)> = guarded.with(|state| {
        let first = if state.held.copies.dirty_from(state.hand).next().is_some() { state.hand } else { 0 };
        let dirty = state.held.copies.dirty_from(first).take(most as usize);
        let dirty: Vec<_> = dirty.map(|(page, contents)| (page, contents.clone())).collect();
        state.hand = dirty.last().map_or(0, |(last, _)| last + 1);
        dirty
    });
    let version = |((page, contents), slot): ((Page, Contents), &mut [u8])| {
        slot.copy_from_slice(&*contents);
        let digest = || Digest::of(cache.settings.digest_key, PageNumber(page), slot);
        Version { page, digest: (*contents != ZEROS).then(digest), contents }
    };
    let versions: Vec<Version> = dirty.into_iter().zip(buffer.chunks_mut(PAGE_BYTES)).map(version).collect();
    let (saved, busy) = guarded.with(|state| record(cache, state, &versions, buffer));
    if !busy.is_empty() {
        // A region that was fetched ahead would stay busy until somebody asked for it.
        control::is_quiet(cache, SHARED_SPACE, &runs(busy));
    }
    saved > 0
}

/// Returns how many pages' records now have their latest versions, and the pages that were busy.
fn record(cache: &Cache, state: &mut State, versions: &[Version], buffer: Buffer) -> (usize, Vec<Page>) {
    let (mut saved, mut busy, mut changed, mut blanked) = (0, Vec::new(), Vec::new(), Vec::new());
    // No fill may find a digest here before it can find the write-back that has that version.
    let outgoing = cache.shards.with_all(|all| {
        for (slot, &Version { page, ref contents, digest }) in versions.iter().enumerate() {
            let (part, ledger) = all.part_at(SHARED_SPACE, page);
            if !state.held.copies.is_latest(page, contents) {
                continue;
            }
            // Memory nodes may not be told to replace a page while it is being read from them.
            if part.table.entry(page).has(Entry::BUSY) {
                busy.push(page);
                continue;
            }
            let region = part.table.region_mut(page, ledger);
            match digest {
                _ if region.digest(page) == digest => {}
                Some(digest) => changed.push((PageVersion { number: PageNumber(page), digest }, slot)),
                None => blanked.push(page),
            }
            region.set_digest(page, digest, ledger);
            state.held.copies.saved(page);
            saved += 1;
        }
        all.shards[0].traffic.written_pages += changed.len() as u64;
        let outgoing = (!changed.is_empty()).then(|| Arc::new(Outgoing::new(changed, buffer)));
        for shard in &mut all.shards {
            shard.outgoing.retain(|unsent| !unsent.has_ended());
            shard.outgoing.extend(outgoing.iter().map(Unsent::of));
        }
        outgoing
    });
    // These only queue, and the state's lock keeps them ahead of any later change to the same pages.
    for pages in runs(blanked) {
        cache.store.discard(SHARED_SPACE, PageNumber(pages.start)..PageNumber(pages.end));
    }
    outgoing.into_iter().for_each(|outgoing| cache.store.write(SHARED_SPACE, outgoing));
    if saved > 0 {
        state.release(|obstacle| *obstacle == Obstacle::DirtyPages);
    }
    (saved, busy)
}
