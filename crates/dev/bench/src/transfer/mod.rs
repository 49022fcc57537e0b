//! What moving pages costs the compute node, with no pager or program in the way.

mod exchange;
mod scattered;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use rand::seq::SliceRandom;
use rustix::process::Signal;
use rustix::time::{ClockId, clock_gettime};
use sk_memory_client::{JobPages, Reader, Urgency};
use sk_protocol::ids::Role;
use sk_protocol::page::{PAGE_BYTES, PageVersion, REGION_PAGES, SpaceId};
use sk_protocol::size::ByteSize;
use sk_sys::buffer::PageBuffer;
use sk_testkit::stand_in::{Pages, StandIn};

use self::exchange::Exchange;
use self::scattered::Scattered;
use crate::harness::rack::{Rack, RackOptions};
use crate::harness::stats::{median, percentile};

const SPACE: SpaceId = SpaceId(1);
const SINGLE_READS: usize = 50_000;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    #[arg(long, default_value = "512M")]
    size: ByteSize,
    /// Fill pages from this file, such as a core dump, instead of with noise
    #[arg(long, value_name = "FILE")]
    contents: Option<PathBuf>,
    /// After one more that warms the memory nodes
    #[arg(long, default_value_t = 5)]
    rounds: u64,
    #[arg(long, default_value_t = 3)]
    memory_nodes: u32,
    /// Stop after the first table, of reads alone and beside writes
    #[arg(long)]
    exchange_only: bool,
}

/// The same pages, cut up in two ways.
struct Batches {
    /// A region each.
    dense: Vec<Arc<Pages>>,
    scattered: Vec<Arc<Pages>>,
    /// Every page, by its number.
    versions: Vec<PageVersion>,
    /// Every page's number, in a random order.
    shuffled: Vec<u64>,
}

impl Batches {
    fn make(size: ByteSize, contents: Option<&Path>) -> Result<Self> {
        let sample = contents.map(std::fs::read).transpose()?.unwrap_or_default();
        let sample: Vec<&[u8]> = sample.chunks_exact(PAGE_BYTES).collect();
        let batch = |numbers: &[u64]| {
            let numbers: BTreeSet<u64> = numbers.iter().copied().collect();
            if sample.is_empty() {
                return Pages::new(numbers, 0);
            }
            let contents: Vec<_> =
                numbers.iter().map(|&number| sample[number as usize % sample.len()]).collect();
            Pages::of(numbers, contents.concat())
        };
        let mut numbers: Vec<u64> = (0..size.0 / PAGE_BYTES as u64).collect();
        let dense: Vec<_> = numbers.chunks(REGION_PAGES).map(batch).collect();
        numbers.shuffle(&mut rand::rng());
        let scattered = numbers.chunks(64).map(batch).collect();
        let versions = dense.iter().flat_map(|batch| batch.versions.iter().copied()).collect();
        Ok(Self { dense, scattered, versions, shuffled: numbers })
    }
}

