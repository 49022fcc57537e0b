//! Which jobs a command is about.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use sk_membership::ManagerError;
use sk_protocol::ids::JobId;
use sk_protocol::job::{JobInfo, JobState, Timestamp};
use sk_protocol::manager::{JobCriteria, JobFilter};
use sk_protocol::sharing::Qos;

use super::fields::STATE_CODES;
use crate::job::Queue;
use crate::job::syntax::{self, JobName, NodeList};
use crate::users;

/// An empty list allows everything.
#[derive(Clone, Default)]
pub struct Selection {
    /// Such as `40`, `40_3` or `40_[1-5]`.
    pub jobs: Vec<String>,
    pub users: Vec<String>,
    pub names: Vec<String>,
    pub states: Vec<String>,
    pub partitions: Vec<String>,
    pub accounts: Vec<String>,
    pub qos: Vec<Qos>,
    pub nodes: Option<NodeList>,
    pub active_only: bool,
    /// See [`JobFilter::with_sandboxes`].
    pub with_sandboxes: bool,
}

pub struct Found {
    pub jobs: Vec<JobInfo>,
    /// The ids that the rack does not know, or that are another user's.
    pub unknown: Vec<String>,
}

impl Selection {
    pub fn and_me(mut self, me: bool) -> Self {
        if me {
            self.users = vec![rustix::process::getuid().as_raw().to_string()];
        }
        self
    }

    /// Among the jobs that the managers remember.
    pub async fn find(&self, queue: &Queue) -> Result<Found> {
        self.find_ended_after(queue, Timestamp(0)).await
    }

    /// Slurm's controller forgets a job soon after its end, and some clients learn of that end in no other way.
    pub async fn find_recent(&self, queue: &Queue) -> Result<Found> {
        let age = queue.config.min_job_age_seconds.saturating_mul(1000);
        self.find_ended_after(queue, Timestamp(Timestamp::now().0.saturating_sub(age))).await
    }

    async fn find_ended_after(&self, queue: &Queue, moment: Timestamp) -> Result<Found> {
        let is_wanted = self.filter()?;
        let ask = async |job, active_only, criteria| {
            let with_sandboxes = self.with_sandboxes;
            let filter = JobFilter { job, active_only, after: JobId(0), with_sandboxes, criteria };
            let mut jobs = match queue.while_rack_is_up(queue.manager.jobs(filter)).await? {
                Err(ManagerError::Refused(_))
                    if let Some(job) = job
                        && moment > Timestamp(0) =>
                {
                    queue.recall_ended_after(job, moment).await
                }
                Err(ManagerError::Refused(_)) if job.is_some() => Vec::new(),
                jobs => jobs?,
            };
            jobs.retain(|job| job.ended.is_none_or(|ended| ended >= moment));
            anyhow::Ok(jobs)
        };
        let (mut jobs, mut unknown) = (Vec::new(), Vec::new());
        if self.jobs.is_empty() {
            jobs =
                ask(None, self.active_only, JobCriteria { ended_since: moment, ..self.criteria()? }).await?;
        }
        for text in &self.jobs {
            let ((id, indexes), known) = (parse_jobs(text)?, jobs.len());
            // With no criteria, since a job that fails them is not an unknown one.
            let found = ask(Some(id), false, JobCriteria::default()).await?;
            jobs.extend(found.into_iter().filter(|job| has_index(job, indexes.as_deref())));
            unknown.extend((jobs.len() == known).then(|| text.clone()));
        }
        jobs.retain(is_wanted);
        jobs.sort_by_key(|job| job.attempt.job);
        jobs.dedup_by_key(|job| job.attempt.job);
        Ok(Found { jobs, unknown })
    }

    /// The jobs and arrays that it names.
    pub fn ids(&self) -> Result<Vec<JobId>> {
        self.jobs.iter().map(|text| Ok(parse_jobs(text)?.0)).collect()
    }

    /// A step on another node is listed as a job, but its state, QOS and partition are not those of the job that it is part of.
    fn asks_about_whole_jobs(&self) -> bool {
        let names_states = self.states.iter().any(|name| !name.eq_ignore_ascii_case("all"));
        names_states || !self.qos.is_empty() || !self.partitions.is_empty()
    }

