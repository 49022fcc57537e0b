//! Both nodes' parts in moving a job. The manager's `state/moving.rs` has the order of events.
//!
//! All that passes between the two nodes is on the storage and memory nodes: the job's `/tmp`, its pages, and a scratch
//! folder of root's with its checkpoint. Each node has a claim of its own on those, so either may fail at any time.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use sk_file_client::FileClient;
use sk_protocol::ids::AttemptId;
use sk_protocol::job::{Orphans, Progress, User};
use sk_protocol::manager::Request;
use sk_protocol::size::GIB;

use crate::jobs::{Job, Running};
use crate::monitor::Monitor;
use crate::process::InitProcess;
use crate::shim::{FreezerOrder, Shim};

/// A move is called off after this long, and so much more for each GiB of the job's reservation.
const TIMEOUT: Duration = Duration::from_secs(60);
const TIMEOUT_PER_GIB: Duration = Duration::from_secs(2);
/// They pass through the manager's log.
const ORPHANS_MAX: usize = 1024;

/// A checkpoint is named after the stay that is to begin from it.
pub fn checkpoint_path(monitor: &Monitor, stay: AttemptId) -> PathBuf {
    monitor.mounts.scratch(stay).join("checkpoint")
}

fn time_allowed(job: &Job) -> Duration {
    TIMEOUT + TIMEOUT_PER_GIB * (job.node.resources.memory.0 / GIB) as u32
}

/// Saves the job, and keeps it frozen until the manager has decided. Says whether it has left. If not, it runs again.
pub async fn hand_over(monitor: &Monitor, job: &Job, running: &Running, stay: u16) -> bool {
    let (manager, node, attempt) = (monitor.membership.manager(), job.node.compute, job.node.attempt);
    let mut presence = job.presence.lock().await;
    let (is_warned, mut is_offered) = (presence.is_warned, false);
    let _checkpoint = CheckpointFolder(monitor.files.clone(), attempt.at_stay(stay));
    let offer = async {
        let orphans = save(monitor, job, running, attempt.at_stay(stay)).await?;
        let first_node = job.earlier.as_ref().map_or(node.name, |it| it.first_node);
        let progress = Progress {
            first_node,
            time_run: job.clock.elapsed(),
            is_warned,
            report: running.report(),
            orphans,
        };
        is_offered = true;
        manager.report(Request::Saved { node, attempt, stay, outcome: Ok(progress.into()) }).await;
        anyhow::Ok(manager.may_thaw(&job.node, stay).await)
    };
    let verdict = tokio::select! {
        biased;
        stop = job.terminated() => Err(stop.reason),
        verdict = offer => verdict.map_err(|error| format!("{error:#}")),
        () = tokio::time::sleep(time_allowed(job)) => Err("it took too long".into()),
        never = running.shim.keep_asking() => match never {},
    };
    presence.is_here = match verdict {
        Ok(may_thaw) => may_thaw,
        Err(reason) => {
            monitor.report(Request::Saved { node, attempt, stay, outcome: Err(reason) });
            // Once it has been offered, the other node may be quicker than this refusal.
            !is_offered || manager.may_thaw(&job.node, stay).await
        }
    };
    if running.files.settle_locks(!presence.is_here).await.is_err() {
        // The node is fenced, and its jobs are about to be killed.
        std::future::pending().await
    }
    if presence.is_here {
        monitor.files.unseal_scratch(attempt);
        _ = running.shim.order(FreezerOrder::Resume).await;
        job.clock.set_running(true);
    }
    !presence.is_here
}

/// Removes this node's claim on a checkpoint's folder when it is dropped.
pub struct CheckpointFolder(FileClient, AttemptId);

impl Drop for CheckpointFolder {
    fn drop(&mut self) {
        let (files, folder) = (self.0.clone(), self.1);
        tokio::spawn(async move { files.remove_scratch(folder).await });
    }
}

