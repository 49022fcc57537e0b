//! The day's jobs as batch jobs, while machines of every kind are killed in turn.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use sk_protocol::ids::Role;
use sk_protocol::job::Timestamp;

use super::catalogue::{Catalogue, Kind, SCRIPT};
use super::{Day, Finished, Options};
use crate::harness::cpus::Cpus;
use crate::harness::rack::{Rack, output_of};
use crate::slowdown::environment;

const DOWNTIME: Duration = Duration::from_secs(3);
const JOBS_BETWEEN_NOTES: usize = 1000;

pub fn run<'a>(catalogue: &Catalogue, jobs: &[&'a Kind], cpus: &Cpus, options: &Options) -> Result<Day<'a>> {
    let Options { compute_nodes, memory_nodes, .. } = options;
    let (cache, memory) = (options.node_cache.0, options.node_memory.0);
    let shape =
        format!("--compute {compute_nodes} --memory {memory_nodes} --storage 4 --compute-cpus {cpus}");
    let rack = Rack::up(&options.rack, &format!("{shape} --node-cache {cache} --node-memory {memory}"))?;
    rack.give_compute_nodes(&cpus.split(*compute_nodes))?;
    catalogue.kinds.iter().try_for_each(|kind| rack.upload(&kind.folder, &kind.name))?;
    Cpus::allowed()?.without(cpus)?.confine_this_thread()?;

    let (start, next) = (Instant::now(), AtomicUsize::new(0));
    let (working, day_over) = mpsc::channel::<()>();
    let user = || {
        let numbers =
            std::iter::from_fn(|| Some(next.fetch_add(1, Ordering::Relaxed)).filter(|&n| n < jobs.len()));
        let numbers = numbers.inspect(|number| {
            if number % JOBS_BETWEEN_NOTES == 0 {
                eprintln!("  job {number} is submitted after {:.0?}", start.elapsed());
            }
        });
        numbers.map(|number| submit_and_check(&rack, number, jobs[number])).collect::<Result<Vec<_>>>()
    };
    thread::scope(|scope| {
        let failures = scope.spawn(|| fail_machines(&rack, options.calm_seconds, day_over));
        let users: Vec<_> = (0..options.backlog).map(|_| scope.spawn(user)).collect();
        let done: Vec<_> = users.into_iter().map(|user| user.join().expect("a panic aborts")).collect();
        let seconds = start.elapsed().as_secs_f64();
        drop(working);
        println!("killed, and started again: {}", failures.join().expect("a panic aborts")?.join(" "));
        let done = done.into_iter().collect::<Result<Vec<_>>>().inspect_err(|_| rack.print_logs())?;
        Ok(Day { seconds, jobs: done.into_iter().flatten().collect() })
    })
}

/// The time lost to a requeue counts as waiting.
fn submit_and_check<'a>(rack: &Rack, number: usize, kind: &'a Kind) -> Result<Finished<'a>> {
    let resources = format!("--parsable --requeue -c {} --mem {}", kind.size.cpus, kind.size.memory_bytes);
    let script = format!("exec > /rack/result-{number}; {SCRIPT}");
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
    let [Times { started, ended }] = serde_json::from_str(&listing)?;
    let seconds = |from: Timestamp, to: Timestamp| to.0.saturating_sub(from.0) as f64 / 1e3;
    Ok(Finished { kind, waited: seconds(submitted, started), ran: seconds(started, ended) })
}

/// From an entry of `wait --json`.
#[derive(serde::Deserialize)]
struct Times {
    started: Timestamp,
    ended: Timestamp,
}

/// One machine at a time, each role in turn. Gives the victims' names.
fn fail_machines(rack: &Rack, calm_seconds: u64, day_over: Receiver<()>) -> Result<Vec<String>> {
    let mut victims = Vec::new();
    let calm = Duration::from_secs(calm_seconds);
    while calm_seconds > 0 && day_over.recv_timeout(calm) == Err(RecvTimeoutError::Timeout) {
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
