//! Runs stress-ng, memtester and CPython's own tests as jobs with a tiny cache.

use std::process::Command;
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use sk_protocol::job::JobReport;
use sk_protocol::size::ByteSize;

use crate::rack::{Rack, RackOptions, output_of};
use crate::workloads;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    /// Run only the cases whose names contain this
    #[arg(default_value = "")]
    only: String,
}

const CPUS_EACH: usize = 2;
const SMALLEST_CACHE: u64 = 16 << 20;

pub fn run(options: Options) -> Result<()> {
    let cpus = options.rack.compute_cpus(crate::cpus::Cpus::allowed()?.count().div_ceil(2))?;
    let rack = Rack::up(&options.rack, &format!("--compute 1 --node-memory 16G --compute-cpus {cpus}"))?;
    rack.upload(&workloads::path("suites"), "suites")?;
    let list = output_of(&mut Command::new(workloads::path("suites/run")))?;
    // The longest come last in the list.
    let cases = Mutex::new(list.lines().rev().filter(|case| case.contains(&options.only)));
    let next = || cases.lock().expect("no thread panics").next();
    let work = || {
        let outcomes = std::iter::from_fn(next).map(|case| (case, run_case(&rack, case)));
        let shown = outcomes.inspect(|(case, outcome)| match outcome {
            Ok(figures) => println!("ok     {case}: {figures}"),
            Err(error) => println!("FAILED {case}: {error:#}"),
        });
        shown.filter(|(_, outcome)| outcome.is_err()).count()
    };
    let failures: usize = std::thread::scope(|scope| {
        let workers: Vec<_> = (0..(cpus.count() / CPUS_EACH).max(1)).map(|_| scope.spawn(work)).collect();
        workers.into_iter().map(|worker| worker.join().expect("no thread panics")).sum()
    });
    ensure!(failures == 0, "{failures} cases failed");
    Ok(())
}

fn run_case(rack: &Rack, case: &str) -> Result<String> {
    let (cache, arguments) = case.split_once(' ').context("a case starts with its cache")?;
    let report = rack.folder().join(format!("{arguments}.json"));
    let job =
        format!("-c {CPUS_EACH} --mem 2G --time 20 --cache {cache} -D /tmp -- /rack/suites/run {arguments}");
    let output = rack.command("run").arg("--report").arg(&report).args(job.split(' ')).output()?;
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    ensure!(output.status.success(), "{}\n{said}", output.status);

    let report: JobReport = serde_json::from_slice(&std::fs::read(report)?)?;
    let [peak, fetched] = [report.peak_memory_bytes, report.fetched_bytes].map(ByteSize);
    let cache: ByteSize = cache.parse().map_err(anyhow::Error::msg)?;
    ensure!(cache.0 <= SMALLEST_CACHE.max(peak.0 / 4), "the cache is more than a quarter of {peak}");
    ensure!(fetched.0 > 0, "it never paged");
    let skipped = said.lines().find(|line| line.contains("stress-ng") && line.contains("skip"));
    let note = skipped.map(|line| format!(" ({line})")).unwrap_or_default();
    Ok(format!("{:.0} s, a peak of {peak}, {fetched} fetched{note}", report.wall_seconds))
}
