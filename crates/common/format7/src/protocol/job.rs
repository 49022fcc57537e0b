//! Jobs: what is asked for, and how it went.

use std::ffi::OsString;
use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::ids::{ByteSize, JobId, NodeName};

const REASON_BYTES_MAX: usize = 1024;
const TOLERABLE_DELAY: f64 = 0.08;
pub const OVER_ITS_TIME: &str = "it reached its time limit; ask for more with --time";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    pub uid: u32,
    pub gid: u32,
    pub groups: Vec<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Resources {
    pub cpus: u32,
    pub memory: ByteSize,
    pub cache: Option<ByteSize>,
    pub node: Option<NodeName>,
    pub excluded: Vec<NodeName>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Program<Word = OsString> {
    pub arguments: Vec<Word>,
    pub environment: Vec<(Word, Word)>,
    pub directory: Vec<u8>,
    pub directory_is_required: bool,
    pub files_alias: Option<Vec<u8>>,
    pub umask: u32,
    pub ignored_signals: u64,
    pub limits: Vec<(Limit, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Limit {
    CoreSize,
    CpuTime,
    FileSize,
    OpenFiles,
    StackSize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobSpec<Word = OsString> {
    pub name: String,
    pub user: User,
    pub resources: Resources,
    pub time_limit_seconds: Option<u64>,
    pub warning: Option<Warning>,
    pub dependency: Dependency,
    pub tasks: Option<Tasks>,
    pub labels: Labels,
    pub parent: Option<JobId>,
    pub is_step: bool,
    pub batch: Option<Batch<Word>>,
}

impl JobSpec {
    pub fn nodes(&self) -> u32 {
        self.tasks.map_or(1, |tasks| tasks.nodes.max(1))
    }

    /// For all its nodes.
    pub fn reservation(&self) -> ByteSize {
        ByteSize(self.resources.memory.0.saturating_mul(self.nodes().into()))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Warning {
    pub signal: i32,
    pub recipients: Recipients,
    pub seconds_before: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recipients {
    FirstProcess,
    Steps,
    All,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Dependency {
    pub conditions: Vec<Condition>,
    pub any: bool,
    pub singleton: bool,
    pub corresponding: Option<JobId>,
    pub refuse_if_hopeless: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Condition {
    pub job: JobId,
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tasks {
    pub count: u32,
    pub nodes: u32,
    pub cpus_each: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Labels {
    pub partition: Option<String>,
    pub account: Option<String>,
    pub comment: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Batch<Word = OsString> {
    pub program: Program<Word>,
    pub script: Option<Bytes>,
    pub output: Option<Vec<u8>>,
    pub error: Option<Vec<u8>>,
    pub input: Option<Vec<u8>>,
    pub open_mode: OpenMode,
    pub requeue: bool,
    pub array: Option<Array>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum OpenMode {
    #[default]
    TruncateOnce,
    Append,
    Truncate,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Array {
    pub indexes: Vec<u32>,
    pub running_max: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
pub enum JobState {
    Pending,
    Running,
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
        !matches!(self, Self::Pending | Self::Running | Self::Completing)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Exit {
    Code(i32),
    Signal(i32),
}

impl Exit {
    pub const KILLED: Exit = Exit::Signal(9);
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    pub state: JobState,
    pub exit: Exit,
    pub reason: Option<String>,
    pub report: Option<JobReport>,
}

impl Outcome {
    pub fn killed(state: JobState, reason: impl Into<String>) -> Self {
        Self { state, exit: Exit::KILLED, reason: Some(shortened(reason.into())), report: None }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct JobReport {
    pub wall_seconds: f64,
    pub peak_memory_bytes: u64,
    pub mean_memory_bytes: u64,
    pub peak_cache_bytes: u64,
    pub peak_unpaged_bytes: u64,
    pub faults: u64,
    pub misses: u64,
    pub fetched_bytes: u64,
    pub written_back_bytes: u64,
    pub fault_p50_us: u64,
    pub fault_p99_us: u64,
    pub fault_max_us: u64,
    pub stall_seconds: f64,
    pub delay_seconds: f64,
    pub miss_curve: Vec<MissPoint>,
    pub file_wait_seconds: f64,
}

impl JobReport {
    /// Whether paging cost this run under a fifth.
    pub fn had_enough_cache(&self) -> bool {
        self.delay_seconds <= self.tolerable_seconds()
    }

    /// The smallest cache that this run shows to cost under a fifth. It says nothing about less than it had.
    pub fn needed_cache_bytes(&self) -> u64 {
        let enough = self.miss_curve.iter().find(|point| point.delay_seconds <= self.tolerable_seconds());
        // Eviction begins a little before a cache is full.
        enough.map_or(self.peak_cache_bytes.saturating_add(self.peak_cache_bytes / 16), |point| {
            point.cache_bytes
        })
    }

    fn tolerable_seconds(&self) -> f64 {
        // Stalls and background work overlap, so in a job that does little else they add up to more than its time.
        TOLERABLE_DELAY * (self.wall_seconds - self.delay_seconds).max(0.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MissPoint {
    pub cache_bytes: u64,
    pub delay_seconds: f64,
}

/// A reason may quote a user's path of any length. Its cause comes last, so the middle goes.
pub fn shortened(reason: String) -> String {
    if reason.len() <= REASON_BYTES_MAX {
        return reason;
    }
    let kept = (REASON_BYTES_MAX - "...".len()) / 2;
    let (head, tail) = (reason.floor_char_boundary(kept), reason.ceil_char_boundary(reason.len() - kept));
    format!("{}...{}", &reason[..head], &reason[tail..])
}
