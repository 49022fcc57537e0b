//! A day's work: thousands of short real jobs of heavy-tailed sizes, on a rack whose machines keep failing,
//! and on ordinary servers with the same cores and DRAM.

mod catalogue;
pub mod long;
mod on_rack;
mod on_servers;

use std::time::Duration;

use anyhow::Result;
use rand::SeedableRng;
use rand::rngs::StdRng;
use sk_protocol::size::ByteSize;

use self::catalogue::{Catalogue, Kind, SIZES};
use crate::harness::rack::RackOptions;
use crate::harness::stats::{median, percentile};
use crate::slowdown::MIX;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    #[arg(long, default_value_t = 6000)]
    jobs: usize,
    /// Also the number of ordinary servers; each has four CPUs
    #[arg(long, default_value_t = 4)]
    compute_nodes: usize,
    #[arg(long, default_value_t = 4)]
    memory_nodes: usize,
    #[arg(long, default_value = "1G")]
    node_cache: ByteSize,
    #[arg(long, default_value = "4G")]
    node_memory: ByteSize,
    /// Jobs are submitted whenever fewer than this are unfinished
    #[arg(long, default_value_t = 64)]
    backlog: usize,
    /// Seconds from one machine's recovery to the next failure; 0 for no failures
    #[arg(long, default_value_t = 15)]
    calm_seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

const CPUS_A_NODE: usize = 4;

/// A job whose output was right. Times are in seconds.
struct Finished<'a> {
    kind: &'a Kind,
    /// From the day's beginning to its last start.
    started: f64,
    /// From its submission to its last start.
    waited: f64,
    /// For how long it then held its CPUs.
    ran: f64,
}

/// Jobs are submitted in order whenever fewer than `backlog` are unfinished, until the day is so old.
#[derive(Clone, Copy)]
struct Arrivals<'a, 'b> {
    jobs: &'b [&'a Kind],
    backlog: usize,
    until: Duration,
}

struct Day<'a> {
    seconds: f64,
    jobs: Vec<Finished<'a>>,
    /// How often a job was killed for want of memory, and had to run again.
    kills: usize,
}

impl Day<'_> {
    /// Jobs an hour.
    fn rate(&self) -> f64 {
        self.jobs.len() as f64 * 3600.0 / self.seconds
    }

    fn print(&self, place: &str, cpus: usize) {
        let (jobs, seconds) = (self.jobs.len(), self.seconds);
        let waits: Vec<_> = self.jobs.iter().map(|job| job.waited).collect();
        println!(
            "{place}: {jobs} jobs right in {seconds:.0} s, {:.0} an hour; waits: median {:.1} s, slowest 1% {:.1} s",
            self.rate(),
            median(&waits),
            percentile(&waits, 0.99),
        );
        let held: f64 = self.jobs.iter().map(|job| job.ran * job.kind.cpus as f64).sum();
        println!("  jobs held {:.0}% of the CPUs' time", 100.0 * held / seconds / cpus as f64);
    }

    fn print_kinds(&self) {
        let by_program =
            MIX.map(|name| format!("{name} {:.2}", self.mean_run(|kind| kind.name.starts_with(name))));
        println!("  mean seconds by program: {}", by_program.join(", "));
        println!("  by size: {:.2?}", SIZES.each_ref().map(|size| self.mean_run(|kind| size.is_of(kind))));
    }

    fn mean_run(&self, counts: impl Fn(&Kind) -> bool) -> f64 {
        let runs: Vec<_> = self.jobs.iter().filter(|job| counts(job.kind)).map(|job| job.ran).collect();
        runs.iter().sum::<f64>() / runs.len() as f64
    }
}

pub fn run(options: Options) -> Result<()> {
    let cpus = options.rack.compute_cpus(options.compute_nodes * CPUS_A_NODE)?;
    let machines = cpus.split(options.compute_nodes);
    let catalogue = Catalogue::prepare(options.seed, &machines[0])?;
    let jobs = catalogue.draw(options.jobs, &mut StdRng::seed_from_u64(options.seed));
    let dram =
        options.node_cache.0 * machines.len() as u64 + options.node_memory.0 * options.memory_nodes as u64;
    println!("{} CPUs for jobs and {} of DRAM in all", cpus.count(), ByteSize(dram));

    let shape = on_servers::Shape {
        machines: &machines,
        server_bytes: dram / machines.len() as u64,
        packing: on_servers::Packing::ByRequest,
    };
    let arrivals = Arrivals { jobs: &jobs, backlog: options.backlog, until: Duration::MAX };
    let servers = on_servers::run(arrivals, &shape)?;
    servers.print("ordinary servers, none failing", cpus.count());
    servers.print_kinds();
    let shape = on_rack::Shape {
        machines,
        memory_nodes: options.memory_nodes,
        memory_cpus: Vec::new(),
        node_cache: options.node_cache.0,
        node_memory: options.node_memory.0,
        node_spill: None,
    };
    let rack = on_rack::start(&options.rack, &shape, &Vec::from_iter(&catalogue.kinds))?;
    let day = on_rack::run(&rack, arrivals, options.calm_seconds)?;
    day.print("the rack", cpus.count());
    day.print_kinds();
    Ok(())
}
