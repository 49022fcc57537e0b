//! How a node shows that it is alive, and hears of new views.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::OrderNumber;
use crate::codec::{self, DecodeError};
use crate::ids::{AttemptId, Epoch, NodeId, NodeName};
use crate::memory::JobKey;
use crate::placement::{Filled, Room};
use crate::rpc::{Payload, Service};
use crate::version::Version;
use crate::view::RackView;
use crate::view_change::{ViewChange, ViewDigest};

/// Every node keeps such a link to each replica of the manager. It sends [`Heartbeat`]s, and gets [`Echo`]es.
pub const HEARTBEATS: Service = Service::new("heartbeats");
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
/// A node sends back the first [`Payload`] on such a link, so that a peer can tell whether it gets through, and how fast.
pub const PROBES: Service = Service::new("probes").bulk();

/// How the echoing end of a probe has fared since the probe began.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct ProbeReport {
    /// Of all that its machine carries.
    pub bytes_per_second: u64,
    pub waited_for_cpus: Duration,
}

/// Shows that the link works, and may bring a newer [view](RackView), which is encoded once for all nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Echo {
    /// The whole view, for a node of version 15.
    pub view: Option<Payload>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub update: Option<ViewUpdate>,
    /// The addresses of the replicas that the sender hears, which may have moved since the node read the rack's file.
    #[serde(default)]
    pub managers: Vec<(NodeName, String)>,
}

/// A newer view, for a node whose heartbeats have a [digest](Heartbeat::view_digest).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ViewUpdate {
    /// The view that it changes, or else the empty one. A node that has another ignores it, and its next beat shows that.
    pub base: Option<ViewDigest>,
    /// A [`ViewChange`].
    pub change: Payload,
    /// Those that concern this node.
    pub checkpoints: BTreeSet<JobKey>,
    /// Of the new view, as the manager has it.
    pub digest: ViewDigest,
}

impl ViewUpdate {
    /// Gives nothing if it was made for another view than the `known` one, which has that digest.
    pub fn apply(&self, known: &RackView, digest: ViewDigest) -> Result<Option<RackView>, DecodeError> {
        let old = match self.base {
            Some(base) if base == digest => known,
            Some(_) => return Ok(None),
            None => &RackView::default(),
        };
        Ok(Some(codec::decode::<ViewChange>(&self.change)?.apply(old, self.checkpoints.clone())))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub node: NodeId,
    /// The newest view that the node has.
    pub epoch: Epoch,
    /// Of that view. A node of version 15 gives none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub view_digest: Option<ViewDigest>,
    pub status: NodeStatus,
    /// The peers that it failed to reach, and has not reached since.
    pub unreachable: Vec<(NodeId, Unreachable)>,
    /// From a replica of the manager: the nodes that it has not heard lately.
    pub unheard: Vec<(NodeId, Unheard)>,
}

/// One replica's testimony against a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Unheard {
    For(Duration),
    /// Its port refuses connections.
    Refused,
}

/// What a node says of itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The view that `fully_replicated` was judged against. A claim from before the last loss counts as false.
    pub epoch: Epoch,
    pub used_bytes: u64,
    /// Caught up and serving. Only then is the node shown as up, and given jobs.
    pub ready: bool,
    /// All that the node holds has all its copies. A draining node says so once it may be switched off.
    pub fully_replicated: bool,
    /// Why not, or anything else that an operator should know, in plain words.
    pub note: Option<String>,
    /// What needs an operator though no copy may be missing, such as a full disk.
    pub warning: Option<String>,
    /// Figures for people, such as `repair_bytes_left`.
    pub details: BTreeMap<String, u64>,
    /// The groups that a memory node has finished copying.
    pub filled: Vec<Filled>,
    /// A memory node's.
    pub room: Option<Room>,
    /// What a storage node can hold now. Other users of its file system make that differ from when it joined.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub capacity_bytes: Option<u64>,
    /// A compute node's last order, if it has no job left of those so far, nor any output for their `run` commands.
    pub idle_after: Option<OrderNumber>,
    /// A compute node's jobs that have hardly used their CPUs for a while.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub idle_jobs: Vec<AttemptId>,
    /// A compute node's.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub cache_use: CacheUse,
    /// A manager's. The heartbeat thread fills in this and the rest.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub address: Option<String>,
    /// A memory node's heartbeats have lately waited long for a CPU.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub is_starved: bool,
    /// A memory node's link has lately carried much traffic, and had a long queue.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub is_congested: bool,
    /// Its failure domain.
    pub domain: Option<String>,
    /// The newest that its build speaks.
    pub version: Version,
    /// The oldest command or mount that is connected to it with an older build, and who runs that where.
    pub older_client: Option<(Version, String)>,
}

/// What a compute node's jobs use of its cache now.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CacheUse {
    pub shortage: Shortage,
    /// Up to [`Self::JOBS_MAX`] of them, those with the largest reservations.
    pub jobs: Vec<JobUse>,
}

impl CacheUse {
    pub const JOBS_MAX: usize = 64;
}

/// Whether the jobs that have no `--cache` lose a twentieth of the node's CPU time to paging.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shortage {
    #[default]
    None,
    Recent,
}

/// Sizes are rounded down, so that the figures of a steady job do not change.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobUse {
    pub attempt: AttemptId,
    pub cached_bytes: u64,
    /// What is only on the memory nodes.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub evicted_bytes: u64,
    /// What it has locked in memory, so that no other job can have it.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub locked_bytes: u64,
    /// Its memory has not grown for a while.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub has_settled: bool,
}

impl JobUse {
    /// Whether its leaving would make a difference to a node with this cache.
    pub fn is_large_for(&self, cache_bytes: u64) -> bool {
        self.cached_bytes >= cache_bytes / 16
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unreachable {
    /// The connection was refused or reset, which is how a crash looks.
    Refused,
    /// A request timed out, which is how a freeze or a cut link looks.
    Silent,
    /// It answers, but far too slowly for work.
    Slow,
}
