//! The thread that watches a job while it pages, and calls for a turn when one looks worth trying.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;

use super::thread::Thread;
use super::turn::Turn;
use crate::job::Job;
use crate::policy::load::Effort;
use crate::state::JobState;

/// How long all threads are watched running together.
const WINDOW: Duration = Duration::from_millis(50);
/// A thread with this many faults in a window is one of those that thrash.
const HEAVY: u64 = 50;

/// Starts the referee if there is none. It leaves when the faults stop.
pub fn call_referee(job: &Arc<Job>, state: &mut MutexGuard<JobState>) {
    if !std::mem::replace(&mut state.roster.has_referee, true) {
        // Without it, the job merely takes no turns.
        let start = || job.spawn("referee", |job| Referee::new(&job).run()).is_ok();
        if !MutexGuard::unlocked(state, start) {
            state.roster.has_referee = false;
        }
    }
}

pub(super) struct Referee<'a> {
    pub job: &'a Job,
    /// The threads that thrash, in the order of their turns.
    pub queue: VecDeque<u32>,
    cpu_times: BTreeMap<u32, (Thread, Duration)>,
    measured: Instant,
}

impl<'a> Referee<'a> {
    fn new(job: &'a Job) -> Self {
        Self { job, queue: VecDeque::new(), cpu_times: BTreeMap::new(), measured: Instant::now() }
    }

    fn run(mut self) {
        loop {
            std::thread::sleep(WINDOW);
            let mut state = self.job.state.lock();
            let members = &mut state.roster.members;
            members.retain(|_, member| member.faults > 0);
            if members.is_empty() {
                state.roster.has_referee = false;
                return;
            }
            let is_heavy = |thread: &u32| members.get(thread).is_some_and(|member| member.faults >= HEAVY);
            self.queue.retain(is_heavy);
            let newcomers: Vec<u32> = members
                .keys()
                .copied()
                .filter(|thread| is_heavy(thread) && !self.queue.contains(thread))
                .collect();
            self.queue.extend(newcomers);
            let (together, is_complete) = self.measure(&mut state);
            let limit = state.geometry.limit;
            let is_hopeful = match self.queue.len() {
                0 => false,
                1 => {
                    super::turn::footprint(&state, self.queue[0]) < limit / 8 * 7
                        && std::env::var("SK_NOONE").is_err()
                }
                _ => true,
            };
            let forced = std::env::var("SK_N").is_ok_and(|n| n != "0")
                && self.queue.len() > 1
                && together.faults > 1000;
            if std::env::var("SK_TIMES").is_ok() {
                eprintln!("TIME free q{} {}", self.queue.len(), together.show());
            }
            if is_complete
                && is_hopeful
                && std::env::var("SK_N").as_deref() != Ok("0")
                && (state.roster.prospects.favour_turn(&together, self.queue.len(), limit) || forced)
            {
                Turn::take(&mut self, state, together.progress());
            }
        }
    }

    /// What the queue's threads did since the last call, and whether all of them were watched for that long.
    pub fn measure(&mut self, state: &mut MutexGuard<JobState>) -> (Effort, bool) {
        let time = std::mem::replace(&mut self.measured, Instant::now()).elapsed();
        let mut effort = Effort { time, ..Effort::default() };
        // Held threads that use a CPU are most likely spinning.
        let counted: Vec<u32> = self.queue.iter().copied().filter(|&id| !state.roster.is_held(id)).collect();
        for (thread, member) in &mut state.roster.members {
            let counts =
                [&mut member.faults, &mut member.moves, &mut member.moves_at_home].map(std::mem::take);
            if counted.contains(thread) {
                effort.faults += counts[0];
                effort.moves += counts[1];
                effort.moves_at_home += counts[2];
            }
        }
        let agent = state.spaces.values().find_map(|space| Some(space.process.inside()?.agent.pid()));
        let before = std::mem::take(&mut self.cpu_times);
        let mut is_complete = true;
        MutexGuard::unlocked(state, || {
            for &id in &self.queue {
                let known = before.get(&id);
                let thread = known.map(|(thread, _)| *thread).or_else(|| Thread::find(agent?, id));
                let now = thread.and_then(|thread| Some((thread, thread.cpu_time()?)));
                match known.zip(now) {
                    Some(_) if !counted.contains(&id) => {}
                    Some(((_, before), (_, now))) => effort.cpu += now.saturating_sub(*before),
                    None => is_complete = false,
                }
                self.cpu_times.extend(now.map(|now| (id, now)));
            }
        });
        (effort, is_complete)
    }

    /// A thread of the queue, once it has been measured.
    pub fn thread(&self, id: u32) -> Option<Thread> {
        self.cpu_times.get(&id).map(|(thread, _)| *thread)
    }
}
