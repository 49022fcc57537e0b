//! `splitkernel status`

use anyhow::Result;
use sk_protocol::ids::Role;
use sk_protocol::manager::{NodeState, RackStatus};
use sk_protocol::size::ByteSize;

use crate::output;
use crate::rack::{Rack, observer};

#[derive(clap::Args)]
pub struct Arguments {
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<()> {
    let (config, endpoint) = rack.connect()?;
    let status = observer(&config, &endpoint).confirmed_status().await?;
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
        format!("Version   {}", status.version),
    ];
    lines
        .extend(status.waiting_for.iter().map(|(what, jobs)| format!("Queue     {jobs} waiting for {what}")));
    if let Some(upgrade) = &status.upgrade {
        lines.push(format!("Upgrade   under way, to version {}", upgrade.to));
        lines.extend(upgrade.waits_for.iter().map(|obstacle| format!("Waits for {obstacle}")));
    }
    lines.extend(status.lost_jobs.iter().map(|which| format!("Lost      {which}")));
    lines.extend(status.problems.iter().map(|problem| format!("Problem   {problem}")));
    lines.join("\n")
}
