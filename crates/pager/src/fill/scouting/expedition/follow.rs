//! Works for expeditions: fetches the pages that are due, and sends members out to find more.

use std::time::{Duration, Instant};

use parking_lot::MutexGuard;

use super::{Expedition, ExpeditionId};
use crate::fill::{Filler, SMALL_FILL};
use crate::policy::scouting;
use crate::state::JobState;

/// The longest that a thread is kept asleep for its next stretch.
const PATIENCE: Duration = Duration::from_millis(10);

impl Filler<'_> {
    /// Returns when the stretch that is due is on its way, or has run out of room.
    ///
    /// It finds a little more than it fetches, so that the lead grows even if no CPU is idle.
    pub(in crate::fill::scouting) fn follow(&mut self, id: ExpeditionId) {
        let (job, began) = (self.job, Instant::now());
        let mut goal = None;
        while began.elapsed() < PATIENCE && !job.is_killed() {
            let mut state = job.lock_urgently();
            let Some(index) = state.expeditions.all.iter().position(|other| other.id == id) else { return };
            let expedition @ Expedition { itinerary, .. } = &state.expeditions.all[index];
            let stretch = scouting::deepest(&state.geometry);
            let goal = *goal.get_or_insert(itinerary.reach() + stretch + stretch / 4);
            let awaits_a_leg = expedition.wants_a_leg(&state)
                && (itinerary.reach() < goal || (itinerary.owes_pages() && !itinerary.has_due_pages()));
            if expedition.may_fetch(&state) {
                self.fetch_due(state, index);
            } else if !awaits_a_leg {
                if itinerary.has_due_pages() {
                    state.ran_out_of_room();
                }
                return job.settle(state);
            } else if expedition.may_set_out(&state) {
                self.take_leg(state, index);
            } else {
                drop(state);
                job.errands.await_change();
            }
        }
    }

    /// Does one piece of work for any expedition, if there is some.
    pub fn help_expeditions(&mut self) -> bool {
        let state = self.job.lock_urgently();
        let all = &state.expeditions.all;
        if let Some(index) = all.iter().position(|expedition| expedition.may_fetch(&state)) {
            self.fetch_due(state, index);
        } else if let Some(index) = (0..all.len())
            .filter(|&index| all[index].may_set_out(&state))
            .min_by_key(|&index| all[index].itinerary.len())
        {
            self.take_leg(state, index);
        } else {
            self.job.settle(state);
            return false;
        }
        true
    }

    fn fetch_due(&mut self, mut state: MutexGuard<JobState>, index: usize) {
        let expedition = &mut state.expeditions.all[index];
        let (space, pages) = (expedition.space, expedition.itinerary.take_due(SMALL_FILL as usize));
        self.fetch_scattered(state, space, pages);
    }
}
