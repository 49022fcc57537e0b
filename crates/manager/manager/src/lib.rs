//! The global manager: members, epochs, the job queue and virtual nodes, on three replicas.
//!
//! [`state`] is what the replicas agree on, [`leader`] decides what goes into their log, and [`detector`] is what one
//! replica has heard. None has a clock or a socket. The other modules feed them, and carry out what they decide.

mod archiver;
mod describe;
pub mod detector;
mod disk_room;
mod duties;
mod end_hook;
mod heartbeats;
mod id_blocks;
mod layout;
pub mod leader;
mod metrics;
mod monitor;
mod proposer;
mod replicated;
mod revocations;
mod service;
mod start;
pub mod state;
mod status;
mod storage_position;
mod stored_pages;
#[cfg(test)]
mod tests;
mod upgrade;
mod view_feed;

use sk_transport::{MonitorFuture, NodeContext};

/// Runs the monitor.
#[inline(never)]
pub fn run(context: NodeContext) -> MonitorFuture<anyhow::Error> {
    Box::pin(start::run(context))
}

/// The version of what a replica keeps on its disk. The Raft log's framing has its own.
///
/// 1. The first.
/// 2. Jobs have scripts, tasks and more kinds of dependency.
/// 3. A placement group names the holder of its first copies.
/// 4. Reports have miss curves, and jobs are expected to use their mean.
/// 5. Attempts begin, and wait for their children. Commands name their era.
/// 6. The storage nodes' answer has the highest job id and epoch.
/// 7. Commands name their leader.
///    Nodes have isolation limits of their own, and may return by themselves. Jobs claim their steps' nodes.
/// 8. Fields have names, and can be added with no new format.
pub const DISK_FORMAT: u32 = 8;

/// The folder of the replica's log and snapshot, within the node's disk.
pub const REPLICA_DIR: &str = "raft";
