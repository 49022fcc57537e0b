//! The dashboard's copy of the queue and its history, and the part of it that one page asks for.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use sk_protocol::ids::JobId;
use sk_protocol::job::{JobInfo, JobState, TimeSpent, Timestamp};

use super::waste::{self, Holding, UserFigures};
use crate::job::summary;
use crate::job::syntax::JobName;
use crate::users;

/// As many as the manager remembers.
const ENDED_JOBS_KEPT: usize = 20_000;
const JOBS_SHOWN: usize = 200;
/// Reading ended tasks again also reads all later jobs, so not every update does it.
const UPDATES_PER_REREAD: u64 = 3;

#[derive(Default)]
pub struct Jobs {
    rows: BTreeMap<JobId, Row>,
    updates: u64,
    users: Vec<UserFigures>,
}

#[derive(Clone, Serialize)]
struct Row {
    #[serde(flatten)]
    job: JobInfo,
    /// Such as `40_3`.
    label: String,
    user: String,
    explanation: Option<String>,
    holding: Option<Holding>,
    time: Option<TimeSpent>,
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
    ///
    /// While an array goes on, its ended tasks can be requeued, and can end again between two updates.
    pub fn settled_up_to(&self, active: &[JobInfo]) -> JobId {
        let array_of = |job: &JobInfo| job.array_task.map(|task| task.array);
        let known = || self.rows.values().map(|row| &row.job);
        let mut arrays: BTreeSet<_> =
            known().filter(|job| !job.state.has_ended()).filter_map(array_of).collect();
        if !self.updates.is_multiple_of(UPDATES_PER_REREAD) {
            arrays = &arrays - &active.iter().filter_map(array_of).collect();
        }
        let active: BTreeSet<_> = active.iter().map(|job| job.attempt.job).collect();
        let first_changed = known().find(|job| match job.state.has_ended() {
            true => array_of(job).is_some_and(|array| arrays.contains(&array)),
            false => !active.contains(&job.attempt.job),
        });
        first_changed
            .map(|job| JobId(job.attempt.job.0 - 1))
            .or(self.rows.keys().last().copied())
            .unwrap_or_default()
    }

    /// `jobs` must have all that have not ended.
    pub fn update(&mut self, jobs: impl Iterator<Item = JobInfo>, holdings: &BTreeMap<JobId, Holding>) {
        self.updates += 1;
        self.rows.retain(|_, row| row.job.state.has_ended());
        let excess = self.rows.len().saturating_sub(ENDED_JOBS_KEPT);
        (0..excess).for_each(|_| drop(self.rows.pop_first()));
        for job in jobs {
            let holding = holdings.get(&job.attempt.job).copied().filter(|_| !job.state.has_ended());
            self.rows.insert(job.attempt.job, Row::of(job, holding));
        }
        self.users = waste::by_user(self.rows.values().map(|row| (&row.job, row.holding)), Timestamp::now());
    }

    pub fn users(&self) -> &[UserFigures] {
        &self.users
    }

    pub fn holdings(&self) -> impl Iterator<Item = (&JobInfo, Holding)> {
        self.rows.values().filter_map(|row| Some((&row.job, row.holding?)))
    }

    /// Those that run, and the `ended` latest others that ran.
    pub fn recent(&self, ended: usize) -> BTreeSet<JobId> {
        let mut jobs: Vec<_> =
            self.rows.values().map(|row| &row.job).filter(|job| job.started.is_some()).collect();
        jobs.sort_by_key(|job| job.ended.map(Reverse));
        jobs.truncate(jobs.partition_point(|job| job.ended.is_none()) + ended);
        jobs.iter().map(|job| job.attempt.job).collect()
    }

    /// Running jobs come first, then the queue in its order, then the latest to end.
    pub fn select(&self, filter: &Filter) -> Selection {
        let words = filter.words.to_lowercase();
        let mut rows: Vec<_> = self.rows.values().collect();
        rows.retain(|row| words.split_whitespace().all(|word| row.text.contains(word)));
        let mut counts = BTreeMap::new();
        rows.iter().for_each(|row| *counts.entry(row.group()).or_default() += 1);
        rows.retain(|row| filter.group.is_empty() || filter.group == row.group());
        rows.sort_by_key(|row| (row.job.ended.map(Reverse), row.job.state == JobState::Pending));
        Selection { jobs: rows.into_iter().take(JOBS_SHOWN).cloned().collect(), counts }
    }
}

impl Row {
    fn of(mut job: JobInfo, holding: Option<Holding>) -> Self {
        // A command line may hold a secret, and the page shows no steps.
        job.labels.submit_line = None;
        job.report.iter_mut().for_each(|report| report.steps = None);
        let (label, user) = (JobName::of(&job).to_string(), users::name_of(job.uid));
        let node = job.compute.as_ref().map(|(node, _)| node.name.to_string()).unwrap_or_default();
        let text = format!("{label} {} {user} {} {node}", job.name, job.state).to_lowercase();
        let time = holding.map(|it| it.time).or(job.report.as_ref().map(|report| report.time_spent()));
        Self { label, user, explanation: summary::explanation(&job), holding, time, text, job }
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
