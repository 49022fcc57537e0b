//! Runs stress-ng, memtester and CPython's own tests as jobs with a tiny cache.

use std::ops::Range;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;
use sk_protocol::compute::{ComputeRpc, Request, Response};
use sk_protocol::job::JobReport;
use sk_protocol::size::ByteSize;
use sk_transport::{Endpoint, Peer};

use crate::harness::cpus::Cpus;
use crate::harness::parallel::count_failures;
use crate::harness::rack::{Rack, RackOptions, output_of};
use crate::harness::workloads;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    /// Run only the cases whose names contain this
    #[arg(default_value = "")]
    only: String,
}

const CPUS_EACH: usize = 2;
/// Of a stressor's 10 seconds, those in which stress-ng's own process only waits for it.
const MIDWAY: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(9);
const IDLE: &str = "16M idle";
const SMALLEST_CACHE: u64 = 16 << 20;

pub fn run(options: Options) -> Result<()> {
    let cpus = options.rack.compute_cpus(Cpus::allowed()?.count().div_ceil(2))?;
    let rack = Rack::up(&options.rack, &format!("--compute 1 --node-memory 16G --compute-cpus {cpus}"))?;
    rack.upload(&workloads::path("suites"), "suites")?;
    workloads::install(&rack, "crowd")?;
    let idle = run_case(&rack, IDLE, 0)?.misses;
    println!("a stressor that only sleeps has {idle} misses");
    let list = output_of(&mut Command::new(workloads::path("suites/run")))?;
    // The longest come last in the list.
    let cases = list.lines().rev().filter(|case| case.contains(&options.only));
    let failures = count_failures(cases, cpus.count() / CPUS_EACH, |case| {
        run_case(&rack, case, idle + 1)
            .inspect(|passed| println!("ok     {case}: {}", passed.figures))
            .inspect_err(|error| println!("FAILED {case}: {error:#}"))
            .is_ok()
    });
    ensure!(failures == 0, "{failures} cases failed");
    Ok(())
}

struct Passed {
    /// While only the stressor was at work.
    misses: u64,
    figures: String,
}

fn run_case(rack: &Rack, case: &str, least_misses: u64) -> Result<Passed> {
    let (cache, arguments) = case.split_once(' ').context("a case starts with its cache")?;
    let report = rack.folder().join(format!("{arguments}.json"));
    let job =
        format!("-c {CPUS_EACH} --mem 2G --time 20 --cache {cache} -D /tmp -- /rack/suites/run {arguments}");
    let mut run = rack.command("run");
    run.args(["-J", arguments, "--report"]).arg(&report).args(job.split(' '));
    let (output, misses) = std::thread::scope(|scope| {
        let misses = scope.spawn(|| misses_midway(rack, arguments));
        (run.output(), misses.join().expect("no thread panics"))
    });
    let output = output?;
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    ensure!(output.status.success(), "{}\n{said}", output.status);

    let report: JobReport = serde_json::from_slice(&std::fs::read(report)?)?;
    let [peak, fetched] = [report.peak_memory_bytes, report.fetched_bytes].map(ByteSize);
    let cache: ByteSize = cache.parse().map_err(anyhow::Error::msg)?;
    ensure!(cache.0 <= SMALLEST_CACHE.max(peak.0 / 4), "the cache is more than a quarter of {peak}");
    // The other suites run alone in their jobs.
    let misses = if arguments.starts_with("stress-ng") || case == IDLE { misses? } else { report.misses };
    ensure!(misses >= least_misses, "it passed, but had only {misses} misses");
    let skipped = said.lines().find(|line| line.contains("stress-ng") && line.contains("skip"));
    let note = skipped.map(|line| format!(" ({line})")).unwrap_or_default();
    let (seconds, local) = (report.wall_seconds, ByteSize(report.peak_cache_bytes));
    let figures = format!(
        "{seconds:.0} s, a peak of {peak} ({local} local), {fetched} fetched, {misses} misses of its own{note}"
    );
    Ok(Passed { misses, figures })
}

/// The misses of the job called `name`, which has just been started, during [`MIDWAY`].
fn misses_midway(rack: &Rack, name: &str) -> Result<u64> {
    let start = Instant::now();
    std::thread::sleep(MIDWAY.start);
    let jobs: Vec<Value> = rack.json("jobs")?;
    let id = jobs.iter().find(|job| job["name"] == name).and_then(|job| job["id"].as_u64());
    let node = rack.node("compute-0")?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let compute =
            Endpoint::load(rack.folder(), &Peer::Admin, true)?.client::<ComputeRpc>(node.name, &node.address);
        let misses = async || match compute.call(Request::LiveJobs, Duration::from_secs(5)).await? {
            Ok(Response::LiveJobs(jobs)) => {
                let job = jobs.into_iter().find(|job| Some(job.attempt.job.0) == id);
                job.map(|job| job.report.misses).context("it ended early")
            }
            other => bail!("the compute node answered {other:?}"),
        };
        let before = misses().await?;
        tokio::time::sleep_until((start + MIDWAY.end).into()).await;
        Ok(misses().await? - before)
    })
}
