//! The manager's snapshot, which every later release must be able to read.
//!
//! It holds facts only. Indexes and sums are rebuilt from it (`snapshot.rs`), so they can change freely. A new field
//! needs a default that is right for a snapshot that lacks it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ffi::OsString;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sk_protocol::checkpoints::Protection;
use sk_protocol::ids::{AttemptId, Epoch, Incarnation, JobId, NodeId, NodeName};
use sk_protocol::job::{
    Condition, Exit, JobReport, JobSpec, JobState, Layout, Outcome, Progress, Recipients, TimeSuspended,
    Timestamp,
};
use sk_protocol::manager::{OrderNumber, Token};
use sk_protocol::memory::JobKey;
use sk_protocol::sharing::{Allowance, Association, Queueing};
use sk_protocol::size::ByteSize;
use sk_protocol::view::RackView;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct State {
    /// Counts the entries that have been applied. It may begin at any number that is the same on all replicas.
    pub entries: u64,
    pub era: u64,
    pub past: Past,
    pub members: Members,
    pub last_job: JobId,
    /// The last job from before the present era.
    pub last_of_earlier_eras: JobId,
    pub last_order: OrderNumber,
    /// For each compute node, the incarnation that was last given a job, and the order that started it.
    pub last_starts: Vec<(NodeId, OrderNumber)>,
    /// Those that have ended too, until they are forgotten.
    pub submissions: Vec<Submission>,
    /// Submissions refer to these by their places.
    #[serde(default)]
    pub environments: Vec<Arc<Environment>>,
    pub history: History,
    /// Without this, none of the ended jobs has been archived.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unarchived: Option<Unarchived>,
    /// What each kind of job has used, in the order in which the kinds were first seen.
    pub experience: Vec<(Kind, Use)>,
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub allowances: Allowances,
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub recent_use: RecentUse,
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub checkpoints: BTreeMap<JobId, Listing>,
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub receipts: Receipts,
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub doubt: Doubt,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub loss: Option<Loss>,
}

/// The latest time that the log may have lost its end.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    /// The last job that the log still had.
    pub after: JobId,
    pub noticed: Timestamp,
}

/// The answers to the latest requests that had a [`Ticket`](sk_protocol::manager::Ticket).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Receipts {
    /// How many came before those that are kept.
    pub forgotten: u64,
    /// Oldest first, each with its refusal if it was refused.
    pub kept: VecDeque<(Token, Option<String>)>,
}

/// What is unknown about the jobs from before the present recovery epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Doubt {
    /// The archive has yet to say which of them ended in the lost part of the log.
    pub awaits_archive: bool,
    /// Those that were submitted up to this date may have ended and left no record.
    pub unrecorded_until: Timestamp,
}

/// The stay from whose checkpoint a job can go on. Only the names group knows whether a standby one exists and is valid.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    pub key: JobKey,
    /// Once its node has failed: the last stay number that the job has used, and how often it has been started since.
    pub last_stay: u16,
    pub tries: u8,
}

/// The operator's shares and limits.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Allowances {
    pub users: BTreeMap<u32, Allowance>,
    pub accounts: BTreeMap<Arc<str>, Allowance>,
}

/// The leader's figures for fair share, kept so that the next leader knows them too.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RecentUse {
    pub as_of: Timestamp,
    pub means: Vec<MeanUse>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MeanUse {
    pub association: Association,
    pub nano_cpus: u64,
    pub memory_bytes: u64,
}

/// What can be changed of a single job after its submission.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    pub queueing: Queueing,
    pub time_limit_seconds: Option<u64>,
    /// The order that tells its node of the latest change to its time limit.
    pub time_limit_order: OrderNumber,
    /// Of one user's jobs, the one with the highest number here starts first.
    pub topped: u64,
    /// Its `run` command is stopped, so it may neither start nor be taken for abandoned.
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub is_command_stopped: bool,
    /// Its memory on each node, if that has been changed, and the order that tells its node.
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub memory: Option<(ByteSize, OrderNumber)>,
}

/// What is known of the numbers that were given out before this log began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Past {
    #[default]
    Unknown,
    /// There were none, or all have been passed.
    Settled,
}

/// [`super::Members`] explains the fields.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Members {
    pub view: Arc<RackView>,
    pub storage_changed: Epoch,
    pub unconfirmed_fences: BTreeMap<NodeName, Incarnation>,
    pub lingering: BTreeMap<NodeName, Incarnation>,
    pub isolation_limits: BTreeMap<NodeName, Duration>,
    pub ready: BTreeSet<NodeName>,
    pub draining: BTreeSet<NodeName>,
    pub drained: BTreeSet<NodeName>,
    pub tokens: BTreeMap<NodeName, VecDeque<(Token, Incarnation)>>,
}

