//! No store is lost as its page leaves the cache, in `workloads/races`.

use std::process::Command;

use sk_sys::frame_pipe;
use sk_testkit::{Rack, finish, wait_until};

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/races/main.c");

/// Returns the compute node's log, which names the steps that the job's pager took.
fn succeeds(cache: &str, arguments: &str) -> String {
    let rack = Rack::up("");
    let program = rack.dir().join("races");
    finish(Command::new("cc").args(["-O2", "-pthread", SOURCE, "-o"]).arg(&program)).succeeded();
    let command = format!("{} {arguments}", rack.install(program));
    let options = format!("-c 2 --mem 512M --cache {cache}");
    rack.spawn(&options, &Vec::from_iter(command.split(' '))).finish().succeeded();
    wait_until("the job's time budget is logged", || rack.log("compute-0").contains("time budget"));
    rack.log("compute-0")
}

#[test]
fn the_first_store_after_a_fork_is_not_lost_to_an_eviction() {
    succeeds("24M", "fork 24 2 4");
}

#[test]
fn a_store_to_the_zeros_of_a_split_huge_page_is_not_lost_to_an_eviction() {
    succeeds("24M", "split 24 2 4");
}

#[test]
fn scattered_victims_are_held_unless_the_machine_rules_that_out() {
    let may_hold = !frame_pipe::has_swap() && !frame_pipe::has_small_huge_pages();
    assert_eq!(succeeds("16M", "none 128 100 0").contains("evict: read held frames"), may_hold);
}

#[test]
fn thousands_of_threads_that_wait_for_pages_are_woken_in_bulk() {
    assert!(succeeds("32M", "none 128 2000 0").contains("wake: in bulk"));
}
