//! What nodes' probes find. They notice a bad link, and its end, after about as long as the real ones do.

use std::collections::BTreeMap;

use rand::Rng;
use sk_protocol::ids::{NodeId, Role};
use sk_protocol::manager::Unreachable;

use super::{SECOND, World};

#[derive(Default)]
pub struct Probes {
    complaints: BTreeMap<(NodeId, NodeId), Unreachable>,
    /// When a probe will show that the link is no longer as its node says.
    news: BTreeMap<(NodeId, NodeId), u64>,
    withdrawn: BTreeMap<(NodeId, NodeId), u64>,
}

impl Probes {
    pub fn has_lately_complained(&self, from: NodeId, to: NodeId, tick: u64) -> bool {
        self.complaints.contains_key(&(from, to))
            || self.withdrawn.get(&(from, to)).is_some_and(|at| tick - at < SECOND)
    }

    pub fn complaints_of(&self, node: NodeId) -> Vec<(NodeId, Unreachable)> {
        let own = self.complaints.iter().filter(|((from, _), _)| *from == node);
        own.map(|(&(_, to), &how)| (to, how)).collect()
    }
}

impl World {
    pub fn run_probes(&mut self) {
        let view = self.manager.view().clone();
        self.probes.complaints.retain(|&(from, to), _| !view.is_fenced(from) && !view.is_fenced(to));
        let nodes: Vec<_> = view.members.keys().filter_map(|&name| self.id_of(name)).collect();
        let probers: Vec<_> = nodes.into_iter().filter(|node| self.faults.is_running(node.name)).collect();
        for from in probers {
            for (&name, member) in &view.members {
                let to = NodeId { name, incarnation: member.incarnation };
                let do_talk = match name.role {
                    Role::Memory | Role::Storage => [Role::Compute, name.role].contains(&from.name.role),
                    Role::Compute | Role::Manager => false,
                };
                if do_talk && name != from.name && !view.is_fenced(to) {
                    self.probe(from, to);
                }
            }
        }
    }

    fn probe(&mut self, from: NodeId, to: NodeId) {
        let found = match self.faults.round_trip(from.name, to.name) {
            Some(0) if self.is_alive(to) => None,
            Some(1..) => Some(Unreachable::Slow),
            _ => Some(Unreachable::Silent),
        };
        let (link, probes) = ((from, to), &mut self.probes);
        if found == probes.complaints.get(&link).copied() {
            probes.news.remove(&link);
            return;
        }
        // In real time: 0.7 to 1 s to complain, and up to 0.3 s to take it back.
        let ticks = if found.is_some() { 14..=20 } else { 1..=6 };
        let draw = || self.tick + self.rng.random_range(ticks) * self.pace.ticks_per_heartbeat / 4;
        if *probes.news.entry(link).or_insert_with(draw) <= self.tick {
            probes.news.remove(&link);
            probes.complaints.remove(&link);
            probes.withdrawn.insert(link, self.tick);
            probes.complaints.extend(found.map(|how| (link, how)));
        }
    }
}
