//! The node's frames, and the threads that ready fresh memory and give back idle memory.

use std::io;
use std::mem::replace;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use sk_memory_link::PageSource;
use sk_protocol::page::PAGE_BYTES;
pub use sk_sys::frames::SharedFrame;
use sk_sys::frames::{Frame, FramePool};
use tokio::time::{sleep, timeout};

use crate::budget::{Budget, REGION_BYTES};
use crate::disk::Disk;
use crate::store::Media;

/// While frames are being taken, a quarter as much as is in use is kept ready, within these bounds. So a burst
/// of writes need not wait for the kernel to clear memory or, in a virtual machine, for its host to find some.
const RESERVE_BYTES: RangeInclusive<u64> = 64 << 20..=512 << 20;
/// One readies only 0.5 GB a second of memory that a virtual machine has never used.
const MAX_WARMERS: usize = 4;
/// Freed memory goes back to the kernel after about this long.
const LINGER: Duration = Duration::from_secs(20);
/// A write or a pull waits this long for pages to be moved out of its way, which is less than its link's timeout.
const ROOM_TIMEOUT: Duration = Duration::from_secs(2);
const ROOM_RETRY: Duration = Duration::from_millis(1);

pub struct Pool {
    frames: &'static FramePool,
    pub budget: Budget,
    /// What tables and lists take of the heap. Frames make way for it.
    records_bytes: AtomicU64,
    /// An estimate of the records of regions that are newer than the last census. A job that scatters single pages adds
    /// megabytes of them between one census and the next.
    uncounted_bytes: AtomicU64,
    /// Records are counted again when this much is in use, or the node is short.
    recount_bytes: AtomicU64,
    /// Whether the reserve is being refilled. Only demand starts that, so an idle node holds no spare memory.
    is_refilling: Mutex<bool>,
    refill_began: Condvar,
    review_due: (Mutex<()>, Condvar),
    /// Frames are short, and no page can be moved.
    is_stuck: AtomicBool,
    /// Writes that wait for frames take turns, so that small ones cannot starve a large one.
    waiting_writes: tokio::sync::Mutex<()>,
}

impl Pool {
    pub fn start(budget: Budget) -> io::Result<Arc<Self>> {
        let pool = Arc::new(Self {
            frames: FramePool::reserve(budget.frames_bytes.min(1 << 60) as usize)?,
            budget,
            records_bytes: AtomicU64::new(0),
            uncounted_bytes: AtomicU64::new(0),
            recount_bytes: AtomicU64::new(0),
            is_refilling: Mutex::new(false),
            refill_began: Condvar::new(),
            review_due: Default::default(),
            is_stuck: AtomicBool::new(false),
            waiting_writes: tokio::sync::Mutex::default(),
        });
        for _ in 0..thread::available_parallelism()?.get().div_ceil(2).min(MAX_WARMERS) {
            let pool = pool.clone();
            thread::Builder::new().name("frames".into()).spawn(move || pool.tend())?;
        }
        Ok(pool)
    }

    pub async fn frames_for_a_write(&self, count: usize) -> Option<Vec<Frame>> {
        let ceiling = self.budget.writes_bytes;
        if (count == 0 || self.used_bytes() <= self.budget.short_bytes)
            && let Some(frames) = self.allocate(count, self.less_records(ceiling))
        {
            return Some(frames);
        }
        let in_turn = async {
            let _turn = self.waiting_writes.lock().await;
            self.wait_for(count, ceiling).await
        };
        timeout(ROOM_TIMEOUT, in_turn).await.ok()?
    }

    /// While the disk has room, a pull takes its turn with writes. Otherwise writers that outrun the disk would keep
    /// every frame that it frees, and pages would stay with one copy for as long as they go on.
    pub async fn frames_for_a_pull(&self, count: usize, free_disk_bytes: u64) -> Option<Vec<Frame>> {
        if free_disk_bytes >= self.budget.writes_bytes - self.budget.repair_bytes {
            return self.frames_for_a_write(count).await;
        }
        timeout(ROOM_TIMEOUT, self.wait_for(count, self.budget.repair_bytes)).await.ok()?
    }

