//! Batch jobs that are moved, suspended and checkpointed all the time, while others read their files.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{scope, sleep};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::ValueEnum;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use sk_testkit::TIMEOUT;

use super::{MOVABLE_JOB, Shared, poll};
use crate::command::output_of;
use crate::record::movable::{Attempt, MovableJob, Order, Reading, Verb};
use crate::record::{Event, Listing, now};
use crate::worker::movable::{CACHE, HURRY, Line, Program, read_runs};

const CHECKPOINT_INTERVAL: &str = "0:03";
const POLL_PAUSE: Duration = Duration::from_millis(300);

/// When a job's files are read by others. Reading can void a checkpoint, so some jobs are left alone.
#[derive(Clone, Copy, PartialEq)]
enum Watch {
    Never,
    NowAndThen,
    /// As soon as its node's failure is reported, which races with the resume.
    AfterFailures,
}

/// Keeps `count` jobs running. Gives the number of their logs. `folder` is the load's, on a mount.
pub fn run_until_stopped(shared: &Shared, folder: &Path, count: usize, seed: u64) -> u64 {
    let (next, accepted) = (AtomicUsize::new(0), AtomicUsize::new(0));
    scope(|scope| {
        for _ in 0..count {
            scope.spawn(|| {
                while shared.goes_on() {
                    let number = next.fetch_add(1, Ordering::Relaxed);
                    let random = SmallRng::seed_from_u64(seed ^ number as u64);
                    match Tended::submit(shared, folder, number) {
                        Some(job) => {
                            accepted.fetch_add(1, Ordering::Relaxed);
                            shared.events.note(&Event::MovableJob(job.follow(random)));
                        }
                        None => sleep(POLL_PAUSE),
                    }
                }
            });
        }
        while count > 0 && shared.goes_on() {
            sleep(POLL_PAUSE);
        }
        _ = std::fs::write(folder.join(HURRY), []);
    });
    accepted.into_inner() as u64
}

struct Tended<'a> {
    shared: &'a Shared,
    id: u64,
    program: Program,
    submitted: f64,
    /// The worker's command line, in a job.
    worker: String,
    /// The job's folder, on a mount.
    folder: PathBuf,
}

impl<'a> Tended<'a> {
    /// Refusals are left to the stream of short batch jobs, which checks them.
    fn submit(shared: &'a Shared, folder: &Path, number: usize) -> Option<Self> {
        let program = *Program::value_variants().iter().cycle().nth(number)?;
        let (name, root) = (format!("{MOVABLE_JOB}-{number}"), shared.folder_in_jobs());
        let worker = format!(
            "{root}/sk-audit movable-worker {} {root}/{name}",
            program.to_possible_value()?.get_name()
        );
        let every = if shared.options.checkpoints {
            &format!("--checkpoint-every {CHECKPOINT_INTERVAL}")
        } else {
            ""
        };
        let submit =
            format!("submit --parsable --requeue --mem 128M --cache {CACHE} {every} -J {name} -- {worker}");
        let submitted = now();
        let id = output_of(&mut shared.rack.command_with_timeout(&submit)).ok()?.trim().parse().ok()?;
        Some(Self { shared, id, program, submitted, worker, folder: folder.join(name) })
    }

    fn follow(&self, mut random: SmallRng) -> MovableJob {
        let watch = [Watch::Never, Watch::Never, Watch::NowAndThen, Watch::AfterFailures].choose(&mut random);
        let (has_ended, readers_random) = (AtomicBool::new(false), SmallRng::from_rng(&mut random));
        let mut job = MovableJob::new(self.id, self.program, self.submitted);
        job.readings = scope(|scope| {
            let reader =
                scope.spawn(|| self.watch(*watch.expect("there are some"), &has_ended, readers_random));
            self.give_orders(&mut job, &mut random);
            has_ended.store(true, Ordering::Relaxed);
            reader.join().expect("it does not panic")
        });
        if job.outcome.is_none() {
            _ = self.run(&format!("cancel {}", self.id));
        }
        let count = job.outcome.as_ref().map_or(1, |listing| listing.attempt as usize + 1);
        let attempts = poll(|| self.attempts(count).ok()).map_or_else(|| self.attempts(count), Ok);
        job.attempts = attempts.map_err(|error| format!("{error:#}"));
        job.contents = self.read(None).contents;
        job
    }

