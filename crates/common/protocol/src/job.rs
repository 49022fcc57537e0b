//! Jobs: what is asked for, what is granted, and how it went.

use std::ffi::{OsStr, OsString};
use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ids::{AttemptId, JobId, NodeId, NodeName};
pub use crate::job_report::JobReport;
pub use crate::reason::shortened;
use crate::sharing::{HeldBy, Limited, Queueing};
use crate::size::ByteSize;
pub use crate::timestamp::Timestamp;

/// A timer panics if its deadline is just short of the end of time.
const TIME_LIMIT_MAX: Duration = Duration::from_secs(100 * 365 * 86_400);

pub const OVER_ITS_TIME: &str = "it reached its time limit; ask for more with --time";
/// The reason of a running job whose nodes have yet to say whether they could suspend it.
pub const BEING_SUSPENDED: &str = "it is being suspended";
/// The reason of a running job that may yet move, or stay where it is.
pub const BEING_MOVED: &str = "it is being moved";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    pub uid: u32,
    pub gid: u32,
    pub groups: Vec<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Resources {
    pub cpus: u32,
    /// The reservation, and the RAM that the job sees.
    pub memory: ByteSize,
    /// Pins the most that the compute node holds. Without it the node decides.
    pub cache: Option<ByteSize>,
    pub node: Option<NodeName>,
    pub excluded: Vec<NodeName>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Program {
    #[serde(with = "crate::word_bytes")]
    pub arguments: Vec<OsString>,
    #[serde(with = "crate::word_bytes::pairs")]
    pub environment: Vec<(OsString, OsString)>,
    #[serde(with = "crate::path_bytes")]
    pub directory: PathBuf,
    /// If not, a job that cannot see the directory starts in `/tmp`.
    pub directory_is_required: bool,
    /// Where the caller has the rack's files. The job gets a link there, since scripts hold such paths.
    #[serde(with = "crate::path_bytes::optional")]
    pub files_alias: Option<PathBuf>,
    pub umask: u32,
    /// As under `nohup`. Bit 0 is signal 1.
    pub ignored_signals: u64,
    pub limits: Vec<(Limit, u64)>,
}

impl Program {
    pub fn variable(&self, key: &str) -> Option<&OsStr> {
        self.environment.iter().find(|(other, _)| other == key).map(|(_, value)| &**value)
    }

    /// With `None`, removes it.
    pub fn set_variable(&mut self, key: &str, value: Option<impl Into<OsString>>) {
        self.environment.retain(|(other, _)| other != key);
        self.environment.extend(value.map(|value| (key.into(), value.into())));
    }
}

/// The soft limits that a job takes over from its caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Limit {
    CoreSize,
    CpuTime,
    FileSize,
    OpenFiles,
    StackSize,
}

/// Everything that a submission asks for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobSpec {
    pub name: String,
    /// Believed only from the administrator. A user's own credential overrides it.
    pub user: User,
    pub resources: Resources,
    pub time_limit_seconds: Option<u64>,
    pub warning: Option<Warning>,
    pub dependency: Dependency,
    /// Without this, the job is one task with all its CPUs.
    pub tasks: Option<Tasks>,
    pub labels: Labels,
    /// The job from inside which this one was started, which the manager fills in. An attached job ends with its
    /// parent, and borrows its CPUs.
    pub parent: Option<JobId>,
    /// It runs its parent's tasks on another node, in memory that the parent has reserved.
    pub is_step: bool,
    /// An attached job has none: its `run` command gives the program to the compute node itself.
    pub batch: Option<Batch>,
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub queueing: Queueing,
}

impl JobSpec {
    /// An attached job that waits for nothing.
    pub fn new(name: String, user: User, resources: Resources) -> Self {
        let (time_limit_seconds, warning, dependency, tasks, labels, parent, batch) = Default::default();
        let is_step = false;
        Self {
            name,
            user,
            resources,
            time_limit_seconds,
            warning,
            dependency,
            tasks,
            labels,
            parent,
            is_step,
            batch,
            queueing: Queueing::default(),
        }
    }

