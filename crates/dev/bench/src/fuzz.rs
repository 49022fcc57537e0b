//! Runs `workloads/fuzz` as a job with a tiny cache.

use anyhow::{Result, ensure};
use sk_protocol::job::JobReport;
use sk_protocol::size::ByteSize;

use crate::harness::cpus::Cpus;
use crate::harness::rack::{Rack, RackOptions};
use crate::harness::workloads;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    #[arg(long, default_value_t = 1_000_000)]
    operations: u64,
    #[arg(long, default_value_t = 8)]
    threads: usize,
    #[arg(long, default_value = "16M")]
    cache: ByteSize,
    /// [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// Operations to leave out, to reduce a failure: `map_file,remap`
    #[arg(long, value_delimiter = ',')]
    leave_out: Vec<String>,
}

pub fn run(options: Options) -> Result<()> {
    let cpus = options.rack.compute_cpus(options.threads.min(Cpus::allowed()?.count() / 2))?;
    let rack = Rack::up(&options.rack, &format!("--node-memory 16G --compute-cpus {cpus}"))?;
    let program = workloads::install(&rack, "fuzz")?;
    let Options { operations, threads, cache: ByteSize(cache), .. } = options;
    let seed = options.seed.unwrap_or_else(|| rand::random::<u32>().into());
    println!("seed {seed}");

    let report = rack.folder().join("report.json");
    let job =
        format!("-c {} --mem 8G --cache {cache} -- {program} {seed} {operations} {threads}", cpus.count());
    let mut command = rack.command("run");
    let status =
        command.arg("--report").arg(&report).args(job.split(' ')).args(&options.leave_out).status()?;
    if !status.success() {
        rack.print_logs();
    }
    ensure!(status.success(), "the fuzzer failed with seed {seed}: {status}");
    let report: JobReport = serde_json::from_slice(&std::fs::read(report)?)?;
    let [peak, fetched] = [report.peak_memory_bytes, report.fetched_bytes].map(ByteSize);
    println!("{:.0} s, a peak of {peak}, {} misses, {fetched} fetched", report.wall_seconds, report.misses);
    Ok(())
}
