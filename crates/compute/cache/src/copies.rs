//! An upper bound on the frames behind a job's *doubtful* pages: those that a fork has shared, and may be shared still.
//!
//! They are charged as if each had been copied. But a copy takes a fault, so while the driver counts faults most of that
//! charge is known to be too much.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

#[derive(Default)]
pub struct Copies {
    /// 0 while faults are not counted. Otherwise it includes `uncharged`.
    frames: AtomicU64,
    /// How many faults may have happened that we have not heard of. Never 0 while they are counted.
    uncharged: AtomicU64,
}

impl Copies {
    pub fn start(&self, doubtful: u64, uncharged: u64) {
        if !self.are_counted() {
            self.uncharged.store(uncharged.max(1), SeqCst);
            self.frames.store(doubtful + uncharged.max(1), SeqCst);
        }
    }

    pub fn try_to_stop(&self, doubtful: impl Fn() -> u64) -> bool {
        self.frames.fetch_update(SeqCst, SeqCst, |frames| (frames >= doubtful()).then_some(0)).is_ok()
    }

    pub fn are_counted(&self) -> bool {
        self.frames.load(SeqCst) > 0
    }

    pub fn discount(&self, doubtful: impl Fn() -> u64) -> u64 {
        match self.frames.load(SeqCst) {
            0 => 0,
            frames => doubtful().saturating_sub(frames),
        }
    }

    /// There may be so many more frames. Call it before pages become doubtful, and after faults.
    pub fn add(&self, more: u64) {
        self.update(|frames| frames + more);
    }

    /// Forgets faults that cannot have been copies. `doubtful` must hold still, so this needs the barrier.
    pub fn lower_to(&self, doubtful: u64) {
        self.update(|frames| frames.min(doubtful));
    }

    /// So many doubtful pages have turned out to have frames of their own.
    pub fn settle(&self, pages: u64) {
        self.update(|frames| frames.saturating_sub(pages));
    }

    pub fn raise_to(&self, measured: u64) {
        self.update(|frames| frames.max(measured));
    }

    fn update(&self, change: impl Fn(u64) -> u64) {
        let uncharged = self.uncharged.load(SeqCst);
        let update = |frames: u64| (frames > 0).then(|| change(frames.saturating_sub(uncharged)) + uncharged);
        let _ = self.frames.fetch_update(SeqCst, SeqCst, update);
    }
}
