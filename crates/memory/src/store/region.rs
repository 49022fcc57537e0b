//! The page tables of all of one job's spaces in one region, and the frames that they share.

use std::collections::HashMap;
use std::hash::{BuildHasherDefault, Hasher};
use std::ops::Range;

use sk_protocol::memory::TableImage;
use sk_protocol::page::{Digest, PageVersion, REGION_PAGES, SpaceId};

/// Both levels are copy-on-write: a fork shares tables, and tables share frames. A frame is found by its
/// digest, so spaces that write the same page apart from each other share it too.
pub struct Region<F> {
    tables: Vec<Table>,
    versions: HashMap<Digest, Version<F>, BuildHasherDefault<DigestHasher>>,
    wanted: usize,
}

struct Table {
    spaces: Vec<SpaceId>,
    slots: Box<[Option<Digest>; REGION_PAGES]>,
}

struct Version<F> {
    slot: u16,
    tables: u32,
    contents: Contents<F>,
}

#[derive(Clone)]
pub enum Contents<F> {
    Held(F),
    /// To be fetched from another node.
    Wanted,
    /// No other node had it either.
    Lost,
}

impl<F> Default for Region<F> {
    fn default() -> Self {
        Self { tables: Vec::new(), versions: HashMap::default(), wanted: 0 }
    }
}

impl<F: Clone> Region<F> {
    pub fn is_empty(&self) -> bool {
        self.versions.is_empty()
    }

    pub fn contents(&self, digest: Digest) -> Option<&Contents<F>> {
        self.versions.get(&digest).map(|version| &version.contents)
    }

    /// Does nothing if no table has that version.
    pub fn set_contents(&mut self, digest: Digest, contents: Contents<F>) {
        if let Some(version) = self.versions.get_mut(&digest) {
            self.wanted += usize::from(matches!(contents, Contents::Wanted));
            self.wanted -= usize::from(matches!(version.contents, Contents::Wanted));
            version.contents = contents;
        }
    }

    /// Points the spaces' entries at these versions, whose contents the caller sets next.
    pub fn map(&mut self, spaces: &[SpaceId], pages: &[PageVersion]) {
        let has_table = |space: &SpaceId| self.tables.iter().any(|table| table.spaces.contains(space));
        let newcomers: Vec<SpaceId> = spaces.iter().copied().filter(|space| !has_table(space)).collect();
        if !newcomers.is_empty() {
            self.tables.push(Table { spaces: newcomers, slots: Box::new([None; _]) });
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
        let mut outside = table.slots[..slots.start].iter().chain(&table.slots[slots.end..]);
        if outside.all(Option::is_none) {
            table.spaces.retain(|&other| other != space);
            if table.spaces.is_empty() {
                let table = self.tables.swap_remove(index);
                table.slots.iter().flatten().for_each(|&digest| self.release(digest));
            }
        } else if table.slots[slots.clone()].iter().any(Option::is_some) {
            for table in self.unshare(&[space]) {
                slots.clone().for_each(|slot| self.set_slot(table, slot, None));
            }
        }
    }

    /// Gives these spaces tables that no other space has, and returns those tables.
    fn unshare(&mut self, spaces: &[SpaceId]) -> Vec<usize> {
        let mut own = Vec::new();
        for index in 0..self.tables.len() {
            let table = &mut self.tables[index];
            match table.spaces.iter().filter(|space| spaces.contains(space)).count() {
                0 => {}
                all if all == table.spaces.len() => own.push(index),
                _ => {
                    let spaces = table.spaces.extract_if(.., |space| spaces.contains(space)).collect();
                    let copy = Table { spaces, slots: table.slots.clone() };
                    for digest in copy.slots.iter().flatten() {
                        self.versions.get_mut(digest).expect("tables name known versions").tables += 1;
                    }
                    own.push(self.tables.len());
                    self.tables.push(copy);
                }
            }
        }
        own
    }

    fn set_slot(&mut self, table: usize, slot: usize, digest: Option<Digest>) {
        if let Some(digest) = digest {
            let version = self.versions.entry(digest).or_insert_with(|| {
                self.wanted += 1;
                Version { slot: slot as u16, tables: 0, contents: Contents::Wanted }
            });
            version.tables += 1;
        }
        if let Some(old) = std::mem::replace(&mut self.tables[table].slots[slot], digest) {
            self.release(old);
        }
    }

    fn release(&mut self, digest: Digest) {
        let version = self.versions.get_mut(&digest).expect("tables name known versions");
        version.tables -= 1;
        if version.tables == 0 {
            self.wanted -= usize::from(matches!(version.contents, Contents::Wanted));
            self.versions.remove(&digest);
        }
    }

    pub fn frame_count(&self) -> usize {
        self.versions.len()
    }

    pub fn wanted_count(&self) -> usize {
        self.wanted
    }

    pub fn versions(&self, choose: fn(&Contents<F>) -> bool) -> Vec<(usize, Digest)> {
        let chosen = self.versions.iter().filter(|(_, version)| choose(&version.contents));
        let mut chosen: Vec<_> = chosen.map(|(&digest, version)| (version.slot.into(), digest)).collect();
        chosen.sort_unstable_by_key(|&(slot, digest)| (slot, digest.0));
        chosen
    }

    pub fn table_of(&self, space: SpaceId) -> Option<&[Option<Digest>; REGION_PAGES]> {
        self.tables.iter().find(|table| table.spaces.contains(&space)).map(|table| &*table.slots)
    }

    /// Each space, its pages here, and how many of them another space has too.
    pub fn usage(&self) -> impl Iterator<Item = (SpaceId, usize, usize)> {
        self.tables.iter().flat_map(|table| {
            let digests = table.slots.iter().flatten();
            let pages = digests.clone().count();
            let shared =
                digests.filter(|digest| table.spaces.len() > 1 || self.versions[digest].tables > 1).count();
            table.spaces.iter().map(move |&space| (space, pages, shared))
        })
    }

    pub fn image(&self) -> Vec<TableImage> {
        let image = |table: &Table| TableImage {
            spaces: table.spaces.clone(),
            slots: (0..)
                .zip(table.slots.iter())
                .filter_map(|(slot, digest)| Some((slot, (*digest)?)))
                .collect(),
        };
        self.tables.iter().map(image).collect()
    }

    /// Keeps whatever frames of `old` the image still names, and wants the rest.
    pub fn from_image(image: Vec<TableImage>, old: Option<Self>) -> Self {
        let mut region = Self::default();
        for TableImage { spaces, slots } in image {
            region.tables.push(Table { spaces, slots: Box::new([None; _]) });
            for (slot, digest) in slots {
                region.set_slot(region.tables.len() - 1, usize::from(slot) % REGION_PAGES, Some(digest));
            }
        }
        for (digest, version) in old.into_iter().flat_map(|old| old.versions) {
            if let held @ Contents::Held(_) = version.contents {
                region.set_contents(digest, held);
            }
        }
        region
    }
}

/// A digest is a keyed hash already.
#[derive(Default)]
struct DigestHasher(u64);

impl Hasher for DigestHasher {
    fn write(&mut self, bytes: &[u8]) {
        self.0 ^= bytes.first_chunk().map_or(0, |&word| u64::from_le_bytes(word));
    }

    fn finish(&self) -> u64 {
        self.0
    }
}
