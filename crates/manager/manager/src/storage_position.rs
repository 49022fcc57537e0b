//! Each replica keeps the position of the storage nodes' log, so that they can tell when most of their disks are old.

use std::sync::Arc;
use std::time::Duration;

use crate::monitor::Monitor;

/// The loss of changes that are younger than this can go unnoticed.
const PERIOD: Duration = Duration::from_secs(2);

pub async fn keep(monitor: Arc<Monitor>) {
    loop {
        if let Some(position) = monitor.storage.log_position().await {
            *monitor.storage_position.lock() = Some(position);
            if let Err(error) = monitor.group.keep_storage_position(position).await {
                tracing::warn!(%error, "cannot save the position of the storage nodes' log");
            }
        }
        tokio::time::sleep(PERIOD).await;
    }
}
