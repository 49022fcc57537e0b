//! Finds the jobs that a command names. It fetches an array once, however many of its tasks are named.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use anyhow::{Result, bail, ensure};
use sk_membership::ManagerError;
use sk_protocol::archive::RecordFilter;
use sk_protocol::ids::JobId;
use sk_protocol::job::JobInfo;
use sk_protocol::manager::JobFilter;

use super::syntax::JobName;
use super::{NoRecord, Queue};

/// Its answers are as of the first question about each id.
pub struct Lookup<'a> {
    queue: &'a Queue,
    remembered: HashMap<JobId, bool>,
    /// A refusal is kept too.
    listed: HashMap<JobId, Result<Tasks, String>>,
    archived: HashMap<JobId, Records>,
}

/// A job, or the tasks of an array.
struct Tasks {
    jobs: Vec<JobInfo>,
    places_by_index: HashMap<u32, usize>,
}

impl Tasks {
    fn new(jobs: Vec<JobInfo>) -> Self {
        let places = jobs.iter().enumerate().filter_map(|(place, job)| Some((job.array_task?.index, place)));
        Self { places_by_index: places.collect(), jobs }
    }

    fn named(&self, name: JobName) -> &[JobInfo] {
        let Some(index) = name.array_index else { return &self.jobs };
        self.places_by_index.get(&index).map_or(&[], |&place| &self.jobs[place..=place])
    }
}

impl<'a> Lookup<'a> {
    pub fn new(queue: &'a Queue) -> Self {
        Self { queue, remembered: HashMap::new(), listed: HashMap::new(), archived: HashMap::new() }
    }

    /// Whether the managers still have the job. This does not fetch an array's tasks.
    pub async fn is_remembered(&mut self, id: JobId) -> Result<bool> {
        if let Entry::Vacant(place) = self.remembered.entry(id) {
            place.insert(self.queue.while_rack_is_up(self.queue.manager.job(id)).await?.is_ok());
        }
        Ok(self.remembered[&id])
    }

    /// At least one job. An array's id stands for all its tasks.
    pub async fn find(&mut self, name: JobName) -> Result<Vec<JobInfo>> {
        let listed = match self.listed.entry(name.id) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => {
                let filter = JobFilter { job: Some(name.id), ..JobFilter::default() };
                place.insert(match self.queue.while_rack_is_up(self.queue.manager.jobs(filter)).await? {
                    Err(ManagerError::Refused(reason)) => Err(reason),
                    jobs => Ok(Tasks::new(jobs?)),
                })
            }
        };
        let jobs = listed.as_ref().map_err(|reason| ManagerError::Refused(reason.clone()))?.named(name);
        ensure!(
            !jobs.is_empty(),
            "you have no job {name}; `splitkernel jobs` lists those that the rack remembers"
        );
        Ok(jobs.to_vec())
    }

    /// Like [`Self::find`], but it also gives jobs that ended long ago.
    pub async fn find_or_recall(&mut self, name: JobName) -> Result<Vec<JobInfo>> {
        // The managers forget a job only after it is archived, so they must be asked first.
        match self.find(name).await {
            Err(error) if matches!(error.downcast_ref(), Some(ManagerError::Refused(_))) => {}
            found => return found,
        }
        match self.archived.entry(name.id) {
            Entry::Occupied(known) => known.get().named(name),
            Entry::Vacant(place) => place.insert(Records::fetch(self.queue, name.id).await?).named(name),
        }
    }
}

/// What the archive has of a job or an array.
struct Records {
    /// The last attempt of each.
    latest: Tasks,
    array_tasks: usize,
    may_be_incomplete: bool,
}

impl Records {
    async fn fetch(queue: &Queue, id: JobId) -> Result<Self> {
        let found =
            queue.archive()?.find(&RecordFilter { jobs: vec![id], ..RecordFilter::default() }).await?;
        if let Some(why) = found.unreadable.first() {
            bail!("job {id}: {why}");
        }
        let attempts = found.attempts.chunk_by(|a, b| a.job.attempt.job == b.job.attempt.job);
        Ok(Self {
            latest: Tasks::new(attempts.filter_map(<[_]>::last).map(|it| it.job.clone()).collect()),
            array_tasks: found.attempts.first().map_or(0, |it| it.array_tasks as usize),
            may_be_incomplete: found.missing_until.is_some(),
        })
    }

    fn named(&self, name: JobName) -> Result<Vec<JobInfo>> {
        let jobs = self.latest.named(name);
        let Some(first) = jobs.first() else {
            let or_expired =
                if self.may_be_incomplete { ", or its record has expired or was lost" } else { "" };
            bail!(NoRecord(format!(
                "you have no job {name}{or_expired}; `splitkernel jobs` lists your latest"
            )))
        };
        let is_whole_array =
            name.array_index.is_none() && first.array_task.is_some_and(|it| it.array == name.id);
        ensure!(
            !is_whole_array || jobs.len() >= self.array_tasks,
            "only {} of the {} tasks of array {name} still have a record; `sacct -j {name}` lists those",
            jobs.len(),
            self.array_tasks
        );
        Ok(jobs.to_vec())
    }
}
