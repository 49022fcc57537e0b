//! How long ended jobs are remembered, and the little that is kept of them after that.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use sk_protocol::ids::JobId;
use sk_protocol::job::{Exit, JobState, Timestamp};

use super::admission::charged_bytes;
use super::queue::{Queue, ROOT, Submission};

const HISTORY_JOBS_MAX: usize = 20_000;
const HISTORY_BYTES_MAX: usize = 32 << 20;
const RUNS_MAX: usize = 200_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct History {
    /// The submissions whose jobs have all ended, oldest first.
    submissions: VecDeque<JobId>,
    jobs: usize,
    bytes: usize,
    pub newest_forgotten: Timestamp,
    /// For those who still wait for a forgotten job. In the order in which they were forgotten.
    runs: VecDeque<Run>,
}

/// Consecutive jobs of one user's that ended alike.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Run {
    first: JobId,
    last: JobId,
    uid: u32,
    end: (JobState, Exit),
}

impl History {
    pub fn add(&mut self, id: JobId, submission: &Submission) {
        self.submissions.push_back(id);
        self.jobs += submission.tasks;
        self.bytes += charged_bytes(&submission.spec);
    }

    fn keep_end(&mut self, job: JobId, uid: u32, end: (JobState, Exit)) {
        match self.runs.back_mut() {
            Some(run) if (run.last.0 + 1, run.uid, run.end) == (job.0, uid, end) => run.last = job,
            _ => self.runs.push_back(Run { first: job, last: job, uid, end }),
        }
        self.runs.drain(..self.runs.len().saturating_sub(RUNS_MAX));
    }
}

impl Queue {
    pub(super) fn forget_old_jobs(&mut self) {
        while (self.history.jobs > HISTORY_JOBS_MAX || self.history.bytes > HISTORY_BYTES_MAX)
            && let Some(id) = self.history.submissions.pop_front()
        {
            let tasks = self.tasks_of(id);
            let submission = self.submissions.remove(&id).expect("forgotten only here");
            for task in tasks {
                if let Some((_, outcome)) = self.jobs.remove(&task).and_then(|job| job.end) {
                    self.history.keep_end(task, submission.spec.user.uid, (outcome.state, outcome.exit));
                }
            }
            self.names.remove(&(submission.spec.user.uid, submission.spec.name.clone(), id));
            self.tokens.remove(&submission.token);
            self.history.jobs -= submission.tasks;
            self.history.bytes -= charged_bytes(&submission.spec);
            self.history.newest_forgotten = self.history.newest_forgotten.max(submission.submitted);
        }
    }

    pub fn end_of_forgotten(&self, job: JobId, uid: u32) -> Option<(JobState, Exit)> {
        let run = self.history.runs.iter().rfind(|run| (run.first..=run.last).contains(&job))?;
        (uid == ROOT || uid == run.uid).then_some(run.end)
    }
}
