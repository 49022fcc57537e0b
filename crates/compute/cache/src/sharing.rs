//! Counts once what forked processes share.
//!
//! The kernel does not say when a process copies a shared page, so a fork first charges parent and child in
//! full. That is free, and enough while there is room. When there is not, a *census* finds the pages that
//! really are shared, charges each frame once, and write-protects them, so that we hear before one is copied.
//! A fork whose copy would not fit does that beforehand, or its parent could fill the cache twice over meanwhile.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use sk_protocol::page::SpaceId;

use crate::cache::Cache;
use crate::host::SpinLock;
use crate::process::{Frame, Process};
use crate::shard::Shard;
use crate::shards::Barrier;
use crate::space::{Space, Spaces};
use crate::table::{Entry, Extent, Page, REGION, Region, region_pages, regions_of, runs};

/// Any number of threads may take part at once.
#[derive(Default)]
pub(crate) struct Census(SpinLock<Round>);

#[derive(Default)]
struct Round {
    /// Where the last one stopped.
    hand: Page,
    /// What is still to be counted, the next last.
    parts: Vec<(SpaceId, Range<Page>, u64)>,
    takers: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Sharers {
    Present,
    /// A fork is about to share every page.
    Coming,
}

impl Census {
    /// Settles inherited pages until there is room. Says whether it settled any, unless it leaves that to others.
    pub fn take(&self, cache: &Cache) -> Option<bool> {
        let (mut round, budget) = (self.0.lock(&*cache.host), &cache.budget);
        if round.takers == 0 {
            round.parts = parts_where(cache, |_, region| region.has_inherited_pages());
            let hand = round.hand;
            round.parts.sort_by_key(|(_, pages, _)| Reverse((pages.start < hand, pages.start)));
        }
        round.takers += 1;
        let mut settled = 0;
        while let Some((_, Range { start, end }, _)) = round.parts.last().cloned()
            && (budget.spare_room() < budget.geometry().limit as i64 / 64 || budget.may_be_outgrown())
        {
            // All sharers of a region come together, as a frame is saved only when two of them are protected.
            let first =
                round.parts.iter().rposition(|(_, pages, _)| pages.start != start).map_or(0, |it| it + 1);
            let sharers = round.parts.split_off(first);
            round.hand = end;
            drop(round);
            settled += sharers
                .iter()
                .filter(|(id, pages, _)| count_part(cache, *id, pages, Sharers::Present))
                .count();
            round = self.0.lock(&*cache.host);
        }
        round.takers -= 1;
        (settled > 0 || round.takers == 0).then_some(settled > 0)
    }
}

/// Finds the copies that a closing space has made, so that its faults are no longer charged. The space is quiet.
pub fn refund_copies(cache: &Cache, space: &Space) {
    if cache.budget.discount() == 0 {
        return;
    }
    for (id, pages, _) in parts_where(cache, |id, region| id == space.id && region.has_inherited_pages()) {
        let Ok(frames) = space.process.frames(&pages) else { return };
        let is_own =
            |page: &Page| frames[(page - pages.start) as usize].is_some_and(|frame| frame.is_exclusive);
        let own: Vec<Page> = pages.clone().filter(is_own).collect();
        let settled = cache.shards.with(pages.start, |locked| {
            let (part, ledger) = locked.shard.part(id);
            let before = ledger.counts().inherited;
            part.table.update(&own, ledger, |entry| entry.without(Entry::INHERITED));
            before - ledger.counts().inherited
        });
        cache.budget.copies.settle(settled);
    }
}

/// Charges a space's pages as shared already, until a copy of the rest would fit in the cache. The space is quiet.
pub(crate) fn prepare_fork(cache: &Cache, id: SpaceId) {
    if cache.budget.counts().cached as i64 <= cache.budget.spare_room() || cache.budget.can_discount_a_fork()
    {
        return;
    }
    let parts = parts_where(cache, |space, region| space == id && region.unshared() > 0);
    let regions: Vec<_> = parts.chunk_by(|a, b| a.1.start / REGION == b.1.start / REGION).collect();
    let mut copied: i64 = regions.iter().map(|parts| parts[0].2 as i64).sum();
    for parts in regions {
        if copied <= cache.budget.spare_room() {
            break;
        }
        parts.iter().for_each(|(_, pages, _)| _ = count_part(cache, id, pages, Sharers::Coming));
        copied -= parts[0].2 as i64;
    }
}

/// The parts of some regions, each within one extent, and how many pages its region is charged for one by one.
fn parts_where(
    cache: &Cache,
    is_wanted: impl Fn(SpaceId, &Region) -> bool,
) -> Vec<(SpaceId, Range<Page>, u64)> {
    let mut parts = Vec::new();
    cache.shards.for_each(|locked| {
        for (&id, part) in &locked.shard.parts {
            for (&index, region) in part.table.regions.iter().filter(|(_, region)| is_wanted(id, region)) {
                let extents = locked.spaces[&id].layout.within(&region_pages(index));
                parts.extend(extents.into_iter().map(|extent| (id, extent.pages, region.unshared())));
            }
        }
    });
    parts
}

fn count_part(cache: &Cache, id: SpaceId, pages: &Range<Page>, sharers: Sharers) -> bool {
    let may_be_shared = |entry: Entry| match sharers {
        Sharers::Present => entry.has(Entry::INHERITED),
        Sharers::Coming => !entry.has(Entry::SHARED),
    };
    let claimed = cache.shards.with(pages.start, |locked| {
        let (space, part) = (locked.spaces.get(&id)?, locked.shard.parts.get_mut(&id)?);
        let is_free = if sharers == Sharers::Coming {
            space.is_attached && !space.is_closing
        } else {
            space.takes_background_work()
        };
        if !is_free || space.is_changing(pages) || part.is_being_protected(pages) || space.is_in_hand(pages) {
            return None;
        }
        let inherited = part.table.select(pages, |entry| may_be_shared(entry) && entry.is_settled());
        (!inherited.is_empty())
            .then(|| (space.handle.clone(), part.begin_protection(pages.clone(), false), inherited))
    });
    let Some((space, protection, inherited)) = claimed else { return false };
    // The kernel will not say until a fork has ended. The pages then stay charged in full, which is safe.
    let frames = shared_frames(&*space.process, pages, sharers).ok();
    let (mut own, mut newly_shared) = (0, 0);
    let ready = cache.shards.with(pages.start, |locked| {
        let (part, ledger) = locked.shard.part(id);
        let region = part.table.region_mut(pages.start, ledger);
        for (frames, &page) in
            frames.iter().flat_map(|frames| inherited.iter().map(move |page| (frames, page)))
        {
            match frames.get((page - pages.start) as usize) {
                Some(&Some(frame)) => {
                    newly_shared += u64::from(!region.entry(page).has(Entry::INHERITED));
                    region.share(page, frame, ledger)
                }
                _ => {
                    own += u64::from(region.entry(page).has(Entry::INHERITED));
                    region.set(page, region.entry(page).without(Entry::INHERITED), ledger)
                }
            }
        }
        cache.budget.copies.add(newly_shared);
        part.end_protection(&protection)
    });
    cache.budget.copies.settle(own);
    cache.resume(ready);
    cache.host.progressed();
    cache.settle();
    frames.is_some()
}

/// The frame of each page that is shared. Those pages are write-protected.
fn shared_frames(
    process: &dyn Process,
    pages: &Range<Page>,
    sharers: Sharers,
) -> io::Result<Vec<Option<u32>>> {
    let shared =
        |frame: Option<Frame>| frame.filter(|frame| sharers == Sharers::Coming || !frame.is_exclusive);
    let before = runs(
        pages
            .clone()
            .zip(process.frames(pages)?)
            .filter(|(_, frame)| shared(*frame).is_some())
            .map(|(page, _)| page),
    );
    let (Some(first), Some(last)) = (before.first(), before.last()) else { return Ok(Vec::new()) };
    let protected = first.start..last.end;
    process.protect(&protected)?;
    let number =
        |(page, frame)| shared(frame).filter(|_| protected.contains(&page)).map(|frame| frame.number);
    Ok(pages.clone().zip(process.frames(pages)?).map(number).collect())
}

/// Finds how many stored pages are distinct, as the memory nodes hold them.
pub fn recount(cache: &Cache) {
    if cache.shards.with(0, |locked| may_share_moved_pages(locked.spaces)) {
        cache.shards.with_all(recount_all);
    } else {
        cache.shards.for_each(|locked| recount_shard(locked.shard, 0));
    }
}

/// The same at one instant. Returns how many pages fewer the job has than it seemed to.
pub(crate) fn recount_all(all: &mut Barrier) -> u64 {
    let total = |all: &Barrier| all.shards.iter().map(|shard| shard.ledger.counts().total).sum::<u64>();
    let before = total(all);
    let moved = match may_share_moved_pages(all.spaces) {
        true => moved_duplicates(all),
        false => vec![0; all.shards.len()],
    };
    all.shards.iter_mut().zip(moved).for_each(|(shard, moved)| recount_shard(shard, moved));
    before.saturating_sub(total(all))
}

fn may_share_moved_pages(spaces: &Spaces) -> bool {
    spaces.len() > 1 && spaces.values().any(|space| space.layout.extents().any(Extent::has_moved))
}

/// Relatives' regions are in the same shard, unless one of them has moved its pages.
fn recount_shard(shard: &mut Shard, moved_duplicates: u64) {
    let mut by_address: BTreeMap<u64, Vec<&Region>> = BTreeMap::new();
    for (&index, region) in shard.parts.values().flat_map(|part| &part.table.regions) {
        let relatives = by_address.entry(index).or_default();
        let is_covered =
            relatives.iter().any(|other| other.stored() == REGION && other.has_digests_of(region));
        if region.stored() > 0 && !is_covered {
            relatives.push(region);
        }
    }
    let distinct: u64 = by_address.values().map(|relatives| distinct_versions(relatives)).sum();
    shard.ledger.recounted(distinct.saturating_sub(moved_duplicates));
}

/// For each shard, its stored versions that a relative has at a lower address.
fn moved_duplicates(all: &Barrier) -> Vec<u64> {
    let mut by_number: BTreeMap<u64, Vec<(Extent, &Region, usize)>> = BTreeMap::new();
    for (place, shard) in all.shards.iter().enumerate() {
        for (id, part) in &shard.parts {
            for (&index, region) in part.table.regions.iter().filter(|(_, region)| region.stored() > 0) {
                for extent in all.spaces[id].layout.within(&region_pages(index)) {
                    for numbered in regions_of(&(extent.numbers().start.0..extent.numbers().end.0)) {
                        by_number.entry(numbered).or_default().push((extent.clone(), region, place));
                    }
                }
            }
        }
    }
    let (mut duplicates, mut versions) = (vec![0; all.shards.len()], Vec::new());
    let shift = |extent: &Extent| extent.pages.start.wrapping_sub(extent.numbers().start.0);
    for (&numbered, parts) in &by_number {
        if parts.iter().all(|(extent, ..)| shift(extent) == shift(&parts[0].0)) {
            continue;
        }
        for number in region_pages(numbered) {
            versions.clear();
            versions.extend(parts.iter().filter_map(|(extent, region, place)| {
                let page =
                    Some(number.wrapping_add(shift(extent))).filter(|page| extent.pages.contains(page))?;
                Some((region.version(page)?, page, *place))
            }));
            versions.sort_unstable();
            versions.dedup();
            versions
                .windows(2)
                .filter(|pair| pair[0].0 == pair[1].0)
                .for_each(|pair| duplicates[pair[1].2] += 1);
        }
    }
    duplicates
}

fn distinct_versions(relatives: &[&Region]) -> u64 {
    if let [only] = relatives {
        return only.stored();
    }
    let mut versions = Vec::with_capacity(relatives.len());
    let distinct_at = |page| {
        versions.clear();
        versions.extend(relatives.iter().filter_map(|region| region.version(page)));
        versions.sort_unstable();
        versions.dedup();
        versions.len() as u64
    };
    (0..REGION).map(distinct_at).sum()
}
