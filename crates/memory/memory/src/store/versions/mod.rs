//! The versions of one region's pages that some table names, and their contents.

mod slot_map;

use sk_protocol::page::{Digest, REGION_PAGES};

pub use self::slot_map::SlotMap;
use super::Page;
use super::contents::Contents;

/// A version's place in [`Versions`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Index(std::num::NonZeroU32);

/// A slot has more than one version only while forked spaces differ there, so each has a list and there is no hashing.
pub struct Versions<F> {
    all: Vec<Version<F>>,
    newest: SlotMap,
    vacant: Option<Index>,
    counts: Counts,
}

pub struct Version<F> {
    pub digest: Digest,
    pub slot: u16,
    /// Compression has been tried, and did not pay.
    pub is_incompressible: bool,
    pub contents: Contents<F>,
    /// The tables that name it. With none, its place is vacant.
    pub tables: u32,
    /// The next of its slot's versions, or of the vacant places.
    next: Option<Index>,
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
    pub compressed_bytes: u32,
    pub spilled: u32,
}

impl Counts {
    fn add<F: Page>(&mut self, version: &Version<F>, sign: i32) {
        let add = |count: &mut u32, amount: usize| *count = count.strict_add_signed(sign * amount as i32);
        add(&mut self.all, 1);
        match &version.contents {
            Contents::Held(_) => {
                add(&mut self.held, 1);
                add(&mut self.incompressible, version.is_incompressible.into());
            }
            Contents::Compressed(page) => {
                add(&mut self.compressed, 1);
                add(&mut self.compressed_bytes, page.bytes());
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
        Self { all: Vec::new(), newest: SlotMap::default(), vacant: None, counts: Counts::default() }
    }
}

impl<F: Page> Versions<F> {
    pub fn counts(&self) -> Counts {
        self.counts
    }

    pub fn heap_bytes(&self) -> usize {
        self.newest.heap_bytes() + self.all.capacity() * size_of::<Version<F>>()
    }

    pub fn is_mostly_vacant(&self) -> bool {
        self.all.len() > 3 * self.counts.all as usize + 1
    }

    pub fn get(&self, index: Index) -> &Version<F> {
        &self.all[index.place()]
    }

    pub fn find(&self, slot: usize, digest: Digest) -> Option<Index> {
        self.find_from(self.newest(slot), digest)
    }

    pub fn newest(&self, slot: usize) -> Option<Index> {
        self.newest.get(slot)
    }

    pub fn find_from(&self, newest: Option<Index>, digest: Digest) -> Option<Index> {
        self.list(newest).find(|&index| self.get(index).digest == digest)
    }

    /// In the order of their slots.
    pub fn iter(&self) -> impl Iterator<Item = &Version<F>> {
        self.newest.iter().flat_map(|(_, newest)| self.list(Some(newest))).map(|index| self.get(index))
    }

    fn list(&self, newest: Option<Index>) -> impl Iterator<Item = Index> {
        std::iter::successors(newest, |&index| self.get(index).next)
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
        let (slot, next) = (usize::from(version.slot), std::mem::replace(&mut version.next, self.vacant));
        self.vacant = Some(index);
        if self.newest.get(slot) == Some(index) {
            self.newest.set(slot, next);
        } else {
            let newer = self.list(self.newest(slot)).find(|&newer| self.get(newer).next == Some(index));
            self.all[newer.expect("a version is in its slot's list").place()].next = next;
        }
    }

    fn insert(&mut self, slot: usize, digest: Digest) -> Index {
        let (contents, next) = (Contents::Wanted, self.newest.get(slot));
        let version =
            Version { digest, slot: slot as u16, is_incompressible: false, contents, tables: 0, next };
        self.counts.add(&version, 1);
        let index = match self.vacant {
            Some(index) => {
                self.vacant = std::mem::replace(&mut self.all[index.place()], version).next;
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
