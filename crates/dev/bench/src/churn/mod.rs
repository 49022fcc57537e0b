//! Thousands of new jobs a minute on a rack of 128 nodes, through the loss of the manager's leader.

mod ledger;
mod progress;
mod steady;

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use self::ledger::Ledger;
use self::progress::with_progress;
use crate::harness::parallel::try_all;
use crate::harness::procfs::cpu_seconds_by_part;
use crate::harness::rack::{Rack, RackOptions, output_of};

const IDLE_TIME: Duration = Duration::from_secs(10);
const ATTACHED_CLIENTS: usize = 48;
const SMALL_JOB: [&str; 2] = ["--mem", "32M"];

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    #[arg(long, default_value_t = 64)]
    compute: usize,
    #[arg(long, default_value_t = 48)]
    memory: usize,
    #[arg(long, default_value_t = 16)]
    storage: usize,
    /// New jobs a minute
    #[arg(long, default_value_t = 5000)]
    rate: u32,
    /// How long to hold that rate; the leader is killed halfway
    #[arg(long, default_value_t = 600)]
    seconds: u32,
    /// Jobs in each of the two runs at saturation
    #[arg(long, default_value_t = 5000)]
    saturation_jobs: usize,
}

pub fn run(options: Options) -> Result<()> {
    let Options { compute, memory, storage, .. } = options;
    let started = Instant::now();
    let shape = format!(
        "--compute {compute} --memory {memory} --storage {storage} --node-memory 1G --node-cache 256M"
    );
    let rack = Rack::up(&options.rack, &shape)?;
    println!("{compute} + {memory} + {storage} nodes on one host, up in {:.1?}", started.elapsed());
    measure(&rack, &options).inspect_err(|_| rack.print_logs())
}

fn measure(rack: &Rack, options: &Options) -> Result<()> {
    let program = crate::harness::workloads::install(rack, "churn")?;
    // Connections and pools are made on first use, and are no leak.
    steady::warm_up(rack, &program, options.compute)?;
    report_idle(rack)?;
    let before = Ledger::when_quiet(rack)?;
    steady::run(rack, &program, options)?;
    let after_steady = Ledger::when_quiet(rack)?;
    saturate_with_an_array(rack, options.saturation_jobs)?;
    saturate_with_attached_jobs(rack, options.saturation_jobs)?;
    Ledger::print([
        ("before", &before),
        ("after the steady run", &after_steady),
        ("at the end", &Ledger::when_quiet(rack)?),
    ]);
    report_idle(rack)
}

/// Runs `work`, and describes the cores that each role used meanwhile.
fn with_cores<T>(rack: &Rack, work: impl FnOnce() -> Result<T>) -> Result<(T, String)> {
    let nodes = rack.nodes()?;
    let (before, started) = (cpu_seconds_by_part(rack, &nodes), Instant::now());
    let result = work()?;
    let seconds = started.elapsed().as_secs_f64();
    let after = cpu_seconds_by_part(rack, &nodes).into_iter();
    let cores: Vec<_> = after.map(|(part, used)| (part, (used - before[part]).max(0.0) / seconds)).collect();
    let parts: Vec<_> = cores.iter().map(|(part, cores)| format!("{part} {cores:.2}")).collect();
    let total: f64 = cores.iter().map(|(_, cores)| cores).sum();
    Ok((result, format!("{total:.2} cores ({})", parts.join(", "))))
}

/// The same for work that runs so many jobs, with what each cost the metadata service.
fn with_cost<T>(rack: &Rack, jobs: usize, work: impl FnOnce() -> Result<T>) -> Result<(T, String)> {
    let before = rack.metadata_entries()?;
    let (result, cores) = with_cores(rack, work)?;
    let entries = (rack.metadata_entries()? - before) as f64 / jobs as f64;
    Ok((result, format!("{entries:.2} metadata entries a job; {cores}")))
}

fn report_idle(rack: &Rack) -> Result<()> {
    let wait = || {
        thread::sleep(IDLE_TIME);
        Ok(())
    };
    println!("idle: {}", with_cores(rack, wait)?.1);
    Ok(())
}

fn leader(rack: &Rack) -> Result<String> {
    rack.json::<Value>("status")?["leader"].as_str().map(String::from).context("the rack has no leader")
}

/// Counts whole jobs, from submission until all have ended, so starts are at least this fast.
fn saturate_with_an_array(rack: &Rack, jobs: usize) -> Result<()> {
    saturate(rack, &format!("one array of {jobs}"), jobs, || {
        let array = format!("--array=1-{jobs}");
        let id =
            output_of(rack.command("submit").args(SMALL_JOB).args(["--parsable", &array, "--", "true"]))?;
        output_of(rack.command("wait").arg(id.trim())).map(drop)
    })
}

fn saturate_with_attached_jobs(rack: &Rack, jobs: usize) -> Result<()> {
    let run_all = |note_end: &(dyn Fn() + Sync)| {
        try_all(0..jobs, ATTACHED_CLIENTS, |number| {
            let said =
                output_of(rack.command("run").args(SMALL_JOB).args(["--", "echo", &number.to_string()]))?;
            ensure!(said.trim() == number.to_string(), "job {number} said {said:?}");
            note_end();
            Ok(())
        })
    };
    let what = format!("`run` from {ATTACHED_CLIENTS} clients");
    saturate(rack, &what, jobs, || with_progress(&what, jobs, run_all))
}

fn saturate(rack: &Rack, what: &str, jobs: usize, work: impl FnOnce() -> Result<()>) -> Result<()> {
    let (seconds, cost) = with_cost(rack, jobs, || {
        let started = Instant::now();
        work().map(|()| started.elapsed().as_secs_f64())
    })?;
    println!("saturation, {what}: {:.0} jobs/s; {cost}", jobs as f64 / seconds);
    Ok(())
}
