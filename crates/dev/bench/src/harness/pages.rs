//! Drives `workloads/pages`, a large process that checks every page that it reads.

use std::fmt;
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdin, ChildStdout, Stdio};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use sk_protocol::size::{ByteSize, MIB};

use crate::harness::rack::Rack;

/// The program's answer to one command. Latencies are of misses, as its own threads timed them.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Answer {
    pub seconds: f64,
    pub touches: u64,
    /// Of the thread that got the least done.
    pub fewest_touches: u64,
    pub misses: u64,
    pub p50_us: f64,
    pub p99_us: f64,
    pub max_us: f64,
}

impl Answer {
    pub fn miss_rate(&self) -> f64 {
        self.misses as f64 / self.seconds
    }

    /// For a `fill` or a `check`.
    pub fn throughput(&self) -> String {
        let bytes = self.touches * 4096;
        format!(
            "{} in {:.1} s, {}/s",
            ByteSize(bytes),
            self.seconds,
            ByteSize((bytes as f64 / self.seconds) as u64)
        )
    }
}

impl fmt::Display for Answer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50_us, p99_us, max_us, .. } = self;
        write!(f, "{:.0} misses/s, p50 {p50_us} µs, p99 {p99_us} µs, max {max_us} µs", self.miss_rate())
    }
}

pub struct Shape {
    pub size: ByteSize,
    pub cache: ByteSize,
    pub threads: usize,
    pub cpus: usize,
    pub compute_node: usize,
}

/// The reservation that a process of this size needs.
pub fn reservation(size: ByteSize) -> u64 {
    size.0 + size.0 / 100 + 64 * MIB
}

pub struct Pages {
    run: Child,
    commands: ChildStdin,
    answers: BufReader<ChildStdout>,
}

impl Pages {
    /// `program` is where the rack's jobs find it.
    pub fn start(rack: &Rack, program: &str, shape: &Shape) -> Result<Self> {
        let Shape { size, cache, threads, cpus, compute_node } = shape;
        let (memory, size, cache) = (reservation(*size), size.0, cache.0);
        let arguments = format!(
            "-c {cpus} --mem {memory} --cache {cache} -w compute-{compute_node} -- {program} {size} {threads}"
        );
        let mut command = rack.command("run");
        let mut run =
            command.args(arguments.split(' ')).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let (commands, answers) = run.stdin.take().zip(run.stdout.take()).expect("both are piped");
        Ok(Self { run, commands, answers: BufReader::new(answers) })
    }

    pub fn send(&mut self, command: &str) -> Result<()> {
        writeln!(self.commands, "{command}").context("the job has died")
    }

    pub fn answer(&mut self) -> Result<Answer> {
        let mut line = String::new();
        ensure!(self.answers.read_line(&mut line)? > 0, "the job died: {}", self.run.wait()?);
        Ok(serde_json::from_str(&line)?)
    }

    pub fn ask(&mut self, command: &str) -> Result<Answer> {
        self.send(command)?;
        self.answer()
    }

    /// Reads every page back, and ends the job.
    pub fn finish(mut self) -> Result<Answer> {
        let checked = self.ask("check 0 100")?;
        drop(self.commands);
        let status = self.run.wait()?;
        ensure!(status.success(), "the job failed: {status}");
        Ok(checked)
    }
}
