//! Where an attempt that has been reported dead may still be running.

use sk_protocol::ids::{Incarnation, NodeId, NodeName};

use super::stored::LostOn;

impl LostOn {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, NodeId { name, incarnation }: NodeId) {
        let latest = self.0.entry(name).or_default();
        *latest = incarnation.max(*latest);
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&name, &incarnation)| self.add(NodeId { name, incarnation }));
    }

    /// One on which it may still run.
    pub fn lingering(&self, members: &super::Members) -> Option<NodeName> {
        let lingers = |(name, incarnation): &(&NodeName, &Incarnation)| {
            members.lingering.get(*name) >= Some(*incarnation)
        };
        self.0.iter().find(lingers).map(|(&name, _)| name)
    }
}
