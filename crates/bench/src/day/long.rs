//! A day of long jobs whose memory varies widely and whose users ask for twice their peaks, against servers that have
//! the rack's cores and DRAM, those of its memory nodes included. It takes all the CPUs that it may use, and on the rack one of them
//! is for memory and storage nodes and the manager.
//!
//! Its shape follows Google's cluster traces. Job sizes are Pareto with an index of about 0.7 (Tirmazi et al., "Borg: the
//! Next Generation", EuroSys 2020). Memory in use is about half of what is requested, and memory for each core varies over
//! orders of magnitude (Reiss et al., "Heterogeneity and Dynamicity of Clouds at Scale", SoCC 2012).

use std::ops::Range;
use std::process::Stdio;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use sk_protocol::size::{ByteSize, MIB};
use tempfile::TempDir;

use super::catalogue::Kind;
use super::model::{self, Machine};
use super::{Day, on_rack, on_servers};
use crate::harness::cpus::Cpus;
use crate::harness::rack::RackOptions;
use crate::harness::{procfs, workloads};
use crate::slowdown::{MIX, TreeWatch};

const SCALES: [f64; 4] = [1.0 / 64.0, 1.0 / 16.0, 1.0 / 4.0, 1.0];
const SECONDS: Range<f64> = 10.0..120.0;
const PARETO_INDEX: f64 = 0.7;
/// Sampling misses the peaks of the briefest programs.
const LEAST_REQUEST_BYTES: u64 = 96 * MIB;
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
    #[arg(long, default_value = "8G")]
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
}

/// One program at one scale. A job runs it as often as fills the job's time, as over so many partitions.
struct Program {
    once: Kind,
    seconds: f64,
}

pub fn run(mut options: Options) -> Result<()> {
    options.dram.0 = (options.dram.0 as f64 * options.scale) as u64;
    let Options { dram, calm_seconds, .. } = options;
    let cpus = Cpus::allowed()?;
    ensure!(cpus.count() >= 4, "this needs at least 4 CPUs");
    let data = TempDir::with_prefix("sk-bench-data-")?;
    let mut programs = prepare(&options, &cpus, &data)?;
    let server_bytes = dram.0 / SERVERS as u64;
    programs.retain(|program| program.once.memory_bytes <= server_bytes);
    let bytes_a_core = options.demand * dram.0 as f64 / cpus.count() as f64;
    let jobs = draw(&programs, options.jobs, bytes_a_core, &mut StdRng::seed_from_u64(options.seed));
    let peaks = || jobs.iter().map(|job| job.memory_bytes / 2);
    let [least, most] = [peaks().min(), peaks().max()].map(|bytes| ByteSize(bytes.unwrap_or(0)));
    println!("{} CPUs and {dram} of DRAM in all; peaks from {least} to {most}", cpus.count());

    let mut rates = Vec::new();
    let mut native = Vec::new();
    for (name, part) in [("servers packed by request", 1), ("servers packed by true peak", 2)] {
        let sized = |job: &Kind| Kind { memory_bytes: job.memory_bytes / part, ..job.clone() };
        let sized: Vec<_> = jobs.iter().map(sized).collect();
        let shape = on_servers::Shape { machines: &cpus.split(SERVERS), server_bytes, calm_seconds };
        let day = on_servers::run(&Vec::from_iter(&sized), &shape, jobs.len())?;
        day.print(name, cpus.count());
        rates.push(day.rate());
        native = model::jobs_of(&day, part);
    }

    let compute_cpus = cpus.first(cpus.count() - 1)?;
    let cache_bytes = (dram.0 as f64 * options.cache_share) as u64;
    let node_memory = (dram.0 - cache_bytes) / MEMORY_NODES;
    let shape = on_rack::Shape {
        machines: compute_cpus.split(SERVERS),
        memory_nodes: MEMORY_NODES as usize,
        node_cache: cache_bytes / SERVERS as u64,
        node_memory,
        node_spill: Some((dram.0 as f64 * 0.35 * options.demand.max(1.0)) as u64),
    };
    let kinds: Vec<_> = programs.iter().map(|program| &program.once).collect();
    let rack = on_rack::start(&options.rack, &shape, &kinds)?;
    // Jobs recur, so the rack has seen each program before.
    let yesterday: Vec<_> =
        kinds.into_iter().filter(|kind| jobs.iter().any(|job| job.name == kind.name)).collect();
    on_rack::run(&rack, &yesterday, SERVERS, 0)?;
    let day = on_rack::run(&rack, &Vec::from_iter(&jobs), jobs.len(), calm_seconds)?;
    day.print("the rack", compute_cpus.count());
    println!("the rack did {:.2} times the first, and {:.2} times the second", day.rate() / rates[0], {
        day.rate() / rates[1]
    });
    extrapolate(&options, cpus.count(), &native, &day);
    Ok(())
}

