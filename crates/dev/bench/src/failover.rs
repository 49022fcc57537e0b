//! Loses a memory node under a job that dirties pages as fast as it can, and times the stall and the repair.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::process::Signal;
use sk_protocol::ids::Role;
use sk_protocol::size::ByteSize;

use crate::harness::cpus::Cpus;
use crate::harness::pages::{Answer, Pages, Shape, reservation};
use crate::harness::rack::{Rack, RackOptions, output_of};
use crate::harness::workloads;

const VICTIM: &str = "memory-1";
/// The job reports this often, so that its speed during the repair can be told from the rest.
const SLICE: &str = "uniform 0.1 0";
const CALM_SLICES: usize = 20;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    #[arg(long, default_value = "4G")]
    size: ByteSize,
    #[arg(long, default_value = "256M")]
    cache: ByteSize,
    #[arg(long, default_value_t = 4)]
    threads: usize,
    #[arg(long, default_value_t = 4)]
    memory_nodes: u32,
    /// Little enough puts second copies on disk [default: room for everything]
    #[arg(long)]
    node_memory: Option<ByteSize>,
    /// Of each kind of failure
    #[arg(long, default_value_t = 3)]
    rounds: u32,
}

pub fn run(options: Options) -> Result<()> {
    let Options { size, cache, threads, memory_nodes, .. } = options;
    let cpus = options.rack.compute_cpus(threads)?;
    // Asking the rack for its status must not take time from the job.
    Cpus::allowed()?.without(&cpus)?.confine_this_thread()?;
    let (node_memory, node_cache) =
        (options.node_memory.map_or(2 * reservation(size), |size| size.0), cache.0);
    let shape = format!(
        "--memory {memory_nodes} --node-memory {node_memory} --node-cache {node_cache} --compute-cpus {cpus}"
    );
    let rack = Rack::up(&options.rack, &shape)?;
    let program = workloads::install(&rack, "pages")?;
    let mut job =
        Pages::start(&rack, &program, &Shape { size, cache, threads, cpus: cpus.count(), compute_node: 0 })?;
    job.ask("fill 0 100")?;
    job.ask("uniform 1 0")?;
    println!(
        "Targets: a stall of 200 ms (crash) or 1500 ms (silence); 1 GB/s; 1.1x the lost bytes; 25% slower."
    );
    for _ in 0..options.rounds {
        for (name, signal) in [("crash", Signal::KILL), ("silence", Signal::STOP)] {
            println!("{name:8}{}", fail_once(&rack, &mut job, signal)?);
            bring_back(&rack, signal)?;
        }
    }
    println!("read back {}, all right", job.finish()?.throughput());
    Ok(())
}

fn fail_once(rack: &Rack, job: &mut Pages, signal: Signal) -> Result<String> {
    let calm: Vec<Answer> = (0..CALM_SLICES).map(|_| job.ask(SLICE)).collect::<Result<_>>()?;
    let (victim, repaired_before) = (rack.node(VICTIM)?, repaired_bytes(rack)?);
    let (slices, (noticed, whole)) = std::thread::scope(|scope| {
        let watcher = scope.spawn(|| {
            victim.signal(signal)?;
            poll(|| Ok(!rack.is_replicated()?))?;
            let noticed = Instant::now();
            poll(|| rack.is_replicated())?;
            Ok::<_, anyhow::Error>((noticed, Instant::now()))
        });
        let mut slices = Vec::new();
        while !watcher.is_finished() {
            slices.push((Instant::now(), job.ask(SLICE)?));
        }
        Ok::<_, anyhow::Error>((slices, watcher.join().expect("a panic ends the process")?))
    })?;
    // Nodes' figures ride on their heartbeats.
    sleep(Duration::from_secs(1));
    let moved = (repaired_bytes(rack)? - repaired_before) as f64;
    let detail = |name: &str| victim.details.get(name).copied().unwrap_or(0);
    let lost = victim.used_bytes + detail("spilled_bytes") + detail("compressed_bytes")
        - detail("compressed_into_bytes");
    let (lost, seconds) = (lost as f64, (whole - noticed).as_secs_f64());
    let stall_ms =
        |answers: &mut dyn Iterator<Item = &Answer>| answers.map(|one| one.max_us / 1e3).fold(0.0, f64::max);
    let meanwhile: Vec<Answer> =
        slices.iter().filter(|(began, _)| *began >= noticed).map(|&(_, answer)| answer).collect();
    Ok(format!(
        "stall {:.0} ms (calm {:.0} ms); {:.2} GB rebuilt in {seconds:.2} s, {:.2} GB/s, moving {:.2}x; job {:.0}% slower",
        stall_ms(&mut slices.iter().map(|(_, answer)| answer)),
        stall_ms(&mut calm.iter()),
        lost / 1e9,
        lost / 1e9 / seconds,
        moved / lost,
        100.0 * (touch_rate(&calm) / touch_rate(&meanwhile) - 1.0),
    ))
}

/// Returns when the victim has its share again.
fn bring_back(rack: &Rack, signal: Signal) -> Result<()> {
    if signal == Signal::STOP {
        rack.node(VICTIM)?.signal(Signal::CONT)?;
    } else {
        output_of(rack.command("start").arg(VICTIM))?;
    }
    poll(|| {
        sleep(Duration::from_secs(1));
        let victim = rack.node(VICTIM)?;
        Ok(victim.state == "up" && victim.used_bytes > 0 && victim.details["repair_bytes_left"] == 0)
    })
}

fn touch_rate(answers: &[Answer]) -> f64 {
    answers.iter().map(|one| one.touches as f64).sum::<f64>()
        / answers.iter().map(|one| one.seconds).sum::<f64>()
}

fn repaired_bytes(rack: &Rack) -> Result<u64> {
    let others = rack
        .nodes()?
        .into_iter()
        .filter(|node| node.name.role == Role::Memory && node.name.to_string() != VICTIM);
    Ok(others.filter_map(|node| node.details.get("repaired_bytes").copied()).sum())
}

fn poll(condition: impl Fn() -> Result<bool>) -> Result<()> {
    let began = Instant::now();
    while !condition()? {
        anyhow::ensure!(began.elapsed() < Duration::from_secs(300), "the rack did not recover");
        sleep(Duration::from_millis(15));
    }
    Ok(())
}
