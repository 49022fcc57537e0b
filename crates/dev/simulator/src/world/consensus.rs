//! Who leads a group of three, and how long its commits take.
//!
//! Handovers are decided by the shipped [`Succession`]. Elections are a model of Raft's with pre-votes, by its timeouts.
//! The log is taken for granted: what a leader commits, all have.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use sk_consensus::Succession;
use sk_protocol::ids::{NodeName, Role};

use super::faults::Faults;
use super::{SECOND, time};

const PING_TICKS: u64 = SECOND / 20;

pub struct Group {
    pub replicas: [NodeName; 3],
    pub term: u64,
    seat: Seat,
    /// When each replica last heard from a leader, or as the leader, from a quorum.
    contact: [u64; 3],
    successions: [Succession; 3],
    /// Each replica's unanswered question to each other, with its tick.
    questions: BTreeMap<(usize, usize), u64>,
}

#[derive(Clone, Copy)]
enum Seat {
    Taken(usize),
    /// It wins at that tick, if it has a quorum then.
    Contested(usize, u64),
    Empty,
}

impl Group {
    pub fn new(role: Role, rng: &mut SmallRng) -> Self {
        let replicas = [0, 1, 2].map(|index| NodeName::new(role, index));
        let successions = replicas.map(|me| {
            let mut succession = Succession::default();
            succession.set_peers(&replicas.into_iter().filter(|&peer| peer != me).collect::<BTreeSet<_>>());
            succession
        });
        let seat = Seat::Taken(rng.random_range(0..3));
        Self { replicas, term: 0, seat, contact: [0; 3], successions, questions: BTreeMap::new() }
    }

    pub fn leader(&self) -> Option<NodeName> {
        if let Seat::Taken(index) = self.seat { Some(self.replicas[index]) } else { None }
    }

    pub fn has_leader(&self, replica: NodeName, tick: u64) -> bool {
        tick - self.contact[usize::from(replica.index)] < SECOND
    }

    /// Whether it has all that has been committed.
    pub fn is_current(&self, replica: NodeName, faults: &Faults) -> bool {
        self.leader().is_some_and(|leader| faults.round_trip(leader, replica).is_some())
    }

    pub fn commit_ticks(&self, faults: &Faults) -> Option<u64> {
        self.quorum_ticks(self.leader()?, faults)
    }

    /// One request from a client, directly or, if that has timed out, through a follower.
    pub fn request_ticks(&self, client: NodeName, may_relay: bool, faults: &Faults) -> Option<u64> {
        let leader = self.leader()?;
        let through =
            |&relay: &NodeName| Some(faults.round_trip(client, relay)? + faults.round_trip(relay, leader)?);
        let relayed = || self.replicas.iter().filter(|_| may_relay).filter_map(through).min();
        Some(faults.round_trip(client, leader).or_else(relayed)? + self.commit_ticks(faults)?)
    }

    pub fn set_handicap(&mut self, replica: NodeName, handicap: u32) {
        self.successions[usize::from(replica.index)].set_handicap(handicap);
    }

    /// Returns whether the leader began a handover.
    pub fn tick(&mut self, tick: u64, faults: &Faults, rng: &mut SmallRng) -> bool {
        self.hold_elections(tick, faults, rng);
        self.time_each_other(tick, faults);
        if !tick.is_multiple_of(2) {
            return false;
        }
        let leader = self.leader();
        for (index, replica) in self.replicas.into_iter().enumerate() {
            let is_pinged_in_time =
                self.quorum_ticks(replica, faults).is_some_and(|ticks| ticks <= PING_TICKS);
            self.successions[index].set_network_at_fault(leader == Some(replica) && !is_pinged_in_time);
        }
        let running = (0..3).filter(|&index| faults.is_running(self.replicas[index]));
        let successors = running.filter_map(|index| {
            self.successions[index].tick(time(tick), leader == Some(self.replicas[index]))
        });
        let (Some(successor), Some(leader)) = (successors.last(), leader) else { return false };
        self.seat = match (faults.round_trip(leader, successor), self.quorum_ticks(successor, faults)) {
            (Some(notice), Some(votes)) => {
                Seat::Contested(successor.index.into(), tick + 1 + notice + 2 * votes)
            }
            _ => Seat::Empty,
        };
        true
    }

    fn quorum_ticks(&self, replica: NodeName, faults: &Faults) -> Option<u64> {
        let others = self.replicas.iter().filter(|&&other| other != replica);
        others.filter_map(|&other| faults.round_trip(replica, other)).min()
    }

    fn hold_elections(&mut self, tick: u64, faults: &Faults, rng: &mut SmallRng) {
        match self.seat {
            Seat::Taken(leader) if self.commit_ticks(faults).is_some() => {
                for index in (0..3)
                    .filter(|&index| faults.round_trip(self.replicas[leader], self.replicas[index]).is_some())
                {
                    self.contact[index] = tick;
                }
            }
            Seat::Taken(leader) if tick - self.contact[leader] >= SECOND => self.seat = Seat::Empty,
            Seat::Contested(candidate, due) if tick >= due => {
                self.seat = Seat::Empty;
                if self.quorum_ticks(self.replicas[candidate], faults).is_some() {
                    (self.seat, self.contact[candidate]) = (Seat::Taken(candidate), tick);
                    self.term += 1;
                }
            }
            Seat::Empty => {
                // Of those whose timeouts have passed, the one with the quickest votes wins.
                let due = (0..3).filter(|&index| tick - self.contact[index] >= SECOND);
                let votes =
                    due.filter_map(|index| Some((index, self.quorum_ticks(self.replicas[index], faults)?)));
                let quickest = votes.clone().map(|(_, ticks)| ticks).min();
                if let Some((candidate, ticks)) =
                    votes.filter(|&(_, ticks)| Some(ticks) == quickest).choose(rng)
                {
                    self.seat = Seat::Contested(candidate, tick + rng.random_range(1..=3) + 3 * ticks);
                }
            }
            Seat::Taken(_) | Seat::Contested(..) => {}
        }
    }

    fn time_each_other(&mut self, tick: u64, faults: &Faults) {
        for (from, to) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
            let (asker, peer) = (self.replicas[from], self.replicas[to]);
            if tick.is_multiple_of(2) && faults.is_running(asker) {
                self.questions.entry((from, to)).or_insert(tick);
                self.successions[from].asked(peer, time(tick));
            }
            if let (Some(&asked), Some(ticks)) =
                (self.questions.get(&(from, to)), faults.round_trip(asker, peer))
                && tick >= asked + ticks
            {
                self.questions.remove(&(from, to));
                let fitness = self.successions[to].fitness(time(tick));
                self.successions[from].answered(peer, time(asked), time(tick), fitness);
            }
        }
    }
}
