//! Starts the monitor's parts.

use std::sync::Arc;

use anyhow::Context;
use sk_membership::Membership;
use sk_protocol::config::NodeConfig;
use sk_protocol::ids::Role;
use sk_protocol::memory::{CHANGES, MemoryRpc};
use sk_protocol::size::ByteSize;
use sk_transport::NodeContext;

use crate::budget::Budget;
use crate::disk::Disk;
use crate::frames::{Hardware, Pool};
use crate::monitor::Monitor;
use crate::service::pollers::Pollers;
use crate::service::{changes, queries, reads, repair, scrub, tiering};
use crate::status;

pub async fn run(context: NodeContext) -> anyhow::Result<()> {
    let capacity = context.node().capacity;
    let capacity =
        capacity.with_context(|| format!("give {} a capacity in the rack's file", context.name))?;
    let least = ByteSize(Budget::CAPACITY_BYTES_MIN);
    anyhow::ensure!(
        capacity >= least,
        "a memory node needs a capacity of at least {least}; raise {}'s",
        context.name
    );
    let disk = open_disk(&context, capacity.0)?;
    if disk.is_none() {
        sk_sys::spill_claim::SpillClaim::withdraw(context.data_dir());
    }
    let budget = Budget::new(capacity.0, disk.as_ref().map_or(0, |disk| disk.size_bytes));
    sk_sys::heap::map_blocks_from(budget.largest_kept_block_bytes);
    let pool =
        Pool::start(budget).with_context(|| format!("cannot reserve addresses for {capacity} of frames"))?;
    let (changes, reads) = (context.listener.accept(CHANGES), reads::Offered::on(&context.listener));
    let (joined, answering) = tokio::sync::watch::channel(None);
    context.listener.serve::<MemoryRpc, _>(move |peer, query| queries::serve(answering.clone(), peer, query));
    let membership = Membership::join(&context, capacity.0, 0).await?;
    let sharers = |role| neighbours(&context, role).filter(|node| node.cpus == context.node().cpus).count();
    let pollers = Pollers::new(sharers(Role::Memory).max(1), sharers(Role::Compute) > 0)?;
    let monitor = Monitor::new(&context, membership, Hardware { pool, disk }, pollers.bulk.clone());
    tiering::review_room(&monitor);

    joined.send_replace(Some(monitor.clone()));
    tokio::spawn(changes::accept(monitor.clone(), pollers.bulk.clone(), changes));
    let ports = reads.serve(&monitor, [&pollers.demand, &pollers.bulk]).context("cannot serve reads")?;
    pollers.start(ports)?;
    tokio::spawn(repair::hand_over_tables(monitor.clone()));
    tokio::spawn(repair::pull_pages(monitor.clone(), context.config.repair_rate));
    tokio::spawn(status::keep_reporting(monitor.clone()));
    tokio::spawn(tiering::watch_disk(monitor.clone()));
    if monitor.disk.is_some() {
        let sampled = monitor.clone();
        std::thread::Builder::new()
            .name("disk-samples".into())
            .spawn(move || scrub::sample_disk(&sampled))?;
    }
    let scrubbed = monitor.clone();
    std::thread::Builder::new().name("scrub".into()).spawn(move || scrub::run(&scrubbed))?;
    let tiered = monitor.clone();
    std::thread::Builder::new().name("tiering".into()).spawn(move || tiering::run(&tiered))?;
    monitor.follow_views().await
}

/// The nodes of a role that are on this host.
fn neighbours(context: &NodeContext, role: Role) -> impl Iterator<Item = &NodeConfig> {
    let host = |node: &NodeConfig| node.address.rsplit_once(':').map(|(host, _)| host.to_owned());
    let nodes = context.config.nodes_of(role).map(|(_, node)| node);
    nodes.filter(move |node| host(node) == host(context.node()))
}

/// A node does without a disk that cannot serve, unless the rack's file counts on one.
fn open_disk(context: &NodeContext, capacity_bytes: u64) -> anyhow::Result<Option<Arc<Disk>>> {
    let (size, folder) = (context.config.spill, context.data_dir());
    let others = neighbours(context, Role::Memory).filter(|node| node.address != context.node().address);
    let other_folders: Vec<_> = others.map(|node| &*node.data_dir).collect();
    let size_bytes = size.map(|size| size.0.min(Budget::spill_bytes_max(capacity_bytes)));
    if size_bytes == Some(0) {
        return Ok(None);
    }
    match Disk::open(folder, size_bytes, capacity_bytes, &other_folders) {
        Ok(disk) => Ok(Some(Arc::new(disk))),
        Err(error) if size.is_none() => {
            tracing::warn!(%error, "cannot spill pages to {}, so both copies stay in DRAM", folder.display());
            Ok(None)
        }
        Err(error) => Err(error).with_context(|| {
            format!("cannot spill pages to {}; give it a disk, or set `spill = \"0\"`", folder.display())
        }),
    }
}
