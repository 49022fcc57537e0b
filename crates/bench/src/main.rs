//! Benchmarks and long checks. Each is a subcommand with a module of its own, and checks every answer.

mod cpus;
mod rack;
mod spawn;
mod stats;

use clap::Parser;

#[derive(Parser)]
#[command(name = "sk-bench", about = "Measures splitkernel on a rack that it starts on this host")]
enum Benchmark {
    /// What a short process (fork, exec, exit) costs inside a job, against plain Linux
    Spawn(spawn::Options),
}

fn main() -> anyhow::Result<()> {
    match Benchmark::parse() {
        Benchmark::Spawn(options) => spawn::run(options),
    }
}
