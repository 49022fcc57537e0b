//! `splitkernel recover`

use anyhow::{Result, ensure};
use sk_protocol::ids::NodeName;

use crate::output;
use crate::rack::Rack;

/// A restarted manager or storage node cannot tell whether its disk is current, so with no leader it waits to hear
/// from every member of its group. This ends that wait. If one of the remaining disks is old or empty, changes that
/// only the missing member still had are lost. So for a storage node it also ends all running jobs and mounts, which
/// may have seen those changes.
///
/// Two of the group's three members must still run, and a spare storage node cannot stand in for one. If two are gone,
/// first start one of them again with an empty disk.
#[derive(clap::Args)]
pub struct Arguments {
    /// The members that will not answer, as `status` names them
    #[arg(long, value_name = "NODE", required = true, value_delimiter = ',')]
    without: Vec<NodeName>,
}

pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<()> {
    let (config, endpoint) = rack.connect()?;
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
