//! Results as Markdown tables.

use std::collections::BTreeSet;
use std::iter::once;

use sk_protocol::job::JobReport;
use sk_protocol::size::{ByteSize, MIB};

use super::footprint::Footprint;
use super::groups::{Group, MIX, STREAMING};
use super::results::{Cache, Results, Run, System, Verdict};
use crate::harness::stats::{geometric_mean, median, percentile};

pub fn summary(results: &Results) -> String {
    let links = if results.encrypted { "encrypted" } else { "authenticated but not encrypted" };
    let mut text = results.setting.clone();
    text += &format!("Median slowdown, and the worst in brackets. Links were {links}.\n");
    text += "`>` marks a run stopped at the time limit, and `!` one that broke the cache's bound.\n";
    if !results.huge_page_setting.is_empty() {
        text += &format!("Transparent huge pages were set to `{}`.\n", results.huge_page_setting);
    }
    if !results.interleaved || results.scale != 1.0 {
        text += "These runs were scaled or not interleaved, so they are for tuning only.\n";
    }
    text + &all(results)
}

/// Every table that there are figures for, each after an empty line.
pub fn all(results: &Results) -> String {
    let tables = results.systems().into_iter().map(|system| format!("\n{}", slowdowns(results, system)));
    tables.chain([kept_off(results), floors(results)]).collect()
}

/// A table for each group that was run.
pub fn slowdowns(results: &Results, system: System) -> String {
    let table = |group: Group| {
        let mut caches = results.caches(system);
        caches.retain(|&cache| {
            group.jobs().iter().any(|job| results.select(system, cache, job).next().is_some())
        });
        let title = if group == Group::Mix { system.to_string() } else { format!("{group}: {system}") };
        let mut rows = vec![once(title).chain(caches.iter().map(Cache::to_string)).collect()];
        for Row { label, jobs, is_mean } in rows_of(results, system, group) {
            let cells = caches.iter().map(|&cache| cell(results, system, cache, &jobs));
            rows.push(once(if is_mean { format!("**{label}**") } else { label }).chain(cells).collect());
        }
        (rows.len() > 1).then(|| markdown(&rows))
    };
    Group::all().filter_map(table).collect::<Vec<_>>().join("\n")
}

/// The rack beside each variant that was timed alternately with it, in few characters, and with the means last.
pub fn comparison(results: &Results) -> String {
    let others = [System::RackEncrypted, System::Baseline, System::OtherBuild].into_iter();
    let compare = |other| {
        let caches = results.caches(other);
        let rows = Group::all()
            .flat_map(|group| rows_of(results, other, group).into_iter().map(move |row| (group, row)));
        let (mut singles, mut means) = (String::new(), String::new());
        for (group, Row { label, jobs, is_mean }) in rows {
            let cells = caches.iter().map(|&cache| {
                let [ours, theirs] = [System::Rack, other].map(|system| cell(results, system, cache, &jobs));
                format!(" | {ours} / {theirs}")
            });
            let cells: String = cells.collect();
            match is_mean {
                true => means += &format!("{group}, {label}{cells}\n"),
                false => singles += &format!("{label:10}{cells}\n"),
            }
        }
        let heading: String = caches.iter().map(|cache| format!(" | {cache}")).collect();
        format!("\nrack / {other}, median (worst){heading}\n{singles}{means}")
    };
    others.filter(|other| results.systems().contains(other)).map(compare).collect()
}

/// One job, or the geometric mean of several.
struct Row {
    label: String,
    jobs: Vec<&'static str>,
    is_mean: bool,
}

fn rows_of(results: &Results, system: System, group: Group) -> Vec<Row> {
    let jobs = jobs(results, system, group);
    let mean = |label: String, jobs: &[&'static str]| Row { label, jobs: jobs.into(), is_mean: true };
    let mut rows: Vec<_> =
        jobs.iter().map(|&job| Row { label: job.into(), jobs: vec![job], is_mean: false }).collect();
    if jobs.starts_with(&MIX[..STREAMING]) {
        rows.push(mean("streaming four".into(), &MIX[..STREAMING]));
    }
    if !jobs.is_empty() {
        rows.push(mean(format!("geometric mean of {}", jobs.len()), &jobs));
    }
    if group == Group::SetAside
        && jobs == group.jobs()
        && self::jobs(results, system, Group::Hard) == Group::Hard.jobs()
    {
        rows.push(mean("with the other hard jobs".into(), &[Group::Hard.jobs(), group.jobs()].concat()));
    }
    rows
}

/// Those of `group` that were run, in its order.
fn jobs(results: &Results, system: System, group: Group) -> Vec<&'static str> {
    let was_run = |job: &&str| results.runs.iter().any(|run| run.system == system && run.job == *job);
    group.jobs().iter().copied().filter(was_run).collect()
}

