//! Miss storms: random 4 KiB misses, half of them dirtying, timed by the faulting threads themselves.

pub mod many;
pub mod model;

use anyhow::{Result, ensure};
use sk_protocol::ids::Role;
use sk_protocol::size::ByteSize;

use crate::harness::cpus::Cpus;
use crate::harness::pages::{Answer, Pages, Shape, reservation};
use crate::harness::rack::{Rack, RackOptions};
use crate::harness::stats::{median, percentile};
use crate::harness::{procfs, workloads};
use crate::slowdown::table::markdown;

const CPU_COUNTS: [usize; 5] = [1, 2, 4, 8, 16];

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    /// A storm for each of these numbers of CPUs [default: those of 1,2,4,8,16 that leave some for other nodes]
    #[arg(long, value_delimiter = ',', value_name = "COUNTS")]
    cpus: Vec<usize>,
    /// [default: two for each CPU]
    #[arg(long)]
    threads: Option<usize>,
    /// `chase`: threads share all pages, and each address depends on the page before. `uniform`: neither
    #[arg(long, default_value = "chase", value_parser = ["chase", "uniform"])]
    load: String,
    #[arg(long, default_value = "2G")]
    size: ByteSize,
    #[arg(long, default_value = "128M")]
    cache: ByteSize,
    /// Of each round
    #[arg(long, default_value_t = 3)]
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

/// One compute node, missing as fast as it can, on more and more CPUs.
pub fn run(options: Options) -> Result<()> {
    let all = Cpus::allowed()?;
    let usable = options.rack.compute_cpus(all.count() - 1)?;
    let fitting = CPU_COUNTS.into_iter().filter(|&count| count <= usable.count());
    let counts = if options.cpus.is_empty() { fitting.collect() } else { options.cpus.clone() };
    let heading = ["CPUs", "threads", "misses/s (worst)", "speed-up", "p50 µs", "p99 µs (worst)", "max µs"];
    let mut rows = vec![heading.map(String::from).into()];
    let mut first_rate = None;
    for count in counts {
        ensure!(
            (1..=usable.count()).contains(&count),
            "the compute node can have 1 to {} CPUs",
            usable.count()
        );
        let threads = options.threads.unwrap_or(2 * count);
        let rounds = storm(&usable.iter().take(count).collect(), threads, &options)?;
        let each = |figure: fn(&Answer) -> f64| rounds.iter().map(figure).collect::<Vec<_>>();
        let (rates, p99s) = (each(Answer::miss_rate), each(|round| round.p99_us));
        let rate = median(&rates);
        rows.push(vec![
            count.to_string(),
            threads.to_string(),
            format!("{rate:.0} ({:.0})", percentile(&rates, 0.0)),
            format!("{:.2}", rate / *first_rate.get_or_insert(rate)),
            format!("{:.0}", median(&each(|round| round.p50_us))),
            format!("{:.0} ({:.0})", median(&p99s), percentile(&p99s, 1.0)),
            format!("{:.0}", percentile(&each(|round| round.max_us), 1.0)),
        ]);
    }
    print!(
        "\nMedians of {} rounds of `{}`. Every page was right.\n{}",
        options.rounds,
        options.load,
        markdown(&rows)
    );
    Ok(())
}

/// The rounds of one job, on a rack of its own.
fn storm(cpus: &Cpus, threads: usize, options: &Options) -> Result<Vec<Answer>> {
    let &Options { size, cache, seconds, memory_nodes, ref load, .. } = options;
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
    job.ask(&format!("{load} 1 0"))?;
    let mut rounds = Vec::new();
    for _ in 0..options.rounds {
        let spent = || {
            anyhow::Ok([procfs::cpu_seconds_by_part(&rack, &nodes)["compute"], memory_work_seconds(&rack)?])
        };
        let before = spent()?;
        let storm = job.ask(&format!("{load} {seconds} 0"))?;
        let after = spent()?;
        let [compute, memory] = [0, 1].map(|part| (after[part] - before[part]) * 1e6 / storm.misses as f64);
        println!(
            "{storm}; CPU a miss: {compute:.1} µs in the compute monitor, {memory:.1} µs of work in memory nodes"
        );
        // Prefetching would show as too few misses, and holding threads back as one that got little done.
        println!(
            "    {:.0}% of touches missed, with {:.0}% of the pages outside the cache; the slowest thread made {:.0}% of its share",
            100.0 * storm.misses as f64 / storm.touches as f64,
            100.0 - 100.0 * cache.0 as f64 / size.0 as f64,
            100.0 * (storm.fewest_touches * threads as u64) as f64 / storm.touches as f64,
        );
        rounds.push(storm);
    }
    println!("read back {}, all right", job.finish()?.throughput());
    Ok(rounds)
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
