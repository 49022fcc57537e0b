//! Fetches the scattered pages that a stalled thread will want next, as found by a [`sk_scout::Scout`].

mod errands;
mod explore;
mod logs;
mod lookout;
mod party;
mod pool;

use std::time::Instant;

pub use errands::Errands;
use explore::{Findings, explore, with_scout};
pub use logs::FaultLogs;
pub use pool::Scouts;
use sk_sys::fault_log::Registers;

use super::Filler;
use super::claim::Fill;
use crate::job::Job;
use crate::policy::scouting::Way;
use crate::state::{JobState, Waiter};
use crate::table::Entry;

/// Logs make every fault on their CPUs a little dearer, so they wait until the job has missed this often.
const MISSES_BEFORE_LOGS: u64 = 1000;
/// A miss that brings more pages than this belongs to a pattern that is known already.
const FEW_PAGES: usize = 16;

#[derive(Clone, Copy)]
pub struct Trip {
    /// As the job knows it.
    thread: u32,
    registers: Registers,
    way: Way,
    depth: u32,
}

/// Decides whether a miss is to be followed by a trip.
pub fn plan(state: &mut JobState, fault: &Waiter, fill: &Fill, registers: Option<Registers>) -> Option<Trip> {
    let registers = registers.filter(|_| fill.pages.len() <= if fill.is_blank() { 1 } else { FEW_PAGES })?;
    if state.roster.is_held(fault.thread) {
        return None;
    }
    let (geometry, room) = (state.geometry, state.room());
    let space = state.space(fault.process.id).0;
    if !space.may_be_read() || room < geometry.batch as i64 / 2 {
        return None;
    }
    let (way, depth) = space.scouting.plan(registers.instruction, &geometry)?;
    space.readers += 1;
    Some(Trip { thread: fault.thread, registers, way, depth })
}

pub fn start_logs_after(job: &Job, misses: u64) {
    if let Some(cpus) = job.cpus.get().filter(|_| misses >= MISSES_BEFORE_LOGS) {
        job.fault_logs.start(cpus);
    }
}

impl Filler<'_> {
    /// Whether the last fault is to be followed by a trip, which takes far longer than a miss.
    pub fn has_trip(&self) -> bool {
        self.trip.is_some()
    }

    /// The thread must still be asleep, so that its stack and its registers agree.
    pub fn scout(&mut self) {
        let Some((trip, waiter)) = self.trip.take() else { return };
        let (job, process, began) = (self.job, &waiter.process, Instant::now());
        let Findings { tally, mut found, mut busy, .. } = match trip.way {
            Way::Party => self.host_party(process, trip),
            Way::Walk | Way::Shortcut => with_scout(job, process, &trip, |scout, lookout| {
                explore(scout, lookout, |tally| tally.may_go_on(trip.depth), |_| false);
            }),
        };

        let mut state = job.lock_urgently();
        state.roster.scouted(waiter.thread, (tally.found + tally.found_by_guests).into());
        let (space, ledger) = state.space(process.id);
        space.readers -= 1;
        if space.scouting.returned(
            (trip.registers.instruction, trip.way),
            tally,
            found.last().copied(),
            ledger.now,
        ) {
            found.pop();
        }
        busy.retain(|&page| !space.table.entry(page).has(Entry::CACHED));
        found.extend(busy);
        drop(state);
        job.progress.notify_all();
        job.errands.add(process.id, &found);
        while self.run_errand() {}
        let statistics = &mut job.lock_urgently().statistics;
        statistics.record_delay(waiter.thread, began.elapsed());
        statistics.record_stall(waiter.since.elapsed());
    }
}
