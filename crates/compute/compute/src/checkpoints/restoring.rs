//! Takes over the checkpoint of a job that has no original any more.

use std::time::Duration;

use anyhow::{Context, anyhow};
use sk_protocol::checkpoints::Generation;
use sk_protocol::codec;
use sk_protocol::job::{JobState, Orphans, Progress};
use sk_protocol::memory::JobKey;
use sk_protocol::storage::FileError;

use super::{Note, fresh_folder_name, output};
use crate::jobs::Job;
use crate::monitor::Monitor;
use crate::moving::{CheckpointFolder, MANIFEST_NAME};

/// The job's last node leaves the checkpoint within moments, or else is fenced.
const CLAIM_PATIENCE: Duration = Duration::from_secs(20);
const IS_VOID: &str = "it has no valid checkpoint";

/// Gives the folder with the manifest.
pub async fn claim(monitor: &Monitor, job: &Job, from: JobKey) -> anyhow::Result<CheckpointFolder> {
    let (files, attempt) = (&monitor.files, job.node.attempt);
    let Some(found) = files.find_checkpoint(attempt.job).await else {
        // A node that is fenced finds nothing either.
        monitor.publish_files().await;
        return Err(give_up(job, IS_VOID));
    };
    let Note { attempt: saver, key, progress } =
        codec::decode(&found.note).context("its checkpoint cannot be read")?;
    // A node may fail just before its job is stored. Nothing has voided that checkpoint for what others made of the death.
    let is_unguarded = progress.generation == Some(Generation::PINNED) && saver != attempt;
    if key != from || is_unguarded {
        return Err(give_up(job, IS_VOID));
    }
    let generation = progress.generation.context("its checkpoint names no pages")?;
    let name = fresh_folder_name(attempt.job);
    let checkpoint = match files.claim_checkpoint(&found, vec![attempt, name], CLAIM_PATIENCE).await {
        Err(FileError::NotFound) => return Err(give_up(job, IS_VOID)),
        claimed => claimed.context("its checkpoint could not be claimed")?,
    };
    job.presence.lock().await.checkpoint = Some((checkpoint.clone(), generation));
    // The shim could only die of that, which says nothing of whether another try would help.
    if files.check_readable(name, MANIFEST_NAME).await == Err(FileError::Unreadable) {
        return Err(give_up(job, "the storage nodes have lost its checkpoint"));
    }
    let (in_rack, in_tmp) =
        tokio::join!(files.orphans_among(found.in_rack), files.orphans_among(found.in_tmp));
    job.go_on_from(Progress { orphans: Orphans { in_rack, in_tmp }, ..progress });
    let folder = CheckpointFolder::adopt(files, name);
    if let Some((mark, batch)) =
        output::earlier_mark(job)?.zip(job.spec.batch.as_ref()).filter(|_| saver != attempt)
    {
        for file in output::printed_files(&mark) {
            // If it can, an output file keeps all that earlier attempts have printed, as after any requeue.
            if !batch.open_mode.keeps_contents(false)
                || !checkpoint.has_room_to_copy(file, job.node.user.uid).await
            {
                checkpoint.cut_tail(file).await;
            }
        }
    }
    Ok(folder)
}

/// Stops the rehearsal in the way that tells the manager that no other node need try.
pub fn give_up(job: &Job, reason: &str) -> anyhow::Error {
    job.stop(JobState::NodeFail, reason.into());
    anyhow!("{reason}")
}
