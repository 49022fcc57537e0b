//! `splitkernel down`

use std::time::Duration;

use anyhow::Result;
use sk_protocol::ids::Role;
use sk_storage_client::StorageClient;

use crate::host::Host;
use crate::rack::Rack;

/// The storage nodes may have no leader, and the rack must stop all the same.
const POSITION_TIMEOUT: Duration = Duration::from_secs(2);

pub async fn execute(rack: &Rack) -> Result<()> {
    if !Host::was_used(rack) {
        return Ok(());
    }
    let host = Host::lock(rack)?;
    if let Ok((config, endpoint)) = rack.connect()
        && host.runs_any(&config, Role::Storage)
        && host.runs_any(&config, Role::Manager)
    {
        host.stop_writers(&config)?;
        // With this position, the next start can tell whether the storage nodes' disks are still the same.
        let keep = async {
            if let Some(position) = StorageClient::new(endpoint.clone(), &config).log_position().await {
                sk_consensus::keep_storage_position(&endpoint, &config, position).await;
            }
        };
        _ = tokio::time::timeout(POSITION_TIMEOUT, keep).await;
    }
    host.stop_all()
}
