//! Decides when a leader should hand over to a replica that would do better. There is no socket or clock in this file.
//!
//! Raft replaces only a leader that has gone silent. One that is slow, or cut off from its clients, keeps its seat
//! for ever. So the voters keep timing each other, and each tells how it would do as the leader.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sk_protocol::ids::NodeName;

/// A smaller difference in round trips may be no more than the leader's greater load.
const NOISE: Duration = Duration::from_millis(50);
/// A leader hands over once its shortcomings add up to this. A delay of 500 ms takes half a second to.
const TOLERANCE: Duration = Duration::from_millis(900);
/// So that one pause, however long, is not enough.
const COST_PER_TICK_MAX: Duration = Duration::from_millis(300);
const COST_OF_A_HANDICAP: Duration = Duration::from_millis(150);
const FORGIVEN_PER_TICK: Duration = Duration::from_millis(50);
/// How much of a replica's worst delay is still held against it a tick later: half, after some two seconds.
const WORST_DELAY_KEPT: f64 = 0.97;
const WORST_DELAY_MAX: Duration = Duration::from_secs(1);
/// A replica that has not run for this long, or had such a delay, is starved as far as others can tell.
const STARVED: Duration = Duration::from_millis(500);
/// Worth telling an operator.
const SLOW: Duration = Duration::from_millis(200);
const REPORT_LIFE: Duration = Duration::from_secs(2);

/// How a replica would do as the leader. Less is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fitness {
    /// The group's user defines this, for example as the number of clients that the replica does not hear.
    pub handicap: u32,
    /// Its round trip to the nearest quorum.
    pub delay: Duration,
    /// The worst that has lately been, or its own longest pause. A successor is judged by it, since on machines that are all short of CPU
    /// time, each is the quickest now and then.
    pub worst_delay: Duration,
}

/// Times may count from any fixed moment.
#[derive(Default)]
pub struct Succession {
    peers: BTreeMap<NodeName, Peer>,
    handicap: u32,
    worst_delay: Duration,
    last_tick: Option<Duration>,
    is_network_at_fault: bool,
    is_disk_stuck: bool,
    shortcomings: Duration,
}

#[derive(Default)]
struct Peer {
    round_trip: Duration,
    previous_round_trip: Duration,
    /// The first question since its last answer.
    asked: Option<Duration>,
    report: Option<(Duration, Fitness)>,
}

impl Peer {
    fn delay(&self, now: Duration) -> Duration {
        self.round_trip.max(self.asked.map_or(Duration::ZERO, |asked| now.saturating_sub(asked)))
    }
}

impl Succession {
    /// Call [`Self::tick`], and ask each peer that has answered for its fitness, this often.
    pub const TICK: Duration = Duration::from_millis(100);

    /// The handicap for a verdict that has taken its time already, so that the handover need not.
    pub const HANDICAP_OF_THE_SICK: u32 = 2;

    pub fn set_handicap(&mut self, handicap: u32) {
        self.handicap = handicap;
    }

    pub fn set_disk_stuck(&mut self, is_stuck: bool) {
        self.is_disk_stuck = is_stuck;
    }

    /// This replica's delay is known not to come from waiting for CPUs.
    pub fn set_network_at_fault(&mut self, is_at_fault: bool) {
        self.is_network_at_fault = is_at_fault;
    }

    /// The other voters.
    pub fn set_peers(&mut self, peers: &BTreeSet<NodeName>) {
        self.peers.retain(|name, _| peers.contains(name));
        peers.iter().for_each(|&name| _ = self.peers.entry(name).or_default());
    }

    pub fn asked(&mut self, peer: NodeName, now: Duration) {
        self.peers.entry(peer).and_modify(|peer| _ = peer.asked.get_or_insert(now));
    }

    pub fn answered(&mut self, peer: NodeName, asked: Duration, now: Duration, fitness: Fitness) {
        let Some(peer) = self.peers.get_mut(&peer) else { return };
        peer.previous_round_trip = std::mem::replace(&mut peer.round_trip, now - asked);
        (peer.asked, peer.report) = (None, Some((now, fitness)));
    }

    /// The peer is down, or has yet to catch up.
    pub fn failed(&mut self, peer: NodeName) {
        self.peers.entry(peer).and_modify(|peer| peer.report = None);
    }

    pub fn fitness(&self, now: Duration) -> Fitness {
        let mut delays: Vec<_> = self.peers.values().map(|peer| peer.delay(now)).collect();
        delays.push(Duration::ZERO);
        delays.sort_unstable();
        let delay = delays[delays.len() / 2];
        let handicap = self.handicap + if self.is_disk_stuck { Self::HANDICAP_OF_THE_SICK } else { 0 };
        let pause = self.last_tick.map(|last| now.saturating_sub(last)).filter(|&pause| pause >= STARVED);
        Fitness { handicap, delay, worst_delay: self.worst_delay.max(delay).max(pause.unwrap_or_default()) }
    }

    /// The peers that answer, but far later than a quorum does.
    pub fn slow_peers(&self, now: Duration) -> impl Iterator<Item = NodeName> {
        let limit = self.fitness(now).delay + SLOW;
        let is_slow = move |peer: &Peer| {
            peer.report.is_some() && peer.round_trip > limit && peer.previous_round_trip > limit
        };
        self.peers.iter().filter(move |(_, peer)| is_slow(peer)).map(|(&name, _)| name)
    }

