//! The day's jobs as batch jobs, while machines of every kind are killed in turn.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use sk_protocol::ids::Role;
use sk_protocol::job::Timestamp;

use super::catalogue::Kind;
use super::{Arrivals, Day, Finished};
use crate::harness::cpus::Cpus;
use crate::harness::rack::{Rack, RackOptions, output_of};
use crate::slowdown::environment;

const DOWNTIME: Duration = Duration::from_secs(3);
/// The first jobs reach the queue in about their order.
const ARRIVAL_GAP: Duration = Duration::from_millis(10);
const JOBS_BETWEEN_NOTES: usize = 1000;

pub struct Shape {
    /// Each compute node's CPUs.
    pub machines: Vec<Cpus>,
    pub memory_nodes: usize,
    /// Dealt out to the memory nodes. With none, they share the CPUs of the storage nodes and managers.
    pub memory_cpus: Vec<Cpus>,
    pub node_cache: u64,
    pub node_memory: u64,
    pub node_spill: Option<u64>,
}

/// A rack that has these jobs' files. The calling thread is kept off its compute and memory nodes' own CPUs from now on.
pub fn start(options: &RackOptions, shape: &Shape, kinds: &[&Kind]) -> Result<Rack> {
    let Shape { machines, memory_nodes, memory_cpus, node_cache, node_memory, node_spill } = shape;
    let cpus: Cpus = machines.iter().chain(memory_cpus).flat_map(Cpus::iter).collect();
    let nodes =
        format!("--compute {} --memory {memory_nodes} --storage 4 --compute-cpus {cpus}", machines.len());
    let spill = node_spill.map(|bytes| format!("--node-spill {bytes}")).unwrap_or_default();
    let rack =
        Rack::up(options, &format!("{nodes} --node-cache {node_cache} --node-memory {node_memory} {spill}"))?;
    rack.give_compute_nodes(machines)?;
    if !memory_cpus.is_empty() {
        rack.reconfigure(|config| {
            let nodes = config.nodes.iter_mut().filter(|(name, _)| name.role == Role::Memory);
            nodes
                .zip(memory_cpus.iter().cycle())
                .for_each(|((_, node), cpus)| node.cpus = Some(cpus.to_string()));
        })?;
    }
    kinds.iter().try_for_each(|kind| rack.upload(&kind.folder, &kind.name))?;
    Cpus::allowed()?.without(&cpus)?.confine_this_thread()?;
    Ok(rack)
}

pub fn run<'a>(rack: &Rack, arrivals: Arrivals<'a, '_>, calm_seconds: u64) -> Result<Day<'a>> {
    let (Arrivals { jobs, backlog, until }, began) = (arrivals, Timestamp::now());
    let (start, next) = (Instant::now(), AtomicUsize::new(0));
    let (working, day_over) = mpsc::channel::<()>();
    let user = || {
        let numbers =
            std::iter::from_fn(|| Some(next.fetch_add(1, Ordering::Relaxed)).filter(|&n| n < jobs.len()));
        let numbers = numbers.take_while(|_| start.elapsed() < until).inspect(|number| {
            if number % JOBS_BETWEEN_NOTES == 0 {
                eprintln!("  job {number} is submitted after {:.0?}", start.elapsed());
            }
        });
        numbers.map(|number| submit_and_check(rack, number, jobs[number], began)).collect::<Result<Vec<_>>>()
    };
    thread::scope(|scope| {
        let failures = scope.spawn(|| fail_machines(rack, calm_seconds, day_over));
        let arrive = |_| {
            thread::sleep(ARRIVAL_GAP);
            scope.spawn(user)
        };
        let users: Vec<_> = (0..backlog).map(arrive).collect();
        let done: Vec<_> = users.into_iter().map(|user| user.join().expect("a panic aborts")).collect();
        let seconds = start.elapsed().as_secs_f64();
        drop(working);
        let victims = failures.join().expect("a panic aborts")?;
        if !victims.is_empty() {
            println!("killed, and started again: {}", victims.join(" "));
        }
        let done = done.into_iter().collect::<Result<Vec<_>>>().inspect_err(|_| rack.print_logs())?;
        Ok(Day { seconds, jobs: done.into_iter().flatten().collect(), kills: 0 })
    })
}

/// The time lost to a requeue counts as waiting. A job that is killed for any other reason fails the day.
fn submit_and_check<'a>(
    rack: &Rack,
    number: usize,
    kind: &'a Kind,
    began: Timestamp,
) -> Result<Finished<'a>> {
    let resources =
        format!("--parsable --requeue -c {} --mem {} -J {}", kind.cpus, kind.memory_bytes, kind.label);
    let script = format!("exec > /rack/result-{number}; {}", kind.script);
    let mut submit = rack.command("submit");
    submit.args(resources.split(' ')).args(["--", "sh", "-ec", &script, &format!("/rack/{}", kind.name)]);
    let submitted = Timestamp::now();
    let id = output_of(submit.env_clear().envs(environment()))?;
    let id = id.trim();
    let listing = output_of(rack.command("wait").args(["--json", id])).with_context(|| {
        format!("{} failed: {}", kind.name, output_of(rack.command("logs").arg(id)).unwrap_or_default())
    })?;

    let result = std::fs::read_to_string(rack.files().join(format!("result-{number}")))?;
    ensure!(result == kind.checksum, "WRONG OUTPUT from job {id}, {}: {result:?}", kind.name);
    let [Listed { started, ended }] = serde_json::from_str(&listing)?;
    let seconds = |from: Timestamp, to: Timestamp| to.0.saturating_sub(from.0) as f64 / 1e3;
    Ok(Finished {
        kind,
        waited: seconds(submitted, started),
        ran: seconds(started, ended),
        started: seconds(began, started),
    })
}

/// From an entry of `wait --json`.
#[derive(serde::Deserialize)]
struct Listed {
    started: Timestamp,
    ended: Timestamp,
}

/// One machine at a time, each role in turn. Gives the victims' names.
fn fail_machines(rack: &Rack, calm_seconds: u64, day_over: Receiver<()>) -> Result<Vec<String>> {
    let mut victims = Vec::new();
    // On the servers' timetable, unless a repair is late.
    let start = Instant::now();
    let calm = |failures: usize| {
        Duration::from_secs(calm_seconds * (failures as u64 + 1)).saturating_sub(start.elapsed())
    };
    while calm_seconds > 0 && day_over.recv_timeout(calm(victims.len())) == Err(RecvTimeoutError::Timeout) {
        let (round, role) = (victims.len() / Role::ALL.len(), Role::ALL[victims.len() % Role::ALL.len()]);
        let nodes: Vec<_> = rack.nodes()?.into_iter().filter(|node| node.name.role == role).collect();
        let victim = &nodes[round % nodes.len()];
        victim.signal(Signal::KILL)?;
        thread::sleep(DOWNTIME);
        output_of(rack.command("start").arg(victim.name.to_string()))?;
        rack.wait_until_replicated()?;
        victims.push(victim.name.to_string());
    }
    Ok(victims)
}
