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
}

/// Times may count from any fixed moment.
#[derive(Default)]
pub struct Succession {
    peers: BTreeMap<NodeName, Peer>,
    handicap: u32,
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

    pub fn set_handicap(&mut self, handicap: u32) {
        self.handicap = handicap;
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
        Fitness { handicap: self.handicap, delay: delays[delays.len() / 2] }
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
            let cost = if mine.delay > theirs.delay + NOISE {
                mine.delay - theirs.delay
            } else if theirs.handicap < mine.handicap && theirs.delay <= mine.delay + NOISE {
                COST_OF_A_HANDICAP
            } else {
                return None;
            };
            is_in_reach.then_some((theirs, cost, name))
        });
        candidates.min().map(|(_, cost, name)| (cost, name))
    }
}
