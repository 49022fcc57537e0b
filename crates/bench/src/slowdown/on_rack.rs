//! One run on a rack of its own, so that the compute node is cold and an earlier failure leaves no trace.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::Signal;
use sk_protocol::ids::Role;
use sk_protocol::size::GIB;

use super::Conditions;
use super::footprint::NodeWatch;
use super::job::{COMMAND, Job, environment};
use super::results::{Measured, Verdict};
use crate::procfs;
use crate::rack::{Node, Rack};

pub fn measure(
    job: &Job,
    cache_bytes: Option<u64>,
    kill_memory_node_after: Option<Duration>,
    conditions: &Conditions,
) -> Result<Measured> {
    let Conditions { options, cpus, .. } = conditions;
    let reservation = (job.native.peak_bytes * 3 / 2).next_multiple_of(GIB);
    let shape = format!(
        "--compute 1 --memory {} --storage 3 --node-memory {} --node-cache {reservation} --compute-cpus {cpus}",
        options.memory_nodes,
        reservation * 2,
    );
    let rack = Rack::up(&options.rack, &shape)?;
    rack.upload(&job.folder, &job.name)?;
    let nodes = rack.nodes()?;
    let first = |role| nodes.iter().find(|node| node.name.role == role).context("the rack lacks a node");
    let (compute, victim) = (first(Role::Compute)?, first(Role::Memory)?);

    let (folder, report) = (Path::new("/rack").join(&job.name), rack.folder().join("report.json"));
    let mut command = rack.command("run");
    command.args(["-c", &cpus.count().to_string(), "--mem", &reservation.to_string()]);
    command.args(cache_bytes.map(|bytes| format!("--cache={bytes}")));
    command.arg("-D").arg(&folder).arg("--report").arg(&report).arg("--").args(COMMAND);
    command.env_clear().envs(environment());

    let mut watch = NodeWatch::new(compute.pid()?, &folder);
    let mut kill_after = kill_memory_node_after;
    let mut killed = Ok(());
    let before = cpu_seconds(&nodes);
    let (seconds, exit) = job.time(&mut command, conditions, |_, age| {
        if kill_after.take_if(|after| age >= *after).is_some() {
            killed = victim.signal(Signal::KILL);
        }
        watch.look();
    })?;
    killed?;
    let mut cpu = BTreeMap::new();
    for ((part, after), (_, before)) in cpu_seconds(&nodes).into_iter().zip(before) {
        *cpu.entry(part.to_string()).or_default() += (after - before).max(0.0);
    }

    let footprint = watch.finish();
    let excess = cache_bytes.and_then(|cache| footprint.excess(cache, job.native.peak_bytes));
    let verdict = match (job.judge(exit, &rack.files().join(&job.name)), excess) {
        (Verdict::Right, _) if kill_after.is_some() => Verdict::Failed("it ended before the kill".into()),
        (Verdict::Right, Some(excess)) => Verdict::OverBound(excess),
        (verdict, _) => verdict,
    };
    if matches!(verdict, Verdict::Failed(_) | Verdict::TimedOut) {
        rack.print_logs();
    }
    let report = fs::read(report).ok().and_then(|json| serde_json::from_slice(&json).ok());
    Ok(Measured { seconds, verdict, cpu_seconds: cpu, footprint: Some(footprint), report })
}

/// Of each node by its role, and of the compute node's children as `job`.
fn cpu_seconds(nodes: &[Node]) -> Vec<(&'static str, f64)> {
    let mut parts = Vec::new();
    for node in nodes {
        let seconds = node.pid.map(procfs::cpu_seconds).unwrap_or_default();
        parts.push((node.name.role.as_str(), seconds.own));
        if node.name.role == Role::Compute {
            parts.push(("job", seconds.children));
        }
    }
    parts
}
