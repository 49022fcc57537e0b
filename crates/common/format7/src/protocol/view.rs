//! The manager's numbered picture of the rack.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::ids::{Epoch, Incarnation, NodeId, NodeName};
use super::placement::PlacementMap;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RackView {
    pub epoch: Epoch,
    pub members: BTreeMap<NodeName, Member>,
    pub placement: PlacementMap,
    pub first_incarnation: Incarnation,
    pub retired: BTreeSet<NodeName>,
}

impl RackView {
    /// Whether this life of a node is over for good. A node newer than the view is not fenced.
    pub fn is_fenced(&self, node: NodeId) -> bool {
        node.incarnation < self.first_incarnation
            || self.members.get(&node.name).is_some_and(|member| {
                node.incarnation < member.incarnation
                    || (node.incarnation == member.incarnation && member.state == MemberState::Fenced)
            })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub incarnation: Incarnation,
    pub address: String,
    pub state: MemberState,
    pub capacity_bytes: u64,
    pub cpus: u32,
    pub cut_from: BTreeSet<NodeName>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberState {
    Up,
    Draining,
    Suspected,
    Fenced,
}