async fn save(
    monitor: &Monitor,
    job: &Job,
    running: &Running,
    checkpoint: AttemptId,
) -> anyhow::Result<Orphans> {
    let (Monitor { files, mounts, .. }, began) = (monitor, Instant::now());
    // A drain asks again and again, so a job that cannot move should be refused before its cache is flushed.
    running.shim.order(FreezerOrder::Describe).await?;
    files.create_scratch(checkpoint, &User { uid: 0, gid: 0, groups: Vec::new() }).await?;
    // Pid 1 obeys in order, so after this it has sent all signals, and the checkpoint has them.
    job.drain_output().await;
    running.shim.flush().await?;
    let flushed = began.elapsed();
    let held = running.shim.save(checkpoint_path(monitor, checkpoint)).await??;
    job.clock.set_running(false);
    let saved = began.elapsed();
    job.drain_output().await;
    let publish = async {
        running.files.check_saved().await?;
        files.publish().await
    };
    let (tmp, own) = (files.offer_scratch(mounts, job.node.attempt), files.offer_scratch(mounts, checkpoint));
    tokio::try_join!(publish, tmp, own).context("its files could not be saved")?;
    tracing::info!(job = %checkpoint.job, ?flushed, ?saved, settled = ?began.elapsed(), "a job is ready to move");
    running.shim.refresh().await?;
    running.files.offer_locks(checkpoint).await?;
    files.check_none_awaits_a_name(held.in_rack.iter().chain(&held.in_tmp))?;
    let (in_rack, in_tmp) = tokio::join!(files.orphans_among(held.in_rack), files.orphans_among(held.in_tmp));
    ensure!(in_rack.len() + in_tmp.len() <= ORPHANS_MAX, "it has over {ORPHANS_MAX} removed files open");
    Ok(Orphans { in_rack, in_tmp })
}

/// Gives nothing for a job that starts here.
pub async fn open_checkpoint(monitor: &Monitor, job: &Job) -> anyhow::Result<Option<CheckpointFolder>> {
    if job.earlier.is_none() {
        return Ok(None);
    }
    monitor.files.share_scratch(job.node.memory_id()).await.context("its checkpoint is gone")?;
    Ok(Some(CheckpointFolder(monitor.files.clone(), job.node.memory_id())))
}

/// Rebuilds the job, and lets it run if the manager then makes it this node's.
pub async fn take_over(
    monitor: &Monitor,
    job: &Job,
    init: &mut InitProcess,
    shim: &Shim,
) -> anyhow::Result<()> {
    let (began, job_files) = (Instant::now(), &job.running.get().expect("it was launched").files);
    job_files.expect_locks(job.node.memory_id());
    let rebuild = async {
        let Monitor { files, mounts, .. } = monitor;
        let Orphans { in_rack, in_tmp } = &job.earlier.as_ref().expect("it is being moved").orphans;
        let in_tmp = files.show_orphans(mounts, Some(job.node.attempt), in_tmp);
        let _shown = tokio::try_join!(files.show_orphans(mounts, None, in_rack), in_tmp)?;
        shim.order(FreezerOrder::AwaitMemory).await?;
        init.rebuild(shim).await
    };
    tokio::select! {
        biased;
        stop = job.stopped() => anyhow::bail!(stop.reason),
        rebuilt = tokio::time::timeout(time_allowed(job), rebuild) => rebuilt.context("rebuilding it took too long")??,
    }
    let (rebuilt, mut presence) = (began.elapsed(), job.presence.lock().await);
    presence.is_here = monitor.membership.manager().rehearsed(&job.node, None).await;
    ensure!(presence.is_here, "its move was called off");
    job_files.settle_locks(true).await?;
    monitor.files.unseal_scratch(job.node.attempt);
    init.replay_output().await?;
    shim.order(FreezerOrder::Release).await?;
    tracing::info!(job = %job.node.attempt.job, ?rebuilt, released = ?began.elapsed(), "a job has moved here");
    Ok(())
}
