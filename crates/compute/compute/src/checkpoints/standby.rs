//! Takes checkpoints of a job that goes on running, for the case that this node fails.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use sk_protocol::checkpoints::Schedule;
use sk_protocol::manager::Request;
use sk_protocol::placement::Pressure;
use sk_protocol::size::GIB;

use super::{Purpose, list, save, thaw, unless_ended};
use crate::jobs::{Job, Presence};
use crate::monitor::Monitor;
use crate::moving::save_ahead;
use crate::shim::FreezerOrder;

const DEFAULT_INTERVAL: Duration = Duration::from_secs(600);
/// Unless it has asked for more, a job runs so many times as long as its last checkpoint took before it gets the next.
const RUNS_PER_COST: u32 = 64;
/// What a job's first checkpoint is expected to take, for each GiB in its cache.
const FIRST_COST_PER_GIB: Duration = Duration::from_secs(2);
/// After a void or a refusal, the next try comes no sooner than this. It doubles with each refusal.
const FIRST_RETRY: Duration = Duration::from_secs(2);
/// Only the names group knows whether somebody else has voided a checkpoint.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// `checkpoint` returns after the manager has heard, so that `jobs` agrees with it. It does not depend on that.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// How long a job runs between a try that has taken `cost` and the next.
///
/// `setbacks` is 0 while that checkpoint is valid, 1 once it is void, and counts the refusals in a row.
fn gap(schedule: Schedule, cost: Duration, setbacks: u32) -> Duration {
    let affordable = cost * RUNS_PER_COST;
    let usual = match schedule {
        Schedule::Every { seconds } => Duration::from_secs(seconds.max(1)),
        _ => DEFAULT_INTERVAL.max(affordable),
    };
    match setbacks {
        0 => usual,
        _ => usual.min(affordable.max(FIRST_RETRY * (1 << (setbacks - 1).min(16)))),
    }
}

/// Keeps a running job supplied with checkpoints, until it ends or leaves.
pub async fn keep_protecting(monitor: Arc<Monitor>, job: Arc<Job>) {
    let schedule = job.spec.checkpoint_schedule();
    let mut is_due = job.earlier.get().is_some_and(|it| it.was_protected);
    let mut version = monitor.membership.view().version;
    loop {
        if is_due {
            version = monitor.membership.view().version;
            _ = take(monitor.clone(), job.clone()).await;
        }
        let mut presence = job.presence.lock().await;
        if let Some(reason) = drop_if_void(&monitor, &job, &mut presence).await {
            presence.tries.setbacks = presence.tries.setbacks.max(1);
            report(&monitor, &job, Some(reason)).await;
        }
        let (tries, is_paused) = (presence.tries, presence.is_paused || !presence.is_here);
        // A checkpoint from before an upgrade lacks the newer version's precautions.
        let is_outdated = presence.checkpoint.is_some() && version < monitor.membership.view().version;
        drop(presence);
        let cached_bytes = job.running.get().map_or(0, |it| it.shim.last_status().cached_bytes);
        let cost =
            if tries.cost.is_zero() { FIRST_COST_PER_GIB * (cached_bytes / GIB) as u32 } else { tries.cost };
        let due_at =
            tries.ended_at.saturating_add(gap(schedule, cost, tries.setbacks.max(is_outdated.into())));
        is_due = tokio::select! {
            biased;
            () = job.ending() => return,
            () = job.clock.reaches(due_at), if !is_paused => true,
            () = tokio::time::sleep(CHECK_INTERVAL) => false,
        };
    }
}

/// Never cancel it.
pub async fn take(monitor: Arc<Monitor>, job: Arc<Job>) -> anyhow::Result<()> {
    if job.spec.checkpoint_schedule() == Schedule::Never {
        bail!("that takes a batch job on one node, with --requeue and without --no-checkpoint");
    }
    unless_ended(&job, async {
        job.clock.has_started().await;
        Ok(())
    })
    .await?;
    let mut presence = job.presence.lock().await;
    ensure!(presence.is_here, "it has left this node");
    ensure!(!presence.is_paused, "it is suspended or frozen");
    let (running, began) = (job.running.get().context("it has yet to start")?, Instant::now());
    let prepare = async {
        if let Some(shortage) = shortage(&monitor, Pressure::High) {
            bail!(shortage);
        }
        if presence.listed_since.is_none() {
            list(&monitor, &job, &mut presence).await?;
        }
        save_ahead(&monitor, &job, running, true).await?;
        // A job that has been refused probably will be again, and should be spared the flush.
        if presence.checkpoint.is_none() || presence.tries.setbacks > 0 {
            running.shim.order(FreezerOrder::Describe).await?;
        }
        running.shim.flush_before_saving().await
    };
    let mut outcome = unless_ended(&job, prepare).await;
    if outcome.is_ok() {
        outcome = save(&monitor, &job, running, &mut presence, Purpose::Standby).await.map(drop);
        thaw(running, &presence).await;
    }
    let tries = &mut presence.tries;
    (tries.ended_at, tries.cost) = (job.clock.elapsed(), began.elapsed());
    tries.setbacks = if outcome.is_ok() { 0 } else { tries.setbacks + 1 };
    drop(presence);
    report(&monitor, &job, outcome.as_ref().err().map(|error| format!("{error:#}"))).await;
    outcome
}

/// Gives the reason if the job has just been found to have lost its checkpoint.
async fn drop_if_void(monitor: &Monitor, job: &Job, presence: &mut Presence) -> Option<String> {
    let (checkpoint, _) = presence.checkpoint.as_ref().filter(|_| presence.is_here)?;
    // That node has dropped its part already.
    if let Some(shortage) = shortage(monitor, Pressure::Full) {
        checkpoint.void(&shortage).await;
    }
    let reason = checkpoint.check().await.err()?;
    presence.checkpoint = None;
    _ = job.running.get()?.shim.order(FreezerOrder::Forget { except: None }).await;
    Some(reason)
}

fn shortage(monitor: &Monitor, least: Pressure) -> Option<String> {
    let view = monitor.membership.view();
    let mut rooms = view.placement.rooms.iter().filter(|(name, _)| view.placement.uses(**name));
    let (name, _) = rooms.find(|(_, room)| (least..=Pressure::Full).contains(&room.pressure))?;
    Some(format!("{name} is short of room"))
}

async fn report(monitor: &Monitor, job: &Job, lack: Option<String>) {
    lack.as_ref().inspect(
        |reason| tracing::info!(job = %job.node.attempt.job, reason, "a job has no fresh checkpoint"),
    );
    let note = Request::NoteCheckpoint {
        node: job.node.compute,
        attempt: job.node.attempt,
        stay: job.node.stay,
        lack,
    };
    _ = tokio::time::timeout(REPORT_TIMEOUT, monitor.membership.manager().report(note)).await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checkpoints_take_under_two_percent_of_a_job_that_has_not_asked_for_more() {
        let seconds =
            |schedule, cost_ms, setbacks| gap(schedule, Duration::from_millis(cost_ms), setbacks).as_secs();
        assert_eq!([0, 1, 3, 99].map(|setbacks| seconds(Schedule::Default, 10, setbacks)), [600, 2, 8, 600]);
        assert_eq!([0, 1].map(|setbacks| seconds(Schedule::Default, 50_000, setbacks)), [3200; 2]);
        assert_eq!([0, 9].map(|setbacks| seconds(Schedule::Every { seconds: 5 }, 1000, setbacks)), [5; 2]);
    }
}
