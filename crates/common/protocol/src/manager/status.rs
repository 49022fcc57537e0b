//! The rack and its nodes, as the manager describes them to people.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ids::{Epoch, NodeName};
use crate::version::Version;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RackStatus {
    pub leader: Option<NodeName>,
    pub epoch: Epoch,
    /// False from the moment that a loss is known until every page, chunk and group has all its copies.
    pub fully_replicated: bool,
    /// Whether a job that fits would start now.
    pub admitting: bool,
    /// Why either of the two is false, and what else needs an operator, in plain words.
    pub problems: Vec<String>,
    pub pending_jobs: u64,
    /// What the first waiting jobs lack, in plain words, each with the number of those jobs. The commonest comes first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub waiting_for: Vec<(String, u64)>,
    pub running_jobs: u64,
    /// The sum of the running jobs' `--mem`, and the most that it may be.
    pub reserved_bytes: u64,
    pub reservable_bytes: u64,
    /// Every node that is configured or has ever joined, the manager's replicas too.
    pub nodes: Vec<NodeInfo>,
    pub version: Version,
    pub upgrade: Option<Upgrade>,
    /// Which jobs may be gone, if the managers' log has lately lost its end.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost_jobs: Option<String>,
}

/// Some node runs a build that is newer than the rack's version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Upgrade {
    pub to: Version,
    /// The nodes and clients that hold the rack's version back, in plain words.
    pub waits_for: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub name: NodeName,
    pub state: NodeState,
    /// The newest that its build speaks, unless it is down.
    pub version: Option<Version>,
    /// Its failure domain.
    pub domain: Option<String>,
    pub address: String,
    pub used_bytes: u64,
    pub capacity_bytes: u64,
    pub cpus: u32,
    pub allocated_cpus: u32,
    pub jobs: u32,
    pub note: Option<String>,
    pub details: BTreeMap<String, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    /// Alive, but not yet caught up.
    Joining,
    Up,
    Draining,
    /// It holds nothing that the rack needs, and may be switched off.
    Drained,
    /// Alive, but given no work: it is cut off from others, or slow, or has failed again and again.
    Sick,
    Down,
}

impl std::fmt::Display for NodeState {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(match self {
            Self::Joining => "joining",
            Self::Up => "up",
            Self::Draining => "draining",
            Self::Drained => "drained",
            Self::Sick => "sick",
            Self::Down => "down",
        })
    }
}
