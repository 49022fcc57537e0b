//! A full queue of long jobs whose memory varies widely, on the same machines as ordinary servers and as a rack.
//!
//! It takes all the CPUs that it may use. An eighth of them stand for the storage machines and managers, and run no jobs anywhere.

mod jobs;
mod programs;

use std::ops::Range;
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use sk_protocol::size::ByteSize;
use tempfile::TempDir;

use super::catalogue::Kind;
use super::on_servers::Packing;
use super::{Arrivals, Day, on_rack, on_servers};
use crate::harness::cpus::Cpus;
use crate::harness::procfs;
use crate::harness::rack::RackOptions;

/// As on the reference rack, memory nodes have one part in this many of the DRAM, and their own machines one in twelve of the cores.
const POOL_PARTS: u64 = 3;
const MEMORY_MACHINES_CORE_PARTS: usize = 12;
const MEMORY_MACHINES: usize = 6;
/// A day in which the host takes more of the CPUs' time says little.
const MOST_STOLEN: f64 = 0.02;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Place {
    /// Servers, packed by what jobs request
    Request,
    /// Servers, packed by what jobs are expected to use and do use
    Use,
    /// A rack whose memory nodes have machines of their own
    Split,
    /// A rack with a compute node and a memory node on every machine
    Mixed,
}

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    /// Twice the jobs' peaks for each core, over the DRAM for each core: 1 is balanced, and 2 or 3 memory-heavy
    #[arg(long, default_value_t = 1.0)]
    demand: f64,
    #[arg(long, default_value_t = 4)]
    machines: usize,
    /// Each machine's DRAM
    #[arg(long, default_value = "4G")]
    dram: ByteSize,
    /// Shrinks the programs and the DRAM alike, for a host with little disk
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// The length of the day in each place. Its first fifth does not count
    #[arg(long, default_value_t = 600)]
    seconds: u64,
    /// A job has up to three stages, of one to three times this
    #[arg(long, default_value_t = 15.0)]
    stage_seconds: f64,
    // Lets the rack reserve up to 2.4 times as much (journal/admitting-by-present-use.md). Off because the day is to show the
    // default settings. Give it to see what a memory-heavy day loses to the default.
    /// The rack's `spill`, in memory nodes' capacities [default: the rack's own]
    #[arg(long, value_name = "TIMES")]
    spill: Option<u64>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Where to run the day, in this order. Name places again to repeat them
    #[arg(long, value_delimiter = ',', default_value = "request,split,use,mixed")]
    places: Vec<Place>,
    /// Keeps the programs' data here, and uses what it finds
    #[arg(long, value_name = "FOLDER")]
    keep: Option<PathBuf>,
}

/// What is the same in every place.
struct Setting<'a> {
    options: &'a Options,
    cpus: Cpus,
    machine_bytes: u64,
    inputs: Vec<&'a Kind>,
    rehearsal: Vec<&'a Kind>,
    arrivals: Arrivals<'a, 'a>,
}

pub fn run(options: Options) -> Result<()> {
    let Options { demand, machines, scale, seconds, stage_seconds, seed, .. } = options;
    let (all, machine_bytes) = (Cpus::allowed()?, (options.dram.0 as f64 * scale) as u64);
    let cpus = all.first(all.count() - all.count().div_ceil(8))?;
    // On the split rack, a compute machine may have one fewer.
    let most_cpus = (cpus.count() - memory_machines_cpus(&cpus)) / machines.max(1);
    ensure!(machines >= 2 && most_cpus > 0, "this needs at least two machines, and more CPUs than machines");
    let temporary = TempDir::with_prefix("sk-bench-data-")?;
    let data = std::path::absolute(options.keep.as_deref().unwrap_or(temporary.path()))?;
    let programs = programs::prepare(&data, scale, seed, &all, most_cpus)?;
    let dram_a_core = (machine_bytes * machines as u64) as f64 / cpus.count() as f64;
    let habits = jobs::habits(&programs, demand * dram_a_core, machine_bytes, stage_seconds, seed);
    ensure!(!habits.is_empty(), "no program fits a machine; raise --dram");
    let peaks = || habits.iter().map(|habit| ByteSize(habit.peak_bytes()));
    println!(
        "{} CPUs in {machines} machines of {}, huge pages `{}`; peaks from {} to {}, and a demand of {:.2}",
        cpus.count(),
        ByteSize(machine_bytes),
        procfs::huge_page_setting(),
        peaks().min().unwrap_or_default(),
        peaks().max().unwrap_or_default(),
        jobs::demand_a_core(&habits) / dram_a_core,
    );

    let backlog = cpus.count();
    let count = backlog * (2 + (2.0 * seconds as f64 / stage_seconds) as usize);
    let (queue, rehearsal) = (jobs::queue(&habits, count, seed), jobs::rehearsal(&habits));
    let queue = Vec::from_iter(&queue);
    let setting = Setting {
        options: &options,
        cpus,
        machine_bytes,
        inputs: programs.iter().flatten().map(|input| &input.once).collect(),
        rehearsal: rehearsal.iter().collect(),
        arrivals: Arrivals { jobs: &queue, backlog, until: Duration::from_secs(seconds) },
    };
    let mut rates = Vec::new();
    for &place in &options.places {
        // Starting a rack confines the thread that does it.
        let rate =
            thread::scope(|scope| scope.spawn(|| setting.rate_in(place)).join().expect("a panic aborts"))?;
        rates.push((place, rate));
    }
    let on_servers = |(place, _): &&(Place, f64)| matches!(place, Place::Request | Place::Use);
    for (rack, rate) in rates.iter().filter(|it| !on_servers(it)) {
        for (rival, other) in rates.iter().filter(on_servers) {
            println!("{} did {:.2} of the work of {}", rack.words(), rate / other, rival.words());
        }
    }
    Ok(())
}

