//! Answers the commands that call this node.

use std::sync::Arc;

use sk_protocol::archive::log_path;
use sk_protocol::compute::{BEING_SAVED, LiveJob, Request, Response};
use sk_protocol::ids::{AttemptId, JobId};
use sk_transport::Peer;
use tokio::task::JoinSet;

use crate::checkpoints::standby;
use crate::control::ToInit;
use crate::jobs::{Job, may_see};
use crate::lock_holders;
use crate::monitor::Monitor;
use crate::shim::{FreezerOrder, Shim, Status};

/// Well within the time for which a command waits for this node.
const SIGNAL_PATIENCE: std::time::Duration = std::time::Duration::from_secs(2);
const LOG_PIECE_BYTES: u32 = 1 << 20;

pub async fn answer(monitor: Arc<Monitor>, peer: Peer, request: Request) -> Result<Response, String> {
    let visible_jobs = || monitor.jobs.all().into_iter().filter(|job| may_see(&peer, job.node.user.uid));
    let find = |attempt: AttemptId| {
        let job = visible_jobs().find(|job| job.node.attempt == attempt);
        job.ok_or_else(|| format!("no job {} of yours runs on this node", attempt.job))
    };
    let shim_of = |attempt| {
        let shim = find(attempt)?.running.get().map(|running| running.shim.clone());
        shim.ok_or_else(|| format!("job {} has yet to start", attempt.job))
    };
    match request {
        Request::LiveJobs => {
            let described: JoinSet<_> = visible_jobs().map(describe).collect();
            let mut jobs: Vec<_> = described.join_all().await.into_iter().flatten().collect();
            jobs.sort_by_key(|job| job.attempt);
            Ok(Response::LiveJobs(jobs))
        }
        Request::LockHolder { inode, lock } if peer.node().is_some() => {
            Ok(Response::LockHolder(lock_holders::find_among(visible_jobs(), inode, &lock)))
        }
        Request::LockHolder { .. } => Err("only a node may ask who holds a lock".into()),
        Request::Flush(id) => flush(id, visible_jobs().rfind(|job| job.node.attempt.job == id)).await,
        Request::ReadLog { attempt, offset } => read_log(&monitor, &peer, attempt, offset).await,
        Request::Signal { .. }
        | Request::SignalStep { .. }
        | Request::DumpCore { .. }
        | Request::Freeze { .. }
        | Request::Thaw { .. }
        | Request::Describe { .. }
        | Request::Checkpoint { .. }
            if peer.node().is_some() =>
        {
            Err("a node's credential cannot signal jobs, nor freeze or thaw them".into())
        }
        Request::Signal { attempt, signal, recipients } => {
            send(&*find(attempt)?, ToInit::SignalTo(recipients, signal)).await
        }
        Request::SignalStep { attempt, step, signal } => {
            send(&*find(attempt)?, ToInit::SignalStep { step, signal }).await
        }
        Request::Steps { attempt } => {
            let _turn = monitor.log_reads.of(&peer).acquire_owned().await;
            shim_of(attempt)?.steps().await.map(Response::Steps).map_err(|error| error.to_string())
        }
        Request::DumpCore { attempt, pid } => {
            let (job, shim) = (find(attempt)?, shim_of(attempt)?);
            let presence = job.void_checkpoint("a core file was asked for").await;
            if !presence.is_here {
                return Err(format!("job {} has moved to another node", attempt.job));
            }
            match shim.order(FreezerOrder::DumpCore(pid as i32)).await {
                Ok(()) => Ok(Response::CoreFile(format!("core.{pid}"))),
                Err(error) => Err(format!("no core file of process {pid} could be written: {error}")),
            }
        }
        Request::Describe { attempt } => match shim_of(attempt)?.order(FreezerOrder::Describe).await {
            Ok(()) => Ok(Response::Described),
            Err(error) => Err(format!("job {} cannot be moved: {error}", attempt.job)),
        },
        Request::Freeze { attempt } => match set_frozen(&*find(attempt)?, shim_of(attempt)?, true).await {
            Ok(()) => Ok(Response::Frozen),
            Err(error) => Err(format!("job {} could not be frozen: {error}", attempt.job)),
        },
        Request::Thaw { attempt } => match set_frozen(&*find(attempt)?, shim_of(attempt)?, false).await {
            Ok(()) => Ok(Response::Thawed),
            Err(error) => Err(format!("job {} could not be thawed: {error}", attempt.job)),
        },
        Request::Checkpoint { attempt } => {
            let taken = tokio::spawn(standby::take(monitor.clone(), find(attempt)?)).await;
            match taken.unwrap_or_else(|error| Err(error.into())) {
                Ok(()) => Ok(Response::Checkpointed),
                Err(error) => Err(format!("job {} could not be given a checkpoint: {error:#}", attempt.job)),
            }
        }
    }
}

