//! Watches threads run together, and gives out quanta, in which the first threads of a queue run and the rest are held.
//!
//! A held thread may have a lock that a runner needs. If the runner blocks, the next in the queue stands in for it
//! within a tick or two. If it spins, it does not come for a *probe*, regions of its own that we evict, and the quantum
//! ends. Whatever happens, every held thread is served a few faults in each round.

use std::time::{Duration, Instant};

use super::active_set::{ActiveSet, Member, Standing};
use super::effort::Effort;
use super::history::History;
use super::quantum::{Occupancy, Quantum, Round};
use super::queue::Queue;
use super::{Activity, Findings, Inquiry, LoadControl, Measurement, ThreadUse};
use crate::table::REGION;

/// How long all threads are watched running together.
const WINDOW: Duration = Duration::from_millis(50);
/// A thread whose faults cost this many misses in a window is one of those that thrash.
const HEAVY: u64 = 16;
const TICK: Duration = Duration::from_micros(500);
/// The longest that a fault is held.
const ROUND: Duration = Duration::from_millis(100);
const PROBE_INTERVAL: Duration = Duration::from_millis(5);
/// The faults that held threads share in each round, and the fewest that one gets.
const GRACE: u32 = 96;
const LEAST_GRACE: u32 = 4;
/// A bystander that has not faulted for this long is forgotten, and its pages make way.
const FORGOTTEN: Duration = Duration::from_secs(1);

pub struct Controller {
    history: History,
    /// The threads that thrash.
    queue: Queue,
    last: Measurement,
    measured: Instant,
    quantum: Option<Quantum>,
    /// Runners that have not faulted in the second half of this round. Earlier, held threads' faults may let them go on.
    suspects: Vec<u32>,
    next_probe: Instant,
}

impl LoadControl for Controller {
    fn inquire(&self, now: Instant, active: &ActiveSet) -> Inquiry {
        let is_quiet = |id: &u32| {
            active
                .members
                .get(id)
                .is_some_and(|it| it.standing != Standing::Held && now - it.last_fault > TICK)
        };
        let wants_measurement = self.quantum.is_none() || now - self.measured >= ROUND;
        Inquiry { threads: self.queue.threads().filter(is_quiet).collect(), wants_measurement }
    }

    fn review(&mut self, now: Instant, findings: Findings, active: &mut ActiveSet) -> Option<Duration> {
        if self.quantum.is_some() {
            self.tick(now, &findings.activities, active);
        }
        match findings.measurement {
            Some(measurement) if self.quantum.is_some() => self.end_round(now, measurement, active),
            Some(measurement) if measurement.threads.values().all(|thread| thread.faults.all == 0) => {
                self.measure(now, measurement, active);
                return None;
            }
            Some(measurement) => self.consider_quantum(now, measurement, active),
            None => {}
        }
        Some(if self.quantum.is_some() { TICK } else { WINDOW })
    }
}

impl Controller {
    pub fn new(now: Instant) -> Self {
        let (history, queue, last, suspects) = Default::default();
        Self { history, queue, last, measured: now, quantum: None, suspects, next_probe: now }
    }

    /// What the threads of the queue have done since the last time. Held ones do not count, as they may spin.
    fn measure(&mut self, now: Instant, measurement: Measurement, active: &ActiveSet) -> Effort {
        let before = std::mem::replace(&mut self.last, measurement);
        let mut effort =
            Effort { time: now - std::mem::replace(&mut self.measured, now), ..Effort::default() };
        for id in self.queue.threads().filter(|&id| active.standing(id) != Some(Standing::Held)) {
            let cpu_time = |measurement: &Measurement| measurement.threads.get(&id)?.cpu_time;
            if let Some((before, after)) = cpu_time(&before).zip(cpu_time(&self.last)) {
                effort.add(after.saturating_sub(before), &self.last.threads[&id]);
            }
        }
        effort.fault_cost = self.last.fault_cost;
        effort.threads = effort.threads.min(self.last.cpus);
        effort
    }

