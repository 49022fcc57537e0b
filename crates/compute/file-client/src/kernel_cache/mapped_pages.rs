//! Evicts a login machine's pages without taking any from a mapping.
//!
//! A read with `O_DIRECT`, from any file system, pins its buffer's pages and fills them later. FUSE's way to drop a page
//! removes it from its file, pinned or not, so such a read into a mapping would be lost. Jobs cannot make one.
//!
//! `POSIX_FADV_DONTNEED` spares the pages that are mapped, pinned or dirty. Those leave the cache's bound, and it is up to
//! the kernel to reclaim them. We come back to them now and then, to free their twins once they are gone.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};
use sk_protocol::storage::InodeId;
use sk_sys::measuring::cached_bytes_within;
use tokio::sync::Notify;

use crate::inode::{Inode, Inodes};
use crate::kernel_cache::prober::Prober;

const PAGE_BYTES: u64 = sk_protocol::page::PAGE_BYTES as u64;
const BLOCK_BYTES: u64 = 64 * PAGE_BYTES;
const SWEEP_PERIOD_MIN: Duration = Duration::from_millis(500);
/// Sweeps take at most one part in this many of a CPU.
const SWEEP_TIME_SHARE: u32 = 10;

pub struct MappedPages {
    inodes: Arc<Inodes>,
    prober: Arc<Prober>,
    /// The blocks that are yet to be evicted. Opening a file takes longer than evicting a batch, so batches gather here.
    due: Mutex<Blocks>,
    wake: Notify,
}

/// For each file, the numbers of some of its blocks.
#[derive(Default)]
struct Blocks(HashMap<InodeId, BTreeSet<u64>>);

impl Blocks {
    fn add(&mut self, inode: InodeId, ranges: Vec<Range<u64>>) {
        for range in ranges {
            self.0
                .entry(inode)
                .or_default()
                .extend(range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES));
        }
    }
}

/// Ranges of whole pages, in bytes.
#[derive(Default)]
struct Outcome {
    gone: Vec<Range<u64>>,
    spared: Vec<Range<u64>>,
}

impl Outcome {
    /// The kernel only counts the cached pages of a range, so one that has some but not all is halved.
    fn add(&mut self, file: &File, range: Range<u64>) -> io::Result<()> {
        let length = range.end - range.start;
        match cached_bytes_within(file, &range)? {
            0 => self.gone.push(range),
            cached if cached >= length => self.spared.push(range),
            _ => {
                let middle = range.start + length / PAGE_BYTES / 2 * PAGE_BYTES;
                self.add(file, range.start..middle)?;
                self.add(file, middle..range.end)?;
            }
        }
        Ok(())
    }
}

impl MappedPages {
    pub fn start(inodes: Arc<Inodes>, prober: Arc<Prober>) -> Arc<Self> {
        let pages = Arc::new(Self { inodes, prober, due: Mutex::default(), wake: Notify::new() });
        tokio::spawn(Self::run(Arc::downgrade(&pages)));
        pages
    }

    /// The pages leave in the background.
    pub fn evict(&self, inode: InodeId, range: Range<u64>) {
        self.due.lock().add(inode, vec![range]);
        self.wake.notify_one();
    }

    async fn run(pages: Weak<Self>) {
        let (mut spared, mut sweep_at) = (Blocks::default(), Instant::now());
        while let Some(pages) = pages.upgrade() {
            _ = tokio::time::timeout_at(sweep_at.into(), pages.wake.notified()).await;
            let due = std::mem::take(&mut *pages.due.lock());
            pages.evict_blocks(due, &mut spared).await;
            let began = Instant::now();
            if began >= sweep_at {
                pages.evict_blocks(std::mem::take(&mut spared), &mut spared).await;
                sweep_at = began + SWEEP_PERIOD_MIN.max(began.elapsed() * SWEEP_TIME_SHARE);
            }
        }
    }

    async fn evict_blocks(&self, blocks: Blocks, spared: &mut Blocks) {
        for (id, blocks) in blocks.0 {
            let (Ok(inode), blocks) = (self.inodes.get(id), Vec::from_iter(blocks)) else { continue };
            let runs = blocks.chunk_by(|block, next| block + 1 == *next);
            let ranges = runs.map(|run| run[0] * BLOCK_BYTES..(run[run.len() - 1] + 1) * BLOCK_BYTES);
            spared.add(id, self.evict_ranges(&inode, ranges.collect()).await);
        }
    }

    /// Gives the ranges that have stayed. It needs no turn at the [gate](crate::kernel_cache::gate), since the kernel also spares a page
    /// that a `write` has yet to send.
    async fn evict_ranges(&self, inode: &Inode, ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
        let (before, wanted) = (inode.state.lock().twins.clock(), ranges.clone());
        let outcome = self.prober.with_file(inode.id, move |file| {
            let mut outcome = Outcome::default();
            for range in wanted {
                fadvise(file, range.start, (range.end - range.start).try_into().ok(), Advice::DontNeed)?;
                outcome.add(file, range)?;
            }
            Ok(outcome)
        });
        // The file cannot be opened while a program has a write lease on it.
        let Some(Outcome { gone, spared }) = outcome.await else { return ranges };
        let mut state = inode.state.lock();
        gone.into_iter().for_each(|range| state.twins.remove_older(range, before));
        spared
    }
}
