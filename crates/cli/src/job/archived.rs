//! Jobs that the managers have forgotten, and that the archive on the storage nodes still has.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use sk_archive::ArchiveClient;
use sk_protocol::archive::RecordFilter;
use sk_protocol::ids::JobId;
use sk_protocol::job::{JobInfo, Timestamp};

use super::Queue;
use super::lookup::{Lookup, Tasks};
use super::syntax::JobName;
use crate::users::caller;

const RECENT_JOBS_TIMEOUT: Duration = Duration::from_secs(4);

/// The error that neither the managers nor the archive know of a job.
#[derive(Debug)]
pub struct NoRecord(String);

impl std::fmt::Display for NoRecord {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

impl Queue {
    pub fn archive(&self) -> Result<ArchiveClient> {
        let archive = ArchiveClient::new(&self.endpoint, &self.config, caller()?.uid);
        // The rack's file may list only retired nodes, as a job's copy does until its node restarts.
        let (follower, manager) = (archive.clone(), self.manager.clone().on_wait(|_| ()));
        tokio::spawn(async move { manager.view().await.map(|view| follower.follow(&view)) });
        Ok(archive)
    }

    /// Like [`Queue::find`], but it also gives jobs that ended long ago.
    pub async fn find_or_recall(&self, name: JobName) -> Result<Vec<JobInfo>> {
        Lookup::new(self).find_or_recall(name).await
    }

    /// When very many jobs end, the managers forget some sooner than `squeue` must. An archive that is slow has none.
    pub async fn recall_ended_after(&self, job: JobId, moment: Timestamp) -> Vec<JobInfo> {
        let filter = RecordFilter { jobs: vec![job], since: Some(moment), until: None };
        let found = tokio::time::timeout(RECENT_JOBS_TIMEOUT, async {
            self.archive().ok()?.find(&filter).await.ok()
        });
        let attempts = found.await.ok().flatten().unwrap_or_default().attempts;
        attempts.into_iter().map(|archived| archived.job).filter(|job| !job.was_requeued).collect()
    }

    pub(super) async fn recall(&self, id: JobId) -> Result<Records> {
        let found = self.archive()?.find(&RecordFilter { jobs: vec![id], ..RecordFilter::default() }).await?;
        if let Some(why) = found.unreadable.first() {
            bail!("job {id}: {why}");
        }
        let attempts = found.attempts.chunk_by(|a, b| a.job.attempt.job == b.job.attempt.job);
        Ok(Records {
            latest: Tasks::new(attempts.filter_map(<[_]>::last).map(|it| it.job.clone()).collect()),
            array_tasks: found.attempts.first().map_or(0, |it| it.array_tasks as usize),
            may_be_incomplete: found.missing_until.is_some(),
        })
    }
}

/// What the archive has of a job or an array.
pub(super) struct Records {
    /// The last attempt of each.
    latest: Tasks,
    array_tasks: usize,
    may_be_incomplete: bool,
}

impl Records {
    pub fn named(&self, name: JobName) -> Result<Vec<JobInfo>> {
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
