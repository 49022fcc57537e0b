//! The old node's part in moving a job. The manager's `state/moving.rs` has the order of events.
//!
//! All that passes between the two nodes is on the storage and memory nodes: the job's `/tmp`, its pages, and a scratch
//! folder of root's with its checkpoint. Each node has a claim of its own on those, so either may fail at any time.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use sk_file_client::FileClient;
use sk_protocol::checkpoints::{Generation, Schedule};
use sk_protocol::ids::AttemptId;
use sk_protocol::job::{Orphans, Progress, User};
use sk_protocol::manager::Request;
use sk_protocol::size::GIB;
use sk_protocol::storage::{CodeFile, READ_FILES_SINCE};

use crate::control::OutputMark;
use crate::jobs::{Job, Running};
use crate::monitor::Monitor;
use crate::shim::FreezerOrder;

/// A move is called off after this long, and so much more for each GiB of the job's reservation.
const TIMEOUT: Duration = Duration::from_secs(60);
const TIMEOUT_PER_GIB: Duration = Duration::from_secs(2);
/// They pass through the manager's log.
const ORPHANS_MAX: usize = 1024;
const PROGRAMS_MAX: usize = 256;
pub const MANIFEST_NAME: &str = "checkpoint";
static ROOT: User = User { uid: 0, gid: 0, groups: Vec::new() };

pub fn checkpoint_path(monitor: &Monitor, folder: AttemptId) -> PathBuf {
    monitor.mounts.scratch(folder).join(MANIFEST_NAME)
}

pub fn time_allowed(job: &Job) -> Duration {
    TIMEOUT + TIMEOUT_PER_GIB * (job.resources().memory.0 / GIB) as u32
}

/// Saves the job, and keeps it frozen until the manager has decided. Says whether it has left. If not, it runs again.
pub async fn hand_over(monitor: &Monitor, job: &Job, running: &Running, stay: u16) -> bool {
    let (manager, node, attempt) = (monitor.membership.manager(), job.node.compute, job.node.attempt);
    let mut presence = job.presence.lock().await;
    // The checkpoint is named after the stay that is to begin from it.
    let folder = CheckpointFolder::adopt(&monitor.files, job.node.memory_id().at_stay(stay));
    let offer = async {
        // Should the original be killed meanwhile, its shim would free its live spaces.
        let generation = Some(Generation::PINNED);
        let (orphans, code, output_mark) = save(monitor, job, running, folder.name(), generation).await?;
        let has_standbys = job.spec.checkpoint_schedule() != Schedule::Never;
        let made_names = if has_standbys { running.files.made_names() } else { Default::default() };
        let passes_reads_on = has_standbys && monitor.membership.view().version >= READ_FILES_SINCE;
        let read_files = if passes_reads_on { running.files.read_files() } else { Default::default() };
        let progress = Progress {
            orphans,
            code,
            made_names,
            read_files,
            generation,
            ..job.progress(running, &presence, Some(&output_mark))
        };
        presence.offered_for = Some(stay);
        manager.report(Request::Saved { node, attempt, stay, outcome: Ok(progress.into()) }).await;
        anyhow::Ok(manager.may_thaw(&job.node, stay).await)
    };
    let verdict = tokio::select! {
        biased;
        stop = job.terminated() => Err(stop.reason),
        verdict = offer => verdict.map_err(|error| format!("{error:#}")),
        () = tokio::time::sleep(time_allowed(job)) => Err("it took too long".into()),
    };
    presence.is_here = match verdict {
        Ok(may_thaw) => may_thaw,
        Err(reason) => {
            monitor.report(Request::Saved { node, attempt, stay, outcome: Err(reason) });
            // Once it has been offered, the other node may be quicker than this refusal.
            presence.offered_for.is_none() || manager.may_thaw(&job.node, stay).await
        }
    };
    presence.offered_for = None;
    if running.files.settle_locks(!presence.is_here).await.is_err() {
        // The node is fenced, and its jobs are about to be killed.
        std::future::pending().await
    }
    if presence.is_here {
        monitor.files.unseal_scratch(attempt);
        _ = running.shim.order(FreezerOrder::Resume).await;
        _ = running.shim.order(FreezerOrder::Forget { except: presence.generation() }).await;
        presence.is_paused = false;
        job.clock.set_running(true);
    }
    !presence.is_here
}

/// Removes this node's claim on a checkpoint's folder when it is dropped.
pub struct CheckpointFolder(FileClient, AttemptId);

