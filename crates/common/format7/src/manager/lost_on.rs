//! Where an attempt that has been reported dead may still be running.

use std::collections::BTreeMap;

use crate::protocol::ids::{Incarnation, NodeId, NodeName};
use serde::{Deserialize, Serialize};

/// Fenced nodes on which something ran. A node's later incarnation stands for its earlier ones, whose jobs are gone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct LostOn(BTreeMap<NodeName, Incarnation>);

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
