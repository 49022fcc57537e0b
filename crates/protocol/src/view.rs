//! The manager's numbered picture of the rack, which every node follows.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::ids::{Epoch, Incarnation, NodeId, NodeName};
use crate::placement::PlacementMap;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RackView {
    pub epoch: Epoch,
    pub members: BTreeMap<NodeName, Member>,
    pub placement: PlacementMap,
}

impl RackView {
    /// Whether this life of a node is over for good. A node newer than the view is not fenced.
    pub fn is_fenced(&self, node: NodeId) -> bool {
        self.members.get(&node.name).is_some_and(|member| {
            node.incarnation < member.incarnation
                || (node.incarnation == member.incarnation && member.state == MemberState::Fenced)
        })
    }
}

/// The latest incarnation of a node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub incarnation: Incarnation,
    pub address: String,
    pub state: MemberState,
    pub capacity_bytes: u64,
    pub cpus: u32,
    /// For a suspected memory node, the memory nodes that it has no working link with, and so cannot copy to.
    pub cut_from: BTreeSet<NodeName>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberState {
    Up,
    /// Serving, but giving its data away or taking no new jobs.
    Draining,
    /// Silent, or sick: cut off from others, slow or flapping. It keeps its data, and may come back as the same incarnation.
    Suspected,
    /// Gone for good. It can only come back as a new incarnation.
    Fenced,
}
