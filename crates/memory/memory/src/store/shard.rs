//! One job's part of one group: the unit that changes are ordered for, and that is handed over.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use sk_protocol::checkpoints::Generation;
use sk_protocol::memory::{Sequence, ShardImage, SharedLayout, Usage};
use sk_protocol::page::{DigestKey, Mapping, PageNumber, PageVersion, REGION_PAGES, SpaceId};

use super::Page;
use super::contents::Contents;
use super::region::Region;
use super::versions::Version;

/// The most that these take on the wire.
const SPACE_BYTES: usize = 10;
const SLOT_BYTES: usize = 14;
const MAPPING_BYTES: usize = 30;
/// What an entry takes of a tree whose nodes are half full.
const LAYOUT_ENTRY_BYTES: usize = 64;

/// What is left of a shard's image. The shard's tables must not change while it is in use.
pub struct ImageCursor {
    part: u64,
    layouts: Vec<SharedLayout>,
    region: u64,
    table: usize,
}

pub struct Shard<F> {
    pub digest_key: DigestKey,
    /// The whole job's.
    pub reservation_bytes: u64,
    pub applied: Sequence,
    /// Some changes were lost with both their nodes, so the tables may name pages that are no longer current.
    /// Reads name the version that they want, and do not mind.
    pub has_gaps: bool,
    /// The change at which this very node last found some to be missing.
    pub gap_before: Option<Sequence>,
    layouts: BTreeMap<SpaceId, Arc<[Mapping]>>,
    /// Boxed, since a tree takes room for eleven and most shards have one or two.
    regions: BTreeMap<u64, Box<Region<F>>>,
    /// No region lacks any contents, which spares each report a look at all of them.
    is_known_whole: AtomicBool,
    /// Some page has been given up here, ever. That spares the same look for lost ones.
    has_given_up: bool,
}

impl<F: Page> Shard<F> {
    pub fn new(digest_key: DigestKey) -> Self {
        Self {
            digest_key,
            reservation_bytes: 0,
            applied: Sequence(0),
            has_gaps: false,
            gap_before: None,
            layouts: BTreeMap::new(),
            regions: BTreeMap::new(),
            is_known_whole: false.into(),
            has_given_up: false,
        }
    }

    /// It has tables of its own, shares every frame, and counts its changes afresh.
    fn copy(&self) -> Self {
        let regions = self.regions().map(|(number, region)| (number, Box::new(region.copy()))).collect();
        let Self { has_gaps, has_given_up, .. } = *self;
        Self { has_gaps, has_given_up, layouts: self.layouts.clone(), regions, ..Self::new(self.digest_key) }
    }

    pub fn contents(&self, page: PageVersion) -> Option<&Contents<F>> {
        self.region(page.number.region())?.contents(page)
    }

    /// Whether the page's contents are here, in any form.
    pub fn has(&self, page: PageVersion) -> bool {
        self.contents(page).is_some_and(Contents::is_here)
    }

    /// Whether a space of the running job has it, and not only a checkpoint.
    pub fn is_live(&self, page: PageVersion) -> bool {
        self.region(page.number.region()).is_some_and(|region| region.is_live(page))
    }

    /// Does nothing if no table has that version.
    pub fn set_contents(&mut self, page: PageVersion, contents: Contents<F>) {
        self.has_given_up |= matches!(contents, Contents::Lost);
        self.change(page, |version| version.contents = contents);
    }

    /// Shares the contents that it wants and `other` has.
    pub fn fill_from(&mut self, other: &Self) {
        for region in Vec::from_iter(self.wanting_regions()) {
            for page in Vec::from_iter(self.wanted(region)) {
                if let Some(contents) = other.contents(page).filter(|contents| contents.is_here()) {
                    self.set_contents(page, contents.clone());
                }
            }
        }
    }

    pub(super) fn change(&mut self, page: PageVersion, change: impl FnOnce(&mut Version<F>)) {
        if let Some(region) = self.regions.get_mut(&page.number.region()) {
            region.change(page, change);
            *self.is_known_whole.get_mut() &= region.counts().wanted == 0;
        }
    }

    /// The pages are all in one region.
    pub fn write(&mut self, spaces: &[SpaceId], pages: &[PageVersion], frames: &[F]) {
        if !spaces.is_empty() {
            self.regions.entry(pages[0].number.region()).or_default().write(spaces, pages, frames);
        }
    }

    pub fn fork(&mut self, parent: SpaceId, child: SpaceId) {
        self.regions.values_mut().for_each(|region| region.fork(parent, child));
        if let Some(layout) = self.layouts.get(&parent).cloned() {
            self.layouts.insert(child, layout);
        }
    }

