//! Runs the real jobs while they are moved every second, and while their compute node is killed, and checks their output.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Args, FromArgMatches};
use rustix::process::Signal;
use serde::Deserialize;
use sk_protocol::size::{GIB, MIB};
use tempfile::TempDir;

use super::Conditions;
use super::groups::{Group, Selection};
use super::job::{COMMAND, Job, environment};
use super::results::Verdict;
use crate::harness::rack::{Rack, RackOptions, output_of};

const LOOK_INTERVAL: Duration = Duration::from_millis(100);
const TIME_BETWEEN_MOVES: Duration = Duration::from_secs(1);
const LEAST_CACHE_BYTES: u64 = 16 * MIB;

#[derive(Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    #[command(flatten)]
    selection: Selection,
    /// The cache, in percent of each job's native peak
    #[arg(long, default_value_t = 25)]
    cache: u64,
    /// Runs of each job in which it is moved
    #[arg(long, default_value_t = 1)]
    moved: usize,
    /// Runs of each job in which its node is killed
    #[arg(long, default_value_t = 1)]
    killed: usize,
    /// As for `submit`
    #[arg(long, value_name = "TIME", default_value = "0:01")]
    checkpoint_every: String,
    /// Shrinks the data; only 1 is the benchmark
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// Seconds after which a run fails
    #[arg(long, default_value_t = 600)]
    time_limit: u64,
    /// Keeps data and native figures here, and uses those that it finds
    #[arg(long, value_name = "FOLDER")]
    keep: Option<PathBuf>,
}

/// A row of `jobs --json`.
#[derive(Deserialize)]
struct Row {
    state: String,
    attempt: u32,
    node: Option<String>,
    reason: Option<String>,
    #[serde(default)]
    resumed: bool,
    began_again: Option<String>,
}

/// One job on a rack of its own.
struct Trial<'a> {
    job: Job,
    rack: Rack,
    resources: String,
    conditions: Conditions<'a>,
}

struct Outcome {
    verdict: Verdict,
    took: Duration,
    was_requeued: bool,
    has_resumed: bool,
}

#[derive(Default)]
struct Totals {
    runs: usize,
    failed: usize,
    moves: usize,
    refusals: usize,
    kills: usize,
    resumed: usize,
}

pub fn run(options: Options) -> Result<()> {
    let Options { rack, selection, cache, moved, killed, checkpoint_every, scale, time_limit, keep } =
        options;
    let defaults = super::Options::augment_args(clap::Command::new("")).try_get_matches_from([""])?;
    let (defaults, time_limit) = (super::Options::from_arg_matches(&defaults)?, Some(time_limit));
    let options = super::Options { rack, selection, scale, keep, time_limit, no_warming: true, ..defaults };
    let (warm, seed, mut totals) = (RefCell::default(), rand::random::<u32>().into(), Totals::default());
    for name in options.selection.jobs() {
        let (conditions, temporary) =
            (options.conditions(Group::of(name), &warm)?, TempDir::with_prefix("sk-bench-data-")?);
        let job = Job::prepare(name, seed, options.keep.as_deref().unwrap_or(temporary.path()), &conditions)?;
        println!("{name}: seed {}, {:.1} s natively", job.native.seed, job.native.time.seconds);
        let trial = Trial::new(job, cache, conditions)?;
        (0..moved).try_for_each(|_| trial.keep_moving(&mut totals))?;
        if killed > 0 {
            trial.keep_killing(
                killed,
                &format!("--requeue --checkpoint-every {checkpoint_every}"),
                &mut totals,
            )?;
        }
    }
    let Totals { runs, failed, moves, refusals, kills, resumed } = totals;
    println!("\n{moves} moves were made and {refusals} refused; {resumed} of {kills} killed jobs resumed");
    ensure!(failed == 0, "{failed} of {runs} runs failed");
    Ok(())
}

impl<'a> Trial<'a> {
    fn new(job: Job, cache_percent: u64, conditions: Conditions<'a>) -> Result<Self> {
        let (reservation, cpus) = ((job.native.peak_bytes * 3 / 2).next_multiple_of(GIB), &conditions.cpus);
        let cache = (job.native.peak_bytes * cache_percent / 100).max(LEAST_CACHE_BYTES);
        let shape = format!(
            "--compute 2 --compute-cpus {cpus} --node-cache {reservation} --node-memory {}",
            3 * reservation
        );
        let resources = format!("-c {} --mem {reservation} --cache {cache}", cpus.count());
        Ok(Self { rack: Rack::up(&conditions.options.rack, &shape)?, job, resources, conditions })
    }

