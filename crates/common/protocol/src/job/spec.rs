//! What a submission asks for.

use std::ffi::{OsStr, OsString};
use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::mail::Mail;
use crate::checkpoints::Schedule;
use crate::ids::{AttemptId, JobId, NodeName};
use crate::sharing::Queueing;
use crate::size::ByteSize;
use crate::version::Version;

/// A timer panics if its deadline is just short of the end of time.
const TIME_LIMIT_MAX: Duration = Duration::from_secs(100 * 365 * 86_400);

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
    /// The reservation grows by itself up to this, as the job needs it and the rack has room.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub memory_max: Option<ByteSize>,
    /// Pins the most that the compute node holds. Without it the node decides.
    pub cache: Option<ByteSize>,
    /// The node that must run its program.
    pub node: Option<NodeName>,
    pub excluded: Vec<NodeName>,
    /// What `-w` has named, if that is several nodes. The job gets as many of these as it can use, and others only once it
    /// has them all.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub listed: Vec<NodeName>,
    /// It takes all the CPUs of its nodes, which have `cpus` at least.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub is_exclusive: bool,
    /// What an exclusive job has been given on its second and later nodes. Other jobs have `cpus` on each.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub other_cpus: Vec<u32>,
}

impl Resources {
    /// From this version on, a job's memory can be changed, and running out of it need not end the job.
    pub const GROWTH_SINCE: Version = Version(16);

    /// Whether the job's program may run on this node.
    pub fn may_begin_on(&self, name: NodeName) -> bool {
        let is_listed = || self.listed.is_empty() || self.listed.contains(&name);
        self.node.map_or_else(is_listed, |wanted| wanted == name) && !self.excluded.contains(&name)
    }

    /// For each of the job's nodes in turn.
    pub fn cpus_by_node(&self, nodes: u32) -> impl Iterator<Item = u32> {
        let known = [self.cpus].into_iter().chain(self.other_cpus.iter().copied());
        known.chain(std::iter::repeat(self.cpus)).take(nodes as usize)
    }

    pub fn total_cpus(&self, nodes: u32) -> u64 {
        match self.other_cpus[..] {
            [] => u64::from(self.cpus) * u64::from(nodes),
            _ => self.other_cpus.iter().chain([&self.cpus]).copied().map(u64::from).sum(),
        }
    }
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
    /// A folder among the rack's files that takes the place of the node's system image.
    #[serde(with = "crate::path_bytes::optional", default, skip_serializing_if = "crate::codec::is_default")]
    pub image: Option<PathBuf>,
    /// The variables that the job does not get, since Slurm would not set them for its options.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub omitted: Vec<OptionalVariable>,
}

/// The variables that Slurm sets only for some options. Scripts take a missing one to mean that the option was not given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OptionalVariable {
    CpusPerTask,
    Ntasks,
    MemPerNode,
}

impl OptionalVariable {
    /// An older manager could not read a job that omits any.
    pub const SINCE: Version = Version(15);

    pub fn names(self) -> &'static [&'static str] {
        match self {
            Self::CpusPerTask => &["SLURM_CPUS_PER_TASK"],
            Self::Ntasks => &["SLURM_NTASKS", "SLURM_NPROCS"],
            Self::MemPerNode => &["SLURM_MEM_PER_NODE"],
        }
    }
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
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub sizing: Sizing,
    /// It is this attempt's [sandbox](crate::steps) on one of its other nodes. It then counts as a step too.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub sandbox_of: Option<AttemptId>,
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
            sizing: Sizing::default(),
            sandbox_of: None,
        }
    }

    pub fn time_limit(&self) -> Option<Duration> {
        time_limit(self.time_limit_seconds)
    }

    pub fn checkpoint_schedule(&self) -> Schedule {
        let batch = self.batch.as_ref().filter(|batch| batch.requeue && self.nodes() == 1);
        batch.map_or(Schedule::Never, |batch| batch.checkpoints)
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
    /// The arrays after the first.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub also_corresponding: Vec<JobId>,
    /// With `any`: `singleton` and the corresponding tasks are alternatives too, and not further demands.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub any_of_every_kind: bool,
}

impl Dependency {
    pub fn corresponding_arrays(&self) -> impl Iterator<Item = JobId> {
        self.corresponding.iter().chain(&self.also_corresponding).copied()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Condition {
    pub job: JobId,
    /// Otherwise an array's id stands for all its tasks.
    pub task_only: bool,
    pub must: Milestone,
    /// It holds only so long after the job's start, or after its end if it never started.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub delay_minutes: u32,
}

impl Condition {
    pub fn new(job: JobId, must: Milestone) -> Self {
        Self { job, task_only: false, must, delay_minutes: 0 }
    }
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

    pub fn most_on_a_node(self) -> u32 {
        self.count.div_ceil(self.nodes.max(1))
    }
}

/// How a job grows beyond the least that it asks for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sizing {
    /// The larger numbers of nodes that it would rather have, in rising order.
    pub more_nodes: Vec<u32>,
    /// Without this, it has the same number of tasks on any number of nodes.
    pub tasks_per_node: Option<u32>,
    pub memory: MemoryRule,
}

/// What a job's memory on each of its nodes follows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum MemoryRule {
    /// It is the spec's, whatever the layout.
    #[default]
    Fixed,
    PerCpu(ByteSize),
    PerTask(ByteSize),
}

impl MemoryRule {
    /// For a node with so many CPUs and tasks. `None` if the size is fixed.
    pub fn size(self, cpus: u32, tasks: u32) -> Option<ByteSize> {
        match self {
            Self::Fixed => None,
            Self::PerCpu(each) => Some(ByteSize(each.0.saturating_mul(cpus.into()))),
            Self::PerTask(each) => Some(ByteSize(each.0.saturating_mul(tasks.into()))),
        }
    }
}

/// The partition of a job that names none, unless the operator has chosen another.
pub const DEFAULT_PARTITION: &str = "rack";
/// The name that Slurm's commands and variables give the rack.
pub const CLUSTER_NAME: &str = "splitkernel";

/// Words that are kept and shown. Only an account or a partition that the operator has set up decides anything.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Labels {
    pub partition: Option<String>,
    pub account: Option<String>,
    pub comment: Option<String>,
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub mail: Option<Box<Mail>>,
    /// The command that has submitted the job, cut to [`Labels::SUBMIT_LINE_BYTES_MAX`].
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub submit_line: Option<String>,
}

impl Labels {
    pub const SUBMIT_LINE_SINCE: Version = Version(16);
    pub const SUBMIT_LINE_BYTES_MAX: usize = 512;
}

impl Labels {
    pub fn partition(&self) -> &str {
        self.partition.as_deref().unwrap_or(DEFAULT_PARTITION)
    }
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
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub checkpoints: Schedule,
    /// It gets a network of its own, with only loopback.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub private_network: bool,
    /// Not even `scontrol requeue` may run it again.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub forbids_requeue: bool,
}

/// What becomes of the contents that a job's output files have already.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum OpenMode {
    /// The first attempt empties them. A later one removes the earlier attempts' output from a file that only this job has
    /// written. To any other file it appends, after a line that says so.
    #[default]
    #[serde(rename = "TruncateOnce")]
    TruncateOwn,
    Append,
    Truncate,
}

impl OpenMode {
    /// Whether an attempt opens the files without emptying them.
    pub fn keeps_contents(self, is_first_attempt: bool) -> bool {
        self == Self::Append || (self == Self::TruncateOwn && !is_first_attempt)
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