fn memory_machines_cpus(cpus: &Cpus) -> usize {
    cpus.count().div_ceil(MEMORY_MACHINES_CORE_PARTS)
}

impl Place {
    fn words(self) -> &'static str {
        match self {
            Self::Request => "servers packed by request",
            Self::Use => "servers that overcommit",
            Self::Split => "the split rack",
            Self::Mixed => "the mixed rack",
        }
    }
}

impl Setting<'_> {
    /// The native work that is done in the counted part of the day, as a share of what the CPUs could do.
    fn rate_in(&self, place: Place) -> Result<f64> {
        let (machines, before) = (self.cpus.split(self.options.machines), procfs::stolen_and_all_ticks());
        let on_servers = |packing| {
            let shape = on_servers::Shape { machines: &machines, server_bytes: self.machine_bytes, packing };
            Cpus::allowed()?.without(&self.cpus)?.confine_this_thread()?;
            on_servers::run(self.arrivals, &shape)
        };
        let day = match place {
            Place::Request => on_servers(Packing::ByRequest)?,
            Place::Use => on_servers(Packing::ByUse)?,
            Place::Mixed => self.on_the_rack(machines.clone(), machines.len(), machines.clone())?,
            Place::Split => {
                let compute = self.cpus.first(self.cpus.count() - memory_machines_cpus(&self.cpus))?;
                self.on_the_rack(
                    compute.split(machines.len()),
                    MEMORY_MACHINES,
                    vec![self.cpus.without(&compute)?],
                )?
            }
        };
        let after = procfs::stolen_and_all_ticks();
        let stolen = (after.0 - before.0) as f64 / (after.1 - before.1) as f64;
        let (seconds, cpus) = (self.options.seconds as f64, self.cpus.count());
        let counted = seconds / 5.0..seconds;
        let [native, held] = [|kind: &Kind, _| kind.seconds, |_: &Kind, ran| ran].map(|seconds_of| {
            day.cpu_seconds_within(&counted, seconds_of) / (counted.end - counted.start) / cpus as f64
        });
        day.print(place.words(), cpus);
        println!(
            "  in the counted part: work {native:.3}, CPUs held {held:.2}, slowdown {:.2}; {} kills; {:.1}% stolen{}",
            held / native,
            day.kills,
            100.0 * stolen,
            if stolen > MOST_STOLEN { ", so this day is VOID" } else { "" },
        );
        Ok(native)
    }

    fn on_the_rack(
        &self,
        machines: Vec<Cpus>,
        memory_nodes: usize,
        memory_cpus: Vec<Cpus>,
    ) -> Result<Day<'_>> {
        let pool_bytes = self.machine_bytes / POOL_PARTS;
        let node_memory = pool_bytes * machines.len() as u64 / memory_nodes as u64;
        let node_spill = self.options.spill.map(|times| times * node_memory);
        let node_cache = self.machine_bytes - pool_bytes;
        let shape =
            on_rack::Shape { machines, memory_nodes, memory_cpus, node_cache, node_memory, node_spill };
        let rack = on_rack::start(&self.options.rack, &shape, &self.inputs)?;
        on_rack::run(&rack, Arrivals { jobs: &self.rehearsal, until: Duration::MAX, ..self.arrivals }, 0)?;
        on_rack::run(&rack, self.arrivals, 0)
    }
}

impl Day<'_> {
    /// A job that lies partly within the span counts for that part. `seconds_of` is given a job, and how long it ran.
    fn cpu_seconds_within(&self, span: &Range<f64>, seconds_of: fn(&Kind, f64) -> f64) -> f64 {
        let within = self.jobs.iter().map(|job| {
            let overlap = (job.started + job.ran).min(span.end) - job.started.max(span.start);
            overlap.max(0.0) / job.ran * seconds_of(job.kind, job.ran) * job.kind.cpus as f64
        });
        within.sum()
    }
}
