//! How long ended jobs are remembered, and the little that is kept of them after that.

use std::collections::VecDeque;

use crate::protocol::ids::JobId;
use crate::protocol::ids::Timestamp;
use crate::protocol::job::{Exit, JobState};
use serde::{Deserialize, Serialize};

const HISTORY_JOBS_MAX: usize = 20_000;
const HISTORY_BYTES_MAX: usize = 32 << 20;
const RUNS_MAX: usize = 200_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct History {
    /// The submissions whose jobs have all ended, oldest first, with the jobs and bytes of each.
    pub submissions: VecDeque<(JobId, usize, usize)>,
    jobs: usize,
    bytes: usize,
    pub newest_forgotten: Timestamp,
    /// For those who still wait for a forgotten job. In the order in which they were forgotten.
    pub runs: VecDeque<Run>,
}

/// Consecutive jobs of one user's that ended alike.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    first: JobId,
    last: JobId,
    uid: u32,
    end: (JobState, Exit),
}

impl History {
    pub fn add(&mut self, submission: JobId, jobs: usize, bytes: usize) {
        self.submissions.push_back((submission, jobs, bytes));
        (self.jobs, self.bytes) = (self.jobs + jobs, self.bytes + bytes);
    }

    /// The oldest submission, if there are too many.
    pub fn pop_excess(&mut self) -> Option<JobId> {
        let is_full = self.jobs > HISTORY_JOBS_MAX || self.bytes > HISTORY_BYTES_MAX;
        let (submission, jobs, bytes) = self.submissions.pop_front_if(|_| is_full)?;
        (self.jobs, self.bytes) = (self.jobs - jobs, self.bytes - bytes);
        Some(submission)
    }

    pub fn keep_end(&mut self, job: JobId, uid: u32, end: (JobState, Exit)) {
        match self.runs.back_mut() {
            Some(run) if (run.last.0 + 1, run.uid, run.end) == (job.0, uid, end) => run.last = job,
            _ => self.runs.push_back(Run { first: job, last: job, uid, end }),
        }
        self.runs.drain(..self.runs.len().saturating_sub(RUNS_MAX));
    }
}
