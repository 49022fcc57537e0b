//! `splitkernel recover`

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use sk_protocol::config::RackConfig;
use sk_protocol::ids::NodeName;
use sk_protocol::manager::RackStatus;
use sk_protocol::storage::NAMES_LOG_IS_BEHIND;
use sk_transport::Endpoint;

use crate::output;
use crate::rack::{Rack, observer};

const POLL: Duration = Duration::from_millis(100);
const SETTLING_WAIT: Duration = Duration::from_secs(10);

/// A restarted manager or storage node cannot tell whether its disk is current, so with no leader it waits to hear
/// from every member of its group. This ends that wait. If one of the remaining disks is old or empty, changes that
/// only the missing member still had are lost. So for a storage node it also ends all running jobs and mounts, which
/// may have seen those changes.
///
/// Two of the group's three members must still run, and a spare storage node cannot stand in for one. If two are gone,
/// first start one of them again with an empty disk.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Arguments {
    /// The members that will not answer, as `status` names them
    #[arg(long, value_name = "NODE", value_delimiter = ',')]
    without: Vec<NodeName>,
    /// Let the storage nodes go on from the disks that they have, though the managers have seen later changes
    ///
    /// Those changes to files are lost for good, and all running jobs and mounts end.
    #[arg(long)]
    accept_loss: bool,
}

pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<()> {
    let (config, endpoint) = rack.connect()?;
    if arguments.accept_loss {
        return accept_loss(&config, &endpoint).await;
    }
    for missing in arguments.without {
        let waiting = sk_consensus::proceed_without(&endpoint, &config, missing).await;
        ensure!(
            !waiting.is_empty(),
            "no node is waiting for {missing}; `splitkernel status` shows how the rack is"
        );
        for node in waiting {
            output::print(format_args!("{node} no longer waits for {missing}."))?;
        }
    }
    Ok(())
}

/// Returns once the status no longer shows the loss, so that `up` can follow.
async fn accept_loss(config: &RackConfig, endpoint: &Endpoint) -> Result<()> {
    let mut waiting = BTreeSet::from_iter(sk_consensus::accept_loss(endpoint, config).await);
    ensure!(
        !waiting.is_empty(),
        "no storage node is waiting for that; `splitkernel status` shows how the rack is"
    );
    let (manager, deadline) = (observer(config, endpoint), Instant::now() + SETTLING_WAIT);
    while Instant::now() < deadline
        && manager.status().await.is_ok_and(|status| lost_changes(&status).is_some())
    {
        tokio::time::sleep(POLL).await;
        // Some may have found the loss later than the first.
        waiting.extend(sk_consensus::accept_loss(endpoint, config).await);
    }
    waiting
        .iter()
        .try_for_each(|node| output::print(format_args!("{node} goes on without the lost changes.")))
}

/// What a storage node says that waits for the operator to accept a loss.
pub fn lost_changes(status: &RackStatus) -> Option<&str> {
    let behind = status.nodes.iter().find(|node| node.details.get(NAMES_LOG_IS_BEHIND) == Some(&1));
    behind?.note.as_deref()
}
