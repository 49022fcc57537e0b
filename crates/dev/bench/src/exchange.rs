//! How fast the pager's mechanism exchanges pages, for a job that does nothing else.

use std::path::PathBuf;

use anyhow::Result;
use clap::ValueEnum;
use sk_protocol::page::PAGE_BYTES;
use sk_protocol::size::ByteSize;

use crate::harness::cpus::Cpus;
use crate::harness::pages::{Pages, Shape, reservation};
use crate::harness::rack::{Rack, RackOptions};
use crate::harness::stats::{median, percentile};
use crate::harness::{procfs, time_budget, workloads};
use crate::slowdown::table::markdown;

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
}

/// The clean loads only read, and `chase` dirties half of its pages. The others dirty all.
#[derive(Clone, Copy, ValueEnum)]
enum Load {
    Dense,
    DenseClean,
    Runs,
    RunsClean,
    Scattered,
    ScatteredClean,
    Chase,
}

impl Load {
    fn command(self, seconds: f64) -> String {
        let (verb, run) = match self {
            Self::Dense => ("store", 0),
            Self::DenseClean => ("load", 0),
            Self::Runs => ("store", 16),
            Self::RunsClean => ("load", 16),
            Self::Scattered => ("store", 1),
            Self::ScatteredClean => ("load", 1),
            Self::Chase => ("chase", 0),
        };
        format!("{verb} {seconds} {run}")
    }
}

/// What one load came to.
struct Figures {
    seconds: f64,
    touches: f64,
    fetched: f64,
    /// CPU seconds of the job with its agents, of the compute monitor, and of the memory nodes.
    cpu: [f64; 3],
}

pub fn run(mut options: Options) -> Result<()> {
    if options.loads.is_empty() {
        options.loads = Load::value_variants().into();
    }
    let other =
        options.against.clone().map(|it| RackOptions { splitkernel: Some(it), ..options.rack.clone() });
    let builds: Vec<_> =
        [("this", options.rack.clone())].into_iter().chain(other.map(|it| ("other", it))).collect();
    let mut rounds: Vec<Vec<Vec<Figures>>> = builds.iter().map(|_| Vec::new()).collect();
    for _ in 0..options.rounds {
        for ((_, rack), rounds) in builds.iter().zip(&mut rounds) {
            rounds.push(round(rack, &options)?);
        }
    }
    let heading = ["load", "threads", "build", "touched", "fetched (worst)", "µs", "job", "pager", "nodes"];
    let mut rows = vec![heading.map(String::from).into()];
    let cases =
        options.threads.iter().flat_map(|threads| options.loads.iter().map(move |load| (threads, load)));
    for (case, (threads, load)) in cases.enumerate() {
        for ((build, _), rounds) in builds.iter().zip(&rounds) {
            let each = |figure: &dyn Fn(&Figures) -> f64| {
                rounds.iter().map(|round| figure(&round[case])).collect::<Vec<_>>()
            };
            let rates = each(&|it| it.fetched / it.seconds / 1e3);
            let mut row = vec![
                load.to_possible_value().expect("none is hidden").get_name().into(),
                threads.to_string(),
                build.to_string(),
                format!("{:.0}", median(&each(&|it| it.touches / it.seconds / 1e3))),
                format!("{:.0} ({:.0})", median(&rates), percentile(&rates, 0.0)),
                format!("{:.1}", 1e3 * *threads as f64 / median(&rates)),
            ];
            row.extend(
                (0..3).map(|part| format!("{:.1}", median(&each(&|it| it.cpu[part] * 1e6 / it.fetched)))),
            );
            rows.push(row);
        }
    }
    println!(
        "Thousands of pages a second. Then, for each page fetched, the µs of its thread's life, and CPU µs."
    );
    print!("Medians of {} rounds. Every page was right.\n{}", options.rounds, markdown(&rows));
    Ok(())
}

/// Every load with every number of threads, on a new rack.
fn round(rack: &RackOptions, options: &Options) -> Result<Vec<Figures>> {
    let (size, cache, cpus) = (options.size, ByteSize(options.size.0 / 4), rack.compute_cpus(options.cpus)?);
    Cpus::allowed()?.without(&cpus)?.confine_this_thread()?;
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
            figures.push(Figures { seconds: answer.seconds, touches: answer.touches as f64, fetched, cpu });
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
