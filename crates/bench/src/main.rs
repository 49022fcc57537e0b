//! Benchmarks and long checks. Each is a subcommand with a module of its own, and checks every answer.

mod cleanup;
mod cpus;
mod procfs;
mod rack;
mod slowdown;
mod spawn;
mod stats;
mod warm;
mod workloads;

use clap::Parser;

#[derive(Parser)]
#[command(name = "sk-bench", about = "Measures splitkernel on a rack that it starts on this host")]
enum Benchmark {
    /// The mix of real programs with a small cache, against plain Linux
    Slowdown(slowdown::Options),
    /// What a short process (fork, exec, exit) costs inside a job, against plain Linux
    Spawn(spawn::Options),
}

fn main() -> anyhow::Result<()> {
    match Benchmark::parse() {
        Benchmark::Slowdown(options) => slowdown::run(options),
        Benchmark::Spawn(options) => spawn::run(options),
    }
}