    /// Gives the replica that should take over now, if any.
    pub fn tick(&mut self, now: Duration, is_leader: bool) -> Option<NodeName> {
        self.worst_delay = self.fitness(now).worst_delay.min(WORST_DELAY_MAX).mul_f64(WORST_DELAY_KEPT);
        self.last_tick = Some(now);
        let best = self.best_successor(now);
        self.shortcomings = match best {
            _ if !is_leader => Duration::ZERO,
            Some((cost, _)) => self.shortcomings + cost.min(COST_PER_TICK_MAX),
            None => self.shortcomings.saturating_sub(FORGIVEN_PER_TICK),
        };
        let (_, successor) = best.filter(|_| self.shortcomings >= TOLERANCE)?;
        self.shortcomings = Duration::ZERO;
        Some(successor)
    }

    /// Also says how much better it is. Speed goes before the handicap, so two replicas never take turns.
    fn best_successor(&self, now: Duration) -> Option<(Duration, NodeName)> {
        let mine = self.fitness(now);
        let candidates = self.peers.iter().filter_map(|(&name, peer)| {
            let (_, theirs) = peer.report.filter(|(at, _)| now.saturating_sub(*at) < REPORT_LIFE)?;
            let is_in_reach = peer.delay(now) <= 2 * mine.delay + NOISE;
            let to_beat = if self.is_network_at_fault { theirs.delay } else { 2 * theirs.worst_delay };
            // Replicas that are starved together are each taken for sick now and then, and each is seconds late at times.
            let are_both_starved = mine.worst_delay.min(theirs.worst_delay) >= STARVED;
            let cost = if mine.delay > to_beat + NOISE && (self.is_network_at_fault || !are_both_starved) {
                mine.delay - to_beat
            } else if theirs.handicap < mine.handicap
                && theirs.delay <= mine.delay + NOISE
                && !are_both_starved
            {
                COST_OF_A_HANDICAP.saturating_mul(mine.handicap - theirs.handicap)
            } else {
                return None;
            };
            is_in_reach.then_some((theirs, cost, name))
        });
        candidates.min().map(|(_, cost, name)| (cost, name))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use sk_protocol::ids::Role;

    use super::*;

    /// When the first replica hands over, if each round trip takes what `delay_ms` gives for its ends and the tick.
    fn handover(
        is_network_at_fault: impl Fn(u32) -> bool,
        mut delay_ms: impl FnMut([usize; 2], u32) -> u64,
    ) -> Option<Duration> {
        let names = [0, 1, 2].map(|index| NodeName::new(Role::Manager, index));
        let mut replicas = names.map(|me| {
            let mut succession = Succession::default();
            succession.set_peers(&names.into_iter().filter(|&peer| peer != me).collect());
            succession
        });
        let mut questions = BTreeMap::new();
        (0..6000).find_map(|tick| {
            let now = Succession::TICK * tick;
            replicas[0].set_network_at_fault(is_network_at_fault(tick));
            for ends @ [from, to] in [[0, 1], [0, 2], [1, 0], [1, 2], [2, 0], [2, 1]] {
                replicas[from].asked(names[to], now);
                let ask = || (now, now + Duration::from_millis(delay_ms(ends, tick)));
                let (asked, answered) = *questions.entry(ends).or_insert_with(ask);
                if answered < now + Succession::TICK {
                    let fitness = replicas[to].fitness(answered);
                    replicas[from].answered(names[to], asked, answered, fitness);
                    questions.remove(&ends);
                }
            }
            let successors = [0, 1, 2].map(|index| replicas[index].tick(now + Succession::TICK, index == 0));
            successors[0].map(|_| now)
        })
    }

    #[test]
    fn a_leader_keeps_its_seat_while_all_replicas_wait_for_cpus() {
        let mut random = SmallRng::seed_from_u64(0);
        // The leader has more to do, so it waits for longer.
        let delay = |ends: [usize; 2], _| random.random_range(0..if ends.contains(&0) { 400 } else { 250 });
        assert_eq!(handover(|_| false, delay), None);
    }

    #[test]
    fn a_leader_keeps_its_seat_while_all_replicas_are_seconds_late() {
        assert_eq!(handover(|_| false, |ends, _| if ends.contains(&0) { 3600 } else { 1200 }), None);
    }

    #[test]
    fn a_leader_whose_pings_are_late_too_hands_over_though_all_replicas_wait_for_cpus() {
        let mut random = SmallRng::seed_from_u64(0);
        let delay = |ends: [usize; 2], tick| {
            random.random_range(0..800) + if tick >= 100 && ends.contains(&0) { 500 } else { 0 }
        };
        let at = handover(|tick| tick >= 100, delay).unwrap();
        assert!((10.0..12.0).contains(&at.as_secs_f64()), "{at:?}");
    }

    #[test]
    fn a_delay_of_half_a_second_is_acted_on_within_one() {
        let at =
            handover(|_| false, |ends, tick| if tick >= 100 && ends.contains(&0) { 500 } else { 1 }).unwrap();
        assert!((10.0..11.0).contains(&at.as_secs_f64()), "{at:?}");
    }
}
