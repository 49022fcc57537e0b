//! One job: its data, and what it does on plain Linux.

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};
use sk_protocol::size::GIB;

use super::footprint::TreeWatch;
use super::groups::Group;
use super::results::{NativeTime, Verdict};
use super::{Conditions, timed};
use crate::harness::{procfs, workloads};

pub const COMMAND: [&str; 2] = ["sh", "run"];
pub const OUTPUT: &str = "output";

/// Fixed before any measured run.
#[derive(Default, Serialize, Deserialize)]
pub struct Native {
    pub seed: u64,
    /// Private and shared memory of the whole process tree, each page counted once.
    pub peak_bytes: u64,
    pub mean_bytes: u64,
    pub time: NativeTime,
    output_digest: String,
    /// The peak and the time depend on this.
    #[serde(default)]
    huge_page_setting: String,
}

pub struct Job {
    pub name: String,
    pub folder: PathBuf,
    pub native: Native,
}

impl Job {
    /// Makes the data under `parent` and finds the native peak, unless that has been done there before.
    pub fn prepare(name: &str, seed: u64, parent: &Path, conditions: &Conditions) -> Result<Self> {
        let scale = conditions.options.scale;
        let folder = std::path::absolute(parent.join(format!("{name}-at-{scale}")))?;
        let record = folder.with_added_extension("json");
        let kept = fs::read(&record).ok().and_then(|json| serde_json::from_slice::<Native>(&json).ok());
        let kept = kept.filter(|kept| conditions.options.seed.is_none_or(|seed| seed == kept.seed));
        let kept = kept.filter(|kept| kept.huge_page_setting == procfs::huge_page_setting());
        let mut job = Self { name: name.into(), folder, native: kept.unwrap_or_default() };
        let is_new = job.native.peak_bytes == 0;
        if is_new {
            fs::remove_dir_all(&job.folder).ok();
            workloads::prepare_job(Group::of(name).folder(), name, seed, scale, &job.folder)?;
            job.native = job.observe(seed, conditions)?;
        }
        if !conditions.options.no_warming {
            // Enough for the job, two copies of it on memory nodes, and its files on storage nodes.
            conditions.warm.borrow_mut().stock((4 * job.native.peak_bytes).min(6 * GIB))?;
        }
        if is_new {
            // Every later figure of a tuning session is divided by this one, so it must not be a fluke.
            let repeats = if conditions.options.native_once { 3 } else { 1 };
            let mut times = (0..repeats).map(|_| job.run_natively(conditions)).collect::<Result<Vec<_>>>()?;
            times.sort_by(|a, b| a.seconds.total_cmp(&b.seconds));
            job.native.time = times[repeats / 2];
            fs::write(record, serde_json::to_vec_pretty(&job.native)?)?;
        }
        Ok(job)
    }

    /// Returns where its recording goes. A replay finds the native figures beside that.
    pub fn prepare_recording(&self, folder: &Path) -> Result<PathBuf> {
        let path = std::path::absolute(folder.join(&self.name))?;
        fs::create_dir_all(folder)?;
        fs::write(path.with_extension("json"), serde_json::to_vec_pretty(&self.native)?)?;
        Ok(path.with_extension("trace"))
    }

    /// An untimed run, since watching closely disturbs it.
    fn observe(&self, seed: u64, conditions: &Conditions) -> Result<Native> {
        let mut watch = TreeWatch::default();
        let mut command = self.native_command(conditions, &[]);
        let (_, verdict) = timed::run(&mut command, conditions.time_limit, |pid, _| {
            watch.look(&[vec![pid], procfs::descendants(pid)].concat(), Duration::ZERO);
        })?;
        ensure!(verdict == Verdict::Right, "{} failed natively: {verdict}", self.name);
        Ok(Native {
            seed,
            peak_bytes: watch.peak_bytes(),
            mean_bytes: watch.mean_bytes(),
            time: NativeTime::default(),
            output_digest: take_output(&self.folder)?,
            huge_page_setting: procfs::huge_page_setting(),
        })
    }

    pub fn run_natively(&self, conditions: &Conditions) -> Result<NativeTime> {
        let (time, verdict) = self.run_here(conditions, &[], || ())?;
        ensure!(verdict == Verdict::Right, "{} failed natively: {verdict}", self.name);
        Ok(time)
    }

    /// Runs on this machine's own kernel, started through the command `wrapper` if there is one.
    pub fn run_here(
        &self,
        conditions: &Conditions,
        wrapper: &[String],
        look: impl Fn(),
    ) -> Result<(NativeTime, Verdict)> {
        let cpu_so_far = || procfs::cpu_seconds(std::process::id()).children;
        let before = cpu_so_far();
        let (seconds, verdict) =
            self.time(&mut self.native_command(conditions, wrapper), conditions, |_, _| look())?;
        Ok((NativeTime { seconds, cpu_seconds: cpu_so_far() - before }, self.judge(verdict, &self.folder)))
    }

    pub fn native_command(&self, conditions: &Conditions, wrapper: &[String]) -> Command {
        fs::remove_file(self.folder.join(OUTPUT)).ok();
        let mut command = conditions.cpus.command("env");
        command.args(wrapper).args(COMMAND).current_dir(&self.folder).env_clear().envs(environment());
        command
    }

    /// Times a run of this job, with the same warm memory wherever it runs.
    pub fn time(
        &self,
        command: &mut Command,
        conditions: &Conditions,
        look: impl FnMut(u32, Duration),
    ) -> Result<(f64, Verdict)> {
        conditions.warm.borrow_mut().supply(|| timed::run(command, conditions.time_limit, look))?
    }

    /// A run that succeeded is only right if it left the native output in `folder`.
    pub fn judge(&self, exit: Verdict, folder: &Path) -> Verdict {
        if exit != Verdict::Right {
            return exit;
        }
        match take_output(folder) {
            Ok(digest) if digest == self.native.output_digest => Verdict::Right,
            Ok(_) => Verdict::Failed("WRONG OUTPUT".into()),
            Err(error) => Verdict::Failed(format!("no output: {error}")),
        }
    }
}

/// Digests the output and removes it, so that no later run can be credited with it.
fn take_output(folder: &Path) -> Result<String> {
    let output = fs::read(folder.join(OUTPUT))?;
    fs::remove_file(folder.join(OUTPUT))?;
    Ok(digest(&SHA256, &output).as_ref().iter().map(|byte| format!("{byte:02x}")).collect())
}

/// The same for every run. Some processors need OpenBLAS told which kernels to use.
pub fn environment() -> impl Iterator<Item = (OsString, OsString)> {
    let fixed =
        [("PATH", "/usr/bin:/bin"), ("HOME", "/tmp")].map(|(name, value)| (name.into(), value.into()));
    std::env::vars_os().filter(|(name, _)| name.to_string_lossy().starts_with("OPENBLAS_")).chain(fixed)
}