pub fn run(options: Options) -> Result<()> {
    let Options { size, rounds, memory_nodes, .. } = options;
    let cpus = options.rack.compute_cpus(4)?;
    let rack = Rack::up(
        &options.rack,
        &format!("--memory {memory_nodes} --node-memory {} --compute-cpus {cpus}", 4 * size.0),
    )?;
    rack.node("compute-0")?.signal(Signal::KILL)?;
    cpus.confine_this_thread()?;
    let compute = StandIn::join(rack.folder(), "compute-0");

    let Batches { dense, scattered, versions, shuffled } = Batches::make(size, options.contents.as_deref())?;

    let mut jobs = (1..).map(|job| compute.open_job(job, size.0));
    let mut job = jobs.next().expect("numbers do not run out");
    let memory_nodes = rack.nodes()?.into_iter().filter(|node| node.name.role == Role::Memory);
    let memory_pids: Vec<u32> = memory_nodes.map(|node| node.pid()).collect::<Result<_>>()?;
    dense.iter().for_each(|batch| drop(batch.write(&job, SPACE)));
    job.flush()?;
    let rewritten = &scattered[..scattered.len().div_ceil(2)];
    let changed = rewritten.iter().map(|old| Pages::new(old.versions.iter().map(|page| page.number.0), 1));
    Exchange {
        client: &compute.client,
        read_job: &job,
        stored: &versions,
        written_job: &jobs.next().expect("numbers do not run out"),
        rewrites: &rewritten.iter().cloned().chain(changed).collect::<Vec<_>>(),
        writes_begun: 0.into(),
        memory_pids: &memory_pids,
    }
    .run()?;
    if options.exchange_only {
        return Ok(());
    }
    for (name, batches) in [("write 64 scattered pages", &scattered), ("write 2 MiB", &dense)] {
        measure(name, size, rounds, || {
            job = jobs.next().expect("numbers do not run out");
            batches.iter().for_each(|batch| drop(batch.write(&job, SPACE)));
            Ok(job.flush()?)
        })?;
    }
    let acknowledged = dense.iter().map(|batch| {
        let began = Instant::now();
        batch.write(&job, SPACE).recv()??;
        Ok(began.elapsed().as_secs_f64() * 1e6)
    });
    print_latencies("write 2 MiB, one by one", &acknowledged.collect::<Result<Vec<_>>>()?);
    Scattered { client: &compute.client, job: &job, pages: &versions, rack: &rack, memory_pids }.run()?;
    for (name, urgency, pages) in [
        ("prefetch 2 MiB", Urgency::Prefetch, REGION_PAGES),
        ("prefetch 256 KiB", Urgency::Prefetch, 64),
        ("demand 2 MiB", Urgency::Demand, REGION_PAGES),
        ("demand 64 KiB", Urgency::Demand, 16),
    ] {
        // Aligned, like the pager's. Some processors copy to a slightly shifted buffer at half the speed.
        let (mut reader, mut buffer) = (compute.client.reader(urgency), PageBuffer::new(pages * PAGE_BYTES));
        measure(name, size, rounds, || {
            Ok(versions.chunks_exact(pages).try_for_each(|wanted| reader.read(&job, wanted, &mut buffer))?)
        })?;
    }
    let random: Vec<_> =
        shuffled.iter().take(SINGLE_READS).map(|&number| versions[number as usize]).collect();
    single_reads(&mut compute.client.reader(Urgency::Demand), &job, &random)?;

    let began = Instant::now();
    job.fork(SPACE, SpaceId(2));
    job.flush()?;
    println!("a fork of {size} reached both copies in {:.1?}", began.elapsed());
    Ok(())
}

fn measure(name: &str, size: ByteSize, rounds: u64, mut round: impl FnMut() -> Result<()>) -> Result<()> {
    let gigabytes = size.0 as f64 / 1e9;
    let (mut rates, mut costs) = (Vec::new(), Vec::new());
    round()?;
    for _ in 0..rounds {
        let (began, cpu_before) = (Instant::now(), cpu_seconds());
        round()?;
        rates.push(gigabytes / began.elapsed().as_secs_f64());
        costs.push((cpu_seconds() - cpu_before) / gigabytes);
    }
    println!("{name:26}{:5.2} GB/s, {:.3} compute CPU seconds a GB", median(&rates), median(&costs));
    Ok(())
}

fn single_reads(reader: &mut Reader, job: &JobPages, pages: &[PageVersion]) -> Result<()> {
    let (mut buffer, mut times) = ([0; PAGE_BYTES], Vec::new());
    for &page in pages {
        let began = Instant::now();
        reader.read(job, &[page], &mut buffer)?;
        times.push(began.elapsed().as_secs_f64() * 1e6);
    }
    print_latencies("demand 4 KiB at random", &times);
    Ok(())
}

fn print_latencies(name: &str, times_us: &[f64]) {
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|fraction| percentile(times_us, fraction));
    println!("{name:26}p50 {p50:.1} µs, p99 {p99:.1} µs, max {max:.0} µs");
}

fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