    fn consider_quantum(&mut self, now: Instant, measurement: Measurement, active: &mut ActiveSet) {
        let heavy = measurement.threads.iter().filter(|(_, thread)| thread.faults.cost() >= HEAVY);
        self.queue.renew(&heavy.map(|(&id, _)| id).collect::<Vec<_>>());
        let together = self.measure(now, measurement, active);
        let (threads, limit) = (self.queue.len(), self.last.limit);
        // A lone thread has the cache already, but a quantum brings its process back in bulk, in place of what others left.
        let may_fit = |thread: &ThreadUse| match threads {
            1 => Occupancy { runners: thread.process, limit }.vacancy() > 0,
            _ => thread.own < 3 * limit,
        };
        if self.last.shared < limit / 3 * 2
            && self.history.favour_quantum(&together, limit)
            && self.queue.threads().any(|id| may_fit(&self.last.threads[&id]))
        {
            self.quantum = Some(self.history.begin_quantum(&together, threads));
            active.is_in_force = true;
            active.members.extend(self.queue.threads().map(|id| (id, Member::new(now, 0))));
            self.begin_round(now, active);
        }
    }

    fn begin_round(&mut self, now: Instant, active: &mut ActiveSet) {
        self.assign_standings(active);
        active.members.retain(|_, it| it.standing != Standing::Bystander || now - it.last_fault < FORGOTTEN);
        self.open_cache(active);
        active.relent(LEAST_GRACE.max(GRACE / self.queue.len().max(1) as u32));
        self.suspects = self.queue.threads().take(self.runners()).collect();
        self.next_probe = now + ROUND / 2 + PROBE_INTERVAL;
    }

    /// Takes in who has blocked, woken or gone.
    fn tick(&mut self, now: Instant, activities: &[(u32, Activity)], active: &mut ActiveSet) {
        self.queue.observe(activities, now);
        for (id, _) in activities.iter().filter(|(_, activity)| *activity == Activity::Gone) {
            active.released.extend(active.members.remove(id).and_then(|member| member.held_fault));
        }
        self.assign_standings(active);
        if self.queue.len() == 0 {
            return self.end_quantum(active);
        }
        let halfway = self.measured + ROUND / 2;
        if now > halfway {
            let may_be_spinning = |id: &u32| {
                active
                    .members
                    .get(id)
                    .is_some_and(|it| it.standing == Standing::Runner && it.last_fault < halfway)
                    && !self.queue.is_blocked(*id)
                    && active.held_faults() > 0
            };
            self.suspects.retain(may_be_spinning);
        }
        if !self.suspects.is_empty() && now > self.next_probe {
            self.next_probe = now + PROBE_INTERVAL;
            active.to_probe.clone_from(&self.suspects);
            active.vacancy += REGION;
        }
    }

    fn end_round(&mut self, now: Instant, measurement: Measurement, active: &mut ActiveSet) {
        let is_running =
            |&id: &u32| active.standing(id) != Some(Standing::Held) && !self.queue.is_blocked(id);
        let round = Round {
            contenders: self.queue.threads().filter(is_running).count() + active.held_faults(),
            moved: std::mem::take(&mut active.moved),
            refault_chance: measurement.refault_chance,
            effort: self.measure(now, measurement, active),
            occupancy: self.occupancy(active),
        };
        if self.suspects.is_empty() && self.quantum.as_mut().is_some_and(|quantum| quantum.goes_on(&round)) {
            self.begin_round(now, active);
        } else {
            self.end_quantum(active);
        }
    }

    fn end_quantum(&mut self, active: &mut ActiveSet) {
        if let Some(quantum) = self.quantum.take() {
            self.queue.rotate(quantum.runners());
            self.history.end_quantum(&quantum);
        }
        active.end_quantum();
    }

    fn runners(&self) -> usize {
        self.quantum.as_ref().map_or(0, Quantum::runners)
    }

    /// Brings the active set in line with the queue.
    fn assign_standings(&mut self, active: &mut ActiveSet) {
        let held = active.members.iter().filter(|(_, member)| member.standing == Standing::Held);
        held.for_each(|(&id, _)| self.queue.join(id));
        let mut has_new_runner = false;
        for (id, standing) in self.queue.standings(self.runners()) {
            let member = active.members.get_mut(&id).expect("the queue is of members");
            has_new_runner |= standing == Standing::Runner && member.standing != Standing::Runner;
            member.standing = standing;
            active.released.extend(member.held_fault.take_if(|_| standing != Standing::Held));
        }
        if has_new_runner {
            self.open_cache(active);
        }
    }

    /// Lets the runners have what the others hold of the cache.
    fn open_cache(&self, active: &mut ActiveSet) {
        active.has_leavers = true;
        active.vacancy = self.occupancy(active).vacancy();
    }

    fn occupancy(&self, active: &ActiveSet) -> Occupancy {
        let runners =
            self.last.threads.iter().filter(|(id, _)| active.standing(**id) == Some(Standing::Runner));
        Occupancy { runners: runners.map(|(_, thread)| thread.cached).sum(), limit: self.last.limit }
    }
}
