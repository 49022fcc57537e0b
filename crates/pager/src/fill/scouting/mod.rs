//! Fetches the scattered pages that a stalled thread will want next, as found by a [`sk_scout::Scout`].
//!
//! A scout reads the process through `/proc/PID/mem`. On a registered mapping that fails at an absent page, but on
//! one that a change has yet to register it would leave a page of zeros. So changes wait for trips to end.

mod errands;
mod logs;
mod lookout;
mod pool;

use std::time::Instant;

pub use errands::Errands;
pub use logs::FaultLogs;
use lookout::Lookout;
pub use pool::Scouts;
use sk_scout::{Gait, Scout};
use sk_sys::fault_log::Registers;

use super::claim::Fill;
use super::{Filler, SMALL_FILL};
use crate::job::Job;
use crate::state::{JobState, SpaceState, Waiter};
use crate::table::Entry;

/// Logs make every fault on their CPUs a little dearer, so they wait until the job has missed this often.
const MISSES_BEFORE_LOGS: u64 = 1000;
/// A miss that brings more pages than this belongs to a pattern that is known already.
const FEW_PAGES: usize = 16;
/// How many steps a scout takes before we look at what it has cost.
const STRIDE: u32 = 128;
/// How many pages it may touch before we take the job's lock to look them up.
const TOUCHES_AT_ONCE: usize = 32;

pub struct Trip {
    registers: Registers,
    gait: Gait,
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
    if !may_be_scouted(space) || room < geometry.batch as i64 / 2 {
        return None;
    }
    let (gait, depth) = space.scouting.plan(registers.instruction, &geometry)?;
    space.trips += 1;
    Some(Trip { registers, gait, depth })
}

pub fn start_logs_after(job: &Job, misses: u64) {
    if let Some(cpus) = job.cpus.get().filter(|_| misses >= MISSES_BEFORE_LOGS) {
        job.fault_logs.start(cpus);
    }
}

fn may_be_scouted(space: &SpaceState) -> bool {
    space.takes_background_work() && space.change.is_none()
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
        let explored = job.node.scouts.lend(process).map(|mut posted| {
            let is_ours = posted.is_same_thread(process, waiter.thread, trip.registers.thread);
            let mut lookout = Lookout::new(job, process, &mut posted.present);
            if is_ours {
                explore(&mut posted.scout, &mut lookout, &trip);
            }
            let explored = (lookout.tally, lookout.found, lookout.busy);
            job.node.scouts.take_back(posted);
            explored
        });
        let (tally, mut found, mut busy) = explored.unwrap_or_default();

        let mut state = job.lock_urgently();
        state.roster.scouted(waiter.thread, tally.found.into());
        let (space, ledger) = state.space(process.id);
        space.trips -= 1;
        if space.scouting.returned(
            (trip.registers.instruction, trip.gait),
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

/// What is found is handed out as it comes, except for the last few pages.
fn explore(scout: &mut Scout, lookout: &mut Lookout, trip: &Trip) {
    let (job, space) = (lookout.job, lookout.process.id);
    scout.set_out(lookout, trip.registers.instruction, &trip.registers.general, trip.gait);
    loop {
        let steps = scout.advance(lookout, STRIDE);
        lookout.tally.steps += steps.unwrap_or(STRIDE);
        let goes_on = steps.is_some();
        if goes_on && lookout.touched.len() < TOUCHES_AT_ONCE && lookout.tally.may_go_on(trip.depth) {
            continue;
        }
        let mut state = job.lock_urgently();
        lookout.look_up(&mut state);
        if !goes_on || !lookout.tally.may_go_on(trip.depth) || !may_be_scouted(&state.spaces[&space]) {
            return;
        }
        drop(state);
        if lookout.found.len() > SMALL_FILL as usize {
            job.errands.add(space, lookout.found.drain(..SMALL_FILL as usize).as_slice());
        }
    }
}
