//! The page tables of all of one job's spaces in one region, and the frames that they share.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::Duration;

use sk_protocol::memory::TableImage;
use sk_protocol::page::{Digest, PageVersion, REGION_PAGES, SpaceId};

use super::Page;
use super::contents::Contents;
use super::versions::{Counts, Index, SlotMap, Version, Versions};

/// What the allocator adds to a table's lists or a region's, and a region's place in its shard.
const OVERHEAD_BYTES: usize = 80;

/// Both levels are copy-on-write: a fork shares tables, and tables share frames. A frame is found by its
/// digest, so spaces that write the same page apart from each other share it too.
pub struct Region<F> {
    tables: Vec<Table>,
    versions: Versions<F>,
    /// Any read or write.
    pub used: Recency,
    /// A write that replaced a page.
    pub rewritten: Recency,
    /// Pages that reads have had to decompress or fetch from disk, since its last move.
    pub cold_reads: AtomicU32,
    /// Some move has begun here, ever.
    pub has_moved: AtomicBool,
}

/// When something last happened. Only the census reads a clock.
#[derive(Default)]
pub struct Recency {
    is_new: AtomicBool,
    /// 0 for never.
    last_ms: AtomicU64,
}

impl Recency {
    pub fn note(&self) {
        // Readers on several CPUs would otherwise fight over the cache line.
        if !self.is_new.load(Relaxed) {
            self.is_new.store(true, Relaxed);
        }
    }

    pub fn age(&self, now: Duration) -> Duration {
        if self.is_new.swap(false, Relaxed) {
            self.last_ms.store((now.as_millis() as u64).max(1), Relaxed);
        }
        match self.last_ms.load(Relaxed) {
            0 => Duration::MAX,
            last_ms => now.saturating_sub(Duration::from_millis(last_ms)),
        }
    }
}

#[derive(Clone)]
struct Table {
    spaces: Vec<SpaceId>,
    slots: SlotMap,
}

impl Table {
    fn live_spaces(&self) -> impl Iterator<Item = SpaceId> {
        self.spaces.iter().copied().filter(|space| !space.is_kept())
    }
}

impl<F> Default for Region<F> {
    fn default() -> Self {
        Self {
            tables: Vec::with_capacity(1),
            versions: Versions::default(),
            used: Recency { is_new: true.into(), ..Recency::default() },
            rewritten: Recency::default(),
            cold_reads: 0.into(),
            has_moved: false.into(),
        }
    }
}

