//! One node, as a view has it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::ids::{Incarnation, NodeName};

/// The latest incarnation of a node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub incarnation: Incarnation,
    pub address: String,
    pub state: MemberState,
    pub capacity_bytes: u64,
    pub cpus: u32,
    /// For a suspected memory node, the memory nodes that it has no working link with, and so cannot copy to. For
    /// any, the compute nodes that must reach it by way of its partners.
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
