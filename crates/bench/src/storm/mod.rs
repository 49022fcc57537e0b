//! Miss storms: random 4 KiB misses, half of them dirtying, timed by the faulting threads themselves.

pub mod many;
pub mod model;

use anyhow::Result;
use sk_protocol::ids::Role;
use sk_protocol::size::ByteSize;

use crate::harness::pages::{Pages, Shape, reservation};
use crate::harness::rack::{Rack, RackOptions};
use crate::harness::{procfs, workloads};

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    #[arg(long, default_value_t = 32)]
    threads: usize,
    #[arg(long, default_value = "2G")]
    size: ByteSize,
    #[arg(long, default_value = "128M")]
    cache: ByteSize,
    /// Of each round
    #[arg(long, default_value_t = 5)]
    seconds: u32,
    #[arg(long, default_value_t = 3)]
    rounds: u32,
    #[arg(long, default_value_t = 3)]
    memory_nodes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Phase {
    Storm,
    /// One memory node is stopped for 20 ms out of every 25.
    SlowNode,
    /// One memory node is killed a quarter of the way through.
    KilledNode,
}

impl Phase {
    const ALL: [Phase; 3] = [Phase::Storm, Phase::SlowNode, Phase::KilledNode];
}

/// One compute node, missing as fast as it can.
pub fn run(options: Options) -> Result<()> {
    let Options { size, cache, threads, seconds, memory_nodes, .. } = options;
    let cpus = options.rack.compute_cpus(16)?;
    let (node_memory, node_cache) = (2 * reservation(size), cache.0);
    let shape = format!(
        "--memory {memory_nodes} --node-memory {node_memory} --node-cache {node_cache} --compute-cpus {cpus}"
    );
    let rack = Rack::up(&options.rack, &shape)?;
    let nodes = rack.nodes()?;
    let program = workloads::install(&rack, "pages")?;
    let mut job =
        Pages::start(&rack, &program, &Shape { size, cache, threads, cpus: cpus.count(), compute_node: 0 })?;
    println!("{threads} threads on {} CPUs wrote {}", cpus.count(), job.ask("fill 0 100")?.throughput());
    // The first second only replaces what the fill left in the cache.
    job.ask("uniform 1 0")?;
    for _ in 0..options.rounds {
        let spent =
            || anyhow::Ok([procfs::cpu_seconds_by_part(&nodes)["compute"], memory_work_seconds(&rack)?]);
        let before = spent()?;
        let storm = job.ask(&format!("uniform {seconds} 0"))?;
        let after = spent()?;
        let [compute, memory] = [0, 1].map(|part| (after[part] - before[part]) * 1e6 / storm.misses as f64);
        println!(
            "{storm}; CPU a miss: {compute:.1} µs in the compute monitor, {memory:.1} µs of work in memory nodes"
        );
    }
    println!("read back {}, all right", job.finish()?.throughput());
    Ok(())
}

/// The memory nodes' CPU time so far, less what they spent polling for reads, which a busier node would not.
fn memory_work_seconds(rack: &Rack) -> Result<f64> {
    let nodes = rack.nodes()?.into_iter().filter(|node| node.name.role == Role::Memory);
    let seconds = nodes.filter_map(|node| {
        let reading = *node.details.get("read_nanoseconds")? as f64 / 1e9;
        Some(reading + procfs::cpu_seconds_except(node.pid?, "-reads"))
    });
    Ok(seconds.sum())
}
