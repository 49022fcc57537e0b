//! The rack's one configuration file, `rack.toml`.

mod partitions;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::partitions::{JobSettings, Partition, PartitionSettings, Partitions, TimeLimit};
use crate::archive::{Days, Retention};
use crate::ids::{NodeName, RackId, Role};
use crate::size::{ByteSize, MIB};

/// A node labels its `data_dir` with an empty file named like `memory-2.format-1`, which no torn write can damage.
pub const DISK_LABEL_SEPARATOR: &str = ".format-";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RackConfig {
    /// A manager or storage node refuses a disk that has another. `up` and `credentials` write it.
    pub id: Option<RackId>,
    /// The rack from whose disks this one's were copied. Such a disk is accepted, and is given this rack's id.
    pub copy_of: Option<RackId>,
    // Gains speed: encryption took the nine jobs from 6.64 to 7.00 times native at 25%, and from 2.26 to 2.33 at 50%
    // (journal/earlier-figures.md). Off because whoever can read or alter the traffic could then read or alter pages and
    // files. Turn it on only where nobody can. See journal/transport.md.
    /// Links are always authenticated. On a trusted network, pages and files then travel in the clear.
    pub trusted_network: bool,
    /// A node that is silent for this long is suspected.
    pub silence_ms: u64,
    /// How long a job waits for copies that are out of reach but may be alive.
    pub grace_seconds: u64,
    /// How long a job that was cancelled or ran out of time has between `SIGTERM` and `SIGKILL`, as Slurm's `KillWait`.
    pub kill_wait_seconds: u64,
    /// The most that a memory node copies from others each second, to repair or rebalance.
    pub repair_rate: ByteSize,
    /// The most that each memory node keeps on its disk. Without it, seven times the node's capacity, if half the
    /// disk's free room allows.
    pub spill: Option<ByteSize>,
    /// Memory nodes that are short of DRAM compress pages.
    pub compress: bool,
    /// The most file data that a compute node caches, the kernel's copy included.
    pub file_cache: ByteSize,
    /// A batch job whose log grows beyond this is ended. Without it, a tenth of the rack's room for files, and 10G at most.
    pub log_limit: Option<ByteSize>,
    /// How long `squeue` and `scontrol` know a job after its end, as Slurm's `MinJobAge`.
    pub min_job_age_seconds: u64,
    /// How long the records of ended jobs stay, for `sacct`.
    pub keep_records_days: Days,
    /// How long the logs of ended jobs stay, unless their records go sooner.
    pub keep_logs_days: Days,
    #[serde(skip_serializing_if = "crate::codec::is_default")]
    pub snapshots: SnapshotSchedule,
    #[serde(skip_serializing_if = "crate::codec::is_default")]
    pub jobs: JobSettings,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub partitions: Partitions,
    /// Rack folders that jobs also see at other paths: `"/data" = "datasets"`.
    pub mounts: BTreeMap<PathBuf, PathBuf>,
    /// Folders of the compute machines to which jobs may write, with their users' rights: `"/projects" = "shared"`.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub site_folders: BTreeMap<PathBuf, Sharing>,
    pub nodes: BTreeMap<NodeName, NodeConfig>,
}

/// Whether a site folder has the same files on every compute machine.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Sharing {
    /// It has, as with NFS or Lustre.
    Shared,
    /// Each machine has its own, so a job would miss its files after a move.
    Local,
}

/// How many snapshots of each kind the storage nodes take by themselves and keep.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SnapshotSchedule {
    pub hourly: u16,
    pub daily: u16,
}

impl Default for RackConfig {
    fn default() -> Self {
        Self {
            id: None,
            copy_of: None,
            trusted_network: false,
            silence_ms: 1000,
            grace_seconds: 30,
            kill_wait_seconds: 30,
            repair_rate: ByteSize(768 * MIB),
            spill: None,
            compress: true,
            file_cache: ByteSize(256 * MIB),
            log_limit: None,
            min_job_age_seconds: 300,
            keep_records_days: Days(1100.0),
            keep_logs_days: Days(180.0),
            snapshots: SnapshotSchedule::default(),
            jobs: JobSettings::default(),
            partitions: Partitions::new(),
            mounts: BTreeMap::new(),
            site_folders: BTreeMap::new(),
            nodes: BTreeMap::new(),
        }
    }
}

impl RackConfig {
    /// How long jobs run on a node that hears neither most managers nor the names group, and so may have been fenced.
    pub fn isolation_limit(&self) -> Duration {
        Duration::from_millis(self.silence_ms) + Duration::from_secs(6)
    }

    pub fn retention(&self) -> Retention {
        let records = self.keep_records_days.duration();
        Retention { records, logs: self.keep_logs_days.duration().min(records) }
    }

    pub fn nodes_of(&self, role: Role) -> impl Iterator<Item = (NodeName, &NodeConfig)> {
        self.nodes.iter().filter(move |(name, _)| name.role == role).map(|(name, node)| (*name, node))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// `host:port`. A node has one port for all its traffic.
    pub address: String,
    /// The operator's word that the node's disk, which was last used at this address, is not a copy.
    pub moved_from: Option<String>,
    pub data_dir: PathBuf,
    /// A memory node's RAM, a compute node's page cache or a storage node's disk.
    pub capacity: Option<ByteSize>,
    /// The CPUs that the node may use, such as `0-3,8`.
    pub cpus: Option<String>,
    /// A name for the nodes that may fail together, such as those on one power supply. Without it, the node's machine.
    pub domain: Option<String>,
}

impl NodeConfig {
    /// Nodes on the loopback interface stand in for machines, so each of those is a domain by default.
    pub fn failure_domain(&self, name: NodeName) -> String {
        let host = self.address.rsplit_once(':').map_or(&*self.address, |(host, _)| host);
        let is_loopback = host == "localhost"
            || self.address.parse().is_ok_and(|address: SocketAddr| address.ip().is_loopback());
        match &self.domain {
            Some(domain) => domain.trim().to_lowercase(),
            None if is_loopback => name.to_string(),
            None => host.to_lowercase(),
        }
    }
}
