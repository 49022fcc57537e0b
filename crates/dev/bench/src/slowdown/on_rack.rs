//! One run on a rack of its own, so that the compute node is cold and an earlier failure leaves no trace.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use rustix::process::Signal;
use sk_protocol::size::GIB;

use super::Conditions;
use super::footprint::NodeWatch;
use super::job::{COMMAND, Job, environment};
use super::results::{Measured, Verdict};
use crate::harness::rack::{Rack, RackOptions};
use crate::harness::{procfs, time_budget};

pub fn measure(
    job: &Job,
    build: &RackOptions,
    cache_bytes: Option<u64>,
    kill_memory_node_after: Option<Duration>,
    conditions: &Conditions,
) -> Result<Measured> {
    let reservation = (job.native.peak_bytes * 3 / 2).next_multiple_of(GIB);
    let rack = rack_for(job, build, reservation, conditions)?;
    let nodes = rack.nodes()?;
    let (compute, victim) = (rack.node("compute-0")?, rack.node("memory-0")?);

    let (folder, report) = (Path::new("/rack").join(&job.name), rack.folder().join("report.json"));
    let mut command = rack.command("run");
    command.args(["-c", &conditions.cpus.count().to_string(), "--mem", &reservation.to_string()]);
    command.args(cache_bytes.map(|bytes| format!("--cache={bytes}")));
    command.arg("-D").arg(&folder).arg("--report").arg(&report).arg("--").args(COMMAND);
    command.env_clear().envs(environment());

    let mut watch = NodeWatch::new(compute.pid()?, &folder, cache_bytes);
    let mut kill_after = kill_memory_node_after;
    let mut killed = Ok(());
    let before = procfs::cpu_seconds_by_part(&rack, &nodes);
    let (seconds, exit) = job.time(&mut command, conditions, |_, age| {
        if kill_after.take_if(|after| age >= *after).is_some() {
            killed = victim.signal(Signal::KILL);
        }
        watch.look();
    })?;
    killed?;
    let after = procfs::cpu_seconds_by_part(&rack, &nodes).into_iter();
    let cpu = after.map(|(part, seconds)| (part.to_string(), seconds - before[part])).collect();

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
    let time_budget =
        if conditions.options.time_budget { time_budget::of_last_job(&rack) } else { Vec::new() };
    Ok(Measured { seconds, verdict, cpu_seconds: cpu, footprint: Some(footprint), report, time_budget })
}

/// A new rack that has the job's files, and room for its reservation.
fn rack_for(job: &Job, build: &RackOptions, reservation: u64, conditions: &Conditions) -> Result<Rack> {
    let Conditions { options, cpus, .. } = conditions;
    let shape = format!(
        "--compute 1 --memory {} --storage 3 --node-memory {} --node-cache {reservation} --compute-cpus {cpus}",
        options.memory_nodes,
        reservation * 2,
    );
    let set_up = || {
        let rack = Rack::up(build, &shape)?;
        rack.upload(&job.folder, &job.name).inspect_err(|_| rack.print_logs())?;
        anyhow::Ok(rack)
    };
    // The `baseline` commit sometimes fails its first write. Nothing has been timed yet, so say so and go on.
    let again = |error: anyhow::Error| {
        eprintln!("setting up failed, so trying a new rack: {error:#}");
        set_up()
    };
    if build.splitkernel.is_some() { set_up().or_else(again).or_else(again).or_else(again) } else { set_up() }
}
