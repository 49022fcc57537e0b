//! The thread that watches a job while it pages, and calls for a turn when one looks worth trying.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;

use super::queue::Queue;
use super::roster::Standing;
use super::thread::Threads;
use super::{holdings, turn};
use crate::fill::expedition;
use crate::job::Job;
use crate::policy::load::Effort;
use crate::state::JobState;

/// How long all threads are watched running together.
const WINDOW: Duration = Duration::from_millis(50);
/// A thread whose faults cost this many misses in a window is one of those that thrash.
const HEAVY: u64 = 16;

/// Starts the referee if there is none. It leaves when the faults stop.
pub fn call_referee(job: &Arc<Job>, state: &mut MutexGuard<JobState>) {
    if !std::mem::replace(&mut state.roster.has_referee, true) {
        let start = || job.spawn("referee", |job| Referee::new(&job).run()).is_ok();
        // Without it, the job merely takes no turns.
        if !MutexGuard::unlocked(state, start) {
            state.roster.has_referee = false;
        }
    }
}

pub(super) struct Referee<'a> {
    pub job: &'a Job,
    /// The threads that thrash.
    pub queue: Queue,
    cpu_times: BTreeMap<u32, Duration>,
    measured: Instant,
}

impl<'a> Referee<'a> {
    fn new(job: &'a Job) -> Self {
        Self { job, queue: Queue::default(), cpu_times: BTreeMap::new(), measured: Instant::now() }
    }

    fn run(mut self) {
        loop {
            std::thread::sleep(WINDOW);
            let mut state = self.job.state.lock();
            expedition::end_those_that_are_over(&mut state);
            let members = &mut state.roster.members;
            members.retain(|_, member| member.faults.all > 0);
            if members.is_empty() {
                state.roster.has_referee = false;
                state.expeditions.end_all();
                return;
            }
            let heavy = members.iter().filter(|(_, member)| member.faults.cost() >= HEAVY);
            self.queue.renew(&heavy.map(|(&id, _)| id).collect::<Vec<_>>());
            let together = self.measure(&mut state);
            let (threads, limit) = (self.queue.len(), state.geometry.limit);
            if state.roster.prospects.favour_turn(&together, limit)
                && self.queue.threads().any(|id| holdings::footprint(&state, id).may_fit(threads, limit))
            {
                turn::take(&mut self, &mut state, &together);
            }
        }
    }

    /// What the threads of the queue have done since the last call. Held ones do not count, as they may spin.
    pub fn measure(&mut self, state: &mut MutexGuard<JobState>) -> Effort {
        let time = std::mem::replace(&mut self.measured, Instant::now()).elapsed();
        let threads = Threads::of(state);
        let read = || self.queue.threads().filter_map(|id| Some((id, threads.cpu_time(id)?))).collect();
        let before = std::mem::replace(&mut self.cpu_times, MutexGuard::unlocked(state, read));
        let mut effort = Effort { time, ..Effort::default() };
        for (id, member) in &mut state.roster.members {
            let faults = std::mem::take(&mut member.faults);
            if let (Some(before), Some(now)) = (before.get(id), self.cpu_times.get(id))
                && member.standing != Standing::Held
            {
                effort.add(now.saturating_sub(*before), faults);
            }
        }
        effort.threads = effort.threads.min(self.job.cpu_count as usize);
        effort
    }
}