impl<F: Page> Region<F> {
    pub fn copy(&self) -> Self {
        let has_moved = self.has_moved.load(Relaxed).into();
        Self { tables: self.tables.clone(), versions: self.versions.clone(), has_moved, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.counts().all == 0
    }

    pub fn contents(&self, page: PageVersion) -> Option<&Contents<F>> {
        self.contents_from(self.newest(page.number.slot()), page.digest)
    }

    /// The two steps of `contents`.
    pub fn newest(&self, slot: usize) -> Option<Index> {
        self.versions.newest(slot)
    }

    pub fn contents_from(&self, newest: Option<Index>, digest: Digest) -> Option<&Contents<F>> {
        Some(&self.versions.get(self.versions.find_from(newest, digest)?).contents)
    }

    pub fn contents_at(&self, index: Index) -> &Contents<F> {
        &self.versions.get(index).contents
    }

    /// The space that has all of the region's pages to itself, if there is one.
    pub fn sole_space(&self) -> Option<SpaceId> {
        let [Table { spaces, .. }] = &self.tables[..] else { return None };
        spaces.first().copied().filter(|_| spaces.len() == 1)
    }

    /// Gives the spaces these versions, with their contents.
    pub fn write(&mut self, spaces: &[SpaceId], pages: &[PageVersion], frames: &[F]) {
        let own_table = self.tables.iter().position(|table| spaces.len() == 1 && table.spaces == spaces);
        match own_table {
            Some(_) => self.used.note(),
            None => self.map(spaces, pages),
        }
        for (&page, frame) in pages.iter().zip(frames) {
            let (slot, contents) = (page.number.slot(), Contents::Held(frame.clone()));
            if let Some(table) = own_table {
                // Most writes replace a version that nobody shares, whose record can then be used again where it is.
                if let Some(old) = self.entry(table, slot).filter(|&old| self.versions.is_alone(old))
                    && self.versions.get(old).digest != page.digest
                {
                    self.rewritten.note();
                    self.versions.change(old, |old| {
                        (old.digest, old.contents, old.is_incompressible) = (page.digest, contents, false)
                    });
                    continue;
                }
                self.set_slot(table, slot, Some(page.digest));
            }
            self.change(page, |version| version.contents = contents);
        }
    }

    /// Does nothing if no table has that version.
    pub fn change(&mut self, page: PageVersion, change: impl FnOnce(&mut Version<F>)) {
        if let Some(index) = self.versions.find(page.number.slot(), page.digest) {
            self.versions.change(index, change);
        }
    }

    /// Points the spaces' entries at these versions, whose contents the caller sets next.
    fn map(&mut self, spaces: &[SpaceId], pages: &[PageVersion]) {
        self.used.note();
        let spaces = &BTreeSet::from_iter(spaces.iter().copied());
        let mut newcomers = spaces.clone();
        for space in self.tables.iter().flat_map(|table| &table.spaces) {
            newcomers.remove(space);
        }
        if !newcomers.is_empty() {
            self.tables.push(Table { spaces: Vec::from_iter(newcomers), slots: SlotMap::default() });
        }
        for table in self.unshare(spaces) {
            for page in pages {
                self.set_slot(table, page.number.slot(), Some(page.digest));
            }
        }
    }

    pub fn fork(&mut self, parent: SpaceId, child: SpaceId) {
        if let Some(table) = self.tables.iter_mut().find(|table| table.spaces.contains(&parent)) {
            table.spaces.push(child);
        }
    }

    pub fn discard(&mut self, space: SpaceId, slots: Range<usize>) {
        let Some(index) = self.tables.iter().position(|table| table.spaces.contains(&space)) else { return };
        let table = &mut self.tables[index];
        if table.slots.iter().all(|(slot, _)| slots.contains(&slot)) {
            table.spaces.retain(|&other| other != space);
            if table.spaces.is_empty() {
                let table = self.tables.swap_remove(index);
                table.slots.iter().for_each(|(_, version)| self.versions.release(version));
            }
        } else if slots.clone().any(|slot| table.slots.get(slot).is_some()) {
            for table in self.unshare(&[space].into()) {
                slots.clone().for_each(|slot| self.set_slot(table, slot, None));
            }
        }
        if self.versions.is_mostly_vacant() {
            self.compact();
        }
    }

    /// Replaces each table's spaces with those that `rename` gives for them. A table that is left with none goes.
    pub fn rename_spaces<I: IntoIterator<Item = SpaceId>>(&mut self, rename: impl Fn(SpaceId) -> I) {
        self.tables.retain_mut(|table| {
            table.spaces = table.spaces.iter().flat_map(|&space| rename(space)).collect();
            if table.spaces.is_empty() {
                table.slots.iter().for_each(|(_, version)| self.versions.release(version));
            }
            !table.spaces.is_empty()
        });
        if self.versions.is_mostly_vacant() {
            self.compact();
        }
    }

    pub fn is_live(&self, page: PageVersion) -> bool {
        let slot = page.number.slot();
        let has_it = |table: &Table| {
            table.slots.get(slot).is_some_and(|it| self.versions.get(it).digest == page.digest)
        };
        self.tables.iter().any(|table| has_it(table) && table.live_spaces().next().is_some())
    }

    /// Its pages, without those that only checkpoints have.
    pub fn live_pages(&self) -> usize {
        let live = || self.tables.iter().filter(|table| table.live_spaces().next().is_some());
        let versions = live().flat_map(|table| table.slots.iter().map(|(_, version)| version));
        match live().count() {
            all if all == self.tables.len() => self.counts().all as usize,
            0 | 1 => versions.count(),
            _ => BTreeSet::from_iter(versions).len(),
        }
    }

    /// Gives nothing unless it has both live pages and others.
    pub fn live_versions(&self) -> Option<BTreeSet<[u8; 12]>> {
        let live = self.tables.iter().filter(|table| table.live_spaces().next().is_some());
        let versions =
            live.flat_map(|table| table.slots.iter().map(|(_, version)| self.versions.get(version).digest.0));
        (1..self.counts().all as usize).contains(&self.live_pages()).then(|| versions.collect())
    }

    /// Gives up the room of records whose pages have gone.
    fn compact(&mut self) {
        let mut compact = Self::default();
        self.images_from(0).for_each(|table| compact.add_table(table, Some(self), |_| true));
        (self.tables, self.versions) = (compact.tables, compact.versions);
    }

    /// Gives these spaces tables that no other space has, and returns those tables.
    fn unshare(&mut self, spaces: &BTreeSet<SpaceId>) -> Vec<usize> {
        let mut own = Vec::new();
        for index in 0..self.tables.len() {
            let table = &mut self.tables[index];
            match table.spaces.iter().filter(|space| spaces.contains(space)).count() {
                0 => {}
                all if all == table.spaces.len() => own.push(index),
                _ => {
                    let spaces = table.spaces.extract_if(.., |space| spaces.contains(space)).collect();
                    let copy = Table { spaces, slots: table.slots.clone() };
                    copy.slots.iter().for_each(|(_, version)| self.versions.share(version));
                    own.push(self.tables.len());
                    self.tables.push(copy);
                }
            }
        }
        own
    }

    /// An only table has the same entries as the list of newest versions, which reads keep in the CPU's cache.
    fn entry(&self, table: usize, slot: usize) -> Option<Index> {
        if self.tables.len() == 1 { self.newest(slot) } else { self.tables[table].slots.get(slot) }
    }

    fn set_slot(&mut self, table: usize, slot: usize, digest: Option<Digest>) {
        let slots = &mut self.tables[table].slots;
        let entry = slots.get(slot);
        if entry.map(|old| self.versions.get(old).digest) != digest {
            if let Some(old) = entry {
                self.versions.release(old);
                self.rewritten.note();
            }
            slots.set(slot, digest.map(|digest| self.versions.acquire(slot, digest)));
        }
    }

    pub fn counts(&self) -> Counts {
        self.versions.counts()
    }

    /// What its tables and lists take, without the pages.
    pub fn heap_bytes(&self) -> usize {
        let lists = |table: &Table| {
            table.slots.heap_bytes(self.tables.len() == 1) + size_of_val(&*table.spaces) + OVERHEAD_BYTES
        };
        let tables =
            self.tables.capacity() * size_of::<Table>() + self.tables.iter().map(lists).sum::<usize>();
        size_of::<Self>() + OVERHEAD_BYTES + self.versions.heap_bytes() + tables
    }

    pub fn versions(&self) -> impl Iterator<Item = &Version<F>> {
        self.versions.iter()
    }

    pub fn digest_at(&self, space: SpaceId, slot: usize) -> Option<Digest> {
        let table = self.tables.iter().find(|table| table.spaces.contains(&space))?;
        Some(self.versions.get(table.slots.get(slot)?).digest)
    }

    /// Each live space, its pages here, and how many of them another live space has too.
    pub fn usage(&self) -> impl Iterator<Item = (SpaceId, usize, usize)> {
        let kept: Vec<_> = self.tables.iter().filter(|table| table.live_spaces().next().is_none()).collect();
        self.tables.iter().flat_map(move |table| {
            let is_forked = table.live_spaces().count() > 1;
            let is_shared = |&(slot, version): &(usize, Index)| {
                let keepers = kept.iter().filter(|kept| kept.slots.get(slot) == Some(version)).count();
                is_forked || self.versions.get(version).tables as usize > 1 + keepers
            };
            let (pages, shared) = (table.slots.iter().count(), table.slots.iter().filter(is_shared).count());
            table.live_spaces().map(move |space| (space, pages, shared))
        })
    }

    /// Its tables, from the one in this place on. They keep their places for as long as none changes.
    pub fn images_from(&self, first: usize) -> impl Iterator<Item = TableImage> {
        self.tables.iter().skip(first).map(|table| TableImage {
            spaces: table.spaces.clone(),
            slots: table
                .slots
                .iter()
                .map(|(slot, version)| (slot as u16, self.versions.get(version).digest))
                .collect(),
        })
    }

    /// A version that is new here takes its contents from `old` if they are `worth_keeping`, and otherwise wants them.
    pub fn add_table(
        &mut self,
        image: TableImage,
        old: Option<&Self>,
        worth_keeping: fn(&Contents<F>) -> bool,
    ) {
        let mut slots = SlotMap::default();
        for (slot, digest) in image.slots {
            let slot = usize::from(slot) % REGION_PAGES;
            if slots.get(slot).is_some() {
                continue;
            }
            let index = self.versions.acquire(slot, digest);
            slots.set(slot, Some(index));
            if let Some(old) = old.filter(|_| self.versions.get(index).tables == 1)
                && let Some(kept) = old.versions.find(slot, digest).map(|kept| old.versions.get(kept))
                && worth_keeping(&kept.contents)
            {
                self.versions.change(index, |version| {
                    (version.contents, version.is_incompressible) =
                        (kept.contents.clone(), kept.is_incompressible)
                });
            }
        }
        // Or forks' tables would take many times more room after repair than before.
        self.tables
            .last()
            .into_iter()
            .chain(self.tables.first())
            .for_each(|other| slots.share_with(&other.slots));
        self.tables.push(Table { spaces: image.spaces, slots });
    }
}