    fn keep_moving(&self, totals: &mut Totals) -> Result<()> {
        // Both nodes are on this host, where the original would hold the ports.
        let network = if Group::of(&self.job.name) == Group::Everyday { " --private-network" } else { "" };
        let (mut moves, mut refusals, mut due) = (0, Vec::new(), TIME_BETWEEN_MOVES);
        let outcome = self.run(&format!("--no-requeue{network}"), |id, _, began| {
            if began.elapsed() >= due {
                let moved = self.rack.command(&format!("move {id}")).output()?;
                moves += usize::from(moved.status.success());
                if !moved.status.success() && self.row(id)?.state == "RUNNING" {
                    refusals.push(String::from_utf8_lossy(&moved.stderr).trim().to_owned());
                }
                due = began.elapsed() + TIME_BETWEEN_MOVES;
            }
            Ok(())
        })?;
        (totals.moves, totals.refusals) = (totals.moves + moves, totals.refusals + refusals.len());
        totals.count(&outcome, &format!("moved {moves} times, refused {} times", refusals.len()));
        BTreeSet::from_iter(refusals).iter().for_each(|refusal| println!("    {refusal}"));
        Ok(())
    }

    /// A first run shows how long the job takes. Each kill comes at a random moment of that time.
    fn keep_killing(&self, kills: usize, options: &str, totals: &mut Totals) -> Result<()> {
        let undisturbed = self.run(options, |_, _, _| Ok(()))?;
        totals.count(&undisturbed, "with checkpoints");
        let (mut length, wanted) = (undisturbed.took, totals.kills + kills);
        while totals.kills < wanted && undisturbed.verdict == Verdict::Right {
            let (moment, mut victim, mut told) = (length.mul_f64(rand::random()), None, BTreeSet::new());
            let outcome = self.run(options, |id, row, began| {
                told.extend(row.reason.into_iter().chain(row.began_again));
                if let Some(node) = row.node.filter(|_| victim.is_none() && began.elapsed() >= moment) {
                    told.extend(
                        output_of(&mut self.rack.command(&format!("jobs {id}")))?
                            .lines()
                            .next()
                            .map(String::from),
                    );
                    self.rack.node(&node)?.signal(Signal::KILL)?;
                    victim = Some(node);
                }
                Ok(())
            })?;
            victim.map(|node| output_of(&mut self.rack.command(&format!("start {node}")))).transpose()?;
            if !outcome.was_requeued && outcome.verdict == Verdict::Right {
                totals.count(&outcome, "ended before the kill");
                length = outcome.took;
                continue;
            }
            (totals.kills, totals.resumed) =
                (totals.kills + 1, totals.resumed + usize::from(outcome.has_resumed));
            let sequel = if outcome.has_resumed { "resumed" } else { "began again" };
            totals.count(&outcome, &format!("killed at {:.1} s, {sequel}", moment.as_secs_f64()));
            told.iter().filter(|_| !outcome.has_resumed).for_each(|line| println!("    {line}"));
        }
        Ok(())
    }

    /// Runs the job on a fresh copy of its files. While it is active, `disturb` is given its id, its row and its start.
    fn run(
        &self,
        options: &str,
        mut disturb: impl FnMut(&str, Row, Instant) -> Result<()>,
    ) -> Result<Outcome> {
        let Self { job, rack, resources, conditions } = self;
        rack.upload(&job.folder, &job.name)?;
        let mut submit =
            rack.command(&format!("submit --parsable {resources} {options} -D /rack/{} --", job.name));
        let (id, began) = (output_of(submit.args(COMMAND).env_clear().envs(environment()))?, Instant::now());
        let (id, folder) = (id.trim(), rack.files().join(&job.name));
        let (exit, row) = loop {
            sleep(LOOK_INTERVAL);
            let row = self.row(id)?;
            match &*row.state {
                "COMPLETED" => break (Verdict::Right, row),
                _ if began.elapsed() > conditions.time_limit => {
                    output_of(&mut rack.command(&format!("cancel {id}")))?;
                    break (Verdict::TimedOut, row);
                }
                "RUNNING" => disturb(id, row, began)?,
                "PENDING" | "COMPLETING" => {}
                _ => {
                    let told = ["jobs", "logs"]
                        .map(|it| output_of(&mut rack.command(&format!("{it} {id}"))).unwrap_or_default());
                    break (Verdict::Failed(told.concat()), row);
                }
            }
        };
        let outcome = Outcome {
            took: began.elapsed(),
            verdict: job.judge(exit, &folder),
            was_requeued: row.attempt > 0,
            has_resumed: row.resumed,
        };
        if outcome.verdict != Verdict::Right {
            rack.print_logs();
        }
        // A job removes files much faster than this machine's mount does.
        output_of(&mut rack.command(&format!("run -D / -- rm -r /rack/{}", job.name)))?;
        Ok(outcome)
    }

    fn row(&self, id: &str) -> Result<Row> {
        self.rack.json::<Vec<Row>>(&format!("jobs {id}"))?.pop().context("the job is not listed")
    }
}

impl Totals {
    fn count(&mut self, outcome: &Outcome, what: &str) {
        self.runs += 1;
        self.failed += usize::from(outcome.verdict != Verdict::Right);
        println!("  {what}: {:.1} s, {}", outcome.took.as_secs_f64(), outcome.verdict);
    }
}
