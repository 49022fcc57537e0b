//! Every run's figures, as `--json` writes them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use sk_protocol::job::JobReport;
use sk_protocol::size::ByteSize;

use super::footprint::Footprint;
use crate::harness::time_budget;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum System {
    Rack,
    /// The rack, with the binary that `--against` names
    #[value(skip)]
    OtherBuild,
    /// And with the one that `--baseline` names
    #[value(skip)]
    Baseline,
    /// The rack with encrypted links, to time alternately with `rack`
    RackEncrypted,
    /// The rack, with a memory node killed midway
    RackLosingNode,
    /// Linux swapping to compressed RAM
    Zram,
    /// Linux swapping to a file beside the data
    Disk,
}

impl System {
    pub fn supports(self, cache: Cache) -> bool {
        matches!(cache, Cache::Percent(_)) || !matches!(self, System::Zram | System::Disk)
    }
}

impl fmt::Display for System {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            System::Rack => "rack",
            System::OtherBuild => "other build",
            System::Baseline => "baseline",
            System::RackEncrypted => "encrypted",
            System::RackLosingNode => "rack losing a memory node",
            System::Zram => "swap to zram",
            System::Disk => "swap to disk",
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Cache {
    Auto,
    /// What the rack advised after the job's run before.
    Advised,
    /// Of the job's native peak.
    Percent(u64),
}

impl Cache {
    pub fn bytes(self, peak_bytes: u64) -> Option<u64> {
        match self {
            Cache::Auto | Cache::Advised => None,
            Cache::Percent(percent) => Some(peak_bytes * percent / 100 / 4096 * 4096),
        }
    }
}

impl FromStr for Cache {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "auto" => Ok(Cache::Auto),
            "advised" => Ok(Cache::Advised),
            _ => text.parse().map(Cache::Percent),
        }
    }
}

impl fmt::Display for Cache {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Cache::Auto => f.pad("auto"),
            Cache::Advised => f.pad("advised"),
            Cache::Percent(percent) => f.pad(&format!("{percent}%")),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Verdict {
    Right,
    /// The right answer, but with more kept on the compute node than the rules allow.
    OverBound(String),
    TimedOut,
    Failed(String),
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Verdict::Right => f.write_str("right"),
            Verdict::OverBound(excess) => write!(f, "OVER THE BOUND: {excess}"),
            Verdict::TimedOut => f.write_str("TIMED OUT"),
            Verdict::Failed(reason) => write!(f, "FAILED: {reason}"),
        }
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct NativeTime {
    pub seconds: f64,
    pub cpu_seconds: f64,
}

#[derive(Serialize, Deserialize)]
pub struct Measured {
    /// From submission to exit.
    pub seconds: f64,
    pub verdict: Verdict,
    /// Of the job, and of the nodes of each role.
    pub cpu_seconds: BTreeMap<String, f64>,
    pub footprint: Option<Footprint>,
    pub report: Option<JobReport>,
    /// Empty unless `--time-budget` asks for it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub time_budget: Vec<sk_time_budget::Row>,
}

/// A native run and the measured run that followed it.
#[derive(Serialize, Deserialize)]
pub struct Run {
    pub job: String,
    pub system: System,
    pub cache: Cache,
    pub native_peak_bytes: u64,
    pub native_mean_bytes: u64,
    pub native: NativeTime,
    pub measured: Measured,
}

impl Run {
    /// A run that never gave the right answer is infinitely slow, so no mean can hide it.
    pub fn slowdown(&self) -> f64 {
        match self.measured.verdict {
            Verdict::Failed(_) => f64::INFINITY,
            _ => self.measured.seconds / self.native.seconds,
        }
    }
}

impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { job, system, cache, native, measured, .. } = self;
        let (seconds, slowdown) = (measured.seconds, self.slowdown());
        write!(
            f,
            "{job:10} {cache:>4} {system}: {slowdown:.2}x ({seconds:.2} s / {:.2} s), ",
            native.seconds
        )?;
        write!(f, "{}\n    CPU s: native {:.1}", measured.verdict, native.cpu_seconds)?;
        measured.cpu_seconds.iter().try_for_each(|(part, seconds)| write!(f, ", {part} {seconds:.1}"))?;
        if let Some(held) = measured.footprint {
            let [job, mean, monitor, files] =
                [held.peak_job_bytes, held.mean_job_bytes, held.peak_monitor_bytes, held.peak_file_bytes]
                    .map(ByteSize);
            write!(f, "; held: job {job} (mean {mean}), monitor {monitor}, files {files}")?;
        }
        if let Some(report) = &measured.report {
            let JobReport { faults, misses, fault_p50_us, fault_p99_us, stall_seconds, .. } = report;
            let [fetched, written] = [report.fetched_bytes, report.written_back_bytes].map(ByteSize);
            write!(f, "\n    {faults} faults, {misses} misses, fetched {fetched}, wrote {written}, ")?;
            write!(f, "p50 {fault_p50_us} µs, p99 {fault_p99_us} µs, stalled {stall_seconds:.1} s")?;
            let advised = 100 * report.needed_cache_bytes() / self.native_peak_bytes.max(1);
            write!(f, "; delayed {:.1} s, advised {advised}%", report.delay_seconds)?;
            if !measured.time_budget.is_empty() {
                let pages = report.fetched_bytes / 4096;
                write!(f, "\n{}", time_budget::table(&measured.time_budget, &measured.cpu_seconds, pages))?;
            }
        }
        Ok(())
    }
}

