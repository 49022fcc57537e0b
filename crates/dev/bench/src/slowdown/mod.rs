//! The main number: a job's wall time with a small cache, over its wall time on plain Linux.

mod floor;
mod footprint;
pub mod groups;
mod job;
mod on_rack;
pub mod results;
pub mod survival;
mod swap;
pub mod table;
mod timed;
mod trace;

use std::cell::RefCell;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use sk_protocol::size::ByteSize;
use tempfile::TempDir;

pub use self::footprint::TreeWatch;
pub use self::groups::MIX;
use self::groups::{Group, Selection};
use self::job::Job;
pub use self::job::environment;
use self::results::{Cache, Measured, Results, Run, System, Verdict};
use crate::harness::cpus::Cpus;
use crate::harness::procfs;
use crate::harness::rack::RackOptions;
use crate::harness::warm::WarmMemory;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    #[command(flatten)]
    selection: Selection,
    /// Another splitkernel binary, to time alternately with the first
    #[arg(long, value_name = "FILE")]
    against: Option<PathBuf>,
    /// And the binary of the `baseline` commit
    #[arg(long, value_name = "FILE")]
    baseline: Option<PathBuf>,
    /// Percentages of each job's native peak; `auto` lets the compute node decide, and `advised` follows the advice after the run before
    #[arg(long, value_delimiter = ',', default_value = "125,75,50,25,10,auto")]
    caches: Vec<Cache>,
    /// What to measure. `zram` and `disk` turn on swap and make cgroups: use a machine that you can spare
    #[arg(long, value_delimiter = ',', default_value = "rack")]
    systems: Vec<System>,
    // Gains a bound to compare with, and no speed. Off for the two costs below. Turn it on to see what a better
    // policy could still win. See journal/the-floor.md.
    /// Also trace each job to find its floor. This too turns on swap, and takes minutes a job
    #[arg(long)]
    floor: bool,
    /// Interleaved pairs of a native run and a measured one
    #[arg(long, default_value_t = 3)]
    pairs: usize,
    /// Shrinks the data; only 1 is the benchmark
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// Seconds after which a run fails [default: 300, and 1800 for large jobs]
    #[arg(long)]
    time_limit: Option<u64>,
    #[arg(long, default_value_t = 3)]
    memory_nodes: u32,
    /// For tuning: keeps data and native figures here, and uses those that it finds
    #[arg(long, value_name = "FOLDER")]
    keep: Option<PathBuf>,
    // Gains the time of the later native runs (not measured). Off because a machine's speed drifts, which
    // interleaving cancels. Turn it on for a quick look, never for a figure that is published. See
    // journal/measuring-slowdown.md.
    /// For tuning: compares with the median of three first native runs, instead of interleaving new ones
    #[arg(long)]
    native_once: bool,
    // Gains the time of warming, which for the present design was not measured. Off because a virtual machine's cold
    // memory came at 0.55 GB/s. Turn it on on bare metal. See journal/measuring-slowdown.md.
    /// Skips touching memory before each run, which only a virtual machine needs
    #[arg(long)]
    no_warming: bool,
    /// Records each job here, for `sk-cache-replay`. Give one small cache, such as `--caches 10 --pairs 1`
    #[arg(long, value_name = "FOLDER")]
    record: Option<PathBuf>,
    /// Prints where the time of each run went, step by step
    #[arg(long)]
    time_budget: bool,
    /// Writes every run here, for `sk-bench render`
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
}

/// What all the runs of one job have in common.
struct Conditions<'a> {
    options: &'a Options,
    cpus: Cpus,
    time_limit: Duration,
    warm: &'a RefCell<WarmMemory>,
}

impl Options {
    fn conditions<'a>(&'a self, group: Group, warm: &'a RefCell<WarmMemory>) -> Result<Conditions<'a>> {
        let cpus = self.rack.compute_cpus(group.cpus())?;
        let time_limit = Duration::from_secs(self.time_limit.unwrap_or(group.time_limit_seconds()));
        Ok(Conditions { options: self, cpus, time_limit, warm })
    }

    /// In the order of the pair numbered `pair`. Builds swap places, so that neither always runs first.
    fn systems(&self, pair: usize) -> Vec<System> {
        let mut systems = self.systems.clone();
        systems.extend(self.against.as_ref().map(|_| System::OtherBuild));
        systems.extend(self.baseline.as_ref().map(|_| System::Baseline));
        if !pair.is_multiple_of(2) {
            systems.reverse();
        }
        systems
    }
}

