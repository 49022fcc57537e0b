//! The entries of the managers' log, and the commands in them. These are stored types.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use sk_protocol::ids::{AttemptId, Epoch, Incarnation, JobId, NodeId, NodeName};
use sk_protocol::job::{JobReport, JobState, Outcome, Progress, Recipients, TimeSuspended, Timestamp};
use sk_protocol::manager::{OrderNumber, Token};
use sk_protocol::memory::JobKey;
use sk_protocol::placement::{Group, GroupId};
use sk_protocol::sharing::{Holder, JobChange, Setting, TaskUpdate};
use sk_protocol::storage::HighWater;
use sk_protocol::version::Version;

use super::stored::{Cause, Kind, RecentUse, Target, Use};
use super::{Admitted, Application, Grant, MemberChange};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Join(Application),
    /// These take effect together, in one epoch.
    Members(Vec<MemberChange>),
    /// The storage monitors now refuse this incarnation and all before it, so its jobs may be declared dead.
    FenceHolds(NodeId),
    /// That was so long ago that the node has killed its jobs, even if it is cut off. They may run again.
    JobsGone(NodeId),
    Drain {
        node: NodeName,
        draining: bool,
    },
    ForgetNode {
        node: NodeName,
    },
    Revoke {
        uid: u32,
        issued_until: Timestamp,
    },
    Admit(Admitted),
    Begin {
        node: NodeId,
        attempt: AttemptId,
    },
    Ended {
        node: NodeId,
        attempt: AttemptId,
        outcome: Outcome,
    },
    Cancel {
        job: JobId,
        uid: u32,
    },
    CancelTask {
        job: JobId,
        uid: u32,
    },
    Requeue {
        attempt: AttemptId,
        uid: u32,
    },
    Move {
        attempt: AttemptId,
        uid: u32,
    },
    PartLost {
        attempt: AttemptId,
        reason: String,
    },
    Suspend {
        job: JobId,
        cause: Cause,
    },
    /// A compute node's answer to an order to suspend.
    Suspended {
        node: NodeId,
        attempt: AttemptId,
        order: OrderNumber,
        refusal: Option<String>,
    },
    /// Queues a suspended job.
    Resume {
        job: JobId,
        uid: u32,
    },
    /// The leader has found room for a job that is queued to resume.
    Wake(JobId),
    /// The leader has found another node for a running job.
    BeginMove {
        job: JobId,
        to: Target,
    },
    /// See [`sk_protocol::manager::Request::Saved`].
    Saved {
        node: NodeId,
        attempt: AttemptId,
        stay: u16,
        outcome: Result<Box<Progress>, String>,
    },
    /// Without a refusal, this is the one step in which a job changes nodes.
    Rehearsed {
        node: NodeId,
        attempt: AttemptId,
        stay: u16,
        refusal: Option<String>,
        #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
        is_lost: bool,
    },
    /// This and the next three are [requests](sk_protocol::manager::Request) of the same names.
    ListCheckpoints {
        node: NodeId,
        attempt: AttemptId,
        stay: u16,
    },
    NoteCheckpoint {
        node: NodeId,
        attempt: AttemptId,
        stay: u16,
        lack: Option<String>,
    },
    Stored {
        node: NodeId,
        attempt: AttemptId,
        stay: u16,
        order: OrderNumber,
    },
    HoldSignal {
        job: JobId,
        signal: i32,
        recipients: Recipients,
        uid: u32,
    },
    /// The leader has found a node for a stored job that is queued to resume.
    Restore {
        job: JobId,
        to: Target,
    },
    /// Queued attached jobs whose `run` command has gone.
    Abandoned(Vec<JobId>),
    /// Its node is ending it, for its time limit.
    Overdue {
        node: NodeId,
        attempt: AttemptId,
    },
    /// The storage nodes have said whether the rack had managers before these, whose disks were emptied, and how far
    /// any have counted. If that is further than this log, all its disks are old.
    Introduced {
        had_others: bool,
        high_water: HighWater,
    },
    /// A job needs an id before they have said so.
    LeapJobIds,
    /// Every node of the view with this epoch speaks the version. After a later view it does nothing, since a node may
    /// have gone back.
    RaiseVersion {
        version: Version,
        as_of: Epoch,
    },
    Claim {
        job: JobId,
        nodes: BTreeSet<NodeName>,
    },
    /// The leader's era has risen, so an operator's override may have lost the end of the log.
    BeginEra(u64),
    Start(Grant),
    /// Queued jobs that the leader has given up on.
    Fail {
        jobs: Vec<JobId>,
        outcome: Outcome,
    },
    /// The groups of pages that change in the view with this epoch.
    Place {
        epoch: Epoch,
        groups: Vec<(GroupId, Group)>,
    },
    Learn {
        kind: Kind,
        used: Use,
    },
    /// See [`sk_protocol::manager::Request::Update`]. The leader has checked that the user may make these changes.
    Update {
        job: JobId,
        task_only: bool,
        changes: Vec<JobChange>,
        uid: u32,
    },
    Allow {
        holder: Holder,
        settings: Option<Vec<Setting>>,
    },
    NoteUse(RecentUse),
    /// The oldest so many of the ended submissions, of the runs of forgotten jobs, and of the kinds of job.
    Forget {
        submissions: usize,
        runs: usize,
        kinds: usize,
    },
    /// The archive on the storage nodes has these.
    Archived {
        attempts: Vec<AttemptId>,
    },
    /// The oldest of the tokens with which the node has joined.
    ForgetToken(NodeName),
    /// An earlier leader has announced the ids up to this one, and a lost part of the log may have given them out.
    SkipJobIds {
        last: JobId,
    },
    /// This and the next two are [requests](sk_protocol::manager::Request) of the same names. They and the rest need version 14.
    CancelTasks {
        jobs: Vec<JobId>,
        states: Vec<JobState>,
        uid: u32,
    },
    UpdateTasks {
        updates: Vec<TaskUpdate>,
        uid: u32,
    },
    NoteProgress {
        node: NodeId,
        attempt: AttemptId,
        stay: u16,
        report: Box<JobReport>,
    },
    /// Queues the next attempt of a task that has ended, while its array goes on.
    RequeueEnded {
        attempt: AttemptId,
        uid: u32,
        is_held: bool,
    },
    /// Ends the delays after other jobs' starts that are over by the entry's time.
    EndDelays,
    /// The report of this end has been held up, and follows.
    DateEnd {
        node: NodeId,
        attempt: AttemptId,
        at: Timestamp,
    },
    /// A step on another node has outgrown its job's memory.
    PartOutOfMemory {
        attempt: AttemptId,
        reason: String,
    },
    /// A stored job's checkpoint is gone from the storage nodes.
    CheckpointLost {
        job: JobId,
        key: JobKey,
    },
    /// A stored job's pages are gone from the memory nodes.
    PagesLost {
        job: JobId,
        key: JobKey,
    },
    /// Keeps the answer to a request that had a ticket, and forgets so many of the oldest.
    KeepReceipt {
        token: Token,
        refusal: Option<String>,
        forget: usize,
    },
    /// What the archive has of jobs from before the present recovery epoch.
    AdoptEnds(Vec<RecordedEnd>),
    /// The archive has no more such ends. It does nothing unless `epoch` is still the view's first incarnation.
    EndsAdopted {
        epoch: Incarnation,
        unrecorded_until: Timestamp,
    },
}

/// An entry of the log: what the leader was asked at one time, and what it decided. Nobody sees it half applied.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Entry {
    /// The count of entries in the state on which the leader decided. After any other, this entry does nothing.
    pub follows: u64,
    /// By the leader's clock.
    pub now: Timestamp,
    pub changes: Vec<Change>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    /// The attempt from inside which the command came.
    pub by: Option<AttemptId>,
    pub command: Command,
}

/// A job's latest attempt, as the archive has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordedEnd {
    pub(super) attempt: AttemptId,
    pub(super) started: Option<(Timestamp, NodeId)>,
    pub(super) other_nodes: Vec<NodeName>,
    pub(super) suspended: TimeSuspended,
    pub(super) ended: Timestamp,
    pub(super) outcome: Outcome,
    pub(super) was_requeued: bool,
}
