//! Which pages the kernel may be caching, oldest first.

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
    by_age: BTreeMap<u64, BlockKey>,
    next_stamp: u64,
    bytes: u64,
}

impl Ledger {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn record(&mut self, inode: u64, range: Range<u64>) {
        let (mut page, end) = (range.start / PAGE_BYTES, range.end.div_ceil(PAGE_BYTES));
        while page < end {
            let key = BlockKey { inode, index: page / BLOCK_PAGES };
            let count = (end - page).min(BLOCK_PAGES - page % BLOCK_PAGES);
            let added = (u64::MAX >> (BLOCK_PAGES - count)) << (page % BLOCK_PAGES);
            let page_bits = self.remove(key) | added;
            self.bytes += u64::from(page_bits.count_ones()) * PAGE_BYTES;
            self.blocks.insert(key, Block { page_bits, stamp: self.next_stamp });
            self.by_age.insert(self.next_stamp, key);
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

    /// Takes out the oldest blocks until `bytes` are gone, joining neighbours.
    pub fn take_oldest(&mut self, bytes: u64) -> Vec<Victim> {
        let goal = self.bytes.saturating_sub(bytes);
        let mut keys = Vec::new();
        while self.bytes > goal {
            let (_, &key) = self.by_age.first_key_value().expect("counted bytes have a block");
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
        self.by_age.remove(&block.stamp);
        self.bytes -= u64::from(block.page_bits.count_ones()) * PAGE_BYTES;
        block.page_bits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_counts_once_however_often_it_is_touched() {
        let mut ledger = Ledger::default();
        ledger.record(1, 100..PAGE_BYTES + 1);
        ledger.record(1, 0..BLOCK_BYTES + 1);
        assert_eq!(ledger.bytes(), BLOCK_BYTES + PAGE_BYTES);
    }

    #[test]
    fn the_oldest_blocks_leave_first_and_together() {
        let mut ledger = Ledger::default();
        ledger.record(2, 0..3 * BLOCK_BYTES);
        ledger.record(1, 0..BLOCK_BYTES);
        ledger.record(2, 0..1);
        let victims = ledger.take_oldest(2 * BLOCK_BYTES);
        assert_eq!(victims, [Victim { inode: 2, range: BLOCK_BYTES..3 * BLOCK_BYTES }]);
        assert_eq!(ledger.bytes(), 2 * BLOCK_BYTES);
    }

    #[test]
    fn a_forgotten_file_leaves_nothing_behind() {
        let mut ledger = Ledger::default();
        ledger.record(1, 0..5 * BLOCK_BYTES);
        ledger.record(2, 0..1);
        ledger.forget(1);
        assert_eq!(ledger.take_oldest(u64::MAX), [Victim { inode: 2, range: 0..BLOCK_BYTES }]);
    }
}
