//! Load control: threads that thrash together, each on memory of its own, have the cache for a *quantum* each.
//!
//! A thread is held back simply by serving its fault later, so nothing here can change what a program computes.
//! Turns are tried when threads thrash, and kept while they beat running together.

mod active_set;
mod controller;
mod effort;
mod history;
mod quantum;
mod queue;
mod succession;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

pub use self::active_set::{ActiveSet, Admission};
pub use self::controller::Controller;
pub use self::effort::Faults;

/// Decides which threads' faults are served. Its caller asks what it wants to know, finds that out, and reports it.
pub trait LoadControl: Send {
    fn inquire(&self, now: Instant, active: &ActiveSet) -> Inquiry;

    /// Returns how long to wait before the next inquiry, or `None` if the job's faults have stopped.
    fn review(&mut self, now: Instant, findings: Findings, active: &mut ActiveSet) -> Option<Duration>;
}

pub struct Inquiry {
    /// The threads whose [`Activity`] is wanted.
    pub threads: Vec<u32>,
    pub wants_measurement: bool,
}

pub struct Findings {
    pub activities: Vec<(u32, Activity)>,
    pub measurement: Option<Measurement>,
}

#[derive(Default)]
pub struct Measurement {
    /// Of the threads that have faulted lately.
    pub threads: BTreeMap<u32, ThreadUse>,
    pub limit: u64,
    /// The frames that forked processes share. Holding some of them frees none of those.
    pub shared: u64,
    pub cpus: usize,
    pub fault_cost: Duration,
    /// How likely an evicted page is to be missed soon.
    pub refault_chance: f32,
}

/// A region belongs to the thread that last faulted in it.
#[derive(Clone, Copy, Default)]
pub struct ThreadUse {
    /// Since the last measurement.
    pub faults: Faults,
    /// Since it began.
    pub cpu_time: Option<Duration>,
    /// In pages: what its regions have in the cache, what they have in all, and what its whole process has.
    pub cached: u64,
    pub own: u64,
    pub process: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// It runs, or waits only for a CPU or a page.
    Busy,
    /// It waits in a system call.
    Blocked,
    Gone,
}
