//! The dashboard's copy of the queue and its history, and the part of it that one page asks for.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use sk_protocol::ids::JobId;
use sk_protocol::job::{JobInfo, JobState};

use crate::job::summary;
use crate::job::syntax::JobName;
use crate::users;

/// As many as the manager remembers.
const ENDED_JOBS_KEPT: usize = 20_000;
const JOBS_SHOWN: usize = 200;

#[derive(Default)]
pub struct Jobs(BTreeMap<JobId, Row>);

#[derive(Clone, Serialize)]
struct Row {
    #[serde(flatten)]
    job: JobInfo,
    /// Such as `40_3`.
    label: String,
    user: String,
    explanation: Option<String>,
    /// What a filter's words are looked for in.
    #[serde(skip)]
    text: String,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Filter {
    /// Each must be in the job's id, name, user, state or node.
    words: String,
    /// One of the groups, or empty for all.
    group: String,
}

#[derive(Serialize)]
pub struct Selection {
    jobs: Vec<Row>,
    /// How many jobs have the words, in each group.
    counts: BTreeMap<&'static str, usize>,
}

impl Jobs {
    /// Jobs after this one may have ended since the last update, given those that are `active` now.
    pub fn settled_up_to(&self, active: &[JobInfo]) -> JobId {
        let active: BTreeSet<_> = active.iter().map(|job| job.attempt.job).collect();
        let first_gone = self.0.iter().find(|(id, row)| !row.job.state.has_ended() && !active.contains(id));
        first_gone.map(|(id, _)| JobId(id.0 - 1)).or(self.0.keys().last().copied()).unwrap_or_default()
    }

    /// `jobs` must have all that have not ended.
    pub fn update(&mut self, jobs: impl Iterator<Item = JobInfo>) {
        self.0.retain(|_, row| row.job.state.has_ended());
        let excess = self.0.len().saturating_sub(ENDED_JOBS_KEPT);
        (0..excess).for_each(|_| drop(self.0.pop_first()));
        self.0.extend(jobs.map(|job| (job.attempt.job, Row::of(job))));
    }

    /// Those that run, and the `ended` latest others that ran.
    pub fn recent(&self, ended: usize) -> BTreeSet<JobId> {
        let mut jobs: Vec<_> =
            self.0.values().map(|row| &row.job).filter(|job| job.started.is_some()).collect();
        jobs.sort_by_key(|job| job.ended.map(Reverse));
        jobs.truncate(jobs.partition_point(|job| job.ended.is_none()) + ended);
        jobs.iter().map(|job| job.attempt.job).collect()
    }

    /// Running jobs come first, then the queue in its order, then the latest to end.
    pub fn select(&self, filter: &Filter) -> Selection {
        let words = filter.words.to_lowercase();
        let mut rows: Vec<_> = self.0.values().collect();
        rows.retain(|row| words.split_whitespace().all(|word| row.text.contains(word)));
        let mut counts = BTreeMap::new();
        rows.iter().for_each(|row| *counts.entry(row.group()).or_default() += 1);
        rows.retain(|row| filter.group.is_empty() || filter.group == row.group());
        rows.sort_by_key(|row| (row.job.ended.map(Reverse), row.job.state == JobState::Pending));
        Selection { jobs: rows.into_iter().take(JOBS_SHOWN).cloned().collect(), counts }
    }
}

impl Row {
    fn of(job: JobInfo) -> Self {
        let (label, user) = (JobName::of(&job).to_string(), users::name_of(job.uid));
        let node = job.compute.as_ref().map(|(node, _)| node.name.to_string()).unwrap_or_default();
        let text = format!("{label} {} {user} {} {node}", job.name, job.state).to_lowercase();
        Self { label, user, explanation: summary::explanation(&job), text, job }
    }

    fn group(&self) -> &'static str {
        match self.job.state {
            JobState::Running | JobState::Completing => "running",
            JobState::Pending => "waiting",
            JobState::Suspended => "suspended",
            JobState::Completed => "completed",
            JobState::Cancelled => "cancelled",
            _ => "failed",
        }
    }
}
