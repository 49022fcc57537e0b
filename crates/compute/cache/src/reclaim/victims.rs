//! Chooses and claims the pages of one batch, all from one address space.

use std::ops::Range;
use std::sync::Arc;

use sk_protocol::page::SpaceId;

use crate::buffers::Buffer;
use crate::cache::Cache;
use crate::shard::{Part, Protection, Shard};
use crate::space::{AddressSpace, Space};
use crate::table::{
    ALL_PAGES, Entry, Extent, Page, Places, REGION, Region, SHARED_SPACE, STRIPE, aligned_around, overlap,
    overlaps, region_pages, regions_of, runs,
};

/// Each part costs two TLB shootdowns, so beyond these a batch may as well end.
const MOST_PARTS: usize = 8;
/// The spared pages of a whole region would have to come back one by one. So it stays, unless one page in this many is not spared.
const WHOLE_VICTIM_SHARE: u64 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    /// Write-protect a span, copy, and drop: a few TLB shootdowns however scattered the pages are.
    Protect,
    /// Leave the pages where they are.
    Copy,
    /// Only drop them. The kernel hands us a shared page's stores by itself.
    Drop,
}

impl Method {
    /// Whether a victim has to be read, to see if it has changed.
    fn suspects(self, entry: Entry) -> bool {
        self != Self::Drop && !entry.has(Entry::CLEAN)
    }
}

pub struct Batch {
    pub space: Arc<Space>,
    pub method: Method,
    pub parts: Vec<Victims>,
}

/// Busy pages of one stripe and one extent, ascending.
pub struct Victims {
    pub protection: Protection,
    pub extent: Extent,
    /// Those that may have changed, and those that cannot have.
    pub suspects: Vec<Page>,
    pub clean: Vec<Page>,
    /// Where protection is lifted afterwards. Elsewhere some pages must keep it, and the others' next store lifts it.
    pub to_lift: Vec<Range<Page>>,
}

impl Batch {
    pub fn len(&self) -> u64 {
        self.parts.iter().map(|part| (part.suspects.len() + part.clean.len()) as u64).sum()
    }

    fn suspects(&self) -> u64 {
        self.parts.iter().map(|part| part.suspects.len() as u64).sum()
    }
}

/// Says which cached pages a search may take.
pub trait Judge {
    /// Those of `places` that it may, in the region with this index.
    fn victims(&mut self, space: SpaceId, index: u64, region: &Region, places: Places) -> Places;

    /// Those of `places` that are surely no victims, whatever their neighbours are.
    fn spared(&self, _region: &Region, _places: Places) -> Places {
        Places::default()
    }

    /// These pages of one region are about to be claimed.
    fn chosen(&mut self, _space: SpaceId, _region: &Region, _victims: &[Page]) {}
}

impl<F: Fn(Entry) -> bool> Judge for F {
    fn victims(&mut self, _: SpaceId, _: u64, region: &Region, places: Places) -> Places {
        places.filter(|place| self(region.entry(place)))
    }
}

/// Builds one batch, from one stripe after another.
pub struct Search<'a, V> {
    cache: &'a Cache,
    /// For the space at hand.
    method: Method,
    in_scope: &'a dyn Fn((SpaceId, u64), &Region) -> bool,
    judge: V,
    batch: Option<Batch>,
    buffer: Option<Buffer>,
    is_complete: bool,
    lacks_buffer: bool,
}

impl<'a, V: Judge> Search<'a, V> {
    pub fn new(cache: &'a Cache, in_scope: &'a dyn Fn((SpaceId, u64), &Region) -> bool, judge: V) -> Self {
        Self {
            cache,
            method: Method::Protect,
            in_scope,
            judge,
            batch: None,
            buffer: None,
            is_complete: false,
            lacks_buffer: false,
        }
    }

    pub fn goes_on_in(&self, space: SpaceId) -> bool {
        !self.is_complete && self.batch.as_ref().is_none_or(|batch| batch.space.id == space)
    }

