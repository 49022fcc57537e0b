//! Fetches the scattered pages that a stalled thread will want next, as found by a [`sk_scout::Scout`].

mod errands;
mod logs;
mod lookout;
mod party;
mod pool;

use std::sync::Arc;
use std::time::Instant;

pub use errands::Errands;
pub use logs::FaultLogs;
use lookout::Lookout;
use party::Party;
pub use pool::Scouts;
use sk_scout::{Gait, Scout};
use sk_sys::fault_log::Registers;

use super::claim::Fill;
use super::{Filler, SMALL_FILL};
use crate::job::Job;
use crate::policy::scouting::{Tally, Way};
use crate::process::Process;
use crate::state::{JobState, Waiter};
use crate::table::{Entry, Page};

/// Logs make every fault on their CPUs a little dearer, so they wait until the job has missed this often.
const MISSES_BEFORE_LOGS: u64 = 1000;
/// A miss that brings more pages than this belongs to a pattern that is known already.
const FEW_PAGES: usize = 16;
/// How many steps a scout takes before we look at what it has cost.
const STRIDE: u32 = 128;
/// How many pages it may touch before we take the job's lock to look them up.
const TOUCHES_AT_ONCE: usize = 32;

const SHORTEST_HEAD_START: u32 = 64;

#[derive(Clone, Copy)]
pub struct Trip {
    registers: Registers,
    way: Way,
    depth: u32,
}

/// What one scout brings back.
#[derive(Default)]
struct Findings {
    tally: Tally,
    /// The last few pages. The others were handed out as they came.
    found: Vec<Page>,
    busy: Vec<Page>,
    /// How far it got.
    laps: u32,
}

/// Decides whether a miss is to be followed by a trip.
pub fn plan(state: &mut JobState, fault: &Waiter, fill: &Fill, registers: Option<Registers>) -> Option<Trip> {
    let registers = registers.filter(|_| fill.pages.len() <= if fill.is_blank() { 1 } else { FEW_PAGES })?;
    if state.roster.is_held(fault.thread) {
        return None;
    }
    let (geometry, room) = (state.geometry, state.room());
    let space = state.space(fault.process.id).0;
    if !space.may_be_read()
        || space.scouted_threads.contains(&fault.thread)
        || room < geometry.batch as i64 / 2
    {
        return None;
    }
    let (way, depth) = space.scouting.plan(registers.instruction, &geometry)?;
    space.readers += 1;
    space.scouted_threads.push(fault.thread);
    Some(Trip { registers, way, depth })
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
        let mut stall = None;
        let party = (trip.way == Way::Party).then(|| Arc::new(Party::new(process.clone(), trip)));
        let own = with_scout(job, process, Some((waiter.thread, trip.registers.thread)), |scout, lookout| {
            match &party {
                Some(party) => take_legs(scout, lookout, party, true),
                None => {
                    set_out(scout, lookout, &trip);
                    let may_go_on = |tally: &Tally| tally.may_go_on(trip.depth);
                    let head_start = trip.depth * crate::exp::knob("SK_HEAD", 50) as u32 / 100;
                    if !explore(scout, lookout, may_go_on, |_, tally| tally.found >= head_start) {
                        return;
                    }
                    // Others keep up with the errands only if they have CPUs to spare.
                    if head_start >= SHORTEST_HEAD_START
                        && scout.is_repeating()
                        && job.errands.backlog() <= crate::exp::knob("SK_BACK", 2) as usize
                    {
                        stall = Some(waiter.since.elapsed());
                        self.served.take().inspect(|(process, pages)| process.wake(pages));
                    }
                    explore(scout, lookout, may_go_on, |_, _| false);
                }
            }
        });
        let Findings { tally, mut found, mut busy, .. } = match party {
            Some(party) => self.gather(&party, own),
            None => own,
        };

        let mut state = job.lock_urgently();
        state.roster.scouted(waiter.thread, (tally.found + tally.found_by_guests).into());
        let (space, ledger) = state.space(process.id);
        space.readers -= 1;
        space.scouted_threads.retain(|&thread| thread != waiter.thread);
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
        statistics.record_stall(stall.unwrap_or_else(|| waiter.since.elapsed()));
    }

    /// Ends a party, and adds what its guests found to what its host did.
    fn gather(&mut self, party: &Arc<Party>, own: Findings) -> Findings {
        self.job.errands.withdraw(party);
        let mut all = loop {
            match party.end() {
                Some(all) => break all,
                None if self.run_errand() => {}
                None => std::thread::yield_now(),
            }
        };
        let found_by_guests = all.iter().map(|findings| findings.tally.found).sum();
        let mut sum = Findings { tally: own.tally, ..Findings::default() };
        sum.tally.found_by_guests = found_by_guests;
        all.push(own);
        all.sort_by_key(|findings| findings.laps);
        for findings in all {
            sum.found.extend(findings.found);
            sum.busy.extend(findings.busy);
        }
        sum
    }

    /// Takes part in another's trip, if one asks for help.
    pub fn join_party(&mut self) -> bool {
        let Some(party) = self.job.errands.invitation().filter(|party| party.join()) else { return false };
        let findings = with_scout(self.job, &party.process, None, |scout, lookout| {
            take_legs(scout, lookout, &party, false)
        });
        self.job.errands.withdraw(&party);
        party.leave(findings);
        true
    }
}

