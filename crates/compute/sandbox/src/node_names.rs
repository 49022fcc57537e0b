//! The addresses of the rack's nodes, for jobs' `/etc/hosts`. Programs that run under Slurm take node names for host names.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sk_membership::Membership;
use sk_protocol::config::RackConfig;
use sk_protocol::ids::{NodeName, Role};
use sk_protocol::view::RackView;
use tokio::task::JoinSet;
use tokio::time::timeout;

/// The configuration may give a node by a host name, whose address can change.
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
/// A slow name server delays the node's start by no more than this.
const FIRST_LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

pub type NodeAddresses = BTreeMap<NodeName, IpAddr>;

#[derive(Clone, Default)]
pub struct NodeNames(Arc<Mutex<NodeAddresses>>);

impl NodeNames {
    pub async fn start(config: Arc<RackConfig>, membership: &Membership) -> Self {
        let (names, mut views) = (Self::default(), membership.watch());
        let mut nodes = listed_nodes(&config, &views.borrow());
        _ = timeout(FIRST_LOOKUP_TIMEOUT, names.refresh(&nodes)).await;
        let kept_fresh = names.clone();
        tokio::spawn(async move {
            loop {
                kept_fresh.refresh(&nodes).await;
                let change =
                    async { views.wait_for(|view| listed_nodes(&config, view) != nodes).await.is_ok() };
                if timeout(REFRESH_INTERVAL, change).await == Ok(false) {
                    return;
                }
                nodes = listed_nodes(&config, &views.borrow());
            }
        });
        names
    }

    pub fn addresses(&self) -> NodeAddresses {
        self.0.lock().clone()
    }

    /// A node that cannot be looked up keeps its last address.
    async fn refresh(&self, nodes: &BTreeMap<NodeName, String>) {
        let mut lookups = JoinSet::new();
        for (&name, address) in nodes {
            let (known, address) = (self.0.clone(), address.clone());
            lookups.spawn(async move {
                match tokio::net::lookup_host(&address).await {
                    Ok(found) => known.lock().extend(found.take(1).map(|found| (name, found.ip()))),
                    Err(error) => tracing::debug!(%error, %name, "cannot look up {address} for jobs"),
                }
            });
        }
        lookups.join_all().await;
    }
}

/// The view has the nodes that were added or moved since this node read the rack's file.
fn listed_nodes(config: &RackConfig, view: &RackView) -> BTreeMap<NodeName, String> {
    let configured = config.nodes.iter().map(|(&name, node)| (name, node.address.clone()));
    configured.chain(view.members.iter().map(|(&name, member)| (name, member.address.clone()))).collect()
}

/// The machine's own `hosts` file with the rack's nodes added. For a name or an address, the first line that has it counts.
///
/// So the nodes come first, and among those of one machine the job's own. But a loopback address must stay `localhost`'s.
pub fn hosts_file(machines: &[u8], own: NodeName, addresses: &NodeAddresses) -> Vec<u8> {
    let mut nodes: Vec<_> = addresses.iter().collect();
    nodes.sort_by_key(|&(&name, _)| (name != own, name.role != Role::Compute));
    let lines = |are_loopback| -> String {
        let chosen = nodes.iter().filter(|(_, address)| address.is_loopback() == are_loopback);
        chosen.map(|(name, address)| format!("{address} {name}\n")).collect()
    };
    [lines(false).as_bytes(), machines.trim_ascii_end(), b"\n", lines(true).as_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machines_address_is_named_after_the_jobs_node_and_loopback_after_localhost() {
        let nodes = [("manager-0", "10.0.0.1"), ("compute-0", "127.0.0.1"), ("compute-1", "10.0.0.1")];
        let addresses = nodes.map(|(name, address)| (name.parse().unwrap(), address.parse().unwrap())).into();
        let file = hosts_file(b"127.0.0.1 localhost", "compute-1".parse().unwrap(), &addresses);
        assert_eq!(
            file,
            b"10.0.0.1 compute-1\n10.0.0.1 manager-0\n127.0.0.1 localhost\n127.0.0.1 compute-0\n"
        );
    }
}
