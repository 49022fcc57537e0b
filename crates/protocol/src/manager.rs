//! What nodes and users say to the manager.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ids::{AttemptId, Epoch, JobId, NodeId, NodeName};
use crate::job::{JobInfo, JobSpec, JobState, Order, Outcome};
use crate::rpc::{Payload, Rpc, Service};
use crate::typed_number;
use crate::view::RackView;

typed_number! {
    /// A random name for one request, so that sending it again does nothing more.
    Token(u128)
}

typed_number! {
    /// Counts the orders that the manager has given to compute nodes.
    OrderNumber(u64)
}

/// Every node keeps such a link to each replica of the manager. It sends [`Heartbeat`]s, and gets [`Echo`]es.
pub const HEARTBEATS: Service = Service::new("heartbeats");
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
/// A node accepts these links and drops them, so that a peer can tell whether it gets through.
pub const PINGS: Service = Service::new("pings");
/// The longest that the manager holds a request that waits for news.
pub const LONG_POLL: Duration = Duration::from_millis(1000);

pub struct ManagerRpc;

impl Rpc for ManagerRpc {
    const SERVICE: &'static str = "manager";
    const OPEN_TO_USERS: bool = true;
    type Request = Request;
    type Response = Response;
}

/// Shows that the link works, and may bring a newer [`RackView`], which is encoded once for all nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Echo {
    pub view: Option<Payload>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub node: NodeId,
    /// The newest view that the node has.
    pub epoch: Epoch,
    pub status: NodeStatus,
    /// The peers that it failed to reach, and has not reached since.
    pub unreachable: Vec<(NodeId, Unreachable)>,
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
    /// Figures for people, such as `repair_bytes_left`.
    pub details: BTreeMap<String, u64>,
    /// The groups that a memory node has finished copying.
    pub filled: Vec<crate::placement::Filled>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unreachable {
    /// The connection was refused or reset, which is how a crash looks.
    Refused,
    /// A request timed out, which is how a freeze or a cut link looks.
    Silent,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    Join {
        token: Token,
        name: NodeName,
        address: String,
        capacity_bytes: u64,
        cpus: u32,
    },
    /// Waits a moment for orders, if there are none after this one.
    Orders {
        node: NodeId,
        after: OrderNumber,
    },
    Ended {
        node: NodeId,
        attempt: AttemptId,
        outcome: Outcome,
    },
    /// `age` is the time since the first try. The manager remembers tokens only as long as their jobs.
    Submit {
        token: Token,
        age: Duration,
        spec: JobSpec,
    },
    /// Waits a moment for the job to differ from what was `seen`.
    Watch {
        job: JobId,
        seen: Option<Seen>,
        uid: u32,
    },
    Cancel {
        job: JobId,
        uid: u32,
    },
    /// Only this job, even if its id is also its array's.
    CancelTask {
        job: JobId,
        uid: u32,
    },
    Jobs {
        filter: JobFilter,
        uid: u32,
    },
    Drain {
        node: NodeName,
        draining: bool,
    },
    /// With `from_any_replica`, a rack that has no leader can still be looked at.
    Status {
        from_any_replica: bool,
    },
    /// Any replica that has caught up answers this.
    View,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    pub attempt: u32,
    pub state: JobState,
    pub reason: Option<String>,
}

impl From<&JobInfo> for Seen {
    fn from(job: &JobInfo) -> Self {
        Self { attempt: job.attempt.attempt, state: job.state, reason: job.reason.clone() }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct JobFilter {
    /// Only this job, or if it is an array's id, the array's tasks.
    pub job: Option<JobId>,
    /// Leave out the jobs that have ended.
    pub active_only: bool,
    /// Only later jobs. Long lists come a page at a time.
    pub after: JobId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    Done,
    Joined {
        node: NodeId,
        view: RackView,
    },
    Orders(Vec<(OrderNumber, Order)>),
    Job(Box<JobInfo>),
    Jobs {
        jobs: Vec<JobInfo>,
        more: bool,
    },
    Status(RackStatus),
    View(RackView),
    /// Asking again will not help.
    Refused(String),
    /// Ask the leader, or if there is none, wait for the reason given.
    NotLeader {
        leader: Option<NodeName>,
        reason: Option<String>,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RackStatus {
    pub leader: Option<NodeName>,
    pub epoch: Epoch,
    /// False from the moment that a loss is known until every page, chunk and group has all its copies.
    pub fully_replicated: bool,
    /// Whether a job that fits would start now.
    pub admitting: bool,
    /// Why either of the two is false, in plain words.
    pub problems: Vec<String>,
    pub pending_jobs: u64,
    pub running_jobs: u64,
    /// The sum of the running jobs' `--mem`, and the most that it may be.
    pub reserved_bytes: u64,
    pub reservable_bytes: u64,
    /// Every node that is configured or has ever joined, the manager's replicas too.
    pub nodes: Vec<NodeInfo>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub name: NodeName,
    pub state: NodeState,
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
    Down,
}

impl std::fmt::Display for NodeState {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(match self {
            Self::Joining => "joining",
            Self::Up => "up",
            Self::Draining => "draining",
            Self::Drained => "drained",
            Self::Down => "down",
        })
    }
}
