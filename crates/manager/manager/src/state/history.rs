//! The ended jobs that are remembered, and the little that is kept of them after the leader has had them forgotten.

use std::collections::VecDeque;

use anyhow::Context;
use sk_protocol::ids::JobId;
use sk_protocol::job::{Exit, JobState, Timestamp};

use super::stored::{self, Run};

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct History {
    /// The submissions whose jobs have all ended, oldest first, with the jobs and bytes of each.
    pub submissions: VecDeque<(JobId, usize, usize)>,
    pub jobs: usize,
    pub bytes: usize,
    pub newest_forgotten: Timestamp,
    /// For those who still wait for a forgotten job. In the order in which they were forgotten.
    pub runs: VecDeque<Run>,
}

impl History {
    pub fn to_stored(&self) -> stored::History {
        stored::History {
            ended: self.submissions.iter().map(|&(id, ..)| id).collect(),
            newest_forgotten: self.newest_forgotten,
            runs: self.runs.iter().copied().collect(),
        }
    }

    /// `size` gives a submission's jobs and bytes.
    pub fn from_stored(
        stored: stored::History,
        size: impl Fn(JobId) -> Option<(usize, usize)>,
    ) -> anyhow::Result<Self> {
        let mut history =
            Self { newest_forgotten: stored.newest_forgotten, runs: stored.runs.into(), ..Self::default() };
        for id in stored.ended {
            let (jobs, bytes) =
                size(id).with_context(|| format!("the history names job {id}, which is not stored"))?;
            history.add(id, jobs, bytes);
        }
        Ok(history)
    }

    pub fn add(&mut self, submission: JobId, jobs: usize, bytes: usize) {
        self.submissions.push_back((submission, jobs, bytes));
        (self.jobs, self.bytes) = (self.jobs + jobs, self.bytes + bytes);
    }

    pub fn pop_oldest(&mut self) -> Option<JobId> {
        let (submission, jobs, bytes) = self.submissions.pop_front()?;
        (self.jobs, self.bytes) = (self.jobs - jobs, self.bytes - bytes);
        Some(submission)
    }

    pub fn keep_end(&mut self, job: JobId, uid: u32, end: (JobState, Exit)) {
        match self.runs.back_mut() {
            Some(run) if (run.last.0 + 1, run.uid, run.end) == (job.0, uid, end) => run.last = job,
            _ => self.runs.push_back(Run { first: job, last: job, uid, end }),
        }
    }

    pub fn forget_oldest_runs(&mut self, count: usize) {
        self.runs.drain(..count.min(self.runs.len()));
    }

    /// A forgotten job's user, and how it ended.
    pub fn end_of(&self, job: JobId) -> Option<(u32, (JobState, Exit))> {
        self.runs.iter().rfind(|run| (run.first..=run.last).contains(&job)).map(|run| (run.uid, run.end))
    }
}
