//! Threads that thrash take turns at the cache, and no way of depending on each other makes them hang.
//!
//! Each test runs `workloads/thrash`, whose four workers have 32 MiB each. The cache has room for one.

use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use serde_json::Value;
use sk_testkit::procfs::Signal;
use sk_testkit::{Rack, Running, finish, wait_until};

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/thrash/main.c");

/// The options of `run`, and the program's path on the rack.
fn prepare(rack: &Rack) -> (String, String) {
    let program = rack.dir().join("thrash");
    finish(Command::new("cc").args(["-O2", "-pthread", SOURCE, "-o"]).arg(&program)).succeeded();
    let cpus = std::thread::available_parallelism().unwrap().get().min(4);
    (format!("-c {cpus} --mem 1G --cache 56M"), rack.install(program))
}

fn has_held_threads(rack: &Rack) -> bool {
    rack.log("compute-0").contains("threads are under load control")
}

/// Checks that every worker's sums are right, and that some had to wait for their turn.
fn takes_turns(habit: &str, touches: u64) -> Value {
    let rack = Rack::up("");
    let (options, program) = prepare(&rack);
    let (job, report) = rack.run_with_report(&options, &[&program, habit, &touches.to_string()]);
    assert_eq!(job.succeeded().trim(), "right");
    assert!(has_held_threads(&rack), "{report}");
    report
}

fn start_taking_turns(rack: &Rack, habit: &str, touches: u64) -> Running {
    let (options, program) = prepare(rack);
    let job = rack.spawn(&options, &[&program, habit, &touches.to_string()]);
    wait_until("threads are held back", || has_held_threads(rack));
    job
}

/// Running together, they would fetch a page for more than half of their 40 million touches.
fn hardly_misses(habit: &str) {
    let report = takes_turns(habit, 10_000_000);
    assert!(report["fetched_bytes"].as_u64().unwrap() < 1_000_000 * 4096, "{report}");
}

#[test]
fn threads_that_each_fit_the_cache_hardly_miss() {
    hardly_misses("threads");
}

#[test]
fn processes_that_each_fit_the_cache_hardly_miss() {
    hardly_misses("processes");
}

#[test]
fn a_thread_may_be_held_back_with_a_mutex_locked() {
    takes_turns("mutex", 50_000);
}

#[test]
fn a_thread_may_be_held_back_inside_a_system_call_that_others_wait_for() {
    takes_turns("pipe", 50_000);
}

#[test]
fn threads_that_spin_at_a_barrier_all_get_through() {
    takes_turns("spinning", 50_000);
}

#[test]
fn a_runner_that_never_stops_starves_no_thread_and_no_signal_handler() {
    takes_turns("endless", 50_000);
}

#[test]
fn forks_and_unmappings_go_on_while_threads_are_held_back() {
    takes_turns("forks", 50_000);
}

#[test]
fn a_job_can_be_killed_while_threads_are_held_back() {
    let rack = Rack::up("");
    let job = start_taking_turns(&rack, "pipe", 1 << 40);
    job.signal(Signal::TERM);
    assert_eq!(job.finish().status.signal(), Some(libc::SIGTERM));
    wait_until("the memory is reclaimed", || rack.used_bytes("memory") == 0);
}

#[test]
fn held_threads_lose_nothing_with_a_memory_node() {
    let rack = Rack::up("--memory 3");
    let job = start_taking_turns(&rack, "endless", 50_000);
    rack.kill("memory-0");
    assert_eq!(job.finish().succeeded().trim(), "right");
}
