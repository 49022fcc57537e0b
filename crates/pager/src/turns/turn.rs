//! One turn: the first threads of the queue run, and the rest are held.
//!
//! A held thread may have a lock that a runner needs. If the runner blocks, the next in the queue stands in for it
//! within a tick or two. If it spins, it does not come for the *bait*, regions of its own that we evict, and the turn
//! ends. Whatever happens, every held thread is served a few faults in each round.

use std::time::{Duration, Instant};

use parking_lot::MutexGuard;

use super::holdings;
use super::referee::Referee;
use super::roster::Standing;
use super::thread::{Activity, Threads};
use crate::policy::load::{Course, Effort, Round};
use crate::state::{JobState, Waiter};
use crate::table::REGION;

const TICK: Duration = Duration::from_micros(500);
/// The longest that a fault is held.
const ROUND: Duration = Duration::from_millis(100);
const BAIT_INTERVAL: Duration = Duration::from_millis(5);
/// The faults that held threads share in each round, and the fewest that one gets.
const GRACE: u32 = 96;
const LEAST_GRACE: u32 = 4;
/// A bystander that has not faulted for this long is forgotten, and its pages make way.
const FORGOTTEN: Duration = Duration::from_secs(1);

struct Turn<'a, 'j> {
    referee: &'a mut Referee<'j>,
    course: Course,
}

/// Returns when the turn is over. `together` is the effort to beat.
pub(super) fn take(referee: &mut Referee, state: &mut MutexGuard<JobState>, together: &Effort) {
    let course = state.roster.prospects.begin_turn(together, referee.queue.len());
    state.roster.is_turn = true;
    for id in referee.queue.threads() {
        state.roster.members.entry(id).and_modify(|member| member.grace = 0);
    }
    let mut turn = Turn { referee, course };
    while turn.round(state) {}

    turn.referee.queue.rotate(turn.course.seats());
    state.roster.prospects.end_turn(&turn.course);
    turn.referee.measure(state);
    let held = state.roster.end_turn();
    turn.release(state, held);
}

impl Turn<'_, '_> {
    /// Says whether the turn goes on.
    fn round(&mut self, state: &mut MutexGuard<JobState>) -> bool {
        let began = Instant::now();
        // Until they are seated the queue's threads are bystanders too, and we may have been frozen for long.
        self.seat(state);
        state.roster.members.retain(|_, member| {
            member.standing != Standing::Bystander || member.last_fault.elapsed() < FORGOTTEN
        });
        open_cache(state);
        let held = state.roster.indulge(LEAST_GRACE.max(GRACE / self.referee.queue.len() as u32));
        self.release(state, held);

        // Those faults may let a spinning runner go on for a while, so only the second half tells.
        let halfway = began + ROUND / 2;
        let mut suspects: Vec<u32> = self.referee.queue.threads().take(self.course.seats()).collect();
        let mut next_bait = halfway + BAIT_INTERVAL;
        while began.elapsed() < ROUND {
            self.tick(state);
            if state.closed || self.referee.queue.len() == 0 {
                return false;
            }
            if Instant::now() > halfway {
                suspects.retain(|&id| self.may_be_spinning(state, id, halfway));
            }
            if !suspects.is_empty() && Instant::now() > next_bait {
                next_bait = Instant::now() + BAIT_INTERVAL;
                state.roster.bait = holdings::any_region_of(state, &suspects);
                state.roster.vacancy += REGION;
                self.referee.job.work.notify_one();
            }
        }
        let round = self.sum_up(state);
        suspects.is_empty() && self.course.goes_on(&round)
    }

    fn may_be_spinning(&self, state: &JobState, id: u32, since: Instant) -> bool {
        state.roster.is_runner(id)
            && state.roster.members[&id].last_fault < since
            && !self.referee.queue.is_blocked(id)
            && state.roster.held_faults() > 0
    }

    fn sum_up(&mut self, state: &mut MutexGuard<JobState>) -> Round {
        let queue = &self.referee.queue;
        let is_running = |&id: &u32| !state.roster.is_held(id) && !queue.is_blocked(id);
        Round {
            contenders: queue.threads().filter(is_running).count() + state.roster.held_faults(),
            moved: std::mem::take(&mut state.roster.moved),
            occupancy: holdings::occupancy(state),
            effort: self.referee.measure(state),
        }
    }

    /// Waits a moment, and then sees who has blocked, woken or gone.
    fn tick(&mut self, state: &mut MutexGuard<JobState>) {
        MutexGuard::unlocked(state, || std::thread::sleep(TICK));
        let is_quiet = |id: &u32| {
            let member = &state.roster.members[id];
            member.standing != Standing::Held && member.last_fault.elapsed() > TICK
        };
        let (quiet, threads) =
            (self.referee.queue.threads().filter(is_quiet).collect::<Vec<_>>(), Threads::of(state));
        let activities: Vec<_> =
            MutexGuard::unlocked(state, || quiet.into_iter().map(|id| (id, threads.activity(id))).collect());
        self.referee.queue.observe(&activities, Instant::now());
        for (id, _) in activities.iter().filter(|(_, activity)| *activity == Activity::Gone) {
            // Only held threads have a held fault, and we did not ask about those.
            state.roster.members.remove(id);
        }
        self.seat(state);
    }

    /// Brings the roster in line with the queue.
    fn seat(&mut self, state: &mut MutexGuard<JobState>) {
        let (queue, members) = (&mut self.referee.queue, &mut state.roster.members);
        members
            .iter()
            .filter(|(_, member)| member.standing == Standing::Held)
            .for_each(|(&id, _)| queue.join(id));
        let (mut released, mut has_new_runner) = (Vec::new(), false);
        for (id, standing) in queue.standings(self.course.seats()) {
            let member = members.get_mut(&id).expect("the queue is of members");
            has_new_runner |= standing == Standing::Runner && member.standing != Standing::Runner;
            member.standing = standing;
            released.extend(member.held_fault.take_if(|_| standing != Standing::Held));
        }
        if has_new_runner {
            open_cache(state);
        }
        self.release(state, released);
    }

    fn release(&self, state: &mut MutexGuard<JobState>, held: Vec<Waiter>) {
        if !held.is_empty() {
            held.iter().for_each(|fault| state.statistics.record_delay(fault.thread, fault.since.elapsed()));
            let job = self.referee.job;
            let is_first = !std::mem::replace(&mut state.roster.has_held_threads, true);
            MutexGuard::unlocked(state, || {
                job.settle_waking(job.state.lock(), held);
                if is_first {
                    tracing::info!(job = %job.attempt.job, "a job's threads take turns at its cache");
                }
            });
        }
    }
}

/// Lets the runners have what the others hold of the cache.
fn open_cache(state: &mut JobState) {
    state.roster.has_leavers = true;
    state.roster.vacancy = holdings::occupancy(state).vacancy();
}
