//! Jobs that the managers have forgotten, and that the archive on the storage nodes still has.

use std::time::Duration;

use anyhow::Result;
use sk_archive::ArchiveClient;
use sk_protocol::archive::RecordFilter;
use sk_protocol::ids::JobId;
use sk_protocol::job::{JobInfo, Timestamp};

use super::Queue;
use crate::users::caller;

const RECENT_JOBS_TIMEOUT: Duration = Duration::from_secs(4);

/// The error that neither the managers nor the archive know of a job.
#[derive(Debug)]
pub struct NoRecord(pub(super) String);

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

    /// When very many jobs end, the managers forget some sooner than `squeue` must. An archive that is slow has none.
    pub async fn recall_ended_after(&self, job: JobId, moment: Timestamp) -> Vec<JobInfo> {
        let filter = RecordFilter { jobs: vec![job], since: Some(moment), until: None };
        let found = tokio::time::timeout(RECENT_JOBS_TIMEOUT, async {
            self.archive().ok()?.find(&filter).await.ok()
        });
        let attempts = found.await.ok().flatten().unwrap_or_default().attempts;
        attempts.into_iter().map(|archived| archived.job).filter(|job| !job.was_requeued).collect()
    }
}
