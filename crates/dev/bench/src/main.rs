//! Benchmarks and long checks. Each is a subcommand with a module of its own, and checks every answer.
//!
//! What they share is in [`harness`].

mod calls;
mod churn;
mod day;
mod differential;
mod distant;
mod exchange;
mod failover;
mod file_work;
mod files;
mod fuzz;
mod grow;
mod harness;
mod large;
mod layouts;
mod ltp;
mod matrix;
mod pause;
mod redundancy;
mod render;
mod scale;
mod shared;
mod slowdown;
mod spawn;
mod storm;
mod suites;
mod transfer;

use std::process::ExitCode;

use clap::Parser;

#[derive(Parser)]
#[command(name = "sk-bench", about = "Measures splitkernel on a rack that it starts on this host")]
enum Benchmark {
    /// Real programs with a small cache, against plain Linux
    Slowdown(slowdown::Options),
    /// All of `slowdown` that docs/performance.md gives, with several racks side by side
    Matrix(matrix::Options),
    /// Puts the results of `slowdown` into docs/performance.md, with a plot
    Render(render::Options),
    /// The same programs while they are moved every second, and while their compute node is killed
    Survival(slowdown::survival::Options),
    /// Plain passes over memory in many layouts, directions and strides
    Layouts(layouts::Options),
    /// What a short process (fork, exec, exit) costs inside a job, against plain Linux
    Spawn(spawn::Options),
    /// Shared memory many times the cache, against plain Linux
    Shared(shared::Options),
    /// What mmap, brk, fork and their kin cost inside a job, against plain Linux
    Calls(calls::Options),
    /// Random mapping, fork, load and store operations against a model, with a tiny cache
    Fuzz(fuzz::Options),
    /// Random memory calls, many of which fail or race, compared with plain Linux
    Differential(differential::Options),
    /// The Linux Test Project's cases about memory, processes, futexes and files
    Ltp(ltp::Options),
    /// stress-ng, memtester and CPython's own tests, with a tiny cache
    Suites(suites::Options),
    /// What moving pages to and from memory nodes costs, with no pager in the way
    Transfer(transfer::Options),
    /// How fast a job exchanges pages: scattered, in runs, dense, and one dependent miss at a time
    Exchange(exchange::Options),
    /// One load of `exchange` on the bare pager alone
    #[command(hide = true)]
    Roofline(exchange::roofline::Setting),
    /// Runs a command, such as another benchmark, with a real network's delay on 127.0.0.1
    Distant(distant::Options),
    /// A job's longest stall when a memory node crashes or goes silent, and the speed of the repair
    Failover(failover::Options),
    /// One compute node missing at random as fast as it can
    Pause(pause::Options),
    Storm(storm::Options),
    /// Many compute nodes missing at once, with a memory node slowed and then killed
    Storms(storm::many::Options),
    /// The same storms on 64 by 48 nodes, in a queueing model
    StormModel(storm::model::Options),
    /// Thousands of new jobs a minute on 128 nodes, through a manager failover
    Churn(churn::Options),
    /// One very large process: writing, forking, losing a memory node and reading back
    Large(large::Options),
    /// Reading, writing, syncing and creating files, against this host's own disk and loopback
    Files(files::Options),
    /// Imports, tar, git, pip, PostgreSQL, mapped files and spilling, against this host's own disk
    FileWork(file_work::Options),
    #[command(hide = true, subcommand)]
    FileLoad(files::Load),
    /// Racks of hundreds of nodes, or millions of files
    #[command(subcommand)]
    Scale(scale::Scale),
    /// Adding memory and storage nodes under load
    Grow(grow::Options),
    /// Thousands of short real jobs while machines fail, against ordinary servers
    Day(day::Options),
    /// A full queue of long jobs, against servers that pack them by request and servers that overcommit
    LongDay(day::long::Options),
    /// How much memory nodes hold in DRAM with compression and with second copies on disk, and at what cost
    Redundancy(redundancy::Options),
    /// A job that keeps missing, on memory nodes that are full of idle pages and on empty ones, in turns
    HotPages(redundancy::hot::Options),
}

fn main() -> ExitCode {
    sk_sys::panics::make_fatal();
    let outcome = match Benchmark::parse() {
        Benchmark::Slowdown(options) => slowdown::run(options),
        Benchmark::Matrix(options) => matrix::run(options),
        Benchmark::Render(options) => render::run(options),
        Benchmark::Survival(options) => slowdown::survival::run(options),
        Benchmark::Layouts(options) => layouts::run(options),
        Benchmark::Calls(options) => calls::run(options),
        Benchmark::Suites(options) => suites::run(options),
        Benchmark::Spawn(options) => spawn::run(options),
        Benchmark::Shared(options) => shared::run(options),
        Benchmark::Fuzz(options) => fuzz::run(options),
        Benchmark::Differential(options) => differential::run(options),
        Benchmark::Ltp(options) => ltp::run(options),
        Benchmark::Transfer(options) => transfer::run(options),
        Benchmark::Exchange(options) => exchange::run(options),
        Benchmark::Roofline(setting) => exchange::roofline::run(setting),
        Benchmark::Distant(options) => distant::run(options),
        Benchmark::Failover(options) => failover::run(options),
        Benchmark::Pause(options) => pause::run(options),
        Benchmark::Storm(options) => storm::run(options),
        Benchmark::Storms(options) => storm::many::run(options),
        Benchmark::StormModel(options) => storm::model::run(options),
        Benchmark::Churn(options) => churn::run(options),
        Benchmark::Large(options) => large::run(options),
        Benchmark::Files(options) => files::run(options),
        Benchmark::FileWork(options) => file_work::run(options),
        Benchmark::FileLoad(load) => load.run(),
        Benchmark::Scale(scale) => scale.run(),
        Benchmark::Grow(options) => grow::run(options),
        Benchmark::Day(options) => day::run(options),
        Benchmark::LongDay(options) => day::long::run(options),
        Benchmark::Redundancy(options) => redundancy::run(options),
        Benchmark::HotPages(options) => redundancy::hot::run(options),
    };
    outcome
        .inspect_err(|error| eprintln!("sk-bench: {error:#}"))
        .map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}
