//! How the commands for snapshots and quotas reach the storage nodes.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use sk_protocol::storage::AdminChange;
use sk_storage_client::StorageClient;
use sk_transport::Peer;

use crate::job::Queue;

/// An election takes far less.
const TIMEOUT: Duration = Duration::from_secs(30);

/// A refusal by the storage nodes comes as their `FileError`.
pub async fn administer(queue: &Queue, change: AdminChange) -> Result<()> {
    // The storage nodes would not even take the connection.
    ensure!(
        *queue.endpoint.identity() == Peer::Admin,
        "only the rack's administrator may do that, and not in a job"
    );
    let storage = StorageClient::new(queue.endpoint.clone(), &queue.config);
    let answer = tokio::time::timeout(TIMEOUT, storage.administer(change)).await;
    Ok(answer.ok().context("the storage nodes do not answer; `splitkernel status` says why")??)
}