    /// Returns when the job has ended, or has been silent for so long that we give up.
    fn give_orders(&self, job: &mut MovableJob, random: &mut SmallRng) {
        let mut printed = None;
        while now() < job.signs_of_life.last().unwrap_or(&job.submitted) + TIMEOUT.as_secs_f64() {
            sleep(POLL_PAUSE * if self.shared.goes_on() { random.random_range(1..8) } else { 1 });
            let Some(listing) = self.listing() else { continue };
            if !["PENDING", "RUNNING", "SUSPENDED", "COMPLETING"].contains(&&*listing.state) {
                job.outcome = Some(listing);
                break;
            }
            let lines = self.output(listing.attempt as usize).unwrap_or_default().len();
            if lines > 0 && printed.replace((listing.attempt, lines)) != printed {
                job.signs_of_life.push(now());
            }
            let verbs: &[_] = match &*listing.state {
                "SUSPENDED" => &[Verb::Resume],
                _ if listing.state != "RUNNING" || !self.shared.goes_on() => &[],
                _ if self.shared.options.checkpoints => {
                    &[Verb::Move, Verb::Suspend, Verb::Checkpoint, Verb::Checkpoint]
                }
                _ => &[Verb::Move, Verb::Move, Verb::Suspend],
            };
            if let Some(&verb) = verbs.choose(random) {
                let began = now();
                let refusal = self.run(&format!("{} {}", format!("{verb:?}").to_lowercase(), self.id)).err();
                let ended = now();
                let is_same = self.listing().is_some_and(|after| after.attempt == listing.attempt);
                let (attempt, is_within_run) = (listing.attempt as usize, lines > 0 && is_same);
                job.orders.push(Order { verb, began, ended, attempt, is_within_run, refusal });
            }
        }
        job.ended = now();
    }

    fn watch(&self, watch: Watch, has_ended: &AtomicBool, mut random: SmallRng) -> Vec<Reading> {
        let (mut readings, mut attempt) = (Vec::new(), 0);
        while watch != Watch::Never && self.program != Program::Scratch && !has_ended.load(Ordering::Relaxed)
        {
            sleep(POLL_PAUSE);
            let Some(listing) = self.listing() else { continue };
            if std::mem::replace(&mut attempt, listing.attempt) != attempt {
                readings.push(self.read(None));
            } else if watch == Watch::NowAndThen && random.random_ratio(1, 6) {
                // A job on the writer's own node shares its page cache.
                let places = [None, listing.node, self.shared.compute_nodes.choose(&mut random).cloned()];
                readings.push(self.read(places.choose(&mut random).cloned().flatten()));
            }
        }
        readings
    }

    fn read(&self, node: Option<String>) -> Reading {
        let began = now();
        let contents = match &node {
            None => read_runs(self.program, &self.folder).map_err(|error| error.to_string()),
            Some(node) => (self.run(&format!("run -J reader --mem 64M -w {node} -- {} --read", self.worker)))
                .and_then(|line| serde_json::from_str(&line).map_err(|_| line)),
        };
        Reading { node, began, ended: now(), contents }
    }

    fn attempts(&self, count: usize) -> Result<Vec<Attempt>> {
        let nodes =
            self.run(&format!("sacct -X -D -n -P -o NodeList -j {}", self.id)).map_err(anyhow::Error::msg)?;
        let attempt = |number| {
            let node =
                nodes.lines().nth(number).with_context(|| format!("`sacct` lacks attempt {number}"))?;
            Ok(Attempt { node: node.into(), lines: self.output(number).map_err(anyhow::Error::msg)? })
        };
        (0..count).map(attempt).collect()
    }

    /// Death may cut the last line short, and the rack may add a line of its own.
    fn output(&self, attempt: usize) -> Result<Vec<Line>, String> {
        let log = self.run(&format!("logs {} --attempt {attempt}", self.id))?;
        let lines =
            log.split_inclusive('\n').filter(|line| line.ends_with('\n') && !line.contains("splitkernel: "));
        Ok(lines.map(|line| serde_json::from_str(line).unwrap_or(Line::Complaint(line.into()))).collect())
    }

    fn listing(&self) -> Option<Listing> {
        self.shared.rack.json::<[Listing; 1]>(&format!("jobs {}", self.id)).ok().map(|[listing]| listing)
    }

    /// Gives a command's output, or what it said when it failed.
    fn run(&self, arguments: &str) -> Result<String, String> {
        let output =
            self.shared.rack.command_with_timeout(arguments).output().expect("the command line can be run");
        let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
        if output.status.success() { Ok(text(&output.stdout)) } else { Err(text(&output.stderr)) }
    }
}
