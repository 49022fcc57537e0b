//! Runs `workloads/differential` on plain Linux and as jobs with a tiny cache, and compares what they print.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use sk_protocol::size::ByteSize;
use tempfile::TempDir;

use crate::harness::cpus::Cpus;
use crate::harness::parallel::count_failures;
use crate::harness::rack::{Rack, RackOptions, output_of};
use crate::harness::workloads;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    /// Each has 1,000 operations, besides those of its children
    #[arg(long, default_value_t = 1000)]
    rounds: u64,
    /// To replay a failure
    #[arg(long, default_value_t = 0)]
    first_round: u64,
    #[arg(long, default_value = "16M")]
    cache: ByteSize,
    /// [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// Operations to leave out, to reduce a failure: `attach,resize`
    #[arg(long, value_delimiter = ',')]
    leave_out: Vec<String>,
    /// Keeps moving each job between two compute nodes
    #[arg(long)]
    moving: bool,
}

const ROUNDS_A_JOB: u64 = 5;
const TIME_BETWEEN_MOVES: Duration = Duration::from_millis(200);
const MOST_CPUS_A_JOB: usize = 2;

pub fn run(options: Options) -> Result<()> {
    let cpus = options.rack.compute_cpus(Cpus::allowed()?.count().div_ceil(2))?;
    let nodes = if options.moving { 2 } else { 1 };
    let rack =
        Rack::up(&options.rack, &format!("--compute {nodes} --node-memory 16G --compute-cpus {cpus}"))?;
    let built = TempDir::new()?;
    let native = workloads::compile("differential", built.path())?;
    rack.upload(built.path(), "bin")?;
    let seed = options.seed.unwrap_or_else(|| rand::random::<u32>().into());
    println!("seed {seed}");

    let (started, end) = (Instant::now(), options.first_round + options.rounds);
    let firsts = (options.first_round..end).step_by(ROUNDS_A_JOB as usize);
    let failures = count_failures(firsts, cpus.count() / MOST_CPUS_A_JOB, |first| {
        let rounds = first..end.min(first + ROUNDS_A_JOB);
        let job_cpus = cpus.count().min(1 + (first / ROUNDS_A_JOB) as usize % MOST_CPUS_A_JOB);
        let outcome = compare(&rack, &options, &native, seed, &rounds, job_cpus);
        outcome
            .inspect_err(|error| println!("FAILED rounds {rounds:?} on {job_cpus} CPUs: {error:#}"))
            .is_ok()
    });
    ensure!(failures == 0, "{failures} jobs differed from plain Linux with seed {seed}");
    println!("{},000 operations gave the same, in {:.0?}", options.rounds, started.elapsed());
    Ok(())
}

fn compare(
    rack: &Rack,
    options: &Options,
    native: &Path,
    seed: u64,
    rounds: &Range<u64>,
    cpus: usize,
) -> Result<()> {
    let arguments = [seed, rounds.start, rounds.end - rounds.start].map(|number| number.to_string());
    let expected = output_of(Command::new(native).args(&arguments).args(&options.leave_out))?;
    let job = format!("-c {cpus} --mem 1G --time 10 --cache {} -- /rack/bin/differential", options.cache.0);
    let mut command =
        rack.command(if options.moving { "submit --parsable -D /rack -e /rack/%j.errors" } else { "run" });
    command.args(job.split(' ')).args(&arguments).args(&options.leave_out);
    let output = if options.moving {
        keep_moving(rack, output_of(&mut command)?.trim())?
    } else {
        command.output()?
    };
    let (found, complaint) = (String::from_utf8(output.stdout)?, String::from_utf8_lossy(&output.stderr));
    if let Some((expected, found)) = expected.lines().zip(found.lines()).find(|(one, other)| one != other) {
        bail!("\n    Linux: {expected}\n    rack:  {found}");
    }
    let last = found.lines().last().unwrap_or_default();
    ensure!(output.status.success() && expected == found, "{} after `{last}`: {complaint}", output.status);
    Ok(())
}

/// Returns once the job has ended.
fn keep_moving(rack: &Rack, id: &str) -> Result<Output> {
    let (mut waiter, mut refusals, mut moves) = (
        rack.command(&format!("wait {id}")).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?,
        BTreeSet::new(),
        0,
    );
    let status = loop {
        std::thread::sleep(TIME_BETWEEN_MOVES);
        if let Some(status) = waiter.try_wait()? {
            break status;
        }
        let moved = rack.command(&format!("move {id}")).output()?;
        moves += u32::from(moved.status.success());
        refusals.extend((!moved.status.success()).then_some(moved.stderr));
    };
    println!("job {id} was moved {moves} times");
    refusals.iter().for_each(|refusal| print!("    {}", String::from_utf8_lossy(refusal)));
    let stdout = output_of(&mut rack.command(&format!("logs {id}")))?.into();
    Ok(Output { status, stdout, stderr: std::fs::read(rack.files().join(format!("{id}.errors")))? })
}