    fn criteria(&self) -> Result<JobCriteria> {
        let states = states_among(&self.states)?.into_iter().collect();
        Ok(JobCriteria {
            uids: self.users.iter().map(|user| users::uid_of(user)).collect::<Result<_>>()?,
            states: (!self.states.is_empty()).then_some(states),
            names: self.names.iter().cloned().collect(),
            partitions: self.partitions.iter().cloned().collect(),
            accounts: self.accounts.iter().cloned().collect(),
            qos: self.qos.iter().copied().collect(),
            nodes: self.nodes.as_ref().map(|nodes| nodes.0.iter().copied().collect()),
            ended_since: Timestamp(0),
        })
    }

    /// Says of any job whether it is selected.
    pub fn filter(&self) -> Result<impl Fn(&JobInfo) -> bool> {
        let criteria = self.criteria()?;
        let mut named = BTreeMap::<JobId, Vec<Option<Vec<u32>>>>::new();
        for text in &self.jobs {
            let (id, indexes) = parse_jobs(text)?;
            named.entry(id).or_default().push(indexes);
        }
        Ok(move |job: &JobInfo| {
            let ids = [job.attempt.job, JobName::of(job).id];
            let mut namings = ids.iter().filter_map(|id| named.get(id)).flatten();
            (named.is_empty() || namings.any(|indexes| has_index(job, indexes.as_deref())))
                && criteria.are_met_by(job.facts())
                && !(self.active_only && job.state.has_ended())
                && (job.step_of.is_none() || !named.is_empty() || !self.asks_about_whole_jobs())
        })
    }
}

/// Commas part ids, but not inside brackets.
pub fn split_ids(words: &[String]) -> Vec<String> {
    let split = |word: &String| {
        let mut is_inside = false;
        let is_separator = move |letter| {
            is_inside = letter == '[' || (is_inside && letter != ']');
            letter == ',' && !is_inside
        };
        word.split(is_separator).map(String::from).collect::<Vec<_>>()
    };
    words.iter().flat_map(split).collect()
}

/// `None` allows every job.
fn has_index(job: &JobInfo, indexes: Option<&[u32]>) -> bool {
    indexes.is_none_or(|indexes| job.array_task.is_some_and(|task| indexes.contains(&task.index)))
}

pub fn states_among(names: &[String]) -> Result<Vec<JobState>> {
    Ok(names.iter().map(|name| states_called(name)).collect::<Result<Vec<_>>>()?.concat())
}

/// A job or array, and which of its tasks.
fn parse_jobs(text: &str) -> Result<(JobId, Option<Vec<u32>>)> {
    let (name, ranges) = text.split_once("_[").map_or((text, None), |(name, ranges)| (name, Some(ranges)));
    let JobName { id, array_index } = name.parse().with_context(|| format!("`{text}` is no job"))?;
    let indexes = ranges.map(|ranges| syntax::array(ranges.trim_end_matches(']'))).transpose()?;
    Ok((id, indexes.map(|array| array.indexes).or(array_index.map(|index| vec![index]))))
}

fn states_called(name: &str) -> Result<Vec<JobState>> {
    const NEVER_REACHED: &str = "CF CONFIGURING PR PREEMPTED RQ REQUEUED RS RESIZING BF BOOT_FAIL DL DEADLINE RD RESV_DEL_HOLD \
         RF REQUEUE_FED RH REQUEUE_HOLD RV REVOKED SI SIGNALING SE SPECIAL_EXIT SO STAGE_OUT ST STOPPED";
    let name = name.to_uppercase();
    let is_meant =
        |(state, code): &(JobState, &str)| name == "ALL" || name == *code || name == state.to_string();
    let states: Vec<_> = STATE_CODES.into_iter().filter(is_meant).map(|(state, _)| state).collect();
    anyhow::ensure!(
        !states.is_empty() || NEVER_REACHED.split(' ').any(|it| it == name),
        "{name} is no job's state"
    );
    Ok(states)
}
