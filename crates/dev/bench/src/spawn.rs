//! What a short process costs inside a job, against plain Linux.

use std::process::Command;

use anyhow::Result;

use crate::harness::rack::{Rack, RackOptions, output_of};
use crate::harness::stats::median;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    /// Processes in each run
    #[arg(long, default_value_t = 2000)]
    processes: u32,
    /// Interleaved pairs of runs
    #[arg(long, default_value_t = 5)]
    pairs: usize,
}

/// Prints how many microseconds `$1` rounds of fork, exec, exit and wait took.
const LOOP: &str = r#"start=${EPOCHREALTIME/[.,]}
for ((i = 0; i < $1; i++)); do /bin/true || exit; done
echo $((${EPOCHREALTIME/[.,]} - start))"#;

pub fn run(options: Options) -> Result<()> {
    let cpus = options.rack.compute_cpus(4)?;
    let rack = Rack::up(&options.rack, &format!("--compute 1 --compute-cpus {cpus}"))?;
    let microseconds_each = |bash: &mut Command| -> Result<f64> {
        let total = output_of(bash.args(["-c", LOOP, "spawn", &options.processes.to_string()]))?;
        Ok(total.trim().parse::<f64>()? / f64::from(options.processes))
    };
    let (mut native, mut on_rack) = (Vec::new(), Vec::new());
    for _ in 0..options.pairs {
        native.push(microseconds_each(&mut cpus.command("bash"))?);
        let cores = cpus.count().to_string();
        on_rack.push(microseconds_each(rack.command("run").args(["-c", &cores, "--", "bash"]))?);
    }
    let (native, on_rack) = (median(&native), median(&on_rack));
    println!("a process: {native:.0} µs natively, {on_rack:.0} µs in a job, {:.0} µs more", on_rack - native);
    Ok(())
}
