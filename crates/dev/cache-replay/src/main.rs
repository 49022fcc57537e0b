//! Replays recorded jobs through the shipped page cache, and prices the runs. `sk-bench slowdown --record` records them.

mod ideal;
mod kernel;
mod network;
mod price;
mod recording;
mod replay;

use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;
use sk_cache::policy::Heuristic;
use sk_cache::table::PAGE;
use strum::IntoEnumIterator;

use self::price::Machine;
use self::recording::Recording;

#[derive(Parser)]
#[command(about = "Replays recorded jobs through the shipped page cache, and prices the runs")]
struct Options {
    #[arg(required = true)]
    recordings: Vec<PathBuf>,
    /// Percentages of each job's native peak. They should be well above the recording's own
    #[arg(long, value_delimiter = ',', default_value = "50,25")]
    caches: Vec<u64>,
    /// Heuristics to switch off
    #[arg(long, value_delimiter = ',')]
    without: Vec<Heuristic>,
    // Gains a table of what each heuristic is worth. Off because each takes another replay, of up to 25 s. Turn it on
    // before keeping or deleting one. See journal/replaying-jobs.md.
    /// Also switch each other heuristic off in turn
    #[arg(long)]
    each: bool,
    /// Microseconds from a request leaving the compute node to its answer arriving
    #[arg(long, default_value_t = 10.0)]
    round_trip: f64,
    /// Gbit/s, for both directions together
    #[arg(long, default_value_t = 50.0)]
    bandwidth: f64,
    #[arg(long, default_value_t = 4)]
    cpus: usize,
}

/// They change the order of a job's uses, or need its memory.
const NOT_REPLAYED: [Heuristic; 4] = [
    Heuristic::EarlyRequests,
    Heuristic::MeteredCopies,
    Heuristic::ContinuousRunahead,
    Heuristic::LoadControl,
];

fn main() -> Result<()> {
    let Options { recordings, caches, without, each, round_trip, bandwidth, cpus } = Options::parse();
    let machine = Machine { cpus, round_trip_us: round_trip, bytes_per_us: bandwidth * 1000.0 / 8.0 };
    let others = Heuristic::iter().filter(|it| each && !without.contains(it) && !NOT_REPLAYED.contains(it));
    let variants: Vec<_> = [None].into_iter().chain(others.map(Some)).collect();
    println!("job        cache without            slowdown    faults    misses fetched MiB written MiB");
    for path in recordings {
        let (recording, job) = (&Recording::load(&path)?, path.file_stem().unwrap_or_default().display());
        let cases =
            caches.iter().flat_map(|&percent| variants.iter().map(move |&variant| (percent, variant)));
        std::thread::scope(|scope| {
            let start = |(percent, variant): (u64, Option<Heuristic>)| {
                let without: Vec<_> = without.iter().copied().chain(variant).collect();
                let run =
                    move || replay::run(recording, recording.peak_bytes * percent / 100, &without, machine);
                (percent, variant.map_or("-".into(), |it| it.to_string()), scope.spawn(run))
            };
            for (percent, variant, thread) in cases.map(start).collect::<Vec<_>>() {
                let replay::Outcome { traffic, seconds } = thread.join().expect("a panic aborts");
                let [fetched, written] =
                    [traffic.fetched_pages, traffic.written_pages].map(|it| (it * PAGE) >> 20);
                let (slowdown, faults, misses) =
                    (seconds / recording.native_seconds, traffic.faults, traffic.misses);
                println!(
                    "{job:10} {percent:4}% {variant:18} {slowdown:8.2} {faults:9} {misses:9} {fetched:11} {written:11}"
                );
            }
        });
        for percent in &caches {
            let fetched =
                (ideal::fetched_pages(recording, recording.peak_bytes * percent / 100 / PAGE) * PAGE) >> 20;
            println!("{job:10} {percent:4}% (the ideal policy) {fetched:40}");
        }
    }
    Ok(())
}