/// `thread` has the ids that must be one thread's, unless that has been checked.
fn with_scout(
    job: &Job,
    process: &Arc<Process>,
    thread: Option<(u32, i32)>,
    run: impl FnOnce(&mut Scout, &mut Lookout),
) -> Findings {
    let Some(mut posted) = job.node.scouts.lend(process) else { return Findings::default() };
    let is_ours = thread.is_none_or(|(in_job, here)| posted.is_same_thread(process, in_job, here));
    let mut lookout = Lookout::new(job, process, &mut posted.present);
    if is_ours {
        run(&mut posted.scout, &mut lookout);
    }
    let findings = Findings {
        tally: lookout.tally,
        found: lookout.found,
        busy: lookout.busy,
        laps: posted.scout.laps(),
    };
    job.node.scouts.take_back(posted);
    findings
}

fn set_out(scout: &mut Scout, lookout: &mut Lookout, trip: &Trip) {
    let gait = if trip.way == Way::Walk { Gait::Walk } else { Gait::Shortcut };
    scout.set_out(lookout, trip.registers.instruction, &trip.registers.general, gait);
}

fn take_legs(scout: &mut Scout, lookout: &mut Lookout, party: &Arc<Party>, is_host: bool) {
    let depth = party.trip.depth;
    set_out(scout, lookout, &party.trip);
    if is_host && !explore(scout, lookout, |tally| tally.may_go_on(depth), |scout, _| scout.is_repeating()) {
        return;
    }
    // The host has been over the laps that a guest has to record.
    while !scout.is_repeating() {
        if scout.advance(lookout, STRIDE).is_none() {
            return;
        }
        (lookout.touched, lookout.tally) = Default::default();
    }
    let (mut reported, mut has_invited) = (0, !is_host);
    while let Some(laps) =
        party.next_leg(lookout.tally.found - std::mem::replace(&mut reported, lookout.tally.found))
    {
        // A leg that was dropped would leave a gap, so once there are guests only the party decides when to stop.
        let may_go_on = |tally: &Tally| has_invited || tally.may_go_on(depth);
        if !scout.skip_to(lookout, laps.start)
            || !explore(scout, lookout, may_go_on, |scout, _| scout.laps() >= laps.end)
        {
            return;
        }
        if lookout.tally.found >= 4 && !std::mem::replace(&mut has_invited, true) {
            lookout.job.errands.invite(party);
        }
    }
}

/// Goes on until it `has_arrived`, and then says whether it may go further.
///
/// What is found is handed out as it comes, except for the last few pages.
fn explore(
    scout: &mut Scout,
    lookout: &mut Lookout,
    may_go_on: impl Fn(&Tally) -> bool,
    has_arrived: impl Fn(&Scout, &Tally) -> bool,
) -> bool {
    let (job, space) = (lookout.job, lookout.process.id);
    loop {
        let steps = scout.advance(lookout, STRIDE);
        lookout.tally.steps += steps.unwrap_or(STRIDE);
        let (goes_on, has_arrived) = (steps.is_some(), has_arrived(scout, &lookout.tally));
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
