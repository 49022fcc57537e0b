//! The main number: a job's wall time with a small cache, over its wall time on plain Linux.

mod floor;
mod footprint;
mod job;
mod on_rack;
pub mod results;
mod swap;
pub mod table;
mod timed;
mod trace;

use std::cell::RefCell;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use sk_protocol::size::ByteSize;
use tempfile::TempDir;

use self::job::Job;
pub use self::job::{MIX, environment};
use self::results::{Cache, Measured, Results, Run, System, Verdict};
use crate::harness::cpus::Cpus;
use crate::harness::rack::RackOptions;
use crate::harness::warm::WarmMemory;

/// Every program of the mix is told to use this many threads.
const THREADS: usize = 4;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    #[arg(long, value_delimiter = ',', default_values = MIX, value_parser = MIX)]
    jobs: Vec<String>,
    /// Percentages of each job's native peak; `auto` lets the compute node decide
    #[arg(long, value_delimiter = ',', default_value = "125,75,50,25,10,auto")]
    caches: Vec<Cache>,
    /// What to measure. `zram` and `disk` turn on swap and make cgroups: use a machine that you can spare
    #[arg(long, value_delimiter = ',', default_value = "rack")]
    systems: Vec<System>,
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
    /// Seconds after which a run fails
    #[arg(long, default_value_t = 300)]
    time_limit: u64,
    #[arg(long, default_value_t = 3)]
    memory_nodes: u32,
    /// For tuning: keeps data and native figures here, and uses those that it finds
    #[arg(long, value_name = "FOLDER")]
    keep: Option<PathBuf>,
    /// For tuning: compares with the first native runs instead of interleaving new ones
    #[arg(long)]
    native_once: bool,
    /// Skips touching memory before each run, which only a virtual machine needs
    #[arg(long)]
    no_warming: bool,
    /// Writes every run here, for `sk-bench render`
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
}

/// What all the runs of one invocation have in common.
struct Conditions {
    options: Options,
    cpus: Cpus,
    time_limit: Duration,
    warm: RefCell<WarmMemory>,
}

pub fn run(options: Options) -> Result<()> {
    let cpus = options.rack.compute_cpus(THREADS)?;
    // Watching, copying and warming must not take time from the job.
    Cpus::allowed()?.without(&cpus)?.confine_this_thread()?;
    let conditions = Conditions {
        cpus,
        warm: RefCell::default(),
        time_limit: Duration::from_secs(options.time_limit),
        options,
    };
    let options = &conditions.options;
    let seed = options.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let mut results = Results {
        encrypted: options.rack.encrypt,
        interleaved: !options.native_once,
        scale: options.scale,
        ..Results::default()
    };
    let save = |results: &Results| options.json.iter().try_for_each(|path| results.save(path));
    for name in &options.jobs {
        let temporary = TempDir::with_prefix("sk-bench-data-")?;
        let job = Job::prepare(name, seed, options.keep.as_deref().unwrap_or(temporary.path()), &conditions)?;
        println!("{name}: seed {}, native peak {}", job.native.seed, ByteSize(job.native.peak_bytes));
        for _ in 0..options.pairs {
            for &cache in &options.caches {
                for &system in options.systems.iter().filter(|system| system.supports(cache)) {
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
    let limit = cache.bytes(job.native.peak_bytes);
    let measured: Measured = match system {
        System::Rack => on_rack::measure(job, limit, None, conditions)?,
        System::RackLosingNode => {
            let undisturbed = so_far.select(System::Rack, cache, &job.name).last();
            let expected = undisturbed.map_or(native.seconds, |run| run.measured.seconds);
            on_rack::measure(job, limit, Some(Duration::from_secs_f64(expected / 2.0)), conditions)?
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
