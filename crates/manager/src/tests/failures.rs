use std::collections::BTreeSet;

use sk_consensus::GroupStatus;
use sk_protocol::config::RackConfig;
use sk_protocol::manager::{Heartbeat, NodeStatus, Unreachable};
use sk_protocol::view::MemberState::{self, Fenced, Suspected, Up};

use super::*;
use crate::detector::{Detector, TICK, Timing};
use crate::status::Survey;

/// A rack whose nodes send heartbeats, and a leader that acts on them.
struct Watched {
    rack: Rack,
    detector: Detector,
    now: Duration,
    silent: BTreeSet<NodeName>,
    cuts: Vec<(NodeName, NodeId)>,
    has_leader: bool,
}

impl Watched {
    fn new() -> Self {
        let detector = Detector::new(Timing::of(&RackConfig::default()));
        let rack = Rack::new(2, &[4, 4, 4]);
        let mut watched = Self {
            rack,
            detector,
            now: Duration::ZERO,
            silent: BTreeSet::new(),
            cuts: Vec::new(),
            has_leader: true,
        };
        watched.run(500);
        watched
    }

    fn run(&mut self, milliseconds: u128) {
        for _ in 0..milliseconds / TICK.as_millis() {
            self.now += TICK;
            let view = self.rack.state.members.view.clone();
            self.detector.tick(self.now, &view, self.has_leader);
            for (&name, member) in view.members.iter().filter(|(name, _)| !self.silent.contains(name)) {
                let status = NodeStatus {
                    epoch: view.epoch,
                    ready: true,
                    fully_replicated: true,
                    ..NodeStatus::default()
                };
                let cuts = self.cuts.iter().filter(|(from, _)| *from == name);
                let unreachable = cuts.map(|&(_, to)| (to, Unreachable::Silent)).collect();
                let node = NodeId { name, incarnation: member.incarnation };
                self.detector.heard(Heartbeat { node, epoch: view.epoch, status, unreachable });
            }
            if self.has_leader {
                self.rack.apply(Command::Members(self.detector.verdicts(&self.rack.state.members)));
            }
        }
    }

    fn state(&self, node: &str) -> MemberState {
        self.rack.state.members.view.members[&name(node)].state
    }

    fn cut(&mut self, from: &str, to: &str) {
        self.cuts.push((name(from), self.rack.id(to)));
    }

    fn fully_replicated(&self) -> bool {
        let group = GroupStatus { leader: Some(name("manager-0")), ..GroupStatus::default() };
        let config = RackConfig::default();
        Survey { config: &config, group: &group, state: &self.rack.state, detector: &self.detector }
            .status()
            .fully_replicated
    }
}

#[test]
fn a_compute_node_may_be_silent_for_over_three_seconds_and_keep_its_jobs() {
    let mut watched = Watched::new();
    watched.silent.insert(name("compute-0"));
    watched.run(3400);
    assert_eq!(watched.state("compute-0"), Suspected);
    watched.silent.clear();
    watched.run(50);
    assert_eq!(watched.state("compute-0"), Up);
}

#[test]
fn an_election_does_not_delay_a_fence_and_nothing_undoes_one() {
    let mut watched = Watched::new();
    watched.silent.insert(name("compute-0"));
    watched.has_leader = false;
    watched.run(2500);
    watched.has_leader = true;
    watched.run(1000);
    assert_eq!(watched.state("compute-0"), Fenced);
    watched.silent.clear();
    watched.run(500);
    watched.rack.change(MemberChange::Restore(watched.rack.id("compute-0")));
    assert_eq!(watched.state("compute-0"), Fenced);
}

#[test]
fn the_managers_own_pause_is_nobodys_silence() {
    let mut watched = Watched::new();
    watched.silent = watched.rack.state.members.view.members.keys().copied().collect();
    watched.now += Duration::from_secs(60);
    watched.run(500);
    assert_eq!([watched.state("compute-0"), watched.state("memory-0")], [Up, Up]);
}

