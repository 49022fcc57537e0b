//! Each replica keeps the position of the storage nodes' log, so that they can tell when most of their disks are old.
//! If they have lost changes, no checkpoint is left, and the leader ends the suspended jobs that had nothing else.

use std::sync::Arc;
use std::time::Duration;

use crate::monitor::Monitor;
use crate::state::Command;

/// The loss of changes that are younger than this can go unnoticed.
const PERIOD: Duration = Duration::from_secs(2);

pub async fn keep(monitor: Arc<Monitor>) {
    let mut checked_epoch = 0;
    loop {
        if let Some(position) = monitor.storage.log_position().await {
            *monitor.storage_position.lock() = Some(position);
            if monitor.group.status().is_leader
                && position.recovery_epoch() > checked_epoch
                && end_jobs_without_checkpoints(&monitor).await.is_some()
            {
                checked_epoch = position.recovery_epoch();
            }
            if let Err(error) = monitor.group.keep_storage_position(position).await {
                tracing::warn!(%error, "cannot save the position of the storage nodes' log");
            }
        }
        tokio::time::sleep(PERIOD).await;
    }
}

async fn end_jobs_without_checkpoints(monitor: &Monitor) -> Option<()> {
    let stored = monitor.read(|state| state.queue.stored_checkpoints());
    if stored.is_empty() {
        return Some(());
    }
    let found = tokio::time::timeout(PERIOD, monitor.storage.list_checkpoints()).await.ok()?.ok()?;
    for (job, key) in stored.into_iter().filter(|&(job, _)| found.iter().all(|id| id.job != job)) {
        monitor.propose(Command::CheckpointLost { job, key }).await.ok()?;
    }
    Some(())
}
