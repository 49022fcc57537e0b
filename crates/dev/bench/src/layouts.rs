//! Plain passes over memory, in a grid of layouts, directions and strides. It shows which ones the prefetchers miss.

use std::process::Command;

use anyhow::{Context, Result};
use sk_protocol::job::JobReport;
use sk_protocol::page::PAGE_BYTES;
use tempfile::TempDir;

use crate::harness::cpus::Cpus;
use crate::harness::rack::{Rack, RackOptions, output_of};
use crate::harness::workloads;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    /// Only the cases whose names contain one of these
    #[arg(long, value_delimiter = ',', default_value = "")]
    cases: Vec<String>,
    /// The job's CPUs. It has a thread for each
    #[arg(long, value_delimiter = ',', default_value = "1,4")]
    cpus: Vec<usize>,
    #[arg(long, value_delimiter = ',', default_value = "3,48")]
    memory_nodes: Vec<u32>,
    /// The job's size, in MiB. Its cache is a quarter of that
    #[arg(long, default_value_t = 512)]
    megabytes: u64,
}

/// Each case's name, and its arguments to `workloads/layouts`.
const CASES: [(&str, &str); 26] = [
    ("up", ""),
    ("down", "stride=-4096"),
    ("up-storing", "store=1"),
    ("buffers-64K", "buffer=64"),
    ("buffers-64K-reversed", "buffer=64 order=-1"),
    ("buffers-256K", "buffer=256"),
    ("buffers-1M", "buffer=1024"),
    ("buffers-1M-reversed-down", "buffer=1024 order=-1 stride=-4096"),
    ("buffers-3M", "buffer=3072"),
    ("buffers-16M", "buffer=16384"),
    ("shuffled-16K", "buffer=16 order=0"),
    ("shuffled-256K", "buffer=256 order=0"),
    ("shuffled-1M", "buffer=1024 order=0"),
    ("shuffled-8M", "buffer=8192 order=0"),
    ("turns-64K", "buffer=64 turns=1"),
    ("turns-1M", "buffer=1024 turns=1"),
    ("together-3", "together=3"),
    ("together-16", "together=16"),
    ("together-128", "together=128"),
    ("stride-8K", "stride=8192"),
    ("stride-12K", "stride=12288"),
    ("stride-40000", "stride=40000 columns=2"),
    ("stride-64K-down", "stride=-65536 columns=4"),
    ("stride-256K", "stride=262144 columns=8"),
    ("stride-1M", "stride=1048576 columns=32"),
    ("stride-3M", "stride=3000000 columns=96"),
];

pub fn run(options: Options) -> Result<()> {
    let built = TempDir::new()?;
    let native = workloads::compile("layouts", built.path())?;
    let megabytes = options.megabytes;
    println!("Times are in µs, and all figures are for each 4 KiB that is read.");
    println!("{:26} nodes CPUs  native    rack  misses fetched", "case");
    for &memory_nodes in &options.memory_nodes {
        let all = options.rack.compute_cpus(options.cpus.iter().copied().max().unwrap_or(1))?;
        let rack =
            Rack::up(&options.rack, &format!("--compute 1 --memory {memory_nodes} --compute-cpus {all}"))?;
        let (program, report) = (workloads::install(&rack, "layouts")?, rack.folder().join("report.json"));
        for (name, case) in CASES.iter().filter(|(name, _)| options.cases.iter().any(|it| name.contains(it)))
        {
            for &cpus in &options.cpus {
                let arguments = format!("{megabytes} {cpus} {case}");
                let (natively, _) =
                    time(&mut Cpus::from_iter(all.iter().take(cpus)).command(&native), &arguments)?;
                let job = format!("-c {cpus} --mem {}M --cache {}M", 2 * megabytes, megabytes / 4);
                let (on_rack, pieces) = time(
                    rack.command("run").arg("--report").arg(&report),
                    &format!("{job} {program} {arguments}"),
                )?;
                let report: JobReport = serde_json::from_slice(&std::fs::read(&report)?)?;
                let [misses, fetched] = [report.misses, report.fetched_bytes / PAGE_BYTES as u64]
                    .map(|count| count as f64 / pieces);
                println!(
                    "{name:26} {memory_nodes:5} {cpus:4} {natively:7.2} {on_rack:7.2} {misses:7.3} {fetched:7.2}"
                );
            }
        }
    }
    Ok(())
}

/// Returns the microseconds for each piece that was read, and how many there were.
fn time(command: &mut Command, arguments: &str) -> Result<(f64, f64)> {
    let printed = output_of(command.args(arguments.split_whitespace()))?;
    let (seconds, pieces) = printed.trim().split_once(' ').context("the job printed no figures")?;
    let (seconds, pieces): (f64, f64) = (seconds.parse()?, pieces.parse()?);
    Ok((seconds * 1e6 / pieces, pieces))
}
