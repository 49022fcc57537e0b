//! A rack whose nodes send heartbeats, and a leader that acts on them.

use std::collections::BTreeSet;

use sk_consensus::GroupStatus;
use sk_protocol::config::RackConfig;
use sk_protocol::manager::{Heartbeat, NodeStatus, RackStatus, Unreachable};
use sk_protocol::view::MemberState;

use super::*;
use crate::detector::{Detector, TICK, Timing};
use crate::monitor::replica_id;
use crate::status::Survey;

pub struct Watched {
    pub rack: Rack,
    pub detector: Detector,
    /// The other replicas' detectors.
    witnesses: Vec<(NodeName, Detector)>,
    pub now: Duration,
    pub silent: BTreeSet<NodeName>,
    pub unheard_by_leader: BTreeSet<NodeName>,
    pub cuts: Vec<(NodeName, NodeId, Unreachable)>,
    pub starved: BTreeSet<NodeName>,
    pub congested: BTreeSet<NodeName>,
    pub has_leader: bool,
    pub domains: std::collections::BTreeMap<NodeName, String>,
    /// The storage nodes that say that they are not in the names group.
    pub spares: BTreeSet<NodeName>,
}

impl Watched {
    /// With a manager of one replica.
    pub fn new() -> Self {
        Self::of(Rack::new(2, &[4, 4, 4]), 1)
    }

    pub fn of(rack: Rack, replicas: usize) -> Self {
        let mut detectors = (0..replicas).map(|index| {
            let name = name(&format!("manager-{index}"));
            (name, Detector::new(name, replicas, Timing::of(&RackConfig::default())))
        });
        let mut watched = Self {
            rack,
            detector: detectors.next().unwrap().1,
            witnesses: detectors.collect(),
            now: Duration::ZERO,
            silent: BTreeSet::new(),
            unheard_by_leader: BTreeSet::new(),
            cuts: Vec::new(),
            starved: BTreeSet::new(),
            congested: BTreeSet::new(),
            has_leader: true,
            domains: Default::default(),
            spares: BTreeSet::new(),
        };
        watched.run(1000);
        watched
    }

    pub fn run(&mut self, milliseconds: u128) {
        for _ in 0..milliseconds / TICK.as_millis() {
            self.now += TICK;
            let view = self.rack.state.members.view.clone();
            let status = NodeStatus {
                epoch: view.epoch,
                ready: true,
                fully_replicated: true,
                ..NodeStatus::default()
            };
            let beat = |node, unreachable, unheard| Heartbeat {
                node,
                epoch: view.epoch,
                view_digest: None,
                status: status.clone(),
                unreachable,
                unheard,
            };
            self.detector.tick(self.now, &view, self.has_leader);
            for (name, witness) in &mut self.witnesses {
                witness.tick(self.now, &view, self.has_leader);
                self.detector.heard(beat(replica_id(*name), Vec::new(), witness.testimony(&view)));
            }
            for (&name, member) in view.members.iter().filter(|(name, _)| !self.silent.contains(name)) {
                let cuts = self.cuts.iter().filter(|(from, ..)| *from == name).map(|&(_, to, how)| (to, how));
                let mut beat =
                    beat(NodeId { name, incarnation: member.incarnation }, cuts.collect(), Vec::new());
                beat.status.is_starved = self.starved.contains(&name);
                beat.status.is_congested = self.congested.contains(&name);
                beat.status.domain = self.domains.get(&name).cloned();
                beat.status.details.extend(self.spares.contains(&name).then(|| ("names_member".into(), 0)));
                self.witnesses.iter_mut().for_each(|(_, witness)| witness.heard(beat.clone()));
                if !self.unheard_by_leader.contains(&name) {
                    self.detector.heard(beat);
                }
            }
            if self.has_leader {
                self.rack.apply(Command::Members(self.detector.verdicts(&self.rack.state.members)));
            }
        }
    }

    pub fn state(&self, node: &str) -> MemberState {
        self.rack.state.members.view.members[&name(node)].state
    }

    /// The nodes that are not up.
    pub fn out(&self) -> Vec<(String, MemberState)> {
        let members = self.rack.state.members.view.members.iter();
        let out = members.filter(|(_, member)| member.state != MemberState::Up);
        out.map(|(name, member)| (name.to_string(), member.state)).collect()
    }

    pub fn cut(&mut self, from: &str, to: &str) {
        self.cuts.push((name(from), self.rack.id(to), Unreachable::Silent));
    }

    pub fn slow_down(&mut self, from: &str, to: &str) {
        self.cuts.push((name(from), self.rack.id(to), Unreachable::Slow));
    }

    pub fn status(&self) -> RackStatus {
        let group = GroupStatus { leader: Some(name("manager-0")), ..GroupStatus::default() };
        let config = RackConfig::default();
        Survey { config: &config, group: &group, state: &self.rack.state, detector: &self.detector }.status()
    }

    pub fn fully_replicated(&self) -> bool {
        self.status().fully_replicated
    }
}
