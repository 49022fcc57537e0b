//! The versions of one region's pages that some table names, and their contents.

mod slot_map;

use std::collections::BTreeMap;

use sk_protocol::page::{Digest, REGION_PAGES};

pub use self::slot_map::SlotMap;
use super::Page;
use super::contents::Contents;

/// What an entry takes of a tree whose nodes are half full.
const OTHER_BYTES: usize = 44;

/// A version's place in [`Versions`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Index(std::num::NonZeroU32);

/// A slot has more than one version only while spaces differ there, so most are found without a search.
#[derive(Clone)]
pub struct Versions<F> {
    all: Vec<Version<F>>,
    newest: SlotMap,
    /// The rest, by slot and digest. A pool of workers can give a slot thousands.
    others: BTreeMap<(u16, [u8; 12]), Index>,
    vacant: Option<Index>,
    counts: Counts,
}

#[derive(Clone)]
pub struct Version<F> {
    pub digest: Digest,
    pub slot: u16,
    /// Compression has been tried, and did not pay.
    pub is_incompressible: bool,
    pub contents: Contents<F>,
    /// The tables that name it. With none, its place is vacant.
    pub tables: u32,
    next_vacant: Option<Index>,
}

/// Versions, by their form.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Counts {
    pub all: u32,
    pub wanted: u32,
    pub held: u32,
    /// Of those held.
    pub incompressible: u32,
    pub compressed: u32,
    pub compressed_bytes: u64,
    pub spilled: u32,
}

impl Counts {
    pub fn lost(&self) -> u32 {
        self.all - self.wanted - self.held - self.compressed - self.spilled
    }

    fn add<F: Page>(&mut self, version: &Version<F>, sign: i32) {
        // No count can pass `all`, which is bounded as indexes are.
        let add = |count: &mut u32, amount: i32| *count = count.strict_add_signed(sign * amount);
        add(&mut self.all, 1);
        match &version.contents {
            Contents::Held(_) => {
                add(&mut self.held, 1);
                add(&mut self.incompressible, version.is_incompressible.into());
            }
            Contents::Compressed(page) => {
                add(&mut self.compressed, 1);
                let bytes = i64::from(sign) * page.bytes() as i64;
                self.compressed_bytes = self.compressed_bytes.strict_add_signed(bytes);
            }
            Contents::Spilled(_) => add(&mut self.spilled, 1),
            Contents::Wanted => add(&mut self.wanted, 1),
            Contents::Lost => {}
        }
    }
}

impl Index {
    fn place(self) -> usize {
        self.0.get() as usize - 1
    }
}

impl<F> Default for Versions<F> {
    fn default() -> Self {
        Self {
            all: Vec::new(),
            newest: SlotMap::default(),
            others: BTreeMap::new(),
            vacant: None,
            counts: Counts::default(),
        }
    }
}

impl<F: Page> Versions<F> {
    pub fn counts(&self) -> Counts {
        self.counts
    }

    pub fn heap_bytes(&self) -> usize {
        self.newest.heap_bytes(true)
            + self.others.len() * OTHER_BYTES
            + self.all.capacity() * size_of::<Version<F>>()
    }

    pub fn is_mostly_vacant(&self) -> bool {
        self.all.len() > 3 * self.counts.all as usize + 1
    }

    pub fn get(&self, index: Index) -> &Version<F> {
        &self.all[index.place()]
    }

    /// Whether one table names it, and its slot has no other version. Its digest may then be changed.
    pub fn is_alone(&self, index: Index) -> bool {
        let Version { tables, slot, .. } = *self.get(index);
        tables == 1 && self.others.range((slot, [0; 12])..=(slot, [u8::MAX; 12])).next().is_none()
    }

    pub fn find(&self, slot: usize, digest: Digest) -> Option<Index> {
        self.find_from(self.newest(slot), digest)
    }

    pub fn newest(&self, slot: usize) -> Option<Index> {
        self.newest.get(slot)
    }

    pub fn find_from(&self, newest: Option<Index>, digest: Digest) -> Option<Index> {
        let version = self.get(newest?);
        if version.digest == digest { newest } else { self.others.get(&(version.slot, digest.0)).copied() }
    }

