//! A day of long jobs whose memory varies widely and whose users ask for twice their peaks, against servers that have
//! the rack's cores and DRAM, those of its memory nodes included. It takes all the CPUs that it may use, and on the rack one of them
//! is for memory and storage nodes and the manager.

pub mod model;
mod modelled_rack;
mod programs;
mod record;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::thread;

use anyhow::{Result, ensure};
use sk_protocol::size::ByteSize;
use tempfile::TempDir;

use self::programs::Job;
use self::record::{Place, Record, Run};
use super::catalogue::Kind;
use super::packing::{self, Free, Packer};
use super::{on_rack, on_servers};
use crate::harness::cpus::Cpus;
use crate::harness::procfs;
use crate::harness::rack::RackOptions;

const SERVERS: usize = 2;
const MEMORY_NODES: u64 = 6;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    /// The memory that jobs request for each core, over the DRAM for each core: 0.5 is CPU-heavy and 2 memory-heavy
    #[arg(long, default_value_t = 1.0)]
    demand: f64,
    #[arg(long, default_value_t = 64)]
    jobs: usize,
    #[arg(long, default_value = "4G")]
    dram: ByteSize,
    /// Shrinks the programs and the DRAM alike, for a host with little disk
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// The share of the rack's DRAM that is in compute nodes
    #[arg(long, default_value_t = 0.75)]
    cache_share: f64,
    /// Seconds between failures on the rack, each role in turn. A server fails whenever a compute node would
    #[arg(long, default_value_t = 60)]
    calm_seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Where to run the day, in this order
    #[arg(long, value_delimiter = ',', default_value = "request,rack,peak")]
    places: Vec<Place>,
    /// For tuning: keeps the data and the latest run in each place here, and uses those that it finds
    #[arg(long, value_name = "FOLDER")]
    keep: Option<PathBuf>,
    /// Writes every job's times here, for `sk-bench day-model`
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
}

pub fn run(options: Options) -> Result<()> {
    let Options { demand, jobs, scale, seed, cache_share, .. } = options;
    let (cpus, dram) = (Cpus::allowed()?, ByteSize((options.dram.0 as f64 * scale) as u64));
    ensure!(cpus.count() >= 4, "this needs at least 4 CPUs");
    let temporary = TempDir::with_prefix("sk-bench-data-")?;
    let data = std::path::absolute(options.keep.as_deref().unwrap_or(temporary.path()))?;
    let programs = programs::prepare(&data, scale, seed, dram.0 / SERVERS as u64, &cpus)?;
    let dram_a_core = dram.0 as f64 / cpus.count() as f64;
    let kept = data.join(format!("day-{seed}-at-{scale}-of-{jobs}-{demand}-{dram}.json"));
    let runs = Record::load(&kept).map_or(BTreeMap::new(), |kept| kept.runs);
    let jobs = programs::draw(&programs, jobs, demand * dram_a_core, seed);
    let peaks = || jobs.iter().map(|job| ByteSize(job.program.peak_bytes));
    println!(
        "{} CPUs and {dram} of DRAM in all, huge pages `{}`; peaks from {} to {}, and a demand of {:.2}",
        cpus.count(),
        procfs::huge_page_setting(),
        peaks().min().unwrap_or_default(),
        peaks().max().unwrap_or_default(),
        programs::requested_a_core(&jobs) / dram_a_core,
    );

    let mut record = Record { cpus: cpus.count(), dram_bytes: dram.0, cache_share, jobs, runs };
    for &place in &options.places {
        let measure = || match place {
            // Starting a rack confines the thread that does it.
            Place::Rack => on_the_rack(&options, &record, &cpus),
            _ => on_the_servers(&options, &record, &cpus, place),
        };
        let run = thread::scope(|scope| scope.spawn(measure).join().expect("a panic aborts"))?;
        record.runs.insert(place, run);
        [&kept].into_iter().chain(&options.json).try_for_each(|path| record.save(path))?;
    }
    for (place, packed_by) in [(Place::Request, "request"), (Place::Peak, "true peak")] {
        if let (Some(servers), Some(rack)) = (record.runs.get(&place), record.runs.get(&Place::Rack)) {
            println!(
                "the rack did {:.2} times the jobs an hour of servers packed by {packed_by}; its jobs took {:.2} times as long",
                servers.seconds / rack.seconds,
                rack.job_seconds() / servers.job_seconds(),
            );
        }
    }
    Ok(())
}

/// What a server sets aside for the job.
fn bytes_on_a_server(job: &Job, place: Place) -> u64 {
    if place == Place::Peak { job.program.peak_bytes } else { job.program.once.memory_bytes }
}

fn on_the_servers(options: &Options, record: &Record, cpus: &Cpus, place: Place) -> Result<Run> {
    let sized = |job: &Job| Kind { memory_bytes: bytes_on_a_server(job, place), ..job.kind() };
    let jobs: Vec<_> = record.jobs.iter().map(sized).collect();
    let (machines, server_bytes) = (cpus.split(SERVERS), record.dram_bytes / SERVERS as u64);
    let servers: Vec<_> =
        machines.iter().map(|cpus| Free { cpus: cpus.count(), bytes: server_bytes }).collect();
    let needs: Vec<_> = jobs.iter().map(Kind::need).collect();
    let (packer, seconds) = Packer::best(&needs, &servers);
    let shape =
        on_servers::Shape { machines: &machines, server_bytes, packer, calm_seconds: options.calm_seconds };
    let day = on_servers::run(&Vec::from_iter(&jobs), &shape, jobs.len())?;
    day.print(&format!("servers packed by {place:?}").to_lowercase(), cpus.count());
    let quality = packing::least_seconds(&needs, &servers) / seconds;
    println!("  the best packer is {packer:?}, with {:.0}% of a perfect one's rate", 100.0 * quality);
    Ok(Run::of(&day, &jobs))
}

fn on_the_rack(options: &Options, record: &Record, cpus: &Cpus) -> Result<Run> {
    let compute_cpus = cpus.first(cpus.count() - 1)?;
    let cache_bytes = (record.dram_bytes as f64 * record.cache_share) as u64;
    let shape = on_rack::Shape {
        machines: compute_cpus.split(SERVERS),
        memory_nodes: MEMORY_NODES as usize,
        node_cache: cache_bytes / SERVERS as u64,
        node_memory: (record.dram_bytes - cache_bytes) / MEMORY_NODES,
        // Disks are cheap, so they have room for any jobs that the CPUs could run together.
        node_spill: Some(2 * record.dram_bytes),
    };
    let programs: BTreeMap<_, _> =
        record.jobs.iter().map(|job| (&job.program.once.name, &job.program.once)).collect();
    let programs: Vec<_> = programs.into_values().collect();
    let rack = on_rack::start(&options.rack, &shape, &programs)?;
    // Jobs recur, so the rack has seen each program before.
    on_rack::run(&rack, &programs, programs.len().min(compute_cpus.count()), 0)?;
    let jobs: Vec<_> = record.jobs.iter().map(Job::kind).collect();
    let day = on_rack::run(&rack, &Vec::from_iter(&jobs), jobs.len(), options.calm_seconds)?;
    day.print("the rack", compute_cpus.count());
    Ok(Run::of(&day, &jobs))
}
