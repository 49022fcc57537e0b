//! `splitkernel logs --usage` and `--remove`: whose logs take the rack's room, and giving that back.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use sk_archive::ArchiveClient;
use sk_protocol::archive::{LogFile, log_folder};
use sk_protocol::ids::{AttemptId, JobId};
use sk_protocol::manager::JobFilter;
use sk_protocol::size::ByteSize;

use crate::job::syntax::JobName;
use crate::job::{NoRecord, Queue};
use crate::{output, users};

const FOLDERS_AT_ONCE: usize = 4;
const LARGEST_SHOWN: usize = 3;

async fn logs_in(archive: &ArchiveClient, folders: impl IntoIterator<Item = u64>) -> Result<Vec<LogFile>> {
    let lists = stream::iter(folders).map(|folder| archive.logs_in(folder));
    Ok(lists.buffer_unordered(FOLDERS_AT_ONCE).try_concat().await?)
}

async fn logs_of(archive: &ArchiveClient, user: Option<&str>) -> Result<Vec<LogFile>> {
    let uid = user.map(users::uid_of).transpose()?;
    let mut logs = logs_in(archive, archive.log_folders().await?).await?;
    logs.retain(|log| uid.is_none_or(|uid| log.uid == uid));
    Ok(logs)
}

/// The attempts of a job that have a log, in order, if the `failure` to find the job is that it has no record.
pub async fn unrecorded_attempts(
    queue: &Queue,
    name: JobName,
    failure: &anyhow::Error,
) -> Result<Vec<AttemptId>> {
    if name.array_index.is_some() || !failure.is::<NoRecord>() {
        return Ok(Vec::new());
    }
    let logs = queue.archive()?.logs_in(log_folder(name.id)).await?;
    let attempts: BTreeSet<_> = logs.iter().map(|log| log.attempt).filter(|it| it.job == name.id).collect();
    Ok(attempts.into_iter().collect())
}

fn size_of(logs: &[LogFile]) -> ByteSize {
    ByteSize(logs.iter().map(|log| log.bytes).sum())
}

pub async fn print_usage(queue: &Queue, user: Option<&str>) -> Result<()> {
    let mut by_user = BTreeMap::<u32, Vec<LogFile>>::new();
    let mut logs = logs_of(&queue.archive()?, user).await?;
    logs.sort_by_key(|log| (std::cmp::Reverse(log.bytes), log.attempt));
    logs.into_iter().for_each(|log| by_user.entry(log.uid).or_default().push(log));
    let mut by_size: Vec<_> = by_user.into_iter().collect();
    by_size.sort_by_cached_key(|(_, logs)| std::cmp::Reverse(size_of(logs).0));
    let row = |(uid, logs): (u32, Vec<LogFile>)| {
        let largest = logs
            .iter()
            .take(LARGEST_SHOWN)
            .map(|log| format!("job {} ({})", log.attempt.job, ByteSize(log.bytes)));
        let largest = largest.collect::<Vec<_>>().join(", ");
        [output::harmless(&users::name_of(uid)), logs.len().to_string(), size_of(&logs).to_string(), largest]
    };
    output::print_table(["USER", "LOGS", "SIZE", "LARGEST"], by_size.into_iter().map(row))
}

pub async fn remove_users(queue: &Queue, user: &str) -> Result<()> {
    let archive = queue.archive()?;
    let logs = logs_of(&archive, Some(user)).await?;
    remove_if_ended(queue, &archive, logs).await.map(drop)
}

pub async fn remove_jobs(queue: &Queue, name: JobName) -> Result<()> {
    // A log can outlast its job's record, as when the managers' disks were emptied, and must still be removable.
    let (jobs, unknown): (BTreeSet<JobId>, _) = match queue.find_or_recall(name).await {
        Ok(jobs) => (jobs.iter().map(|job| job.attempt.job).collect(), None),
        Err(error) if name.array_index.is_none() => ([name.id].into(), Some(error)),
        Err(error) => return Err(error),
    };
    let (archive, folders) = (queue.archive()?, BTreeSet::from_iter(jobs.iter().copied().map(log_folder)));
    let mut logs = logs_in(&archive, folders).await?;
    logs.retain(|log| jobs.contains(&log.attempt.job));
    if let Some(error) = unknown.filter(|_| logs.is_empty()) {
        return Err(error);
    }
    ensure!(remove_if_ended(queue, &archive, logs).await?, "job {name} has not ended; cancel it first");
    Ok(())
}

/// Returns whether it removed all. The log of a job that has not ended stays, since that shows which attempts have run.
async fn remove_if_ended(queue: &Queue, archive: &ArchiveClient, logs: Vec<LogFile>) -> Result<bool> {
    let filter = JobFilter { active_only: true, ..JobFilter::default() };
    let active = queue.while_rack_is_up(queue.manager.jobs(filter)).await??;
    let active: BTreeSet<_> = active.iter().map(|job| job.attempt.job).collect();
    let (kept, removed): (Vec<_>, Vec<_>) =
        logs.into_iter().partition(|log| active.contains(&log.attempt.job));
    archive.remove_logs(&removed.iter().map(|log| log.attempt).collect::<Vec<_>>()).await?;
    output::print(format_args!("Logs removed: {} ({})", removed.len(), size_of(&removed)))?;
    if !kept.is_empty() {
        output::print(format_args!(
            "Logs kept, since their jobs have not ended: {} ({})",
            kept.len(),
            size_of(&kept)
        ))?;
    }
    Ok(kept.is_empty())
}
