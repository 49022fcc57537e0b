//! Jobs that arrive on a fixed schedule, however the rack keeps up.

use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::process::Stdio;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::process::Signal;

use super::progress::with_progress;
use super::{Options, leader, with_cost};
use crate::harness::parallel::try_all;
use crate::harness::rack::{Rack, output_of};
use crate::harness::stats::percentile;

/// Two or three regions, and so about five memory nodes, behind a cache of half their size.
const JOB: [&str; 4] = ["--mem", "32M", "--cache", "2M"];
const JOB_MIB: &str = "4";
const JOBS_IN_FLIGHT_MAX: usize = 2000;
/// Jobs that are due this soon after the leader's death are also reported apart.
const FAILOVER: Duration = Duration::from_secs(3);

pub fn warm_up(rack: &Rack, program: &str, compute_nodes: usize) -> Result<()> {
    with_progress("warming up", compute_nodes, |note_end| {
        try_all(0..compute_nodes, thread::available_parallelism()?.get().div_ceil(2), |node| {
            let mut run = rack.command(&format!("run --mem=256M --cache=8M -wcompute-{node} --"));
            output_of(run.args([program, "128", "1"])).map(|_| note_end())
        })
    })
}

/// Gives the moment at which the program's first line arrived.
fn one_job(rack: &Rack, program: &str) -> Result<Instant> {
    let seed = rand::random::<u64>().to_string();
    let mut run =
        rack.command("run").args(JOB).args(["--", program, JOB_MIB, &seed]).stdout(Stdio::piped()).spawn()?;
    let mut lines = BufReader::new(run.stdout.take().expect("it is piped")).lines();
    let (first, started) = (lines.next().transpose()?, Instant::now());
    let said = [first, lines.next().transpose()?].map(Option::unwrap_or_default);
    let status = run.wait()?;
    ensure!(
        status.success() && said == ["started", "right"],
        "a job ended with {status}, having said {said:?}"
    );
    Ok(started)
}

pub fn run(rack: &Rack, program: &str, options: &Options) -> Result<()> {
    let jobs = options.rate * options.seconds / 60;
    let gap = Duration::from_secs(60) / options.rate;
    let recorded_before = recorded_jobs(rack)?;
    let victim = rack.node(&leader(rack)?)?;
    let begun = Instant::now();
    let killed = begun + gap * jobs / 2;
    let offer = |note_end: &(dyn Fn() + Sync)| {
        thread::scope(|scope| {
            let failover = scope.spawn(|| {
                thread::sleep(killed.saturating_duration_since(Instant::now()));
                victim.signal(Signal::KILL)?;
                thread::sleep(FAILOVER);
                output_of(rack.command("start").arg(victim.name.to_string()))
            });
            let (in_flight, launched) = mpsc::sync_channel(JOBS_IN_FLIGHT_MAX);
            scope.spawn(move || {
                let begun = Instant::now();
                for due in (0..jobs).map(|number| begun + gap * number) {
                    thread::sleep(due.saturating_duration_since(Instant::now()));
                    if in_flight
                        .send((due, scope.spawn(|| one_job(rack, program).inspect(|_| note_end()))))
                        .is_err()
                    {
                        break;
                    }
                }
            });
            let ended =
                launched.into_iter().map(|(due, job)| Ok((due, job.join().expect("jobs do not panic")?)));
            let starts = ended.collect::<Result<Vec<_>>>()?;
            failover.join().expect("it does not panic").map(|_| starts)
        })
    };
    let (starts, cost) = with_cost(rack, jobs as usize, || with_progress("steady", jobs as usize, offer))?;
    // A new leader may skip ids, so the jobs are counted.
    let made = recorded_jobs(rack)? - recorded_before;
    ensure!(made == jobs as usize, "{jobs} submissions made {made} jobs");

    println!("{jobs} jobs at {} a minute, every one right; {cost}", options.rate);
    print_waits(&starts, killed - gap * 4..killed + FAILOVER);
    Ok(())
}

/// `starts` has the moments at which each job was due, and first spoke.
fn print_waits(starts: &[(Instant, Instant)], failover: Range<Instant>) {
    let in_failover = |due: Instant| failover.contains(&due);
    let report = |what: &str, counts: &dyn Fn(Instant) -> bool| {
        let waits = starts.iter().filter(|(due, _)| counts(*due)).map(|(due, started)| *started - *due);
        let ms: Vec<_> = waits.map(|wait| wait.as_secs_f64() * 1e3).collect();
        let [p50, p90, p99, max] = [0.5, 0.9, 0.99, 1.0].map(|fraction| percentile(&ms, fraction));
        println!("  {what}: p50 {p50:.1} ms, p90 {p90:.1} ms, p99 {p99:.1} ms, max {max:.0} ms");
    };
    report("from being due to the first line of output", &|_| true);
    report("in the three seconds after the leader's death", &in_failover);
    report("at other times", &|due| !in_failover(due));
    let tenths = starts.chunks(starts.len().div_ceil(10)).map(|tenth| {
        let ms: Vec<_> = tenth.iter().map(|(due, started)| (*started - *due).as_secs_f64() * 1e3).collect();
        percentile(&ms, 0.99)
    });
    println!("  p99 in each tenth of the run: {:.0?} ms", tenths.collect::<Vec<_>>());
}

fn recorded_jobs(rack: &Rack) -> Result<usize> {
    Ok(output_of(&mut rack.command("sacct -nPX -o JobID -S 2020-01-01"))?.lines().count())
}
