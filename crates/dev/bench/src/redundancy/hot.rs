//! What full memory nodes cost a job whose pages are hot.
//!
//! Two racks take turns of half a second, so that the host's noise, which is far above what we look for, hits both.
//! They do so before one is filled too, since two like racks can differ by some percent.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use rustix::process::Signal;
use sk_protocol::page::REGION_BYTES;
use sk_protocol::size::ByteSize;
use sk_testkit::stand_in::StandIn;

use super::{SPACE, sample};
use crate::harness::pages::{Pages, Shape};
use crate::harness::rack::{Rack, RackOptions};
use crate::harness::stats::percentile;
use crate::harness::workloads;

const THREADS: usize = 2;
/// After this, nodes take the idle pages for abandoned.
const COOLING_TIME: Duration = Duration::from_secs(11);

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    #[arg(long, default_value_t = 4)]
    memory_nodes: u64,
    #[arg(long, default_value = "1G")]
    node_memory: ByteSize,
    /// Idle pages, as a share of the memory nodes' DRAM
    #[arg(long, default_value_t = 65)]
    percent: u64,
    /// Idle pages are the memory of the mix's programs, kept in this file, instead of noise
    #[arg(long, value_name = "FILE")]
    sample: Option<PathBuf>,
    /// Of the job, a quarter of which is cached
    #[arg(long, default_value = "256M")]
    size: ByteSize,
    #[arg(long, default_value_t = 30)]
    turns: usize,
}

pub fn run(options: Options) -> Result<()> {
    let Options { memory_nodes, node_memory, size, .. } = options;
    let sample = if options.sample.is_some() { sample::load(options.sample.as_deref())? } else { Vec::new() };
    let cpus = options.rack.compute_cpus(THREADS)?;
    let (node_memory, spill) = (node_memory.0, 3 * node_memory.0);
    let shape = format!(
        "--compute 2 --memory {memory_nodes} --node-memory {node_memory} --node-spill {spill} --compute-cpus {cpus}"
    );
    let [empty, full] = [Rack::up(&options.rack, &shape)?, Rack::up(&options.rack, &shape)?];
    [&empty, &full].iter().try_for_each(|rack| rack.node("compute-1")?.signal(Signal::KILL))?;
    let start = |rack| -> Result<Pages> {
        let (cache, cpus) = (ByteSize(size.0 / 4), cpus.count());
        let shape = Shape { size, cache, threads: THREADS, cpus, compute_node: 0 };
        let mut job = Pages::start(rack, &workloads::install(rack, "pages")?, &shape)?;
        job.ask("fill 0 100")?;
        Ok(job)
    };
    let mut jobs = [start(&empty)?, start(&full)?];
    println!("Both empty");
    compare(&mut jobs, options.turns)?;

    let compute = StandIn::join(full.folder(), "compute-1");
    let idle = compute.open_job(u64::MAX, u64::MAX);
    for region in 0..memory_nodes * node_memory / 100 * options.percent / REGION_BYTES as u64 {
        sample::region(&sample, region, 0).write(&idle, SPACE);
    }
    idle.flush()?;
    std::thread::sleep(COOLING_TIME);
    println!("The second full");
    compare(&mut jobs, options.turns)?;
    jobs.into_iter().try_for_each(|job| job.finish().map(drop))
}

fn compare(jobs: &mut [Pages; 2], turns: usize) -> Result<()> {
    for which in [0, 1, 0, 1, 0, 1] {
        jobs[which].ask("uniform 1 0")?;
    }
    for pattern in ["chase", "uniform"] {
        let (mut costs, mut answers) = (Vec::new(), [Vec::new(), Vec::new()]);
        for turn in 0..turns {
            let mut rates = [0.0; 2];
            for which in [turn % 2, 1 - turn % 2] {
                let answer = jobs[which].ask(&format!("{pattern} 0.5 0"))?;
                rates[which] = answer.touches as f64 / answer.seconds;
                answers[which].push(answer);
            }
            costs.push(100.0 * (rates[0] / rates[1] - 1.0));
        }
        let [low, middle, high] = [0.25, 0.5, 0.75].map(|fraction| percentile(&costs, fraction));
        println!("  {pattern}: the second takes {middle:+.1}% of time (quartiles {low:+.1} and {high:+.1})");
        for answers in &mut answers {
            answers.sort_by_key(|answer| answer.touches);
            println!("    {}", answers[turns / 2]);
        }
    }
    Ok(())
}