    pub fn discard(&mut self, space: SpaceId, pages: &Range<PageNumber>) {
        if pages.is_empty() {
            return;
        }
        let (first, last) = (pages.start, PageNumber(pages.end.0 - 1));
        let emptied = self.regions.extract_if(first.region()..=last.region(), |&number, region| {
            let start = if number == first.region() { first.slot() } else { 0 };
            let end = if number == last.region() { last.slot() + 1 } else { REGION_PAGES };
            region.discard(space, start..end);
            region.is_empty()
        });
        emptied.for_each(drop);
    }

    pub fn set_layout(&mut self, space: SpaceId, layout: Arc<[Mapping]>) {
        self.layouts.insert(space, layout);
    }

    pub fn drop_space(&mut self, space: SpaceId) {
        self.discard(space, &(PageNumber(0)..PageNumber(u64::MAX)));
        self.layouts.remove(&space);
    }

    pub fn keep(&mut self, generation: Generation) {
        self.rename_spaces(|space| {
            let own = generation.original_of(space).is_none().then_some(space);
            own.into_iter().chain((!space.is_kept()).then(|| generation.copy_of(space)))
        });
        self.layouts.insert(generation.marker(), Arc::default());
    }

    pub fn forget_checkpoints(&mut self, except: Option<Generation>) {
        let is_spared = |space| except.is_some_and(|generation| generation.original_of(space).is_some());
        self.rename_spaces(|space| (!space.is_kept() || is_spared(space)).then_some(space));
    }

    pub fn forget_checkpoint(&mut self, generation: Generation) {
        self.rename_spaces(|space| generation.original_of(space).is_none().then_some(space));
    }

    pub fn drop_live_spaces(&mut self) {
        self.rename_spaces(|space| space.is_kept().then_some(space));
    }

    pub fn has_standby_checkpoints(&self) -> bool {
        let mut kept = self.layouts.keys().rev().take_while(|space| space.is_kept());
        kept.any(|&space| Generation::PINNED.original_of(space).is_none())
    }

    /// The shard with which a later stay begins: a checkpoint's spaces if one is named, or else the live ones.
    pub fn heir(&self, checkpoint: Option<Generation>) -> Option<Self> {
        let mut heir = self.copy();
        match checkpoint {
            Some(generation) if !self.layouts.contains_key(&generation.marker()) => return None,
            Some(generation) => heir.rename_spaces(|space| {
                generation.original_of(space).filter(|_| space != generation.marker())
            }),
            None => heir.forget_checkpoints(None),
        }
        Some(heir)
    }

    fn rename_spaces<I: IntoIterator<Item = SpaceId>>(&mut self, rename: impl Fn(SpaceId) -> I) {
        self.regions.retain(|_, region| {
            region.rename_spaces(&rename);
            !region.is_empty()
        });
        for (space, layout) in std::mem::take(&mut self.layouts) {
            self.layouts.extend(rename(space).into_iter().map(|space| (space, layout.clone())));
        }
    }

    pub fn frame_count(&self) -> usize {
        self.regions.values().map(|region| region.counts().all as usize).sum()
    }

    /// The pages that its tables name and no node has.
    pub fn lost_count(&self) -> usize {
        let regions = self.regions.values().take_while(|_| self.has_given_up);
        regions.map(|region| region.counts().lost() as usize).sum()
    }

    pub fn lost_live_pages(&self) -> impl Iterator<Item = PageVersion> {
        let regions = self.regions().filter(|(_, region)| region.counts().lost() > 0);
        let lost = regions.flat_map(|(number, _)| self.versions(number, |it| matches!(it, Contents::Lost)));
        lost.filter(|&page| self.is_live(page))
    }

    pub fn wanted_count(&self) -> usize {
        if self.is_known_whole.load(Relaxed) {
            return 0;
        }
        let count = self.regions.values().map(|region| region.counts().wanted as usize).sum();
        self.is_known_whole.store(count == 0, Relaxed);
        count
    }

    /// The regions that lack some contents.
    pub fn wanting_regions(&self) -> impl Iterator<Item = u64> {
        self.regions.iter().filter(|(_, region)| region.counts().wanted > 0).map(|(&number, _)| number)
    }

    pub fn wanted(&self, region: u64) -> impl Iterator<Item = PageVersion> {
        self.versions(region, |contents| matches!(contents, Contents::Wanted))
    }

    pub fn held(&self, region: u64) -> Vec<PageVersion> {
        self.versions(region, Contents::is_here).collect()
    }

    pub(super) fn region(&self, number: u64) -> Option<&Region<F>> {
        self.regions.get(&number).map(Box::as_ref)
    }

    pub(super) fn regions(&self) -> impl Iterator<Item = (u64, &Region<F>)> {
        self.regions.iter().map(|(&number, region)| (number, &**region))
    }

