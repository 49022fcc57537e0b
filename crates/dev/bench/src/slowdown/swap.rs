//! The rival: stock Linux swapping under a memory cgroup, with no network and no second copy.
//!
//! The limit is kind to swap. zram's compressed pages, and input that is already cached, do not count.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};

use super::Conditions;
use super::job::Job;
use super::results::{Measured, System, Verdict};
use crate::harness::cleanup::Cleanup;
use crate::harness::rack::output_of;

/// What differs between the two versions of cgroups.
struct Version {
    limit: &'static str,
    events: &'static str,
    swap_everything_out: [&'static str; 2],
}

const V1: Version = Version {
    limit: "memory.limit_in_bytes",
    events: "memory.oom_control",
    swap_everything_out: ["memory.force_empty", "1"],
};
const V2: Version =
    Version { limit: "memory.max", events: "memory.events", swap_everything_out: ["memory.reclaim", "1T"] };

pub fn measure(job: &Job, system: System, limit_bytes: u64, conditions: &Conditions) -> Result<Measured> {
    let group = SwappingGroup::new(job, system)?;
    set(&group.folder, group.version.limit, &limit_bytes.to_string())?;
    let (time, mut verdict) = job.run_here(conditions, &group.wrapper(), || {
        // A pool of workers would otherwise wait for ever for one that was killed.
        if group.ran_out_of_memory() {
            signal_members(&group.folder, Signal::KILL);
        }
    })?;
    if verdict != Verdict::Right && group.ran_out_of_memory() {
        verdict = Verdict::Failed("the kernel killed it for lack of memory".into());
    }
    let cpu_seconds = [("job".into(), time.cpu_seconds)].into();
    Ok(Measured {
        seconds: time.seconds,
        verdict,
        cpu_seconds,
        footprint: None,
        report: None,
        time_budget: Vec::new(),
    })
}

/// A cgroup, on a machine that has swap for as long as this lives.
pub struct SwappingGroup {
    folder: PathBuf,
    version: Version,
    _undo_in_this_order: [Cleanup; 3],
}

impl SwappingGroup {
    pub fn new(job: &Job, system: System) -> Result<Self> {
        let swaps = fs::read_to_string("/proc/swaps")?;
        ensure!(
            swaps.lines().count() == 1,
            "this machine already has swap, which would take part; turn it off"
        );
        let bytes = job.native.peak_bytes * 3;
        let (device, remove_device) = match system {
            System::Zram => zram(bytes)?,
            _ => swap_file(&job.folder.with_added_extension("swap"), bytes)?,
        };
        output_of(Command::new("mkswap").arg(&device))?;
        output_of(Command::new("swapon").arg(&device))?;
        let swap_off = Cleanup::new(move || warn(output_of(Command::new("swapoff").arg(device))));

        let (parent, version) = parent_group()?;
        let folder = parent.join(format!("sk-bench-{}", std::process::id()));
        fs::create_dir(&folder)?;
        let doomed = folder.clone();
        let remove = Cleanup::new(move || warn(remove_group(&doomed)));
        Ok(Self { folder, version, _undo_in_this_order: [remove, swap_off, remove_device] })
    }

    /// The start of a command line that runs the rest of itself in the group.
    pub fn wrapper(&self) -> [String; 4] {
        let members = self.folder.join("cgroup.procs").display().to_string();
        ["sh".into(), "-c".into(), r#"echo $$ > "$0" && exec "$@""#.into(), members]
    }

    /// Gives the members' pids.
    pub fn signal(&self, signal: Signal) -> Vec<u32> {
        signal_members(&self.folder, signal)
    }

    pub fn swap_everything_out(&self) {
        let [file, value] = self.version.swap_everything_out;
        // Version 2 reports an error when it runs out of pages, which is what we want.
        set(&self.folder, file, value).ok();
    }

    fn ran_out_of_memory(&self) -> bool {
        let events = fs::read_to_string(self.folder.join(self.version.events)).unwrap_or_default();
        events.lines().any(|line| line.strip_prefix("oom_kill ").is_some_and(|count| count != "0"))
    }
}

/// Version 1 lets us stay inside our own group. Version 2 gives no children's limits to a group with members.
fn parent_group() -> Result<(PathBuf, Version)> {
    let root = Path::new("/sys/fs/cgroup");
    let ours = fs::read_to_string("/proc/self/cgroup")?;
    if let Some((_, own)) = ours.lines().find_map(|line| line.split_once(":memory:/")) {
        return Ok((root.join("memory").join(own), V1));
    }
    set(root, "cgroup.subtree_control", "+memory")?;
    Ok((root.into(), V2))
}

/// Never creates the file: a limit written anywhere else would go unnoticed.
fn set(group: &Path, file: &str, value: &str) -> Result<()> {
    let written = File::options()
        .write(true)
        .open(group.join(file))
        .and_then(|mut file| file.write_all(value.as_bytes()));
    written.with_context(|| format!("cannot set {file}; this needs root and the memory controller"))
}

fn signal_members(group: &Path, signal: Signal) -> Vec<u32> {
    let members = fs::read_to_string(group.join("cgroup.procs")).unwrap_or_default();
    let pids = members.lines().filter_map(|pid| pid.parse::<u32>().ok());
    pids.filter(|&pid| Pid::from_raw(pid as i32).is_some_and(|pid| kill_process(pid, signal).is_ok()))
        .collect()
}

fn zram(bytes: u64) -> Result<(PathBuf, Cleanup)> {
    let arguments = ["--find", "--algorithm", "lz4", "--size", &bytes.to_string()];
    let device = PathBuf::from(output_of(Command::new("zramctl").args(arguments))?.trim());
    let mut reset = Command::new("zramctl");
    reset.arg("--reset").arg(&device);
    Ok((device, Cleanup::new(move || warn(output_of(&mut reset)))))
}

fn swap_file(path: &Path, bytes: u64) -> Result<(PathBuf, Cleanup)> {
    output_of(Command::new("fallocate").args(["--length", &bytes.to_string()]).arg(path))?;
    let owned = path.to_owned();
    Ok((path.into(), Cleanup::new(move || warn(fs::remove_file(owned).map_err(Into::into)))))
}

fn remove_group(group: &Path) -> Result<()> {
    while !signal_members(group, Signal::KILL).is_empty() {
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    Ok(fs::remove_dir(group)?)
}

fn warn<T>(undone: Result<T>) {
    if let Err(error) = undone {
        eprintln!("could not clean up after swapping: {error:#}");
    }
}
