//! One turn: the first threads of the queue run, and the rest are held.
//!
//! A held thread may have a lock that a runner needs. If the runner blocks, the next in the queue stands in for it
//! within two ticks. If it spins, it does not come for the bait, and the turn ends. Whatever happens, every
//! held thread is served a few faults in each round.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;
use rand::seq::IteratorRandom;
use sk_protocol::page::SpaceId;

use super::referee::Referee;
use super::roster::Standing;
use super::thread::Activity;
use crate::policy::load::{Course, Occupancy};
use crate::state::JobState;
use crate::table::{REGION, Region};

const TICK: Duration = Duration::from_micros(500);
/// The longest that a fault is held.
const ROUND: Duration = Duration::from_millis(100);
/// A runner that is blocked for this long goes to the back of the queue.
const LONG_WAIT: Duration = Duration::from_millis(20);
const BAIT_INTERVAL: Duration = Duration::from_millis(5);
/// The faults that held threads share in each round, and the fewest that one gets.
const GRACE: u32 = 96;
const LEAST_GRACE: u32 = 4;

pub(super) struct Turn<'a, 'j> {
    referee: &'a mut Referee<'j>,
    course: Course,
    /// Threads that wait in a system call, and since when.
    blocked: BTreeMap<u32, Instant>,
}

impl<'a, 'j> Turn<'a, 'j> {
    /// `together` is the progress to beat.
    pub fn take(referee: &'a mut Referee<'j>, mut state: MutexGuard<JobState>, together: f64) {
        let course = state.roster.prospects.begin_turn(together, referee.queue.len());
        state.roster.is_turn = true;
        for (_, member) in state.roster.members.iter_mut().filter(|(id, _)| referee.queue.contains(id)) {
            member.grace = 0;
        }
        let mut turn = Self { referee, course, blocked: BTreeMap::new() };
        while turn.round(&mut state) {}

        let Self { referee, course, .. } = turn;
        referee.queue.rotate_left(course.seats().min(referee.queue.len()));
        state.roster.prospects.end_turn(&course);
        referee.measure(&mut state);
        let held = state.roster.end_turn();
        referee.job.settle_waking(state, held);
    }

    /// Says whether the turn goes on.
    fn round(&mut self, state: &mut MutexGuard<JobState>) -> bool {
        self.seat(state);
        self.indulge(state);
        self.open_cache(state);
        let halfway = Instant::now() + ROUND / 2;
        let mut next_bait = halfway + BAIT_INTERVAL;
        // Runners that have given no sign of work since the held threads' faults were over.
        let mut suspects: Vec<u32> = self.runners().collect();
        while Instant::now() < halfway + ROUND / 2 {
            self.tick(state);
            if state.closed || self.referee.queue.is_empty() {
                return false;
            }
            let has_faulted =
                |id| state.roster.members.get(id).is_some_and(|member| member.last_fault > halfway);
            let is_excused = |id: &u32| self.blocked.contains_key(id) || !state.roster.is_runner(*id);
            if Instant::now() > halfway {
                let is_anyone_held = state.roster.holds_a_fault();
                suspects = suspects
                    .iter()
                    .filter(|&id| is_anyone_held && !has_faulted(id) && !is_excused(id))
                    .copied()
                    .collect();
            }
            if !suspects.is_empty() && Instant::now() > next_bait {
                next_bait = Instant::now() + BAIT_INTERVAL;
                self.lay_bait(state, &suspects);
            }
        }
        let (effort, _) = self.referee.measure(state);
        if std::env::var("SK_TIMES").is_ok() {
            eprintln!(
                "TIME turn q{} n{} {} {:?} suspects {} blocked {}",
                self.referee.queue.len(),
                self.course.seats(),
                effort.show(),
                self.occupancy(state),
                suspects.len(),
                self.blocked.len()
            );
        }
        let moved = std::mem::take(&mut state.roster.moved);
        let contenders = self.referee.queue.iter().filter(|id| !self.blocked.contains_key(id)).count();
        suspects.is_empty() && self.course.goes_on(&effort, moved, self.occupancy(state), contenders)
    }

    fn runners(&self) -> impl Iterator<Item = u32> {
        self.referee.queue.iter().copied().take(self.course.seats())
    }

