//! The states of a job, and how an attempt ends.

use std::fmt;
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::report::JobReport;
use crate::ids::JobId;
use crate::reason::shortened;

pub const OVER_ITS_TIME: &str = "it reached its time limit; ask for more with --time";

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
