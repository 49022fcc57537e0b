//! How an attempt ends.

use std::path::Path;

use serde::{Deserialize, Serialize};

use super::exit::Exit;
use super::report::JobReport;
use super::state::JobState;
use crate::ids::JobId;
use crate::reason::shortened;

const LOST_A_PROCESS: &str =
    "it outgrew its reservation, and lost its largest process; ask for more with --mem";

/// How one attempt ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    /// One of the states that [`JobState::has_ended`]. Lost memory counts as `NodeFail`, and so requeues.
    /// Since version 16, `Pending` gives back a job that has not begun, and the managers queue the same attempt again.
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

    /// Call it whenever the report has changed. As under Slurm, a job that has lost a process for want of memory has failed,
    /// whatever its script made of that. `reason` is the one that was given for the latest kill.
    pub fn account_for_oom_kills(&mut self, reason: Option<String>) {
        let has_ended_by_itself =
            matches!(self.state, JobState::Completed | JobState::Failed) && self.reason.is_none();
        if has_ended_by_itself && self.report.as_ref().is_some_and(|report| report.oom_kills > 0) {
            self.state = JobState::OutOfMemory;
            self.reason = Some(reason.map_or_else(|| LOST_A_PROCESS.into(), shortened));
            // A pipeline can succeed without its first stage, and its output must not be taken for an answer.
            self.exit = if self.exit == Exit::Code(0) { Exit::Code(1) } else { self.exit };
        }
    }
}