    /// Waits a moment, and then sees who has blocked, woken or gone.
    fn tick(&mut self, state: &mut MutexGuard<JobState>) {
        let is_quiet = |id: &u32| {
            let member = &state.roster.members[id];
            member.standing != Standing::Held && member.last_fault.elapsed() > TICK
        };
        let quiet: Vec<u32> = self.referee.queue.iter().copied().filter(is_quiet).collect();
        let activities: Vec<(u32, Activity)> = MutexGuard::unlocked(state, || {
            std::thread::sleep(TICK);
            // One that is not known yet must not keep others waiting.
            let activity =
                |id| self.referee.thread(id).map_or(Activity::InSystemCall, |thread| thread.activity());
            quiet.into_iter().map(|id| (id, activity(id))).collect()
        });
        let (blocked, runners) = (std::mem::take(&mut self.blocked), self.runners().collect::<Vec<_>>());
        for (id, activity) in activities {
            match activity {
                Activity::Busy => {}
                Activity::InSystemCall => {
                    let since = blocked.get(&id).copied().unwrap_or_else(Instant::now);
                    if since.elapsed() > LONG_WAIT && state.roster.is_runner(id) {
                        self.referee.queue.retain(|&other| other != id);
                        self.referee.queue.push_back(id);
                    }
                    self.blocked.insert(id, since);
                }
                Activity::Gone => {
                    self.referee.queue.retain(|&other| other != id);
                    state.roster.members.remove(&id);
                }
            }
        }
        self.seat(state);
        if !self.runners().eq(runners) {
            self.open_cache(state);
        }
    }

    /// Lets the first threads of the queue that are not blocked run.
    fn seat(&mut self, state: &mut MutexGuard<JobState>) {
        let (queue, members) = (&mut self.referee.queue, &mut state.roster.members);
        for (id, _) in members.iter().filter(|(_, member)| member.standing == Standing::Held) {
            if !queue.contains(id) {
                queue.push_back(*id);
            }
        }
        let (mut vacant, mut released) = (self.course.seats(), Vec::new());
        for (place, id) in queue.iter().enumerate() {
            let member = members.get_mut(id).expect("the queue is of members");
            member.standing = match vacant {
                _ if place < self.course.seats() => Standing::Runner,
                0 => Standing::Held,
                _ => Standing::StandIn,
            };
            if member.standing != Standing::Held {
                vacant -= usize::from(!self.blocked.contains_key(id));
                released.extend(member.held_fault.take());
            }
        }
        self.referee.job.release(state, released);
    }

    fn open_cache(&self, state: &mut JobState) {
        state.roster.has_leavers = true;
        state.roster.vacancy = self.occupancy(state).vacancy();
    }

    fn indulge(&self, state: &mut MutexGuard<JobState>) {
        let grace = LEAST_GRACE.max(GRACE / self.referee.queue.len() as u32);
        let members = &mut state.roster.members;
        members.retain(|_, member| {
            member.standing != Standing::Bystander || member.last_fault.elapsed() < 10 * ROUND
        });
        members
            .values_mut()
            .filter(|member| member.standing != Standing::Runner)
            .for_each(|member| member.indulge(grace));
        let held = members.values_mut().filter_map(|member| member.held_fault.take()).collect();
        self.referee.job.release(state, held);
    }

    fn lay_bait(&self, state: &mut JobState, suspects: &[u32]) {
        let regions = regions(state).filter(|(_, region)| suspects.contains(&region.owner));
        state.roster.bait = regions.map(|(place, _)| place).choose(&mut rand::rng());
        state.roster.vacancy += REGION;
        self.referee.job.work.notify_one();
    }

    fn occupancy(&self, state: &JobState) -> Occupancy {
        let runners: Vec<u32> = self.runners().collect();
        let regions = regions(state).filter(|(_, region)| runners.contains(&region.owner));
        Occupancy { runners: regions.map(|(_, region)| region.cached()).sum(), limit: state.geometry.limit }
    }
}

pub(super) fn footprint(state: &JobState, thread: u32) -> u64 {
    let all = state.spaces.values().flat_map(|space| space.table.regions.values());
    all.filter(|region| region.owner == thread).map(|region| region.cached().max(region.stored())).sum()
}

/// The regions that have cached pages, each with its space and index.
fn regions(state: &JobState) -> impl Iterator<Item = ((SpaceId, u64), &Region)> {
    let all = state.spaces.iter().flat_map(|(&id, space)| {
        space.table.regions.iter().map(move |(&index, region)| ((id, index), region))
    });
    all.filter(|(_, region)| region.cached() > 0)
}
