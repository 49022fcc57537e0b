//! `splitkernel nodes`

use std::path::PathBuf;

use anyhow::Result;
use sk_membership::ManagerError;
use sk_protocol::config::RackConfig;
use sk_protocol::ids::Role;
use sk_protocol::manager::{NodeInfo, NodeState};
use sk_protocol::size::ByteSize;

use crate::host::Host;
use crate::output;
use crate::rack::{Rack, observer};

#[derive(clap::Args)]
pub struct Arguments {
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// What the manager knows of a node, and what this host does.
#[derive(serde::Serialize)]
struct Entry {
    #[serde(flatten)]
    node: NodeInfo,
    role: Role,
    pid: Option<u32>,
    data_dir: Option<PathBuf>,
}

pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<()> {
    let (config, endpoint) = rack.connect()?;
    let pid = |name: &dyn ToString| Host::process_of(rack, &name.to_string()).map(|process| process.pid);
    let nodes = match observer(&config, &endpoint).status().await {
        Ok(status) => status.nodes,
        // The pids and disks are still of use to whoever has to bring the rack back.
        Err(error @ ManagerError::Unavailable(_)) if Host::was_used(rack) => {
            output::notice(error);
            none_serving(&config)
        }
        Err(error) => return Err(error.into()),
    };
    let entries = nodes.into_iter().map(|node| Entry {
        role: node.name.role,
        pid: pid(&node.name),
        data_dir: config.nodes.get(&node.name).map(|listed| listed.data_dir.clone()),
        node,
    });
    if arguments.json {
        return output::print_json(&entries.collect::<Vec<_>>());
    }
    output::print_table(
        ["NODE", "STATE", "ADDRESS", "PID", "USED", "CAPACITY", "CPUS", "VERSION", "NOTE"],
        entries.map(row),
    )
}

fn none_serving(config: &RackConfig) -> Vec<NodeInfo> {
    let nodes = config.nodes.iter().map(|(&name, node)| NodeInfo {
        name,
        state: NodeState::Down,
        version: None,
        domain: Some(node.failure_domain(name)),
        address: node.address.clone(),
        used_bytes: 0,
        capacity_bytes: node.capacity.unwrap_or_default().0,
        cpus: 0,
        allocated_cpus: 0,
        jobs: 0,
        note: Some("no manager answers".into()),
        details: Default::default(),
    });
    nodes.collect()
}

fn row(Entry { node, role, pid, .. }: Entry) -> [String; 9] {
    let size = |bytes| if role == Role::Manager { "-".into() } else { ByteSize(bytes).to_string() };
    [
        node.name.to_string(),
        node.state.to_string(),
        node.address,
        pid.map_or("-".into(), |pid| pid.to_string()),
        size(node.used_bytes),
        size(node.capacity_bytes),
        if role == Role::Compute { format!("{}/{}", node.allocated_cpus, node.cpus) } else { "-".into() },
        node.version.map_or("-".into(), |version| version.to_string()),
        node.note.unwrap_or_default(),
    ]
}
