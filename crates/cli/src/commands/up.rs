//! `splitkernel up`

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use sk_protocol::config::RackConfig;
use sk_protocol::ids::{NodeName, Role};
use sk_protocol::manager::{NodeState, RackStatus};
use sk_storage_client::StorageClient;
use sk_sys::spill_claim::SpillClaim;

use super::{credentials, recover};
use crate::host::{self, Disk, Host, Shape, Started};
use crate::interruptions::Interruptions;
use crate::output;
use crate::rack::{Rack, observer};

const TIMEOUT: Duration = Duration::from_secs(90);
const POLL: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    shape: Shape,
}

pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<()> {
    let config = bring_up(rack, &arguments.shape).await?;
    let [managers, compute, memory, storage] = Role::ALL.map(|role| config.nodes_of(role).count());
    output::print(format_args!(
        "The rack is up: {compute} compute, {memory} memory and {storage} storage nodes, and {managers} managers.\n\
         Its files are at {}, and jobs see them at /rack.",
        rack.files_dir().display()
    ))
}

/// If this fails, whatever it started is stopped again, unless it has joined nodes that were running.
pub async fn bring_up(rack: &Rack, shape: &Shape) -> Result<RackConfig> {
    shape.check()?;
    host::require_fitness_for(Role::Compute)?;
    host::require_fitness_for(host::Machine::Login)?;
    let mut interruptions = Interruptions::catch()?;
    let host = Host::lock(rack)?;
    let is_new = !rack.config_path().exists();
    if !is_new {
        check_disks(&host, &rack.config()?)?;
    }
    let config = configure(rack, &host, shape)?;
    credentials::issue_missing(rack, &config)?;

    let was_running = config.nodes.keys().any(|node| host.is_running(&node.to_string()));
    if !was_running {
        // No job's pages have outlasted the rack, so its disks' free room is shared out anew.
        config.nodes_of(Role::Memory).for_each(|(_, node)| SpillClaim::withdraw(&node.data_dir));
    }
    let mut started = Vec::new();
    let outcome = tokio::select! {
        outcome = start_and_wait(rack, &host, &config, is_new, &mut started) => outcome,
        how = interruptions.next() => Err(anyhow::anyhow!(how)),
    };
    // In a running rack they may hold the only copies of something by now.
    if outcome.as_ref().is_err_and(|error| !error.is::<LostChanges>()) && !was_running {
        host.stop(started)?;
    }
    outcome.map(|()| config)
}

/// A rack that this build refuses must stay whole for the release that wrote it. That release could read neither a file
/// with the rack's id, nor the disks that the other nodes would have converted meanwhile.
fn check_disks(host: &Host, config: &RackConfig) -> Result<()> {
    let mut stopped = config.nodes.iter().filter(|(name, _)| !host.is_running(&name.to_string()));
    stopped.try_for_each(|(&name, node)| Disk::check(&node.data_dir, name))
}

/// Rewrites the rack's file only if the options change it, so that an operator's comments stay.
fn configure(rack: &Rack, host: &Host, shape: &Shape) -> Result<RackConfig> {
    let before = rack.config_path().exists().then(|| rack.config_as_written()).transpose()?;
    let after = shape.apply(before.clone(), rack.dir())?;
    if let Some(before) = &before {
        let changed = |name: &NodeName| {
            before.trusted_network != after.trusted_network
                || before.nodes[name] != after.nodes[name]
                || (name.role == Role::Memory && before.spill != after.spill)
        };
        if let Some(name) =
            before.nodes.keys().find(|name| changed(name) && host.is_running(&name.to_string()))
        {
            bail!("{name} is running with other settings; run `splitkernel down` first");
        }
    }
    if before.as_ref() != Some(&after) {
        rack.write_config(&after)?;
    }
    if after.id.is_none() || is_to_be_founded(host, &rack.config()?) {
        rack.give_id(Disk::rack_ids(&rack.config()?)?)?;
    }
    rack.config()
}