    pub fn time_limit(&self) -> Option<Duration> {
        time_limit(self.time_limit_seconds)
    }

    pub fn nodes(&self) -> u32 {
        self.tasks.map_or(1, |tasks| tasks.nodes.max(1))
    }

    /// For all its nodes.
    pub fn reservation(&self) -> ByteSize {
        ByteSize(self.resources.memory.0.saturating_mul(self.nodes().into()))
    }
}

/// A limit that no job can reach counts as none.
pub fn time_limit(seconds: Option<u64>) -> Option<Duration> {
    seconds.map(Duration::from_secs).filter(|&limit| limit <= TIME_LIMIT_MAX)
}

/// A signal that tells a job that its time limit is near.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Warning {
    pub signal: i32,
    pub recipients: Recipients,
    pub seconds_before: u64,
}

/// Which of a job's processes get a signal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recipients {
    FirstProcess,
    /// The tasks that `srun` has started. In a job that has none and is no script, its first process.
    Steps,
    All,
}

/// What must happen to other jobs before this one starts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Dependency {
    pub conditions: Vec<Condition>,
    /// One of the conditions is enough.
    pub any: bool,
    /// The user's earlier jobs of the same name must have ended too.
    pub singleton: bool,
    /// Each task also waits for the success of the task with its index in this array.
    pub corresponding: Option<JobId>,
    /// A job that can never start is refused at submission, and not accepted and cancelled.
    pub refuse_if_hopeless: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Condition {
    pub job: JobId,
    /// Otherwise an array's id stands for all its tasks.
    pub task_only: bool,
    pub must: Milestone,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Milestone {
    Start,
    End,
    Succeed,
    Fail,
}

impl fmt::Display for Milestone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Start => "start",
            Self::End => "end",
            Self::Succeed => "succeed",
            Self::Fail => "fail",
        })
    }
}

/// What `srun` starts inside a job unless it is told otherwise. The job's own resources are one node's share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tasks {
    pub count: u32,
    pub nodes: u32,
    pub cpus_each: u32,
}

impl Tasks {
    pub fn one(cpus_each: u32) -> Self {
        Self { count: 1, nodes: 1, cpus_each }
    }
}

/// The rack is one partition, whatever name a job gives.
pub const DEFAULT_PARTITION: &str = "rack";
/// The name that Slurm's commands and variables give the rack.
pub const CLUSTER_NAME: &str = "splitkernel";

/// Words that are kept and shown. Only an account that the operator has set up decides anything.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Labels {
    pub partition: Option<String>,
    pub account: Option<String>,
    pub comment: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub program: Program,
    /// A copy made at submission, which the job finds at [`SCRIPT_PATH`](crate::compute::SCRIPT_PATH).
    pub script: Option<Bytes>,
    /// Patterns for the files that take the standard streams. The compute node expands them.
    #[serde(with = "crate::path_bytes::optional")]
    pub output: Option<PathBuf>,
    #[serde(with = "crate::path_bytes::optional")]
    pub error: Option<PathBuf>,
    #[serde(with = "crate::path_bytes::optional")]
    pub input: Option<PathBuf>,
    pub open_mode: OpenMode,
    /// Run again, a limited number of times, if a node fails.
    pub requeue: bool,
    pub array: Option<Array>,
}

/// What becomes of the contents that a job's output files have already.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum OpenMode {
    /// Only the first attempt empties them, so that the output of all attempts is kept.
    #[default]
    TruncateOnce,
    Append,
    Truncate,
}

impl OpenMode {
    pub fn keeps_contents(self, is_first_attempt: bool) -> bool {
        self == Self::Append || (self == Self::TruncateOnce && !is_first_attempt)
    }
}

/// Many jobs from one submission. They get consecutive ids, and the last is also the array's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Array {
    pub indexes: Vec<u32>,
    pub running_max: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrayTask {
    pub array: JobId,
    pub index: u32,
}