pub type Environment = Vec<(OsString, OsString)>;

/// What one `run` or `submit` asked for: a job, or an array of them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Submission {
    /// This is also the id of one of its jobs.
    pub id: JobId,
    pub token: Token,
    pub submitted: Timestamp,
    pub spec: Arc<JobSpec>,
    /// Its place in [`State::environments`]. Without this, the spec has the variables itself.
    pub environment: Option<usize>,
    pub kind: Option<Kind>,
    /// How often each job may be requeued for a node's failure, if its spec asks for that.
    pub requeues_max: u32,
    /// The conditions of its dependency that are still open.
    pub undecided: BTreeSet<Condition>,
    /// For a singleton, the latest of the earlier submissions with its name that have not ended.
    pub namesake: Option<JobId>,
    /// The end of a delay after another job's start.
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub delayed_until: Option<Timestamp>,
    /// What its dependents last heard: whether all tasks have started, all have ended, and any has failed.
    pub told: [bool; 3],
    /// Where its tasks that have ended were lost, and where those that it depends on were.
    pub lost_on: LostOn,
    pub awaited_lost_on: LostOn,
    /// The id of the first of `jobs`. The others follow it without gaps.
    pub first_job: JobId,
    pub jobs: Vec<Job>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Job {
    pub array_index: Option<u32>,
    pub attempt: u32,
    pub node_failures: u32,
    pub state: JobState,
    /// Its submission's dependency, or its array's limit, keeps it from starting.
    pub is_held: bool,
    /// It waits for its partner in another array, and is held only after that.
    pub following: Option<Condition>,
    /// In place of that, if it has several partners left, or only alternatives to them.
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub partners: Option<Vec<Condition>>,
    pub start: Option<Box<Start>>,
    pub stop: Option<Box<Stop>>,
    /// Of a requeued job, this is how its last attempt ended.
    pub end: Option<Box<(Timestamp, Outcome)>>,
    /// The fenced nodes that had parts of its last attempt.
    pub lost_on: LostOn,
    /// The nodes that its `run` command could not reach.
    pub out_of_reach: BTreeSet<NodeName>,
    /// These take the place of the spec's, once any has been changed.
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub terms: Option<Box<Terms>>,
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub recovery: Option<Box<Recovery>>,
    /// The size that its latest start gave it, if its spec leaves that open. A requeued job keeps it only for its checkpoint.
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub layout: Option<Box<Layout>>,
}

/// What stands against the checkpoint that a job's latest failed node may have left.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recovery {
    /// The attempt that is to go on from it.
    pub attempt: u32,
    /// Why the job had no fresh checkpoint, if that was the failed node's last word.
    pub lack: Option<String>,
    /// Why the latest node that has tried could not restore it.
    pub refusal: Option<String>,
}

/// An attempt's start. It is kept after the job has ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Start {
    pub order: OrderNumber,
    pub at: Timestamp,
    pub node: NodeId,
    pub share: Share,
    /// In the order in which they follow `node` in the job's node list.
    pub other_nodes: Vec<OtherNode>,
    pub expected: Expectation,
    /// Its memory is out of its parent's `spare_bytes`.
    pub is_borrowed: bool,
    /// What it has reserved for its other nodes, and no step uses now.
    pub spare_bytes: u64,
    /// The nodes that its steps may use though they drain: its other nodes, and any that a step has claimed since.
    pub claimed: BTreeSet<NodeName>,
    /// Its node has had leave to run it.
    pub has_begun: bool,
    /// Its own program has ended. The attempt is over once its children have too.
    pub ending: Option<Ending>,
    /// The latest one, which may be over.
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub suspension: Option<Suspension>,
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub suspended: TimeSuspended,
    /// See [`sk_protocol::job::VirtualNode::stay`].
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub stay: u16,
    /// Its latest move, unless that has succeeded.
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub moving: Option<Box<Move>>,
    /// See [`sk_protocol::job::VirtualNode::resumes`].
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub resumes: Option<AttemptId>,
    /// Stay numbers up to this one are used, whatever `stay` and `moving` say.
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub last_stay: u16,
    /// It is suspended and has left `node`. All that it has is its checkpoint.
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub is_stored: bool,
    /// Those that were sent while it was stored.
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub held_signals: Vec<(Recipients, i32)>,
    /// What its node has last said.
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub protection: Option<Protection>,
    /// Its figures at the checkpoint with which it last left a node, or from which it has gone on.
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub report: Option<Box<JobReport>>,
    /// See [`sk_protocol::job::JobInfo`] for this and the next.
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub resumed_at_ms: u64,
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub suspensions: Vec<(Timestamp, Timestamp)>,
    /// When its program ended, if the managers heard of that only later.
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub ended_at: Option<Timestamp>,
    /// What its sandboxes and steps that have ended needed on other nodes. It goes into its report at its end.
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub peaks_elsewhere: Option<Box<JobReport>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Move {
    /// The stay that it is to begin.
    pub stay: u16,
    pub to: Target,
    /// The order to save the attempt, and then that to rehearse it.
    pub order: OrderNumber,
    pub phase: MovePhase,
}