/// Geometric means over `jobs` of each one's median and worst.
fn cell(results: &Results, system: System, cache: Cache, jobs: &[&str]) -> String {
    let runs = |job| results.select(system, cache, job);
    let slowdowns: Vec<Vec<f64>> = jobs.iter().map(|job| runs(job).map(Run::slowdown).collect()).collect();
    if slowdowns.iter().any(Vec::is_empty) {
        return "not run".into();
    }
    if let [job] = jobs
        && let Some(failures) = failures(&runs(job).collect::<Vec<_>>())
    {
        return failures;
    }
    let any =
        |is: fn(&Verdict) -> bool| jobs.iter().flat_map(|job| runs(job)).any(|run| is(&run.measured.verdict));
    let at_least = if any(|verdict| *verdict == Verdict::TimedOut) { ">" } else { "" };
    let over = if any(|verdict| matches!(verdict, Verdict::OverBound(_))) { " !" } else { "" };
    let mean_of = |pick: fn(&[f64]) -> f64| match geometric_mean(slowdowns.iter().map(|runs| pick(runs))) {
        f64::INFINITY => "failed".to_string(),
        mean => format!("{at_least}{mean:.2}"),
    };
    format!("{} ({}){over}", mean_of(median), mean_of(|runs| percentile(runs, 1.0)))
}

/// If some runs failed: how many, and how the best of the others went.
fn failures(runs: &[&Run]) -> Option<String> {
    let failed = runs.iter().filter(|run| run.slowdown().is_infinite()).count();
    let right = runs.iter().filter(|run| run.measured.verdict == Verdict::Right);
    let best = right.map(|run| run.slowdown()).min_by(f64::total_cmp).map(|best| format!(", best {best:.2}"));
    (failed > 0).then(|| format!("{failed} of {} failed{}", runs.len(), best.unwrap_or_default()))
}

/// How much less the compute node held than plain Linux, when it chose each cache itself.
fn kept_off(results: &Results) -> String {
    Group::all().map(|group| kept_off_in(results, group)).collect()
}

/// Shared memory that no process has mapped cannot be seen from outside, so the rack's own word counts if it is larger.
fn peak_held(run: &Run, held: &Footprint) -> u64 {
    held.peak_charged_bytes().max(run.measured.report.as_ref().map_or(0, |report| report.peak_cache_bytes))
}

fn kept_off_in(results: &Results, group: Group) -> String {
    let runs = results.runs.iter().filter(|run| run.system == System::Rack && run.cache == Cache::Auto);
    let runs = runs.filter(|run| group.jobs().contains(&run.job.as_str()));
    let held: Vec<_> = runs.filter_map(|run| Some((run, run.measured.footprint?))).collect();
    if held.is_empty() {
        return String::new();
    }
    let percent_less = |pairs: Vec<(u64, u64)>| {
        let (local, native) = pairs.into_iter().fold((0, 0), |sum, pair| (sum.0 + pair.0, sum.1 + pair.1));
        100.0 * (1.0 - local as f64 / native as f64)
    };
    format!(
        "\nWith no `--cache`, {:.0}% of the {group} jobs' peak memory stayed off the compute node, and {:.0}% of their \
         mean over time.\n",
        percent_less(held.iter().map(|(run, held)| (peak_held(run, held), run.native_peak_bytes)).collect()),
        percent_less(held.iter().map(|(run, held)| (held.mean_job_bytes, run.native_mean_bytes)).collect()),
    )
}

fn floors(results: &Results) -> String {
    let caches: BTreeSet<Cache> = results.floors.iter().map(|floor| floor.cache).collect();
    let mut rows = vec![
        once("floor, prefetching / on demand (misses, fetched)".into())
            .chain(caches.iter().rev().map(Cache::to_string))
            .collect(),
    ];
    for &job in
        Group::all().flat_map(Group::jobs).filter(|&job| results.floors.iter().any(|floor| floor.job == *job))
    {
        let cells = caches.iter().rev().map(|&cache| match results.floor(cache, job) {
            Some(floor) => {
                format!(
                    "{:.2} / {:.2} ({}, {})",
                    floor.slowdown_without_misses(),
                    floor.slowdown,
                    floor.misses,
                    ByteSize(floor.fetched_pages * 4096)
                )
            }
            None => "not run".into(),
        });
        rows.push(once(job.into()).chain(cells).collect());
    }
    if caches.is_empty() { String::new() } else { format!("\n{}", markdown(&rows)) }
}

