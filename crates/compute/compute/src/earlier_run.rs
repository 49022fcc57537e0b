//! Finds out from the storage nodes whether an attempt has run, after `recover` may have made the managers forget.

use anyhow::{Context, bail};
use sk_archive::ArchiveClient;
use sk_protocol::archive::{ArchiveError, RecordFilter, log_path, marker_name};
use sk_protocol::ids::AttemptId;

use crate::monitor::Monitor;

/// No batch job's program starts before its log is durable. A log gives way to a marker, and either to the attempt's record,
/// so a search in that order misses none.
pub async fn is_on_record(monitor: &Monitor, attempt: AttemptId) -> anyhow::Result<bool> {
    let log = log_path(attempt);
    for path in [&log, &log.with_file_name(marker_name(attempt))] {
        if monitor.files.read_log(path, 0, 1).await.context("its log cannot be read")?.is_some() {
            return Ok(true);
        }
    }
    let archive = ArchiveClient::new(&monitor.context.endpoint, &monitor.context.config, 0);
    let filter = RecordFilter { jobs: vec![attempt.job], ..RecordFilter::default() };
    let found = loop {
        archive.follow(&monitor.membership.view());
        match archive.find(&filter).await {
            // The job could not start without the storage nodes either.
            Err(ArchiveError::Unreachable) => {}
            found => break found.context("the archive cannot be read")?,
        }
    };
    let has_run = found.attempts.iter().any(|it| it.job.attempt == attempt && it.job.started.is_some());
    match found.unreadable.first() {
        Some(why) if !has_run => bail!("{why}"),
        _ => Ok(has_run),
    }
}
