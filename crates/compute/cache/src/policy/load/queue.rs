//! The order in which threads get their quanta.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use super::Activity;
use super::active_set::Standing;

/// A thread that is blocked for this long goes to the back.
const LONG_WAIT: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Queue {
    order: VecDeque<u32>,
    blocked_since: BTreeMap<u32, Instant>,
}

impl Queue {
    pub fn threads(&self) -> impl Iterator<Item = u32> {
        self.order.iter().copied()
    }

    pub fn len(&self) -> usize {
        self.order.len()
    }

    pub fn is_blocked(&self, id: u32) -> bool {
        self.blocked_since.contains_key(&id)
    }

    pub fn join(&mut self, id: u32) {
        if !self.order.contains(&id) {
            self.order.push_back(id);
        }
    }

    /// Makes the queue hold just `threads`. Those that were in it keep their order.
    pub fn renew(&mut self, threads: &[u32]) {
        self.order.retain(|id| threads.contains(id));
        threads.iter().for_each(|&id| self.join(id));
        self.blocked_since.clear();
    }

    /// The first `runners` have had their quantum.
    pub fn rotate(&mut self, runners: usize) {
        self.order.rotate_left(runners.min(self.order.len()));
    }

    /// Takes in what some threads were seen doing. The others are not blocked, as far as we know.
    pub fn observe(&mut self, activities: &[(u32, Activity)], now: Instant) {
        let before = std::mem::take(&mut self.blocked_since);
        for &(id, activity) in activities {
            let since = before.get(&id).copied().unwrap_or(now);
            if activity == Activity::Gone || (activity == Activity::Blocked && now - since > LONG_WAIT) {
                self.order.retain(|&other| other != id);
            }
            if activity == Activity::Blocked {
                self.blocked_since.insert(id, since);
                self.join(id);
            }
        }
    }

    /// The first `runners` threads are the runners, and the next ones stand in for those that are blocked.
    pub fn standings(&self, runners: usize) -> impl Iterator<Item = (u32, Standing)> {
        let mut vacant = runners;
        self.threads().enumerate().map(move |(place, id)| {
            if vacant == 0 {
                return (id, Standing::Held);
            }
            vacant -= usize::from(!self.is_blocked(id));
            (id, if place < runners { Standing::Runner } else { Standing::StandIn })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::Activity::{Blocked, Busy, Gone};
    use super::Standing::{Held, Runner, StandIn};
    use super::*;

    /// Three threads with one runner, after each of `sightings`, which are `gap` apart.
    fn after(gap: Duration, sightings: &[&[(u32, Activity)]]) -> Vec<(u32, Standing)> {
        let (mut queue, start) = (Queue::default(), Instant::now());
        queue.renew(&[1, 2, 3]);
        (0..).zip(sightings).for_each(|(index, seen)| queue.observe(seen, start + gap * index));
        queue.standings(1).collect()
    }

    #[test]
    fn whoever_has_the_lock_that_a_runner_waits_for_gets_to_run() {
        let blocked: &[_] = &[(1, Blocked), (2, Blocked)];
        assert_eq!(after(Duration::ZERO, &[blocked]), [(1, Runner), (2, StandIn), (3, StandIn)]);
        assert_eq!(after(Duration::ZERO, &[blocked, &[(1, Busy)]]), [(1, Runner), (2, Held), (3, Held)]);
    }

    #[test]
    fn a_runner_that_sleeps_or_ends_gives_up_its_place() {
        let asleep: &[_] = &[(1, Blocked)];
        assert_eq!(after(2 * LONG_WAIT, &[asleep, asleep]), [(2, Runner), (3, Held), (1, Held)]);
        assert_eq!(after(Duration::ZERO, &[&[(1, Gone)]]), [(2, Runner), (3, Held)]);
    }
}
