//! A long day on 64 compute, 48 memory and 16 storage machines, from the record of a small one.
//!
//! The rack's scheduler is the manager's own code, and the servers have their best packer. A job takes as long as its program
//! did in that place, apart from paging, which [`Paging`] models. No machine fails, and links and storage never fill up.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::modelled_rack::{self, Job, Paging, Shape};
use super::record::{Place, Record};
use super::{MEMORY_NODES, SERVERS};
use crate::day::packing::{Free, Need, Packer};

const COMPUTE_NODES: usize = 64;

#[derive(clap::Args)]
pub struct Options {
    /// What `long-day --json` wrote, after a run in all three places
    #[arg(required = true)]
    records: Vec<PathBuf>,
    /// The cores of each of the 64 servers. The rack gives the same share of them to its other machines as it did in the record
    #[arg(long, value_delimiter = ',', default_value = "8,32")]
    cores: Vec<usize>,
}

pub fn run(options: Options) -> Result<()> {
    let records = options.records.iter().map(|path| Record::load(path)).collect::<Result<Vec<_>>>()?;
    let paging = calibrate(&records)?;
    println!("Jobs that lack a tenth of their memory take {:.2} times as long.\n", 1.0 + paging.cost / 10.0);
    println!(
        "| day | machines | over servers by request | by true peak | the rack's CPUs held | its paging |"
    );
    println!("|---|---|---|---|---|---|");
    for (record, path) in records.iter().zip(&options.records) {
        let name = path.file_stem().unwrap_or_default().display();
        let (jobs, seconds) = (jobs_of(record)?, |place| record.runs[&place].seconds);
        let rack = seconds(Place::Rack);
        let (by_request, by_peak) = (seconds(Place::Request) / rack, seconds(Place::Peak) / rack);
        let on_rack = &record.runs[&Place::Rack];
        let held = 100.0 * on_rack.job_seconds() / rack / (record.cpus - 1) as f64;
        let slowdown = on_rack.job_seconds() / jobs.iter().map(|job| job.seconds).sum::<f64>();
        println!("| {name} | measured | {by_request:.2} | {by_peak:.2} | {held:.0}% | {slowdown:.2} |");

        let small = shape(record, SERVERS, record.cpus / SERVERS, MEMORY_NODES as usize);
        println!("| {name} | the same, modelled | {} |", compare(&jobs, &small, paging)?);
        for &cores in &options.cores {
            let large = shape(record, COMPUTE_NODES, cores, 48);
            let jobs = more_like(&jobs, jobs.len() * COMPUTE_NODES * cores / record.cpus);
            println!("| {name} | 64 of {cores} cores | {} |", compare(&jobs, &large, paging)?);
        }
    }
    Ok(())
}

fn jobs_of(record: &Record) -> Result<Vec<Job>> {
    ensure!(record.runs.len() == 3, "a record needs a run in each place");
    let job = |(index, job): (usize, &super::Job)| {
        let ran = |place| &record.runs[&place].jobs[index];
        let report = ran(Place::Rack).report.clone().context("a job has no report")?;
        Ok(Job {
            kind: index,
            request_bytes: job.program.once.memory_bytes,
            native_peak_bytes: job.program.peak_bytes,
            native_seconds: [ran(Place::Request).seconds, ran(Place::Peak).seconds],
            seconds: ran(Place::Rack).seconds - report.delay_seconds,
            report,
        })
    };
    record.jobs.iter().enumerate().map(job).collect()
}

/// The cost of an overfull cache at which the jobs, started where and when they really were, are delayed as much as they were.
fn calibrate(records: &[Record]) -> Result<Paging> {
    // One for each second of each job.
    let (mut shortages, mut delay) = (Vec::new(), 0.0);
    for record in records {
        let cache_bytes = record.dram_bytes as f64 * record.cache_share / SERVERS as f64;
        let (jobs, run) = (jobs_of(record)?, &record.runs[&Place::Rack]);
        for (second, machine) in
            (0..run.seconds as usize).flat_map(|second| (0..SERVERS).map(move |it| (second, it)))
        {
            let there = jobs.iter().zip(&run.jobs).filter(|(_, ran)| {
                ran.machine == machine && (ran.waited..ran.waited + ran.seconds).contains(&(second as f64))
            });
            let shortage = Paging::shortage(there.clone().map(|(job, _)| job), cache_bytes);
            shortages.extend(there.map(|_| shortage));
        }
        delay += jobs.iter().map(|job| job.report.delay_seconds).sum::<f64>();
    }
    let delay_at =
        |cost: &f64| shortages.iter().map(|shortage| 1.0 - 1.0 / (1.0 + cost * shortage)).sum::<f64>();
    let cost = (0..1000).map(|tenths| f64::from(tenths) / 10.0).find(|cost| delay_at(cost) >= delay);
    Ok(Paging { cost: cost.context("these runs hardly filled their caches; add a memory-heavy day")? })
}

fn shape(record: &Record, servers: usize, cores: usize, memory_nodes: usize) -> Shape {
    let dram_bytes = record.dram_bytes as f64 * (servers * cores) as f64 / record.cpus as f64;
    let others_before = |node: usize| (cores * node).div_ceil(record.cpus);
    Shape {
        cpus: (0..servers).map(|node| cores - (others_before(node + 1) - others_before(node))).collect(),
        server: Free { cpus: cores, bytes: dram_bytes as u64 / servers as u64 },
        cache_bytes: (dram_bytes * record.cache_share) as u64 / servers as u64,
        memory_nodes,
        node_memory_bytes: (dram_bytes * (1.0 - record.cache_share)) as u64 / memory_nodes as u64,
    }
}

/// A day of the same lengths, longest first, in which each program has the same share of the time.
fn more_like(jobs: &[Job], count: usize) -> Vec<Job> {
    let mut random = StdRng::seed_from_u64(1);
    let job = |rank: usize| {
        let like = jobs.choose_weighted(&mut random, |job| job.native_seconds[0]).expect("there are jobs");
        let factor = jobs[rank * jobs.len() / count].native_seconds[0] / like.native_seconds[0];
        Job {
            native_seconds: like.native_seconds.map(|it| it * factor),
            seconds: like.seconds * factor,
            ..like.clone()
        }
    };
    (0..count).map(job).collect()
}

fn compare(jobs: &[Job], shape: &Shape, paging: Paging) -> Result<String> {
    let servers = |need: fn(&Job) -> Need| {
        Packer::best(&Vec::from_iter(jobs.iter().map(need)), &vec![shape.server; shape.cpus.len()]).1
    };
    let by_request =
        servers(|job| Need { cpus: 1, bytes: job.request_bytes, seconds: job.native_seconds[0] });
    let by_peak =
        servers(|job| Need { cpus: 1, bytes: job.native_peak_bytes, seconds: job.native_seconds[1] });
    let rack = modelled_rack::run(jobs, shape, paging)?;
    Ok(format!(
        "{:.2} | {:.2} | {:.0}% | {:.2}",
        by_request / rack.seconds,
        by_peak / rack.seconds,
        100.0 * rack.job_seconds / rack.seconds / shape.cpus.iter().sum::<usize>() as f64,
        rack.job_seconds / jobs.iter().map(|job| job.seconds).sum::<f64>(),
    ))
}
