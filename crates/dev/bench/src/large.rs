//! One process far larger than its cache: it forks, loses a memory node, and reads everything back.

use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::process::Signal;
use sk_protocol::size::ByteSize;

use crate::harness::pages::{Pages, Shape, reservation};
use crate::harness::rack::{Rack, RackOptions};
use crate::harness::stats::median;
use crate::harness::{procfs, workloads};

const TIME_TO_TIDY: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    /// The host needs twice this much free memory, and the cache besides
    #[arg(long, default_value = "32G")]
    size: ByteSize,
    #[arg(long, default_value = "2G")]
    cache: ByteSize,
    #[arg(long, default_value_t = 8)]
    threads: usize,
    // Gains the time of a repair: 3.5 to 3.8 s for 32 GB (journal/earlier-figures.md). Off because the repair disturbs the
    // other timings. Turn it on to measure recovery. See journal/ten-times-the-size.md.
    /// Kill a memory node when half is written
    #[arg(long)]
    kill_memory_node: bool,
}

pub fn run(options: Options) -> Result<()> {
    let Options { size, cache, threads, .. } = options;
    let cpus = options.rack.compute_cpus(threads)?;
    let (node_memory, node_cache) = (reservation(size), cache.0);
    let shape =
        format!("--memory 4 --node-memory {node_memory} --node-cache {node_cache} --compute-cpus {cpus}");
    let rack = Rack::up(&options.rack, &shape)?;
    let monitor = rack.node("compute-0")?.pid()?;
    let idle_bytes = procfs::compute_node_bytes(monitor);
    let program = workloads::install(&rack, "pages")?;
    let mut job =
        Pages::start(&rack, &program, &Shape { size, cache, threads, cpus: cpus.count(), compute_node: 0 })?;

    println!("wrote {}", job.ask("fill 0 50")?.throughput());
    job.send("fill 50 100")?;
    if options.kill_memory_node {
        let killed = Instant::now();
        rack.node("memory-1")?.signal(Signal::KILL)?;
        rack.wait_until_repaired("memory-1")?;
        println!("two copies were back {:.1} s after memory-1 was killed", killed.elapsed().as_secs_f64());
    }
    println!("wrote {}", job.answer()?.throughput());
    let growth = || ByteSize(procfs::compute_node_bytes(monitor).saturating_sub(idle_bytes));
    let percent = 100.0 * growth().0 as f64 / size.0 as f64;
    println!("the compute monitor and its shim grew by {}, which is {percent:.2}% of the job", growth());

    let forks = (0..3).map(|_| Ok(job.ask("fork 0 0")?.seconds)).collect::<Result<Vec<_>>>()?;
    println!("a fork took {:.3} s (the median of {forks:.3?})", median(&forks));
    println!("read back {}, all right", job.finish()?.throughput());
    std::thread::sleep(TIME_TO_TIDY);
    println!("afterwards they kept {}", growth());
    Ok(())
}