/// Where the time went on the rack: medians of CPU seconds, traffic and fault latencies.
pub fn costs(results: &Results, cache: Cache) -> String {
    let heading = [
        "native s",
        "rack s",
        "CPU s: native",
        "job",
        "compute",
        "memory",
        "storage",
        "manager",
        "faults",
        "misses",
        "fetched MiB",
        "written MiB",
        "fault p50 µs",
        "p99 µs",
        "max µs",
    ];
    let mut rows = vec![once(format!("at {cache}")).chain(heading.map(String::from)).collect()];
    for job in Group::all().flat_map(|group| jobs(results, System::Rack, group)) {
        let middle = |decimals: usize, figure: &dyn Fn(&Run) -> Option<f64>| {
            let figures: Vec<f64> = results.select(System::Rack, cache, job).filter_map(figure).collect();
            // A run that was stopped leaves no report.
            if figures.is_empty() { "-".into() } else { format!("{:.decimals$}", median(&figures)) }
        };
        let mut row = vec![job.to_string()];
        row.push(middle(1, &|run| Some(run.native.seconds)));
        row.push(middle(1, &|run| Some(run.measured.seconds)));
        row.push(middle(1, &|run| Some(run.native.cpu_seconds)));
        row.extend(
            heading[3..8].iter().map(|&part| middle(1, &|run| run.measured.cpu_seconds.get(part).copied())),
        );
        let reported: [fn(&JobReport) -> u64; 7] = [
            |report| report.faults,
            |report| report.misses,
            |report| report.fetched_bytes / MIB,
            |report| report.written_back_bytes / MIB,
            |report| report.fault_p50_us,
            |report| report.fault_p99_us,
            |report| report.fault_max_us,
        ];
        row.extend(
            reported.map(|figure| middle(0, &|run| Some(figure(run.measured.report.as_ref()?) as f64))),
        );
        rows.push(row);
    }
    markdown(&rows)
}

/// The first row is the heading. Columns are padded, so that it reads well in a terminal too.
pub fn markdown(rows: &[Vec<String>]) -> String {
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    let widths: Vec<usize> = (0..rows[0].len()).map(width).collect();
    let line = |row: &Vec<String>| {
        row.iter().zip(&widths).map(|(cell, width)| format!("| {cell:width$} ")).collect::<String>() + "|\n"
    };
    let rule = widths.iter().map(|&width| "-".repeat(width)).collect();
    [&rows[0], &rule].into_iter().chain(&rows[1..]).map(line).collect()
}

#[cfg(test)]
mod tests {
    use super::super::results::{Measured, NativeTime};
    use super::*;

    fn results(runs: &[(&str, System, f64)]) -> Results {
        let run = |&(job, system, seconds): &(&str, System, f64)| Run {
            job: job.into(),
            system,
            cache: Cache::Percent(25),
            native_peak_bytes: 0,
            native_mean_bytes: 0,
            native: NativeTime { seconds: 1.0, cpu_seconds: 1.0 },
            measured: Measured {
                seconds,
                verdict: Verdict::Right,
                cpu_seconds: [].into(),
                footprint: None,
                report: None,
                time_budget: Vec::new(),
            },
        };
        Results { runs: runs.iter().map(run).collect(), ..Results::default() }
    }

    #[test]
    fn other_groups_are_never_averaged_into_the_headline() {
        let results =
            results(&[("sort", System::Rack, 2.0), ("xz", System::Rack, 8.0), ("pandas", System::Rack, 9.0)]);
        let tables = slowdowns(&results, System::Rack);
        assert!(tables.contains("**geometric mean of 2** | 4.00 (4.00)"), "{tables}");
        assert!(tables.contains("**geometric mean of 1** | 9.00 (9.00)"), "{tables}");
    }

    #[test]
    fn a_comparison_ends_with_the_median_and_the_worst_of_both_builds() {
        let ours = [1.0, 2.0, 3.0].map(|seconds| ("sort", System::Rack, seconds));
        let theirs = [4.0, 6.0, 5.0].map(|seconds| ("sort", System::OtherBuild, seconds));
        let text = comparison(&results(&[ours, theirs].concat()));
        assert!(text.ends_with("mix, geometric mean of 1 | 2.00 (3.00) / 5.00 (6.00)\n"), "{text}");
    }
}
