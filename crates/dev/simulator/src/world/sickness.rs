//! One machine that fails by halves, with all the nodes that it hosts.

use std::collections::BTreeSet;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use sk_protocol::ids::{NodeName, Role};

use super::{SECOND, World};

/// The longest outage that a compute node must outlive.
const OUTAGE_TICKS: u64 = 5 * SECOND / 2;

#[derive(Debug)]
pub struct Sickness {
    pub machine: BTreeSet<NodeName>,
    pub impairment: Impairment,
}

#[derive(Debug)]
pub enum Impairment {
    /// Each link is cut in the direction given, from its tick on.
    Cuts(Vec<(NodeName, NodeName, u64)>),
    /// Ticks outwards and inwards.
    Delay(u64, u64),
    /// With queues of so many ticks.
    Throttle(u64),
    Flap {
        is_cut_off: bool,
        until: u64,
    },
}

impl Sickness {
    pub fn blocks(&self, from: NodeName, to: NodeName, tick: u64) -> bool {
        match &self.impairment {
            Impairment::Cuts(cuts) => {
                cuts.iter().any(|&(one, other, since)| (one, other) == (from, to) && since <= tick)
            }
            Impairment::Flap { is_cut_off, .. } => {
                *is_cut_off && self.machine.contains(&from) != self.machine.contains(&to)
            }
            Impairment::Delay(..) | Impairment::Throttle(_) => false,
        }
    }

    pub fn delay(&self, from: NodeName, to: NodeName) -> u64 {
        let ends = || (self.machine.contains(&from), self.machine.contains(&to));
        match self.impairment {
            Impairment::Delay(outwards, _) if ends() == (true, false) => outwards,
            Impairment::Delay(_, inwards) if ends() == (false, true) => inwards,
            Impairment::Throttle(queue) if ends().0 != ends().1 => queue,
            _ => 0,
        }
    }

    /// How long a batch of pages takes to cross the link.
    pub fn transfer_ticks(&self, from: NodeName, to: NodeName) -> u64 {
        match self.delay(from, to) + self.delay(to, from) {
            1.. if matches!(self.impairment, Impairment::Throttle(_)) => 6 * SECOND,
            ticks => ticks,
        }
    }

    pub fn run(&mut self, tick: u64, rng: &mut SmallRng) {
        if let Impairment::Flap { is_cut_off, until } = &mut self.impairment
            && tick >= *until
        {
            *is_cut_off = !*is_cut_off;
            // The shortest spell between outages is one in which a heartbeat gets through.
            let longest = if *is_cut_off { OUTAGE_TICKS } else { 3 * SECOND / 2 };
            *until = tick + if rng.random() { longest } else { rng.random_range(SECOND / 4..longest) };
        }
    }
}

impl World {
    pub fn draw_sickness(&mut self) -> Sickness {
        let managers = self.manager.group.replicas.into_iter();
        let nodes: Vec<_> = managers.chain(self.manager.view().members.keys().copied()).collect();
        let rng = &mut self.rng;
        // As in a real rack, compute and memory nodes have machines of their own, but may share them with replicas.
        let mut machine = BTreeSet::new();
        while machine.is_empty() {
            let leaders = [self.manager.group.leader(), self.names.group.leader()];
            for (role, leader) in [Role::Manager, Role::Storage].into_iter().zip(leaders) {
                let any = nodes.iter().copied().filter(|node| node.role == role).choose(rng);
                machine.extend([None, None, leader, leader, any].choose(rng).copied().flatten());
            }
            let role = *[None, Some(Role::Compute), Some(Role::Memory)].choose(rng).expect("there are roles");
            machine.extend(nodes.iter().filter(|node| Some(node.role) == role).choose(rng));
        }
        let impairment = match rng.random_range(0..6) {
            0 => Impairment::Delay(SECOND / 2, rng.random_range(0..=1) * SECOND / 2),
            1 => Impairment::Throttle(rng.random_range(1..=8)),
            2 => Impairment::Flap { is_cut_off: false, until: 0 },
            _ => Impairment::Cuts(draw_cuts(&machine, &nodes, self.tick, rng)),
        };
        Sickness { machine, impairment }
    }
}

/// From all, none or some of the nodes of each role; at once, or from one after another.
fn draw_cuts(
    machine: &BTreeSet<NodeName>,
    nodes: &[NodeName],
    mut tick: u64,
    rng: &mut SmallRng,
) -> Vec<(NodeName, NodeName, u64)> {
    let shares = Role::ALL.map(|_| *[0.0, 0.5, 1.0].choose(rng).expect("there are shares"));
    let gap_max = *[0, 0, SECOND, 3 * SECOND].choose(rng).expect("there are gaps");
    let mut cuts = Vec::new();
    for &peer in nodes.iter().filter(|peer| !machine.contains(peer)) {
        if rng.random_bool(shares[peer.role as usize]) {
            let ways = [0..1, 1..2, 0..2].choose(rng).cloned().expect("there are ways");
            for &node in machine {
                cuts.extend(&[(node, peer, tick), (peer, node, tick)][ways.clone()]);
            }
            tick += rng.random_range(0..=gap_max);
        }
    }
    cuts
}
