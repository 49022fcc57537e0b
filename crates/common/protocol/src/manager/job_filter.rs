//! Which jobs a listing is about.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::ids::{JobId, NodeName};
use crate::job::{JobInfo, JobState, Labels, Timestamp};
use crate::sharing::Qos;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct JobFilter {
    /// Only this job, or if it is an array's id, the array's tasks.
    pub job: Option<JobId>,
    /// Leave out the jobs that have ended.
    pub active_only: bool,
    /// Only later jobs. Long lists come a page at a time.
    pub after: JobId,
    /// Also list jobs' [sandboxes](crate::steps), which are otherwise given only by their ids.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub with_sandboxes: bool,
    /// A leader that speaks a version before 15 ignores these, so the caller must apply them to the answer too.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub criteria: JobCriteria,
}

/// A job must meet all of these. An empty set allows every job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct JobCriteria {
    pub uids: BTreeSet<u32>,
    /// Here an empty set allows no job, since users can ask for states of Slurm's that no job of ours ever has.
    pub states: Option<BTreeSet<JobState>>,
    pub names: BTreeSet<String>,
    pub partitions: BTreeSet<String>,
    pub accounts: BTreeSet<String>,
    pub qos: BTreeSet<Qos>,
    /// The job must have one of these.
    pub nodes: Option<BTreeSet<NodeName>>,
    /// Leave out the jobs that ended before this.
    pub ended_since: Timestamp,
}

/// What [`JobCriteria`] look at. The leader has these at hand, while a whole [`JobInfo`] takes it microseconds to make.
pub struct JobFacts<'a, Nodes> {
    pub uid: u32,
    pub state: JobState,
    pub name: &'a str,
    pub labels: &'a Labels,
    pub qos: Qos,
    pub nodes: Nodes,
    pub ended: Option<Timestamp>,
}

impl JobCriteria {
    pub fn are_met_by(&self, mut job: JobFacts<impl Iterator<Item = NodeName>>) -> bool {
        let account = job.labels.account.as_ref().filter(|account| !account.is_empty());
        self.states.as_ref().is_none_or(|states| states.contains(&job.state))
            && job.ended.is_none_or(|ended| ended >= self.ended_since)
            && (self.uids.is_empty() || self.uids.contains(&job.uid))
            && (self.qos.is_empty() || self.qos.contains(&job.qos))
            && (self.names.is_empty() || self.names.contains(job.name))
            && (self.partitions.is_empty() || self.partitions.contains(job.labels.partition()))
            && (self.accounts.is_empty() || account.is_some_and(|it| self.accounts.contains(it)))
            && self.nodes.as_ref().is_none_or(|nodes| job.nodes.any(|node| nodes.contains(&node)))
    }
}

impl JobInfo {
    pub fn nodes(&self) -> impl Iterator<Item = NodeName> {
        self.compute.iter().map(|(node, _)| node.name).chain(self.other_nodes.iter().copied())
    }

    pub fn facts(&self) -> JobFacts<'_, impl Iterator<Item = NodeName>> {
        JobFacts {
            uid: self.uid,
            state: self.state,
            name: &self.name,
            labels: &self.labels,
            qos: self.queueing.qos,
            nodes: self.nodes(),
            ended: self.ended,
        }
    }
}
