//! Stays with a thread through a long loop.
//!
//! A trip starts afresh at each miss, while its thread sleeps. An expedition carries one trip on: idle CPUs extend its
//! [`Itinerary`] a leg at a time, and each miss at the head of that makes the next stretch due.

mod follow;
mod leg;

use sk_protocol::page::SpaceId;

pub use self::leg::Member;
use crate::fill::SMALL_FILL;
use crate::policy::itinerary::Itinerary;
use crate::policy::scouting::Route;
use crate::state::{JobState, Waiter};
use crate::table::{Page, Tick};

/// Pages of room that fetches leave for the arrays that pathfinders read.
const ROOM_FOR_LEGS: i64 = 2 * SMALL_FILL as i64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ExpeditionId(u64);

/// A job's expeditions, one for a thread at most.
#[derive(Default)]
pub struct Expeditions {
    all: Vec<Expedition>,
    launched: u64,
}

struct Expedition {
    id: ExpeditionId,
    space: SpaceId,
    thread: u32,
    route: Route,
    itinerary: Itinerary,
    /// Those that are not out on a leg.
    resting: Vec<Member>,
    members: u32,
    next_leg: u64,
    last_followed: Tick,
}

/// What a miss means to its thread's expedition.
pub enum Bearing {
    Foreseen(ExpeditionId),
    /// It is one of a few that were overlooked. A trip from there would only go over the same ground.
    Stray,
    NoExpedition,
}

impl Expeditions {
    /// `first` is the page at which its thread will next miss. Says whether it is the job's first expedition.
    pub fn launch(&mut self, fault: &Waiter, route: Route, first: Page, member: Member, now: Tick) -> bool {
        self.launched += 1;
        self.all.retain(|other| other.thread != fault.thread);
        self.all.push(Expedition {
            id: ExpeditionId(self.launched),
            space: fault.process.id,
            thread: fault.thread,
            route,
            itinerary: Itinerary::starting_at(first),
            resting: vec![member],
            members: 1,
            next_leg: 0,
            last_followed: now,
        });
        self.launched == 1
    }

    /// For when the job's faults have stopped.
    pub fn end_all(&mut self) {
        self.all.clear();
    }

    fn get(&mut self, id: ExpeditionId) -> Option<&mut Expedition> {
        self.all.iter_mut().find(|expedition| expedition.id == id)
    }
}

pub fn bearing(state: &mut JobState, fault: &Waiter) -> Bearing {
    end_those_that_are_over(state);
    let is_its = |other: &&mut Expedition| (other.space, other.thread) == (fault.process.id, fault.thread);
    let Some(expedition) = state.expeditions.all.iter_mut().find(is_its) else {
        return Bearing::NoExpedition;
    };
    if !expedition.itinerary.missed(fault.page, &state.geometry) {
        return Bearing::Stray;
    }
    expedition.last_followed = state.ledger.now;
    Bearing::Foreseen(expedition.id)
}

pub fn end_those_that_are_over(state: &mut JobState) {
    let horizon = state.stream_horizon();
    let is_over = |Expedition { itinerary, last_followed, .. }: &mut Expedition| {
        itinerary.is_used_up() || itinerary.is_wrong() || last_followed.0 < horizon.0
    };
    for ended in state.expeditions.all.extract_if(.., is_over) {
        if let Some(space) = state.spaces.get_mut(&ended.space) {
            space.scouting.expedition_ended(ended.route, ended.itinerary.has_paid(&state.geometry));
        }
    }
}

/// Whether an idle CPU could help any expedition.
pub fn has_work(state: &JobState) -> bool {
    state
        .expeditions
        .all
        .iter()
        .any(|expedition| expedition.may_fetch(state) || expedition.may_set_out(state))
}

impl Expedition {
    fn may_fetch(&self, state: &JobState) -> bool {
        self.itinerary.has_due_pages()
            && state.room() >= ROOM_FOR_LEGS + SMALL_FILL as i64
            && state.spaces.get(&self.space).is_some_and(|space| space.takes_background_work())
    }

    fn may_set_out(&self, state: &JobState) -> bool {
        !self.resting.is_empty() && self.wants_a_leg(state)
    }

    fn wants_a_leg(&self, state: &JobState) -> bool {
        self.itinerary.wants_more(&state.geometry, state.sweep.survey.awaited)
            && state.room() >= ROOM_FOR_LEGS
            && state.spaces.get(&self.space).is_some_and(|space| space.may_be_read())
    }
}
