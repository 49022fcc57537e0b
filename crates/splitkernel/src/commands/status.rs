//! `splitkernel status`

use std::time::Duration;

use anyhow::Result;
use sk_protocol::ids::Role;
use sk_protocol::manager::{NodeState, RackStatus};
use sk_protocol::size::ByteSize;
use sk_protocol::storage::{FileError, NamesRequest};
use sk_storage_client::StorageClient;
use sk_transport::Peer;
use tokio::time::timeout;

use crate::output;
use crate::rack::{Rack, observer};

/// After this the manager's word stands. It hears by itself of storage nodes that do not answer.
const COPIES_TIMEOUT: Duration = Duration::from_millis(1300);

#[derive(clap::Args)]
pub struct Arguments {
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<()> {
    let (config, endpoint) = rack.connect()?;
    let mut status = observer(&config, &endpoint).status().await?;
    // Nodes allow a new chunk a second for its last copy before they tell the manager. Only root may ask them directly.
    if status.fully_replicated && *endpoint.identity() == Peer::Admin && !rack.is_seen_from_a_job() {
        let storage = StorageClient::new(endpoint, &config);
        if timeout(COPIES_TIMEOUT, storage.ask(NamesRequest::AwaitCopies)).await
            == Ok(Err(FileError::NotDurable))
        {
            status.fully_replicated = false;
            status.problems.push("some new chunks are short of copies".into());
        }
    }
    if arguments.json { output::print_json(&status) } else { output::print(describe(&status)) }
}

fn describe(status: &RackStatus) -> String {
    let nodes = Role::ALL.map(|role| {
        let nodes = || status.nodes.iter().filter(|node| node.name.role == role);
        format!("{}/{} {role}", nodes().filter(|node| node.state == NodeState::Up).count(), nodes().count())
    });
    let mut lines = vec![
        format!("Leader    {}", status.leader.map_or("none".into(), |leader| leader.to_string())),
        format!("Nodes up  {}", nodes.join(", ")),
        format!("Copies    {}", if status.fully_replicated { "all present" } else { "some are missing" }),
        format!("Jobs      {} running, {} waiting", status.running_jobs, status.pending_jobs),
        format!(
            "Memory    {} of {} reserved",
            ByteSize(status.reserved_bytes),
            ByteSize(status.reservable_bytes)
        ),
    ];
    lines.extend(status.problems.iter().map(|problem| format!("Problem   {problem}")));
    lines.join("\n")
}
