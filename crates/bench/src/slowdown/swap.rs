//! The rival: stock Linux swapping under a memory cgroup, with no network and no second copy.
//!
//! The limit is kind to swap. zram's compressed pages, and input that is already cached, do not count.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

use super::Conditions;
use super::job::Job;
use super::results::{Measured, System};
use crate::cleanup::Cleanup;
use crate::rack::output_of;

const CGROUPS: &str = "/sys/fs/cgroup";

pub fn measure(job: &Job, system: System, limit_bytes: u64, conditions: &Conditions) -> Result<Measured> {
    let group = SwappingGroup::new(job, system)?;
    group.set("memory.max", &limit_bytes.to_string())?;
    // A pool of workers would otherwise wait for ever for one that was killed.
    group.set("memory.oom.group", "1")?;
    let (time, verdict) = job.run_here(conditions, &group.wrapper())?;
    let cpu_seconds = [("job".into(), time.cpu_seconds)].into();
    Ok(Measured { seconds: time.seconds, verdict, cpu_seconds, footprint: None, report: None })
}

/// A cgroup, on a machine that has swap for as long as this lives.
pub struct SwappingGroup {
    folder: PathBuf,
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

        let folder = Path::new(CGROUPS).join(format!("sk-bench-{}", std::process::id()));
        fs::write(Path::new(CGROUPS).join("cgroup.subtree_control"), "+memory")
            .context("this needs root, and cgroup v2 with the memory controller")?;
        fs::create_dir(&folder)?;
        let doomed = folder.clone();
        let remove = Cleanup::new(move || warn(remove_group(&doomed)));
        Ok(Self { folder, _undo_in_this_order: [remove, swap_off, remove_device] })
    }

    /// The start of a command line that runs the rest of itself in the group.
    pub fn wrapper(&self) -> [String; 4] {
        let members = self.folder.join("cgroup.procs").display().to_string();
        ["sh".into(), "-c".into(), r#"echo $$ > "$0" && exec "$@""#.into(), members]
    }

    pub fn set(&self, file: &str, value: &str) -> Result<()> {
        fs::write(self.folder.join(file), value).with_context(|| format!("cannot set {file} to {value}"))
    }

    pub fn get(&self, file: &str) -> Result<String> {
        Ok(fs::read_to_string(self.folder.join(file))?)
    }

    /// From one of the files that hold a name and a number on each line.
    pub fn figure(&self, file: &str, name: &str) -> Result<u64> {
        let text = self.get(file)?;
        let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        Ok(value.with_context(|| format!("{file} has no {name}"))?.parse()?)
    }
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
    fs::write(group.join("cgroup.kill"), "1")?;
    while fs::read_to_string(group.join("cgroup.events"))?.contains("populated 1") {
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    Ok(fs::remove_dir(group)?)
}

fn warn<T>(undone: Result<T>) {
    if let Err(error) = undone {
        eprintln!("could not clean up after swapping: {error:#}");
    }
}
