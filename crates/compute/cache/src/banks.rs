//! Chooses the bank in which a changed page is stored.
//!
//! A page keeps its number through a fork, and numbers decide placement. So if many processes overwrite what they
//! inherited, all their versions would lie on one pair of memory nodes. Beyond a few, each uses a bank of its own.
//! Any choice is correct, since the page's record has it.

use sk_protocol::page::{Bank, Digest, SpaceId};

use crate::cache::Cache;
use crate::shard::Shard;
use crate::space::Spaces;
use crate::table::{Page, Region, Stored};

/// How many spaces are looked at on either side of one, in the order of their births.
const NEIGHBOURS: usize = 16;

/// The parent's and the child's. The parent moves on too, or a buffer that it fills before each fork would pile up.
pub fn after_fork(child: SpaceId) -> [Bank; 2] {
    [0, 1].map(|side| Bank(1 + ((2 * child.0 + side) % u64::from(u8::MAX)) as u8))
}

/// What a space's nearest relatives have stored in one region.
pub struct Relatives<'a> {
    regions: Vec<&'a Region>,
    own: Bank,
    versions_a_bank: usize,
    seen: Vec<Digest>,
}

impl<'a> Relatives<'a> {
    /// Those that have `page` under the same number.
    pub fn of(cache: &Cache, spaces: &Spaces, shard: &'a Shard, id: SpaceId, page: Page) -> Self {
        let number = |id: &SpaceId| spaces[id].layout.at(page).map(|extent| extent.number(page));
        let (earlier, later) = (shard.parts.range(..id).rev(), shard.parts.range(id..).skip(1));
        let near = earlier.take(NEIGHBOURS).chain(later.take(NEIGHBOURS));
        let regions = near.filter_map(|(other, part)| {
            part.table.region(page).filter(|region| region.stored() > 0 && number(other) == number(&id))
        });
        let (own, versions_a_bank) = (shard.parts[&id].bank, cache.settings.versions_a_bank);
        Self { regions: regions.collect(), own, versions_a_bank, seen: Vec::new() }
    }

    /// A version that a relative has already joins it, so that they share a frame.
    pub fn bank_for(&mut self, page: Page, old: Option<Stored>, digest: Digest) -> Bank {
        self.seen.clear();
        for theirs in self.regions.iter().filter_map(|region| region.version(page)) {
            if theirs.digest == digest {
                return theirs.bank;
            }
            if self.seen.len() < self.versions_a_bank && !self.seen.contains(&theirs.digest) {
                self.seen.push(theirs.digest);
            }
        }
        if self.seen.len() < self.versions_a_bank {
            old.map_or(Bank::default(), |old| old.bank)
        } else {
            self.own
        }
    }
}
