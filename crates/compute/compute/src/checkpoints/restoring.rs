//! Takes over the checkpoint of a job that has no original any more.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use sk_file_client::Printing;
use sk_protocol::checkpoints::{Generation, mingled_output_reason};
use sk_protocol::codec;
use sk_protocol::ids::AttemptId;
use sk_protocol::job::{JobState, OpenMode, Orphans, Progress};
use sk_protocol::memory::JobKey;
use sk_protocol::storage::FileError;
use sk_sandbox::checkpoint_files::{inheritance_path, of_rack_file};

use super::{Note, fresh_folder_name, output};
use crate::jobs::Job;
use crate::monitor::Monitor;
use crate::moving::{CheckpointFolder, MANIFEST_NAME};

/// The job's last node leaves the checkpoint within moments, or else is fenced.
const CLAIM_PATIENCE: Duration = Duration::from_secs(20);
const IS_VOID: &str = "it has no valid checkpoint";

/// Gives the folder with the manifest, and the inodes of the programs and libraries that have been overwritten since.
pub async fn claim(
    monitor: &Monitor,
    job: &Job,
    from: JobKey,
) -> anyhow::Result<(CheckpointFolder, Vec<u64>)> {
    let (files, attempt) = (&monitor.files, job.node.attempt);
    let Some(found) =
        files.find_checkpoint(attempt.job).await.context("its checkpoint could not be looked up")?
    else {
        return Err(give_up(job, IS_VOID));
    };
    let Note { attempt: saver, key, mut progress } =
        codec::decode(&found.note).context("its checkpoint cannot be read")?;
    // A node may fail just before its job is stored. Nothing has voided that checkpoint for what others made of the death.
    let is_unguarded = progress.generation == Some(Generation::PINNED) && saver != attempt;
    if key != from || is_unguarded {
        return Err(give_up(job, IS_VOID));
    }
    let mut overwritten = BTreeMap::new();
    for file in &progress.code {
        let reason = files.find_overwritten(std::slice::from_ref(file)).await?;
        overwritten.extend(reason.map(|reason| (file.inode.0, reason)));
    }
    progress.code.retain(|file| !overwritten.contains_key(&file.inode.0));
    let loss = overwritten.iter().find(|(inode, _)| found.needs_unchanged(**inode));
    if let Some((_, reason)) = loss {
        return Err(give_up(job, reason));
    }
    let generation = progress.generation.context("its checkpoint names no pages")?;
    let name = fresh_folder_name(attempt.job);
    let checkpoint = match files.claim_checkpoint(&found, vec![attempt, name], CLAIM_PATIENCE).await {
        Err(FileError::NotFound) => return Err(give_up(job, IS_VOID)),
        claimed => claimed.context("its checkpoint could not be claimed")?,
    };
    job.presence.lock().await.checkpoint = Some((checkpoint.clone(), generation));
    let folder = CheckpointFolder::adopt(files, name);
    for file in [MANIFEST_NAME.into(), inheritance_path(MANIFEST_NAME.as_ref())] {
        check_file(monitor, job, name, &file, "the storage nodes have lost its checkpoint").await?;
    }
    for (&inode, reason) in &overwritten {
        check_file(monitor, job, name, &of_rack_file(MANIFEST_NAME.as_ref(), inode), reason).await?;
    }
    let (in_rack, in_tmp) =
        tokio::join!(files.orphans_among(found.in_rack), files.orphans_among(found.in_tmp));
    job.go_on_from(Progress { orphans: Orphans { in_rack, in_tmp }, ..progress });
    if let Some((mark, batch)) =
        output::earlier_mark(job)?.zip(job.spec.batch.as_ref()).filter(|_| saver != attempt)
    {
        let (mut is_mingled, mut own_files) = (false, Vec::new());
        for file in output::printed_files(job, &mark) {
            // If it can, a job that asked to append keeps all that its earlier attempts have printed.
            let is_to_be_cut = batch.open_mode != OpenMode::Append
                || !checkpoint.has_room_to_copy(file, job.node.user.uid).await;
            if is_to_be_cut {
                match checkpoint.cut_tail(file).await {
                    Ok(()) if file.printing == Printing::IsHarmless => own_files.push(file.inode),
                    outcome => is_mingled |= outcome == Err(FileError::Exists),
                }
            }
        }
        if is_mingled {
            let streams = [mark.spans.first(), mark.spans.last()].map(|span| span.copied().flatten());
            let kept = streams.map(|span| span.is_none_or(|span| !own_files.contains(&span.inode)));
            return Err(give_up(job, &mingled_output_reason(kept)));
        }
    }
    Ok((folder, overwritten.into_keys().collect()))
}

/// Gives up, for this `reason`, if one of the checkpoint's files is lost or was never saved.
///
/// The shim could only die of that, which says nothing of whether another try would help.
async fn check_file(
    monitor: &Monitor,
    job: &Job,
    folder: AttemptId,
    file: &Path,
    reason: &str,
) -> anyhow::Result<()> {
    let (began, grace) = (Instant::now(), Duration::from_secs(monitor.context.config.grace_seconds));
    match monitor.files.check_readable(folder, file).await {
        // A read gives up on copies that are merely out of reach only after the grace time.
        Err(FileError::Unreadable) if began.elapsed() < grace => Err(give_up(job, reason)),
        // The folder itself ends with this node's session.
        Err(FileError::NotFound)
            if monitor.files.check_readable(folder, MANIFEST_NAME.as_ref()).await.is_ok() =>
        {
            Err(give_up(job, reason))
        }
        read => read.context("its checkpoint is out of this node's reach"),
    }
}

/// Stops the job, and has the manager told that no other node need try to restore it. That ends a suspended job, so call it
/// only with proof. After any other failure, the checkpoint is kept.
pub fn give_up(job: &Job, reason: &str) -> anyhow::Error {
    _ = job.checkpoint_loss.set(reason.into());
    job.stop(JobState::NodeFail, reason.into());
    anyhow!("{reason}")
}
