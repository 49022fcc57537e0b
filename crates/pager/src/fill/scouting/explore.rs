//! Sends one scout through a process.

use std::sync::Arc;

use sk_scout::{Gait, Scout};

use super::Trip;
use super::lookout::Lookout;
use crate::fill::SMALL_FILL;
use crate::job::Job;
use crate::policy::scouting::{Tally, Way};
use crate::process::Process;
use crate::table::Page;

/// How many steps a scout takes before we look at what it has cost.
pub const STRIDE: u32 = 128;
/// How many pages it may touch before we take the job's lock to look them up.
const TOUCHES_AT_ONCE: usize = 32;

/// What one scout brings back.
#[derive(Default)]
pub struct Findings {
    pub tally: Tally,
    /// The last few pages. The others were handed out as they came.
    pub found: Vec<Page>,
    pub busy: Vec<Page>,
    /// How far it got.
    pub laps: u32,
}

/// Borrows a scout, sets it at the trip's start, and lets `run` steer it.
pub fn with_scout(
    job: &Job,
    process: &Arc<Process>,
    trip: &Trip,
    run: impl FnOnce(&mut Scout, &mut Lookout),
) -> Findings {
    let Some(mut posted) = job.node.scouts.lend(process) else { return Findings::default() };
    let is_ours = posted.is_same_thread(process, trip.thread, trip.registers.thread);
    let mut lookout = Lookout::new(job, process, &mut posted.present);
    if is_ours {
        let gait = if trip.way == Way::Walk { Gait::Walk } else { Gait::Shortcut };
        posted.scout.set_out(&mut lookout, trip.registers.instruction, &trip.registers.general, gait);
        run(&mut posted.scout, &mut lookout);
    }
    let Lookout { tally, found, busy, .. } = lookout;
    let laps = posted.scout.laps();
    job.node.scouts.take_back(posted);
    Findings { tally, found, busy, laps }
}

/// Goes on until it `has_arrived`, and then says whether it may go further.
///
/// What is found is handed out as it comes, except for the last few pages.
pub fn explore(
    scout: &mut Scout,
    lookout: &mut Lookout,
    may_go_on: impl Fn(&Tally) -> bool,
    has_arrived: impl Fn(&Scout) -> bool,
) -> bool {
    let (job, space) = (lookout.job, lookout.process.id);
    loop {
        let steps = scout.advance(lookout, STRIDE);
        lookout.tally.steps += steps.unwrap_or(STRIDE);
        let (goes_on, has_arrived) = (steps.is_some(), has_arrived(scout));
        if goes_on && !has_arrived && lookout.touched.len() < TOUCHES_AT_ONCE && may_go_on(&lookout.tally) {
            continue;
        }
        let mut state = job.lock_urgently();
        lookout.look_up(&mut state);
        if !goes_on || !may_go_on(&lookout.tally) || !state.spaces[&space].may_be_read() {
            return false;
        }
        drop(state);
        if lookout.found.len() > SMALL_FILL as usize {
            job.errands.add(space, lookout.found.drain(..SMALL_FILL as usize).as_slice());
        }
        if has_arrived {
            return true;
        }
    }
}
