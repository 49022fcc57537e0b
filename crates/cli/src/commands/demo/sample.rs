//! The demo's own job: GNU sort on a made-up web log, with a native run to compare with.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::sys::resource::{UsageWho, getrusage};
use rand::Rng;
use sk_protocol::size::{ByteSize, KIB};

pub const LINES: u64 = 3_000_000;
pub const INPUT: &str = "visits.csv";
pub const OUTPUT: &str = "sorted.csv";

/// The same for both runs, limits included.
pub fn program(cpus: usize) -> Vec<String> {
    let line = format!("env LC_ALL=C sort --parallel={cpus} --buffer-size=1G -o {OUTPUT} {INPUT}");
    line.split(' ').map(String::from).collect()
}

pub struct NativeRun {
    pub time: Duration,
    pub peak: ByteSize,
    pub output: Vec<u8>,
}

/// Returns the size of the input.
pub fn generate(dir: &Path) -> Result<ByteSize> {
    let mut log = BufWriter::new(File::create(dir.join(INPUT))?);
    let mut random = rand::rng();
    for _ in 0..LINES {
        // Few visitors make most of the visits.
        let visitor = (random.random::<f64>().powi(3) * LINES as f64) as u32;
        writeln!(log, "{:08x},{}", visitor.wrapping_mul(0x9E37_79B1), random.random_range(200..90_000))?;
    }
    Ok(ByteSize(log.into_inner()?.metadata()?.len()))
}

/// The peak is that of the largest child so far, so this must be the first large one.
pub fn run_natively(dir: &Path, program: &[String]) -> Result<NativeRun> {
    let started = Instant::now();
    let status = Command::new(&program[0]).args(&program[1..]).current_dir(dir).status();
    ensure!(status.context("cannot run sort")?.success(), "sort failed here; install GNU coreutils");
    let time = started.elapsed();
    let peak = ByteSize(getrusage(UsageWho::RUSAGE_CHILDREN)?.max_rss() as u64 * KIB);
    Ok(NativeRun { time, peak, output: fs::read(dir.join(OUTPUT))? })
}
