//! Lists and removes batch jobs' logs, which compute nodes write.

use futures::future::try_join_all;
use sk_protocol::archive::{LOGS_AT_ONCE_MAX, LogFile, Record, Response, log_folder, log_name};
use sk_protocol::ids::{AttemptId, JobId};

use crate::Result;
use crate::folder::{Folder, if_present};

const CALLS_AT_ONCE: usize = 64;

/// Root sees and removes everybody's records and logs.
pub fn may_see(asker: u32, owner: u32) -> bool {
    asker == 0 || asker == owner
}

pub async fn folders(all_logs: &Folder) -> Result<Vec<u64>> {
    Ok(all_logs.names().await?.iter().filter_map(|name| name.parse().ok()).collect())
}

pub async fn list(all_logs: &Folder, folder: u64, after: &str, asker: u32) -> Result<Response> {
    let (mut logs, mut next) = (Vec::new(), None);
    if let Some(folder) = all_logs.enter(&folder.to_string()).await?
        && let Some((names, more)) = if_present(folder.names_after(after, LOGS_AT_ONCE_MAX as u32).await)?
    {
        let attempts: Vec<_> = names.iter().filter_map(|name| attempt_named(name)).collect();
        for attempts in attempts.chunks(CALLS_AT_ONCE) {
            let found = try_join_all(attempts.iter().map(|&attempt| find(&folder, attempt, asker))).await?;
            logs.extend(found.into_iter().flatten());
        }
        next = names.last().filter(|_| more).cloned();
    }
    Ok(Response::Logs { logs, next })
}

fn attempt_named(name: &str) -> Option<AttemptId> {
    let (job, attempt) = name.split_once('.')?;
    Some(AttemptId { job: JobId(job.parse().ok()?), attempt: attempt.parse().ok()? })
}

async fn find(folder: &Folder, attempt: AttemptId, asker: u32) -> Result<Option<LogFile>> {
    let found = folder.describe(&log_name(attempt)).await?;
    Ok(found.map(|(uid, bytes)| LogFile { attempt, uid, bytes }).filter(|log| may_see(asker, log.uid)))
}

pub async fn remove(all_logs: &Folder, mut attempts: Vec<AttemptId>, asker: u32) -> Result<()> {
    attempts.sort_unstable();
    for neighbours in attempts.chunk_by(|a, b| log_folder(a.job) == log_folder(b.job)) {
        let Some(folder) = all_logs.enter(&log_folder(neighbours[0].job).to_string()).await? else {
            continue;
        };
        for attempts in neighbours.chunks(CALLS_AT_ONCE) {
            try_join_all(attempts.iter().map(|&attempt| remove_one(&folder, attempt, asker))).await?;
        }
    }
    Ok(())
}

async fn remove_one(folder: &Folder, attempt: AttemptId, asker: u32) -> Result<()> {
    if find(folder, attempt, asker).await?.is_some() {
        folder.remove(&log_name(attempt)).await?;
    }
    Ok(())
}

/// Removes these attempts' logs, and the folders that this empties.
pub async fn expire(all_logs: &Folder, records: &[Record]) -> Result<()> {
    let attempts: Vec<_> = records.iter().filter(|it| it.may_have_log).map(|it| it.attempt).collect();
    remove(all_logs, attempts.clone(), 0).await?;
    let mut folders = folders(all_logs).await?;
    folders.sort_unstable();
    // New jobs are making their logs in the last one.
    folders.pop();
    for folder in folders {
        if attempts.iter().any(|attempt| log_folder(attempt.job) == folder) {
            all_logs.remove_folder_if_empty(&folder.to_string()).await?;
        }
    }
    Ok(())
}
