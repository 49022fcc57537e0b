//! What the pager, the job and the nodes all know, and what each page should contain.
//!
//! Pages never travel through here. Beside the agents' calls, it serves to start, count and check a run.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicI32, AtomicU8, AtomicU32, AtomicU64, AtomicUsize};
use std::time::Duration;

use anyhow::{Result, ensure};
use sk_test_sys::digest::Key;
use sk_test_sys::pages::{Page, private, shared};
use zerocopy::FromBytes;

use super::links::Links;
use super::plan::{BATCH_PAGES, Plan};

/// A unit's state: both nodes have its latest contents, and the job has none.
pub const REMOTE: u8 = 0;
pub const MOVING: u8 = 1;
pub const LOCAL: u8 = 2;

/// A run is being set up until the first of these.
#[derive(Clone, Copy)]
pub enum Stage {
    Running = 1,
    Stopping,
    Checking,
}

pub struct Board {
    pub plan: Plan,
    pub links: Vec<Links>,
    pub key: Key,
    /// The job's memory. The other processes only use its addresses.
    pub memory: &'static [Page],
    /// One unit for each lane, in the job's address space, where a frame waits to be recycled.
    pub staging: &'static [Page],
    pub states: &'static [AtomicU8],
    /// How many stores the job has made to each page.
    pub stores: &'static [AtomicU32],
    pub lanes: &'static [Lane],
    /// Counts the threads that have set themselves up.
    pub ready: &'static AtomicUsize,
    /// The number that the userfaultfd has in the job.
    pub faults: &'static AtomicI32,
    stage: &'static AtomicU8,
}

/// Keeps a value off the cache lines of others.
#[derive(FromBytes)]
#[repr(C, align(128))]
pub struct Apart<T>(pub T);

#[derive(FromBytes)]
#[repr(C)]
pub struct Lane {
    pub thread: Apart<Thread>,
    pub has_stopped: Apart<AtomicU8>,
    pub fetched: Apart<AtomicU64>,
    pub call: Apart<Call>,
}

#[derive(FromBytes)]
#[repr(C)]
pub struct Thread {
    pub id: AtomicI32,
    /// The page that it is touching. Its poller looks here only when it has heard of no fault for a long time.
    pub page: AtomicU32,
    pub touches: AtomicU64,
}

/// The arguments of what a lane's agent has been asked to do.
#[derive(FromBytes)]
#[repr(C)]
pub struct Call {
    /// The agent sets it to zero when it has finished.
    pub count: AtomicUsize,
    pub units: [AtomicU32; BATCH_PAGES],
}

impl Board {
    pub fn new(plan: Plan, links: Vec<Links>) -> Result<Self> {
        ensure!(plan.pages() < u32::MAX as usize, "--size is too large");
        Ok(Self {
            key: Key::new(rand::random),
            memory: private(plan.pages(), plan.recycles_frames())?,
            staging: private(plan.lanes * plan.unit_pages, true)?,
            states: shared(plan.lanes * plan.lane_units)?,
            stores: shared(plan.pages())?,
            lanes: shared(plan.lanes)?,
            ready: &shared(1)?[0],
            faults: &shared(1)?[0],
            stage: &shared(1)?[0],
            plan,
            links,
        })
    }

    pub fn enter(&self, stage: Stage) {
        self.stage.store(stage as u8, Release);
    }

    pub fn has_reached(&self, stage: Stage) -> bool {
        self.stage.load(Acquire) >= stage as u8
    }

    pub fn sleep_until(&self, stage: Stage) {
        while !self.has_reached(stage) {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    pub fn has_job_stopped(&self) -> bool {
        self.has_reached(Stage::Stopping)
            && self.lanes.iter().all(|lane| lane.has_stopped.0.load(Acquire) != 0)
    }

    pub fn touches(&self) -> u64 {
        self.lanes.iter().map(|lane| lane.thread.0.touches.load(Relaxed)).sum()
    }

    pub fn fetched(&self) -> u64 {
        self.lanes.iter().map(|lane| lane.fetched.0.load(Relaxed)).sum()
    }

    pub fn unit(&self, unit: u32) -> &'static [Page] {
        &self.memory[unit as usize * self.plan.unit_pages..][..self.plan.unit_pages]
    }

    pub fn staging_of(&self, lane: usize) -> &'static [Page] {
        &self.staging[lane * self.plan.unit_pages..][..self.plan.unit_pages]
    }

    pub fn state(&self, unit: u32) -> u8 {
        self.states[unit as usize].load(Acquire)
    }

    /// Makes a unit that is in this state `MOVING`. Only the thread for which this succeeds may change its state again.
    pub fn claim(&self, unit: u32, from: u8) -> bool {
        self.state(unit) == from
            && self.states[unit as usize].compare_exchange(from, MOVING, Acquire, Relaxed).is_ok()
    }

    pub fn release(&self, unit: u32, to: u8) {
        self.states[unit as usize].store(to, Release);
    }

    /// Checks every byte that a copy of the memory has of those of `pages` that are in this state.
    pub fn check(&self, copy: &[Page], pages: impl Iterator<Item = u32>, state: u8) -> Result<()> {
        for page in pages.filter(|&page| self.state(self.plan.unit_of(page)) == state) {
            let stores = self.stores[page as usize].load(Relaxed);
            ensure!(is_right(&copy[page as usize], page, stores), "WRONG DATA in page {page} at the end");
        }
        Ok(())
    }
}

/// The first word of a page counts the stores to it. The others never change, and are these.
pub fn word_of(page: u32, index: usize) -> u64 {
    let start = u64::from(page).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    start.wrapping_add((index as u64).wrapping_mul(0xd6e8_feb8_6659_fd93))
}

/// With what the page has before any store.
pub fn fill(contents: &Page, page: u32) {
    contents.0.iter().enumerate().skip(1).for_each(|(index, word)| word.store(word_of(page, index), Relaxed));
}

fn is_right(contents: &Page, page: u32, stores: u32) -> bool {
    contents.0[0].load(Relaxed) == u64::from(stores)
        && contents
            .0
            .iter()
            .enumerate()
            .skip(1)
            .all(|(index, word)| word.load(Relaxed) == word_of(page, index))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_store_a_changed_word_and_another_page_are_all_wrong() {
        let contents = &private::<Page>(1, false).unwrap()[0];
        fill(contents, 7);
        assert_eq!(
            [(7, 0), (7, 1), (8, 0)].map(|(page, stores)| is_right(contents, page, stores)),
            [true, false, false]
        );
        for word in &contents.0 {
            word.fetch_xor(1, Relaxed);
            assert!(!is_right(contents, 7, 0));
            word.fetch_xor(1, Relaxed);
        }
    }
}
