//! Fetches the scattered pages that a stalled thread will want next, as found by a [`sk_scout::Scout`].

mod errands;
pub mod expedition;
mod logs;
mod lookout;
mod pool;
mod trip;

use std::time::Instant;

pub use errands::Errands;
use expedition::{Bearing, ExpeditionId};
pub use logs::FaultLogs;
pub use pool::Scouts;
use sk_sys::fault_log::Registers;
use trip::Trip;

use super::Filler;
use super::claim::Fill;
use crate::job::Job;
use crate::state::{JobState, Waiter};

/// Logs make every fault on their CPUs a little dearer, so they wait until the job has missed this often.
const MISSES_BEFORE_LOGS: u64 = 1000;
/// A miss that brings more pages than this belongs to a pattern that is known already.
const FEW_PAGES: usize = 16;

/// What follows a miss, while its thread sleeps.
pub enum Outing {
    Trip(Trip),
    Stretch(ExpeditionId),
}

pub fn plan(
    state: &mut JobState,
    fault: &Waiter,
    fill: &Fill,
    registers: Option<Registers>,
) -> Option<Outing> {
    let is_scattered = fill.pages.len() <= if fill.is_blank() { 1 } else { FEW_PAGES };
    if !is_scattered || state.roster.is_held(fault.thread) {
        return None;
    }
    match expedition::bearing(state, fault) {
        Bearing::Foreseen(id) => {
            state.roster.scouted(fault.thread, crate::policy::scouting::deepest(&state.geometry));
            Some(Outing::Stretch(id))
        }
        Bearing::Stray => None,
        Bearing::NoExpedition => Trip::plan(state, fault, registers?).map(Outing::Trip),
    }
}

pub fn start_logs_after(job: &Job, misses: u64) {
    if let Some(cpus) = job.cpus.get().filter(|_| misses >= MISSES_BEFORE_LOGS) {
        job.fault_logs.start(cpus);
    }
}

impl Filler<'_> {
    /// Whether the last fault is to be followed by an outing, which takes far longer than a miss.
    pub fn has_outing(&self) -> bool {
        self.outing.is_some()
    }

    pub fn scout(&mut self) {
        let Some((outing, waiter)) = self.outing.take() else { return };
        let began = Instant::now();
        match outing {
            Outing::Trip(trip) => self.make_trip(&trip, &waiter),
            Outing::Stretch(id) => self.follow(id),
        }
        let statistics = &mut self.job.lock_urgently().statistics;
        statistics.record_delay(waiter.thread, began.elapsed());
        statistics.record_stall(waiter.since.elapsed());
    }
}
