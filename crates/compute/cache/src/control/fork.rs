//! Gives a forked child its parent's table, as it was at the instant that the kernel copied the pages.
//!
//! Call [`begin`], wait until the space is quiet, call [`prepare`], and let the kernel run the call. Pass its fork
//! event to [`add_child`], if there is one, and then [`end`].

use std::collections::BTreeSet;
use std::sync::Arc;

use sk_protocol::page::SpaceId;

use crate::banks;
use crate::cache::Cache;
use crate::host::lock_events;
use crate::policy::Heuristic;
use crate::shard::Part;
use crate::shards::Barrier;
use crate::sharing;
use crate::space::{AddressSpace, ForkState, Space};
use crate::table::{Counts, Inheritance, Origin, Region};
use crate::trace::Event;

/// A process forked without our being told, so its child's memory is unknown.
#[derive(Debug)]
pub struct Unseen;

/// The pages that a child is expected to need, if the cache holds a parent and its present children, but not one more.
pub fn crowding(cache: &Cache, id: SpaceId) -> Option<u64> {
    let (lineage, budget) = (cache.shards.with_space(id, |space| space.lineage)?, &cache.budget);
    let child = lineage.child_size.filter(|_| cache.policies().has(Heuristic::DelayedForks))?;
    let fitting = budget.capacity().saturating_sub(lineage.size).checked_div(child)?;
    (1..=lineage.children).contains(&fitting).then_some(child)
}

/// A space has one fork at a time.
pub fn begin(cache: &Cache, id: SpaceId) {
    assert!(
        matches!(enter(cache, id, ForkState::Draining), None | Some(ForkState::None)),
        "two forks at once"
    );
}

pub fn prepare(cache: &Cache, id: SpaceId) {
    sharing::prepare_fork(cache, id);
    // Even a fork that fails leaves the pages that it has reached to be copied at their next store.
    cache.shards.for_each(|locked| {
        let part = locked.shard.parts.get_mut(&id).into_iter();
        part.flat_map(|part| part.table.regions.values_mut()).for_each(Region::forget_exclusive);
    });
    enter(cache, id, ForkState::UnderWay);
}

/// The child's id, if the kernel got as far as copying the parent.
pub fn end(cache: &Cache, parent: &Space) -> Option<SpaceId> {
    let events = lock_events(parent, &*cache.host);
    let state = cache.shards.with_all(|all| {
        all.spaces.get_mut(&parent.id).map(|it| std::mem::replace(&mut it.fork, ForkState::None))
    });
    drop(events);
    release_waiters(cache, parent.id);
    if let ForkState::Born(child) = state? { Some(child) } else { None }
}

/// Whether a parent's pages are being kept for its later workers.
pub fn has_server(cache: &Cache) -> bool {
    cache.fork_server.id().is_some()
}

/// Whether any space is forking, and so cannot be evicted from.
pub fn is_any_under_way(cache: &Cache) -> bool {
    cache.shards.with(0, |locked| locked.spaces.values().any(AddressSpace::is_forking))
}

/// The caller has held the parent's [`Space::events`] since before it read the event.
pub fn add_child(cache: &Cache, parent: SpaceId, child: Arc<Space>) -> Result<(), Unseen> {
    cache.shards.with_all(|all| {
        let space =
            all.spaces.get_mut(&parent).filter(|space| space.fork == ForkState::UnderWay).ok_or(Unseen)?;
        space.fork = ForkState::Born(child.id);
        cache.host.record(parent, &|| Event::Forked(child.id));
        let tables = all.shards.iter().map(|shard| &shard.parts[&parent].table);
        let regions = tables.clone().flat_map(|table| table.regions.values());
        let lineage = space.lineage.fork(parent, regions, cache.budget.now());
        let touched = BTreeSet::from_iter(tables.flat_map(|table| table.regions.keys().copied()));
        let (mut layout, grown) = (space.layout.fork(child.id, touched.into_iter()), space.grown.clone());
        let omitted: Vec<_> =
            layout.extents().filter(|extent| extent.inheritance != Inheritance::Copy).cloned().collect();
        let sure = |all: &Barrier| {
            let counts: Counts = all.shards.iter().map(|shard| shard.ledger.counts()).sum();
            counts.cached - counts.inherited - counts.shared
        };
        let sure_before = sure(all);
        let (mut has_stored, mut discards) = (false, Vec::new());
        for shard in &mut all.shards {
            let (part, ledger) = shard.part(parent);
            let stored_before = ledger.stored();
            let mut table = part.table.fork(ledger);
            has_stored |= ledger.stored() > stored_before;
            for extent in &omitted {
                discards.extend(
                    table.forget(&extent.pages, ledger).into_iter().map(|bank| extent.numbers_in(bank)),
                );
            }
            let (mut born, [parents, childs]) = (Part::new(table), banks::after_fork(child.id));
            (part.bank, born.bank) = (parents, childs);
            shard.parts.insert(child.id, born);
        }
        cache.budget.copies.lower_to(cache.budget.doubtful());
        cache.budget.copies.add(sure_before - sure(all));
        for extent in omitted {
            layout.remove(&extent.pages);
            if extent.inheritance == Inheritance::Wipe {
                layout.add(extent.pages, Origin::Zero, Inheritance::Wipe);
            }
        }
        // These only queue, and the barrier keeps them ahead of any later write by either process.
        if has_stored {
            cache.store.fork(parent, child.id);
            discards.into_iter().for_each(|numbers| cache.store.discard(child.id, numbers));
        }
        all.spaces
            .insert(child.id, AddressSpace { grown, lineage, ..AddressSpace::new(child, layout, false) });
        Ok(())
    })?;
    release_waiters(cache, parent);
    Ok(())
}

fn enter(cache: &Cache, id: SpaceId, state: ForkState) -> Option<ForkState> {
    let old = cache
        .shards
        .with_all(|all| all.spaces.get_mut(&id).map(|space| std::mem::replace(&mut space.fork, state)));
    if state == ForkState::UnderWay {
        release_waiters(cache, id);
    }
    old
}

fn release_waiters(cache: &Cache, id: SpaceId) {
    let mut waiters = Vec::new();
    cache.shards.for_each(|locked| {
        waiters.extend(locked.shard.parts.get_mut(&id).into_iter().flat_map(|part| part.release(|_| true)))
    });
    cache.resume(waiters);
    cache.host.progressed();
    cache.settle();
}
