//! How fast the pager's mechanism exchanges pages, for a job that does nothing else, and how fast it could.

mod load;
mod report;
pub mod roofline;

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::ValueEnum;
use sk_protocol::page::PAGE_BYTES;
use sk_protocol::size::ByteSize;

use self::load::{Figures, Load};
use self::report::Row;
use crate::harness::cpus::Cpus;
use crate::harness::pages::{Pages, Shape, reservation};
use crate::harness::rack::{Rack, RackOptions};
use crate::harness::{procfs, time_budget, workloads};

const PARTS: [&str; 3] = ["job", "compute", "memory"];

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    /// Another splitkernel binary, to time alternately with the first
    #[arg(long, value_name = "FILE")]
    against: Option<PathBuf>,
    /// [default: all]
    #[arg(long, value_delimiter = ',')]
    loads: Vec<Load>,
    #[arg(long, value_delimiter = ',', default_value = "1,4")]
    threads: Vec<usize>,
    #[arg(long, default_value_t = 4)]
    cpus: usize,
    /// The cache is a quarter of this
    #[arg(long, default_value = "1G")]
    size: ByteSize,
    /// Of each load
    #[arg(long, default_value_t = 2.0)]
    seconds: f64,
    /// Each has a rack and jobs of its own
    #[arg(long, default_value_t = 1)]
    rounds: usize,
    /// Prints where the time of each job went, in all its loads together
    #[arg(long)]
    time_budget: bool,
    /// Leaves out the bare pager that each load is compared with, and so the shares
    #[arg(long)]
    no_roofline: bool,
    /// Writes the table's rows here, with the figures of every round
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
}

impl Options {
    /// Each number of threads with each load, in the order in which a round times them.
    fn cases(&self) -> impl Iterator<Item = (usize, Load)> {
        self.threads.iter().flat_map(|&threads| self.loads.iter().map(move |&load| (threads, load)))
    }
}

pub fn run(mut options: Options) -> Result<()> {
    if options.loads.is_empty() {
        options.loads = Load::value_variants().into();
    }
    let job_cpus = options.rack.compute_cpus(options.cpus)?;
    let node_cpus = Cpus::allowed()?.without(&job_cpus)?;
    node_cpus.confine_this_thread()?;
    let settings = options.cases().filter(|_| !options.no_roofline).map(|(threads, load)| {
        let (job_cpus, node_cpus) = (job_cpus.iter().collect(), node_cpus.iter().collect());
        roofline::Setting { load, threads, size: options.size, seconds: options.seconds, job_cpus, node_cpus }
    });
    let settings = Vec::from_iter(settings);
    settings.iter().try_for_each(roofline::Setting::check)?;
    let other =
        options.against.clone().map(|it| RackOptions { splitkernel: Some(it), ..options.rack.clone() });
    let builds: Vec<_> =
        [("this", options.rack.clone())].into_iter().chain(other.map(|it| ("other", it))).collect();

    let (mut rounds, mut rooflines) = (vec![Vec::new(); builds.len()], vec![Vec::new(); settings.len()]);
    for _ in 0..options.rounds {
        for ((_, rack), rounds) in builds.iter().zip(&mut rounds) {
            rounds.push(round(rack, &job_cpus, &options)?);
        }
        // No rack is up now, so nothing that a build does can slow the roofline.
        for (setting, rounds) in settings.iter().zip(&mut rooflines) {
            rounds.push(roofline::measure(setting)?);
        }
    }

    let mut rows = Vec::new();
    for (case, (threads, load)) in options.cases().enumerate() {
        let roofline = rooflines.get(case).map(Vec::as_slice);
        for ((build, _), rounds) in builds.iter().zip(&rounds) {
            let rounds = rounds.iter().map(|round| round[case].clone()).collect();
            rows.push(Row::new(load, threads, build, rounds, roofline));
        }
        rows.extend(roofline.map(|rounds| Row::new(load, threads, "roofline", rounds.into(), None)));
    }
    println!(
        "Thousands of pages a second, and the share of the roofline: of its touches or its fetches, whichever is less."
    );
    println!("Then, for each page fetched, the µs of its thread's life, and CPU µs.");
    print!("Medians of {} rounds. Every page was right.\n{}", options.rounds, report::table(&rows));
    if let Some(path) = &options.json {
        let json = serde_json::to_string_pretty(&rows)?;
        std::fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(())
}

/// Every load with every number of threads, on a new rack.
fn round(rack: &RackOptions, cpus: &Cpus, options: &Options) -> Result<Vec<Figures>> {
    let (size, cache) = (options.size, ByteSize(options.size.0 / 4));
    let shape =
        format!("--node-memory {} --node-cache {} --compute-cpus {cpus}", 2 * reservation(size), cache.0);
    let rack = Rack::up(rack, &format!("--memory 3 {shape}"))?;
    let program = workloads::install(&rack, "pages")?;
    let mut figures = Vec::new();
    for &threads in &options.threads {
        let shape = Shape { size, cache, threads, cpus: cpus.count(), compute_node: 0 };
        let at_start = spent(&rack)?;
        let mut job = Pages::start(&rack, &program, &shape)?;
        job.ask("fill 0 100")?;
        for load in &options.loads {
            // This only replaces what the last load left in the cache.
            job.ask(&load.command(options.seconds / 4.0))?;
            let before = spent(&rack)?;
            let answer = job.ask(&load.command(options.seconds))?;
            let (fetched, cpu) = spent_since(&rack, before)?;
            let (seconds, touches) = (answer.seconds, answer.touches as f64);
            figures.push(Figures { seconds, touches, fetched, cpu_seconds: Some(cpu) });
        }
        job.finish()?;
        if options.time_budget {
            let (rows, (fetched, cpu)) = (time_budget::of_last_job(&rack), spent_since(&rack, at_start)?);
            let cpu = PARTS.map(String::from).into_iter().zip(cpu).collect();
            println!("{}", time_budget::table(&rows, &cpu, fetched as u64));
        }
    }
    Ok(figures)
}

/// The pages that have been fetched so far, and the CPU seconds as in [`Figures`].
fn spent(rack: &Rack) -> Result<(f64, [f64; 3])> {
    let nodes = rack.nodes()?;
    let bytes: u64 = nodes.iter().filter_map(|node| node.details.get("read_bytes")).sum();
    let parts = procfs::cpu_seconds_by_part(rack, &nodes);
    Ok((bytes as f64 / PAGE_BYTES as f64, PARTS.map(|part| parts[part])))
}

fn spent_since(rack: &Rack, before: (f64, [f64; 3])) -> Result<(f64, [f64; 3])> {
    let (fetched, cpu) = spent(rack)?;
    Ok((fetched - before.0, [0, 1, 2].map(|part| cpu[part] - before.1[part])))
}
