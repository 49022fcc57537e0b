//! The storage monitor: it keeps copies of chunks, and may be a member of the group that keeps the names.
//!
//! - [`store`] is this node's disk, served by [`service::chunks`] and looked after by [`upkeep`].
//! - [`names`] is the replicated state, served by [`service::names`] and looked after by [`leader`].
//!
//! Files stay readable and writable without the manager, which only says who is away or draining.

mod leader;
mod loading;
mod names;
mod rack_file;
mod service;
mod start;
mod status;
mod store;
mod upkeep;

pub use leader::Lapses;
pub use leader::Silences;
pub use names::{Command, Names};
use sk_transport::{MonitorFuture, NodeContext};

/// Runs the monitor.
#[inline(never)]
pub fn run(context: NodeContext) -> MonitorFuture<anyhow::Error> {
    Box::pin(start::run(context))
}

/// Covers chunk files, packs, and the encoding of the names group's state and commands.
///
/// 1: the first. 2: the names group keeps leases. 3: and the era of its sessions.
/// 4: and delegations, and scratch chunks have two copies. 5: and small chunks that came inside their commits, and disks name their group.
/// 6: and the managers' highest job id and epoch. 7: and the end of their log, and commands name their leader.
/// 8: fields have names, and can be added with no new format.
pub const DISK_FORMAT: u32 = 8;

/// The folder of the metadata service's log and snapshot, within the node's disk.
pub const REPLICA_DIR: &str = "names";
