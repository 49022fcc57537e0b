//! What a job's address spaces would hold on one ordinary machine.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use sk_protocol::memory::Edit;
use sk_protocol::page::{
    Digest, DigestKey, Mapping, PAGE_BYTES, PageNumber, PageVersion, REGION_PAGES, SpaceId,
};

pub const DIGEST_KEY: DigestKey = DigestKey([1; 16]);
/// Few, so that changes keep running into each other.
pub const REGIONS: u64 = 4;
const SLOTS: [u64; 3] = [0, 1, REGION_PAGES as u64 - 1];
const MAX_SPACES: usize = 4;

pub type Frame = Arc<Vec<u8>>;

#[derive(Clone)]
pub struct Page {
    pub version: PageVersion,
    pub contents: Frame,
    /// Until its write is acknowledged, the compute node would still have it.
    pub is_evicted: Rc<Cell<bool>>,
}

#[derive(Clone, Default)]
pub struct Space {
    pub pages: BTreeMap<PageNumber, Page>,
    pub layout: Option<Arc<[Mapping]>>,
}

#[derive(Clone, Default)]
pub struct Job {
    pub spaces: BTreeMap<SpaceId, Space>,
    spaces_made: u64,
    pages_made: u64,
}

impl Job {
    /// Makes a random change, and gives it with a write's pages.
    pub fn change(&mut self, rng: &mut SmallRng) -> (Edit, Vec<Page>) {
        let existing = self.spaces.keys().copied().choose(rng);
        let space = existing.unwrap_or_else(|| self.add_space(Space::default()));
        let edit = match rng.random_range(0..16) {
            0 | 1 if self.spaces.len() < MAX_SPACES => {
                Edit::Fork { parent: space, child: self.add_space(self.spaces[&space].clone()) }
            }
            2 => {
                self.spaces.remove(&space);
                Edit::DropSpace { space }
            }
            3..6 => {
                let ends = [number(rng), number(rng)];
                let pages = ends[0].min(ends[1])..PageNumber(ends[0].max(ends[1]).0 + rng.random_range(0..2));
                self.space(space).pages.retain(|number, _| !pages.contains(number));
                Edit::Discard { space, pages }
            }
            6 => {
                let layout = Arc::from([Mapping { address: rng.random(), pages: 1, first: PageNumber(0) }]);
                self.space(space).layout = Some(Arc::clone(&layout));
                Edit::SetLayout { space, layout }
            }
            _ => return self.write(rng),
        };
        (edit, Vec::new())
    }

    fn write(&mut self, rng: &mut SmallRng) -> (Edit, Vec<Page>) {
        let sharers = rng.random_range(1..=2);
        let spaces = self.spaces.keys().copied().choose_multiple(rng, sharers);
        let mut numbers: Vec<_> = (0..rng.random_range(1..=4)).map(|_| number(rng)).collect();
        numbers.sort();
        numbers.dedup();
        let is_evicted = Rc::new(Cell::new(false));
        let make = |number| {
            // Some contents recur, so that spaces come to share frames and old versions come back by right.
            self.pages_made += 1;
            let mark = if rng.random_ratio(1, 4) { 0 } else { self.pages_made };
            let mut contents = vec![0; PAGE_BYTES];
            // Some hardly compress, and some lie across two frames when they do.
            let noisy_bytes = [8, 8, 1800, 2800, PAGE_BYTES][(mark % 5) as usize];
            SmallRng::seed_from_u64(mark).fill(&mut contents[..noisy_bytes]);
            // Some have small numbers, and are shuffled first.
            if mark % 7 == 1 {
                contents.chunks_mut(8).for_each(|word| word[2..].fill(0x7f));
            }
            let version = PageVersion { number, digest: Digest::of(DIGEST_KEY, number, &contents) };
            Page { version, contents: contents.into(), is_evicted: is_evicted.clone() }
        };
        let pages: Vec<Page> = numbers.into_iter().map(make).collect();
        for &space in &spaces {
            self.space(space).pages.extend(pages.iter().map(|page| (page.version.number, page.clone())));
        }
        (Edit::Write { spaces, pages: pages.iter().map(|page| page.version).collect() }, pages)
    }

    fn add_space(&mut self, space: Space) -> SpaceId {
        self.spaces_made += 1;
        self.spaces.insert(SpaceId(self.spaces_made), space);
        SpaceId(self.spaces_made)
    }

    fn space(&mut self, id: SpaceId) -> &mut Space {
        self.spaces.get_mut(&id).expect("it was just drawn")
    }
}

fn number(rng: &mut SmallRng) -> PageNumber {
    PageNumber(rng.random_range(0..REGIONS) * REGION_PAGES as u64 + SLOTS[rng.random_range(0..SLOTS.len())])
}
