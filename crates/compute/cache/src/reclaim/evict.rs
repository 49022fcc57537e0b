//! Gets a batch's final contents out of the process, finds what has changed, and writes that back.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use sk_protocol::page::{Bank, Digest, PAGE_BYTES, PageNumber};

use super::victims::{Batch, Method, Victims};
use crate::banks::Relatives;
use crate::buffers::Buffer;
use crate::cache::Cache;
use crate::host::Fatal;
use crate::outgoing::Outgoing;
use crate::process::Process;
use crate::table::{Entry, Origin, Page, REGION, Region, Stored, Tick, runs};
use crate::trace::Event;

/// What became of one page of a batch.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    /// Its contents are unknown, and it is still cached.
    Untouched,
    /// It was clean, and has been dropped.
    Unchanged,
    /// It holds its origin, so nobody need store it.
    Blank,
    /// With its place in the buffer. Its bank is chosen last.
    Version(Stored, usize),
}

/// `buffer` has room for the batch's suspects. Says whether every page could be read, and dropped if it was to be.
pub fn run(cache: &Cache, batch: &Batch, mut buffer: Option<Buffer>) -> bool {
    let (process, contents) = (&*batch.space.process, buffer.as_deref_mut().unwrap_or_default());
    let outcome = match batch.method {
        Method::Protect | Method::Drop => protect_and_drop(process, &batch.parts, contents),
        Method::Copy => {
            let pages = &batch.parts[0].suspects;
            let is_read =
                process.read(&runs(pages.iter().copied()), &mut contents[..pages.len() * PAGE_BYTES]).is_ok();
            Ok(if is_read { Vec::new() } else { vec![batch.parts[0].protection.pages.clone()] })
        }
    };
    let kept = outcome.unwrap_or_else(|error| {
        // We cannot tell which pages are gone, so the job's memory is unknown.
        if cache.shards.with_space(batch.space.id, |space| space.is_closing) == Some(false) {
            cache.host.kill(Fatal::NotEvicted(error));
        }
        batch.parts.iter().map(|part| part.protection.pages.clone()).collect()
    });
    let mut slots = contents.chunks(PAGE_BYTES).enumerate();
    let mut fates: Vec<_> = batch.parts.iter().map(|part| judge(cache, part, &kept, &mut slots)).collect();
    write_back(cache, batch, &mut fates, buffer);
    kept.is_empty()
}

/// Puts the suspects side by side in `buffer`, and returns the pages that the process still has.
fn protect_and_drop(
    process: &dyn Process,
    parts: &[Victims],
    mut buffer: &mut [u8],
) -> io::Result<Vec<Range<Page>>> {
    let (mut leaving, mut kept) = (Vec::new(), Vec::new());
    for part in parts {
        let into =
            buffer.split_off_mut(..part.suspects.len() * PAGE_BYTES).expect("the buffer is large enough");
        let (suspects, is_copied) =
            (part.suspects.iter().copied(), protect_and_copy(process, &part.suspects, into));
        let mut pages = part.clean.clone();
        if is_copied {
            pages.extend(suspects)
        } else {
            kept.extend(runs(suspects))
        }
        pages.sort_unstable();
        leaving.extend(runs(pages));
    }
    let refused = process.drop_pages(&leaving);
    parts.iter().flat_map(|part| &part.to_lift).for_each(|pages| _ = process.unprotect(pages));
    kept.extend(refused?);
    Ok(kept)
}

/// Says whether `into` now has contents that no thread can change.
fn protect_and_copy(process: &dyn Process, pages: &[Page], into: &mut [u8]) -> bool {
    let (Some(first), Some(last)) = (pages.first(), pages.last()) else { return true };
    let runs = runs(pages.iter().copied());
    let protected = process.protect(&(*first..last + 1)).or_else(|error| match error.kind() {
        io::ErrorKind::WouldBlock => Err(error),
        _ => runs.iter().try_for_each(|run| process.protect(run)),
    });
    protected.and_then(|()| process.read(&runs, into)).is_ok()
}

fn judge<'a>(
    cache: &Cache,
    part: &Victims,
    kept: &[Range<Page>],
    slots: &mut impl Iterator<Item = (usize, &'a [u8])>,
) -> Vec<(Page, Fate)> {
    let is_kept = |page| kept.iter().any(|run| run.contains(&page));
    let suspect = |(&page, (slot, contents)): (&Page, (usize, &[u8]))| match part.extent.origin {
        _ if is_kept(page) => (page, Fate::Untouched),
        Origin::Zero if contents == [0; PAGE_BYTES] => (page, Fate::Blank),
        _ => {
            let digest = Digest::of(cache.settings.digest_key, part.extent.number(page), contents);
            (page, Fate::Version(Stored { digest, bank: Bank::default() }, slot))
        }
    };
    let clean =
        part.clean.iter().map(|&page| (page, if is_kept(page) { Fate::Untouched } else { Fate::Unchanged }));
    part.suspects.iter().zip(slots).map(suspect).chain(clean).collect()
}

