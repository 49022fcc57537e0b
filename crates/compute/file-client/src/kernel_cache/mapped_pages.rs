//! Evicts and refreshes a login machine's pages without taking from a mapping any that is still right.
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
use sk_protocol::storage::{FILE_BYTES_MAX, InodeId};
use sk_storage_client::Session;
use sk_sys::measuring::cached_bytes_within;
use tokio::sync::Notify;

use crate::inode::changed_pages::{self, by_page};
use crate::inode::{Inode, Inodes};
use crate::kernel_cache::prober::Prober;

const PAGE_BYTES: u64 = sk_protocol::page::PAGE_BYTES as u64;
const BLOCK_BYTES: u64 = 64 * PAGE_BYTES;
const LAST_PAGE: u64 = FILE_BYTES_MAX / PAGE_BYTES * PAGE_BYTES;
const LOOK_PERIOD: Duration = Duration::from_millis(1);
const SWEEP_PERIOD_MIN: Duration = Duration::from_millis(500);
/// Sweeps take at most one part in this many of a CPU.
const SWEEP_TIME_SHARE: u32 = 10;

pub struct MappedPages {
    session: Session,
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
pub(super) struct Outcome {
    gone: Vec<Range<u64>>,
    pub spared: Vec<Range<u64>>,
}

impl Outcome {
    /// Evicts the pages of the range that are not mapped, pinned or dirty.
    pub fn evict(&mut self, file: &File, range: Range<u64>) -> io::Result<()> {
        fadvise(file, range.start, (range.end - range.start).try_into().ok(), Advice::DontNeed)?;
        self.add(file, range)
    }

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

/// Joins numbered units of this many bytes into ranges of bytes.
fn runs_of(numbers: BTreeSet<u64>, bytes: u64) -> Vec<Range<u64>> {
    let numbers = Vec::from_iter(numbers);
    numbers
        .chunk_by(|number, next| number + 1 == *next)
        .map(|run| run[0] * bytes..(run[run.len() - 1] + 1) * bytes)
        .collect()
}

/// A read that has begun may yet fill its pages from an older version.
async fn await_requests(inode: &Inode, bytes: &Range<u64>) {
    let mut begun = inode.state.lock().exposure.busy_pages().to_vec();
    begun.retain(|pages| pages.start * PAGE_BYTES < bytes.end && bytes.start < pages.end * PAGE_BYTES);
    while !begun.is_empty() {
        tokio::time::sleep(LOOK_PERIOD).await;
        let exposure = &inode.state.lock().exposure;
        begun.retain(|pages| exposure.busy_pages().contains(pages));
    }
}

impl MappedPages {
    pub fn start(session: Session, inodes: Arc<Inodes>, prober: Arc<Prober>) -> Arc<Self> {
        let pages = Arc::new(Self { session, inodes, prober, due: Mutex::default(), wake: Notify::new() });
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
            // After a timeout a sweep is due.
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
            let Ok(inode) = self.inodes.get(id) else { continue };
            let ranges = runs_of(blocks, BLOCK_BYTES);
            spared.add(id, self.evict_ranges(&inode, ranges.clone()).await.unwrap_or(ranges));
        }
    }

    /// Gives the ranges that have stayed. It needs no turn at the [gate](crate::kernel_cache::gate), since the kernel also spares a page
    /// that a `write` has yet to send. It fails if the file cannot be reached.
    async fn evict_ranges(&self, inode: &Inode, wanted: Vec<Range<u64>>) -> Option<Vec<Range<u64>>> {
        let before = inode.state.lock().twins.clock();
        let outcome = self.prober.with_file(inode.id, move |file| {
            let mut outcome = Outcome::default();
            wanted.into_iter().try_for_each(|range| outcome.evict(file, range))?;
            Ok(outcome)
        });
        let Outcome { gone, spared } = outcome.await?;
        let mut state = inode.state.lock();
        gone.into_iter().for_each(|range| state.twins.remove_older(range, before));
        Some(spared)
    }

    /// Evicts the pages of `range` that nobody has mapped or pinned, and gives those of the others that are out of date.
    /// Gives nothing if it cannot tell, and then all must be dropped.
    pub async fn find_outdated(&self, inode: &Inode, range: Range<u64>) -> Option<Vec<Range<u64>>> {
        let range = range.start..range.end.min(LAST_PAGE).next_multiple_of(PAGE_BYTES);
        await_requests(inode, &range).await;
        let untwinned_from = {
            let mut state = inode.state.lock();
            let is_whole = range.start == 0 && range.end == LAST_PAGE;
            if is_whole && state.twins.take_incomplete() {
                0
            } else {
                state.ceiling.blank_below(u64::MAX).unwrap_or(u64::MAX)
            }
        };
        let mut outdated = BTreeSet::new();
        // Nearly all cached pages are below the ceiling, which saves halving the rest.
        let middle =
            inode.state.lock().ceiling.size().next_multiple_of(PAGE_BYTES).max(range.start).min(range.end);
        let parts = [range.start..middle, middle..range.end].into_iter().filter(|part| !part.is_empty());
        for spared in self.evict_ranges(inode, parts.collect()).await? {
            outdated.extend(changed_pages::find(&self.session, inode, spared.clone()).await.ok()?);
            // Any other page that has no twin is about to be filled, from the present version.
            let twins = &inode.state.lock().twins;
            let untwinned =
                by_page(&spared).filter(|page| page.start >= untwinned_from && twins.get(page).is_none());
            outdated.extend(untwinned.map(|page| page.start / PAGE_BYTES));
        }
        Some(runs_of(outdated, PAGE_BYTES))
    }
}