    async fn wait_for(&self, count: usize, ceiling_bytes: u64) -> Option<Vec<Frame>> {
        loop {
            match self.allocate(count, self.less_records(ceiling_bytes)) {
                None if !self.is_stuck() => sleep(ROOM_RETRY).await,
                outcome => return outcome,
            }
        }
    }

    fn less_records(&self, ceiling_bytes: u64) -> u64 {
        ceiling_bytes.saturating_sub(self.all_records_bytes())
    }

    fn all_records_bytes(&self) -> u64 {
        self.records_bytes.load(Ordering::Relaxed) + self.uncounted_bytes()
    }

    pub fn uncounted_bytes(&self) -> u64 {
        self.uncounted_bytes.load(Ordering::Relaxed)
    }

    pub fn expect_regions(&self, count: usize) {
        if count > 0 {
            self.uncounted_bytes.fetch_add(count as u64 * REGION_BYTES, Ordering::Relaxed);
        }
    }

    fn allocate(&self, count: usize, ceiling_bytes: u64) -> Option<Vec<Frame>> {
        if count == 0 {
            return Some(Vec::new());
        }
        let frames = self.frames.allocate(count, ceiling_bytes);
        // Waking the warmers costs as much as a small write, so let a good part of the reserve go first.
        if self.spare_bytes() < self.reserve_bytes() * 3 / 4 && !replace(&mut *self.is_refilling.lock(), true)
        {
            self.refill_began.notify_all();
        }
        if self.needs_review() {
            let _not_about_to_wait = self.review_due.0.lock();
            self.review_due.1.notify_one();
        }
        frames
    }

    pub fn frames_bytes(&self) -> u64 {
        self.frames.used_bytes()
    }

    /// Frames and records.
    pub fn used_bytes(&self) -> u64 {
        self.frames_bytes() + self.all_records_bytes()
    }

    /// Whether records alone leave no room for the largest write.
    pub fn is_full_of_records(&self) -> bool {
        self.less_records(self.budget.repair_bytes) == 0
    }

    fn needs_review(&self) -> bool {
        self.used_bytes() > self.recount_bytes.load(Ordering::Relaxed)
    }

    /// Takes what the census has counted, in place of what was [uncounted](Self::uncounted_bytes) when it began.
    pub fn set_records(&self, counted: u64, was_uncounted: u64) {
        let short_bytes = self.budget.short_bytes;
        // The allocator keeps what records once took. Asking for it stalls other threads, so wait until it matters.
        let mut bytes = counted.max(self.records_bytes.load(Ordering::Relaxed));
        if bytes - counted > bytes / 8 && self.frames_bytes() + bytes > short_bytes / 4 * 3 {
            sk_sys::heap::give_back_free_memory();
            bytes = counted;
        }
        self.records_bytes.store(bytes, Ordering::Relaxed);
        self.uncounted_bytes.fetch_sub(was_uncounted, Ordering::Relaxed);
        self.make_way_for_records();
        // New pages' records are smaller than they are, so they cannot use up the other half unseen.
        self.recount_bytes.store(self.used_bytes().min(short_bytes).midpoint(short_bytes), Ordering::Relaxed);
    }

    /// Gives the kernel back as many free frames as records take.
    pub fn make_way_for_records(&self) {
        let free_bytes = self.budget.writes_bytes.saturating_sub(self.frames_bytes());
        self.frames.withhold(self.all_records_bytes().min(free_bytes));
    }

    pub fn is_stuck(&self) -> bool {
        self.is_stuck.load(Ordering::Relaxed)
    }

    /// Returns whether that is news.
    pub fn set_stuck(&self, is_stuck: bool) -> bool {
        self.is_stuck.swap(is_stuck, Ordering::Relaxed) != is_stuck
    }

    pub fn wait_for_review(&self, limit: Duration) {
        let (lock, signal) = &self.review_due;
        signal.wait_while_for(&mut lock.lock(), |()| !self.needs_review(), limit);
    }

