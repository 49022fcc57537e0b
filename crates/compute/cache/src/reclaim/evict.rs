//! Finds what has changed in a batch that has left its process, and writes that back.

use std::sync::Arc;

use sk_protocol::page::{Bank, Digest, PAGE_BYTES, PageNumber};

use super::detach::{self, Detached};
use super::victims::{Batch, Method};
use crate::banks::Relatives;
use crate::buffers::Buffer;
use crate::cache::Cache;
use crate::outgoing::{Outgoing, Unsent};
use crate::table::{Entry, Origin, Page, REGION, Region, Stored, Tick, runs};
use crate::trace::Event;

/// So many pages stay in a CPU's own cache from being copied until they are hashed.
const EXAMINED_TOGETHER: usize = 32;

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

/// A batch that has left its process. Its pages are busy until it is finished, which any thread may do.
pub struct Eviction {
    batch: Batch,
    buffer: Option<Buffer>,
    detached: Detached,
    /// For each part, those of the suspects that have been examined.
    fates: Vec<Vec<(Page, Fate)>>,
    examined: usize,
}

/// `buffer` has room for the batch's suspects. Says whether every page could be read, and dropped if it was to be.
pub fn run(cache: &Cache, batch: Batch, buffer: Option<Buffer>) -> bool {
    Eviction::begin(cache, batch, buffer).finish(cache)
}

impl Eviction {
    /// Makes all the calls on the process.
    pub fn begin(cache: &Cache, batch: Batch, mut buffer: Option<Buffer>) -> Self {
        let detached = detach::run(cache, &batch, buffer.as_deref_mut().unwrap_or_default());
        Self { fates: vec![Vec::new(); batch.parts.len()], batch, buffer, detached, examined: 0 }
    }

    /// Whether most of its cost is still to come.
    pub fn has_held_frames(&self) -> bool {
        self.detached.copied < self.detached.suspects.len()
    }

    /// Reads and hashes up to `most` more pages, and says whether there were any.
    pub fn examine(&mut self, cache: &Cache, most: usize) -> bool {
        let slots = self.examined..self.examined + most.min(self.detached.suspects.len() - self.examined);
        let buffer = self.buffer.as_deref_mut().unwrap_or_default();
        self.detached.copy_until(cache, &self.batch, slots.end, buffer);
        for slot in slots.clone() {
            let ((index, page), contents) =
                (self.detached.suspects[slot], &buffer[slot * PAGE_BYTES..][..PAGE_BYTES]);
            let extent = &self.batch.parts[index].extent;
            let fate = match extent.origin {
                _ if self.detached.is_kept(page) => Fate::Untouched,
                Origin::Zero if contents == [0; PAGE_BYTES] => Fate::Blank,
                _ => {
                    let digest = Digest::of(cache.settings.digest_key, extent.number(page), contents);
                    Fate::Version(Stored { digest, bank: Bank::default() }, slot)
                }
            };
            self.fates[index].push((page, fate));
        }
        self.examined = slots.end;
        !slots.is_empty()
    }

    /// Says whether every page could be read, and dropped if it was to be.
    pub fn finish(mut self, cache: &Cache) -> bool {
        while self.examine(cache, EXAMINED_TOGETHER) {}
        for (part, fates) in self.batch.parts.iter().zip(&mut self.fates) {
            let fate = |page| if self.detached.is_kept(page) { Fate::Untouched } else { Fate::Unchanged };
            fates.extend(part.clean.iter().map(|&page| (page, fate(page))));
        }
        write_back(cache, self.batch, &mut self.fates, self.buffer);
        self.detached.kept.is_empty()
    }
}

/// Enters the fates in the table, queues what has changed, and ends the batch's operations.
fn write_back(cache: &Cache, batch: Batch, fates: &mut [Vec<(Page, Fate)>], buffer: Option<Buffer>) {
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
            locked.shard.outgoing.retain(|unsent| !unsent.has_ended());
            locked.shard.outgoing.extend(outgoing.iter().map(Unsent::of));
            let (ours, ledger, now) = (
                locked.shard.parts.get_mut(&id).expect("it is busy"),
                &mut locked.shard.ledger,
                cache.budget.now(),
            );
            for fates in fates.chunk_by(|a, b| a.0 / REGION == b.0 / REGION) {
                let region = ours.table.region_mut(fates[0].0, ledger);
                for &(page, fate) in fates {
                    weigh_evidence(region, page, fate);
                    match fate {
                        Fate::Blank => region.set_digest(page, None, ledger),
                        Fate::Version(stored, _) => region.set_version(page, Some(stored), ledger),
                        Fate::Untouched | Fate::Unchanged => {}
                    }
                    region.set(page, entry_after(region.entry(page), batch.method, fate, now), ledger);
                }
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
    // The extents go first, since a mapped file must be closed by the time that `munmap` has stopped waiting for us.
    for protection in &Vec::from_iter(batch.parts.into_iter().map(|part| part.protection)) {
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
        _ => absent.stamped(now),
    }
}
