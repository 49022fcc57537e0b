//! Many compute nodes storm on skewed addresses, beside a quiet job, while a memory node limps or dies.

use std::collections::BTreeMap;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::process::Signal;
use sk_protocol::ids::Role;
use sk_protocol::size::{ByteSize, MIB};

use super::{Phase, memory_work_seconds};
use crate::harness::cpus::Cpus;
use crate::harness::pages::{Answer, Pages, Shape, reservation};
use crate::harness::rack::{Node, Rack, RackOptions, output_of};
use crate::harness::{procfs, workloads};

const CACHE: ByteSize = ByteSize(32 * MIB);
const QUIET_PAUSE_US: u32 = 1000;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    /// Each has two CPUs of its own, and so does one more for the quiet job [default: what fits half the CPUs]
    #[arg(long)]
    compute_nodes: Option<usize>,
    #[arg(long, default_value_t = 6)]
    memory_nodes: usize,
    /// On each compute node
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Of each job
    #[arg(long, default_value = "1G")]
    size: ByteSize,
    /// Of each phase
    #[arg(long, default_value_t = 8)]
    seconds: u64,
}

pub fn run(options: Options) -> Result<()> {
    let Options { memory_nodes, threads, size, seconds, .. } = options;
    let stormers = options.compute_nodes.unwrap_or((Cpus::allowed()?.count() / 4).max(1));
    let cpus = options.rack.compute_cpus(2 * (stormers + 1))?;
    let node_memory = reservation(size) * (stormers as u64 + 1) * 3 / (memory_nodes as u64 - 2);
    let shape = format!("--compute {} --memory {memory_nodes} --node-memory {node_memory}", stormers + 1);
    let rack = Rack::up(&options.rack, &format!("{shape} --compute-cpus {cpus}"))?;
    rack.give_compute_nodes(&cpus.split(stormers + 1))?;
    let nodes = rack.nodes()?;
    let program = workloads::install(&rack, "pages")?;

    let start = |compute_node, threads| {
        let mut job =
            Pages::start(&rack, &program, &Shape { size, cache: CACHE, threads, cpus: 2, compute_node })?;
        job.ask("fill 0 100")?;
        anyhow::Ok(job)
    };
    let mut jobs = (0..stormers).map(|node| start(node, threads)).collect::<Result<Vec<_>>>()?;
    let mut quiet = start(stormers, 1)?;
    let trickle = format!("uniform {seconds} {QUIET_PAUSE_US}");
    println!("{stormers} compute nodes storm on {memory_nodes} memory nodes");
    println!("Calm\n  the quiet job: {}", quiet.ask(&trickle)?);

    for phase in Phase::ALL {
        let (traffic_before, work_before) = (traffic(&nodes)?, memory_work_seconds(&rack)?);
        jobs.iter_mut().try_for_each(|job| job.send(&format!("skewed {seconds} 0")))?;
        quiet.send(&trickle)?;
        let peaks = disturb(phase, &nodes, Duration::from_secs(seconds))?;
        let answers = jobs.iter_mut().map(Pages::answer).collect::<Result<Vec<_>>>()?;
        let all = together(&answers);
        println!("{phase:?}\n  the storm, with the worst node's latencies: {all}");
        println!("  the quiet job: {}", quiet.answer()?);
        println!(
            "  the busiest memory node: {:.2} times its share",
            busiest_share(&traffic_before, &traffic(&nodes)?)
        );
        let [compute, memory] = [Role::Compute, Role::Memory].map(|role| ByteSize(peaks[&role]));
        println!("  the largest monitors: compute {compute}, memory {memory}");
        if phase == Phase::Storm {
            let spent = memory_work_seconds(&rack)? - work_before;
            println!(
                "  work a miss in memory nodes, without polling: {:.1} µs",
                spent * 1e6 / all.misses as f64
            );
        }
    }
    jobs.into_iter().chain([quiet]).try_for_each(|job| job.finish().map(drop))?;
    println!("every page of every job was right");
    Ok(())
}

/// Lasts as long as the phase, and gives the most memory that a monitor of each role held.
fn disturb(phase: Phase, nodes: &[Node], length: Duration) -> Result<BTreeMap<Role, u64>> {
    let victim = nodes.iter().find(|node| node.name.role == Role::Memory).expect("the rack is up");
    let (start, mut killed, mut peaks) = (Instant::now(), false, BTreeMap::new());
    while start.elapsed() < length {
        if phase == Phase::SlowNode {
            victim.signal(Signal::STOP)?;
            sleep(Duration::from_millis(20));
            victim.signal(Signal::CONT)?;
        }
        if phase == Phase::KilledNode && !killed && start.elapsed() > length / 4 {
            victim.signal(Signal::KILL)?;
            killed = true;
        }
        sleep(Duration::from_millis(5));
        for node in nodes {
            let peak = peaks.entry(node.name.role).or_default();
            *peak = procfs::resident_bytes(node.pid()?).max(*peak);
        }
    }
    Ok(peaks)
}

fn together(answers: &[Answer]) -> Answer {
    answers.iter().fold(Answer { fewest_touches: u64::MAX, ..Answer::default() }, |all, one| Answer {
        fewest_touches: all.fewest_touches.min(one.fewest_touches),
        seconds: all.seconds.max(one.seconds),
        touches: all.touches + one.touches,
        misses: all.misses + one.misses,
        p50_us: all.p50_us.max(one.p50_us),
        p99_us: all.p99_us.max(one.p99_us),
        max_us: all.max_us.max(one.max_us),
    })
}

/// The bytes that have crossed each memory node's port, by the kernel's count.
fn traffic(nodes: &[Node]) -> Result<Vec<u64>> {
    let on_port = |node: &Node| {
        let sockets = output_of(Command::new("ss").args(["-tinH", "src", &node.address]))?;
        let counts = sockets.split_whitespace().filter_map(|field| {
            field.strip_prefix("bytes_sent:").or(field.strip_prefix("bytes_received:"))?.parse::<u64>().ok()
        });
        Ok(counts.sum())
    };
    nodes.iter().filter(|node| node.name.role == Role::Memory).map(on_port).collect()
}

/// A dead node's counts are gone, so the share is among the living.
fn busiest_share(before: &[u64], after: &[u64]) -> f64 {
    let moved: Vec<u64> =
        after.iter().zip(before).filter_map(|(after, before)| after.checked_sub(*before)).collect();
    (moved.iter().max().unwrap_or(&0) * moved.len() as u64) as f64 / moved.iter().sum::<u64>() as f64
}
