//! Forked workers copy on write at the kernel's speed while there is room, and no further.

use std::process::Command;

use serde_json::Value;
use sk_testkit::{Rack, finish};

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/forks/main.c");
/// The parent has 192.
const CACHE_MIB: u64 = 320;

/// The most MiB that each worker and its parent held, and the job's report.
fn run(tasks: u32, at_once: u32, stores: u32) -> (Vec<u64>, Value) {
    run_with_cache(CACHE_MIB, tasks, at_once, stores)
}

fn run_with_cache(cache_mib: u64, tasks: u32, at_once: u32, stores: u32) -> (Vec<u64>, Value) {
    let rack = Rack::up("");
    let program = rack.dir().join("forks");
    finish(Command::new("cc").args(["-O2", SOURCE, "-o"]).arg(&program)).succeeded();
    let [tasks, at_once, stores] = [tasks, at_once, stores].map(|number| number.to_string());
    let (job, report) = rack.run_with_report(
        &format!("--mem 1G --cache {cache_mib}M"),
        &[&rack.install(program), &tasks, &at_once, &stores],
    );
    (job.succeeded().lines().map(|line| line.parse().unwrap()).collect(), report)
}

/// Faults are counted for a whole CPU, so other programs' can cost the job its speed for a while.
#[test]
fn workers_whose_copies_fit_the_cache_are_not_stopped_at_each_store() {
    let (_, report) = run(32, 2, 4000);
    assert!(report["faults"].as_u64().unwrap() < 32 * 4000 / 4, "{report}");
}

#[test]
fn a_worker_that_copies_more_than_fits_stays_within_the_cache() {
    let (held, report) = run(2, 1, 192 << 8);
    assert!(held.iter().all(|&mib| mib <= CACHE_MIB), "{held:?} {report}");
}

#[test]
fn a_worker_that_copies_with_no_fault_stays_within_the_cache() {
    let (held, report) = run(6, 1, 0);
    assert!(held.iter().all(|&mib| mib <= CACHE_MIB), "{held:?} {report}");
}

#[test]
fn a_parent_keeps_most_of_its_pages_for_later_workers_although_it_never_uses_them() {
    let (_, report) = run_with_cache(192, 24, 2, 2000);
    assert!(report["fetched_bytes"].as_u64().unwrap() >> 20 < 24 * 192 / 2, "{report}");
}