    /// Each slot's newest version in the order of the slots, and then the others.
    pub fn iter(&self) -> impl Iterator<Item = &Version<F>> {
        let newest = self.newest.iter().map(|(_, index)| index);
        newest.chain(self.others.values().copied()).map(|index| self.get(index))
    }

    pub fn change(&mut self, index: Index, change: impl FnOnce(&mut Version<F>)) {
        let version = &mut self.all[index.place()];
        self.counts.add(version, -1);
        change(version);
        self.counts.add(version, 1);
    }

    /// One more table names this version. If it is new, its contents are wanted.
    pub fn acquire(&mut self, slot: usize, digest: Digest) -> Index {
        let index = self.find(slot, digest).unwrap_or_else(|| self.insert(slot, digest));
        self.share(index);
        index
    }

    pub fn share(&mut self, index: Index) {
        self.all[index.place()].tables += 1;
    }

    pub fn release(&mut self, index: Index) {
        let version = &mut self.all[index.place()];
        version.tables -= 1;
        if version.tables > 0 {
            return;
        }
        self.counts.add(version, -1);
        version.contents = Contents::Lost;
        version.next_vacant = self.vacant.replace(index);
        let slot = version.slot;
        if self.others.remove(&(slot, version.digest.0)).is_none() {
            let heir = self.others.extract_if((slot, [0; 12])..=(slot, [u8::MAX; 12]), |_, _| true).next();
            self.newest.set(slot.into(), heir.map(|(_, heir)| heir));
        }
    }

    fn insert(&mut self, slot: usize, digest: Digest) -> Index {
        if let Some(older) = self.newest.get(slot) {
            self.others.insert((slot as u16, self.get(older).digest.0), older);
        }
        let version = Version {
            digest,
            slot: slot as u16,
            is_incompressible: false,
            contents: Contents::Wanted,
            tables: 0,
            next_vacant: None,
        };
        self.counts.add(&version, 1);
        let index = match self.vacant {
            Some(index) => {
                self.vacant = std::mem::replace(&mut self.all[index.place()], version).next_vacant;
                index
            }
            None => {
                // Doubling would waste half of a full region's list as soon as one page had two versions.
                let length = self.all.len();
                if length == self.all.capacity() {
                    self.all.reserve_exact(if length < REGION_PAGES { length.max(1) } else { length / 8 });
                }
                self.all.push(version);
                Index((self.all.len() as u32).try_into().expect("it has just grown"))
            }
        };
        self.newest.set(slot, Some(index));
        index
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use sk_protocol::page::PAGE_BYTES;

    use super::*;
    use crate::store::Compressed;
    use crate::store::tests::Heap;

    /// With a list for each slot this would take hours.
    #[test]
    fn a_slot_takes_millions_of_versions_that_are_compressed_into_more_than_4_gib() {
        const VERSIONS: u128 = 1_500_000;
        let key = sk_protocol::page::DigestKey([1; 16]);
        let noise =
            (0..260).flat_map(|at| Digest::of(key, sk_protocol::page::PageNumber(at), &[0; PAGE_BYTES]).0);
        let mut page = Vec::from_iter(noise);
        page.resize(PAGE_BYTES, 0);
        let page = Compressed::pack(&[&page], &Heap::default()).unwrap().remove(0).unwrap();
        let digest = |at: u128| Digest(*at.to_le_bytes().first_chunk().unwrap());
        let mut versions = Versions::<Arc<Vec<u8>>>::default();
        for at in 0..VERSIONS {
            let index = versions.acquire(7, digest(at));
            versions.change(index, |version| version.contents = Contents::Compressed(page.clone()));
        }
        assert!(versions.counts().compressed_bytes > 4 << 30);
        for at in (0..VERSIONS / 2).flat_map(|at| [at, VERSIONS - 1 - at]) {
            versions.release(versions.find(7, digest(at)).unwrap());
        }
        assert_eq!((versions.counts(), versions.iter().count()), (Counts::default(), 0));
    }
}
