//! Lists and removes batch jobs' logs, which compute nodes write.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::future::try_join_all;
use sk_protocol::archive::{LOGS_AT_ONCE_MAX, LogFile, Record, Response, log_folder, log_name, marker_name};
use sk_protocol::ids::{AttemptId, JobId};
use sk_protocol::job::Timestamp;
use sk_protocol::storage::Attributes;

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
    Ok(found.map(|it| LogFile { attempt, uid: it.uid, bytes: it.size }).filter(|log| may_see(asker, log.uid)))
}

/// What the archive has of some attempts. After `recover`, their logs or these records keep them from running again.
#[derive(Default)]
pub struct Recorded {
    pub attempts: BTreeSet<AttemptId>,
    /// Records up to this date may have expired or been lost.
    pub missing_until: Timestamp,
}

impl Recorded {
    fn may_await_record(&self, attempt: AttemptId, log: &Attributes) -> bool {
        !self.attempts.contains(&attempt)
            && SystemTime::from(log.modified) > UNIX_EPOCH + Duration::from_millis(self.missing_until.0)
    }
}

/// Leaves out the attempts whose folder is absent.
async fn by_folder(all_logs: &Folder, mut attempts: Vec<AttemptId>) -> Result<Vec<(Folder, Vec<AttemptId>)>> {
    attempts.sort_unstable();
    let mut groups = Vec::new();
    for neighbours in attempts.chunk_by(|a, b| log_folder(a.job) == log_folder(b.job)) {
        let folder = all_logs.enter(&log_folder(neighbours[0].job).to_string()).await?;
        groups.extend(folder.map(|folder| (folder, neighbours.to_vec())));
    }
    Ok(groups)
}

/// The attempts must have records, which from then on show that they have run.
pub async fn remove_empty(all_logs: &Folder, attempts: Vec<AttemptId>) -> Result<()> {
    for (folder, neighbours) in by_folder(all_logs, attempts).await? {
        for attempts in neighbours.chunks(CALLS_AT_ONCE) {
            let found = try_join_all(attempts.iter().map(|&attempt| find(&folder, attempt, 0))).await?;
            let empty = found.into_iter().flatten().filter(|log| log.bytes == 0);
            folder.remove_all(empty.map(|log| log_name(log.attempt)).collect()).await?;
        }
    }
    Ok(())
}

pub async fn remove(
    all_logs: &Folder,
    attempts: Vec<AttemptId>,
    recorded: &Recorded,
    asker: u32,
) -> Result<()> {
    for (folder, neighbours) in by_folder(all_logs, attempts).await? {
        for attempts in neighbours.chunks(CALLS_AT_ONCE) {
            try_join_all(attempts.iter().map(|&attempt| remove_one(&folder, attempt, recorded, asker)))
                .await?;
        }
    }
    Ok(())
}

/// A log whose record has yet to come becomes a marker, which a full rack allows. That goes when the log would have expired.
async fn remove_one(folder: &Folder, attempt: AttemptId, recorded: &Recorded, asker: u32) -> Result<()> {
    let marker = marker_name(attempt);
    // The marker is looked at too, since an earlier try may have stopped before it had emptied that.
    for name in [&log_name(attempt), &marker] {
        let Some(file) = folder.describe(name).await?.filter(|it| may_see(asker, it.uid)) else { continue };
        if !recorded.may_await_record(attempt, &file) {
            folder.remove(name).await?;
        } else if *name == marker {
            folder.empty(file.inode).await?;
        } else {
            if_present(folder.rename(name, &marker).await)?;
        }
    }
    Ok(())
}

/// Removes the logs of all attempts of the jobs that these records end, and the folders that this empties.
pub async fn expire(all_logs: &Folder, records: &[Record]) -> Result<()> {
    let up_to = |last: AttemptId| (0..=last.attempt).map(move |attempt| AttemptId { attempt, ..last });
    let attempts: Vec<_> =
        records.iter().filter(|it| it.may_have_log).flat_map(|it| up_to(it.attempt)).collect();
    let recorded = Recorded { attempts: attempts.iter().copied().collect(), ..Recorded::default() };
    remove(all_logs, attempts.clone(), &recorded, 0).await?;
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
