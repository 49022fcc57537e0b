//! The bounds that the kernel can keep without a cgroup. A job's pid 1 sets them, and its processes inherit them.

use std::fs;
use std::io;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::Bounds;

/// Semaphores may take this share of the job's bound, and so may message queues.
const IPC_SHARE: u64 = 8;
const SEMAPHORE_BYTES: u64 = 64;
const SEMAPHORE_SET_BYTES: u64 = 1024;
/// When it is full of empty messages.
const QUEUE_BYTES: u64 = 1 << 20;
/// The kernel's defaults.
const MOST_OBJECTS: u64 = 32_000;
const MOST_SEMAPHORES: u64 = 1_024_000_000;
/// If the node runs out of memory after all, the kernel is to kill a job's process and not a monitor.
const OOM_SCORE_ADJUSTMENT: &str = "500";

/// The caller must be in an IPC namespace of its own, to which these settings then belong (ipc_namespaces(7)).
pub fn limit_ipc(bounds: Bounds) -> io::Result<()> {
    let share = |bytes_each: u64, most| (bounds.bytes / IPC_SHARE / bytes_each).min(most);
    let (semaphores, sets) =
        (share(SEMAPHORE_BYTES, MOST_SEMAPHORES), share(SEMAPHORE_SET_BYTES, MOST_OBJECTS));
    fs::write("/proc/sys/kernel/sem", format!("{MOST_OBJECTS} {semaphores} 500 {sets}"))?;
    fs::write("/proc/sys/kernel/msgmni", share(QUEUE_BYTES, MOST_OBJECTS).to_string())
}

pub fn limit_processes(bounds: Bounds) -> io::Result<()> {
    // The kernel counts all of a user's tasks on the machine against this, and none of root's.
    let most = Some(getrlimit(Resource::Nproc).maximum.unwrap_or(u64::MAX).min(2 * bounds.tasks));
    setrlimit(Resource::Nproc, Rlimit { current: most, maximum: most })?;
    // A real-time thread would starve the monitor's threads on its CPU.
    setrlimit(Resource::Rtprio, Rlimit { current: Some(0), maximum: Some(0) })?;
    // It fails only if the node's own is higher.
    _ = fs::write("/proc/self/oom_score_adj", OOM_SCORE_ADJUSTMENT);
    Ok(())
}
