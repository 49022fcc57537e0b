//! Which jobs a command is about.

use anyhow::{Context, Result};
use sk_membership::ManagerError;
use sk_protocol::ids::JobId;
use sk_protocol::job::{JobInfo, JobState};
use sk_protocol::manager::JobFilter;

use super::fields::{STATE_CODES, partition_of};
use crate::job::Queue;
use crate::job::syntax::{self, JobName, NodeList};
use crate::users;

/// An empty list allows everything.
#[derive(Default)]
pub struct Selection {
    /// Such as `40`, `40_3` or `40_[1-5]`.
    pub jobs: Vec<String>,
    pub users: Vec<String>,
    pub names: Vec<String>,
    pub states: Vec<String>,
    pub partitions: Vec<String>,
    pub accounts: Vec<String>,
    pub nodes: Option<NodeList>,
    pub active_only: bool,
}

pub struct Found {
    pub jobs: Vec<JobInfo>,
    /// The ids that the rack does not know, or that are another user's.
    pub unknown: Vec<String>,
}

impl Selection {
    pub fn and_me(mut self, me: bool) -> Self {
        self.users.extend(me.then(|| rustix::process::getuid().as_raw().to_string()));
        self
    }

    pub async fn find(&self, queue: &Queue) -> Result<Found> {
        let uids: Vec<_> = self.users.iter().map(|user| users::uid_of(user)).collect::<Result<_>>()?;
        let states =
            self.states.iter().map(|state| states_called(state)).collect::<Result<Vec<_>>>()?.concat();
        let mut found = self.candidates(queue).await?;
        let is_among = |list: &[String], text: &str| list.is_empty() || list.iter().any(|item| item == text);
        found.jobs.retain(|job| {
            let node = job.compute.as_ref().map(|(node, _)| node.name);
            (uids.is_empty() || uids.contains(&job.uid))
                && (self.states.is_empty() || states.contains(&job.state))
                && !(self.active_only && job.state.has_ended())
                && is_among(&self.names, &job.name)
                && is_among(&self.partitions, partition_of(job))
                && is_among(&self.accounts, job.labels.account.as_deref().unwrap_or_default())
                && self.nodes.as_ref().is_none_or(|nodes| node.is_some_and(|node| nodes.0.contains(&node)))
        });
        Ok(found)
    }

    async fn candidates(&self, queue: &Queue) -> Result<Found> {
        let ask = async |job, active_only| {
            queue.while_rack_is_up(queue.manager.jobs(JobFilter { job, active_only, after: JobId(0) })).await
        };
        let (mut jobs, mut unknown) = (Vec::new(), Vec::new());
        if self.jobs.is_empty() {
            jobs = ask(None, self.active_only).await??;
        }
        for text in &self.jobs {
            let (id, indexes) = parse_jobs(text)?;
            let is_wanted = |job: &JobInfo| {
                indexes
                    .as_ref()
                    .is_none_or(|indexes| job.array_task.is_some_and(|it| indexes.contains(&it.index)))
            };
            let known = jobs.len();
            match ask(Some(id), false).await? {
                Err(ManagerError::Refused(_)) => {}
                tasks => jobs.extend(tasks?.into_iter().filter(is_wanted)),
            }
            unknown.extend((jobs.len() == known).then(|| text.clone()));
        }
        jobs.sort_by_key(|job| job.attempt.job);
        jobs.dedup_by_key(|job| job.attempt.job);
        Ok(Found { jobs, unknown })
    }
}

/// A job or array, and which of its tasks.
fn parse_jobs(text: &str) -> Result<(JobId, Option<Vec<u32>>)> {
    let (name, ranges) = text.split_once("_[").map_or((text, None), |(name, ranges)| (name, Some(ranges)));
    let JobName { id, array_index } = name.parse().with_context(|| format!("`{text}` is no job"))?;
    let indexes = ranges.map(|ranges| syntax::array(ranges.trim_end_matches(']'))).transpose()?;
    Ok((id, indexes.map(|array| array.indexes).or(array_index.map(|index| vec![index]))))
}

fn states_called(name: &str) -> Result<Vec<JobState>> {
    const NEVER_REACHED: &str =
        "CF CONFIGURING S SUSPENDED PR PREEMPTED RQ REQUEUED RS RESIZING BF BOOT_FAIL DL DEADLINE";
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
