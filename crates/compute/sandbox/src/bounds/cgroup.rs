//! A cgroup for each job, if systemd has delegated one to the monitor. No other cgroup is ever touched.
//!
//! ```text
//! splitkernel@compute.service/
//!   monitor/     the monitor and the shims, which must not wait for a job's limit to serve it
//!   job-N/       one job's processes
//!   .control/    made by systemd, for the command that runs after the monitor has stopped
//! ```

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use sk_protocol::size::MIB;

use super::Bounds;

const HIERARCHY: &str = "/sys/fs/cgroup";
const MONITOR: &str = "monitor";
const SYSTEMDS_CONTROL: &str = ".control";
const JOB_PREFIX: &str = "job-";
/// Without `cpuset`, the supervisor alone keeps a job on its CPUs.
const NEEDED: [&str; 2] = ["memory", "pids"];
/// A cgroup is also charged for the files that it reads, until it needs the room.
const FILE_CACHE_BYTES: u64 = 256 * MIB;

/// The sampler counts these too. With room left for them, a job is refused a process before it is killed for one.
const SHIM_TASKS: u64 = 256;

pub struct Cgroups {
    root: PathBuf,
}

/// Removed when dropped.
pub struct JobGroup(PathBuf);

/// Gives nothing on a machine without cgroup v2.
fn group_of(pid: u32) -> io::Result<Option<PathBuf>> {
    let listed = fs::read_to_string(format!("/proc/{pid}/cgroup"))?;
    Ok(listed.lines().find_map(|line| line.strip_prefix("0::/")).map(|it| Path::new(HIERARCHY).join(it)))
}

/// The calling process's cgroup, if it may divide it among jobs. Otherwise says why not.
pub fn delegated_cgroup() -> anyhow::Result<PathBuf> {
    let own = group_of(std::process::id())?;
    let own =
        own.filter(|own| own.join("cgroup.controllers").exists()).context("this machine has no cgroup v2")?;
    // A monitor that has restarted itself has moved already.
    let root = own.parent().filter(|_| own.ends_with(MONITOR)).unwrap_or(&own);
    let is_marked = |name| rustix::fs::getxattr(root, name, &mut [0; 8][..]).is_ok();
    ensure!(
        is_marked("trusted.delegate") || is_marked("user.delegate"),
        "no cgroup is delegated to this process"
    );
    let controllers = fs::read_to_string(root.join("cgroup.controllers"))?;
    for name in NEEDED {
        ensure!(
            controllers.split_whitespace().any(|it| it == name),
            "its cgroup lacks the {name} controller"
        );
    }
    Ok(root.into())
}

/// Undoes [`Cgroups::take_over`], for the unit's `ExecStopPost`. Called in any other way, it does nothing.
///
/// systemd starts a monitor in the unit's own cgroup, which the kernel refuses while that passes controllers on to its
/// children. systemd would end that by removing the cgroup, but cannot while a process is stuck in one of the children.
pub fn hand_back_cgroup() -> io::Result<()> {
    group_of(std::process::id())?.map_or(Ok(()), |own| hand_back_from(&own))
}

fn hand_back_from(own: &Path) -> io::Result<()> {
    let is_called_by_systemd = own.ends_with(SYSTEMDS_CONTROL) && own.exists();
    let Some(unit) = own.parent().filter(|_| is_called_by_systemd) else { return Ok(()) };
    let control = unit.join("cgroup.subtree_control");
    let enabled = fs::read_to_string(&control)?;
    fs::write(control, String::from_iter(enabled.split_whitespace().map(|name| format!("-{name} "))))
}

impl Cgroups {
    /// Moves the monitor aside, since a cgroup that has children may have no processes. Call it before starting any.
    pub fn take_over() -> anyhow::Result<Self> {
        let root = delegated_cgroup()?;
        let others = fs::read_to_string(root.join("cgroup.procs"))?;
        ensure!(
            others.lines().all(|pid| pid == std::process::id().to_string()),
            "its cgroup has other processes"
        );
        fs::create_dir_all(root.join(MONITOR))?;
        join(&root.join(MONITOR))?;
        let enable = |name: &str| fs::write(root.join("cgroup.subtree_control"), format!("+{name}"));
        NEEDED.into_iter().try_for_each(enable)?;
        _ = enable("cpuset");
        Ok(Self { root })
    }

    /// Those of an earlier incarnation. Each can be removed once its processes are gone.
    pub fn leftovers(&self) -> Vec<JobGroup> {
        let entries = fs::read_dir(&self.root).into_iter().flatten().flatten();
        let groups = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(JOB_PREFIX));
        groups.map(|entry| JobGroup(entry.path())).collect()
    }

    /// It is made before its job is known.
    pub fn create(&self) -> io::Result<JobGroup> {
        let path = self.root.join(format!("{JOB_PREFIX}{:016x}", rand::random::<u64>()));
        fs::create_dir(&path).map(|()| JobGroup(path))
    }
}

/// Moves the calling process to the cgroup of another.
pub fn join_that_of(pid: u32) -> io::Result<()> {
    let own = group_of(std::process::id())?;
    group_of(pid)?.filter(|other| Some(other) != own.as_ref()).map_or(Ok(()), |other| join(&other))
}

/// Moves the calling process.
pub fn join(group: &Path) -> io::Result<()> {
    fs::write(group.join("cgroup.procs"), "0")
}

impl JobGroup {
    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn limit(&self, bounds: Bounds, cpus: &[usize]) -> io::Result<()> {
        let set = |name, value: &str| fs::write(self.0.join(name), value);
        self.limit_memory(bounds)?;
        // The shim chooses a process when the job outgrows its reservation. This bound is for what it cannot see.
        set("memory.oom.group", "1")?;
        set("pids.max", &(bounds.tasks - SHIM_TASKS.min(bounds.tasks / 2)).to_string())?;
        // A kernel may have neither.
        _ = set("memory.swap.max", "0");
        _ = set("cpuset.cpus", &cpus.iter().map(usize::to_string).collect::<Vec<_>>().join(","));
        Ok(())
    }

    pub fn limit_memory(&self, bounds: Bounds) -> io::Result<()> {
        fs::write(self.0.join("memory.max"), (bounds.bytes + FILE_CACHE_BYTES).to_string())
    }

    pub fn ran_out_of_memory(&self) -> bool {
        let events = fs::read_to_string(self.0.join("memory.events")).unwrap_or_default();
        let has = |name| events.lines().any(|line| line.strip_prefix(name).is_some_and(|count| count != "0"));
        // The second alone means that the whole machine did.
        has("oom ") && has("oom_kill ")
    }
}

impl Drop for JobGroup {
    fn drop(&mut self) {
        if let Err(error) = fs::remove_dir(&self.0) {
            tracing::warn!(%error, "cannot remove {}", self.0.display());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_command_that_systemd_runs_after_a_stop_turns_the_units_controllers_off() {
        let unit = tempfile::tempdir().unwrap();
        let control = unit.path().join("cgroup.subtree_control");
        fs::write(&control, "cpuset memory pids\n").unwrap();
        for (caller, left) in
            [(MONITOR, "cpuset memory pids\n"), (SYSTEMDS_CONTROL, "-cpuset -memory -pids ")]
        {
            fs::create_dir(unit.path().join(caller)).unwrap();
            hand_back_from(&unit.path().join(caller)).unwrap();
            assert_eq!(fs::read_to_string(&control).unwrap(), left);
        }
    }
}