    /// Claims victims between `from` and the end of its stripe. Returns where it stopped.
    pub fn collect(&mut self, id: SpaceId, mut from: Page) -> Page {
        let (cache, end) = (self.cache, aligned_around(from, STRIPE).end);
        self.method = if id == SHARED_SPACE { Method::Drop } else { Method::Protect };
        cache.shards.with(from, |locked| {
            let Some(space) = locked.spaces.get(&id).filter(|space| space.takes_background_work()) else {
                return end;
            };
            while !self.is_complete {
                let Some((pages, is_whole)) = self.choose(space, locked.shard.part(id).0, from..end) else {
                    return end;
                };
                let table = &locked.shard.part(id).0.table;
                let needs_buffer = pages.iter().any(|&page| self.method.suspects(table.entry(page)));
                if needs_buffer && self.buffer.is_none() && (!is_whole || self.batch.is_none()) {
                    let size = if is_whole { REGION } else { cache.budget.geometry().scattered_batch() };
                    self.buffer = cache.eviction_buffers.take(size, 0);
                    self.lacks_buffer = self.buffer.is_none();
                }
                if self.lacks_buffer || (is_whole && self.batch.is_some()) {
                    self.is_complete = true;
                    return pages[0];
                }
                from = pages[pages.len() - 1] + 1;
                for group in pages.chunk_by(|a, b| a / REGION == b / REGION) {
                    self.judge.chosen(id, table.region(group[0]).expect("it has cached pages"), group);
                }
                let victims = claim(cache, space, locked.shard, pages, self.method);
                let batch = self.batch.get_or_insert_with(|| Batch {
                    space: space.handle.clone(),
                    method: self.method,
                    parts: Vec::new(),
                });
                batch.parts.push(victims);
                let (suspects, all) = self.allowance();
                let most = cache.budget.geometry().scattered_batch();
                self.is_complete = is_whole
                    || suspects < most / 4
                    || all < most / 2
                    || self.batch.as_ref().is_some_and(|it| it.parts.len() == MOST_PARTS);
            }
            from
        })
    }

    /// It is an error if there were victims, but no buffer for them.
    pub fn finish(self) -> Result<Option<(Batch, Option<Buffer>)>, ()> {
        match self.batch {
            None if self.lacks_buffer => Err(()),
            batch => Ok(batch.map(|batch| (batch, self.buffer))),
        }
    }

    /// How many more pages the batch may take: those that have to be copied, and in all.
    fn allowance(&self) -> (u64, u64) {
        let most = self.cache.budget.geometry().scattered_batch();
        let most = self.buffer.as_ref().map_or(most, |buffer| most.min((buffer.len() >> 12) as u64));
        let (suspects, all) = self.batch.as_ref().map_or((0, 0), |batch| (batch.suspects(), batch.len()));
        (most.saturating_sub(suspects), (2 * most).saturating_sub(all))
    }

    /// The next victims within one extent, and whether they are a whole region.
    fn choose(
        &mut self,
        space: &AddressSpace,
        part: &Part,
        within: Range<Page>,
    ) -> Option<(Vec<Page>, bool)> {
        let (mut suspects_left, most) = self.allowance();
        let (mut victims, mut end) = (Vec::<Page>::new(), within.end);
        let may_protect = |pages: &Range<Page>| !space.is_changing(pages) && !part.is_being_protected(pages);
        for (&index, region) in
            part.table.regions.range(regions_of(&within)).filter(|(_, region)| region.cached() > 0)
        {
            let pages = overlap(&region_pages(index), &(within.start..end));
            if pages.is_empty() {
                break;
            }
            let (id, cached) = (space.handle.id, region.cached_places());
            let pages_at = |places: Places| places.into_iter().map(move |place| index * REGION + place);
            let pins: Vec<_> = space.pins.iter().filter(|pin| overlaps(pin, &region_pages(index))).collect();
            let span = victims.first().copied().unwrap_or(pages.start)..pages.end;
            let goes_alone = pins.is_empty() && self.goes_alone(space, region, &region_pages(index));
            if !(self.in_scope)((id, index), region)
                || goes_alone
                || (!victims.is_empty() && !may_protect(&span))
            {
                let is_due = goes_alone
                    && (self.in_scope)((id, index), region)
                    && region.typical().is_some_and(|place| {
                        self.judge.victims(id, index, region, Places::of(&(place..place + 1))).has(place)
                    })
                    && (cached & !self.judge.spared(region, cached)).count()
                        >= region.cached() / WHOLE_VICTIM_SHARE;
                match victims.is_empty() {
                    true if is_due && !region.has_busy_pages() && may_protect(&region_pages(index)) => {
                        return Some((pages_at(cached).collect(), true));
                    }
                    true => continue,
                    false => break,
                }
            }
            let is_clear = may_protect(&pages);
            let is_free = |page: &Page| !pins.iter().any(|pin| pin.contains(page));
            for page in
                pages_at(self.judge.victims(id, index, region, cached & Places::of(&pages))).filter(is_free)
            {
                // Another batch may have the first part of this region.
                if !is_clear && !may_protect(&(victims.first().copied().unwrap_or(page)..page + 1)) {
                    if victims.is_empty() { continue } else { return Some((victims, false)) }
                }
                if victims.is_empty() {
                    end = end.min(end_of_span(space, page));
                }
                let is_suspect = self.method.suspects(region.entry(page));
                if page >= end || victims.len() as u64 == most || (is_suspect && suspects_left == 0) {
                    return (!victims.is_empty()).then_some((victims, false));
                }
                suspects_left -= u64::from(is_suspect);
                victims.push(page);
            }
        }
        (!victims.is_empty()).then_some((victims, false))
    }

