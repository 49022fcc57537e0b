//! Moves, saves or suspends a job that keeps rewriting all its memory, and reports the pauses that the job itself sees.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use serde_json::Value;
use sk_protocol::size::{ByteSize, MIB};

use crate::harness::rack::{Rack, RackOptions, output_of};

/// It counts in every page. At each `SIGUSR1` it prints the longest that it has stood still since the last, by the wall
/// clock. At the end it checks its memory, and times writing up to 1 GiB of that to a file and reading it back.
const JOB: &str = r#"
import os, random, signal, sys, time
size, noise = int(sys.argv[1]), random.randbytes(2 << 20)
block = lambda at: noise[at >> 20:][:1 << 20]
data = bytearray(size)
for at in range(0, size, 1 << 20): data[at:at + (1 << 20)] = block(at)
longest, last, passes = 0, time.time(), 0
def report(*_):
    global longest
    print(f"{longest:.3f}", flush=True); longest = 0
signal.signal(signal.SIGUSR1, report)
report()
while not os.path.exists("/rack/done"):
    for at in range(0, size, 4096):
        data[at] = (data[at] + 1) % 256
        now = time.time(); longest, last = max(longest, now - last), now
    passes += 1
for at in range(0, size, 4096): data[at] = (data[at] - passes) % 256
assert all(data[at:at + (1 << 20)] == block(at) for at in range(0, size, 1 << 20))
del data[1 << 30:]
began = time.time()
with open("/rack/dump", "wb") as file: file.write(data); os.fsync(file.fileno())
with open("/rack/dump", "rb") as file: file.readinto(data)
print(f"{time.time() - began:.3f}")
"#;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Cause {
    Move,
    /// At the end, the job's node is killed
    Checkpoint,
    /// With a resume straight afterwards
    Suspension,
}

/// Times how long a move or a checkpoint pauses a job, beside writing and reading its memory
#[derive(clap::Args)]
pub struct Options {
    /// The job's memory
    #[arg(long, default_value = "1G")]
    memory: ByteSize,
    /// Its cache, in percent of that
    #[arg(long, default_value_t = 25)]
    cache: u64,
    /// It uses one, and the others help to save it
    #[arg(long, default_value_t = 1)]
    cpus: usize,
    #[arg(long, default_value_t = 5)]
    times: usize,
    #[arg(long, default_value = "move")]
    by: Cause,
    #[command(flatten)]
    rack: RackOptions,
}

pub fn run(options: Options) -> Result<()> {
    let (mib, cpus) = (options.memory.0.div_ceil(MIB), options.rack.compute_cpus(options.cpus.max(2))?);
    let (reserved, cache) = (mib + 256, mib * options.cache / 100);
    // A checkpoint doubles the memory of this job.
    let copies = if options.by == Cause::Checkpoint { 3 } else { 2 };
    let shape = format!(
        "--compute 2 --compute-cpus {cpus} --node-cache {cache}M --node-memory {}M",
        copies * reserved
    );
    let rack = Rack::up(&options.rack, &shape)?;
    let ask = |command: &str| output_of(&mut rack.command(command));
    let job_cpus = options.cpus;
    let requeue = if options.by == Cause::Checkpoint { "--requeue" } else { "--no-requeue" };
    let submit = format!(
        "submit --parsable -c {job_cpus} {requeue} -D /rack --mem {reserved}M --cache {cache}M -- /usr/bin/python3 -c"
    );
    let id = output_of(rack.command(&submit).args([JOB, &(mib * MIB).to_string()]))?;
    let id = id.trim();
    let line = |number: usize| loop {
        let job = listing(&rack, id)?;
        if let Some(line) =
            ask(&format!("logs --attempt {} {id}", job["attempt"])).unwrap_or_default().lines().nth(number)
        {
            return line.parse::<f64>().with_context(|| format!("the job said: {line}"));
        }
        ensure!(job["ended"].is_null(), "the job has ended early");
        sleep(Duration::from_millis(100));
    };
    line(0)?;
    for number in 1..=options.times {
        let began = Instant::now();
        let commands: &[&str] = match options.by {
            Cause::Move => &["move"],
            Cause::Checkpoint => &["checkpoint"],
            Cause::Suspension => &["suspend", "resume"],
        };
        commands.iter().try_for_each(|command| ask(&format!("{command} {id}")).map(drop))?;
        let command_seconds = began.elapsed().as_secs_f64();
        // Long enough for it to change its whole cache again.
        sleep(Duration::from_secs(2 + cache / 256));
        ask(&format!("scancel -b -s USR1 {id}"))?;
        println!(
            "{:?} {number}: paused for {:.3} s; the command took {command_seconds:.3} s",
            options.by,
            line(number)?
        );
    }
    if options.by == Cause::Checkpoint {
        time_recovery(&rack, id)?;
    }
    fs::write(rack.files().join("done"), "")?;
    println!("writing and reading its memory, or the first GiB of that: {:.3} s", line(options.times + 1)?);
    ask(&format!("wait {id}")).map(drop)
}

fn listing(rack: &Rack, id: &str) -> Result<Value> {
    Ok(rack.json::<Value>(&format!("jobs {id}"))?[0].take())
}

fn time_recovery(rack: &Rack, id: &str) -> Result<()> {
    output_of(&mut rack.command(&format!("checkpoint {id}")))?;
    rack.node(listing(rack, id)?["node"].as_str().context("the job has no node")?)?.signal(Signal::KILL)?;
    let killed = Instant::now();
    let seconds_until = |is_reached: fn(&Value) -> bool| loop {
        let job = listing(rack, id)?;
        if is_reached(&job) {
            return Ok(killed.elapsed().as_secs_f64());
        }
        ensure!(killed.elapsed() < Duration::from_secs(120), "the job has not resumed: {job}");
        sleep(Duration::from_millis(20));
    };
    println!(
        "after its node was killed: reported in {:.2} s, given a node in {:.2} s, running in {:.2} s",
        seconds_until(|job| job["attempt"] == 1)?,
        seconds_until(|job| job["state"] == "RUNNING")?,
        seconds_until(|job| job["resumed"] == true)?,
    );
    Ok(())
}
