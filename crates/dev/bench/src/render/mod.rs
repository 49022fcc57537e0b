//! Puts measured results into the performance document, between two markers, and draws their plot.

mod plot;

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};

use self::plot::{Line, Point};
use crate::harness::stats::median;
use crate::slowdown::results::{Cache, Floor, Results, Run, System, Verdict};
use crate::slowdown::{MIX, table};

const BEGIN: &str = "<!-- sk-bench render: begin -->";
const END: &str = "<!-- sk-bench render: end -->";
const PERCENTAGES: [u64; 5] = [10, 25, 50, 75, 125];

#[derive(clap::Args)]
pub struct Options {
    /// Files that `slowdown --json` wrote
    #[arg(required = true)]
    results: Vec<PathBuf>,
    /// The same, for the `baseline` commit
    #[arg(long, value_name = "FILE")]
    baseline: Vec<PathBuf>,
    /// The same, from another machine on which swap was measured. Its rack runs get a table of their own
    #[arg(long, value_name = "FILE", num_args = 1..)]
    swap: Vec<PathBuf>,
    /// The plot goes beside it, as slowdown.svg
    #[arg(long, default_value = "docs/performance.md")]
    document: PathBuf,
}

pub fn run(options: Options) -> Result<()> {
    let [results, baseline, swap] =
        [&options.results, &options.baseline, &options.swap].map(|paths| Results::load(paths));
    let (results, baseline, swap) = (results?, baseline?, swap?);

    let swapping = if swap.runs.is_empty() { &results } else { &swap };
    let lines = [
        measured("splitkernel", "#0b57d0", &results, System::Rack),
        measured("baseline", "#8ab4f8", &baseline, System::Rack),
        measured("swap to zram", "#e37400", swapping, System::Zram),
        measured("swap to disk", "#b3261e", swapping, System::Disk),
        floor("floor, on demand", "#188038", [&results, &swap], |floor| floor.slowdown),
        floor("floor, prefetching", "#81c995", [&results, &swap], Floor::slowdown_without_misses),
    ];
    fs::write(options.document.with_file_name("slowdown.svg"), plot::draw(&MIX, &lines))?;

    let mut text =
        format!("![Slowdown against cache size, for each job](slowdown.svg)\n\n{}", table::summary(&results));
    if results.caches(System::Rack).contains(&Cache::Percent(25)) {
        text += &format!("\n{}", table::costs(&results, Cache::Percent(25)));
    }
    if !baseline.runs.is_empty() {
        text += &format!("\nThe `baseline` commit:\n\n{}", table::slowdowns(&baseline, System::Rack));
    }
    if !swap.runs.is_empty() {
        text += &format!(
            "\nOn other hosts, one for each case, against their own native runs:\n{}",
            table::all(&swap)
        );
    }
    let document = fs::read_to_string(&options.document)?;
    let (before, rest) = document.split_once(BEGIN).with_context(|| format!("the document lacks {BEGIN}"))?;
    let (_, after) = rest.split_once(END).with_context(|| format!("the document lacks {END}"))?;
    Ok(fs::write(&options.document, format!("{before}{BEGIN}\n\n{text}\n{END}{after}"))?)
}

fn measured(name: &'static str, colour: &'static str, results: &Results, system: System) -> Line {
    let points = points(|job, cache| {
        let runs: Vec<&Run> = results.select(system, cache, job).collect();
        let slowdowns: Vec<f64> = runs.iter().map(|run| run.slowdown()).collect();
        let unfinished =
            runs.iter().filter(|run| matches!(run.measured.verdict, Verdict::TimedOut | Verdict::Failed(_)));
        (!runs.is_empty()).then(|| (median(&slowdowns), unfinished.count() * 2 < runs.len()))
    });
    Line { name, colour, dashed: false, points }
}

fn floor(
    name: &'static str,
    colour: &'static str,
    sources: [&Results; 2],
    slowdown: fn(&Floor) -> f64,
) -> Line {
    let find = |job: &str, cache| sources.iter().find_map(|results| results.floor(cache, job));
    Line {
        name,
        colour,
        dashed: true,
        points: points(|job, cache| Some((slowdown(find(job, cache)?), true))),
    }
}

/// `figure` gives a slowdown, and whether the job finished.
fn points(figure: impl Fn(&str, Cache) -> Option<(f64, bool)>) -> Vec<Point> {
    let places = MIX.into_iter().flat_map(|job| PERCENTAGES.map(|percent| (job, percent)));
    let point = |(job, percent)| {
        let (slowdown, finished) = figure(job, Cache::Percent(percent))?;
        Some(Point { job, percent, slowdown, finished })
    };
    places.filter_map(point).collect()
}
