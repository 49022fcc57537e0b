//! What nodes and users say to the manager.

mod heartbeats;
mod job_filter;
mod status;

use std::time::Duration;

pub use heartbeats::*;
pub use job_filter::*;
use serde::{Deserialize, Serialize};
pub use status::*;

use crate::ids::{AttemptId, Epoch, Incarnation, JobId, LogMark, NodeId, NodeName};
use crate::job::{
    Exit, JobInfo, JobReport, JobSpec, JobState, Order, Outcome, Progress, Recipients, Timestamp,
};
use crate::rpc::Rpc;
use crate::sharing::{Holder, JobChange, Setting, ShareInfo, TaskUpdate};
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

/// The most jobs that one request may name.
pub const JOBS_AT_ONCE_MAX: usize = 100_000;

pub const SCRIPTS_SINCE: crate::version::Version = crate::version::Version(16);

/// The longest that the manager holds a request that waits for news.
pub const LONG_POLL: Duration = Duration::from_millis(1000);
/// A node that has not answered `run` by then may be cut off from that alone, which then asks for another.
pub const MOVE_AFTER: Duration = Duration::from_secs(2);

pub struct ManagerRpc;

impl Rpc for ManagerRpc {
    const SERVICE: &'static str = "manager";
    const OPEN_TO_USERS: bool = true;
    type Request = Request;
    type Response = Response;

    fn held_for(request: &Request) -> Duration {
        let is_held = matches!(
            request,
            Request::Orders { .. }
                | Request::AwaitMove { .. }
                | Request::AwaitCopies
                | Request::Watch { seen: Some(_), .. }
        );
        if is_held { LONG_POLL } else { Duration::ZERO }
    }
}

/// For a caller that cannot reach the leader. A follower checks who asks, and passes the request on.
pub struct ManagerRelayRpc;

impl Rpc for ManagerRelayRpc {
    const SERVICE: &'static str = "manager-relay";
    const OPEN_TO_USERS: bool = true;
    /// With the attempt that asks, which is believed only from a replica.
    type Request = (Request, Option<AttemptId>);
    type Response = Response;