/// Whether no manager or storage node has a disk yet, as in a new rack or one that is installed again.
fn is_to_be_founded(host: &Host, config: &RackConfig) -> bool {
    let mut replicas = config.nodes_of(Role::Manager).chain(config.nodes_of(Role::Storage));
    replicas.all(|(name, node)| !host.is_running(&name.to_string()) && Disk::is_unused(&node.data_dir))
}

/// The storage nodes wait for the operator, whose commands need the rack to go on running.
#[derive(Debug, thiserror::Error)]
#[error("the rack's nodes run, but serve nothing: {0}")]
struct LostChanges(String);

async fn start_and_wait(
    rack: &Rack,
    host: &Host<'_>,
    config: &RackConfig,
    is_new: bool,
    started: &mut Vec<Started>,
) -> Result<()> {
    let progress = output::spinner("starting the nodes");
    for &node in config.nodes.keys().filter(|node| !host.is_running(&node.to_string())) {
        started.push(host.start_node(config, node)?);
    }
    started.extend(host.start_mount(config)?);

    let endpoint = rack.connect()?.1;
    let (manager, storage) = (observer(config, &endpoint), StorageClient::new(endpoint.clone(), config));
    let deadline = Instant::now() + TIMEOUT;
    loop {
        tokio::time::sleep(POLL).await;
        started.iter().try_for_each(Started::check)?;
        let obstacle = match manager.status().await {
            Ok(status) => match recover::lost_changes(&status) {
                Some(loss) => return Err(LostChanges(loss.into()).into()),
                None => match obstacle(config, &status, is_new) {
                    None => version_obstacle(&storage, &status).await,
                    obstacle => obstacle,
                },
            },
            Err(error) => Some(error.to_string()),
        };
        let unmounted = !host.is_mounted()?;
        let Some(obstacle) = obstacle.or(unmounted.then(|| "its files are not mounted".into())) else {
            return Ok(());
        };
        ensure!(
            Instant::now() < deadline,
            "the rack did not come up: {obstacle}; see {}/logs",
            rack.dir().display()
        );
        progress.set_message(obstacle);
    }
}

/// Until the storage nodes know the rack's version, they refuse extended attributes, checkpoints and snapshots.
async fn version_obstacle(storage: &StorageClient, status: &RackStatus) -> Option<String> {
    let heard = tokio::time::timeout(Duration::from_secs(5), storage.await_version(status.version)).await;
    (heard != Ok(Ok(()))).then(|| "the storage nodes have not heard of its version".into())
}

/// Why jobs cannot run yet. An old rack may have repairs to do, which jobs need not wait for.
fn obstacle(config: &RackConfig, status: &RackStatus, is_new: bool) -> Option<String> {
    // The managers first hear of a node that was added after their start when it joins.
    let is_listed = |name| status.nodes.iter().any(|node| node.name == name);
    if let Some(added) = config.nodes.keys().find(|&&name| name.role != Role::Manager && !is_listed(name)) {
        return Some(format!("{added} has not joined"));
    }
    let mut nodes = status.nodes.iter().filter(|node| config.nodes.contains_key(&node.name));
    if let Some(late) =
        nodes.find(|node| matches!(node.state, NodeState::Down | NodeState::Joining | NodeState::Sick))
    {
        let note = late.note.as_ref().map(|note| format!(" ({note})")).unwrap_or_default();
        return Some(format!("{} is {}{note}", late.name, late.state));
    }
    if let Some(upgrade) = status.upgrade.as_ref().filter(|upgrade| upgrade.waits_for.is_empty()) {
        return Some(format!("its version is rising to {}", upgrade.to));
    }
    let runs_jobs = config.nodes_of(Role::Compute).next().is_some();
    let is_ready =
        status.leader.is_some() && (status.admitting || !runs_jobs) && (status.fully_replicated || !is_new);
    (!is_ready).then(|| status.problems.join("; "))
}
