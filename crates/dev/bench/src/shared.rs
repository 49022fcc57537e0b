//! Shared memory many times the cache, against plain Linux.

use std::process::Command;

use anyhow::Result;

use crate::harness::rack::{Rack, RackOptions, output_of};
use crate::harness::stats::median;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    /// The size of the shared object, in MiB
    #[arg(long, default_value_t = 256)]
    megabytes: u32,
    #[arg(long, default_value = "32M")]
    cache: String,
    /// Interleaved pairs of runs
    #[arg(long, default_value_t = 3)]
    pairs: usize,
}

const PHASES: [&str; 5] =
    ["stores in order, MB/s", "loads in order, MB/s", "a random load, µs", "write, MB/s", "read, MB/s"];

/// Prints a figure for each phase. Its pieces are too small for `malloc` to map them.
const PROGRAM: &str = "import mmap, os, random, sys, time
size, noise = int(sys.argv[1]) << 20, os.urandom(65528)
places, piece = range(0, size, 65536), lambda at: at.to_bytes(8, 'little') + noise
def seconds(step, places):
    start = time.monotonic()
    for at in places: assert step(at)
    return time.monotonic() - start
rate = lambda step: print(size / 1e6 / seconds(step, places))
mapping, file = mmap.mmap(-1, size), os.memfd_create('bench')
rate(lambda at: mapping.write(piece(at)))
rate(lambda at: mapping[at:at + 65536] == piece(at))
print(seconds(lambda at: mapping[at:at + 8] == at.to_bytes(8, 'little'), random.choices(places, k=4000)) * 1e6 / 4000)
mapping.close()
rate(lambda at: os.write(file, piece(at)))
rate(lambda at: os.pread(file, 65536, at) == piece(at))";

pub fn run(options: Options) -> Result<()> {
    let cpus = options.rack.compute_cpus(2)?;
    let rack = Rack::up(&options.rack, &format!("--compute 1 --compute-cpus {cpus}"))?;
    let figures = |python: &mut Command| -> Result<Vec<f64>> {
        let printed = output_of(python.args(["-c", PROGRAM, &options.megabytes.to_string()]))?;
        printed.lines().map(|line| Ok(line.parse()?)).collect()
    };
    let job = format!(
        "-c {} --mem {}M --cache {} /usr/bin/python3",
        cpus.count(),
        2 * options.megabytes + 64,
        options.cache
    );
    let (mut native, mut on_rack) = (Vec::new(), Vec::new());
    for _ in 0..options.pairs {
        native.push(figures(&mut cpus.command("/usr/bin/python3"))?);
        on_rack.push(figures(rack.command("run").args(job.split(' ')))?);
    }
    for (at, phase) in PHASES.iter().enumerate() {
        let [native, on_rack] =
            [&native, &on_rack].map(|runs| median(&runs.iter().map(|run| run[at]).collect::<Vec<_>>()));
        println!("{phase}: {native:.1} natively, {on_rack:.1} in a job");
    }
    Ok(())
}
