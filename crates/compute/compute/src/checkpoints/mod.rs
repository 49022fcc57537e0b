//! Checkpoints that outlive this node. The manager's `state/checkpoints.rs` has the order of events.
//!
//! A checkpoint is a set of kept spaces on the memory nodes, and a record in the names group. The record has the job's
//! `/tmp`, a folder of root's with its manifest, and a [`Note`]. Committing the record is the step that makes it count.

pub mod output;
pub mod restoring;
pub mod standby;
pub mod storing;

use std::time::Instant;

use anyhow::{Context, bail};
use serde::{Deserialize, Serialize};
use sk_file_client::CheckpointPlan;
use sk_protocol::checkpoints::Generation;
use sk_protocol::codec;
use sk_protocol::ids::{AttemptId, JobId};
use sk_protocol::job::Progress;
use sk_protocol::memory::JobKey;

use crate::jobs::{Job, Presence, Running};
use crate::monitor::Monitor;
use crate::moving::{CheckpointFolder, drain_frozen_output, time_allowed};
use crate::shim::FreezerOrder;

/// The storage nodes can drop a checkpoint for room only once it is complete. Until then it may take this share of their free room,
/// which leaves some for jobs that write meanwhile, and for others' checkpoints.
const STANDBY_SHARE_OF_ROOM: u64 = 4;

/// What the node that resumes a job needs, besides its manifest. A later release must be able to read it.
#[derive(Serialize, Deserialize)]
struct Note {
    attempt: AttemptId,
    key: JobKey,
    progress: Progress,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Purpose {
    Standby,
    Suspension,
}

/// A name for a scratch folder that no attempt has.
fn fresh_folder_name(job: JobId) -> AttemptId {
    AttemptId { job, attempt: rand::random::<u32>() | 1 << 31 }
}

/// Has the manager list this stay in the view. Gives a spare stay number.
async fn list(monitor: &Monitor, job: &Job, presence: &mut Presence) -> anyhow::Result<u16> {
    let (epoch, spare_stay) = monitor.membership.manager().list_checkpoints(&job.node).await?;
    presence.listed_since.get_or_insert(epoch);
    Ok(spare_stay)
}

/// Replaces the job's checkpoint, unless it fails. Either way the job may stay frozen until [`thaw`]. Never cancel it.
async fn save(
    monitor: &Monitor,
    job: &Job,
    running: &Running,
    presence: &mut Presence,
    purpose: Purpose,
) -> anyhow::Result<(CheckpointFolder, Progress)> {
    let (Monitor { files, mounts, .. }, attempt) = (monitor, job.node.attempt);
    let generation = match purpose {
        Purpose::Standby => presence.generation().unwrap_or_default().next(),
        Purpose::Suspension => Generation::PINNED,
    };
    let folder = CheckpointFolder::create(files, fresh_folder_name(attempt.job)).await?;
    let began = Instant::now();
    tracing::info!(job = %attempt.job, "a checkpoint is being taken");
    let freeze = async {
        // Pid 1 obeys in order, so after this it has sent all signals, and the checkpoint has them.
        job.drain_output().await;
        let room_bytes = match purpose {
            Purpose::Standby => files.free_bytes().await? / STANDBY_SHARE_OF_ROOM,
            Purpose::Suspension => u64::MAX,
        };
        let saved =
            running.shim.save(folder.path(monitor), purpose == Purpose::Suspension, room_bytes).await??;
        let obstacle = if purpose == Purpose::Standby { &saved.standby_obstacle } else { &saved.tie_to_node };
        if let Some(obstacle) = obstacle {
            bail!(obstacle.clone());
        }
        let (kept, output_mark) = tokio::join!(
            running.shim.order(FreezerOrder::Keep(generation)),
            drain_frozen_output(job, running)
        );
        let mut output_mark = output_mark?;
        if purpose == Purpose::Standby {
            output_mark.fingerprint = Some(output::fingerprint(&running.files, &output_mark).await?);
            output_mark.digest = Some(output::digest(&running.files, &output_mark).await?);
        }
        kept.map(|()| (saved, output_mark))
    };
    let (saved, output_mark) = files.sparing_scratch(attempt, unless_ended(job, freeze)).await?;
    let flushed = began.elapsed();
    running.shim.refresh().await?;
    let code = files.running_code(saved.code).await?;
    let was_protected = purpose == Purpose::Standby || presence.checkpoint.is_some();
    let progress = Progress {
        was_protected,
        generation: Some(generation),
        code: code.clone(),
        ..job.progress(running, presence, Some(&output_mark))
    };
    let plan = CheckpointPlan {
        job: attempt.job,
        folders: vec![attempt, folder.name()],
        in_rack: saved.in_rack,
        in_tmp: saved.in_tmp,
        inputs: saved.inputs,
        // A suspended job has spare copies of the code that its note lists.
        code: if purpose == Purpose::Standby || progress.code.is_empty() { code } else { Vec::new() },
        outputs: if purpose == Purpose::Standby {
            output::printed_files(job, &output_mark)
        } else {
            Vec::new()
        },
        is_only_copy: purpose == Purpose::Suspension,
        note: codec::encode(&Note { attempt, key: job.node.key(), progress: progress.clone() }),
    };
    presence.checkpoint = Some((files.save_checkpoint(mounts, &running.files, plan).await?, generation));
    tracing::info!(job = %attempt.job, ?purpose, ?flushed, paused = ?began.elapsed(), "a checkpoint was taken");
    Ok((folder, progress))
}

/// Frees the pages of all checkpoints but the present one, and lets the job run.
async fn thaw(running: &Running, presence: &Presence) {
    let except = presence.generation();
    // If the shim has died, the job is ending anyway.
    _ = running.shim.order(FreezerOrder::Resume).await;
    _ = running.shim.order(FreezerOrder::Forget { except }).await;
}

/// Gives up `work` if the job ends, is told to end, or has waited too long for it.
async fn unless_ended<T>(job: &Job, work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::select! {
        biased;
        () = job.ending() => bail!("it is ending"),
        outcome = tokio::time::timeout(time_allowed(job), work) => outcome.ok().context("it took too long")?,
    }
}

/// For a stay that is over. Waits until no other node can still need its pages.
pub fn pages_unneeded(monitor: &Monitor, job: &Job, presence: &Presence) -> impl Future<Output = ()> + use<> {
    let (membership, node) = (monitor.membership.clone(), job.node.clone());
    let Presence { offered_for, listed_since, .. } = *presence;
    async move {
        if let Some(stay) = offered_for {
            membership.manager().may_thaw(&node, stay).await;
        }
        if let Some(epoch) = listed_since {
            let mut views = membership.watch();
            _ = views.wait_for(|view| view.epoch >= epoch && !view.checkpoints.contains(&node.key())).await;
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn saved_examples_are_read_as_they_were_written() {
        sk_testkit::examples::check_stored::<super::Note>("checkpoint-note");
        sk_testkit::examples::check_stored::<crate::control::OutputMark>("checkpoint-output-mark");
    }
}