pub fn run(options: Options) -> Result<()> {
    let warm = RefCell::default();
    let jobs = options.selection.jobs().into_iter();
    let jobs = jobs.map(|name| Ok((name, options.conditions(Group::of(name), &warm)?)));
    let jobs = jobs.collect::<Result<Vec<_>>>()?;
    let seed = options.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let mut results = Results {
        encrypted: options.rack.encrypt,
        huge_page_setting: procfs::huge_page_setting(),
        interleaved: !options.native_once,
        scale: options.scale,
        ..Results::default()
    };
    let save = |results: &Results| options.json.iter().try_for_each(|path| results.save(path));
    for (name, conditions) in jobs {
        // Watching, copying and warming must not take time from the job.
        Cpus::allowed()?.without(&conditions.cpus)?.confine_this_thread()?;
        let temporary = TempDir::with_prefix("sk-bench-data-")?;
        let job = Job::prepare(name, seed, options.keep.as_deref().unwrap_or(temporary.path()), &conditions)?;
        let (peak, seconds) = (ByteSize(job.native.peak_bytes), job.native.time.seconds);
        println!("{name}: seed {}, native peak {peak}, {seconds:.2} s", job.native.seed);
        for pair in 0..options.pairs {
            for &cache in &options.caches {
                for system in options.systems(pair).into_iter().filter(|system| system.supports(cache)) {
                    let run = measure_pair(&job, system, cache, &results, &conditions)?;
                    println!("{run}");
                    results.runs.push(run);
                    save(&results)?;
                }
            }
        }
        if options.floor {
            let trace = trace::record(&job, &conditions)?;
            results.floors.extend(options.caches.iter().filter_map(|&cache| floor::of(&job, &trace, cache)));
            save(&results)?;
        }
    }
    print!("\n{}", table::summary(&results));
    print!("{}", table::comparison(&results));
    let failed = results.runs.iter().filter(|run| run.measured.verdict != Verdict::Right).count();
    ensure!(failed == 0, "{failed} of {} runs failed", results.runs.len());
    Ok(())
}

fn measure_pair(
    job: &Job,
    system: System,
    cache: Cache,
    so_far: &Results,
    conditions: &Conditions,
) -> Result<Run> {
    let native = if conditions.options.native_once { job.native.time } else { job.run_natively(conditions)? };
    let mut limit = cache.bytes(job.native.peak_bytes);
    if cache == Cache::Advised {
        let before = so_far.runs.iter().rfind(|run| run.job == job.name && run.system == system);
        let report =
            before.and_then(|run| run.measured.report.as_ref()).context("no run has given advice")?;
        limit = Some(report.needed_cache_bytes());
    }
    let Options { rack, against, baseline, record, .. } = conditions.options;
    let measured: Measured = match system {
        System::Rack => {
            let recording = record.as_ref().map(|folder| job.prepare_recording(folder)).transpose()?;
            on_rack::measure(job, &RackOptions { recording, ..rack.clone() }, limit, None, conditions)?
        }
        System::RackEncrypted => {
            on_rack::measure(job, &RackOptions { encrypt: true, ..rack.clone() }, limit, None, conditions)?
        }
        System::OtherBuild | System::Baseline => {
            let binary = if system == System::Baseline { baseline } else { against };
            let other = RackOptions { splitkernel: binary.clone(), ..rack.clone() };
            on_rack::measure(job, &other, limit, None, conditions)?
        }
        System::RackLosingNode => {
            let undisturbed = so_far.select(System::Rack, cache, &job.name).last();
            let expected = undisturbed.map_or(native.seconds, |run| run.measured.seconds);
            on_rack::measure(job, rack, limit, Some(Duration::from_secs_f64(expected / 2.0)), conditions)?
        }
        System::Zram | System::Disk => {
            swap::measure(job, system, limit.expect("swap supports only fixed limits"), conditions)?
        }
    };
    Ok(Run {
        job: job.name.clone(),
        system,
        cache,
        native_peak_bytes: job.native.peak_bytes,
        native_mean_bytes: job.native.mean_bytes,
        native,
        measured,
    })
}