    fn held_for((request, _): &Self::Request) -> Duration {
        ManagerRpc::held_for(request)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    Join {
        token: Token,
        name: NodeName,
        address: String,
        capacity_bytes: u64,
        cpus: u32,
        /// The storage monitors have fenced all earlier ones.
        at_least: Incarnation,
        /// The monitor comes back by itself after a fence. Nobody has started it.
        is_returning: bool,
        /// As the node's own copy of the rack's file has it.
        isolation_limit: Duration,
    },
    /// Waits a moment for orders, if there are none after this one.
    Orders {
        node: NodeId,
        after: OrderNumber,
        /// From the last answer. It shows if the managers' log has gone back since.
        seen: LogMark,
    },
    /// Asks for leave to run the attempt. Until then it has done nothing, and goes back to the queue if its node fails.
    Begin {
        node: NodeId,
        attempt: AttemptId,
    },
    /// Answered with the job, if that has yet to wait for its children.
    Ended {
        node: NodeId,
        attempt: AttemptId,
        outcome: Box<Outcome>,
        /// A job may have come back to the node since this was sent.
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        stay: u16,
        /// The time since the first try, and so since the end.
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        age: Duration,
    },
    /// The figures of a job that is about to leave its node, or to go on from a checkpoint. Since version 14.
    NoteProgress {
        node: NodeId,
        attempt: AttemptId,
        stay: u16,
        report: Box<JobReport>,
    },
    /// The job has reached its time limit, and is to be ended. Should its node fail first, it is not requeued.
    Overdue {
        node: NodeId,
        attempt: AttemptId,
        /// The limit that the node knows. The request is refused if the job has been given more since.
        #[serde(default)]
        limit_seconds: Option<u64>,
    },
    /// The job has outgrown its reservation, and has a `--mem-max`. It gets up to `wanted`, and the answer is the job as
    /// it then is. A refusal says why there is no more room for now. During an outage it is neither given more nor refused.
    GrowMemory {
        node: NodeId,
        attempt: AttemptId,
        wanted: crate::size::ByteSize,
    },
    /// The manager remembers tokens only as long as their jobs. `since` shows whether it may have forgotten this one.
    /// Builds of version 11 go by `age`, which is the time since the first try.
    Submit {
        token: Token,
        age: Duration,
        #[serde(default)]
        since: Since,
        spec: Box<JobSpec>,
    },
    /// Is refused if the submission would be, and queues nothing.
    TestSubmission {
        spec: Box<JobSpec>,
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
        #[serde(default)]
        ticket: Ticketing,
    },
    /// Only this job, even if its id is also its array's.
    CancelTask {
        job: JobId,
        uid: u32,
        #[serde(default)]
        ticket: Ticketing,
    },
    /// Cancels these jobs at one moment. It passes over those that are in none of the `states`, unless that list is empty.
    /// Since version 14.
    CancelTasks {
        jobs: Vec<JobId>,
        states: Vec<JobState>,
        uid: u32,
        ticket: Ticketing,
    },
    /// Makes all the changes or none, and passes over the jobs that have ended. Since version 14.
    UpdateTasks {
        updates: Vec<TaskUpdate>,
        uid: u32,
        ticket: Ticketing,
    },
    /// Makes all the changes or none. Unless `task_only`, an array's id stands for all its tasks that have not ended.
    Update {
        job: JobId,
        task_only: bool,
        changes: Vec<JobChange>,
        uid: u32,
        #[serde(default)]
        ticket: Ticketing,
    },
    /// From the administrator. With `None`, the holder's settings are removed.
    Allow {
        holder: Holder,
        settings: Option<Vec<Setting>>,
        #[serde(default)]
        ticket: Ticketing,
    },
    /// Only root is told of other users, and of accounts that are closed to the asker.
    Shares {
        uid: u32,
    },
    /// The script of a batch job that has not ended. Since [`SCRIPTS_SINCE`].
    Script {
        job: JobId,
        uid: u32,
    },
    /// Stops this attempt of a batch job, and queues the next.
    Requeue {
        attempt: AttemptId,
        /// For an array's task that has ended.
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        rerun: Option<Rerun>,
        uid: u32,
        #[serde(default)]
        ticket: Ticketing,
    },
    /// Begins to suspend a running job, with its steps and attached children. Answered with the job.
    Suspend {
        job: JobId,
        uid: u32,
        #[serde(default)]
        ticket: Ticketing,
    },
    /// A compute node's answer to the order with this number. With a refusal, the attempt runs on.
    Suspended {
        node: NodeId,
        attempt: AttemptId,
        order: OrderNumber,
        refusal: Option<String>,
    },
    /// Lets a suspended job go on as soon as there is room. Answered with the job.
    Resume {
        job: JobId,
        uid: u32,
        #[serde(default)]
        ticket: Ticketing,
    },
    /// Begins to move a running batch job, unless another move has begun since `last_move`. Answered with the job.
    MoveRunning {
        attempt: AttemptId,
        last_move: u16,
        to: Option<NodeName>,
        uid: u32,
        #[serde(default)]
        ticket: Ticketing,
    },
    /// A compute node's answer to an order to save. A refusal calls the move off, also later, unless the job has moved.
    Saved {
        node: NodeId,
        attempt: AttemptId,
        stay: u16,
        outcome: Result<Box<Progress>, String>,
    },
    /// Waits a moment for the move to this stay to be over. Answered with [`Response::MayThaw`].
    AwaitMove {
        node: NodeId,
        attempt: AttemptId,
        stay: u16,
    },
    /// A compute node's answer to an order to rehearse or restore. It is refused unless the attempt is that node's afterwards.
    Rehearsed {
        node: NodeId,
        attempt: AttemptId,
        stay: u16,
        refusal: Option<String>,
        /// The refusal is that the checkpoint is void or its pages are lost, so no other node need try.
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        is_lost: bool,
    },
    /// Lets this stay's checkpoints outlive its node. Answered with [`Response::Listed`]. This and the next three need
    /// version 13.
    ListCheckpoints {
        node: NodeId,
        attempt: AttemptId,
        stay: u16,
    },
    /// Says that the job has a new standby checkpoint, or why it has none. This is only shown, and decides nothing.
    NoteCheckpoint {
        node: NodeId,
        attempt: AttemptId,
        stay: u16,
        lack: Option<String>,
    },
    /// The node has a checkpoint of a job that it has suspended on this order. If this is granted, the job has left the node.
    Stored {
        node: NodeId,
        attempt: AttemptId,
        stay: u16,
        order: OrderNumber,
    },
    /// For a suspended job that has left its node. It gets the signal when it resumes.
    HoldSignal {
        job: JobId,
        signal: i32,
        recipients: Recipients,
        uid: u32,
        #[serde(default)]
        ticket: Ticketing,
    },
    /// `run` cannot reach the job's node, and would like another, if the job has not begun.
    Move {
        attempt: AttemptId,
        uid: u32,
    },
    /// From inside a job that is about to start steps on these nodes. None is then drained before the job has ended.
    /// Refused if one is draining already, and the job can do without it.
    Claim {
        nodes: Vec<NodeName>,
    },
    /// From inside a job that has lost its tasks on another node. It ends as if its own node had failed.
    PartLost {
        reason: String,
        /// The tasks have outgrown its memory there, so it ends as if it had itself. Since version 14.
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        is_out_of_memory: bool,
    },
    Jobs {
        filter: JobFilter,
        uid: u32,
    },
    /// A page of the attempts that ended in a requeue, and that the archive may not have yet. Before the first page, the
    /// archive is told of any records that have been lost.
    RequeuedAttempts {
        after: Option<AttemptId>,
        uid: u32,
    },
    Drain {
        node: NodeName,
        draining: bool,
        #[serde(default)]
        ticket: Ticketing,
    },
    /// From the administrator: this node is gone for good.
    ForgetNode {
        node: NodeName,
        #[serde(default)]
        ticket: Ticketing,
    },
    /// From the administrator. See [`RackView::revoked`].
    Revoke {
        uid: u32,
        issued_until: Timestamp,
    },
    /// With `from_any_replica`, a rack that has no leader can still be looked at.
    Status {
        from_any_replica: bool,
    },
    /// Nodes allow a new chunk a moment for its last copy before their status tells of it. This waits for those.
    AwaitCopies,
    /// Any replica that has caught up answers this.
    View,
}

impl Request {
    /// Every request has this that would do harm if a late copy of it were carried out.
    pub fn ticket_mut(&mut self) -> Option<&mut Ticketing> {
        match self {
            Self::Cancel { ticket, .. }
            | Self::CancelTask { ticket, .. }
            | Self::CancelTasks { ticket, .. }
            | Self::Update { ticket, .. }
            | Self::UpdateTasks { ticket, .. }
            | Self::Allow { ticket, .. }
            | Self::Requeue { ticket, .. }
            | Self::Suspend { ticket, .. }
            | Self::Resume { ticket, .. }
            | Self::MoveRunning { ticket, .. }
            | Self::HoldSignal { ticket, .. }
            | Self::Drain { ticket, .. }
            | Self::ForgetNode { ticket, .. } => Some(ticket),
            _ => None,
        }
    }
}

/// Names one request, so that it takes effect at most once, however many copies of it arrive and however late.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ticket {
    pub token: Token,
    /// How many tickets had been used when this one was issued. It shows whether its own use may have been forgotten.
    pub used_before: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Ticketing {
    /// From a build before version 14.
    #[default]
    Without,
    /// This try only asks for a [`Response::Ticket`], for the later ones.
    Wanted,
    With(Ticket),
}

/// When a submission can first have been admitted, in terms that depend on no clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Since {
    /// From a build of version 11.
    #[default]
    Unknown,
    /// This try is not to be admitted. It asks for a [`Response::Position`], for the later ones.
    NotYet,
    Position(QueuePosition),
}