/// What a pager that knew the future would still have to do.
#[derive(Serialize, Deserialize)]
pub struct Floor {
    pub job: String,
    pub cache: Cache,
    /// A run of neighbouring pages that are needed together counts as one miss.
    pub misses: u64,
    pub fetched_pages: u64,
    pub written_pages: u64,
    /// If it waited for each of those misses.
    pub slowdown: f64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Results {
    /// The machine and the build, in words.
    #[serde(default)]
    pub setting: String,
    pub encrypted: bool,
    /// The machine's, for transparent huge pages. Empty if it was not recorded.
    #[serde(default)]
    pub huge_page_setting: String,
    pub interleaved: bool,
    pub scale: f64,
    pub runs: Vec<Run>,
    pub floors: Vec<Floor>,
}

impl Results {
    /// Each run gets a line of its own.
    pub fn save(&self, path: &Path) -> Result<()> {
        let json = serde_json::to_string(self)?.replace(r#"{"job":""#, "\n{\"job\":\"");
        Ok(std::fs::write(path, json + "\n")?)
    }

    /// Joins the results of several invocations.
    pub fn load(paths: &[PathBuf]) -> Result<Self> {
        let mut all = Self { interleaved: true, scale: 1.0, ..Self::default() };
        let (mut links, mut huge_page_settings) = (BTreeSet::new(), BTreeSet::new());
        for path in paths {
            let json = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
            let part: Self = serde_json::from_slice(&json)?;
            ensure!(part.interleaved && part.scale == 1.0, "{} is only fit for tuning", path.display());
            links.extend(part.systems().contains(&System::Rack).then_some(part.encrypted));
            huge_page_settings.extend(Some(part.huge_page_setting).filter(|setting| !setting.is_empty()));
            if !all.setting.contains(&part.setting) {
                all.setting += &(part.setting + "\n");
            }
            all.runs.extend(part.runs);
            all.floors.extend(part.floors);
        }
        ensure!(links.len() < 2, "runs with and without encryption cannot share a table");
        ensure!(huge_page_settings.len() < 2, "runs with different huge-page settings cannot share a table");
        let huge_page_setting = huge_page_settings.pop_first().unwrap_or_default();
        Ok(Self { encrypted: links.contains(&true), huge_page_setting, ..all })
    }

    pub fn floor(&self, cache: Cache, job: &str) -> Option<&Floor> {
        self.floors.iter().find(|floor| floor.cache == cache && floor.job == job)
    }

    pub fn select(&self, system: System, cache: Cache, job: &str) -> impl Iterator<Item = &Run> {
        self.runs.iter().filter(move |run| run.system == system && run.cache == cache && run.job == job)
    }

    pub fn systems(&self) -> BTreeSet<System> {
        self.runs.iter().map(|run| run.system).collect()
    }

    /// From the largest to the smallest, then `auto`.
    pub fn caches(&self, system: System) -> Vec<Cache> {
        let runs = self.runs.iter().filter(|run| run.system == system);
        runs.map(|run| run.cache).collect::<BTreeSet<_>>().into_iter().rev().collect()
    }
}