    fn spare_bytes(&self) -> u64 {
        self.frames.spare_bytes() as u64
    }

    fn reserve_bytes(&self) -> u64 {
        let used = self.used_bytes();
        let wanted = (used / 4).clamp(*RESERVE_BYTES.start(), *RESERVE_BYTES.end());
        wanted.min(self.budget.short_bytes.saturating_sub(used))
    }

    fn tend(&self) {
        loop {
            let mut is_refilling = self.is_refilling.lock();
            if self.refill_began.wait_while_for(&mut is_refilling, |is| !*is, LINGER / 4).timed_out() {
                drop(is_refilling);
                self.frames.trim(LINGER);
                continue;
            }
            drop(is_refilling);
            while self.spare_bytes() < self.reserve_bytes() && self.frames.warm() {}
            *self.is_refilling.lock() = false;
            self.frames.trim(LINGER);
        }
    }
}

/// What the store keeps pages in.
pub struct Hardware {
    pub pool: Arc<Pool>,
    pub disk: Option<Arc<Disk>>,
}

impl Hardware {
    fn disk(&self) -> &Disk {
        self.disk.as_ref().expect("without a disk there are no slots")
    }
}

impl Media<SharedFrame> for Hardware {
    fn make_frames(&self, count: usize, fill: &mut dyn FnMut(&mut [&mut [u8]])) -> Option<Vec<SharedFrame>> {
        let mut frames = self.pool.allocate(count, self.pool.budget.frames_bytes)?;
        fill(&mut frames.iter_mut().map(|frame| &mut frame[..]).collect::<Vec<_>>());
        Some(frames.into_iter().map(SharedFrame::from).collect())
    }

    fn write(&self, first_slot: u64, pages: &[&[u8]]) -> io::Result<()> {
        self.disk().write(first_slot, pages)
    }

    fn read(&self, first_slot: u64, pages: &mut [&mut [u8]]) -> io::Result<()> {
        self.disk().read(first_slot, pages)
    }

    fn give_way(&self) {
        sk_memory_link::urgent::serve();
    }

    fn note_corrupt_slot(&self) {
        self.disk().note_corrupt_page();
    }
}

/// Frames on their way into a socket, with filler where there is none.
pub struct Frames(pub Vec<Option<SharedFrame>>);

impl PageSource for Frames {
    fn page(&self, index: usize) -> &[u8] {
        self.0[index].as_ref().map_or(&[0xde; PAGE_BYTES], |frame| frame)
    }
}

#[cfg(test)]
mod tests {
    use futures::poll;
    use sk_protocol::size::{GIB, MIB};

    use super::*;

    #[tokio::test]
    async fn new_regions_take_room_from_writes_before_any_census_has_counted_them() {
        let pool = Pool::start(Budget::new(32 * MIB, 0)).unwrap();
        let all = pool.budget.writes_bytes as usize / PAGE_BYTES;
        pool.set_stuck(true);
        pool.expect_regions(1000);
        assert!(pool.frames_for_a_write(all).await.is_none());
        pool.set_records(0, pool.uncounted_bytes());
        assert_eq!(pool.used_bytes(), 0);
    }

    #[tokio::test]
    async fn writes_take_the_last_frames_before_repair_only_if_the_disk_is_full_too() {
        const COUNT: usize = 16;
        for (free_disk_bytes, is_pull_first) in [(GIB, true), (0, false)] {
            let pool = Pool::start(Budget::new(32 * MIB, 0)).unwrap();
            let mut held =
                pool.frames_for_a_write(pool.budget.writes_bytes as usize / PAGE_BYTES).await.unwrap();
            let mut pull = Box::pin(pool.frames_for_a_pull(COUNT, free_disk_bytes));
            let mut write = Box::pin(pool.frames_for_a_write(COUNT));
            assert!(poll!(&mut pull).is_pending() && poll!(&mut write).is_pending());
            held.truncate(held.len() - COUNT);
            let pull_won = tokio::select! { Some(_) = pull => true, Some(_) = write => false };
            assert_eq!(pull_won, is_pull_first);
        }
    }
}