/// How far the queue has come.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct QueuePosition {
    pub last_job: JobId,
    pub last_ended: Option<JobId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    pub attempt: u32,
    pub state: JobState,
    pub reason: Option<String>,
    pub node: Option<NodeId>,
}

impl From<&JobInfo> for Seen {
    fn from(job: &JobInfo) -> Self {
        let node = job.compute.as_ref().map(|(node, _)| *node);
        Self { attempt: job.attempt.attempt, state: job.state, reason: job.reason.clone(), node }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    Done,
    Joined {
        node: NodeId,
        view: RackView,
    },
    Orders(Vec<(OrderNumber, Order)>, LogMark),
    Job(Box<JobInfo>),
    /// Only a caller that has sent [`Since::NotYet`] gets this.
    Position(QueuePosition),
    /// Only a caller that has sent [`Ticketing::Wanted`] gets this.
    Ticket(Ticket),
    /// All that is left of a watched job that has dropped out of the history.
    Forgotten(JobState, Exit),
    Jobs {
        jobs: Vec<JobInfo>,
        more: bool,
    },
    Shares(Vec<ShareInfo>),
    Script(bytes::Bytes),
    Status(RackStatus),
    /// Why it cannot be said that the chunks committed so far have all their copies.
    Shortfall(Option<String>),
    View(RackView),
    /// Whether a saved job is still its old node's. `None` while it may yet move.
    MayThaw(Option<bool>),
    Listed {
        /// This view lists the stay, unless the stay is over.
        epoch: Epoch,
        /// A stay number that nothing else will have, for a rehearsal on the same node.
        spare_stay: u16,
    },
    /// Asking again will not help.
    Refused(String),
    /// Ask the leader, or if there is none, wait for the reason given.
    NotLeader {
        leader: Option<NodeName>,
        reason: Option<String>,
    },
}

/// How a task that has ended goes back to the queue.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rerun {
    pub is_held: bool,
}
