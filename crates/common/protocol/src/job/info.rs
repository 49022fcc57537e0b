//! What the manager tells users of a job.

use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::exit::Exit;
use super::report::JobReport;
use super::spec::{ArrayTask, Labels, Resources, Tasks};
use super::state::JobState;
use crate::checkpoints::Protection;
use crate::ids::{AttemptId, JobId, NodeId, NodeName};
use crate::sharing::{HeldBy, Limited, Queueing};
use crate::timestamp::Timestamp;

/// The reason of a running job whose nodes have yet to say whether they could suspend it.
pub const BEING_SUSPENDED: &str = "it is being suspended";
/// The reason of a running job that may yet move, or stay where it is.
pub const BEING_MOVED: &str = "it is being moved";
/// The reason of a job that a node is rebuilding from a checkpoint.
pub const BEING_RESUMED: &str = "it is being resumed";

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
    /// See [`VirtualNode::resumes`](crate::job::VirtualNode::resumes).
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub resumes: Option<AttemptId>,
    /// `None` until its node has tried to take a checkpoint.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub protection: Option<Protection>,
    /// Why this attempt, which follows a node's failure, has not gone on from a checkpoint.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub why_begun_again: Option<String>,
    /// Its steps may have run on nodes that are not its own.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub has_outside_steps: bool,
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub queueing: Queueing,
    /// Another attempt has followed this one. This and the rest are given since version 14.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub was_requeued: bool,
    /// Its node has had leave to run it.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub has_begun: bool,
    /// The job that has started this attached one, and waits for it.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub parent: Option<JobId>,
    /// How long the job had run at the checkpoint from which this attempt has gone on. That counts against its time limit.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub resumed_at_ms: u64,
    /// The start and end of its first suspensions.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub suspensions: Vec<(Timestamp, Timestamp)>,
}

impl JobInfo {
    /// How its first process ended. A job that was never given a node has had none.
    pub fn exit_of_process(&self) -> Option<Exit> {
        self.exit.filter(|&exit| self.started.is_some() || exit != Exit::KILLED)
    }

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
