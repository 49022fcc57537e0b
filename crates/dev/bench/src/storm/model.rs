//! A queueing model of a storm on a rack too large for one host. `storms` prints the costs that calibrate it.
//!
//! The placement map is the shipped one. Memory nodes are queues in front of their cores, and readers hedge
//! and avoid slow nodes by the memory client's rules. The network's own queues and repair are not modelled.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sk_protocol::ids::{AttemptId, Epoch, Incarnation, JobId, NodeName, Role};
use sk_protocol::placement::{GROUP_COUNT, GroupId, PlacementMap};
use sk_protocol::view::{Member, MemberState};

use super::Phase;
use crate::harness::stats::percentile;

const TIMEOUT_US: f64 = 600.0;
const AVOIDANCE_US: f64 = 100.0 * TIMEOUT_US;
const VICTIM: usize = 0;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 64)]
    compute_nodes: usize,
    #[arg(long, default_value_t = 48)]
    memory_nodes: u16,
    /// Of each memory node
    #[arg(long, default_value_t = 8)]
    cores: usize,
    /// Misses a second on each compute node. They keep coming however long they take
    #[arg(long, default_value_t = 150_000.0)]
    rate: f64,
    /// What a miss costs memory nodes, its share of write-backs included
    #[arg(long)]
    cpu_us: f64,
    /// A miss's latency when no memory node is busy
    #[arg(long)]
    calm_p50_us: f64,
    #[arg(long)]
    calm_p99_us: f64,
    /// Faulting threads on each compute node. Each learns of a slow node by itself
    #[arg(long, default_value_t = 32)]
    threads: usize,
    /// 2 MiB regions in each job
    #[arg(long, default_value_t = 512)]
    regions: u64,
    #[arg(long, default_value_t = 0.5)]
    seconds: f64,
}

pub fn run(options: Options) -> anyhow::Result<()> {
    let holders = holders(options.memory_nodes);
    for phase in Phase::ALL {
        let Outcome { latencies_us, served } = simulate(&options, &holders, phase);
        let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|fraction| percentile(&latencies_us, fraction));
        let living = served.len() - usize::from(phase == Phase::KilledNode);
        let busiest = served.iter().copied().max().unwrap_or(0) as f64;
        let share = busiest * living as f64 / served.iter().sum::<u64>() as f64;
        let busy = 100.0 * busiest * options.cpu_us / (options.cores as f64 * options.seconds * 1e6);
        println!("{phase:?}: p50 {p50:.0} µs, p99 {p99:.0} µs, p99.9 {p999:.0} µs");
        println!("  the busiest memory node: {share:.2} times its share, and {busy:.0}% busy");
    }
    Ok(())
}

/// The two nodes of each group, once the map has settled.
fn holders(nodes: u16) -> Vec<[usize; 2]> {
    let (incarnation, state) = (Incarnation(1), MemberState::Up);
    let member = Member {
        incarnation,
        state,
        address: String::new(),
        capacity_bytes: 1 << 40,
        cpus: 0,
        cut_from: [].into(),
    };
    let members: BTreeMap<_, _> =
        (0..nodes).map(|index| (NodeName::new(Role::Memory, index), member.clone())).collect();
    let mut map = PlacementMap::default();
    map.reconcile(Epoch(1), &members, &Default::default(), Default::default());
    let chains =
        map.groups.iter().map(|group| group.chain().map(|node| node.name.index.into()).collect::<Vec<_>>());
    chains.map(|chain| chain.try_into().expect("a new group has two nodes")).collect()
}

struct Outcome {
    /// Of every 16th miss. Arrivals are random, so a quiet job's misses would fare the same.
    latencies_us: Vec<f64>,
    served: Vec<u64>,
}

fn simulate(options: &Options, holders: &[[usize; 2]], phase: Phase) -> Outcome {
    let nodes = usize::from(options.memory_nodes);
    let mut random = StdRng::seed_from_u64(1);
    let mut cores_free_at = vec![vec![0.0f64; options.cores]; nodes];
    let mut avoided_until = vec![vec![0.0; nodes]; options.compute_nodes * options.threads];
    let mut outcome = Outcome { latencies_us: Vec::new(), served: vec![0; nodes] };
    let (gap_us, end) = (1e6 / (options.rate * options.compute_nodes as f64), options.seconds * 1e6);
    let mut now = 0.0;
    while now < end {
        now += gap_us * exponential(&mut random);
        let reader = random.random_range(0..avoided_until.len());
        let job = AttemptId { job: JobId((reader / options.threads) as u64), attempt: 0 };
        // The workload's skew, with no cache to absorb the hottest pages.
        let region = (options.regions as f64 * random.random::<f64>().powi(4)) as u64;
        let mut pair = holders[GroupId::of(job, region, GROUP_COUNT).index()];
        pair.rotate_left(random.random_range(0..2));
        pair.sort_by_key(|&node| avoided_until[reader][node] > now);

        let mut serve = |node: usize, arrival: f64| {
            outcome.served[node] += 1;
            let core =
                cores_free_at[node].iter_mut().min_by(|a, b| a.total_cmp(b)).expect("nodes have cores");
            let start = when_running(node, phase, core.max(arrival));
            *core = start + options.cpu_us * exponential(&mut random);
            start - now
        };
        let living = pair.into_iter().find(|&node| node != VICTIM || phase != Phase::KilledNode);
        let mut wait = serve(living.expect("one holder lives"), now);
        if wait > TIMEOUT_US && !(phase == Phase::KilledNode && pair.contains(&VICTIM)) {
            avoided_until[reader][pair[0]] = now + AVOIDANCE_US;
            wait = serve(pair[1], now).max(TIMEOUT_US);
        }
        if random.random_ratio(1, 16) {
            outcome.latencies_us.push(wait + calm_latency_us(options, &mut random));
        }
    }
    outcome
}

/// A slow node is stopped for the first 20 ms of every 25.
fn when_running(node: usize, phase: Phase, time_us: f64) -> f64 {
    let stopped_for =
        if node == VICTIM && phase == Phase::SlowNode { 20_000.0 - time_us % 25_000.0 } else { 0.0 };
    time_us + stopped_for.max(0.0)
}

fn exponential(random: &mut StdRng) -> f64 {
    -(1.0 - random.random::<f64>()).ln()
}

/// Log-normal, through the two measured percentiles.
fn calm_latency_us(options: &Options, random: &mut StdRng) -> f64 {
    const DEVIATIONS_AT_P99: f64 = 2.326;
    let normal = (2.0 * exponential(random)).sqrt() * (std::f64::consts::TAU * random.random::<f64>()).cos();
    options.calm_p50_us * (options.calm_p99_us / options.calm_p50_us).powf(normal / DEVIATIONS_AT_P99)
}