impl CheckpointFolder {
    pub async fn create(files: &FileClient, name: AttemptId) -> anyhow::Result<Self> {
        let folder = Self::adopt(files, name);
        files.create_scratch(name, &ROOT).await?;
        Ok(folder)
    }

    pub fn adopt(files: &FileClient, name: AttemptId) -> Self {
        Self(files.clone(), name)
    }

    pub fn name(&self) -> AttemptId {
        self.1
    }

    pub fn path(&self, monitor: &Monitor) -> PathBuf {
        checkpoint_path(monitor, self.1)
    }
}

impl Drop for CheckpointFolder {
    fn drop(&mut self) {
        let (files, folder) = (self.0.clone(), self.1);
        tokio::spawn(async move { files.remove_scratch(folder).await });
    }
}

/// Call it before the job is first frozen, so that it runs on while a silent machine holds up its files.
pub async fn save_ahead(
    monitor: &Monitor,
    job: &Job,
    running: &Running,
    with_neighbours: bool,
) -> anyhow::Result<()> {
    monitor.files.save_shared_files(&running.files, with_neighbours).await?;
    job.drain_output().await;
    Ok(())
}

pub async fn drain_frozen_output(job: &Job, running: &Running) -> anyhow::Result<OutputMark> {
    let draining = async {
        let mut mark = job.drain_output().await;
        for span in &mut mark.spans {
            // Another job may have emptied the file, and printed just as much.
            if let Some(span) = span
                && !span.is_shared()
                && running.files.is_output_replaced(span.inode, span.end).await?
            {
                span.own_bytes = 0;
            }
        }
        Ok(mark)
    };
    FileClient::unless_held_up(draining).await
}

async fn save(
    monitor: &Monitor,
    job: &Job,
    running: &Running,
    checkpoint: AttemptId,
    generation: Option<Generation>,
) -> anyhow::Result<(Orphans, Vec<CodeFile>, OutputMark)> {
    let (Monitor { files, mounts, .. }, began) = (monitor, Instant::now());
    save_ahead(monitor, job, running, false).await?;
    // A drain asks again and again, so a job that cannot move should be refused before its cache is flushed.
    // Libraries are left out, since one that is overwritten changes under a running job too.
    let programs_among =
        |code: Vec<CodeFile>| files.running_code(code.into_iter().filter(|file| file.is_program).collect());
    programs_among(running.shim.describe().await?).await?;
    files.create_scratch(checkpoint, &ROOT).await?;
    // Pid 1 obeys in order, so after this it has sent all signals, and the checkpoint has them.
    job.drain_output().await;
    running.shim.flush_before_saving().await?;
    let flushed = began.elapsed();
    let freeze = async {
        let held = running.shim.save(checkpoint_path(monitor, checkpoint), false, u64::MAX).await??;
        if let Some(generation) = generation {
            running.shim.order(FreezerOrder::Keep(generation)).await?;
        }
        job.clock.set_running(false);
        let saved = began.elapsed();
        anyhow::Ok((held, saved, drain_frozen_output(job, running).await?))
    };
    let (held, saved, output_mark) = files.sparing_scratch(job.node.attempt, freeze).await?;
    let shared = FileClient::unless_held_up(files.save_shared_files(&running.files, false));
    let (tmp, own) = (files.offer_scratch(mounts, job.node.attempt), files.offer_scratch(mounts, checkpoint));
    tokio::try_join!(shared, async { Ok(tokio::try_join!(tmp, own)?) })
        .context("its files could not be saved")?;
    tracing::info!(job = %checkpoint.job, ?flushed, ?saved, settled = ?began.elapsed(), "a job is ready to move");
    running.shim.refresh().await?;
    running.files.offer_locks(checkpoint).await?;
    files.check_none_awaits_a_name(held.in_rack.iter().chain(&held.in_tmp))?;
    let (in_rack, in_tmp) = tokio::join!(files.orphans_among(held.in_rack), files.orphans_among(held.in_tmp));
    ensure!(in_rack.len() + in_tmp.len() <= ORPHANS_MAX, "it has over {ORPHANS_MAX} removed files open");
    let programs = programs_among(held.code).await?;
    ensure!(
        programs.len() <= PROGRAMS_MAX,
        "it runs over {PROGRAMS_MAX} different programs from the rack's files"
    );
    Ok((Orphans { in_rack, in_tmp }, programs, output_mark))
}