/// Slurm's states, under Slurm's names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
pub enum JobState {
    Pending,
    Running,
    /// It has given up its CPUs and cache, and keeps its memory. The manager's own record says `Running` meanwhile.
    Suspended,
    /// Told to stop, and not yet gone.
    Completing,
    Completed,
    Failed,
    Cancelled,
    Timeout,
    NodeFail,
    OutOfMemory,
}

impl JobState {
    pub fn has_ended(self) -> bool {
        !matches!(self, Self::Pending | Self::Running | Self::Suspended | Self::Completing)
    }
}

impl fmt::Display for JobState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Pending => "PENDING",
            Self::Running => "RUNNING",
            Self::Suspended => "SUSPENDED",
            Self::Completing => "COMPLETING",
            Self::Completed => "COMPLETED",
            Self::Failed => "FAILED",
            Self::Cancelled => "CANCELLED",
            Self::Timeout => "TIMEOUT",
            Self::NodeFail => "NODE_FAIL",
            Self::OutOfMemory => "OUT_OF_MEMORY",
        })
    }
}

/// How a job's first process ended, as `waitpid` tells it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Exit {
    Code(i32),
    Signal(i32),
}

impl Exit {
    pub const KILLED: Exit = Exit::Signal(libc::SIGKILL);
}

/// How one attempt ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    /// One of the states that [`JobState::has_ended`]. Lost memory counts as `NodeFail`, and so requeues.
    pub state: JobState,
    pub exit: Exit,
    /// In plain words, if it was the rack that ended the job.
    pub reason: Option<String>,
    pub report: Option<JobReport>,
}

/// The one line that tells a job's owner why the rack ended it. Reasons are clauses, such as "it was cancelled".
pub fn kill_message(job: JobId, exit: Exit, reason: &str) -> String {
    format!("job {job} {}: {reason}", if exit == Exit::KILLED { "was killed" } else { "failed" })
}

pub fn unseen_directory_warning(directory: &Path) -> String {
    format!(
        "warning: the job cannot see {}, so it starts in its private /tmp, and what it leaves there is lost; \
         use -D with a folder of the rack's",
        directory.display()
    )
}

impl Outcome {
    pub fn killed(state: JobState, reason: impl Into<String>) -> Self {
        Self { state, exit: Exit::KILLED, reason: Some(shortened(reason.into())), report: None }
    }
}

/// What the manager tells of one job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobInfo {
    /// The job's id, and its latest attempt.
    pub attempt: AttemptId,
    pub name: String,
    pub uid: u32,
    pub resources: Resources,
    pub time_limit_seconds: Option<u64>,
    pub tasks: Option<Tasks>,
    pub labels: Labels,
    pub array_task: Option<ArrayTask>,
    /// The job whose tasks it runs on another node, with CPUs and memory that count as that job's.
    pub step_of: Option<JobId>,
    /// Where a batch job's output goes. The program itself is not told.
    pub output: Option<OutputFiles>,
    pub state: JobState,
    /// Why it waits, or why the rack ended it.
    pub reason: Option<String>,
    pub hold: Option<Hold>,
    /// Where it runs or ran, and that node's address.
    pub compute: Option<(NodeId, String)>,
    /// The rest of its nodes, if it has several.
    #[serde(default)]
    pub other_nodes: Vec<NodeName>,
    pub exit: Option<Exit>,
    pub report: Option<JobReport>,
    pub submitted: Timestamp,
    pub started: Option<Timestamp>,
    pub ended: Option<Timestamp>,
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub suspended: TimeSuspended,
    /// Its present [stay](VirtualNode::stay).
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub stay: u16,
    /// The stay that its latest move has begun, or was to begin.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub last_move: u16,
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub queueing: Queueing,
}

impl JobInfo {
    /// How long it has run, without the time for which it was suspended.
    pub fn seconds_run(&self) -> u64 {
        let until = self.ended.unwrap_or_else(Timestamp::now);
        self.started.map_or(0, |started| self.suspended.time_run(started, until).as_secs())
    }
}

/// The time for which an attempt was suspended. It is not charged, and does not count against the time limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TimeSuspended {
    /// The sum for the suspensions that are over.
    pub earlier_ms: u64,
    /// When the present suspension began.
    pub since: Option<Timestamp>,
}

