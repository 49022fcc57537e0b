//! What one node records of the steps that `srun` has run there, for `sacct` and `sstat`.

use serde::{Deserialize, Serialize};

use super::exit::Exit;
use super::spec::Tasks;
use crate::timestamp::Timestamp;

/// The steps of one job on one of its nodes. They are part of its report there, and so outlast the job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StepRecords {
    /// In the order of their numbers.
    pub list: Vec<StepRecord>,
    /// How many steps have begun on this node and have no record, since their numbers were too high.
    pub left_out: u32,
    /// The peak memory of the processes that were in no step.
    pub script_peak_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StepRecord {
    pub start: StepStart,
    pub started: Timestamp,
    pub ended: Option<Timestamp>,
    /// A step whose `srun` was killed has none.
    pub exit: Option<Exit>,
    /// It has reached its own time limit.
    pub is_overdue: bool,
    pub usage: TaskUsage,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StepStart {
    pub number: u32,
    /// At most [`StepStart::NAME_BYTES_MAX`] long.
    pub name: String,
    /// On all its nodes.
    pub tasks: Tasks,
    pub tasks_here: u32,
    /// The `srun` that the user has started is on this node, so this record says how the whole step ended.
    pub is_origin: bool,
}

impl StepStart {
    pub const NAME_BYTES_MAX: usize = 48;
}

/// What some tasks have used. A task is a process that `srun` has started, with its descendants.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TaskUsage {
    pub user_ms: u64,
    pub system_ms: u64,
    /// The peak memory of the largest.
    pub largest_bytes: u64,
    /// The sum of their peaks.
    pub total_bytes: u64,
}

impl TaskUsage {
    /// For different tasks.
    pub fn plus(self, other: Self) -> Self {
        Self {
            largest_bytes: self.largest_bytes.max(other.largest_bytes),
            ..self.with(other, u64::saturating_add)
        }
    }

    /// For two measurements of the same tasks, each of which may have missed something.
    pub fn or_more(self, other: Self) -> Self {
        self.with(other, u64::max)
    }

    fn with(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            user_ms: combine(self.user_ms, other.user_ms),
            system_ms: combine(self.system_ms, other.system_ms),
            largest_bytes: combine(self.largest_bytes, other.largest_bytes),
            total_bytes: combine(self.total_bytes, other.total_bytes),
        }
    }
}

/// What `srun` tells its node. It does so by asking for an extended attribute of [`StepNote::FILE`], whose name is
/// [`StepNote::PREFIX`] followed by the note as JSON, in 255 bytes at most.
///
/// That call needs no descriptor, no mount of its own and no disk space. So unlike a connection or a write, it neither
/// voids a checkpoint nor fails at a quota. journal/step-records.md has the other ways.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StepNote {
    Start(StepStart),
    End { number: u32, exit: Exit, is_overdue: bool, usage: TaskUsage },
}

impl StepNote {
    /// The compute monitor serves this file to each job.
    pub const FILE: &str = "/proc/meminfo";
    pub const PREFIX: &str = "user.step.";
}