/// What a moving job gets on its next node.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Target {
    pub node: NodeId,
    pub share: Share,
    pub expected: Expectation,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MovePhase {
    Saving,
    Rehearsing(Box<Progress>),
    /// A stored job is being rebuilt from its checkpoint.
    Restoring,
    Failed {
        at: Timestamp,
        reason: String,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Suspension {
    /// The order to suspend the attempt or, once it is `Resumed`, to resume it.
    pub order: OrderNumber,
    pub phase: Phase,
    pub cause: Cause,
    /// Why the job could not be suspended, and has run on.
    pub refusal: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Phase {
    /// Its node has yet to answer.
    Suspending,
    /// Its node has suspended it. It keeps its share until its relatives' nodes have answered too.
    Frozen,
    Suspended,
    /// It resumes as soon as there is room.
    Queued,
    Resumed,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Cause {
    User(u32),
    /// It makes way for this job, and is queued to resume as soon as it has been suspended.
    Preemption(JobId),
}

/// What a job on several nodes holds on one that does not run its script.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OtherNode {
    pub name: NodeName,
    pub share: Share,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ending {
    pub outcome: Outcome,
    pub requeue: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stop {
    pub order: OrderNumber,
    pub state: JobState,
    pub reason: String,
    /// Another attempt is to follow.
    pub requeue: bool,
    pub at_once: bool,
}

/// An amount of one compute node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Share {
    pub cpus: u32,
    pub cache_bytes: u64,
}

/// What one job is expected to use, or the sum for several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Expectation {
    /// Of the rack's DRAM, on average, beyond a cache that it is guaranteed.
    pub memory_bytes: u64,
    /// Of its compute node's cache.
    pub cache_bytes: u64,
    /// The same on average over time, unless that is a guess. No job is made to wait for cache on a guess.
    pub known_cache_bytes: u64,
    /// Of that, in square MiB. Jobs grow and shrink each by itself, so these add up where their peaks do not.
    pub cache_variance: u64,
}

/// Is the same for one user's runs of one command, though its dates and other numbers change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Kind(pub u64);

/// What the latest runs of a kind of job have used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Use {
    pub memory_bytes: u64,
    pub mean_bytes: u64,
    pub cache_bytes: u64,
}

/// Fenced nodes on which something ran. A node's later incarnation stands for its earlier ones, whose jobs are gone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LostOn(pub BTreeMap<NodeName, Incarnation>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    /// The submissions whose jobs have all ended, oldest first.
    pub ended: Vec<JobId>,
    /// When the newest of the forgotten submissions was made.
    pub newest_forgotten: Timestamp,
    /// For those who still wait for a forgotten job. In the order in which they were forgotten.
    pub runs: Vec<Run>,
}

/// Consecutive jobs of one user's that ended alike.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub first: JobId,
    pub last: JobId,
    pub uid: u32,
    pub end: (JobState, Exit),
}

/// The attempts that have ended, and that the archive on the storage nodes may not have yet.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Unarchived {
    /// Each stands for the last attempt of a job that has ended.
    pub jobs: BTreeSet<JobId>,
    pub earlier: BTreeMap<AttemptId, EarlierAttempt>,
    /// The latest end among the attempts that were forgotten without being archived. Zero if none was.
    pub lost_until: Timestamp,
}

/// An attempt after which its job was requeued.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EarlierAttempt {
    pub started: Timestamp,
    pub node: NodeId,
    pub other_nodes: Vec<NodeName>,
    pub ended: Timestamp,
    pub outcome: Outcome,
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub suspended: TimeSuspended,
    #[serde(default, skip_serializing_if = "sk_protocol::codec::is_default")]
    pub layout: Option<Box<Layout>>,
}
