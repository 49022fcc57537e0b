//! Every slowdown figure that the documents give, with several racks side by side on a large machine.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Instant;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use sk_protocol::size::GIB;
use tempfile::TempDir;

use crate::harness::cpus::Cpus;
use crate::harness::procfs;
use crate::slowdown::MIX;
use crate::slowdown::groups::{Group, Selection};
use crate::slowdown::results::Results;

/// Four for the job and its compute node, and six for the other nodes.
const RACK_CPUS: usize = 10;
/// Its stock of warm memory, the job, and two copies of that.
const RACK_BYTES: u64 = 24 * GIB;
/// So that no rack is left with a long job when the others have finished.
const LONGEST_FIRST: [&str; MIX.len()] =
    ["pagerank", "sqlite", "pool", "jvm", "sort", "xz", "duckdb", "polars", "matmul"];
/// What `slowdown` prints once it has made every run, whatever their verdicts.
const SUMMARY: &str = "Median slowdown";

/// One file of results, and the options of `slowdown` that give it.
#[derive(Clone, Copy)]
struct Part<'a> {
    name: &'a str,
    options: &'static str,
}

const PARTS: [Part; 3] = [
    Part { name: "slowdown", options: "--caches 125,75,25,auto --time-limit 200" },
    Part { name: "losing-a-node", options: "--caches 50 --systems rack,rack-losing-node --time-limit 200" },
    Part { name: "tiny-cache", options: "--caches 10 --time-limit 40" },
];
/// All that is measured of the groups beside the mix. Each has a file of its own name.
const BESIDE_THE_MIX: &str = "--caches 125,50,25";
const BASELINE: Part = Part { name: "baseline", options: "--caches 125,50,25 --time-limit 40" };
const SWAP: Part = Part { name: "swap", options: "--caches 50,25 --systems rack,zram,disk --time-limit 120" };
const FLOOR: Part = Part { name: "floor", options: "--caches 125,75,50,25,10 --floor" };

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    selection: Selection,
    /// Interleaved pairs of a native run and a measured one
    #[arg(long, default_value_t = 3)]
    pairs: usize,
    /// Racks side by side, each on ten CPUs of its own [default: as many as fit]
    #[arg(long)]
    racks: Option<usize>,
    /// Also measure the mix on this build of the `baseline` commit
    #[arg(long, value_name = "FILE")]
    baseline: Option<PathBuf>,
    // Gains figures to compare with, and no speed. Off because it changes the whole host's swap. Turn it on for a
    // full report, on a machine of your own. See journal/measuring-slowdown.md.
    /// Afterwards measure swap and the floor, one job at a time. This turns swap on
    #[arg(long)]
    swap: bool,
    /// What to call this build in the results
    #[arg(long, value_name = "COMMIT", default_value = "unknown")]
    build: String,
    /// Where each job's own results and logs go, as they are made
    #[arg(long, value_name = "FOLDER", default_value = "target/performance")]
    work: PathBuf,
    /// Where the joined results go
    #[arg(long, value_name = "FOLDER", default_value = "docs/results")]
    results: PathBuf,
}

pub fn run(options: Options) -> Result<()> {
    fs::create_dir_all(&options.work)?;
    for group in Group::all() {
        let mut jobs = options.selection.jobs();
        jobs.retain(|job| Group::of(job) == group);
        jobs.sort_by_key(|job| LONGEST_FIRST.iter().position(|long| long == job));
        if jobs.is_empty() {
            continue;
        }
        let racks = cpus_of_racks(group, jobs.len(), &options)?;
        if group != Group::Mix {
            let part = Part { name: &group.to_string(), options: BESIDE_THE_MIX };
            measure(&jobs, &[part], &racks, &options)?;
            continue;
        }
        let parts: Vec<_> = PARTS.into_iter().chain(options.baseline.as_ref().map(|_| BASELINE)).collect();
        measure(&jobs, &parts, &racks, &options)?;
        if options.swap {
            measure(&jobs, &[SWAP, FLOOR], &racks[..1], &options)?;
        }
    }
    Ok(())
}