#[test]
fn after_an_outage_of_the_managers_every_node_gets_time_to_reconnect() {
    let mut watched = Watched::new();
    watched.silent.insert(name("compute-0"));
    watched.has_leader = false;
    watched.run(20_000);
    watched.has_leader = true;
    watched.run(3000);
    assert_eq!(watched.state("compute-0"), Suspected);
}

#[test]
fn a_leader_that_was_briefly_cut_off_blames_nobody_for_the_silence() {
    let mut watched = Watched::new();
    watched.silent.extend(watched.rack.state.members.view.members.keys());
    watched.run(1000);
    watched.has_leader = false;
    watched.run(2000);
    // It leads again before the nodes have reconnected.
    watched.has_leader = true;
    watched.run(2000);
    assert_eq!(watched.state("compute-0"), Suspected);
}

#[test]
fn a_silent_memory_node_keeps_its_data_for_the_grace_time() {
    let mut watched = Watched::new();
    watched.silent.insert(name("memory-0"));
    watched.run(1000);
    assert_eq!(watched.state("memory-0"), Suspected);
    watched.run(29_900);
    assert_eq!(watched.state("memory-0"), Suspected);
    watched.run(100);
    assert_eq!(watched.state("memory-0"), Fenced);
}

#[test]
fn a_refusal_fences_that_incarnation_at_once_and_no_other() {
    let mut watched = Watched::new();
    let crashed = watched.rack.id("memory-0");
    watched.detector.refused(crashed);
    assert!(
        matches!(watched.detector.verdicts(&watched.rack.state.members)[..], [MemberChange::Fence { node, .. }] if node == crashed)
    );
    watched.rack.join("memory-0", 4);
    watched.run(50);
    watched.detector.refused(crashed);
    assert!(watched.detector.verdicts(&watched.rack.state.members).is_empty());
}

#[test]
fn a_loss_shows_before_the_replicas_have_agreed_on_it() {
    for node in ["memory-0", "storage-0"] {
        let mut watched = Watched::new();
        assert!(watched.fully_replicated());
        watched.detector.refused(watched.rack.id(node));
        assert!(!watched.fully_replicated());
        watched.rack.fence(node);
        assert!(!watched.fully_replicated(), "the others' claims are older than the loss");
    }
}

#[test]
fn a_lasting_cut_fences_the_memory_node_and_keeps_it_out() {
    let mut watched = Watched::new();
    watched.cut("compute-0", "memory-0");
    watched.run(4000);
    assert_eq!(watched.state("memory-0"), Up);
    watched.run(1100);
    assert_eq!([watched.state("compute-0"), watched.state("memory-0")], [Up, Fenced]);
    assert_eq!(
        watched.detector.cut_off_from(name("memory-0"), &watched.rack.state.members.view),
        Some(name("compute-0"))
    );
}

#[test]
fn a_cut_never_costs_the_last_copy() {
    let mut watched = Watched::new();
    watched.rack.fence("memory-1");
    watched.cut("compute-0", "memory-0");
    watched.run(6000);
    assert_eq!([watched.state("compute-0"), watched.state("memory-0")], [Fenced, Up]);
}

#[test]
fn a_frozen_peer_is_no_cut() {
    let mut watched = Watched::new();
    watched.silent.insert(name("memory-0"));
    watched.cut("compute-0", "memory-0");
    watched.run(20_000);
    watched.silent.clear();
    watched.run(1000);
    assert_eq!([watched.state("compute-0"), watched.state("memory-0")], [Up, Up]);
}

#[test]
fn a_repeated_application_does_not_fence_its_own_node() {
    let mut rack = Rack::default();
    let join = |token| {
        let name = name("compute-0");
        Command::Join(Application {
            token: Token(token),
            name,
            address: String::new(),
            capacity_bytes: 1,
            cpus: 1,
        })
    };
    let (first, second) = (rack.apply(join(1)), rack.apply(join(2)));
    assert_eq!((rack.apply(join(1)), rack.apply(join(2))), (first, second.clone()));
    assert_eq!(Reply::Joined(rack.id("compute-0")), second);
}
