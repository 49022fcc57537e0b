//! The most that a job may make its compute node hold, however it goes about it.
//!
//! The pager and the supervisor charge what they know of. These bounds are for the rest: kernel memory, the shim's own,
//! and whatever a job hides from its supervisor. A `cgroup` keeps them exactly, where the node has one to give. The
//! shim's `sampler`, `limits` and the monitor's `watch` keep most of them everywhere.

pub mod cgroup;
pub mod descriptors;
pub mod folder_locks;
pub mod limits;
pub mod priority;
pub mod process_table;
pub mod procfs;
pub mod stalls;
pub mod starvation;
mod threads;

use serde::{Deserialize, Serialize};
use sk_protocol::job::{JobState, Resources};
use sk_protocol::size::{ByteSize, GIB, MIB};

use crate::stop::Stop;

/// Locked and other unpaged memory may take a job this far past the cache that it chose.
const PAST_CACHE_BYTES: u64 = GIB;
/// For the shim and the kernel, with a hundredth of the reservation for page tables and records of pages.
const OVERHEAD_BYTES: u64 = 128 * MIB;
/// A job may have this share of the machine's processes and threads, and a user twice as much.
const TASK_SHARE: u64 = 4;
/// A job may have this share of the ports that the kernel gives out.
const PORT_SHARE: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    /// Not counting the kernel's cache of files.
    pub bytes: u64,
    /// Processes and threads.
    pub tasks: u64,
    pub ports: u64,
}

impl Bounds {
    /// For the largest job that this machine could run.
    pub fn of_node(cache_bytes: u64) -> Self {
        let setting =
            |name| std::fs::read_to_string(format!("/proc/sys/kernel/{name}")).ok()?.trim().parse().ok();
        let tasks: Option<u64> = ["pid_max", "threads-max"].into_iter().filter_map(setting).min();
        let range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
        let ports = match range.split_whitespace().map(str::parse::<u64>).collect::<Vec<_>>()[..] {
            [Ok(first), Ok(last)] => last + 1 - first,
            _ => 1 << 15,
        };
        Self { bytes: cache_bytes, tasks: tasks.unwrap_or(1 << 15) / TASK_SHARE, ports: ports / PORT_SHARE }
    }

    pub fn of_job(self, resources: &Resources) -> Self {
        let local_bytes = resources.cache.map_or(self.bytes, |cache| cache.0) + PAST_CACHE_BYTES;
        Self {
            bytes: local_bytes.min(resources.memory.0) + OVERHEAD_BYTES + resources.memory.0 / 100,
            ..self
        }
    }

    pub fn out_of_memory(self) -> Stop {
        let reason = format!(
            "it made its compute node hold more than {}, in memory that cannot be paged, such as the kernel's own; \
             ask for more with --mem and --cache",
            ByteSize(self.bytes)
        );
        Stop { state: JobState::OutOfMemory, reason }
    }

    pub fn out_of_tasks(self) -> Stop {
        let reason = format!(
            "it had more than {} processes and threads, its share of the compute node's kernel.pid_max",
            self.tasks
        );
        Stop { state: JobState::Failed, reason }
    }

    pub fn out_of_ports(self) -> Stop {
        let reason = format!(
            "it had more than {} ports, its share of the compute node's net.ipv4.ip_local_port_range",
            self.ports
        );
        Stop { state: JobState::Failed, reason }
    }
}
