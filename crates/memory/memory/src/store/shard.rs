//! One job's part of one group: the unit that changes are ordered for, and that is handed over whole.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use sk_protocol::memory::{Sequence, ShardImage, Usage};
use sk_protocol::page::{DigestKey, Mapping, PageNumber, PageVersion, REGION_PAGES, SpaceId};

use super::Page;
use super::contents::Contents;
use super::region::Region;
use super::versions::Version;

pub struct Shard<F> {
    pub digest_key: DigestKey,
    pub applied: Sequence,
    /// Some changes were lost with both their nodes, so the tables may name pages that are no longer current.
    /// Reads name the version that they want, and do not mind.
    pub has_gaps: bool,
    layouts: BTreeMap<SpaceId, Arc<[Mapping]>>,
    /// Boxed, since a tree takes room for eleven and most shards have one or two.
    regions: BTreeMap<u64, Box<Region<F>>>,
}

impl<F: Page> Shard<F> {
    pub fn new(digest_key: DigestKey) -> Self {
        Self {
            digest_key,
            applied: Sequence(0),
            has_gaps: false,
            layouts: BTreeMap::new(),
            regions: BTreeMap::new(),
        }
    }

    pub fn contents(&self, page: PageVersion) -> Option<&Contents<F>> {
        self.region(page.number.region())?.contents(page)
    }

    /// Whether the page's contents are here, in any form.
    pub fn has(&self, page: PageVersion) -> bool {
        self.contents(page).is_some_and(Contents::is_here)
    }

    /// Does nothing if no table has that version.
    pub fn set_contents(&mut self, page: PageVersion, contents: Contents<F>) {
        self.change(page, |version| version.contents = contents);
    }

    pub(super) fn change(&mut self, page: PageVersion, change: impl FnOnce(&mut Version<F>)) {
        if let Some(region) = self.regions.get_mut(&page.number.region()) {
            region.change(page, change);
        }
    }

    /// The pages are all in one region.
    pub fn map(&mut self, spaces: &[SpaceId], pages: &[PageVersion]) {
        if !spaces.is_empty() {
            self.regions.entry(pages[0].number.region()).or_default().map(spaces, pages);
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

    pub fn frame_count(&self) -> usize {
        self.regions.values().map(|region| region.counts().all as usize).sum()
    }

    pub fn wanted_count(&self) -> usize {
        self.regions.values().map(|region| region.counts().wanted as usize).sum()
    }

    /// The regions that lack some contents.
    pub fn wanting_regions(&self) -> impl Iterator<Item = u64> {
        self.regions.iter().filter(|(_, region)| region.counts().wanted > 0).map(|(&number, _)| number)
    }

    pub fn wanted(&self, region: u64) -> Vec<PageVersion> {
        self.versions(region, |contents| matches!(contents, Contents::Wanted))
    }

    pub fn held(&self, region: u64) -> Vec<PageVersion> {
        self.versions(region, Contents::is_here)
    }

    pub(super) fn region(&self, number: u64) -> Option<&Region<F>> {
        self.regions.get(&number).map(Box::as_ref)
    }

    pub(super) fn regions(&self) -> impl Iterator<Item = (u64, &Region<F>)> {
        self.regions.iter().map(|(&number, region)| (number, &**region))
    }

    fn versions(&self, region: u64, choose: fn(&Contents<F>) -> bool) -> Vec<PageVersion> {
        let versions = self.region(region).into_iter().flat_map(Region::versions);
        versions.filter(|version| choose(&version.contents)).map(|version| page_of(region, version)).collect()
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
        for (&space, layout) in &self.layouts {
            usage.spaces.entry(space).or_default().layout = Some(layout.clone());
        }
    }

    pub fn image(&self) -> ShardImage {
        ShardImage {
            digest_key: self.digest_key,
            applied: self.applied,
            has_gaps: self.has_gaps,
            layouts: self.layouts.clone().into_iter().collect(),
            regions: self.regions.iter().map(|(&number, region)| (number, region.image())).collect(),
        }
    }

    pub fn from_image(image: ShardImage, old: Option<Self>) -> Self {
        let ShardImage { digest_key, applied, has_gaps, layouts, regions } = image;
        let mut old = old.map(|shard| shard.regions).unwrap_or_default();
        let restore =
            |(number, tables)| (number, Box::new(Region::from_image(tables, old.remove(&number).as_deref())));
        Self {
            digest_key,
            applied,
            has_gaps,
            layouts: layouts.into_iter().collect(),
            regions: regions.into_iter().map(restore).collect(),
        }
    }
}

pub(super) fn page_of<F>(region: u64, version: &Version<F>) -> PageVersion {
    PageVersion { number: number(region, version.slot.into()), digest: version.digest }
}

fn number(region: u64, slot: usize) -> PageNumber {
    PageNumber(region * REGION_PAGES as u64 + slot as u64)
}
