//! `splitkernel start`

use std::time::Duration;

use anyhow::{Result, ensure};
use sk_membership::ManagerClient;
use sk_protocol::ids::{Incarnation, NodeName};
use sk_protocol::manager::NodeState;
use sk_transport::MetricsRpc;
use tokio::time::{sleep, timeout};

use crate::host::{self, Host, Started};
use crate::output;
use crate::rack::{Rack, observer};

const POLL: Duration = Duration::from_millis(20);
const LISTEN_WAIT: Duration = Duration::from_secs(30);
/// A node may be unable to catch up until others have been started, so this must not be long.
const CATCH_UP_WAIT: Duration = Duration::from_secs(5);
const VIEW_WAIT: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Arguments {
    /// Such as memory-2
    node: NodeName,
    /// Return as soon as the node listens, before it has caught up
    #[arg(long)]
    no_wait: bool,
}

pub async fn execute(rack: &Rack, Arguments { node, no_wait }: Arguments) -> Result<()> {
    let (config, endpoint) = rack.connect()?;
    ensure!(config.nodes.contains_key(&node), "this rack has no {node}; `splitkernel nodes` lists its nodes");
    host::require_fitness_for(node.role)?;
    let manager = observer(&config, &endpoint);
    let last_life = if no_wait { None } else { incarnation(&manager, node).await };

    let started = {
        let host = Host::lock(rack)?;
        if host.is_running(&node.to_string()) {
            output::notice(format_args!("{node} is running already"));
            return Ok(());
        }
        host.start_node(&config, node)?
    };
    let probe = endpoint.client::<MetricsRpc>(node, &config.nodes[&node].address);
    let listens = holds_within(LISTEN_WAIT, &started, async || probe.call((), LISTEN_WAIT).await.is_ok());
    ensure!(listens.await?, "{node} does not answer; see its log in {}/logs", rack.dir().display());

    // Until the node has joined, the manager may still show its last life as up.
    let is_up = async || {
        (last_life.is_none() || incarnation(&manager, node).await > last_life)
            && manager.status().await.is_ok_and(|status| {
                status.nodes.iter().any(|info| info.name == node && info.state == NodeState::Up)
            })
    };
    if !no_wait && !holds_within(CATCH_UP_WAIT, &started, is_up).await? {
        output::notice(format_args!("{node} is still catching up; `splitkernel nodes` shows when it is up"));
    }
    Ok(())
}

async fn incarnation(manager: &ManagerClient, node: NodeName) -> Option<Incarnation> {
    let view = timeout(VIEW_WAIT, manager.view()).await.ok()?.ok()?;
    view.members.get(&node).map(|member| member.incarnation)
}

/// Fails if the node's process ends.
async fn holds_within(limit: Duration, started: &Started, condition: impl AsyncFn() -> bool) -> Result<bool> {
    let wait = async {
        while !condition().await {
            started.check()?;
            sleep(POLL).await;
        }
        Ok(true)
    };
    timeout(limit, wait).await.unwrap_or(Ok(false))
}
