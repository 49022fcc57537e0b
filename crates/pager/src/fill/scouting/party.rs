//! Lets idle CPUs share one trip.
//!
//! Where addresses come out of a table, nearly all of a trip goes on reading that table. So the loop is cut into *legs*.
//! Each scout takes the next leg that nobody has, and gets there by skipping those reads.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_scout::Scout;

use super::Trip;
use super::explore::{Findings, STRIDE, explore, with_scout};
use super::lookout::Lookout;
use crate::fill::Filler;
use crate::policy::scouting::Tally;
use crate::process::Process;

const LAPS_PER_LEG: u32 = 128;
/// A leg has to find this many pages to be worth its reads.
const PAGES_PER_LEG: u32 = 4;
/// But this many may find none, as when they cross what the last party fetched.
const BARREN_LEGS: u32 = 32;
/// Its thread sleeps meanwhile.
const LONGEST_PARTY: Duration = Duration::from_millis(10);

pub struct Party {
    process: Arc<Process>,
    trip: Trip,
    began: Instant,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    legs_taken: u32,
    found: u32,
    is_over: bool,
    guests_out: u32,
    brought_back: Vec<Findings>,
}

impl Filler<'_> {
    /// Makes a trip with whoever joins it, and returns when all are back.
    pub(super) fn host_party(&mut self, process: &Arc<Process>, trip: Trip) -> Findings {
        let party = Arc::new(Party {
            process: process.clone(),
            trip,
            began: Instant::now(),
            progress: Mutex::default(),
        });
        let own = with_scout(self.job, process, &trip, |scout, lookout| {
            if explore(scout, lookout, |tally| tally.may_go_on(trip.depth), Scout::is_repeating) {
                party.take_legs(scout, lookout, false);
            }
        });
        self.job.errands.withdraw(&party);
        loop {
            match party.end() {
                Some(guests) => return own.together_with(guests),
                None if self.run_errand() => {}
                None => std::thread::yield_now(),
            }
        }
    }

    /// Takes part in another's trip, if one asks for help.
    pub fn join_party(&mut self) {
        let Some(party) = self.job.errands.invitation().filter(|party| party.join()) else { return };
        let findings = with_scout(self.job, &party.process, &party.trip, |scout, lookout| {
            while !scout.is_repeating() {
                if scout.advance(lookout, STRIDE).is_none() {
                    return;
                }
                // The host has been over the laps that are recorded.
                (lookout.touched, lookout.tally) = Default::default();
            }
            party.take_legs(scout, lookout, true);
        });
        self.job.errands.withdraw(&party);
        party.leave(findings);
    }
}

impl Findings {
    /// The host's costs, and everybody's pages with the farthest last.
    fn together_with(self, mut others: Vec<Self>) -> Self {
        let found_by_guests = others.iter().map(|findings| findings.tally.found).sum();
        let mut sum = Self { tally: self.tally, ..Self::default() };
        sum.tally.found_by_guests = found_by_guests;
        others.push(self);
        others.sort_by_key(|findings| findings.laps);
        for findings in others {
            sum.found.extend(findings.found);
            sum.busy.extend(findings.busy);
        }
        sum
    }
}

impl Party {
    /// The host asks for guests once its trip shows promise.
    fn take_legs(self: &Arc<Self>, scout: &mut Scout, lookout: &mut Lookout, mut is_open: bool) {
        let mut reported = 0;
        while let Some(laps) = self.next_leg(lookout.tally.found - reported) {
            reported = lookout.tally.found;
            // A leg that was dropped would leave a gap, so with guests only the party decides when to stop.
            let may_go_on = |tally: &Tally| is_open || tally.may_go_on(self.trip.depth);
            if !scout.skip_to(lookout, laps.start)
                || !explore(scout, lookout, may_go_on, |scout| scout.laps() >= laps.end)
            {
                return;
            }
            if !is_open && lookout.tally.found >= PAGES_PER_LEG {
                lookout.job.errands.invite(self);
                is_open = true;
            }
        }
    }

    /// Takes how many pages the caller found on its last leg, and gives the laps of its next.
    fn next_leg(&self, found: u32) -> Option<Range<u32>> {
        let mut progress = self.progress.lock();
        progress.found += found;
        progress.legs_taken += 1;
        let end = progress.legs_taken * LAPS_PER_LEG;
        let pays = progress.legs_taken <= BARREN_LEGS + progress.found / PAGES_PER_LEG;
        progress.is_over |= self.began.elapsed() > LONGEST_PARTY;
        (!progress.is_over && pays && progress.found < self.trip.depth).then_some(end - LAPS_PER_LEG..end)
    }

    /// A guest that is let in must [`Party::leave`].
    fn join(&self) -> bool {
        let mut progress = self.progress.lock();
        progress.guests_out += u32::from(!progress.is_over);
        !progress.is_over
    }

    /// Whatever stopped one scout would stop the others.
    fn leave(&self, findings: Findings) {
        let mut progress = self.progress.lock();
        progress.is_over = true;
        progress.guests_out -= 1;
        progress.brought_back.push(findings);
    }

    /// Gives what the guests found, once they are all back.
    fn end(&self) -> Option<Vec<Findings>> {
        let mut progress = self.progress.lock();
        progress.is_over = true;
        (progress.guests_out == 0).then(|| std::mem::take(&mut progress.brought_back))
    }
}