async fn set_frozen(job: &Job, shim: Shim, is_frozen: bool) -> anyhow::Result<()> {
    let mut presence = job.presence.lock().await;
    shim.order(if is_frozen { FreezerOrder::Freeze } else { FreezerOrder::Thaw }).await?;
    presence.is_paused = is_frozen;
    Ok(())
}

async fn send(job: &Job, signal: ToInit) -> Result<Response, String> {
    tokio::time::timeout(SIGNAL_PATIENCE, job.presence.lock()).await.map(drop).map_err(|_| BEING_SAVED)?;
    let presence = job.void_checkpoint("it was sent a signal").await;
    if !presence.is_here {
        return Err(format!("job {} has moved to another node", job.node.attempt.job));
    }
    job.tell_init(signal);
    Ok(Response::Signalled)
}

async fn describe(job: Arc<Job>) -> Option<LiveJob> {
    let running = job.running.get()?;
    _ = running.shim.refresh().await;
    let Status { used_bytes, cached_bytes, .. } = running.shim.last_status();
    Some(LiveJob { attempt: job.node.attempt, used_bytes, cached_bytes, report: running.report() })
}

async fn flush(id: JobId, job: Option<Arc<Job>>) -> Result<Response, String> {
    let found = job.and_then(|job| Some((job.node.attempt, job.running.get()?.shim.clone())));
    let (attempt, shim) = found.ok_or_else(|| format!("no job {id} of yours runs on this node"))?;
    shim.flush().await.map_err(|error| format!("job {id} could not be flushed: {error}"))?;
    Ok(Response::Flushed(attempt))
}

async fn read_log(
    monitor: &Monitor,
    peer: &Peer,
    attempt: AttemptId,
    offset: u64,
) -> Result<Response, String> {
    let _turn = monitor.log_reads.of(peer).acquire_owned().await;
    match monitor.files.read_log(&log_path(attempt), offset, LOG_PIECE_BYTES).await {
        Ok(Some((owner, _))) if !may_see(peer, owner) => {
            Err(format!("job {} is another user's", attempt.job))
        }
        Ok(piece) => Ok(piece.map_or(Response::NoLog, |(_, bytes)| Response::Log(bytes.into()))),
        Err(error) => Ok(Response::LogUnreadable(error.to_string())),
    }
}

#[cfg(test)]
mod tests {
    use sk_protocol::job::{JobSpec, Resources};

    use super::*;
    use crate::jobs::Arrival;
    use crate::jobs::tests::virtual_node;

    #[tokio::test]
    async fn the_sender_of_a_signal_is_told_to_ask_again_while_a_move_lasts() {
        let spec = JobSpec::new(String::new(), virtual_node().user, Resources::default());
        let job = Job::new(virtual_node(), spec.into(), Arrival::Start);
        let _moving = job.presence.lock().await;
        let answer =
            tokio::time::timeout(4 * SIGNAL_PATIENCE, send(&job, ToInit::Signal(libc::SIGUSR1))).await;
        assert_eq!(answer, Ok(Err(BEING_SAVED.into())));
    }
}
