//! Where batch jobs' logs are kept on storage nodes, and for how long: while the manager remembers the job.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use sk_protocol::ids::{AttemptId, JobId};
use sk_protocol::manager::JobFilter;

use crate::monitor::Monitor;

const JOBS_PER_FOLDER: u64 = 1000;
const JOBS_BETWEEN_PRUNINGS: u64 = 10 * JOBS_PER_FOLDER;

fn folder_of(job: JobId) -> u64 {
    job.0 / JOBS_PER_FOLDER
}

/// Below the storage nodes' folder of logs.
pub fn name_of(attempt: AttemptId) -> PathBuf {
    format!("{}/{}.{}", folder_of(attempt.job), attempt.job, attempt.attempt).into()
}

/// Whichever node ran a job with a round number does the work, so nodes need not agree on one.
pub async fn prune_now_and_then(monitor: &Monitor, ended: JobId) {
    if !ended.0.is_multiple_of(JOBS_BETWEEN_PRUNINGS) {
        return;
    }
    let Ok(jobs) = monitor.membership.manager().jobs(JobFilter::default()).await else { return };
    let remembered: BTreeSet<_> = jobs.iter().map(|job| folder_of(job.attempt.job)).collect();
    let logs = monitor.mounts.logs();
    let prune = move || {
        if let Err(error) = prune(&logs, &remembered, folder_of(ended)) {
            tracing::warn!(%error, "old logs could not be removed");
        }
    };
    // Only threads that descend from the sandbox's see the mount.
    _ = monitor.sandbox.inside(|| sk_sys::descriptors::spawn_apart("prune-logs", prune)).await;
}

/// Folders from `newest` on may have jobs that were submitted after the manager was asked.
fn prune(logs: &Path, remembered: &BTreeSet<u64>, newest: u64) -> io::Result<()> {
    for entry in std::fs::read_dir(logs)? {
        let entry = entry?;
        let number = entry.file_name().to_str().and_then(|name| name.parse::<u64>().ok());
        if number.is_some_and(|number| number < newest && !remembered.contains(&number)) {
            std::fs::remove_dir_all(entry.path())?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_logs_of_forgotten_jobs_are_removed() {
        let logs = tempfile::tempdir().unwrap();
        let paths = [5, 1500, 2500, 3000]
            .map(|id| logs.path().join(name_of(AttemptId { job: JobId(id), attempt: 0 })));
        paths.iter().for_each(|path| std::fs::create_dir_all(path).unwrap());
        prune(logs.path(), &[folder_of(JobId(1500))].into(), 3).unwrap();
        assert_eq!(paths.map(|path| path.exists()), [false, true, false, true]);
    }
}