impl TimeSuspended {
    pub fn total_ms(self, now: Timestamp) -> u64 {
        self.earlier_ms.saturating_add(self.since.map_or(0, |since| now.0.saturating_sub(since.0)))
    }

    pub fn time_run(self, started: Timestamp, now: Timestamp) -> Duration {
        Duration::from_millis(now.0.saturating_sub(started.0).saturating_sub(self.total_ms(now)))
    }
}

/// What keeps a pending job from starting even if there is room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hold {
    Dependency,
    ArrayLimit,
    Held(HeldBy),
    BeginTime,
    UserLimit(Limited),
    AccountLimit(Limited),
    /// The room is kept for a job that comes first.
    Priority,
}

/// A [`Batch`]'s patterns, and the directory that they are relative to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OutputFiles {
    #[serde(with = "crate::path_bytes")]
    pub directory: PathBuf,
    #[serde(with = "crate::path_bytes::optional")]
    pub output: Option<PathBuf>,
    #[serde(with = "crate::path_bytes::optional")]
    pub error: Option<PathBuf>,
}

/// What the manager tells a compute node to do. Each incarnation gets each of its orders once, in order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    /// The node must answer every start with an [`Outcome`], also if no `run` command ever attaches. It runs
    /// nothing before the manager has granted its [`Begin`](crate::manager::Request::Begin).
    ///
    /// A job `may_have_run` if it is older than an override that may have lost the end of the manager's log.
    Start { virtual_node: VirtualNode, spec: Arc<JobSpec>, array_task: Option<ArrayTask>, may_have_run: bool },
    /// The job gets `SIGTERM` first, unless it is to die `at_once`. The attempt may have ended already.
    Stop { attempt: AttemptId, state: JobState, reason: String, at_once: bool },
    /// The node answers with [`Suspended`](crate::manager::Request::Suspended), unless the attempt ends first.
    Suspend {
        attempt: AttemptId,
        /// Refuse if it holds a lock on one of the rack's files, for which the job that it makes way for might wait.
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        unless_locking: bool,
    },
    /// It takes the place of a `Suspend` that the node has yet to fetch, so the attempt may be running already.
    Resume { attempt: AttemptId },
    /// Freeze and save the attempt, so that another node can begin this stay of it. The node answers with
    /// [`Saved`](crate::manager::Request::Saved).
    Save { attempt: AttemptId, stay: u16 },
    /// Rebuild a saved attempt, and run none of it unless [`Rehearsed`](crate::manager::Request::Rehearsed) is granted.
    Rehearse {
        virtual_node: VirtualNode,
        spec: Arc<JobSpec>,
        array_task: Option<ArrayTask>,
        progress: Box<Progress>,
    },
    /// Replaces the time limit that the attempt was started with.
    LimitTime { attempt: AttemptId, seconds: Option<u64> },
}

/// The slice of the rack that the manager assembled for one attempt.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VirtualNode {
    pub attempt: AttemptId,
    pub compute: NodeId,
    /// The rest of the job's nodes, on which it holds CPUs for its steps.
    pub other_nodes: Vec<NodeName>,
    pub user: User,
    pub resources: Resources,
    /// Earlier runs have shown how much cache it needs, so its node need not find out.
    pub is_need_known: bool,
    /// A *stay* is an attempt's time on one node. The first is 0, and each move takes a new number, even if it fails.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub stay: u16,
}

impl VirtualNode {
    pub fn memory_id(&self) -> AttemptId {
        self.attempt.at_stay(self.stay)
    }
}

/// What a compute node knows of an attempt, and passes on when that moves.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// Its name may be in those of the job's output files.
    pub first_node: NodeName,
    pub time_run: Duration,
    /// It has had its [`Warning`].
    pub is_warned: bool,
    pub report: JobReport,
    pub orphans: Orphans,
}

/// The files that a job has open or mapped, and that have no name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Orphans {
    pub in_rack: Vec<u64>,
    pub in_tmp: Vec<u64>,
}