    fn versions(&self, region: u64, choose: fn(&Contents<F>) -> bool) -> impl Iterator<Item = PageVersion> {
        let versions = self.region(region).into_iter().flat_map(Region::versions);
        versions.filter(move |version| choose(&version.contents)).map(move |version| page_of(region, version))
    }

    /// The version that a space has at each place in a region.
    pub fn table(&self, space: SpaceId, region: u64) -> Vec<Option<PageVersion>> {
        let tables = self.region(region);
        let version = |slot| {
            Some(PageVersion { number: number(region, slot), digest: tables?.digest_at(space, slot)? })
        };
        (0..REGION_PAGES).map(version).collect()
    }

    pub fn add_usage(&self, usage: &mut Usage) {
        usage.frames += self.frame_count() as u64;
        for (space, pages, shared_pages) in self.regions.values().flat_map(|region| region.usage()) {
            let space = usage.spaces.entry(space).or_default();
            space.pages += pages as u64;
            space.shared_pages += shared_pages as u64;
        }
        for (&space, layout) in self.layouts.iter().filter(|(space, _)| !space.is_kept()) {
            usage.spaces.entry(space).or_default().layout = Some(layout.clone());
        }
    }

    /// What it takes itself, and its layouts, without its regions.
    pub(super) fn heap_bytes(&self) -> usize {
        let share = |layout| {
            LAYOUT_ENTRY_BYTES + size_of_val::<[Mapping]>(Arc::as_ref(layout)) / Arc::strong_count(layout)
        };
        2 * size_of::<Self>() + self.layouts.values().map(share).sum::<usize>()
    }

    pub fn begin_image(&self) -> ImageCursor {
        let (mut places, mut layouts) = (BTreeMap::new(), Vec::<SharedLayout>::new());
        for (&space, layout) in &self.layouts {
            let place = *places.entry(Arc::as_ptr(layout).addr()).or_insert_with(|| {
                layouts.push((Vec::new(), layout.clone()));
                layouts.len() - 1
            });
            layouts[place].0.push(space);
        }
        ImageCursor { part: 0, layouts, region: 0, table: 0 }
    }

    /// A part ends with the table or the layout that brings it to `limit_bytes`.
    pub fn image_part(&self, cursor: &mut ImageCursor, limit_bytes: usize) -> ShardImage {
        let mut image = ShardImage {
            part: cursor.part,
            is_last: false,
            digest_key: self.digest_key,
            reservation_bytes: self.reservation_bytes,
            applied: self.applied,
            has_gaps: self.has_gaps,
            layouts: Vec::new(),
            regions: Vec::new(),
        };
        cursor.part += 1;
        let mut bytes = 0;
        while let Some((spaces, layout)) = cursor.layouts.pop_if(|_| bytes < limit_bytes) {
            bytes += spaces.len() * SPACE_BYTES + layout.len() * MAPPING_BYTES;
            image.layouts.push((spaces, layout));
        }
        for (&number, region) in self.regions.range(cursor.region..) {
            let first = if number == cursor.region { cursor.table } else { 0 };
            for (place, table) in (first..).zip(region.images_from(first)) {
                if bytes >= limit_bytes {
                    (cursor.region, cursor.table) = (number, place);
                    return image;
                }
                bytes += (table.spaces.len() + 1) * SPACE_BYTES + table.slots.len() * SLOT_BYTES;
                match image.regions.last_mut().filter(|(last, _)| *last == number) {
                    Some((_, tables)) => tables.push(table),
                    None => image.regions.push((number, vec![table])),
                }
            }
        }
        ShardImage { is_last: cursor.layouts.is_empty(), ..image }
    }

    /// Keeps whatever contents of `old` the image still names, and wants the rest.
    pub fn add_image_part(&mut self, image: ShardImage, old: Option<&Self>) {
        *self.is_known_whole.get_mut() = false;
        (self.reservation_bytes, self.applied, self.has_gaps) =
            (image.reservation_bytes, image.applied, image.has_gaps);
        for (spaces, layout) in image.layouts {
            self.layouts.extend(spaces.into_iter().map(|space| (space, layout.clone())));
        }
        for (number, tables) in image.regions {
            let (region, old) =
                (self.regions.entry(number).or_default(), old.and_then(|old| old.region(number)));
            tables.into_iter().for_each(|table| region.add_table(table, old, Contents::is_here));
        }
        for (number, old) in old.filter(|_| image.is_last).into_iter().flat_map(Self::regions) {
            self.region(number)
                .inspect(|region| region.has_moved.store(old.has_moved.load(Relaxed), Relaxed));
        }
    }
}

pub(super) fn page_of<F>(region: u64, version: &Version<F>) -> PageVersion {
    PageVersion { number: number(region, version.slot.into()), digest: version.digest }
}

fn number(region: u64, slot: usize) -> PageNumber {
    PageNumber(region.wrapping_mul(REGION_PAGES as u64) + slot as u64)
}