/// Enters the fates in the table, queues what has changed, and ends the batch's operations.
fn write_back(cache: &Cache, batch: &Batch, fates: &mut [Vec<(Page, Fate)>], buffer: Option<Buffer>) {
    let (id, mut changed, mut vacated) = (batch.space.id, Vec::new(), Vec::new());
    // Busy pages' digests hold still, so what has changed is known before any page is called absent.
    for (part, fates) in batch.parts.iter().zip(&mut *fates).filter(|(part, _)| !part.suspects.is_empty()) {
        cache.shards.with(part.protection.pages.start, |locked| {
            let (table, before) = (&locked.shard.parts[&id].table, changed.len());
            for fates in fates.chunk_by_mut(|a, b| a.0 / REGION == b.0 / REGION) {
                let (region, mut relatives) = (table.region(fates[0].0), None);
                for (page, fate) in fates {
                    let (page, old) = (*page, region.and_then(|region| region.version(*page)));
                    let old_number = old.map(|old| part.extent.version(page, old).number.0);
                    match (fate, old) {
                        (Fate::Blank, _) => vacated.extend(old_number),
                        (Fate::Version(new, _), Some(old)) if new.digest == old.digest => *new = old,
                        (Fate::Version(new, slot), _) => {
                            let find = || Relatives::of(cache, locked.spaces, locked.shard, id, page);
                            new.bank = relatives.get_or_insert_with(find).bank_for(page, old, new.digest);
                            let version = part.extent.version(page, *new);
                            vacated.extend(old_number.filter(|&number| number != version.number.0));
                            changed.push((version, *slot));
                        }
                        (Fate::Untouched | Fate::Unchanged, _) => {}
                    }
                }
            }
            cache.host.record(id, &|| {
                let numbers = changed[before..].iter().map(|(version, _)| version.number.0 % Bank::PAGES);
                Event::Changed(
                    numbers.map(|it| part.extent.pages.start + it - part.extent.numbers().start.0).collect(),
                )
            });
            locked.shard.traffic.written_pages += (changed.len() - before) as u64;
        });
    }
    let outgoing =
        buffer.filter(|_| !changed.is_empty()).map(|buffer| Arc::new(Outgoing::new(changed, buffer)));
    let mut ready = Vec::new();
    for (part, fates) in batch.parts.iter().zip(fates) {
        cache.shards.with(part.protection.pages.start, |locked| {
            locked.shard.outgoing.retain(|batch| batch.strong_count() > 0);
            locked.shard.outgoing.extend(outgoing.iter().map(Arc::downgrade));
            let (ours, ledger, now) = (
                locked.shard.parts.get_mut(&id).expect("it is busy"),
                &mut locked.shard.ledger,
                cache.budget.now(),
            );
            for &(page, fate) in &*fates {
                let region = ours.table.region_mut(page, ledger);
                weigh_evidence(region, page, fate);
                match fate {
                    Fate::Blank => region.set_digest(page, None, ledger),
                    Fate::Version(stored, _) => region.set_version(page, Some(stored), ledger),
                    Fate::Untouched | Fate::Unchanged => {}
                }
                region.set(page, entry_after(region.entry(page), batch.method, fate, now), ledger);
            }
            ready.extend(ours.release(|page| part.protection.pages.contains(&page)));
        });
    }
    cache.budget.leaving.replace(batch.len(), 0);
    cache.budget.evicted(batch.len());
    cache.refaults.note_eviction(&cache.budget);
    cache.resume(ready);
    cache.settle();

    // The operations last until these are queued, so nothing newer for the same pages can overtake them.
    vacated.sort_unstable();
    runs(vacated)
        .into_iter()
        .for_each(|numbers| cache.store.discard(id, PageNumber(numbers.start)..PageNumber(numbers.end)));
    outgoing.into_iter().for_each(|outgoing| cache.store.write(id, outgoing));
    for Victims { protection, .. } in &batch.parts {
        cache.resume(
            cache
                .shards
                .with(protection.pages.start, |locked| locked.shard.part(id).0.end_protection(protection)),
        );
    }
}

/// Learns whether a region is only read.
fn weigh_evidence(region: &mut Region, page: Page, fate: Fate) {
    let evidence = region.read_only_evidence;
    region.read_only_evidence = match fate {
        Fate::Version(stored, _) if region.version(page) != Some(stored) => {
            (evidence.min(0).saturating_sub(4)).max(evidence.min(-16))
        }
        Fate::Version(..) | Fate::Unchanged => evidence.saturating_add(1),
        Fate::Untouched | Fate::Blank => evidence,
    };
}

fn entry_after(entry: Entry, method: Method, fate: Fate, now: Tick) -> Entry {
    let absent = entry.without(Entry::RESIDENCY);
    match (method, fate) {
        (Method::Copy, _) => entry.without(Entry::BUSY),
        // It may no longer be protected, and should not be tried again at once.
        (_, Fate::Untouched) => {
            let doubt = if entry.has(Entry::SHARED | Entry::INHERITED) { Entry::INHERITED } else { 0 };
            absent.with(Entry::CACHED | doubt).stamped(now)
        }
        _ if entry.is_awaited(now) => absent,
        _ => absent.stamped(now),
    }
}
