//! Sends one scout through a process, and fetches what it finds.

use std::sync::Arc;

use sk_scout::{Gait, Scout};
use sk_sys::fault_log::Registers;

use super::expedition::Member;
use super::lookout::Lookout;
use crate::fill::{Filler, SMALL_FILL};
use crate::job::Job;
use crate::policy::scouting::Route;
use crate::policy::tally::Tally;
use crate::process::Process;
use crate::state::{JobState, Waiter};
use crate::table::{Entry, Page};

/// How many steps a scout takes before we look at what it has cost.
const STRIDE: u32 = 128;
/// How many pages it may touch before we take the job's lock to look them up.
const TOUCHES_AT_ONCE: usize = 32;

/// Counts among its space's readers until it has been made.
pub struct Trip {
    registers: Registers,
    gait: Gait,
    depth: u32,
}

/// What a scout brings back.
#[derive(Default)]
struct Findings {
    tally: Tally,
    /// The last few pages. The others were handed out as they came.
    found: Vec<Page>,
    busy: Vec<Page>,
    /// One who can go on from where it stopped.
    successor: Option<Member>,
}

impl Trip {
    pub fn plan(state: &mut JobState, fault: &Waiter, registers: Registers) -> Option<Self> {
        let (geometry, room) = (state.geometry, state.room());
        let space = state.space(fault.process.id).0;
        if !space.may_be_read() || room < geometry.batch as i64 / 2 {
            return None;
        }
        let (gait, depth) = space.scouting.plan(registers.instruction, &geometry)?;
        space.readers += 1;
        Some(Self { registers, gait, depth })
    }

    fn route(&self) -> Route {
        (self.registers.instruction, self.gait)
    }

    fn make(&self, job: &Job, process: &Arc<Process>, thread: u32) -> Findings {
        let Some(mut posted) = job.node.scouts.lend(process) else { return Findings::default() };
        let is_ours = posted.is_same_thread(process, thread, self.registers.thread);
        let mut lookout = Lookout::new(job, process, &mut posted.present);
        let mut successor = None;
        if is_ours {
            posted.scout.set_out(
                &mut lookout,
                self.registers.instruction,
                &self.registers.general,
                self.gait,
            );
            if self.explore(&mut posted.scout, &mut lookout) {
                let member = |permit| Some(Member::new(posted.scout.pathfinder()?, permit));
                successor = job.node.scouts.permit().and_then(member);
            }
        }
        let Lookout { tally, found, busy, .. } = lookout;
        job.node.scouts.take_back(posted);
        Findings { tally, found, busy, successor }
    }

    /// Goes as far as it pays to, and says whether an expedition should go on from there.
    fn explore(&self, scout: &mut Scout, lookout: &mut Lookout) -> bool {
        let (job, id) = (lookout.job, lookout.process.id);
        loop {
            let steps = scout.advance(lookout, STRIDE);
            lookout.tally.steps += steps.unwrap_or(STRIDE);
            let may_go_on = |tally: &Tally| steps.is_some() && tally.may_go_on(self.depth);
            if lookout.touched.len() < TOUCHES_AT_ONCE && may_go_on(&lookout.tally) {
                continue;
            }
            let mut state = job.lock_urgently();
            lookout.look_up(&mut state);
            let (space, found) = (state.space(id).0, lookout.tally.found);
            if !may_go_on(&lookout.tally) || !space.may_be_read() {
                let is_cut_off = steps.is_some() && found >= self.depth;
                return is_cut_off && space.scouting.favours_expedition(self.route(), found);
            }
            drop(state);
            if lookout.found.len() > SMALL_FILL as usize {
                job.errands.add(id, lookout.found.drain(..SMALL_FILL as usize).as_slice());
            }
        }
    }
}

impl Filler<'_> {
    /// The thread must still be asleep, so that its stack and its registers agree.
    pub(super) fn make_trip(&mut self, trip: &Trip, fault: &Waiter) {
        let (job, process) = (self.job, &fault.process);
        let Findings { tally, mut found, mut busy, successor } = trip.make(job, process, fault.thread);

        let mut state = job.lock_urgently();
        state.roster.scouted(fault.thread, tally.found.into());
        let (space, ledger) = state.space(process.id);
        let now = ledger.now;
        space.readers -= 1;
        let is_probing = space.scouting.returned(trip.route(), tally, found.last().copied(), now);
        let probe = found.pop_if(|_| is_probing);
        busy.retain(|&page| !space.table.entry(page).has(Entry::CACHED));
        found.extend(busy);
        let sequel = probe.zip(successor).filter(|_| state.roster.has_referee);
        let is_first = sequel
            .is_some_and(|(probe, member)| state.expeditions.launch(fault, trip.route(), probe, member, now));
        job.progress.notify_all();
        job.settle(state);
        if is_first {
            tracing::info!(job = %job.attempt.job, "an expedition follows a job's long loop");
        }
        job.errands.add(process.id, &found);
        while self.run_errand() {}
    }
}
