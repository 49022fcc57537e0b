//! Carries out the manager's orders to move, suspend or resume a job. One that cannot be stored is suspended in place.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use sk_protocol::manager::Request;
use sk_protocol::storage::FileError;

use crate::checkpoints::storing::{self, Rehearse};
use crate::jobs::{Job, Running, Wanted};
use crate::monitor::Monitor;
use crate::shim::FreezerOrder;
use crate::{cache, moving};

/// A job that has yet to start keeps an order waiting for only this long.
const ATTACH_PATIENCE: Duration = Duration::from_secs(2);
/// A step or child whose processes have just ended cannot be frozen, and must not refuse for its whole family. So its
/// refusal waits this long for the news of its end, which cancels it.
const END_PATIENCE: Duration = Duration::from_secs(1);

/// Keeps the job as the manager wants it. While it runs, that includes keeping its cache at its share.
///
/// Returns once the job has left. What is left of it here is frozen, and must be killed.
pub async fn follow_orders(monitor: &Monitor, job: &Job, running: &Running, rehearse: Rehearse<'_>) {
    let (mut orders, mut is_suspended) = (job.wanted.subscribe(), false);
    loop {
        let (wanted, mut refusal) = (*orders.borrow_and_update(), None);
        // A preempted job stays in place. Its owner has not asked for the risk that no node can rebuild it later.
        if let (Wanted::Suspended { order, unless_locking: false }, false) = (wanted, is_suspended) {
            match storing::store(monitor, job, running, order, rehearse).await {
                Ok(()) => break,
                Err(_) if *orders.borrow() != wanted => continue,
                // In place, it could not delete those files before they were refused for good.
                Err(error)
                    if matches!(error.downcast_ref(), Some(FileError::OverQuota | FileError::NoSpace)) =>
                {
                    refusal = Some(format!("its /tmp cannot be saved: {error}"))
                }
                Err(error) => {
                    tracing::info!(job = %job.node.attempt.job, "a job is suspended in place: {error:#}")
                }
            }
        }
        let is_to_pause = matches!(wanted, Wanted::Suspended { .. }) && refusal.is_none();
        if is_to_pause && !std::mem::replace(&mut is_suspended, true) {
            refusal = suspend(monitor, job, running, wanted).await.err().map(|error| error.to_string());
        }
        if (!is_to_pause || refusal.is_some()) && std::mem::take(&mut is_suspended) {
            resume(monitor, job, running).await;
        }
        answer(monitor, job, wanted, refusal);
        if let Wanted::Moved { stay } = wanted
            && moving::hand_over(monitor, job, running, stay).await
        {
            break;
        }
        tokio::select! {
            _ = orders.changed() => {}
            never = kill_if_terminated(job), if is_suspended => match never {},
            never = cache::keep_reviewing(&monitor.cache, &job.node, running), if !is_suspended => match never {},
        }
    }
    // If the shim has died, so has the job.
    _ = running.shim.order(FreezerOrder::Abandon).await;
}

pub async fn until_ordered(job: &Job) {
    _ = job.wanted.subscribe().wait_for(|wanted| *wanted != Wanted::Running).await;
}

/// For a step or child whose `run` command has not attached, and is being frozen with the parent. It holds nothing on this
/// node yet, so it obeys by not starting. Returns once it may start.
pub async fn obey_before_attaching(monitor: &Monitor, job: &Job) {
    let mut orders = job.wanted.subscribe();
    loop {
        let wanted = *orders.borrow_and_update();
        if wanted == Wanted::Running {
            return;
        }
        answer(monitor, job, wanted, None);
        _ = orders.changed().await;
    }
}

/// For as long as the job has not started.
pub async fn refuse_orders(monitor: &Monitor, job: &Job) -> Infallible {
    loop {
        until_ordered(job).await;
        tokio::time::sleep(ATTACH_PATIENCE).await;
        answer(monitor, job, *job.wanted.borrow(), Some("it is still starting; try again".into()));
    }
}

async fn suspend(monitor: &Monitor, job: &Job, running: &Running, wanted: Wanted) -> anyhow::Result<()> {
    let check_locks = || {
        let is_spared = matches!(wanted, Wanted::Suspended { unless_locking: true, .. });
        if is_spared { running.check_holds_no_locks() } else { Ok(()) }
    };
    check_locks()?;
    job.presence.lock().await.is_paused = true;
    let frozen =
        monitor.files.sparing_scratch(job.node.attempt, running.shim.order(FreezerOrder::Suspend)).await;
    if frozen.is_err() && job.spec.parent.is_some() {
        tokio::time::sleep(END_PATIENCE).await;
    }
    frozen?;
    check_locks()?;
    // Frozen, it could not delete files that find no room before they are refused for good.
    let settling = monitor.files.settle_scratch(&monitor.mounts, job.node.attempt);
    tokio::time::timeout(moving::time_allowed(job), settling)
        .await
        .map_err(|_| anyhow!("saving its /tmp took too long"))?
        .map_err(|error| anyhow!("its /tmp cannot be saved: {error}"))?;
    // Only now, or a job that refuses to freeze could run on for nothing.
    job.clock.set_running(false);
    running.files.set_allowance(0);
    monitor.cache.lock().remove(job.node.memory_id());
    monitor.cpus.lock().set_suspended(job.node.memory_id(), true);
    running.shim.refresh().await
}

/// The shim's answer does not matter: if it has died, the job is ending anyway.
async fn resume(monitor: &Monitor, job: &Job, running: &Running) {
    monitor.cpus.lock().set_suspended(job.node.memory_id(), false);
    let cache_bytes = monitor.cache.lock().add(&job.node, Instant::now());
    running.shim.set_cache_bytes(cache_bytes).await;
    job.clock.set_running(true);
    let mut presence = job.presence.lock().await;
    _ = running.shim.order(FreezerOrder::Resume).await;
    presence.is_paused = false;
}

fn answer(monitor: &Monitor, job: &Job, wanted: Wanted, refusal: Option<String>) {
    if let Wanted::Suspended { order, .. } = wanted {
        let (node, attempt) = (job.node.compute, job.node.attempt);
        monitor.report(Request::Suspended { node, attempt, order, refusal });
    }
}

/// A suspended job has no CPUs on which it could end by itself.
async fn kill_if_terminated(job: &Job) -> Infallible {
    let stop = job.terminated().await;
    job.stop(stop.state, stop.reason);
    std::future::pending().await
}