fn cpus_of_racks(group: Group, jobs: usize, options: &Options) -> Result<Vec<Cpus>> {
    let all = Cpus::allowed()?;
    if group == Group::Large {
        return Ok(vec![all]);
    }
    let fit = (all.count() / RACK_CPUS).min((procfs::memory_bytes() / RACK_BYTES) as usize).max(1);
    let racks = options.racks.unwrap_or(fit.min(jobs));
    ensure!((1..=fit).contains(&racks), "this machine has room for 1 to {fit} racks");
    Ok(all.iter().take(racks * RACK_CPUS).collect::<Cpus>().split(racks))
}

/// Each rack's CPUs take the next job when they are free. No results are replaced unless all were measured.
fn measure(jobs: &[&str], parts: &[Part], racks: &[Cpus], options: &Options) -> Result<()> {
    let (queue, unfinished) = (Mutex::new(jobs.iter()), Mutex::new(Vec::new()));
    let next_job = || queue.lock().next();
    let work = |cpus: &Cpus| {
        while let Some(job) = next_job() {
            let data = TempDir::with_prefix("sk-bench-data-")?;
            for &part in parts {
                if !measure_job(job, part, cpus, data.path(), options)? {
                    unfinished.lock().push(options.file(part, job, "log").display().to_string());
                }
            }
        }
        anyhow::Ok(())
    };
    thread::scope(|scope| {
        let working: Vec<_> = racks.iter().map(|cpus| scope.spawn(|| work(cpus))).collect();
        working.into_iter().try_for_each(|thread| thread.join().expect("a panic aborts"))
    })?;
    let unfinished = unfinished.into_inner();
    ensure!(unfinished.is_empty(), "some runs could not be made; see {}", unfinished.join(", "));

    for &part in parts {
        let files: Vec<_> = jobs.iter().map(|job| options.file(part, job, "json")).collect();
        let joined = Results { setting: describe(part, racks, options), ..Results::load(&files)? };
        joined.save(&options.results.join(part.name).with_extension("json"))?;
    }
    Ok(())
}

/// Says whether every run was made. One that fails or reaches its time limit is a result too.
fn measure_job(job: &str, part: Part, cpus: &Cpus, data: &Path, options: &Options) -> Result<bool> {
    let pairs = if part.name == FLOOR.name { 0 } else { options.pairs };
    let mut command = cpus.command(std::env::current_exe()?);
    command.args(["slowdown", "--jobs", job, "--pairs", &pairs.to_string()]).args(part.options.split(' '));
    command.arg("--keep").arg(data).arg("--json").arg(options.file(part, job, "json"));
    if let Some(binary) = options.baseline.as_ref().filter(|_| part.name == BASELINE.name) {
        command.arg("--splitkernel").arg(binary);
    }
    let (path, began) = (options.file(part, job, "log"), Instant::now());
    let log = File::create(&path)?;
    let all_right = command.stdout(log.try_clone()?).stderr(log).status()?.success();
    let remark = if all_right { "" } else { "; not every run was right and in time" };
    println!("{job}, {}: {} s on CPUs {cpus}{remark}", part.name, began.elapsed().as_secs());
    Ok(String::from_utf8_lossy(&fs::read(path)?).contains(SUMMARY))
}

fn describe(part: Part, racks: &[Cpus], options: &Options) -> String {
    let layout = match racks {
        [cpus] => format!("one rack at a time on {} CPUs", cpus.count()),
        _ => format!("{} racks side by side on {RACK_CPUS} CPUs each", racks.len()),
    };
    let build = if part.name == BASELINE.name { BASELINE.name } else { &options.build };
    format!(
        "One host ({}), {layout}.\nThe build was `{build}`. Pairs of runs: {}.",
        procfs::cpu_model(),
        options.pairs
    )
}

impl Options {
    fn file(&self, part: Part, job: &str, extension: &str) -> PathBuf {
        self.work.join(format!("{}-{job}.{extension}", part.name))
    }
}
