//! Prints where a job's time went, from the line that its shim logs as it ends.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs;

use sk_time_budget::{LOG_LABEL, Row, WAIT};

use crate::harness::rack::Rack;

/// The budget of the last job that paged on `compute-0`. It is empty for a build that logs none.
pub fn of_last_job(rack: &Rack) -> Vec<Row> {
    let log = fs::read_to_string(rack.folder().join("logs/compute-0.log")).unwrap_or_default();
    let parse = |line: &str| {
        let entry: serde_json::Value = serde_json::from_str(line).ok()?;
        serde_json::from_str(entry["message"].as_str()?.strip_prefix(LOG_LABEL)?).ok()
    };
    log.lines().rev().find_map(parse).unwrap_or_default()
}

/// `cpu_seconds` are those of each part of the rack. The last column divides every row by the same number of pages.
pub fn table(rows: &[Row], cpu_seconds: &BTreeMap<String, f64>, fetched_pages: u64) -> String {
    let mut text = format!(
        "    {:36}{:>10}{:>10}{:>9}{:>11}{:>11}{:>19}",
        "step", "calls", "pages", "seconds", "µs a call", "µs a page", "µs a fetched page"
    );
    let mut line = |name: &str, calls: u64, pages: u64, seconds: f64| {
        let unless_zero = |count: u64, text: String| if count == 0 { String::new() } else { text };
        let [call, page, fetched] = [calls, pages, fetched_pages]
            .map(|it| unless_zero(it, format!("{:.2}", seconds * 1e6 / it as f64)));
        let [calls, pages] = [calls, pages].map(|count| unless_zero(count, count.to_string()));
        let _ = write!(
            text,
            "\n    {name:36}{calls:>10}{pages:>10}{seconds:9.2}{call:>11}{page:>11}{fetched:>19}"
        );
    };
    let seconds = |row: &Row| row.nanoseconds as f64 / 1e9;
    let cpu = |part: &str| cpu_seconds.get(part).copied().unwrap_or(0.0);
    let (waits, steps): (Vec<&Row>, Vec<&Row>) = rows.iter().partition(|row| row.step.starts_with(WAIT));
    steps.iter().for_each(|row| line(&row.step, row.calls, row.pages, seconds(row)));
    let worked = steps.into_iter().map(seconds).sum();
    line("ALL STEPS", 0, 0, worked);
    line("CPU: the rest of the compute node's", 0, 0, cpu("compute") - worked);
    line("CPU: the job's own", 0, 0, cpu("job"));
    line("CPU: the memory nodes'", 0, 0, cpu("memory"));
    waits.iter().for_each(|row| line(&row.step, row.calls, row.pages, seconds(row)));
    text
}
