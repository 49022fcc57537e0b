//! Which pages the kernel may be caching, and for whom, oldest first.

use std::collections::BTreeMap;
use std::ops::Range;

const PAGE_BYTES: u64 = 4096;
/// Pages are counted one by one, but age and leave in blocks of this many.
const BLOCK_PAGES: u64 = u64::BITS as u64;
const BLOCK_BYTES: u64 = BLOCK_PAGES * PAGE_BYTES;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct BlockKey {
    inode: u64,
    index: u64,
}

struct Block {
    page_bits: u64,
    stamp: u64,
    owner: Owner,
}

/// Whom pages are cached for. The default is nobody in particular.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Owner(pub u64);

#[derive(Default)]
struct Account {
    by_age: BTreeMap<u64, BlockKey>,
    bytes: u64,
    allowance_bytes: u64,
}

/// A range of one file to drop from the cache.
#[derive(Debug, PartialEq, Eq)]
pub struct Victim {
    pub inode: u64,
    pub range: Range<u64>,
}

#[derive(Default)]
pub struct Ledger {
    blocks: BTreeMap<BlockKey, Block>,
    accounts: BTreeMap<Owner, Account>,
    next_stamp: u64,
}

impl Ledger {
    pub fn bytes(&self) -> u64 {
        self.accounts.values().map(|account| account.bytes).sum()
    }

    pub fn bytes_of(&self, owner: Owner) -> u64 {
        self.accounts.get(&owner).map_or(0, |account| account.bytes)
    }

    /// What no owner's allowance covers.
    pub fn uncovered_bytes(&self) -> u64 {
        self.accounts.values().map(|account| account.bytes.saturating_sub(account.allowance_bytes)).sum()
    }

    /// Until this is called for an owner, its pages are nobody's.
    pub fn set_allowance(&mut self, owner: Owner, bytes: u64) {
        self.accounts.entry(owner).or_default().allowance_bytes = bytes;
    }

    /// Its pages stay, as nobody's.
    pub fn close_account(&mut self, owner: Owner) {
        let Some(mut closed) = self.accounts.remove(&owner) else { return };
        for key in closed.by_age.values() {
            self.blocks.entry(*key).and_modify(|block| block.owner = Owner::default());
        }
        let common = self.accounts.entry(Owner::default()).or_default();
        common.bytes += closed.bytes;
        common.by_age.extend(std::mem::take(&mut closed.by_age));
    }

    pub fn record(&mut self, owner: Owner, inode: u64, range: Range<u64>) {
        let owner = if self.accounts.contains_key(&owner) { owner } else { Owner::default() };
        let (mut page, end) = (range.start / PAGE_BYTES, range.end.div_ceil(PAGE_BYTES));
        while page < end {
            let key = BlockKey { inode, index: page / BLOCK_PAGES };
            let count = (end - page).min(BLOCK_PAGES - page % BLOCK_PAGES);
            let added = (u64::MAX >> (BLOCK_PAGES - count)) << (page % BLOCK_PAGES);
            let page_bits = self.remove(key) | added;
            let account = self.accounts.entry(owner).or_default();
            account.bytes += u64::from(page_bits.count_ones()) * PAGE_BYTES;
            account.by_age.insert(self.next_stamp, key);
            self.blocks.insert(key, Block { page_bits, stamp: self.next_stamp, owner });
            self.next_stamp += 1;
            page += count;
        }
    }

    pub fn forget(&mut self, inode: u64) {
        let all = BlockKey { inode, index: 0 }..=BlockKey { inode, index: u64::MAX };
        while let Some((&key, _)) = self.blocks.range(all.clone()).next() {
            self.remove(key);
        }
    }

    /// Takes out the oldest uncovered blocks until `bytes` are gone, joining neighbours.
    pub fn take_oldest(&mut self, bytes: u64) -> Vec<Victim> {
        let goal = self.uncovered_bytes().saturating_sub(bytes);
        let mut keys = Vec::new();
        while self.uncovered_bytes() > goal {
            let overdrawn = self.accounts.values().filter(|account| account.bytes > account.allowance_bytes);
            let oldest = overdrawn.filter_map(|account| account.by_age.first_key_value()).min();
            let (_, &key) = oldest.expect("counted bytes have a block");
            self.remove(key);
            keys.push(key);
        }
        keys.sort_unstable();
        keys.chunk_by(|left, right| left.inode == right.inode && left.index + 1 == right.index)
            .map(|run| {
                let start = run[0].index * BLOCK_BYTES;
                Victim { inode: run[0].inode, range: start..start + run.len() as u64 * BLOCK_BYTES }
            })
            .collect()
    }

    fn remove(&mut self, key: BlockKey) -> u64 {
        let Some(block) = self.blocks.remove(&key) else { return 0 };
        let account = self.accounts.get_mut(&block.owner).expect("a block's owner has an account");
        account.by_age.remove(&block.stamp);
        account.bytes -= u64::from(block.page_bits.count_ones()) * PAGE_BYTES;
        block.page_bits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_counts_once_however_often_it_is_touched() {
        let mut ledger = Ledger::default();
        ledger.record(Owner::default(), 1, 100..PAGE_BYTES + 1);
        ledger.record(Owner::default(), 1, 0..BLOCK_BYTES + 1);
        assert_eq!(ledger.bytes(), BLOCK_BYTES + PAGE_BYTES);
    }

    #[test]
    fn the_oldest_blocks_leave_first_and_together() {
        let mut ledger = Ledger::default();
        ledger.record(Owner::default(), 2, 0..3 * BLOCK_BYTES);
        ledger.record(Owner::default(), 1, 0..BLOCK_BYTES);
        ledger.record(Owner::default(), 2, 0..1);
        let victims = ledger.take_oldest(2 * BLOCK_BYTES);
        assert_eq!(victims, [Victim { inode: 2, range: BLOCK_BYTES..3 * BLOCK_BYTES }]);
        assert_eq!(ledger.bytes(), 2 * BLOCK_BYTES);
    }

    #[test]
    fn an_allowance_keeps_only_its_owners_pages_and_only_while_it_lasts() {
        let mut ledger = Ledger::default();
        ledger.set_allowance(Owner(7), 2 * BLOCK_BYTES);
        ledger.record(Owner(7), 1, 0..3 * BLOCK_BYTES);
        ledger.record(Owner(8), 2, 0..BLOCK_BYTES);
        let firsts = [1, 2].map(|inode| Victim { inode, range: 0..BLOCK_BYTES });
        assert_eq!(ledger.take_oldest(u64::MAX), firsts);
        ledger.close_account(Owner(7));
        assert_eq!(ledger.uncovered_bytes(), 2 * BLOCK_BYTES);
    }

    #[test]
    fn a_forgotten_file_leaves_nothing_behind() {
        let mut ledger = Ledger::default();
        ledger.record(Owner::default(), 1, 0..5 * BLOCK_BYTES);
        ledger.record(Owner::default(), 2, 0..1);
        ledger.forget(1);
        assert_eq!(ledger.take_oldest(u64::MAX), [Victim { inode: 2, range: 0..BLOCK_BYTES }]);
    }
}