    /// Whether a region was filled in bulk, and can leave in one piece.
    fn goes_alone(&self, space: &AddressSpace, region: &Region, pages: &Range<Page>) -> bool {
        region.whole
            && self.cache.budget.geometry().batch == REGION
            && space.layout.at(pages.start).is_some_and(|extent| pages.end <= extent.pages.end)
    }
}

/// How far a span that begins at `first` may reach.
fn end_of_span(space: &AddressSpace, first: Page) -> Page {
    let extent = space.layout.at(first).expect("a cached page is mapped");
    // The whole span is write-protected, which would fail an exiting thread's store to a pinned word.
    space.pins.iter().map(|pin| pin.start).filter(|&start| start > first).fold(extent.pages.end, Page::min)
}

fn claim(
    cache: &Cache,
    space: &AddressSpace,
    shard: &mut Shard,
    pages: Vec<Page>,
    method: Method,
) -> Victims {
    cache.budget.leaving.replace(0, pages.len() as u64);
    let (part, ledger) = shard.part(space.handle.id);
    let span = pages[0]..pages[pages.len() - 1] + 1;
    part.table.update(&pages, ledger, |entry| entry.with(Entry::BUSY));
    let (clean, suspects): (Vec<Page>, Vec<Page>) =
        pages.iter().partition(|&&page| !method.suspects(part.table.entry(page)));
    let mut to_lift = Vec::new();
    if let (Method::Protect, [first, .., last]) = (method, &suspects[..])
        && last - first >= suspects.len() as u64
    {
        let protected = *first..last + 1;
        let is_open =
            |index: &u64| part.table.regions.get(index).is_none_or(|region| !region.has_protected_pages());
        let open = runs(regions_of(&protected).filter(is_open));
        to_lift.extend(
            open.iter().map(|regions| overlap(&(regions.start * REGION..regions.end * REGION), &protected)),
        );
    }
    let extent = space.layout.at(span.start).expect("a cached page is mapped").part(span.clone());
    Victims { protection: part.begin_protection(span, true), extent, suspects, clean, to_lift }
}

/// Claims the first cached pages `within` a space, to be copied. Fails with `Some` when none is left, and `None` if it must wait.
pub fn next_to_flush(cache: &Cache, id: SpaceId, within: Range<Page>) -> Result<Batch, Option<()>> {
    let from = within.start;
    cache.shards.with_all(|all| {
        let space = all.spaces.get(&id).filter(|space| !space.is_closing).ok_or(Some(()))?;
        let first_in = |shard: &Shard| {
            let mut regions = shard.parts[&id].table.regions.range(regions_of(&within));
            regions.find_map(|(index, region)| {
                region
                    .cached_places()
                    .into_iter()
                    .map(|place| index * REGION + place)
                    .find(|page| within.contains(page))
            })
        };
        let next =
            all.shards.iter().enumerate().filter_map(|(index, shard)| Some((first_in(shard)?, index))).min();
        if next.is_none() && within.end < ALL_PAGES.end {
            return Err(Some(()));
        }
        // Only the last step looks at the whole space, or a flush would take quadratic time and wait for every fault.
        let passed = next.map_or(ALL_PAGES, |(first, _)| from..aligned_around(first, REGION).end);
        if !space.may_be_read() || !all.shards.iter().all(|shard| shard.parts[&id].is_quiet(&passed)) {
            return Err(None);
        }
        let Some((first, index)) = next else {
            let tables = all.shards.iter().map(|shard| &shard.parts[&id].table);
            let mut banked: Vec<_> = tables.flat_map(|table| table.banked(&ALL_PAGES)).collect();
            banked.sort_unstable_by_key(|(pages, _)| pages.start);
            cache.store.set_layout(id, space.layout.mappings(&banked));
            return Err(Some(()));
        };
        let shard = &mut all.shards[index];
        let end = aligned_around(first, REGION)
            .end
            .min(within.end)
            .min(space.layout.at(first).expect("a cached page is mapped").pages.end);
        let mut pages = shard.parts[&id].table.select(&(first..end), Entry::is_settled);
        pages.truncate(cache.budget.geometry().scattered_batch() as usize);
        let parts = vec![claim(cache, space, shard, pages, Method::Copy)];
        Ok(Batch { space: space.handle.clone(), method: Method::Copy, parts })
    })
}
