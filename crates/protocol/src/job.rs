//! Jobs: what is asked for, what is granted, and how it went.

use std::ffi::OsString;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::ids::{AttemptId, NodeId, NodeName};
use crate::size::ByteSize;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    pub uid: u32,
    pub gid: u32,
    pub groups: Vec<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Resources {
    pub cpus: u32,
    /// The reservation, and the RAM that the job sees.
    pub memory: ByteSize,
    /// Pins the most that the compute node holds. Without it the node decides.
    pub cache: Option<ByteSize>,
    pub node: Option<NodeName>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Program {
    pub arguments: Vec<OsString>,
    pub environment: Vec<(OsString, OsString)>,
    pub directory: PathBuf,
    pub umask: u32,
}

/// The slice of the rack that the manager assembled for one attempt.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VirtualNode {
    pub attempt: AttemptId,
    pub compute: NodeId,
    pub user: User,
    pub resources: Resources,
}

/// What a job's memory cost. These names are the `--report` file's.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct JobReport {
    pub wall_seconds: f64,
    pub peak_memory_bytes: u64,
    pub peak_cache_bytes: u64,
    /// The most that could not be paged: small file mappings, and pinned or locked pages.
    pub peak_unpaged_bytes: u64,
    pub faults: u64,
    /// The faults that waited for a memory node.
    pub misses: u64,
    pub fetched_bytes: u64,
    pub written_back_bytes: u64,
    pub fault_p50_us: u64,
    pub fault_p99_us: u64,
    pub fault_max_us: u64,
    pub stall_seconds: f64,
}
