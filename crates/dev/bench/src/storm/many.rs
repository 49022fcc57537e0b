//! Many compute nodes storm on skewed addresses, beside a quiet job, while a memory node limps or dies.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::process::Signal;
use sk_protocol::ids::{NodeName, Role};
use sk_protocol::size::{ByteSize, MIB};

use super::{Phase, memory_work_seconds};
use crate::harness::cpus::Cpus;
use crate::harness::pages::{Answer, Pages, Shape, reservation};
use crate::harness::rack::{Node, Rack, RackOptions};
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
        let (traffic_before, work_before) = (traffic(&rack.nodes()?), memory_work_seconds(&rack)?);
        jobs.iter_mut().try_for_each(|job| job.send(&format!("skewed {seconds} 0")))?;
        quiet.send(&trickle)?;
        let length = Duration::from_secs(seconds);
        let peaks = std::thread::scope(|scope| {
            // Finding the shims takes long enough to change the rhythm of a slowed node.
            let watcher = scope.spawn(|| watch_sizes(&nodes, length));
            disturb(phase, &nodes, length).and(watcher.join().expect("it does not panic"))
        })?;
        let answers = jobs.iter_mut().map(Pages::answer).collect::<Result<Vec<_>>>()?;
        let all = together(&answers);
        println!("{phase:?}\n  the storm, with the worst node's latencies: {all}");
        println!("  the quiet job: {}", quiet.answer()?);
        println!(
            "  the busiest memory node: {:.2} times its share",
            busiest_share(&traffic_before, &traffic(&rack.nodes()?))
        );
        let [compute, memory] = [Role::Compute, Role::Memory].map(|role| ByteSize(peaks[&role]));
        println!("  the largest nodes: compute {compute} with its shims, memory {memory}");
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

/// Lasts as long as the phase.
fn disturb(phase: Phase, nodes: &[Node], length: Duration) -> Result<()> {
    let victim = nodes.iter().find(|node| node.name.role == Role::Memory).expect("the rack is up");
    let (start, mut killed) = (Instant::now(), false);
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
    }
    Ok(())
}

/// Gives the most memory that a node of each role holds outside its jobs during this time.
fn watch_sizes(nodes: &[Node], length: Duration) -> Result<BTreeMap<Role, u64>> {
    let (start, mut peaks) = (Instant::now(), BTreeMap::new());
    while peaks.is_empty() || start.elapsed() < length {
        for node in nodes {
            let bytes = match node.name.role {
                Role::Compute => procfs::compute_node_bytes(node.pid()?),
                _ => procfs::resident_bytes(node.pid()?),
            };
            peaks.entry(node.name.role).and_modify(|peak| *peak = bytes.max(*peak)).or_insert(bytes);
        }
        sleep(Duration::from_millis(100));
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

/// The bytes of pages that each living memory node has sent and received, by its own count.
fn traffic(nodes: &[Node]) -> BTreeMap<NodeName, u64> {
    let bytes = |node: &Node| Some(node.details.get("read_bytes")? + node.details.get("written_bytes")?);
    let living = nodes.iter().filter(|node| node.name.role == Role::Memory && node.pid.is_some());
    living.filter_map(|node| Some((node.name, bytes(node)?))).collect()
}

/// The share is among the nodes that are still alive.
fn busiest_share(before: &BTreeMap<NodeName, u64>, after: &BTreeMap<NodeName, u64>) -> f64 {
    let moved =
        Vec::from_iter(after.iter().filter_map(|(name, after)| after.checked_sub(*before.get(name)?)));
    (moved.iter().max().unwrap_or(&0) * moved.len() as u64) as f64 / moved.iter().sum::<u64>() as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    fn memory_node(index: u32, pid: Option<u32>, read_bytes: u64, written_bytes: u64) -> Node {
        let name = format!("memory-{index}").parse().unwrap();
        let details = [("read_bytes".into(), read_bytes), ("written_bytes".into(), written_bytes)].into();
        Node { name, state: String::new(), pid, address: String::new(), used_bytes: 0, details }
    }

    #[test]
    fn a_memory_nodes_share_counts_reads_and_writes_and_leaves_out_the_dead() {
        let before = traffic(&[0, 1, 2].map(|index| memory_node(index, Some(1), 100, 100)));
        let after = [
            memory_node(0, None, 101, 100),
            memory_node(1, Some(1), 350, 150),
            memory_node(2, Some(1), 150, 150),
        ];
        assert_eq!(busiest_share(&before, &traffic(&after)), 1.5);
    }
}
