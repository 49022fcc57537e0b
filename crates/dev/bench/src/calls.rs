//! What each supervised operation costs inside a job, against plain Linux.

use std::process::Command;

use anyhow::{Context, Result};

use crate::harness::rack::{Rack, RackOptions, output_of};
use crate::harness::stats::{median, percentile};
use crate::harness::workloads;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    /// Interleaved pairs of runs
    #[arg(long, default_value_t = 5)]
    pairs: usize,
}

/// Each operation's name and microseconds.
fn times(command: &mut Command) -> Result<Vec<(String, f64)>> {
    let parse =
        |line: &str| line.split_once(' ').and_then(|(time, name)| Some((name.into(), time.parse().ok()?)));
    output_of(command)?.lines().map(|line| parse(line).context("workloads/calls printed nonsense")).collect()
}

pub fn run(options: Options) -> Result<()> {
    let cpus = options.rack.compute_cpus(4)?;
    let rack = Rack::up(&options.rack, &format!("--compute 1 --compute-cpus {cpus}"))?;
    let program = workloads::install(&rack, "calls")?;
    let local = rack.folder().join("calls");
    std::fs::copy(rack.files().join("bin/calls"), &local)?;
    let (mut native, mut on_rack) = (Vec::new(), Vec::new());
    for _ in 0..options.pairs {
        native.push(times(&mut cpus.command(&local))?);
        on_rack.push(times(rack.command("run").args(["-c", &cpus.count().to_string(), "--", &program]))?);
    }
    println!("{:>15} {:>15}   µs: median (best)", "native", "in a job");
    for (index, (name, _)) in native[0].iter().enumerate() {
        let [native, on_rack] = [&native, &on_rack].map(|runs| {
            let samples: Vec<_> = runs.iter().map(|run| run[index].1).collect();
            format!("{:.0} ({:.0})", median(&samples), percentile(&samples, 0.0))
        });
        println!("{native:>15} {on_rack:>15}   {name}");
    }
    Ok(())
}