/// Repeats the day in a model, first at its own size to show the model's error, and then on 64 compute nodes.
fn extrapolate(options: &Options, cpus: usize, native: &[model::Job], day: &Day) {
    let slowdown =
        day.jobs.iter().map(|job| job.ran).sum::<f64>() / native.iter().map(|job| job.seconds).sum::<f64>();
    let cores = cpus / SERVERS;
    for (nodes, cores, copies) in [(SERVERS, cores, 1), (64, 32, 94)] {
        let server = Machine { cpus: cores, bytes: options.dram.0 / cpus as u64 * cores as u64 };
        let rack = |node: usize| Machine {
            // The same share of the cores goes to the other roles.
            cpus: cores - (cores * (node + 1) / cpus - cores * node / cpus),
            bytes: (server.bytes as f64 * options.cache_share * model::CACHE_PROMISED) as u64,
        };
        let jobs = native.repeat(copies);
        let on_rack =
            slowdown * model::seconds(&jobs, (0..nodes).map(rack).collect(), |job| job.request_bytes / 2);
        let [by_request, by_peak] = [1, 2]
            .map(|part| model::seconds(&jobs, vec![server; nodes], |job| job.request_bytes / part) / on_rack);
        println!(
            "modelled, {} jobs on {nodes} machines of {cores} cores, {slowdown:.2} times slower on the rack, none failing: \
             {by_request:.2} and {by_peak:.2}",
            jobs.len()
        );
    }
}

fn prepare(options: &Options, cpus: &Cpus, data: &TempDir) -> Result<Vec<Program>> {
    let wanted = MIX.into_iter().flat_map(|name| SCALES.map(|scale| (name, scale * options.scale)));
    let (wanted, programs) = (Mutex::new(wanted), Mutex::new(Vec::new()));
    let work = |cpu: Cpus| {
        let next = || wanted.lock().expect("a panic aborts").next();
        while let Some((name, scale)) = next() {
            let folder = data.path().join(format!("{name}-at-{scale}"));
            workloads::prepare_job("mix", name, options.seed, scale, &folder)?;
            let program = observe(Kind::new(folder, 1, 0).repeated(1), &cpu)?;
            programs.lock().expect("a panic aborts").push(program);
        }
        Ok::<_, anyhow::Error>(())
    };
    thread::scope(|scope| {
        let workers: Vec<_> =
            cpus.split(cpus.count()).into_iter().map(|cpu| scope.spawn(|| work(cpu))).collect();
        workers.into_iter().try_for_each(|worker| worker.join().expect("a panic aborts"))
    })?;
    let mut programs = programs.into_inner().expect("a panic aborts");
    programs.sort_by(|a, b| a.once.name.cmp(&b.once.name));
    Ok(programs)
}

fn observe(mut once: Kind, cpu: &Cpus) -> Result<Program> {
    let (mut watch, began) = (TreeWatch::default(), Instant::now());
    let mut child = once.native_command(cpu).stdout(Stdio::piped()).spawn()?;
    while child.try_wait()?.is_none() {
        watch.look(&[vec![child.id()], procfs::descendants(child.id())].concat(), Duration::from_millis(200));
        thread::sleep(Duration::from_millis(5));
    }
    let (seconds, output) = (began.elapsed().as_secs_f64(), child.wait_with_output()?);
    ensure!(output.status.success(), "{} failed on plain Linux", once.name);
    once.checksum = String::from_utf8(output.stdout)?;
    once.memory_bytes = (2 * watch.peak_bytes()).next_multiple_of(MIB).max(LEAST_REQUEST_BYTES);
    Ok(Program { once, seconds })
}

/// The longest come first, so that the day's end, with its idle CPUs, counts as little as in a real day.
fn draw(programs: &[Program], count: usize, bytes_a_core: f64, random: &mut impl Rng) -> Vec<Kind> {
    let weight = |program: &Program, tilt: f64| ((program.once.memory_bytes / MIB) as f64).powf(tilt);
    let mean_request = |tilt: f64| {
        let requests = programs.iter().map(|one| weight(one, tilt) * one.once.memory_bytes as f64);
        requests.sum::<f64>() / programs.iter().map(|one| weight(one, tilt)).sum::<f64>()
    };
    let mut tilts = (-200..400).map(|step| f64::from(step) / 100.0);
    let tilt = tilts.find(|&tilt| mean_request(tilt) >= bytes_a_core).unwrap_or(4.0);
    let job = |rank: usize| {
        // Evenly spaced quantiles, since so few random draws would say more about the seed than about the tail.
        let quantile = 1.0 - (rank as f64 + 0.5) / count as f64;
        let tail = 1.0 - (SECONDS.start / SECONDS.end).powf(PARETO_INDEX);
        let seconds = SECONDS.start / (1.0 - quantile * tail).powf(1.0 / PARETO_INDEX);
        let program = programs.choose_weighted(random, |one| weight(one, tilt)).expect("there are programs");
        program.once.repeated((seconds / program.seconds).round().max(1.0) as usize)
    };
    (0..count).map(job).collect()
}
