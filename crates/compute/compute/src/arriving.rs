//! Rebuilds a job from a checkpoint, and lets it run if the manager then makes it this node's.

use std::time::Instant;

use anyhow::{Context, bail, ensure};
use sk_protocol::checkpoints::Generation;
use sk_protocol::job::{JobState, Orphans};

use crate::checkpoints::{output, restoring};
use crate::control::ToInit;
use crate::jobs::{Arrival, Job};
use crate::monitor::Monitor;
use crate::moving::{CheckpointFolder, checkpoint_path, time_allowed};
use crate::process::InitProcess;
use crate::shim::{FreezerOrder, Shim, Source};

/// Gives nothing for a job that starts here. The folder must be kept until the job has been rebuilt.
pub async fn open_checkpoint(
    monitor: &Monitor,
    job: &Job,
) -> anyhow::Result<Option<(Source, Option<CheckpointFolder>)>> {
    let has_private_network = job.spec.batch.as_ref().is_some_and(|batch| batch.private_network);
    let (folder, overwritten) = match job.arrival {
        Arrival::Start => return Ok(None),
        Arrival::Trial { folder } => {
            let (path, generation) = (checkpoint_path(monitor, folder), Some(Generation::PINNED));
            return Ok(Some((
                Source { path, generation, is_trial: true, overwritten: Vec::new(), has_private_network },
                None,
            )));
        }
        Arrival::Move => {
            monitor.files.share_scratch(job.node.memory_id()).await.context("its checkpoint is gone")?;
            (CheckpointFolder::adopt(&monitor.files, job.node.memory_id()), Vec::new())
        }
        Arrival::Restore { from, .. } => restoring::claim(monitor, job, from).await?,
    };
    let (path, generation) = (folder.path(monitor), job.earlier.get().and_then(|it| it.generation));
    Ok(Some((Source { path, generation, is_trial: false, overwritten, has_private_network }, Some(folder))))
}

/// A trial always fails here, and is stopped as completed if the job could be rebuilt.
pub async fn take_over(
    monitor: &Monitor,
    job: &Job,
    init: &mut InitProcess,
    shim: &Shim,
) -> anyhow::Result<()> {
    let (began, job_files) = (Instant::now(), &job.running.get().expect("it was launched").files);
    let claimed = job.presence.lock().await.checkpoint.clone();
    match &claimed {
        Some((checkpoint, _)) => checkpoint.rehearse(job_files),
        None => {
            job_files.expect_locks(job.node.memory_id());
            job.earlier.get().inspect(|it| job_files.inherit(it.made_names.clone(), it.read_files.clone()));
        }
    }
    let rebuild = async {
        let Monitor { files, mounts, .. } = monitor;
        let Orphans { in_rack, in_tmp } = job.earlier.get().map(|it| it.orphans.clone()).unwrap_or_default();
        let in_tmp = files.show_orphans(mounts, Some(job.node.attempt), &in_tmp);
        let _shown = tokio::try_join!(files.show_orphans(mounts, None, &in_rack), in_tmp)?;
        shim.order(FreezerOrder::AwaitMemory).await?;
        init.rebuild(shim).await
    };
    tokio::select! {
        biased;
        stop = job.stopped() => bail!(stop.reason),
        rebuilt = tokio::time::timeout(time_allowed(job), rebuild) => rebuilt.context("rebuilding it took too long")??,
    }
    if let Arrival::Trial { .. } = job.arrival {
        job.stop(JobState::Completed, "it can be rebuilt".into());
        bail!("it was only a trial");
    }
    if let Some(progress) = job.earlier.get() {
        // The job has executed its programs again, so from here on the file client gives it no later version's pages.
        if let Some(reason) = monitor.files.find_overwritten(&progress.code).await? {
            bail!(reason);
        }
    }
    // Only a job that runs here can fail. After a refusal it would begin again, and empty its output file.
    let must_fail = output::cannot_be_cut(job_files, job).await?;
    if !must_fail && output::is_rewritten(job_files, job).await? {
        return Err(restoring::give_up(job, "its output file has been rewritten since its checkpoint"));
    }
    // A failure after the manager's answer would cost the job an attempt.
    if !must_fail {
        init.replay_output().await?;
    }
    if let Some((checkpoint, _)) = &claimed {
        checkpoint.check().await.map_err(|reason| restoring::give_up(job, &reason))?;
    }
    let (rebuilt, mut presence) = (began.elapsed(), job.presence.lock().await);
    presence.is_here = monitor.membership.manager().rehearsed(&job.node, None, false).await;
    ensure!(presence.is_here, "it is not to run on this node after all");
    match presence.checkpoint.take() {
        // The manager has given up its pages.
        Some((checkpoint, _)) => checkpoint.void("the job has gone on from it").await,
        None => job_files.settle_locks(true).await?,
    }
    monitor.files.unseal_scratch(job.node.attempt);
    if must_fail {
        job.stop(JobState::Failed, output::CANNOT_BE_CUT.into());
        bail!(output::CANNOT_BE_CUT);
    }
    if let Arrival::Restore { signals, .. } = &job.arrival {
        signals.iter().for_each(|&(recipients, signal)| job.tell_init(ToInit::SignalTo(recipients, signal)));
    }
    shim.order(FreezerOrder::Release).await?;
    let news = if claimed.is_some() { "a job has resumed here" } else { "a job has moved here" };
    tracing::info!(job = %job.node.attempt.job, ?rebuilt, released = ?began.elapsed(), "{news}");
    Ok(())
}
