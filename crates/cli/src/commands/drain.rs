//! `splitkernel drain`

use std::time::Duration;

use anyhow::{Context, Result, bail};
use sk_membership::ManagerClient;
use sk_protocol::ids::NodeName;
use sk_protocol::manager::{NodeInfo, NodeState};
use sk_protocol::size::ByteSize;

use crate::output;
use crate::rack::Rack;

const POLL: Duration = Duration::from_millis(200);
const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    /// Such as memory-2
    node: NodeName,
    /// Start the drain and return; `nodes` shows `drained` when it is done
    #[arg(long)]
    no_wait: bool,
    /// Put the node back into service. Restarting it does so too
    #[arg(long)]
    undo: bool,
}

pub async fn execute(rack: &Rack, Arguments { node, no_wait, undo }: Arguments) -> Result<()> {
    let (config, endpoint) = rack.connect()?;
    let manager =
        ManagerClient::new(&endpoint, &config).with_timeout(TIMEOUT).on_wait(|why| output::notice(why));
    manager.drain(node, !undo).await?;
    if undo || no_wait {
        return Ok(());
    }
    let spinner = output::spinner(format!("draining {node}"));
    loop {
        let status = manager.status().await?;
        let info =
            status.nodes.iter().find(|info| info.name == node).context("the node has left the rack")?;
        match info.state {
            NodeState::Drained => break,
            // A replica without a leader may be behind.
            _ if status.leader.is_none() => {}
            NodeState::Draining => spinner.set_message(progress(info)),
            state => {
                bail!("{node} is {state} now, and not drained; `splitkernel status` shows how the rack is")
            }
        }
        tokio::time::sleep(POLL).await;
    }
    drop(spinner);
    output::print(format_args!("{node} is drained, and may be switched off."))
}

fn progress(node: &NodeInfo) -> String {
    let left = node.note.clone().unwrap_or_else(|| format!("{} left", ByteSize(node.used_bytes)));
    format!("draining {}: {}", node.name, output::harmless(&left))
}
